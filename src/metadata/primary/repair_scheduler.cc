#include "metadata/primary/repair_scheduler.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "metadata/primary/rebuild_delay.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kCheckIntervalUs = 250 * kMicrosecondsPerMillisecond;
// A repair costs its two workers about 5 ms of CPU however small its shard is. One start in a tick
// for this many workers takes 5% of a core on each. See journal/small-shard-restore.md.
constexpr int kWorkersPerStart = 4;
const ShrinkableLimit<int> kMinStartQuota("repair.min_start_quota", 16, 2);
// If all nodes share a machine, whose cores are saturated or not.
constexpr int kSaturatedStartQuota = 8;
constexpr int kUnsaturatedStartQuota = 32;
// The rate of starts falls once the commit latency exceeds this many ticks. On noisy machines a
// commit takes 100 ms without any repair.
constexpr size_t kMaxUnappliedTickCount = 8;
// Nothing waits for most moves.
const ShrinkableLimit<int> kMoveQuota("repair.move_quota", 16, 1);
// The expiry of a dead coordinator's session releases thousands of cutovers.
const ShrinkableLimit<int> kGrantQuota("repair.grant_quota", 192, 1);
const ShrinkableLimit<size_t> kMinBatchedTaskCount("repair.min_batched_task_count", 64, 1);
// A batch would lengthen the rejoin of one worker by up to a tick for each step.
constexpr size_t kMaxUnbatchedRejoinCount = 512;
// The repair of a small shard holds one unit, and any other task a whole slot.
constexpr uint64_t kUnitsPerSlot = 4;
const ShrinkableLimit<uint64_t> kSmallShardLimitBytes("repair.small_shard_limit_bytes", 1 << 20, 0);
// Each report of a coordinator retries the postponed cutovers, and a slow rack has thousands.
constexpr int64_t kMaxUnpacedCutoverCount = 128;
constexpr int64_t kRetryDelayUsPerCutover = 25;
// A worker that only reconnects to the primary must not cost a long copy.
constexpr int64_t kWorkerLossTimeoutUs = 2 * kMicrosecondsPerSecond;
// In addition to the session lease, for which a dead coordinator still counts as live.
constexpr int64_t kUnreachableTargetTimeoutMs = 3000;
// The bytes of such a shard, and not the round trips of its repair, decide how long that takes.
const ShrinkableLimit<uint64_t> kMinLargeShardBytes("repair.min_large_shard_bytes", 32 << 20, 0);
// As numbers of placements. See journal/repair-targets.md.
constexpr int64_t kCostPerIncomingCopy = 2;
constexpr double kCostPerPressure = 2;
// One incoming copy more or less is chance.
const ShrinkableLimit<int64_t> kRedirectionMargin("repair.redirection_margin", 2, -8);

}  // namespace

int64_t GetReachabilityTimeoutUs(const NodeConfig& config) {
  return (config.session_lease_ms + kUnreachableTargetTimeoutMs) * kMicrosecondsPerMillisecond;
}

RepairScheduler::RepairScheduler(PrimaryContext& context) : context_(context) {
  context.state().repairs.Visit([this](const Repair& repair) {
    if (!repair.has_ended()) UpdateTask(repair.id);
  });
}

void RepairScheduler::Enqueue(RepairId id, const Task& task) {
  workers_[task.source_id].queues[task.target_id].emplace(task.priority, id);
  ++workers_[task.source_id].queued_count;
  queued_second_placement_count_ += task.priority == Priority::kSecondPlacement;
  workers_[task.target_id].waiting_source_ids.insert(task.source_id);
  startable_source_ids_.insert(task.source_id);
}

void RepairScheduler::Dequeue(RepairId id, const Task& task) {
  auto& queues = workers_[task.source_id].queues;
  queues[task.target_id].erase({task.priority, id});
  --workers_[task.source_id].queued_count;
  if (task.priority == Priority::kSecondPlacement && --queued_second_placement_count_ == 0) {
    for (const auto& [worker_id, worker] : workers_) {
      if (worker.queued_count != 0) startable_source_ids_.insert(worker_id);
    }
  }
  if (!queues[task.target_id].empty()) return;
  queues.erase(task.target_id);
  workers_[task.target_id].waiting_source_ids.erase(task.source_id);
}

