#pragma once

#include <array>
#include <cstdint>
#include <mutex>

namespace kintsugi::repair {

enum class Direction { kSend, kReceive };

// Chooses the rate of a worker's copies: at most the operator's limit, and at most what keeps the
// latency of its log syncs near their latency without copies. Thread-safe.
class RateController {
 public:
  explicit RateController(bool yields_to_traffic) : yields_to_traffic_(yields_to_traffic) {}

  // For each direction. Zero means no limit.
  void SetLimit(uint64_t bytes_per_second);
  // Reports how long foreground work waited for one log sync.
  void RecordLatency(int64_t now_us, int64_t latency_us);
  void RecordTransfer(Direction direction, uint64_t size_bytes);
  // Returns bytes per second for each direction, or zero for no limit.
  double GetRate(int64_t now_us);

 private:
  struct Window {
    int64_t start_time_us = 0;
    int64_t latency_sum_us = 0;
    int64_t latency_count = 0;
    std::array<uint64_t, 2> moved_bytes = {};  // By Direction.
  };

  void AdjustRate(int64_t now_us);

  const bool yields_to_traffic_;
  std::mutex mutex_;
  double limit_ = 0;
  double adaptive_rate_ = 0;  // Zero while there is no traffic.
  double baseline_latency_us_ = 0;
  int64_t last_latency_time_us_ = 0;
  int64_t sync_count_ = 0;  // Since the log was last idle.
  int64_t last_transfer_time_us_ = 0;
  Window window_;
};

}  // namespace kintsugi::repair
