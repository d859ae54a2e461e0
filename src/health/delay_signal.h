#pragma once

#include <cstdint>

namespace kintsugi::health {

// Judges one delay of one peer, from a sample per heartbeat. It is a fault while a sample exceeds
// the timeout, or once abnormal samples have added up (CUSUM). The sum finds a peer that is slow
// for only a part of the time, such as a process that is throttled.
class DelaySignal {
 public:
  struct Limits {
    int64_t normal_us = 0;
    int64_t timeout_us = 0;
    int64_t max_sum_us = 0;
  };

  // `elapsed_us` is the time since the previous sample.
  void RecordSample(int64_t sample_us, int64_t elapsed_us, const Limits& limits);

  bool is_faulty() const { return has_timed_out_ || is_sustained_; }
  // What a request to the peer is expected to wait at present.
  int64_t delay_us() const { return delay_us_; }

 private:
  int64_t sum_us_ = 0;  // The time with abnormal samples, less a share of that with normal ones.
  int64_t last_sample_us_ = 0;
  int64_t delay_us_ = 0;
  bool has_timed_out_ = false;
  bool is_sustained_ = false;
};

}  // namespace kintsugi::health
