#include "metadata/primary/feed_history.h"

namespace kintsugi::metadata {

void FeedHistory::Reset(LogIndex index) {
  start_index_ = index;
  indexes_.clear();
}

void FeedHistory::RecordChanges(LogIndex index, std::span<const NodeId> node_ids,
                                std::span<const ShardChange> shard_changes) {
  for (const NodeId id : node_ids) EditIndexes(id).node = index;
  for (const ShardChange& change : shard_changes) {
    for (const NodeId id : change.previous_node_ids) EditIndexes(id).shards = index;
    for (const NodeId id : change.current_node_ids) EditIndexes(id).shards = index;
  }
}

bool FeedHistory::HaveShardsChanged(NodeId worker_id, LogIndex after_index) const {
  return after_index < start_index_ ||
         (worker_id < indexes_.size() && indexes_[worker_id].shards > after_index);
}

bool FeedHistory::HasNodeChanged(NodeId id, LogIndex after_index) const {
  return after_index < start_index_ || (id < indexes_.size() && indexes_[id].node > after_index);
}

FeedHistory::ChangeIndexes& FeedHistory::EditIndexes(NodeId id) {
  if (id >= indexes_.size()) indexes_.resize(id + 1);
  return indexes_[id];
}

}  // namespace kintsugi::metadata