void RepairScheduler::AdmitTask(const Repair& repair, Task& task) {
  if (repair.stage != Repair::Stage::kQueued) {
    KINTSUGI_PROBE("repair.taken_over");
    task.reported_bytes = context_.state().GetRepairStatus(repair).bytes_copied;
    task.is_cutover_requested = repair.stage > Repair::Stage::kCopying;
    return MarkStarted(repair.id, task);
  }
  task.is_rejoin = context_.rejoining_shard_ids.contains(repair.shard_id) && !repair.is_manual &&
                   !context_.state().repair_settings.is_paused();
  if (!task.is_rejoin) return Enqueue(repair.id, task);
  KINTSUGI_PROBE("repair.rejoins");
  MarkStarted(repair.id, task);
  ProposeStart(repair.id);
}

void RepairScheduler::RequestCutover(RepairId id, Task& task) {
  if (std::exchange(task.is_cutover_requested, true)) return;
  int64_t now_us = context_.GetTimeUs();
  if (!TryStartCutover(id, now_us)) postponed_cutovers_.emplace(id, now_us);
  ReleaseSlots(task);
  StartQueuedTasks();
}

void RepairScheduler::MarkStarted(RepairId id, Task& task) {
  task.is_started = true;
  ++running_count_;
  if (task.is_cutover_requested) return;
  if (!task.is_rejoin) OccupySlots(task, ComputeUnitCount(task, task.size_bytes));
  if (NeedsProbes(id, task)) {
    context_.reachability.RequestProbes(task.target_id, context_.GetTimeUs());
  }
}

// Every SQL loop pings a probed worker, which on hundreds of workers costs as much as the traffic.
// A new target already serves other shards, so its silence would have been reported.
bool RepairScheduler::NeedsProbes(RepairId id, const Task& task) const {
  const Repair* repair = context_.state().repairs.Find(id);
  if (repair == nullptr || repair->has_ended()) return false;
  const auto& former_ids = context_.state().FindShard(repair->shard_id)->former_node_ids;
  return repair->is_manual || repair->replaced_node_id != 0 ||
         std::ranges::count(former_ids, task.target_id) != 0 ||
         context_.partly_unreachable_ids.contains(task.target_id) ||
         context_.unreachable_ids.contains(task.target_id);
}

uint64_t RepairScheduler::GetUnitLimit() const {
  return kUnitsPerSlot * context_.GetRepairConcurrency();
}

// Under a bandwidth limit, more copies at once would only all end later.
uint64_t RepairScheduler::ComputeUnitCount(const Task& task, uint64_t size_bytes) const {
  const bool shares_slot = size_bytes < kSmallShardLimitBytes && task.priority != Priority::kMove &&
                           context_.state().GetRepairBytesPerSecond(context_.config) == 0;
  return shares_slot ? 1 : kUnitsPerSlot;
}

void RepairScheduler::OccupySlots(Task& task, uint64_t unit_count) {
  ReleaseSlots(task);
  task.unit_count = unit_count;
  WorkerState& source = workers_[task.source_id];
  source.running_target_ids.insert(task.target_id);
  source.source_unit_count += unit_count;
  if (task.priority == Priority::kThirdPlacement) source.third_placement_unit_count += unit_count;
  workers_[task.target_id].target_unit_count += unit_count;
}

void RepairScheduler::ReleaseSlots(Task& task) {
  const uint64_t unit_count = std::exchange(task.unit_count, 0);
  if (unit_count == 0) return;
  WorkerState& source = workers_[task.source_id];
  source.running_target_ids.erase(source.running_target_ids.find(task.target_id));
  source.source_unit_count -= unit_count;
  if (task.priority == Priority::kThirdPlacement) source.third_placement_unit_count -= unit_count;
  if (source.queued_count != 0) startable_source_ids_.insert(task.source_id);
  WorkerState& target = workers_[task.target_id];
  target.target_unit_count -= unit_count;
  startable_source_ids_.insert(target.waiting_source_ids.begin(), target.waiting_source_ids.end());
}

void RepairScheduler::ProposeStart(RepairId id) {
  Command command;
  command.set_started_repair_id(id);
  context_.ProposeRepairCommand(std::move(command));
}

