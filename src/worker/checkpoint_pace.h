#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace kintsugi::worker {

// How fast checkpoints run. A log sync may wait for one step, so steps are small and far apart
// unless a limit is near. See journal/checkpoints.md.
class CheckpointPace {
 public:
  // Raises the urgency to where `value` lies between `due_value` (0) and `max_value` (1).
  void RaiseUrgency(double value, double due_value, double max_value) {
    urgency_ = std::clamp((value - due_value) / (max_value - due_value), urgency_, 1.0);
  }
  void SetFullSpeed() { urgency_ = 1; }

  int GetConcurrency() const { return urgency_ < 1 ? 1 : kMaxConcurrency; }
  int64_t GetStepSizeBytes() const {
    return std::llround(kMinStepSizeBytes * std::pow(kMaxStepSizeFactor, urgency_ * urgency_));
  }
  // The pause is proportional to the step's duration, so a slow or busy disk gets fewer steps.
  int64_t GetPauseUs(int64_t step_duration_us) const {
    const double factor = std::pow(kMinDutyCycle, urgency_ - 1) - 1;
    return std::min<int64_t>(std::llround(factor * static_cast<double>(step_duration_us)),
                             kMaxPauseUs);
  }

 private:
  static constexpr int kMaxConcurrency = 2;
  static constexpr double kMinStepSizeBytes = 256 << 10;
  static constexpr double kMaxStepSizeFactor = 8;
  static constexpr double kMinDutyCycle = 0.05;
  static constexpr int64_t kMaxPauseUs = 200'000;

  double urgency_ = 0;
};

}  // namespace kintsugi::worker
