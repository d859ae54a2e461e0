#pragma once

#include <deque>
#include <map>
#include <set>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// How long a move or a drain waits for every coordinator to reach a worker.
int64_t GetReachabilityTimeoutUs(const NodeConfig& config);

// Ends a rejoin.
inline constexpr const char* kNeedsCopyReason =
    "the placement needs a copy, which must wait in the queue";

// Takes queued repairs and moves through their stages. Each worker has repair_concurrency slots as
// a source, and as many as a target. A task holds one of each until it is ready for its cutover.
// Every step follows an event, and costs time in proportion to a worker's partners at most.
//
// The repairs of small shards mostly wait for round trips, so several share a slot. No move starts
// while a second placement is queued.
//
// Large shards use only half of a source's slots, which leaves a choice among targets. A shard has
// only one source, so its copy is redirected at its start if the planned target is overloaded.
//
// A rejoin, which follows a short absence, needs no copy. It starts at once, outside those limits.
// Its cutover waits until the deactivated worker has recovered.
class RepairScheduler {
 public:
  // Takes over the repairs of earlier terms, each in its stage.
  explicit RepairScheduler(PrimaryContext& context);

  void HandleReport(NodeId source_id, const rpc::RepairReport& report);
  // Call it after setting PrimaryContext::everywhere_applied_index.
  void OnAppliedEverywhere();
  void OnApplied(const Snapshot& previous, const Changes& changes);
  void RetryPostponedCutovers();
  void Tick();

  bool has_tasks() const { return !tasks_.empty(); }

 private:
  enum class Priority { kManual, kSecondPlacement, kThirdPlacement, kMove };
  using QueueKey = std::pair<Priority, RepairId>;

  struct Task {
    NodeId source_id = 0;
    NodeId target_id = 0;
    Priority priority = Priority::kSecondPlacement;
    uint64_t size_bytes = 0;
    uint64_t reported_bytes = 0;
    uint64_t unit_count = 0;  // Of the slots that it holds. See kUnitsPerSlot.
    bool is_started = false;
    bool is_rejoin = false;  // Started, but not counted against repair_concurrency.
    bool is_cutover_requested = false;
    bool is_cutover_locked = false;
    bool is_ending = false;
    int suspected_check_count = 0;  // Consecutive checks at which the target was deactivated.
  };
  struct WorkerState {
    std::map<NodeId, std::set<QueueKey>> queues;  // As the source, by target. None is empty.
    std::set<NodeId> waiting_source_ids;          // The sources with a queue for this target.
    std::multiset<NodeId> running_target_ids;     // One for each copy that this worker sends.
    uint64_t queued_count = 0;                    // In `queues`.
    uint64_t source_unit_count = 0;
    uint64_t target_unit_count = 0;
    uint64_t third_placement_unit_count = 0;  // In `source_unit_count`.
  };

  void UpdateTask(RepairId id);
  void FinishTask(RepairId id, const Repair* repair);
  void Enqueue(RepairId id, const Task& task);
  void Dequeue(RepairId id, const Task& task);
  void AdmitTask(const Repair& repair, Task& task);
  void MarkStarted(RepairId id, Task& task);
  uint64_t GetUnitLimit() const;
  uint64_t ComputeUnitCount(const Task& task, uint64_t size_bytes) const;
  void OccupySlots(Task& task, uint64_t unit_count);
  void ReleaseSlots(Task& task);
  void ProposeStart(RepairId id);
  int ComputeStartQuota() const;
  void GrantCutovers();
  // Whether the cutover waits until every coordinator has just heard from the target.
  bool NeedsProbes(RepairId id, const Task& task) const;
  void RequestCutover(RepairId id, Task& task);
  void StartQueuedTasks();
  bool TryStartTask(NodeId source_id);
  // Lower is better.
  int64_t ComputeTargetCost(NodeId id);
  // Returns a better target with a free slot for a queued repair, or 0.
  NodeId ChooseRedirection(RepairId id);
  void StartTask(RepairId id, NodeId target_id);
  // Returns false if the cutover, ready since `ready_at_us`, must wait until the target is
  // reachable. While the target's activation is postponed, it advances `ready_at_us`.
  bool TryStartCutover(RepairId id, int64_t& ready_at_us);
  // Call it once per check.
  bool HasTargetStayedSlow(RepairId id, Task& task);
  void Abandon(RepairId id, Task& task, const std::string& reason);

  PrimaryContext& context_;
  std::map<RepairId, Task> tasks_;
  std::map<NodeId, WorkerState> workers_;
  std::set<NodeId> startable_source_ids_;
  std::set<NodeId> deferred_source_ids_;  // Their next move waits for `move_quota_`.
  // Since there were no tasks. They are idle, and would attract every redirection.
  std::set<NodeId> failed_target_ids_;
  std::map<RepairId, int64_t> postponed_cutovers_;  // With the time at which each became ready.
  int64_t retried_at_us_ = 0;
  std::set<std::pair<LogIndex, RepairId>> unacknowledged_cutovers_;
  size_t running_count_ = 0;
  size_t queued_second_placement_count_ = 0;
  // What is left for this tick.
  int start_quota_ = 0;
  int move_quota_ = 0;
  int grant_quota_ = 0;
  // One for each renewal of `start_quota_` whose starts are not applied yet.
  std::deque<PrimaryContext::Ticket> start_tickets_;
  int64_t checked_at_us_ = 0;
};

}  // namespace kintsugi::metadata