int RepairScheduler::ComputeStartQuota() const {
  if (!context_.config.repair_yields_to_traffic) return INT32_MAX;
  const health::ObserverRing& ring = context_.arbiter.ring();
  if (!ring.has_one_machine()) {
    return std::max<int>(kMinStartQuota, static_cast<int>(ring.size()) / kWorkersPerStart);
  }
  // This machine's run queue tells the workers' load only if they all share it.
  return context_.loop.GetRunnableThreadsPerCore() > 1 ? kSaturatedStartQuota
                                                       : kUnsaturatedStartQuota;
}

void RepairScheduler::UpdateTask(RepairId id) {
  const Repair* repair = context_.state().repairs.Find(id);
  if (repair == nullptr || repair->has_ended()) return FinishTask(id, repair);
  const bool has_follower = context_.state().FindShard(repair->shard_id)->members.HasFollower();
  const Priority priority = repair->is_manual               ? Priority::kManual
                            : repair->replaced_node_id != 0 ? Priority::kMove
                            : has_follower                  ? Priority::kThirdPlacement
                                                            : Priority::kSecondPlacement;
  auto [entry, is_new] = tasks_.try_emplace(id);
  Task& task = entry->second;
  if (is_new) {
    KINTSUGI_PROBE("repair.phase.queued");
    task = {repair->source_node_id, repair->target.node_id, priority,
            context_.state().GetShardSize(repair->shard_id)};
    context_.index.loads()[task.target_id].incoming_bytes += static_cast<int64_t>(task.size_bytes);
    AdmitTask(*repair, task);
  } else if (!task.is_started && task.priority != priority) {
    Dequeue(id, task);
    task.priority = priority;
    Enqueue(id, task);
  }
  if (repair->stage == Repair::Stage::kCutoverLocked &&
      !std::exchange(task.is_cutover_locked, true)) {
    KINTSUGI_PROBE("repair.cutover_locked");
    unacknowledged_cutovers_.emplace(repair->stage_index, id);
  }
  if (repair->stage == Repair::Stage::kCopying) KINTSUGI_PROBE("repair.copy_locked");
  if (repair->stage == Repair::Stage::kCutoverGranted) KINTSUGI_PROBE("repair.cutover_granted");
}

void RepairScheduler::FinishTask(RepairId id, const Repair* repair) {
  const State& state = context_.state();
  if (repair != nullptr && repair->stage == Repair::Stage::kDone) {
    KINTSUGI_PROBE("repair.activated");
    context_.metrics.repairs_completed.Add();
  } else if (repair != nullptr) {
    context_.metrics.repairs_abandoned.Add();
    if (repair->started_at_us != 0) {
      failed_target_ids_.insert(repair->target.node_id);
      LOG_INFO("repair abandoned", "repair_id", id, "shard_id", repair->shard_id, "target",
               state.GetNodeName(repair->target.node_id), "reason", repair->end_reason);
    }
  }
  auto entry = tasks_.find(id);
  if (entry == tasks_.end()) return;
  Task& task = entry->second;
  context_.index.loads()[task.target_id].incoming_bytes -= static_cast<int64_t>(task.size_bytes);
  running_count_ -= task.is_started;
  task.is_started ? ReleaseSlots(task) : Dequeue(id, task);
  postponed_cutovers_.erase(id);
  tasks_.erase(entry);
}

