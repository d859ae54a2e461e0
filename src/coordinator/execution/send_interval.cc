#include "coordinator/execution/send_interval.h"

#include <algorithm>
#include <bit>

#include "common/shrinkable_limit.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kWindowUs = 20'000;
// A longer call has probably waited for a lock or run a long statement, which is no load.
constexpr int64_t kMaxCountedLatencyUs = 30'000;
// Fewer concurrent calls would not share packets, and their clients may be waiting to send the
// next.
const ShrinkableLimit<int64_t> kUndelayedCallCount("send_interval.undelayed_call_count", 16, 0);
constexpr int64_t kIntervalsPerLatency = 3;
// A shorter delay costs more in timers than it saves in packets.
constexpr int64_t kMinIntervalUs = 500;

// An iteration is long if it reaches either limit.
constexpr int64_t kLongIterationUs = 500;
constexpr int64_t kLongIterationLatencyPercent = 22;

}  // namespace

void SendIntervalPolicy::RecordFinishedCall(int64_t latency_us) {
  ++window_call_count_;
  window_latency_sum_us_ += std::min(latency_us, kMaxCountedLatencyUs);
}

void SendIntervalPolicy::RecordIteration(int64_t now_us) {
  ++window_iteration_count_;
  const int64_t elapsed_us = now_us - window_start_time_us_;
  if (elapsed_us < kWindowUs) return;
  const int64_t call_count = std::max<int64_t>(window_call_count_, 1);

  // By Little's law, the sum of the latencies is the time multiplied by the mean concurrency.
  const int64_t excess_us =
      std::max<int64_t>(window_latency_sum_us_ - kUndelayedCallCount * elapsed_us, 0);
  // Powers of two keep the send times of all connections aligned while the interval changes.
  const uint64_t factor =
      std::bit_floor<uint64_t>(excess_us / call_count / kIntervalsPerLatency / kMinIntervalUs);
  interval_us_ = std::min(static_cast<int64_t>(factor) * kMinIntervalUs, max_interval_us_);

  const int64_t latency_us = window_latency_sum_us_ / call_count;
  has_short_iterations_ =
      elapsed_us / window_iteration_count_ <
      std::min(latency_us * kLongIterationLatencyPercent / 100, kLongIterationUs);

  window_start_time_us_ = now_us;
  window_iteration_count_ = window_call_count_ = window_latency_sum_us_ = 0;
}

}  // namespace kintsugi::coordinator
