#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "io/resource_budget.h"
#include "replication/shard_store.h"
#include "worker/checkpoint_urgency.h"

namespace kintsugi::worker {

// Decides when each shard's commits are written to its file. A checkpoint costs the same for a page
// that changed once and one that changed a thousand times, so it is put off for as long as memory,
// the log's size and the replay after a crash allow, and then written
// as slowly as they allow. Scattered pages that exceed the memory are evicted meanwhile. See
// journal/checkpoints.md.
class CheckpointScheduler {
 public:
  using StoreFinder = Function<replication::ShardStore*(ShardId)>;

  CheckpointScheduler(replication::Host& host, ResourceBudget& budget,
                      std::shared_ptr<storage::ShardDirectory> directory, StoreFinder find_store,
                      Function<int64_t()> get_request_count)
      : host_(host),
        budget_(budget),
        directory_(std::move(directory)),
        find_store_(std::move(find_store)),
        get_request_count_(std::move(get_request_count)) {}

  void NoteCommit(ShardId shard_id);
  // Trims the log, discards expired partial images, and queues the checkpoints that are due. Call
  // it periodically.
  void Poll();

 private:
  // Returns the shards that keep the log above `retention_bytes`.
  std::vector<ShardId> TrimLog(int64_t retention_bytes);
  // These checkpoint and trim without delay while DiskBudget::ShouldAwaitTrim().
  void ScheduleAwaitedTrim();
  void ContinueAwaitedTrim(int64_t deadline_us);
  int64_t ChooseLogRetentionBytes();
  void RelocateIdleRecords(const std::vector<ShardId>& pinning_shard_ids);
  void RelievePool();
  // Queues the shards with the most changed pages for an eviction, or else for a checkpoint.
  void ChooseShardsToRelieve();
  void StartEviction(replication::ShardStore& store);
  bool IsIdle();
  CheckpointUrgency UpdateUrgency();
  void RequestSteps();
  void StartStep(int64_t size_bytes);
  void FinishStep(ShardId shard_id, bool is_finished);

  replication::Host& host_;
  ResourceBudget& budget_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  StoreFinder find_store_;
  Function<int64_t()> get_request_count_;
  Metric& step_count_ = host_.loop().metrics().AddCounter(
      "kintsugi_checkpoint_steps_total", "Steps of checkpoints that have started.");
  Metric& urgency_percent_ = host_.loop().metrics().AddGauge(
      "kintsugi_checkpoint_urgency_percent", "The pace of the last step: 100 is unpaced.");
  // Reading a backlog takes several locks and cache misses. So a shard whose backlog can become due
  // only by its age has the time of its first commit here, until it changes.
  absl::btree_map<ShardId, std::optional<int64_t>> dirty_shards_;
  // The last LSN of each shard that pinned the log at the last poll.
  std::map<ShardId, Lsn> pinning_lsns_;
  std::deque<ShardId> due_shard_ids_;
  std::set<ShardId> checkpointing_shard_ids_;
  // Those of them that are between two steps.
  std::deque<ShardId> unfinished_shard_ids_;
  int running_step_count_ = 0;  // With those that wait for admission.
  bool is_evicting_ = false;
  std::deque<ShardId> eviction_queue_;
  // ChooseShardsToRelieve() runs when this reaches the number of shards that it must compare.
  size_t comparison_credit_ = 0;
  // These free their memory by their next checkpoint.
  std::set<ShardId> unevictable_shard_ids_;
  // What the log's size and the shards' backlogs required at the last poll.
  CheckpointUrgency backlog_urgency_;
  // Requests and log syncs so far. A worker that has neither checkpoints at full speed.
  uint64_t activity_count_ = 0;
  int64_t last_activity_time_us_ = 0;
  Timer trim_timer_{host_.loop()};
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
