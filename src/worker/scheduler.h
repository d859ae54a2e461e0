#pragma once

#include <cstdint>

#include "common/function.h"
#include "io/event_loop.h"

namespace kintsugi::worker {

// A worker's rhythm. All work and output of a loop iteration is done in one flush at its end. Ticks
// drive timeouts, and run only while something waits, so that an idle worker sleeps.
class Scheduler {
 public:
  struct Handlers {
    Callback on_flush;
    Function<bool()> on_tick;  // Returns whether another tick is needed.
  };

  Scheduler(EventLoop& loop, Handlers handlers);

  // Flushes in this iteration; from within a flush, in the next one.
  void RequestFlush();
  // Like RequestFlush(), for output: a flush that is in progress sends that last.
  void RequestOutput() {
    if (!is_flushing_) RequestFlush();
  }
  void RequestTicks();
  // Spaces ticks out while log syncs take many of them, because each polls every placement that
  // waits for a sync. See journal/false-failovers.md.
  void AdaptTickInterval(int64_t sync_wait_us);
  // The loop wakes for another timer at `time_us`, so a tick that is requested before then shares
  // that wake-up instead of taking its own.
  void AlignNextTick(int64_t time_us) { shared_wake_time_us_ = time_us; }
  // Advances with the monotonic clock, but by a bounded step between two calls of AdvanceClock().
  int64_t running_time_us() const { return running_time_us_; }
  // Call it at least once a second.
  void AdvanceClock();

 private:
  void Flush();
  void Tick();

  EventLoop& loop_;
  Handlers handlers_;
  bool is_flush_requested_ = false;
  bool is_flushing_ = false;
  bool is_ticking_ = false;
  Timer tick_timer_;
  int64_t tick_interval_us_;
  int64_t shared_wake_time_us_ = 0;
  int64_t running_time_us_ = kMicrosecondsPerSecond;
  int64_t last_advance_time_us_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
