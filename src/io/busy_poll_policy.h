#pragma once

#include <bit>
#include <cstdint>

namespace kintsugi {

// Decides whether an event loop polls for input before it sleeps. Polling saves the wake-up, which
// costs both the sender and the receiver, but is wasted if no input arrives. So a loop polls only
// while most of its recent waits were shorter than the limit, and no other thread needs its core.
// See journal/busy-polling.md.
class BusyPollPolicy {
 public:
  explicit BusyPollPolicy(int64_t limit_us) : limit_us_(limit_us) {}

  void RecordWait(int64_t duration_us) {
    short_waits_ = short_waits_ << 1 | (duration_us < limit_us_ ? 1 : 0);
  }
  // Input preempts another thread only in favour of a sleeping one, so a loop that shares its core
  // with a busy thread answers sooner if it does not poll.
  void RecordYield(int64_t start_time_us, int64_t end_time_us) {
    if (end_time_us - start_time_us > kMaxYieldUs) resume_time_us_ = end_time_us + kBackoffUs;
  }
  int64_t GetPollDurationUs(int64_t now_us) const {
    return now_us >= resume_time_us_ && std::popcount(short_waits_) >= kMinShortWaitCount
               ? limit_us_
               : 0;
  }

 private:
  static constexpr int kMinShortWaitCount = 20;
  static constexpr int64_t kMaxYieldUs = 200;
  static constexpr int64_t kBackoffUs = 10000;

  const int64_t limit_us_;
  uint32_t short_waits_ = 0;  // One bit for each of the last 32 waits.
  int64_t resume_time_us_ = 0;
};

}  // namespace kintsugi
