#pragma once

#include <bit>
#include <cstdint>

namespace kintsugi {

// Decides whether an event loop polls for input before it sleeps. Polling saves the wake-up, which
// costs both the sender and the receiver, but is wasted if no input arrives. So a loop polls only
// while most of its recent waits were shorter than the limit. See journal/busy-polling.md.
class BusyPollPolicy {
 public:
  explicit BusyPollPolicy(int64_t limit_us) : limit_us_(limit_us) {}

  void RecordWait(int64_t duration_us) {
    short_waits_ = short_waits_ << 1 | (duration_us < limit_us_ ? 1 : 0);
  }
  int64_t GetPollDurationUs() const {
    return std::popcount(short_waits_) >= kMinShortWaitCount ? limit_us_ : 0;
  }

 private:
  static constexpr int kMinShortWaitCount = 20;

  const int64_t limit_us_;
  uint32_t short_waits_ = 0;  // One bit for each of the last 32 waits.
};

}  // namespace kintsugi
