#include "io/wake_coalescer.h"

namespace kintsugi {
namespace {

constexpr int64_t kWindowUs = 10000;
constexpr int64_t kMinEventsPerInterval = 3;
// A lone client's events arrive one by one.
constexpr double kMinEventsPerIteration = 1.25;
// A shorter sleep costs more than it collects.
constexpr int64_t kMinDelayUs = 20;

}  // namespace

void WakeCoalescer::RecordIteration(int64_t start_time_us, size_t event_count) {
  last_start_time_us_ = start_time_us;
  event_count_ += static_cast<int64_t>(event_count);
  iteration_count_ += event_count > 0 ? 1 : 0;
  const int64_t elapsed_us = start_time_us - window_start_time_us_;
  if (elapsed_us < kWindowUs) return;
  is_coalescing_ = event_count_ * interval_us_ >= kMinEventsPerInterval * elapsed_us &&
                   event_count_ >= kMinEventsPerIteration * iteration_count_;
  window_start_time_us_ = start_time_us;
  event_count_ = iteration_count_ = 0;
}

int64_t WakeCoalescer::GetDelayUs(int64_t now_us) const {
  const int64_t delay_us = last_start_time_us_ + interval_us_ - now_us;
  return is_coalescing_ && delay_us >= kMinDelayUs ? delay_us : 0;
}

}  // namespace kintsugi
