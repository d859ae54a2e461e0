#include "coordinator/execution/batch_interval.h"

#include <algorithm>
#include <utility>

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kWindowUs = 20000;
// Fewer calls would not fill a batch, and their clients may be waiting to send the next.
constexpr size_t kUndelayedCallCount = 64;
constexpr double kMaxIntervalPerCallUs = 6;
// A read passes about two intervals and a write five. Longer ones would limit the throughput.
constexpr double kIntervalsPerLatency = 8;
// A client that pauses between its requests loses less throughput to a delay. Each such session
// adds this much less than a call in flight, so that the latency stays well below those pauses.
constexpr size_t kPausedSessionDivisor = 2;

size_t GetExcess(size_t count, size_t limit) { return count - std::min(count, limit); }

}  // namespace

void BatchIntervalPolicy::CountCall(int64_t& last_window_time_us) {
  ++window_call_count_;
  // A call that is used only once, such as a commit's, stands for no session of its own.
  const int64_t previous_time_us = std::exchange(last_window_time_us, window_start_time_us_);
  if (previous_time_us >= 0 && previous_time_us != window_start_time_us_) ++window_session_count_;
}

uint32_t BatchIntervalPolicy::ComputeIntervalUs(int64_t now_us, size_t in_flight_count) {
  if (const int64_t elapsed_us = now_us - window_start_time_us_; elapsed_us >= kWindowUs) {
    // By Little's law, the mean latency is this times the number of calls in flight.
    const double call_gap_us =
        static_cast<double>(elapsed_us) / std::max<int64_t>(window_call_count_, 1);
    interval_per_call_us_ = std::min(call_gap_us / kIntervalsPerLatency, kMaxIntervalPerCallUs);
    window_start_time_us_ = now_us;
    window_call_count_ = 0;
    active_session_count_ = elapsed_us < 2 * kWindowUs ? window_session_count_ : 0;
    window_session_count_ = 0;
  }
  const size_t weight = GetExcess(in_flight_count, kUndelayedCallCount) +
                        GetExcess(active_session_count_, in_flight_count + kUndelayedCallCount) /
                            kPausedSessionDivisor;
  return static_cast<uint32_t>(weight * interval_per_call_us_);
}

}  // namespace kintsugi::coordinator
