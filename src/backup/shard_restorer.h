#pragma once

#include <map>
#include <memory>
#include <set>

#include "backup/shard_archiver.h"
#include "backup/shard_builder.h"
#include "io/future.h"

namespace kintsugi::backup {

// Carries out a worker's rpc::RestoreOrders. It repeats a failed one until its order ends.
class ShardRestorer {
 public:
  ShardRestorer(replication::Host& host, FileSystem& file_system,
                std::shared_ptr<storage::ShardDirectory> directory, PlacementFinder find_placement);

  // Call it after the placement has taken `config`.
  void HandleConfig(const rpc::ShardConfig& config);
  // Adds the restored shards, those that await their first write, and the last error.
  void FillMessage(rpc::WorkerMessage& message);

 private:
  using Epochs = std::map<ShardId, Epoch>;
  // Shards that have the same order, and are planned in one scan of the archive.
  struct Batch {
    Archive archive;
    std::shared_ptr<const rpc::RestoreCut> cut;
    Epochs epochs;
    ShardGroups groups;
    RestorePlans plans;
    Status status;
  };

  // Returns null once the order of that epoch has ended.
  shard::Placement* FindOrderedPlacement(ShardId shard_id, Epoch epoch) const;
  void EraseEndedOrders(Epochs& epochs) const;
  Task<> RestorePendingShards();
  Batch SelectBatch();
  Task<Status> RestoreBatch(Batch batch);
  Task<> RestorePlannedShards(Batch& batch);
  Task<Status> RestoreShard(ShardBuild build, Epoch epoch);

  replication::Host& host_;
  FileSystem& file_system_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  const PlacementFinder find_placement_;
  Epochs pending_epochs_;
  Epochs restored_epochs_;
  std::set<ShardId> rebuildable_shard_ids_;
  Status status_;
  TaskScope tasks_;
};

}  // namespace kintsugi::backup
