#pragma once

#include <algorithm>
#include <cstdint>

namespace kintsugi::worker {

// The longest of recent durations. A duration falls linearly to zero over four times its length.
class DecayingPeak {
 public:
  void Record(int64_t now_us, int64_t duration_us) {
    expiry_time_us_ = std::max(expiry_time_us_, now_us + kLifetimeFactor * duration_us);
  }
  int64_t GetDurationUs(int64_t now_us) const {
    return std::max<int64_t>(expiry_time_us_ - now_us, 0) / kLifetimeFactor;
  }

 private:
  static constexpr int64_t kLifetimeFactor = 4;

  int64_t expiry_time_us_ = 0;
};

}  // namespace kintsugi::worker
