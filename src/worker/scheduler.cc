#include "worker/scheduler.h"

#include <algorithm>

namespace kintsugi::worker {
namespace {

constexpr int64_t kMinTickIntervalUs = 10 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxTickIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kTicksPerSyncWait = 8;

}  // namespace

Scheduler::Scheduler(EventLoop& loop, Handlers handlers)
    : loop_(loop),
      handlers_(std::move(handlers)),
      tick_timer_(loop),
      tick_interval_us_(kMinTickIntervalUs),
      last_advance_time_us_(loop.GetMonotonicTimeUs()) {}

void Scheduler::RequestFlush() {
  if (std::exchange(is_flush_requested_, true)) return;
  auto flush = lifetime_.Guard([this] { Flush(); });
  is_flushing_ ? loop_.Post(std::move(flush)) : loop_.Defer(std::move(flush));
}

void Scheduler::RequestTicks() {
  if (!is_ticking_) AdvanceClock();
  is_ticking_ = true;
  if (tick_timer_.is_pending()) return;
  const int64_t shared_delay_us = shared_wake_time_us_ - loop_.GetMonotonicTimeUs();
  const bool is_shared = shared_delay_us > 0 && tick_interval_us_ == kMinTickIntervalUs;
  tick_timer_.Start(is_shared ? std::min(shared_delay_us, tick_interval_us_) : tick_interval_us_,
                    [this] { Tick(); });
}

void Scheduler::AdaptTickInterval(int64_t sync_wait_us) {
  tick_interval_us_ =
      std::clamp(sync_wait_us / kTicksPerSyncWait, kMinTickIntervalUs, kMaxTickIntervalUs);
}

void Scheduler::AdvanceClock() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const int64_t elapsed_us = now_us - std::exchange(last_advance_time_us_, now_us);
  running_time_us_ += std::min(elapsed_us, is_ticking_ ? tick_interval_us_ + 2 * kMinTickIntervalUs
                                                       : kMicrosecondsPerSecond);
}

void Scheduler::Flush() {
  is_flush_requested_ = false;
  is_flushing_ = true;
  // Timeouts that start in this flush need the current time.
  if (!is_ticking_) AdvanceClock();
  handlers_.on_flush();
  is_flushing_ = false;
}

void Scheduler::Tick() {
  AdvanceClock();
  if (handlers_.on_tick()) {
    RequestTicks();
  } else if (!tick_timer_.is_pending()) {
    is_ticking_ = false;
    tick_interval_us_ = kMinTickIntervalUs;
  }
}

}  // namespace kintsugi::worker
