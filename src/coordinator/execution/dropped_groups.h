#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "coordinator/execution/loop_context.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Whether no statement can use the shard: it has no table left, or a split has not added it to its
// group yet or has retired it.
bool IsShardDropped(const metadata::Snapshot& snapshot, const metadata::Shard& shard);

// Erases the co-location groups that are marked as dropped, on the primary. A request to an erased
// shard counts as answered without a commit decision, so a group stays until no other shard can
// need one of its decisions. It also stays until the backup has its last writes, unless that
// takes long and a worker needs the disk space, or one of its shards is unavailable.
// The shards that splits have retired are erased under the same rules.
class DroppedGroupCollector {
 public:
  explicit DroppedGroupCollector(LoopContext& context);

 private:
  // The transactions that were open on other shards at the first search for a version of a group.
  struct EarlierTransactions {
    std::optional<uint64_t> schema_version;
    std::set<std::pair<uint32_t, uint64_t>> keys;  // Origin and sequence.
  };

  Task<> WatchCatalog();
  Task<> WatchSplits();
  // Erases those that no transaction or snapshot needs.
  Task<Status> EraseRetiredShards(std::vector<ShardId> shard_ids,
                                  metadata::LogIndex min_backup_base_index);
  Task<> CollectGroup(ColocationId group_id);
  // Returns whether the backup has all writes before `index`.
  Task<bool> WaitUntilArchived(ColocationId group_id, metadata::LogIndex index);
  // Whether a transaction on another shard may depend on a decision of `group`, now or later.
  Task<Result<bool>> MayDecideCommits(metadata::Group group, EarlierTransactions& earlier);
  // The same for a group with unavailable shards, found by asking all other shards. A transaction
  // that is open there may still be prepared, and be decided by a worker that only its coordinator
  // reaches.
  Task<Result<bool>> HasPreparedParticipants(metadata::Group group, EarlierTransactions& earlier);
  // Does nothing if `group` has been used again since it had this schema version.
  Task<Status> EraseGroup(metadata::Group group, metadata::LogIndex min_backup_base_index);

  LoopContext& context_;
  std::map<ColocationId, TaskScope> group_tasks_;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
