#pragma once

#include <span>
#include <vector>

#include "metadata/primary/shard_index.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// When each worker's shards, and each node, last changed. Every coordinator records it, so that a
// new primary need not send 128,000 unchanged shard configurations before its first failover.
class FeedHistory {
 public:
  // Forgets all changes up to `index`, as after the installation of an image.
  void Reset(LogIndex index);
  void RecordChanges(LogIndex index, std::span<const NodeId> node_ids,
                     std::span<const ShardChange> shard_changes);

  // These may also return true if nothing has changed.
  bool HaveShardsChanged(NodeId worker_id, LogIndex after_index) const;
  bool HasNodeChanged(NodeId id, LogIndex after_index) const;

 private:
  struct ChangeIndexes {
    LogIndex shards = 0;
    LogIndex node = 0;
  };

  ChangeIndexes& EditIndexes(NodeId id);

  LogIndex start_index_ = 0;
  std::vector<ChangeIndexes> indexes_;  // By node id.
};

}  // namespace kintsugi::metadata