bool RepairScheduler::TryStartTask(NodeId source_id) {
  const uint64_t concurrency = context_.GetRepairConcurrency();
  const bool is_paused = context_.state().repair_settings.is_paused();
  WorkerState& source = workers_[source_id];
  if (source.source_unit_count >= GetUnitLimit()) return false;
  // Copies between two workers share one network path, so a source spreads over its targets.
  const QueueKey* best = nullptr;
  NodeId best_target_id;
  std::tuple<Priority, size_t, RepairId> best_rank;
  for (const auto& [planned_id, queue] : source.queues) {
    const QueueKey& key = *queue.begin();
    NodeId target_id = planned_id;
    const bool is_second = key.first == Priority::kSecondPlacement;
    if ((is_second || key.first == Priority::kThirdPlacement) &&
        tasks_.at(key.second).size_bytes >= kMinLargeShardBytes) {
      // A sole placement does not wait for third placements that started before it was needed.
      const uint64_t ignored_count = is_second ? source.third_placement_unit_count : 0;
      if ((source.source_unit_count - ignored_count) / kUnitsPerSlot >= (concurrency + 1) / 2) {
        continue;
      }
      if (const NodeId id = ChooseRedirection(key.second); id != 0) target_id = id;
    }
    const std::tuple rank{key.first, source.running_target_ids.count(target_id), key.second};
    if (workers_[target_id].target_unit_count < GetUnitLimit() && (!best || rank < best_rank)) {
      best = &key;
      best_target_id = target_id;
      best_rank = rank;
    }
  }
  if (best == nullptr || (is_paused && best->first != Priority::kManual)) return false;
  if (best->first == Priority::kMove) {
    if (queued_second_placement_count_ != 0) return false;
    if (move_quota_ == 0) {
      deferred_source_ids_.insert(source_id);
      return false;
    }
    if (context_.config.repair_yields_to_traffic) --move_quota_;
  }
  StartTask(best->second, best_target_id);
  --start_quota_;
  return true;
}

int64_t RepairScheduler::ComputeTargetCost(NodeId id) {
  const WorkerState& worker = workers_[id];
  const uint64_t unsent_count = worker.queued_count + worker.running_target_ids.size();
  const WorkerLoad& load = context_.index.loads()[id];
  // On a delayed worker, an incoming copy also slows each copy that it has yet to send.
  return load.placement_count +
         kCostPerIncomingCopy * static_cast<int64_t>(worker.target_unit_count / kUnitsPerSlot) +
         std::llround(load.pressure * (kCostPerPressure + static_cast<double>(unsent_count)));
}

NodeId RepairScheduler::ChooseRedirection(RepairId id) {
  const State& state = context_.state();
  const Repair* repair = state.repairs.Find(id);
  if (repair == nullptr || repair->has_ended()) return {};
  const Task& task = tasks_.at(id);
  const Shard& shard = *state.FindShard(repair->shard_id);
  const auto& former_ids = shard.former_node_ids;
  // A former placement may need no copy.
  if (std::ranges::count(former_ids, task.target_id) != 0) return {};
  const PlacementPolicy& policy = context_.GetPolicy();
  const PlacementPolicy::TargetQuery query{
      .shard = shard, .max_overlap = policy.GetOverlap(task.target_id, shard.members)};
  NodeId best_id;
  // The planned target's count includes this shard.
  int64_t best_cost = ComputeTargetCost(task.target_id) - 1 - kRedirectionMargin;
  for (const NodeId node_id : policy.GetPartnerIds(task.source_id)) {
    const int64_t cost = ComputeTargetCost(node_id);
    if (cost < best_cost && workers_[node_id].target_unit_count < GetUnitLimit() &&
        !failed_target_ids_.contains(node_id) && std::ranges::count(former_ids, node_id) == 0 &&
        policy.IsValidTarget(state, context_.index.loads(), query, node_id)) {
      best_id = node_id;
      best_cost = cost;
    }
  }
  return best_id;
}

void RepairScheduler::StartTask(RepairId id, NodeId target_id) {
  Task& task = tasks_.at(id);
  Dequeue(id, task);
  const NodeId planned_id = std::exchange(task.target_id, target_id);
  MarkStarted(id, task);
  if (target_id == planned_id) return ProposeStart(id);
  context_.index.loads()[planned_id].incoming_bytes -= static_cast<int64_t>(task.size_bytes);
  context_.index.loads()[target_id].incoming_bytes += static_cast<int64_t>(task.size_bytes);
  Command command;
  command.mutable_repair_redirection()->set_repair_id(id);
  command.mutable_repair_redirection()->set_target_node_id(target_id);
  context_.ProposeRepairCommand(std::move(command));
}

void RepairScheduler::OnApplied(const Snapshot& previous, const Changes& changes) {
  for (RepairId id : changes.repair_ids) UpdateTask(id);
  context_.batches_repair_commands =
      tasks_.size() >= std::min(context_.rejoining_shard_ids.size(), kMaxUnbatchedRejoinCount) +
                           kMinBatchedTaskCount;
  const RepairSettings& settings = context_.state().repair_settings;
  if (settings.is_paused() != previous.repair_settings.is_paused() ||
      settings.concurrency() != previous.repair_settings.concurrency()) {
    for (const auto& [id, worker] : workers_) startable_source_ids_.insert(id);
  }
  StartQueuedTasks();
}

