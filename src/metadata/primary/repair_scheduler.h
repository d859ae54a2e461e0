#pragma once

#include <map>
#include <set>

#include "metadata/primary/context.h"
#include "metadata/primary/start_quota.h"

namespace kintsugi::metadata {

// How long a move or a drain waits for every coordinator to reach a worker.
int64_t GetReachabilityTimeoutUs(const NodeConfig& config);

// Ends a rejoin.
inline constexpr const char* kNeedsCopyReason =
    "the placement needs a copy, which must wait in the queue";

// Takes queued repairs and moves through their stages. Each worker is the source of at most
// repair_concurrency running ones, and the target of as many. Every step follows an event, and
// costs time in proportion to a worker's partners at most.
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
  // Every coordinator with a live session has applied `index`.
  void OnAppliedEverywhere(LogIndex index);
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
    int64_t early_cutovers_until_us = 0;
    uint64_t target_count = 0;
    uint64_t third_placement_count = 0;  // In `running_target_ids`.
  };

  void UpdateTask(RepairId id);
  void FinishTask(RepairId id, const Repair* repair);
  void Enqueue(RepairId id, const Task& task);
  void Dequeue(RepairId id, const Task& task);
  void AdmitTask(const Repair& repair, Task& task);
  void MarkStarted(Task& task);
  void OccupySlots(const Task& task);
  void ProposeStart(RepairId id);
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
  // Since there were no tasks. They are idle, and would attract every redirection.
  std::set<NodeId> failed_target_ids_;
  std::map<RepairId, int64_t> postponed_cutovers_;  // With the time at which each became ready.
  int64_t retried_at_us_ = 0;
  std::set<std::pair<LogIndex, RepairId>> unacknowledged_cutovers_;
  size_t running_count_ = 0;
  StartQuota start_quota_;
  int64_t checked_at_us_ = 0;
};

}  // namespace kintsugi::metadata
