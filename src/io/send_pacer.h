#pragma once

#include <cstddef>
#include <cstdint>

#include "io/connection.h"

namespace kintsugi {

// Decides when a socket sends: see Connection::SetSendInterval() and journal/send-pacing.md.
class SendPacer {
 public:
  void SetInterval(int64_t interval_us, PacingRole role) {
    interval_us_ = interval_us;
    role_ = role;
  }
  bool is_enabled() const { return interval_us_ != 0; }

  // Returns whether the input ends a delay.
  bool RecordInput() {
    if (role_ == PacingRole::kResponder) next_send_time_us_ = 0;
    return role_ == PacingRole::kResponder;
  }

  // Returns how long the output must wait. Zero counts as a send. Requires is_enabled().
  int64_t RequestSend(int64_t now_us, size_t size_bytes) {
    if (now_us < next_send_time_us_ && size_bytes < kMaxDelayedBytes) {
      return next_send_time_us_ - now_us;
    }
    // A responder's timer expires only if the next request is late. Requesters send at multiples
    // of the interval, so that one wake-up serves all of a loop's connections.
    next_send_time_us_ = role_ == PacingRole::kResponder
                             ? now_us + interval_us_ * 5 / 4
                             : (now_us + interval_us_ * 3 / 2) / interval_us_ * interval_us_;
    return 0;
  }

 private:
  static constexpr size_t kMaxDelayedBytes = 32 << 10;

  int64_t interval_us_ = 0;
  int64_t next_send_time_us_ = 0;
  PacingRole role_ = PacingRole::kRequester;
};

}  // namespace kintsugi
