#pragma once

#include <cstddef>
#include <cstdint>

namespace kintsugi {

// Decides when an event loop sleeps without listening, so that one wake-up and one message to each
// peer serve several events. It does so only while events are both frequent and concurrent: a lone
// client, whose next event waits for the last, is never delayed. See journal/wake-coalescing.md.
class WakeCoalescer {
 public:
  // Iterations start at least `interval_us` apart under such load. Zero disables that.
  explicit WakeCoalescer(int64_t interval_us) : interval_us_(interval_us) {}

  void RecordIteration(int64_t start_time_us, size_t event_count);
  // Returns how long to sleep before waiting for events.
  int64_t GetDelayUs(int64_t now_us) const;

 private:
  const int64_t interval_us_;
  bool is_coalescing_ = false;
  int64_t last_start_time_us_ = 0;

  // Counts of the current window, without the iterations that had no event.
  int64_t window_start_time_us_ = 0;
  int64_t event_count_ = 0;
  int64_t iteration_count_ = 0;
};

}  // namespace kintsugi
