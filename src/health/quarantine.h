#pragma once

#include <algorithm>
#include <cstdint>

namespace kintsugi::health {

// The time for which a worker that was slow for long gets no new leadership or placement. One that
// is short of capacity looks healthy while it is empty, and would relapse each time it is filled.
class Quarantine {
 public:
  void Start(int64_t now_us) {
    const bool is_relapse = now_us - end_time_us_ < kMaxDurationUs;
    duration_us_ = std::clamp(is_relapse ? 2 * duration_us_ : 0, kMinDurationUs, kMaxDurationUs);
    end_time_us_ = now_us + duration_us_;
  }
  bool IsActive(int64_t now_us) const { return now_us < end_time_us_; }

 private:
  static constexpr int64_t kMinDurationUs = 300'000'000;
  static constexpr int64_t kMaxDurationUs = 16 * kMinDurationUs;

  int64_t duration_us_ = 0;
  int64_t end_time_us_ = 0;
};

}  // namespace kintsugi::health
