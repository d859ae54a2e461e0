#include "metadata/primary/shard_index.h"

#include <absl/algorithm/container.h>

namespace kintsugi::metadata {

InvolvedNodes ListCopyHolders(const Snapshot& snapshot, const Shard* shard) {
  InvolvedNodes ids;
  if (shard == nullptr) return ids;
  for (const Member& placement : shard->members.placements()) ids.push_back(placement.node_id);
  for (NodeId id : snapshot.ListInactiveNodeIds(*shard)) ids.push_back(id);
  if (shard->displaced_node_id != 0 && !absl::c_linear_search(ids, shard->displaced_node_id)) {
    ids.push_back(shard->displaced_node_id);
  }
  return ids;
}

InvolvedNodes ListInvolvedNodes(const Snapshot& snapshot, const Shard* shard) {
  InvolvedNodes ids = ListCopyHolders(snapshot, shard);
  if (shard == nullptr) return ids;
  for (const NodeId id :
       {shard->members.witness().node_id, shard->members.previous_witness().node_id}) {
    if (id != 0 && !absl::c_linear_search(ids, id)) ids.push_back(id);
  }
  return ids;
}

std::vector<ShardChange> ListShardChanges(const Snapshot& previous, const Snapshot& current,
                                          std::span<const ShardId> shard_ids) {
  std::vector<ShardChange> changes;
  changes.reserve(shard_ids.size());
  for (const ShardId id : shard_ids) {
    const Shard* previous_shard = previous.FindShard(id);
    const Shard* shard = current.FindShard(id);
    changes.push_back({id, previous_shard, shard, ListInvolvedNodes(previous, previous_shard),
                       ListInvolvedNodes(current, shard)});
  }
  return changes;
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
  if (const Repair* repair = snapshot.repairs.Find(shard->repair_id)) {
    loads_[repair->target.node_id].incoming_count += delta;
  }
  NodeId leader_id = shard->is_swap_requested ? shard->successor_node_id : shard->leader().node_id;
  if (leader_id == 0) leader_id = shard->members.successor().node_id;
  loads_[leader_id].leader_count += delta;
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
                        std::span<const ShardChange> changes) {
  AddNodes(current);
  for (const auto& [shard_id, previous_shard, shard, old_ids, new_ids] : changes) {
    AddLoad(previous, previous_shard, -1);
    AddLoad(current, shard, +1);
    for (NodeId id : old_ids) {
      if (!absl::c_linear_search(new_ids, id)) shard_ids_[id].erase(shard_id);
    }
    for (NodeId id : new_ids) {
      if (!absl::c_linear_search(old_ids, id)) shard_ids_[id].insert(shard_id);
    }
  }
}

}  // namespace kintsugi::metadata
