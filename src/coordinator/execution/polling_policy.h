#pragma once

#include <cstdint>

namespace kintsugi::coordinator {

// Decides whether a SQL loop and its workers may poll for input. That raises the throughput only of
// clients that send a request as soon as they have an answer. For a pool whose sessions are mostly
// idle, it would spend the gaps between independent requests. See journal/busy-polling.md.
class PollingPolicy {
 public:
  void CountCall() { ++window_call_count_; }

  // Whether the loop's `session_count` sessions were all busy in the last window.
  bool AreSessionsBusy(int64_t now_us, int64_t session_count) {
    if (const int64_t elapsed_us = now_us - window_start_time_us_; elapsed_us >= kWindowUs) {
      are_sessions_busy_ = session_count * elapsed_us <= window_call_count_ * kMaxCallIntervalUs;
      window_start_time_us_ = now_us;
      window_call_count_ = 0;
    }
    return are_sessions_busy_;
  }

 private:
  static constexpr int64_t kWindowUs = 50'000;
  // The mean time between two calls of a busy session.
  static constexpr int64_t kMaxCallIntervalUs = 2000;

  int64_t window_start_time_us_ = 0;
  int64_t window_call_count_ = 0;
  bool are_sessions_busy_ = false;
};

}  // namespace kintsugi::coordinator
