#pragma once

#include <algorithm>
#include <cstdint>

#include "common/config.h"
#include "io/event_loop.h"

namespace kintsugi::health {

// The time after which a worker that answers its peers, but makes no progress, loses its roles.
inline int64_t GetStallTimeoutUs(const NodeConfig& config) {
  constexpr int64_t kFailureTimeoutCount = 10;
  constexpr int64_t kMinTimeoutUs = 3 * kMicrosecondsPerSecond;
  return std::max(kMinTimeoutUs,
                  kFailureTimeoutCount * config.failure_timeout_ms * kMicrosecondsPerMillisecond);
}

}  // namespace kintsugi::health
