#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace kintsugi {

// Shows another thread for how long a log's current write and sync has been running. Thread-safe.
class SyncGauge {
 public:
  void BeginSync(int64_t now_us, uint64_t size_bytes) {
    due_time_us_ = now_us + static_cast<int64_t>(size_bytes / kMinBytesPerMicrosecond);
  }
  void EndSync() { due_time_us_ = INT64_MAX; }
  // Excludes the time that the write's size explains.
  int64_t GetStallUs(int64_t now_us) const { return std::max<int64_t>(now_us - due_time_us_, 0); }

 private:
  static constexpr uint64_t kMinBytesPerMicrosecond = 10;

  std::atomic<int64_t> due_time_us_ = INT64_MAX;
};

}  // namespace kintsugi
