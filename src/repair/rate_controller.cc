#include "repair/rate_controller.h"

#include <algorithm>

#include "io/event_loop.h"

namespace kintsugi::repair {
namespace {

constexpr int64_t kWindowUs = 50 * kMicrosecondsPerMillisecond;
// Lost redundancy is a risk too, so traffic never slows a worker's copies below this.
constexpr double kMinAdaptiveRate = 48 << 20;
constexpr double kMaxAdaptiveRate = 4e9;
// A queue's latency triples when other work takes two thirds of its spare capacity.
constexpr double kToleratedLatencyFactor = 3;
constexpr double kToleratedLatencyUs = 2000;

}  // namespace

void RateController::SetLimit(uint64_t bytes_per_second) {
  const std::lock_guard lock(mutex_);
  limit_ = static_cast<double>(bytes_per_second);
}

void RateController::RecordLatency(int64_t now_us, int64_t latency_us) {
  const std::lock_guard lock(mutex_);
  latency_sum_us_ += latency_us;
  ++latency_count_;
  AdjustRate(now_us);
}

void RateController::RecordTransfer(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  moved_bytes_ += size_bytes;
}

double RateController::GetRate(int64_t now_us) {
  const std::lock_guard lock(mutex_);
  AdjustRate(now_us);
  return limit_ == 0 || adaptive_rate_ == 0 ? limit_ + adaptive_rate_
                                            : std::min(limit_, adaptive_rate_);
}

void RateController::AdjustRate(int64_t now_us) {
  const int64_t elapsed_us = now_us - window_start_us_;
  if (elapsed_us < kWindowUs) return;
  const double latency_us =
      latency_count_ == 0 ? 0 : static_cast<double>(latency_sum_us_) / latency_count_;
  const double moved_rate = moved_bytes_ * 1e6 / elapsed_us;
  const bool is_slow = baseline_latency_us_ != 0 &&
                       latency_us > baseline_latency_us_ * kToleratedLatencyFactor &&
                       latency_us > baseline_latency_us_ + kToleratedLatencyUs;
  if (moved_bytes_ == 0 && latency_us != 0) {
    baseline_latency_us_ +=
        (latency_us - baseline_latency_us_) * (baseline_latency_us_ == 0 ? 1 : 0.05);
  }
  if (moved_bytes_ != 0 && is_slow && yields_to_traffic_) {
    const double rate = adaptive_rate_ == 0 ? moved_rate : std::min(adaptive_rate_, moved_rate);
    adaptive_rate_ = std::max(kMinAdaptiveRate, 0.75 * rate);
  } else {
    adaptive_rate_ = adaptive_rate_ < kMaxAdaptiveRate ? 1.2 * adaptive_rate_ : 0;
  }
  window_start_us_ = now_us;
  latency_sum_us_ = latency_count_ = 0;
  moved_bytes_ = 0;
}

}  // namespace kintsugi::repair
