#pragma once

#include <cstddef>
#include <cstdint>

namespace kintsugi::coordinator {

// Chooses how long the event loops on a request's path may collect input, from the load of one SQL
// loop. See journal/wake-coalescing.md.
class BatchIntervalPolicy {
 public:
  // `last_window_time_us` belongs to the calling session, and starts as -1.
  void CountCall(int64_t& last_window_time_us);
  // Returns zero while few sessions are active.
  uint32_t ComputeIntervalUs(int64_t now_us, size_t in_flight_count);

 private:
  int64_t window_start_time_us_ = 0;
  int64_t window_call_count_ = 0;
  size_t window_session_count_ = 0;
  size_t active_session_count_ = 0;  // In the previous window.
  double interval_per_call_us_ = 0;
};

}  // namespace kintsugi::coordinator
