#pragma once

#include <cstddef>
#include <cstdint>

namespace kintsugi {

// Decides when an event loop sleeps without listening, so that one wake-up and one message to each
// peer serve several requests. The interval between iterations is the mean of the recent
// suggestions, as long as input is frequent enough to fill it. See journal/wake-coalescing.md.
class WakeCoalescer {
 public:
  explicit WakeCoalescer(int64_t max_interval_us) : max_interval_us_(max_interval_us) {}

  void SuggestInterval(int64_t interval_us);
  void RecordIteration(int64_t start_time_us, size_t event_count);
  // Zero while wake-ups are not coalesced.
  int64_t interval_us() const { return interval_us_; }
  // Returns how long to sleep before waiting for events.
  int64_t GetDelayUs(int64_t now_us) const;

 private:
  const int64_t max_interval_us_;
  int64_t interval_us_ = 0;
  int64_t last_start_time_us_ = 0;

  // Of the current window.
  int64_t window_start_time_us_ = 0;
  int64_t event_count_ = 0;
  int64_t suggestion_count_ = 0;
  int64_t suggestion_sum_us_ = 0;
};

}  // namespace kintsugi