void RepairScheduler::StartQueuedTasks() {
  // A shard has only one possible source, so the longest queue decides when the restore ends.
  // Sources that have only less urgent tasks get what remains of the quota.
  std::priority_queue<std::tuple<int, uint64_t, NodeId>> sources;
  const auto add_source = [&](NodeId id) {
    const WorkerState& source = workers_[id];
    Priority priority = Priority::kMove;
    for (const auto& [target_id, queue] : source.queues) {
      priority = std::clamp(queue.begin()->first, Priority::kSecondPlacement, priority);
    }
    sources.emplace(-static_cast<int>(priority), source.queued_count, id);
  };
  if (start_quota_ > 0) {
    for (const NodeId id : std::exchange(startable_source_ids_, {})) add_source(id);
  }
  while (!sources.empty()) {
    const NodeId id = std::get<NodeId>(sources.top());
    sources.pop();
    // Starts of one source share its messages, and the syncs of its log.
    uint64_t started_count = 0;
    while (start_quota_ > 0 && started_count < kUnitsPerSlot && TryStartTask(id)) ++started_count;
    if (start_quota_ == 0) {
      startable_source_ids_.insert(id);
    } else if (started_count == kUnitsPerSlot) {
      add_source(id);
    }
  }
  context_.metrics.repairs_running.Set(static_cast<int64_t>(running_count_));
  context_.metrics.repairs_queued.Set(static_cast<int64_t>(tasks_.size() - running_count_));
}

void RepairScheduler::Abandon(RepairId id, Task& task, const std::string& reason) {
  if (std::exchange(task.is_ending, true)) return;
  Command command;
  command.mutable_repair_end()->set_repair_id(id);
  command.mutable_repair_end()->set_reason(reason);
  context_.Propose(std::move(command));
}

void RepairScheduler::HandleReport(NodeId source_id, const rpc::RepairReport& report) {
  auto entry = tasks_.find(report.repair_id());
  if (entry == tasks_.end() || entry->second.source_id != source_id) return;
  Task& task = entry->second;
  if (report.bytes_copied() > task.reported_bytes) {
    context_.metrics.repair_progress_bytes.Add(
        static_cast<int64_t>(report.bytes_copied() - task.reported_bytes));
    task.reported_bytes = report.bytes_copied();
  }
  if (report.phase() == rpc::ABANDONED) {
    return Abandon(entry->first, task,
                   fmt::format("{}: {}", context_.state().GetNodeName(source_id), report.reason()));
  }
  if (report.bytes_total() != 0 && task.is_started && !task.is_cutover_requested) {
    if (std::exchange(task.is_rejoin, false) &&
        std::max(workers_[source_id].source_unit_count,
                 workers_[task.target_id].target_unit_count) >= GetUnitLimit()) {
      return Abandon(entry->first, task, kNeedsCopyReason);
    }
    // The shard may have grown since its size was reported.
    const uint64_t unit_count = ComputeUnitCount(task, report.bytes_total());
    if (unit_count > task.unit_count) OccupySlots(task, unit_count);
  }
  if (report.is_ready_for_cutover() && task.is_started) RequestCutover(entry->first, task);
}

bool RepairScheduler::TryStartCutover(RepairId id, int64_t& ready_at_us) {
  Task& task = tasks_.at(id);
  const bool is_reachable = !NeedsProbes(id, task) || context_.CheckReachable(task.target_id);
  if (task.priority != Priority::kManual && context_.config.repair_mode == RepairMode::kOnline &&
      context_.GetVerdict(task.target_id).is_activation_postponed) {
    ready_at_us = context_.GetTimeUs();
    return false;
  }
  if (!is_reachable) {
    if (context_.GetTimeUs() - ready_at_us < GetReachabilityTimeoutUs(context_.config))
      return false;
    // Only an optional move gives up: a second placement or a drain matters more than the read
    // confirmations that one coordinator will miss. The target still gets no leadership.
    const Repair* repair = context_.state().repairs.Find(id);
    if (repair != nullptr && repair->replaced_node_id != 0 &&
        context_.state().FindNode(repair->replaced_node_id)->membership != DRAINING) {
      Abandon(id, task,
              "a coordinator cannot reach " + context_.state().FindNode(task.target_id)->name);
      return true;
    }
  }
  Command command;
  command.set_cutover_repair_id(id);
  context_.ProposeRepairCommand(std::move(command));
  return true;
}

