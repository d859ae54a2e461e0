#pragma once

#include <deque>
#include <set>

#include "replication/shard_store.h"

namespace kintsugi::worker {

// Decides when each shard's commits are written to its file. A checkpoint costs the same for a page
// that changed once and one that changed a thousand times, so it is put off for as long as memory,
// the log's size and the replay after a crash allow. See journal/checkpoints.md.
class CheckpointScheduler {
 public:
  using StoreFinder = Function<replication::ShardStore*(ShardId)>;

  CheckpointScheduler(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                      StoreFinder find_store)
      : host_(host), directory_(std::move(directory)), find_store_(std::move(find_store)) {}

  void NoteCommit(ShardId shard_id);
  // Trims the log, and queues the checkpoints that are due. Call it periodically.
  void Poll();

 private:
  void QueueLargestShards();
  void StartCheckpoints();

  replication::Host& host_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  StoreFinder find_store_;
  std::set<ShardId> dirty_shard_ids_;
  std::deque<ShardId> due_shard_ids_;
  int running_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
