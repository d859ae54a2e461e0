#pragma once

#include <map>
#include <set>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

Command MakeRepairCommand(const Shard& shard, NodeId target_id, RepairMode mode);
Command MakeSwapCommand(const Shard& shard, NodeId successor_id);

// Decides when and where each degraded shard, which has fewer active placements than its
// placement_count, gets the next one, and queues the repair. A former placement whose worker
// answers is chosen at once, even if that is suspected, because it can catch up from the log. Any
// other target is chosen only after a grace period.
class RepairPlanner {
 public:
  explicit RepairPlanner(PrimaryContext& context);

  void Tick();
  // Plans at once for the shards that wait to hear from `node_id`.
  void HandleWorkerMessage(NodeId node_id);
  // The worker is no longer suspected.
  void HandleRecovery(NodeId node_id);
  // The lists of `changes` are sorted and have no duplicates.
  void OnApplied(const Snapshot& previous, const Changes& changes);

  size_t degraded_count() const { return needs_.size(); }
  // Whether any degraded shard could be repaired.
  bool is_busy() const { return needs_.size() > parked_shard_ids_.size(); }

 private:
  struct Need {
    int64_t degraded_at_us = 0;  // Of the latest loss.
    int64_t due_at_us = 0;       // Its key in schedule_, or 0.
    int64_t retry_at_us = 0;
    NodeId evicted_id = 0;    // The placement that an operator deactivated.
    bool may_rejoin = false;  // This primary saw the failure, so it knows the absence's length.
    bool needs_copy = false;  // A rejoin has shown that.
    TargetFailures target_failures;
    int failure_count = 0;
    RepairId cancelled_repair_id = 0;  // Its end is not a failure.
    // The target of a proposed request, which the loads include until it is applied.
    NodeId requested_id = 0;
    uint64_t requested_bytes = 0;
    // What outgoing_bytes_ includes for this shard.
    NodeId source_id = 0;
    uint64_t source_bytes = 0;
    int64_t swap_deadline_us = 0;  // Set once it has requested a swap.
  };

  void UpdateNeed(ShardId id, const Shard* previous);
  void RecordFailure(const Repair& repair);
  void Schedule(ShardId id, Need& need, int64_t due_at_us);
  void Plan(const Shard& shard, Need& need);
  // Only a leader sends copies, so it swaps roles with a follower that has far fewer bytes to send.
  // Returns whether the repair must wait for that.
  bool BalanceSource(const Shard& shard, Need& need);
  void SetSource(Need& need, NodeId source_id, uint64_t size_bytes);
  void RefreshActiveBytes();
  bool MayFollowLog(NodeId id, ShardId shard_id, const Need& need) const;
  NodeId FindReturnedPlacement(const Shard& shard, const Need& need);
  void CancelCopiesFor(NodeId returned_id);
  void Unpark();
  // Call it before the number of `needs_` changes.
  void AccumulateDegradedTime();

  PrimaryContext& context_;
  std::map<ShardId, Need> needs_;
  std::set<std::pair<int64_t, ShardId>> schedule_;
  std::set<ShardId> parked_shard_ids_;  // Without a usable source or target.
  int64_t unparked_at_us_ = 0;
  // Shards in their grace period, by the worker that they lost. It may list others too.
  std::map<NodeId, std::set<ShardId>> awaiting_shard_ids_;
  int64_t accumulated_until_ms_ = 0;
  std::map<NodeId, uint64_t> outgoing_bytes_;  // Of the planned copies, by source.
  int64_t active_bytes_expire_at_us_ = 0;
};

}  // namespace kintsugi::metadata
