#include "coordinator/execution/batch_interval.h"

#include <algorithm>

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kWindowUs = 20000;
// Fewer calls would not fill a batch, and their clients may be waiting to send the next.
constexpr size_t kUndelayedCallCount = 64;
constexpr double kMaxIntervalPerCallUs = 12;
// A read passes about two intervals and a write five. Longer ones would limit the throughput.
constexpr double kIntervalsPerLatency = 4;

}  // namespace

uint32_t BatchIntervalPolicy::ComputeIntervalUs(int64_t now_us, size_t in_flight_count) {
  if (const int64_t elapsed_us = now_us - window_start_time_us_; elapsed_us >= kWindowUs) {
    // By Little's law, the mean latency is this times the number of calls in flight.
    const double call_gap_us =
        static_cast<double>(elapsed_us) / std::max<int64_t>(window_call_count_, 1);
    interval_per_call_us_ = std::min(call_gap_us / kIntervalsPerLatency, kMaxIntervalPerCallUs);
    window_start_time_us_ = now_us;
    window_call_count_ = 0;
  }
  if (in_flight_count <= kUndelayedCallCount) return 0;
  return static_cast<uint32_t>((in_flight_count - kUndelayedCallCount) * interval_per_call_us_);
}

}  // namespace kintsugi::coordinator
