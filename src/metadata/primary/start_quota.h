#pragma once

#include <algorithm>

namespace kintsugi::metadata {

// Limits how many repairs start in one tick of the primary. A repair costs about 4 ms of CPU and
// five Raft commands however small its shard is, and thousands at once would starve the primary,
// for which writes to degraded shards wait. See journal/cost-per-shard.md.
class StartQuota {
 public:
  static constexpr int kMinLimit = 8;
  static constexpr int kInitialLimit = 32;

  // Returns false if this tick's quota is used up.
  bool TryAcquire() {
    if (is_exhausted()) return false;
    ++used_count_;
    return true;
  }
  bool is_exhausted() const { return used_count_ >= limit_; }

  // Begins a tick after one that exhausted its quota.
  void AdjustLimit(bool is_saturated) {
    limit_ = is_saturated ? std::max(limit_ / 2, kMinLimit) : limit_ + 2;
    used_count_ = 0;
  }
  // Begins a tick after any other.
  void ResetUsage() { used_count_ = 0; }

 private:
  int limit_ = kInitialLimit;
  int used_count_ = 0;
};

}  // namespace kintsugi::metadata
