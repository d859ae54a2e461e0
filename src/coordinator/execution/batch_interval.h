#pragma once

#include <cstddef>
#include <cstdint>

namespace kintsugi::coordinator {

// Chooses how long the event loops on a request's path may collect input, from the load of one SQL
// loop. See journal/wake-coalescing.md.
class BatchIntervalPolicy {
 public:
  void CountCall() { ++window_call_count_; }
  // Returns zero while few calls are in flight.
  uint32_t ComputeIntervalUs(int64_t now_us, size_t in_flight_count);

 private:
  int64_t window_start_time_us_ = 0;
  int64_t window_call_count_ = 0;
  double interval_per_call_us_ = 0;
};

}  // namespace kintsugi::coordinator
