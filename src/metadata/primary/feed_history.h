#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "metadata/primary/shard_index.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {

// When each worker's shards, and each node, last changed, and the last reference writes. Every
// coordinator records it, so that a new primary need not send 128,000 unchanged shard
// configurations, or all reference rows to each worker, before its first failover.
class FeedHistory {
 public:
  // Forgets all changes up to `index`, as after the installation of an image.
  void Reset(LogIndex index);
  void RecordChanges(LogIndex index, std::span<const NodeId> node_ids,
                     std::span<const ShardChange> shard_changes);
  // Each of `changes` is one version, and the last is `reference_version`.
  void RecordReferenceChanges(uint64_t reference_version, std::span<const std::string> changes);

  // Returns the changes that follow `reference_version`, or nullopt if some are not known.
  std::optional<std::vector<std::string>> ListReferenceChangesAfter(
      uint64_t reference_version) const;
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
  std::deque<std::string> reference_changes_;
  uint64_t last_reference_version_ = 0;
  size_t reference_bytes_ = 0;
};

}  // namespace kintsugi::metadata
