#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace kintsugi::worker {

// How near checkpoints are to a limit, from 0 to 1. A log sync may wait for one step, so steps are
// small unless a limit is near. See journal/checkpoints.md.
class CheckpointUrgency {
 public:
  // Raises it to where `value` lies between `due_value` (0) and `max_value` (1).
  void Raise(double value, double due_value, double max_value) {
    urgency_ = std::clamp((value - due_value) / (max_value - due_value), urgency_, 1.0);
  }
  void SetMaximum() { urgency_ = 1; }

  double value() const { return urgency_; }
  int GetConcurrency() const { return urgency_ < 1 ? 1 : kMaxConcurrency; }
  int64_t GetStepSizeBytes() const {
    return std::llround(kMinStepSizeBytes * std::pow(kMaxStepSizeFactor, urgency_ * urgency_));
  }

 private:
  static constexpr int kMaxConcurrency = 2;
  static constexpr double kMinStepSizeBytes = 256 << 10;
  static constexpr double kMaxStepSizeFactor = 8;

  double urgency_ = 0;
};

}  // namespace kintsugi::worker
