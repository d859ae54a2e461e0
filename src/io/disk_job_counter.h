#pragma once

#include <atomic>
#include <cstdint>

namespace kintsugi {

// Counts a loop's bounded background jobs for which a client waits. Thread-safe.
struct DiskJobCounter {
  std::atomic<uint64_t> started_count = 0;
  std::atomic<uint64_t> finished_count = 0;
};

}  // namespace kintsugi
