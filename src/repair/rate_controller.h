#pragma once

#include <cstdint>
#include <mutex>

namespace kintsugi::repair {

// Chooses the rate of a worker's copies: at most the operator's limit, and at most what keeps the
// latency of its log syncs near their latency without copies. Thread-safe.
class RateController {
 public:
  explicit RateController(bool yields_to_traffic) : yields_to_traffic_(yields_to_traffic) {}

  // For each direction. Zero means no limit.
  void SetLimit(uint64_t bytes_per_second);
  // Reports how long foreground work waited for one log sync.
  void RecordLatency(int64_t now_us, int64_t latency_us);
  void RecordTransfer(uint64_t size_bytes);
  // Returns bytes per second for each direction, or zero for no limit.
  double GetRate(int64_t now_us);

 private:
  void AdjustRate(int64_t now_us);

  const bool yields_to_traffic_;
  std::mutex mutex_;
  double limit_ = 0;
  double adaptive_rate_ = 0;  // Zero while latency is no concern.
  double baseline_latency_us_ = 0;
  // The current measurement window.
  int64_t window_start_us_ = 0;
  int64_t latency_sum_us_ = 0;
  int64_t latency_count_ = 0;
  uint64_t moved_bytes_ = 0;
};

}  // namespace kintsugi::repair
