#pragma once

#include <algorithm>

#include "metadata/primary/context.h"

// For how long a shard stays on one placement in order to save a copy. Both times follow the cost
// of that copy, so a small shard waits only for repair_grace_ms.

namespace kintsugi::metadata {

inline int64_t ComputeRebuildDelayUs(const PrimaryContext& context, ShardId id,
                                     double copy_time_factor) {
  constexpr double kCopyBytesPerMicrosecond = 222;
  const int64_t min_delay_us = context.config.repair_grace_ms * kMicrosecondsPerMillisecond;
  const auto delay_us = static_cast<int64_t>(copy_time_factor * context.state().GetShardSize(id) /
                                             kCopyBytesPerMicrosecond);
  return min_delay_us == 0 ? 0 : std::max(min_delay_us, delay_us);
}

// For a placement whose worker is silent.
inline int64_t ComputeGraceUs(const PrimaryContext& context, ShardId id) {
  return ComputeRebuildDelayUs(context, id, /*copy_time_factor=*/1.0 / 16);
}

// For a deactivated placement that follows the log.
inline int64_t ComputeMaxFollowTimeUs(const PrimaryContext& context, ShardId id) {
  return ComputeRebuildDelayUs(context, id, /*copy_time_factor=*/4);
}

}  // namespace kintsugi::metadata
