#pragma once

#include <algorithm>
#include <cstdint>

namespace kintsugi::health {

// The longest duration of the last two to four seconds. Call Record() periodically.
class RecentPeak {
 public:
  void Record(int64_t now_us, int64_t duration_us) {
    if (now_us - period_start_us_ >= kPeriodUs) {
      period_start_us_ = now_us;
      previous_peak_us_ = peak_us_;
      peak_us_ = 0;
    }
    peak_us_ = std::max(peak_us_, duration_us);
  }
  int64_t GetDurationUs() const { return std::max(peak_us_, previous_peak_us_); }

 private:
  static constexpr int64_t kPeriodUs = 2'000'000;

  int64_t period_start_us_ = 0;
  int64_t peak_us_ = 0;
  int64_t previous_peak_us_ = 0;
};

}  // namespace kintsugi::health
