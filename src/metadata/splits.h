#pragma once

#include <vector>

#include "common/status.h"
#include "metadata/snapshot.h"
#include "rpc/control.pb.h"

// What a snapshot says about splits. docs/splits.md describes their steps.
namespace kintsugi::metadata {

inline constexpr uint32_t kMaxSplitGroupShardCount = 256'000;
inline constexpr uint32_t kMaxSplitChildCount = 16;

// The children of a running split, or the parent of a complete one.
std::vector<ShardId> ListUnroutedShards(const Split& split);
// The shards of the group's map, and then those of its splits.
std::vector<ShardId> ListGroupShards(const Snapshot& snapshot, const Group& group);

// Fails with 55000 while the placements of `shard` are known to differ. Replacing its rows by a
// copy of the leader's would then choose for the operator, and hide the difference.
Status CheckShardIsUndisputed(const Shard& shard);
// Fails with 55000 while the primary has yet to compare the placements of `shard` after an upgrade.
// It reads Snapshot::observations, so the state machine must not call it.
Status CheckShardIsVerified(const Snapshot& snapshot, const Shard& shard);

// Fails with 55006 while a split of `shard` must wait for other work, and with 55000 while the
// shard is unavailable, disputed or lacks a placement.
Status CheckShardMaySplit(const Snapshot& snapshot, const Shard& shard);
// Fails once the running `split` can no longer complete: with 55000 for a dispute, or else 40001.
Status CheckSplitIsIntact(const Snapshot& snapshot, const Split& split);

// Sets the fields of `config` that depend on Shard::split_role.
void AddSplitFields(const Snapshot& snapshot, const Shard& shard, rpc::ShardConfig& config);

// Each database has one such shard, which has no distribution column to split by.
bool HoldsPlainTables(const Snapshot& snapshot, const Shard& shard);

}  // namespace kintsugi::metadata
