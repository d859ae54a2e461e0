#pragma once

#include <cstdint>
#include <vector>

#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// Counts the shards that each worker shares with each rack. They are the copies that the worker
// sends if that rack is lost, so the largest count sets the time to restore it.
class RackSharing {
 public:
  // Starts with no shards.
  explicit RackSharing(const Snapshot& snapshot);

  // Counts all shards, with repairs and moves as done. O(shard count).
  void AddShards(const Snapshot& snapshot);
  // Counts `delta` placements on worker `id`, which may be 0, of a shard that also has `peers`.
  void AddPlacement(NodeId id, const Members& peers, int delta);
  // Returns the sum of the counts that such a placement raises.
  int64_t GetCost(NodeId id, const Members& peers) const {
    int64_t cost = 0;
    for (const Member& peer : peers.placements()) {
      cost += counts_[GetIndex(id, peer.node_id)] + counts_[GetIndex(peer.node_id, id)];
    }
    return cost;
  }

 private:
  size_t GetIndex(NodeId worker_id, NodeId peer_id) const {
    return worker_id * rack_count_ + rack_indexes_[peer_id];
  }

  std::vector<size_t> rack_indexes_;  // By node id.
  size_t rack_count_;
  std::vector<int32_t> counts_;
};

}  // namespace kintsugi::metadata
