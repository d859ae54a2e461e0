#include "metadata/rack_sharing.h"

#include <map>

namespace kintsugi::metadata {

RackSharing::RackSharing(const Snapshot& snapshot) {
  std::map<Node::RackKey, size_t> indexes;
  snapshot.nodes.Visit([&](const Node& node) {
    rack_indexes_.resize(node.id + 1);
    rack_indexes_[node.id] = indexes.try_emplace(node.GetRackKey(), indexes.size()).first->second;
  });
  rack_count_ = indexes.size();
  counts_.resize(rack_indexes_.size() * rack_count_);
}

void RackSharing::AddShards(const Snapshot& snapshot) {
  snapshot.shards.Visit([&](const Shard& shard) {
    const Members members = snapshot.GetPlannedMembers(shard);
    Members peers;
    for (const Member& placement : members.placements()) {
      AddPlacement(placement.node_id, peers, +1);
      peers.AddPlacement(placement);
    }
  });
}

void RackSharing::AddPlacement(NodeId id, const Members& peers, int delta) {
  if (id == 0) return;
  for (const Member& peer : peers.placements()) {
    counts_[GetIndex(id, peer.node_id)] += delta;
    counts_[GetIndex(peer.node_id, id)] += delta;
  }
}

}  // namespace kintsugi::metadata
