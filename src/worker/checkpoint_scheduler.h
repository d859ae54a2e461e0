#pragma once

#include <deque>
#include <set>

#include "replication/shard_store.h"
#include "worker/checkpoint_pace.h"

namespace kintsugi::worker {

// Decides when each shard's commits are written to its file. A checkpoint costs the same for a page
// that changed once and one that changed a thousand times, so it is put off for as long as memory,
// the log's size and the replay after a crash allow, and then written
// as slowly as they allow. See journal/checkpoints.md.
class CheckpointScheduler {
 public:
  using StoreFinder = Function<replication::ShardStore*(ShardId)>;

  CheckpointScheduler(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                      StoreFinder find_store, Function<int64_t()> get_request_count)
      : host_(host),
        directory_(std::move(directory)),
        find_store_(std::move(find_store)),
        get_request_count_(std::move(get_request_count)),
        pause_timer_(host.loop()) {}

  void NoteCommit(ShardId shard_id);
  // Trims the log, and queues the checkpoints that are due. Call it periodically.
  void Poll();

 private:
  int64_t ChooseLogRetentionBytes();
  void QueueLargestShards();
  CheckpointPace ChoosePace();
  void StartSteps();
  void StartStep(replication::ShardStore& store, int64_t size_bytes);

  replication::Host& host_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  StoreFinder find_store_;
  Function<int64_t()> get_request_count_;
  std::set<ShardId> dirty_shard_ids_;
  std::deque<ShardId> due_shard_ids_;
  // The checkpoints that are between two steps.
  std::deque<ShardId> unfinished_shard_ids_;
  int running_step_count_ = 0;
  // What the log's size and the shards' backlogs required at the last poll.
  CheckpointPace backlog_pace_;
  // Requests and log syncs so far. A worker that has neither checkpoints at full speed.
  uint64_t activity_count_ = 0;
  int64_t last_activity_time_us_ = 0;
  Timer pause_timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
