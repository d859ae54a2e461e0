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
  // Counts `delta` shards on these two workers. Does nothing if either id is 0.
  void AddPair(NodeId left, NodeId right, int delta);
  // Returns the sum of the two counts that a shard on these workers raises.
  int64_t GetPairCost(NodeId left, NodeId right) const {
    return counts_[GetIndex(left, right)] + counts_[GetIndex(right, left)];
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
