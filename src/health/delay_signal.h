#pragma once

#include <cstdint>

namespace kintsugi::health {

// Judges one delay of one peer, from a sample per heartbeat. An episode lasts from a sample above
// the normal limit until the samples are normal again. It is a fault if one sample exceeds the
// timeout, or if most samples are above the normal limit.
class DelaySignal {
 public:
  struct Limits {
    int64_t normal_us = 0;
    int64_t timeout_us = 0;
    // A longer episode was a real failure, and says nothing about a healthy peer's jitter.
    int64_t max_jitter_us = 0;
  };

  void RecordSample(int64_t sample_us, const Limits& limits);
  // Call it once per heartbeat interval.
  void DecayJitter();

  bool is_faulty() const { return has_timed_out_ || is_sustained_; }
  // The peak of the recent episodes that ended by themselves.
  int64_t jitter_us() const { return static_cast<int64_t>(jitter_us_); }

 private:
  uint32_t excess_history_ = 0;  // One bit per sample; the lowest is the latest.
  int64_t episode_peak_us_ = 0;
  double jitter_us_ = 0;
  bool has_timed_out_ = false;
  bool is_sustained_ = false;
};

}  // namespace kintsugi::health
