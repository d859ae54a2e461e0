#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "metadata/placement.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// The workers that know a shard: its active, former and displaced placements, and a repair's
// target.
using InvolvedNodes = absl::InlinedVector<NodeId, 6>;
// `shard` may be null.
InvolvedNodes ListInvolvedNodes(const Snapshot& snapshot, const Shard* shard);

// Shards by worker, maintained in time proportional to the changes.
class ShardIndex {
 public:
  void Build(const Snapshot& snapshot);
  // `shard_ids` has no duplicates.
  void Update(const Snapshot& previous, const Snapshot& current,
              std::span<const ShardId> shard_ids);

  // The shards in which the worker is involved.
  const absl::btree_set<ShardId>& GetShardIds(NodeId id) const { return shard_ids_[id]; }
  // They count requested repairs, moves and swaps as done. Planners add their own decisions, and
  // take them back before they are applied.
  WorkerLoads& loads() { return loads_; }

 private:
  void AddNodes(const Snapshot& snapshot);
  void AddLoad(const Snapshot& snapshot, const Shard* shard, int delta);

  std::vector<absl::btree_set<ShardId>> shard_ids_;  // By node id.
  WorkerLoads loads_;
};

}  // namespace kintsugi::metadata
