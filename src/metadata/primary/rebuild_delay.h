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

// For a deactivated placement that follows the log. Starting a catch-up costs as much as copying a
// small shard, so hundreds that would end within seconds only burden the slow worker and the
// primary. Those placements wait for the grace period instead, and rejoin if the worker recovers.
inline int64_t ComputeMaxFollowTimeUs(const PrimaryContext& context, ShardId id) {
  constexpr int64_t kMinBulkFollowTimeUs = 5 * kMicrosecondsPerSecond;
  constexpr size_t kMinBulkPlacementCount = 128;
  const int64_t time_us = ComputeRebuildDelayUs(context, id, /*copy_time_factor=*/4);
  const NodeId lost_id = context.state().FindShard(id)->former_node_ids[0];
  const bool is_bulk = context.index.GetShardIds(lost_id).size() >= kMinBulkPlacementCount;
  return is_bulk && time_us < kMinBulkFollowTimeUs ? 0 : time_us;
}

}  // namespace kintsugi::metadata
