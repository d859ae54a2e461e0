#include "io/wake_coalescer.h"

#include <algorithm>

namespace kintsugi {
namespace {

constexpr int64_t kWindowUs = 10000;
constexpr int64_t kMinEventsPerInterval = 2;
// A shorter sleep costs more than it collects.
constexpr int64_t kMinDelayUs = 20;

}  // namespace

void WakeCoalescer::SuggestInterval(int64_t interval_us) {
  ++suggestion_count_;
  suggestion_sum_us_ += std::min(interval_us, max_interval_us_);
}

void WakeCoalescer::RecordIteration(int64_t start_time_us, size_t event_count) {
  last_start_time_us_ = start_time_us;
  event_count_ += static_cast<int64_t>(event_count);
  const int64_t elapsed_us = start_time_us - window_start_time_us_;
  if (elapsed_us < kWindowUs) return;
  interval_us_ = suggestion_sum_us_ / std::max<int64_t>(suggestion_count_, 1);
  if (event_count_ * interval_us_ < kMinEventsPerInterval * elapsed_us) interval_us_ = 0;
  window_start_time_us_ = start_time_us;
  event_count_ = suggestion_count_ = suggestion_sum_us_ = 0;
}

int64_t WakeCoalescer::GetDelayUs(int64_t now_us) const {
  const int64_t delay_us = last_start_time_us_ + interval_us_ - now_us;
  return delay_us >= kMinDelayUs ? delay_us : 0;
}

}  // namespace kintsugi
