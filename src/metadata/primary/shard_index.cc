#include "metadata/primary/shard_index.h"

#include <absl/algorithm/container.h>

namespace kintsugi::metadata {

InvolvedNodes ListInvolvedNodes(const Snapshot& snapshot, const Shard* shard) {
  InvolvedNodes ids;
  if (shard == nullptr) return ids;
  for (const Member& placement : shard->members.placements()) ids.push_back(placement.node_id);
  for (NodeId id : snapshot.ListInactiveNodeIds(*shard)) ids.push_back(id);
  if (shard->displaced_node_id != 0 && !absl::c_linear_search(ids, shard->displaced_node_id)) {
    ids.push_back(shard->displaced_node_id);
  }
  return ids;
}

void ShardIndex::AddNodes(const Snapshot& snapshot) {
  // Worker ids are consecutive, and no node is ever erased.
  size_t limit = kFirstWorkerId + snapshot.nodes.size();
  shard_ids_.resize(limit);
  loads_.resize(limit);
}

void ShardIndex::AddLoad(const Snapshot& snapshot, const Shard* shard, int delta) {
  if (shard == nullptr) return;
  const Members planned = snapshot.GetPlannedMembers(*shard);
  for (const Member& placement : planned.placements()) {
    loads_[placement.node_id].placement_count += delta;
  }
  const Member leader = shard->is_swap_requested ? shard->members.successor() : shard->leader();
  loads_[leader.node_id].leader_count += delta;
}

void ShardIndex::Build(const Snapshot& snapshot) {
  AddNodes(snapshot);
  snapshot.shards.Visit([&](const Shard& shard) {
    AddLoad(snapshot, &shard, +1);
    for (NodeId id : ListInvolvedNodes(snapshot, &shard)) {
      shard_ids_[id].insert(shard_ids_[id].end(), shard.id);
    }
  });
}

void ShardIndex::Update(const Snapshot& previous, const Snapshot& current,
                        std::span<const ShardId> shard_ids) {
  AddNodes(current);
  for (ShardId shard_id : shard_ids) {
    AddLoad(previous, previous.FindShard(shard_id), -1);
    AddLoad(current, current.FindShard(shard_id), +1);
    InvolvedNodes old_ids = ListInvolvedNodes(previous, previous.FindShard(shard_id));
    InvolvedNodes new_ids = ListInvolvedNodes(current, current.FindShard(shard_id));
    for (NodeId id : old_ids) {
      if (!absl::c_linear_search(new_ids, id)) shard_ids_[id].erase(shard_id);
    }
    for (NodeId id : new_ids) {
      if (!absl::c_linear_search(old_ids, id)) shard_ids_[id].insert(shard_id);
    }
  }
}

}  // namespace kintsugi::metadata
