#include "metadata/primary/repair_planner.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "metadata/primary/rebuild_delay.h"
#include "metadata/primary/repair_scheduler.h"

namespace kintsugi::metadata {
namespace {

// Applying that many requests holds the primary's loop for a few milliseconds.
constexpr int kMaxPlansPerTick = 512;
constexpr int64_t kGracePollIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kGracePollIntervalUsPerShard = 80;
constexpr int64_t kFirstRetryDelayUs = 100 * kMicrosecondsPerMillisecond;
constexpr int kMaxRetryDoublings = 5;
constexpr int kMaxTargetFailureCount = 2;
// A placement that returns within this time has so little to replay that it skips the queue.
constexpr int64_t kMaxRejoinAbsenceUs = 2 * kMicrosecondsPerSecond;
// Thousands at once overload the primary, and make a worker that has just recovered relapse.
constexpr size_t kMaxUnqueuedRejoinCount = 512;
// Free disk space changes without a change of the state.
constexpr int64_t kUnparkIntervalUs = 5 * kMicrosecondsPerSecond;
// A smaller gain is not worth a new leader's cold cache.
const ShrinkableLimit<uint64_t> kMinSwapGainBytes("repair.min_swap_gain_bytes", 32 << 20, 0);
constexpr int64_t kSwapTimeoutUs = 2 * kMicrosecondsPerSecond;

bool IsDegraded(const Shard* shard) {
  return shard != nullptr && shard->epoch != 0 && !shard->HasAllPlacements();
}

// A placement on a slow or quarantined worker is better than none. Returns 0 if there is no such
// target.
NodeId ChooseSuspectedTarget(PrimaryContext& context, const Shard& shard) {
  const PlacementPolicy& policy = context.GetPolicy();
  const WorkerLoads& loads = context.index.loads();
  NodeId best_id;
  std::pair<int, int64_t> best_rank{INT32_MAX, 0};
  for (const auto& [id, verdict] : context.suspects) {
    if (context.IsAboutToFail(id) ||
        !policy.IsValidTarget(context.state(), loads, {.shard = shard, .ignores_suspicion = true},
                              id)) {
      continue;
    }
    const std::pair<int, int64_t> rank{policy.GetOverlap(id, shard.members),
                                       loads[id].placement_count};
    if (rank < best_rank) std::tie(best_id, best_rank) = std::tie(id, rank);
  }
  return best_id;
}

}  // namespace

Command MakeRepairCommand(const Shard& shard, NodeId target_id, RepairMode mode) {
  Command command;
  RepairRequest& request = *command.mutable_repair_request();
  request.set_shard_id(shard.id);
  request.set_expected_epoch(shard.epoch);
  request.set_target_node_id(target_id);
  request.set_blocks_writes(mode == RepairMode::kBlockWrites);
  return command;
}

Command MakeSwapCommand(const Shard& shard, NodeId successor_id) {
  Command command;
  command.mutable_swap_request()->set_shard_id(shard.id);
  command.mutable_swap_request()->set_node_id(shard.leader().node_id);
  command.mutable_swap_request()->set_successor_node_id(successor_id);
  return command;
}

RepairPlanner::RepairPlanner(PrimaryContext& context) : context_(context) {
  context.state().shards.Visit([&](const Shard& shard) {
    if (IsDegraded(&shard)) UpdateNeed(shard.id, nullptr);
  });
}

// A `due_at_us` of 0 only unschedules.
void RepairPlanner::Schedule(ShardId id, Need& need, int64_t due_at_us) {
  parked_shard_ids_.erase(id);
  schedule_.erase({need.due_at_us, id});
  need.due_at_us = due_at_us;
  if (due_at_us != 0) schedule_.emplace(due_at_us, id);
}

void RepairPlanner::UpdateNeed(ShardId id, const Shard* previous) {
  const Shard* shard = context_.state().FindShard(id);
  const bool is_degraded = IsDegraded(shard);
  if (!is_degraded && !needs_.contains(id)) return;
  const int64_t now_us = context_.GetTimeUs();
  AccumulateDegradedTime();
  const auto entry = needs_.try_emplace(id, Need{.degraded_at_us = now_us}).first;
  Need& need = entry->second;
  if (previous != nullptr && shard != nullptr &&
      previous->GetActiveCount() > shard->GetActiveCount()) {
    need.degraded_at_us = now_us;
    need.evicted_id = previous->evicted_node_id;
    need.needs_copy = false;
    need.retry_at_us = 0;  // The loss has ended the shard's repair.
    need.target_failures.clear();
    for (const Member& placement : previous->members.placements()) {
      if (shard->IsActiveOn(placement.node_id) || placement.node_id == need.evicted_id) continue;
      context_.arbiter.RecordLostPlacement(placement.node_id, now_us);
      awaiting_shard_ids_[placement.node_id].insert(id);
      need.may_rejoin = true;
    }
  }
  if (need.requested_id != 0) {
    WorkerLoad& load = context_.index.loads()[std::exchange(need.requested_id, 0)];
    --load.placement_count;
    --load.incoming_count;
    load.incoming_bytes -= static_cast<int64_t>(need.requested_bytes);
  }
  bool needs_plan = is_degraded && shard->repair_id == 0;
  Schedule(id, need, needs_plan ? std::max(now_us, need.retry_at_us) : 0);
  if (is_degraded) return;
  SetSource(need, 0, 0);
  needs_.erase(entry);
  context_.rejoining_shard_ids.erase(id);
}

void RepairPlanner::AccumulateDegradedTime() {
  const int64_t now_ms = context_.GetTimeUs() / kMicrosecondsPerMillisecond;
  const int64_t elapsed_ms = now_ms - std::exchange(accumulated_until_ms_, now_ms);
  context_.metrics.degraded_shard_time_ms.Add(elapsed_ms * std::ssize(needs_));
}

void RepairPlanner::HandleWorkerMessage(NodeId node_id) {
  // The polls suffice for a worker that is only to follow the log.
  if (context_.GetVerdict(node_id).is_activation_postponed) return;
  const auto awaiting = awaiting_shard_ids_.extract(node_id);
  if (awaiting.empty()) return;
  for (ShardId id : awaiting.mapped()) {
    const auto entry = needs_.find(id);
    if (entry == needs_.end()) continue;
    Need& need = entry->second;
    if (need.due_at_us == 0 || need.retry_at_us > context_.GetTimeUs()) continue;
    Schedule(id, need, 0);
    Plan(*context_.state().FindShard(id), need);
  }
}

void RepairPlanner::HandleRecovery(NodeId node_id) {
  unparked_at_us_ = -kUnparkIntervalUs;
  CancelCopiesFor(node_id);
  HandleWorkerMessage(node_id);
}

void RepairPlanner::RecordFailure(const Repair& repair) {
  auto entry = needs_.find(repair.shard_id);
  if (entry == needs_.end() || entry->second.cancelled_repair_id == repair.id) return;
  Need& need = entry->second;
  need.needs_copy |= repair.end_reason == kNeedsCopyReason;
  // A suspect is expected to fail, and the arbiter decides when to give it up.
  if (repair.started_at_us != 0 && !context_.suspects.contains(repair.target.node_id)) {
    ++need.target_failures[repair.target.node_id];
  }
  need.retry_at_us = context_.GetTimeUs() +
                     (kFirstRetryDelayUs << std::min(need.failure_count++, kMaxRetryDoublings));
}

bool RepairPlanner::MayFollowLog(NodeId id, ShardId shard_id, const Need& need) const {
  if (context_.NeedsReplacement(id)) return false;
  return !context_.GetVerdict(id).is_activation_postponed ||
         (context_.config.repair_mode == RepairMode::kOnline &&
          context_.GetTimeUs() - need.degraded_at_us < ComputeMaxFollowTimeUs(context_, shard_id));
}

NodeId RepairPlanner::FindReturnedPlacement(const Shard& shard, const Need& need) {
  for (NodeId id : shard.former_node_ids) {
    const auto failures = need.target_failures.find(id);
    const bool has_failed =
        failures != need.target_failures.end() && failures->second >= kMaxTargetFailureCount;
    if (id != 0 && id != need.evicted_id && !has_failed && MayFollowLog(id, shard.id, need) &&
        context_.GetHeardTimeUs(id) > need.degraded_at_us &&
        context_.GetPolicy().CanShareShard(id, shard.members) &&
        context_.GetPolicy().CanTakeBack(context_.state(), id, shard.id)) {
      return id;
    }
  }
  return 0;
}

void RepairPlanner::SetSource(Need& need, NodeId source_id, uint64_t size_bytes) {
  outgoing_bytes_[std::exchange(need.source_id, source_id)] -= need.source_bytes;
  outgoing_bytes_[source_id] += need.source_bytes = size_bytes;
}

bool RepairPlanner::BalanceSource(const Shard& shard, Need& need) {
  const int64_t now_us = context_.GetTimeUs();
  const NodeId leader_id = shard.leader().node_id;
  const NodeId follower_id = shard.members.successor().node_id;
  if (now_us < need.swap_deadline_us && need.source_id == follower_id) return true;
  const uint64_t size_bytes = context_.state().GetShardSize(shard.id);
  SetSource(need, leader_id, size_bytes);
  if (follower_id == 0 || need.swap_deadline_us != 0 || size_bytes < kMinSwapGainBytes ||
      outgoing_bytes_[follower_id] + size_bytes + kMinSwapGainBytes >= outgoing_bytes_[leader_id] ||
      !context_.GetPolicy().CanReceive(context_.state(), follower_id, 0) ||
      !context_.CheckReachable(follower_id)) {
    return false;
  }
  KINTSUGI_PROBE("repair.source_swapped");
  need.swap_deadline_us = now_us + kSwapTimeoutUs;
  SetSource(need, follower_id, size_bytes);
  context_.Propose(MakeSwapCommand(shard, follower_id));
  return true;
}

void RepairPlanner::RefreshActiveBytes() {
  if (context_.GetTimeUs() < active_bytes_expire_at_us_) return;
  active_bytes_expire_at_us_ = context_.GetTimeUs() + kUnparkIntervalUs;
  const WorkerLoads loads = PlacementPolicy::ComputeLoads(context_.state());
  for (NodeId id : context_.GetPolicy().worker_ids()) {
    context_.index.loads()[id].active_bytes = loads[id].active_bytes;
  }
}

void RepairPlanner::Plan(const Shard& shard, Need& need) {
  const State& state = context_.state();
  const int64_t now_us = context_.GetTimeUs();
  const Node& source = *state.FindNode(shard.leader().node_id);
  // A restarted source first confirms its placement, which changes the shard.
  if (!source.is_up || source.incarnation != shard.leader().incarnation || shard.IsBlocked()) {
    parked_shard_ids_.insert(shard.id);
    return;
  }
  NodeId target_id = FindReturnedPlacement(shard, need);
  // Of two missing placements, the one that was lost first is replaced first.
  const NodeId lost_id = shard.former_node_ids[shard.placement_count - shard.GetActiveCount() - 1];
  const bool is_absence_short = target_id == shard.former_node_ids[0] && need.may_rejoin &&
                                need.target_failures.empty() &&
                                context_.rejoining_shard_ids.size() < kMaxUnqueuedRejoinCount &&
                                now_us - need.degraded_at_us < kMaxRejoinAbsenceUs;
  // One that waits for its activation must not keep the source's other shards waiting.
  if (target_id != 0 && !need.needs_copy &&
      (is_absence_short || context_.GetVerdict(target_id).is_activation_postponed)) {
    context_.rejoining_shard_ids.insert(shard.id);
  } else {
    context_.rejoining_shard_ids.erase(shard.id);
  }
  if (target_id == 0 && lost_id != 0) {
    int64_t lost_at_us = need.degraded_at_us;
    if (lost_id != need.evicted_id) {
      lost_at_us = std::min(lost_at_us, context_.GetHeardTimeUs(lost_id));
    }
    const int64_t grace_end_us = lost_at_us + ComputeGraceUs(context_, shard.id);
    if (now_us < grace_end_us) {
      awaiting_shard_ids_[lost_id].insert(shard.id);
      const int64_t interval_us =
          std::max(kGracePollIntervalUs, kGracePollIntervalUsPerShard * std::ssize(needs_));
      return Schedule(shard.id, need, std::min(grace_end_us, now_us + interval_us));
    }
  }
  if (target_id == 0) {
    if (shard.members.HasFollower()) RefreshActiveBytes();
    const NodeId excluded_id = need.target_failures.empty() ? shard.former_node_ids[0] : NodeId();
    target_id = context_.GetPolicy().ChooseTarget(
        state, context_.index.loads(),
        {.shard = shard, .excluded_id = excluded_id, .failures = &need.target_failures});
    if (target_id == 0) target_id = ChooseSuspectedTarget(context_, shard);
    if (target_id != 0 && BalanceSource(shard, need)) {
      return Schedule(shard.id, need, need.swap_deadline_us);
    }
  }
  if (target_id == 0) {
    parked_shard_ids_.insert(shard.id);
    return;
  }
  need.requested_id = target_id;
  need.requested_bytes = state.GetShardSize(shard.id);
  WorkerLoad& load = context_.index.loads()[target_id];
  ++load.placement_count;
  ++load.incoming_count;
  load.incoming_bytes += static_cast<int64_t>(need.requested_bytes);
  context_.ProposeRepairCommand(MakeRepairCommand(shard, target_id, context_.config.repair_mode));
}

void RepairPlanner::Unpark() {
  unparked_at_us_ = context_.GetTimeUs();
  for (ShardId id : std::exchange(parked_shard_ids_, {})) {
    Schedule(id, needs_.at(id), unparked_at_us_);
  }
}

void RepairPlanner::Tick() {
  const int64_t now_us = context_.GetTimeUs();
  AccumulateDegradedTime();
  if (now_us - unparked_at_us_ > kUnparkIntervalUs) Unpark();
  for (int count = 0; count < kMaxPlansPerTick; ++count) {
    if (schedule_.empty() || schedule_.begin()->first > now_us) return;
    ShardId id = schedule_.begin()->second;
    Need& need = needs_.at(id);
    Schedule(id, need, 0);
    Plan(*context_.state().FindShard(id), need);
  }
}

void RepairPlanner::CancelCopiesFor(NodeId returned_id) {
  const State& state = context_.state();
  for (ShardId shard_id : context_.index.GetShardIds(returned_id)) {
    auto entry = needs_.find(shard_id);
    if (entry == needs_.end()) continue;
    const Shard& shard = *state.FindShard(shard_id);
    const Repair* repair = state.repairs.Find(shard.repair_id);
    if (repair == nullptr || repair->is_manual || entry->second.cancelled_repair_id == repair->id ||
        state.GetRepairStatus(*repair).phase > rpc::COPY ||
        std::count(shard.former_node_ids.begin(), shard.former_node_ids.end(),
                   repair->target.node_id) > 0 ||
        FindReturnedPlacement(shard, entry->second) == 0) {
      continue;
    }
    KINTSUGI_PROBE("metadata.copy_cancelled_for_returned_placement");
    entry->second.cancelled_repair_id = repair->id;
    Command command;
    command.mutable_repair_end()->set_repair_id(repair->id);
    command.mutable_repair_end()->set_reason(
        fmt::format("{} returned with its placement", state.GetNodeName(returned_id)));
    context_.Propose(std::move(command));
  }
}

void RepairPlanner::OnApplied(const Snapshot& previous, const Changes& changes) {
  const State& state = context_.state();
  for (RepairId id : changes.repair_ids) {
    const Repair* repair = state.repairs.Find(id);
    if (repair == nullptr) continue;
    if (repair->stage == Repair::Stage::kAbandoned) RecordFailure(*repair);
  }
  for (ShardId id : changes.shard_ids) UpdateNeed(id, previous.FindShard(id));
  for (NodeId id : changes.node_ids) {
    const Node& node = *state.FindNode(id);
    if (node.role != NodeRole::kWorker || !node.is_up) continue;
    const Node* previous_node = previous.FindNode(id);
    unparked_at_us_ = -kUnparkIntervalUs;
    // Another disk most likely has none of the placements.
    if (previous_node == nullptr || previous_node->disk_id == node.disk_id) CancelCopiesFor(id);
  }
}

}  // namespace kintsugi::metadata
