#pragma once

#include <cstdint>
#include <deque>

#include "common/function.h"
#include "io/event_loop.h"

namespace kintsugi::repair {

// Limits the rate of a worker's copies: to the operator's limit, and, while it copies, to what
// keeps the latency of its log syncs near their latency without copies.
class Pacer {
 public:
  enum class Direction { kSend, kReceive };

  Pacer(EventLoop& loop, bool yields_to_traffic)
      : loop_(loop), yields_to_traffic_(yields_to_traffic), send_(loop), receive_(loop) {}

  // For each direction. Zero means no limit.
  void set_limit(uint64_t bytes_per_second) { limit_ = bytes_per_second; }
  // Returns a chunk size at which the current rate is smooth: a multiple of the page size.
  uint64_t GetChunkSizeBytes() const;
  // Calls `proceed` in a later callback, in the order of the calls, when `size_bytes` may be moved.
  void Acquire(Direction direction, uint64_t size_bytes, Callback proceed);

  // Reports how long foreground work waited for one log sync.
  void RecordLatency(int64_t latency_us);

 private:
  struct Queue {
    explicit Queue(EventLoop& loop) : timer(loop) {}

    std::deque<std::pair<uint64_t, Callback>> waiters;
    uint64_t last_size_bytes = 0;
    int64_t last_time_us = 0;
    Timer timer;
  };

  double GetRate() const;
  void Release(Queue& queue);
  void AdjustRate(int64_t now_us);

  EventLoop& loop_;
  const bool yields_to_traffic_;
  uint64_t limit_ = 0;
  Queue send_;
  Queue receive_;

  double adaptive_rate_ = 0;  // Bytes per second; zero while latency is no concern.
  double baseline_latency_us_ = 0;
  // The current measurement window.
  int64_t window_start_us_ = 0;
  int64_t latency_sum_us_ = 0;
  int64_t latency_count_ = 0;
  uint64_t moved_bytes_ = 0;
};

}  // namespace kintsugi::repair
