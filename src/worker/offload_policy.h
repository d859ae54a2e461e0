#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace kintsugi::worker {

// Chooses how many requests a shard must have queued before they execute in the background. That
// costs a hand-off, so the policy moves only what keeps the event loop at its target utilization,
// and the longest queues first. See journal/parallel-execution.md.
class OffloadPolicy {
 public:
  explicit OffloadPolicy(int64_t target_percent) : target_percent_(target_percent) {}

  void RecordUtilization(double utilization) {
    const bool is_busy = utilization * 100 > static_cast<double>(target_percent_);
    size_ = std::clamp(size_ * (is_busy ? kDecreaseFactor : kIncreaseFactor), kMinSize, kMaxSize);
  }

  size_t GetMinBatchSize() const {
    if (target_percent_ == 0) return 1;
    return target_percent_ == 100 ? SIZE_MAX : static_cast<size_t>(size_);
  }

 private:
  // The loop executes a smaller batch faster than it hands it off.
  static constexpr double kMinSize = 8;
  static constexpr double kMaxSize = 128;
  static constexpr double kDecreaseFactor = 0.7;
  static constexpr double kIncreaseFactor = 1.15;

  const int64_t target_percent_;
  double size_ = kMaxSize;
};

}  // namespace kintsugi::worker