void RepairScheduler::RetryPostponedCutovers() {
  const int64_t now_us = context_.GetTimeUs();
  const int64_t count = std::ssize(postponed_cutovers_);
  if (count > kMaxUnpacedCutoverCount && now_us - retried_at_us_ < count * kRetryDelayUsPerCutover)
    return;
  retried_at_us_ = now_us;
  for (auto next = postponed_cutovers_.begin(); next != postponed_cutovers_.end();) {
    next = TryStartCutover(next->first, next->second) ? postponed_cutovers_.erase(next)
                                                      : std::next(next);
  }
}

void RepairScheduler::OnAppliedEverywhere() {
  RetryPostponedCutovers();  // The same reports tell which workers are reachable.
  GrantCutovers();
}

void RepairScheduler::GrantCutovers() {
  for (; grant_quota_ > 0 && !unacknowledged_cutovers_.empty() &&
         unacknowledged_cutovers_.begin()->first <= context_.everywhere_applied_index;
       --grant_quota_) {
    Command command;
    command.set_granted_repair_id(unacknowledged_cutovers_.begin()->second);
    context_.ProposeRepairCommand(std::move(command));
    unacknowledged_cutovers_.erase(unacknowledged_cutovers_.begin());
  }
}

// A former placement is the cheapest target, so it follows the log for as long as it is expected
// back.
bool RepairScheduler::HasTargetStayedSlow(RepairId id, Task& task) {
  task.suspected_check_count = context_.GetVerdict(task.target_id).is_activation_postponed
                                   ? task.suspected_check_count + 1
                                   : 0;
  const Repair* repair = context_.state().repairs.Find(id);
  if (repair == nullptr || repair->has_ended() || task.priority == Priority::kManual ||
      task.suspected_check_count * kCheckIntervalUs <= kWorkerLossTimeoutUs) {
    return false;
  }
  const auto& former_ids = context_.state().FindShard(repair->shard_id)->former_node_ids;
  return std::ranges::count(former_ids, task.target_id) == 0 ||
         context_.NeedsReplacement(task.target_id) ||
         task.suspected_check_count * kCheckIntervalUs >
             ComputeMaxFollowTimeUs(context_, repair->shard_id);
}

void RepairScheduler::Tick() {
  RetryPostponedCutovers();
  move_quota_ = kMoveQuota;
  startable_source_ids_.merge(std::exchange(deferred_source_ids_, {}));
  grant_quota_ = kGrantQuota;
  GrantCutovers();
  while (!start_tickets_.empty() && context_.IsApplied(start_tickets_.front()))
    start_tickets_.pop_front();
  if (tasks_.empty()) {
    start_quota_ = kMinStartQuota;
    failed_target_ids_.clear();
  } else if (start_tickets_.size() < kMaxUnappliedTickCount) {
    start_quota_ = ComputeStartQuota();
    StartQueuedTasks();
    start_tickets_.push_back(context_.proposed_count);
  }
  const int64_t now_us = context_.GetTimeUs();
  if (now_us - checked_at_us_ < kCheckIntervalUs) return;
  checked_at_us_ = now_us;
  for (auto& [id, task] : tasks_) {
    if (HasTargetStayedSlow(id, task)) {
      Abandon(id, task, context_.state().FindNode(task.target_id)->name + " stays suspected");
    }
    for (NodeId node_id : {task.source_id, task.target_id}) {
      const Node& node = *context_.state().FindNode(node_id);
      bool is_lost =
          !node.is_up && now_us - context_.GetHeardTimeUs(node_id) > kWorkerLossTimeoutUs;
      if (is_lost) {
        Abandon(id, task, node.name + " is down");
      } else if (node_id == task.target_id && node.membership != MEMBER) {
        Abandon(id, task, node.name + " is being drained");
      }
    }
  }
}

}  // namespace kintsugi::metadata
