#pragma once

#include <algorithm>
#include <cstdint>

#include "io/event_loop.h"

namespace kintsugi::replication {

// Returns by how much a machine with that many runnable threads per core extends a peer's timeout.
// Such a machine delays its own network processing, and any peer that runs on it. See
// journal/false-failovers.md.
constexpr double GetTimeoutFactor(double runnable_threads_per_core) {
  constexpr double kMaxHealthyThreadsPerCore = 3;
  constexpr double kMaxFactor = 10;
  return std::clamp(runnable_threads_per_core / kMaxHealthyThreadsPerCore, 1.0, kMaxFactor);
}

inline bool HasPeerTimedOut(EventLoop& loop, int64_t elapsed_us, int64_t timeout_us) {
  if (elapsed_us < timeout_us) return false;  // This saves the system calls.
  const double load = std::max(loop.GetRunnableThreadsPerCore(), loop.MeasureCoreContention());
  return elapsed_us >= timeout_us * GetTimeoutFactor(load);
}

}  // namespace kintsugi::replication
