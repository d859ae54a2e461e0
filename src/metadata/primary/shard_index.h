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
InvolvedNodes ListCopyHolders(const Snapshot& snapshot, const Shard* shard);
// The same, with the witness.
InvolvedNodes ListInvolvedNodes(const Snapshot& snapshot, const Shard* shard);

// One shard in two successive snapshots, which must outlive it.
struct ShardChange {
  ShardId id = 0;
  const Shard* previous = nullptr;  // Null if it is new.
  const Shard* current = nullptr;   // Null if it was erased.
  // See ListInvolvedNodes.
  InvolvedNodes previous_node_ids;
  InvolvedNodes current_node_ids;
};
// `shard_ids` has no duplicates.
std::vector<ShardChange> ListShardChanges(const Snapshot& previous, const Snapshot& current,
                                          std::span<const ShardId> shard_ids);

// Shards by worker, maintained in time proportional to the changes.
class ShardIndex {
 public:
  void Build(const Snapshot& snapshot);
  void Update(const Snapshot& previous, const Snapshot& current,
              std::span<const ShardChange> changes);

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
