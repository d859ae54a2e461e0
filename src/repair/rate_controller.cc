#include "repair/rate_controller.h"

#include <algorithm>

#include "io/event_loop.h"

namespace kintsugi::repair {
namespace {

constexpr int64_t kWindowUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kIdleTimeoutUs = 500 * kMicrosecondsPerMillisecond;
// A repair syncs the log a few times itself, which is not traffic.
constexpr int64_t kMinTrafficSyncCount = 20;
// Lost redundancy is a risk too, so traffic never slows a worker's copies below this.
constexpr double kMinAdaptiveRate = 48 << 20;
constexpr double kInitialAdaptiveRate = 200 << 20;
constexpr double kDecreaseFactor = 0.85;
constexpr double kIncreaseFactor = 1.1;
// A rate that is far above the achieved one would allow a burst when the bottleneck goes away.
constexpr double kMaxHeadroomFactor = 1.5;
// A queue's latency doubles when other work takes half of its spare capacity.
constexpr double kToleratedLatencyFactor = 2;
constexpr double kToleratedLatencyUs = 1500;
constexpr double kBaselineWeight = 0.05;

}  // namespace

void RateController::SetLimit(uint64_t bytes_per_second) {
  const std::lock_guard lock(mutex_);
  limit_ = static_cast<double>(bytes_per_second);
}

void RateController::RecordLatency(int64_t now_us, int64_t latency_us) {
  const std::lock_guard lock(mutex_);
  window_.latency_sum_us += latency_us;
  ++window_.latency_count;
  if (now_us - std::exchange(last_latency_time_us_, now_us) >= kIdleTimeoutUs) sync_count_ = 0;
  ++sync_count_;
  AdjustRate(now_us);
}

void RateController::RecordTransfer(Direction direction, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  window_.moved_bytes[static_cast<size_t>(direction)] += size_bytes;
}

double RateController::GetRate(int64_t now_us) {
  const std::lock_guard lock(mutex_);
  AdjustRate(now_us);
  return limit_ == 0 || adaptive_rate_ == 0 ? limit_ + adaptive_rate_
                                            : std::min(limit_, adaptive_rate_);
}

void RateController::AdjustRate(int64_t now_us) {
  const int64_t elapsed_us = now_us - window_.start_time_us;
  if (elapsed_us < kWindowUs) return;
  const Window window = std::exchange(window_, {.start_time_us = now_us});
  const double moved_rate = std::ranges::max(window.moved_bytes) * 1e6 / elapsed_us;
  // One sync may take longer than a window, so an empty window does not mean that traffic has
  // ended.
  const bool is_idle =
      sync_count_ < kMinTrafficSyncCount || now_us - last_latency_time_us_ >= kIdleTimeoutUs;
  if (is_idle) adaptive_rate_ = 0;
  if (is_idle || window.latency_count == 0) return;
  const double latency_us = static_cast<double>(window.latency_sum_us) / window.latency_count;
  if (adaptive_rate_ == 0) adaptive_rate_ = std::max(kInitialAdaptiveRate, moved_rate);
  if (moved_rate != 0) {
    last_transfer_time_us_ = now_us;
    const bool is_slow = latency_us > std::max(baseline_latency_us_ * kToleratedLatencyFactor,
                                               baseline_latency_us_ + kToleratedLatencyUs);
    const double rate = std::min(adaptive_rate_, moved_rate * (is_slow ? 1 : kMaxHeadroomFactor));
    adaptive_rate_ =
        std::max(kMinAdaptiveRate, rate * (is_slow ? kDecreaseFactor : kIncreaseFactor));
  } else if (now_us - last_transfer_time_us_ >= kIdleTimeoutUs) {
    adaptive_rate_ = kInitialAdaptiveRate;
    baseline_latency_us_ +=
        (latency_us - baseline_latency_us_) * (baseline_latency_us_ == 0 ? 1 : kBaselineWeight);
  }
}

}  // namespace kintsugi::repair
