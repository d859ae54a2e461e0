#include "metadata/rack_sharing.h"

#include <map>

namespace kintsugi::metadata {

RackSharing::RackSharing(const Snapshot& snapshot) {
  std::map<std::string_view, size_t> indexes;
  snapshot.nodes.Visit([&](const Node& node) {
    rack_indexes_.resize(node.id + 1);
    rack_indexes_[node.id] = indexes.try_emplace(node.rack, indexes.size()).first->second;
  });
  rack_count_ = indexes.size();
  counts_.resize(rack_indexes_.size() * rack_count_);
}

void RackSharing::AddShards(const Snapshot& snapshot) {
  snapshot.shards.Visit([&](const Shard& shard) {
    const Members members = snapshot.GetPlannedMembers(shard);
    for (const Member& follower : members.followers()) {
      AddPair(members.leader().node_id, follower.node_id, +1);
    }
  });
}

void RackSharing::AddPair(NodeId left, NodeId right, int delta) {
  if (left == 0 || right == 0) return;
  counts_[GetIndex(left, right)] += delta;
  counts_[GetIndex(right, left)] += delta;
}

}  // namespace kintsugi::metadata
