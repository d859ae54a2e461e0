#include "simulator/io/scheduler.h"

#include <algorithm>

#include "common/log.h"

namespace kintsugi::simulator {

void Scheduler::Schedule(int64_t delay_us, Callback callback) {
  events_.push_back(
      {now_us_ + std::max<int64_t>(delay_us, 0), ++event_count_, std::move(callback)});
  std::push_heap(events_.begin(), events_.end());
}

bool Scheduler::RunUntil(Function<bool()> condition, int64_t timeout_us) {
  const int64_t deadline_us = now_us_ + timeout_us;
  while (!condition()) {
    if (events_.empty() || events_.front().time_us > deadline_us) {
      now_us_ = deadline_us;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end());
    Event event = std::move(events_.back());
    events_.pop_back();
    now_us_ = event.time_us;
    AddToTrace(event.sequence + now_us_);
    event.callback();
    if (event_observer_) event_observer_();
  }
  return true;
}

void Scheduler::SetCurrentHost(const std::string& host) {
  current_host_ = host;
  if (IsLogLevelEnabled(LogLevel::kError)) {
    SetLogContext(fmt::format("clock={:.6f} node={}", now_us_ / 1e6, host));
  }
}

void Scheduler::RunFor(int64_t duration_us) {
  RunUntil([] { return false; }, duration_us);
}

}  // namespace kintsugi::simulator
