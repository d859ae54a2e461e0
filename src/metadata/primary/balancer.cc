#include "metadata/primary/balancer.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/primary/repair_planner.h"
#include "metadata/primary/repair_scheduler.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kRoundIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kIdleRoundIntervalUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kQuietPeriodUs = kMicrosecondsPerSecond;
constexpr uint64_t kQueuedMovesPerSlot = 8;
constexpr int kMaxSwapsPerWorker = 16;
// Each swap pauses its shard, and evening out the leaders is not urgent.
constexpr int kMaxBalancingSwapsPerRound = 48;
// A smaller difference than this fraction of a worker's leaderships is not worth a swap. Exact
// counts would pass each surplus along the whole ring.
constexpr int64_t kLeaderToleranceDivisor = 8;
// A new leader has cached only the pages that writes touch, so a worker gets leaderships for only
// this fraction of its placements in one round.
constexpr int64_t kPlacementsPerPromotion = 48;
// A smaller shortfall than this fraction of the mean is not worth copies.
constexpr int64_t kShortfallDivisor = 16;
constexpr uint64_t kMaxSeparatingMoves = 1024;
// After a scan that found nothing. Swaps keep a loaded cluster's rounds 100 ms apart.
constexpr int64_t kSeparationIntervalUsPerShard = 50;
constexpr int kMaxEvictionsPerWorker = 16;
// The workers of a zone or rack return one by one. The first must not get copies of the shards that
// the others can catch up from the log.
constexpr int64_t kReturnIntervalUs = 30 * kMicrosecondsPerSecond;
// Each catch-up takes a core, and these are not urgent, so large shards return one at a time.
constexpr uint64_t kMaxReturningBytes = 32 << 20;
constexpr int64_t kDeclinedSwapDelayUs = 30 * kMicrosecondsPerSecond;
constexpr int64_t kFailedMoveRetentionUs = 600 * kMicrosecondsPerSecond;
constexpr int kMaxRebalanceRetryCount = 2;
constexpr int64_t kAnyDifference = -(int64_t{1} << 40);

}  // namespace

void Balancer::OnApplied(const Snapshot& previous, const Changes& changes) {
  has_changes_ |=
      !changes.shard_ids.empty() || !changes.node_ids.empty() || context_.state().is_rebalancing;
  may_have_returned_workers_ |= !changes.node_ids.empty();
  for (NodeId id : changes.node_ids) {
    const Node& node = *context_.state().FindNode(id);
    if (node.role != NodeRole::kWorker) continue;
    if (!node.is_up) absent_worker_ids_.insert(id);
    if (const Node* before = previous.FindNode(id);
        node.is_up && before != nullptr && !before->is_up) {
      returning_until_us_ = context_.GetTimeUs() + kReturnIntervalUs;
    }
  }
  may_have_surplus_placements_ |= std::ranges::any_of(changes.shard_ids, [this](ShardId id) {
    const Shard* shard = context_.state().FindShard(id);
    return shard != nullptr && shard->GetActiveCount() > shard->placement_count;
  });
  if (context_.state().is_rebalancing && !previous.is_rebalancing) {
    declined_at_us_.clear();
    failed_moves_.clear();
  }
  RecordFailedMoves(changes);
  for (const ShardId id : changes.shard_ids) {
    const Shard* before = previous.FindShard(id);
    if (before == nullptr || !before->is_swap_requested) continue;
    const Shard* shard = context_.state().FindShard(id);
    if (shard != nullptr && !shard->is_swap_requested &&
        std::ranges::equal(shard->members.placements(), before->members.placements())) {
      declined_at_us_[id] = context_.GetTimeUs();
    }
  }
}

void Balancer::RecordFailedMoves(const Changes& changes) {
  for (const RepairId id : changes.repair_ids) {
    const Repair* move = context_.state().repairs.Find(id);
    if (move == nullptr || move->replaced_node_id == 0 ||
        move->stage != Repair::Stage::kAbandoned || move->started_at_us == 0) {
      continue;
    }
    FailedMoves& failed = failed_moves_[move->shard_id];
    failed.last_time_us = context_.GetTimeUs();
    ++failed.counts[move->target.node_id];
  }
}

NodeId Balancer::ChooseMoveTarget(PlacementPolicy::TargetQuery query, bool is_optional) {
  if (const auto failed = failed_moves_.find(query.shard.id); failed != failed_moves_.end()) {
    query.failures = &failed->second.counts;
  }
  if (is_optional && context_.state().is_rebalancing)
    query.max_failure_count = kMaxRebalanceRetryCount;
  return context_.GetPolicy().ChooseTarget(context_.state(), loads_, query);
}

void Balancer::RecordAbsentWorkers() {
  const PlacementPolicy& policy = context_.GetPolicy();
  for (NodeId id : policy.worker_ids()) {
    if (!policy.CanReceive(context_.state(), id, 0)) absent_worker_ids_.insert(id);
  }
  std::erase_if(absent_worker_ids_,
                [this](NodeId id) { return context_.state().FindNode(id)->membership != MEMBER; });
}

bool Balancer::HasUnreportedDisplacement(NodeId node_id) const {
  const State& state = context_.state();
  return std::ranges::any_of(context_.index.GetShardIds(node_id), [&](ShardId id) {
    return state.FindShard(id)->displaced_node_id == node_id &&
           state.FindInactivePlacement(id, node_id) == nullptr;
  });
}

bool Balancer::CheckReturnedWorkers() {
  if (absent_worker_ids_.empty()) return false;
  const int64_t mean_count = ComputeMeanPlacementCount();
  const int64_t min_count = mean_count - std::max<int64_t>(mean_count / kShortfallDivisor, 1);
  bool has_shortfall = false;
  std::erase_if(absent_worker_ids_, [&](NodeId id) {
    if (!context_.GetPolicy().CanReceive(context_.state(), id, 0)) return false;
    if (HasUnreportedDisplacement(id)) {
      // A rebalance would copy other shards to the worker. Its report is no change of the state.
      has_changes_ = true;
      return false;
    }
    has_shortfall |= loads_[id].placement_count < min_count;
    return true;
  });
  return has_shortfall;
}

int64_t Balancer::ComputeMeanPlacementCount() {
  const std::vector<NodeId> ids = ListUsableWorkers();
  int64_t total_count = 0;
  for (NodeId id : ids) total_count += loads_[id].placement_count;
  return total_count / std::max<int64_t>(std::ssize(ids), 1);
}

std::vector<NodeId> Balancer::ListUsableWorkers() {
  std::vector<NodeId> ids = context_.GetPolicy().worker_ids();
  std::erase_if(ids, [&](NodeId id) {
    const Node& node = *context_.state().FindNode(id);
    return !node.is_up || node.is_stopping || context_.suspects.contains(id);
  });
  return ids;
}

bool Balancer::IsSettled(const Shard& shard) const {
  if (!shard.members.HasFollower() || shard.is_unconfirmed || shard.repair_id != 0 ||
      shard.is_swap_requested || shard.evicted_node_id != 0 ||
      shard.split_role != SplitRole::kNone || decided_shard_ids_.contains(shard.id)) {
    return false;
  }
  auto is_serving = [&](const Member& placement) {
    const Node& node = *context_.state().FindNode(placement.node_id);
    return node.is_up && !node.is_stopping && node.incarnation == placement.incarnation;
  };
  return std::ranges::all_of(shard.members.placements(), is_serving);
}

bool Balancer::IsDiskFull(NodeId id) const {
  constexpr int64_t kReserveDivisor = 32;  // See DiskBudget::CheckReceivedEntry.
  const Observations::FreeDisk* disk = context_.state().observations.free_disk.Find(id);
  return disk != nullptr &&
         std::cmp_less(disk->free_bytes, context_.config.min_free_disk_bytes / kReserveDivisor);
}

bool Balancer::MayLead(NodeId id) const {
  return !IsDiskFull(id) && !context_.suspects.contains(id) &&
         !context_.partly_unreachable_ids.contains(id) && !context_.unreachable_ids.contains(id);
}

NodeId Balancer::ChooseSuccessor(const Shard& shard) {
  const auto compute_rank = [&](const Member& follower) {
    const NodeId id = follower.node_id;
    return std::tuple(!MayLead(id), context_.state().FindNode(id)->membership != MEMBER,
                      load_model_.IsLoaded(id, context_.GetTimeUs()), loads_[id].leader_count);
  };
  const std::span<const Member> followers = shard.members.followers();
  return std::ranges::min_element(followers, {}, compute_rank)->node_id;
}

NodeId Balancer::ChooseTarget(const Shard& shard, NodeId leaving_id, int64_t min_difference) {
  const State& state = context_.state();
  const PlacementPolicy& policy = context_.GetPolicy();
  const int overlap = policy.GetOverlap(leaving_id, shard.members.ListPeers(leaving_id));
  // A full worker serves no write, so it leaves like a draining one, also for a peer's rack.
  const bool is_member =
      state.FindNode(leaving_id)->membership == MEMBER && !IsDiskFull(leaving_id);
  return ChooseMoveTarget(
      {.shard = shard,
       .leaving_id = leaving_id,
       .max_overlap = is_member ? overlap : INT32_MAX,
       .max_placement_count = loads_[leaving_id].placement_count - min_difference,
       .sharing = &*sharing_},
      /*is_optional=*/is_member);
}

std::optional<Balancer::Move> Balancer::ChooseMove(MoveCandidates& candidates, NodeId leaving_id,
                                                   int64_t min_difference) {
  std::optional<Move> best;
  std::pair<int64_t, int64_t> min_cost{INT64_MAX, 0};
  for (auto& [staying_id, shards] : candidates) {
    for (; !shards.empty(); shards.pop_back()) {
      const NodeId target_id = ChooseTarget(*shards.back(), leaving_id, min_difference);
      if (target_id == 0) continue;
      const Members peers = shards.back()->members.ListPeers(leaving_id);
      const std::pair cost{sharing_->GetCost(target_id, peers),
                           -sharing_->GetCost(leaving_id, peers)};
      if (cost < min_cost) best = {staying_id, target_id};
      min_cost = std::min(min_cost, cost);
      break;
    }
  }
  return best;
}

void Balancer::RequestMove(const Shard& shard, NodeId follower_id, NodeId target_id) {
  decided_shard_ids_.insert(shard.id);
  --loads_[follower_id].placement_count;
  ++loads_[target_id].placement_count;
  loads_[target_id].incoming_bytes += static_cast<int64_t>(context_.state().GetShardSize(shard.id));
  Command command = MakeRepairCommand(shard, target_id, context_.config.repair_mode);
  command.mutable_repair_request()->set_replaced_node_id(follower_id);
  ticket_ = context_.Propose(std::move(command));
}

bool Balancer::HasPromotionsLeft(NodeId id) {
  return promotion_counts_[id] <= loads_[id].placement_count / kPlacementsPerPromotion;
}

void Balancer::RequestSwap(const Shard& shard, bool is_optional) {
  decided_shard_ids_.insert(shard.id);
  const NodeId follower_id = ChooseSuccessor(shard);
  if (context_.suspects.contains(follower_id) ||
      !(is_optional ? context_.CheckRecentlyReachable(follower_id)
                    : context_.CheckReachable(follower_id)) ||
      !HasPromotionsLeft(follower_id)) {
    has_postponed_swap_ = true;
    return;
  }
  ++promotion_counts_[follower_id];
  // Counting a postponed swap would cause others that undo it, in every round.
  --loads_[shard.leader().node_id].leader_count;
  ++loads_[follower_id].leader_count;
  ticket_ = context_.Propose(MakeSwapCommand(shard, follower_id));
}

bool Balancer::ReplaceIneligibleFollower(const Shard& shard) {
  const NodeId follower_id = ChooseSuccessor(shard);
  if (context_.CheckReachable(follower_id) && !context_.suspects.contains(follower_id)) {
    ineligible_since_us_.erase(follower_id);
    return false;
  }
  const int64_t now_us = context_.GetTimeUs();
  const int64_t since_us = ineligible_since_us_.try_emplace(follower_id, now_us).first->second;
  if (now_us - since_us < GetReachabilityTimeoutUs(context_.config)) return false;
  const NodeId target_id =
      ChooseMoveTarget({.shard = shard, .leaving_id = follower_id}, /*is_optional=*/false);
  if (target_id == 0 || !context_.CheckReachable(target_id)) return false;
  RequestMove(shard, follower_id, target_id);
  has_postponed_swap_ = true;
  return true;
}

void Balancer::MoveLeadershipsAway(NodeId node_id) {
  for (const ShardId id : context_.index.GetShardIds(node_id)) {
    const Shard& shard = *context_.state().FindShard(id);
    if (shard.leader().node_id == node_id && IsSettled(shard) &&
        context_.GetPolicy().CanReceive(context_.state(), ChooseSuccessor(shard), 0)) {
      RequestSwap(shard);
    }
  }
}

void Balancer::MoveFailedMigrationsAway(const rpc::WorkerFaults& faults) {
  const State& state = context_.state();
  // Reservations include the migrations that a follower has not replayed yet.
  const auto get_unreserved_bytes = [&](NodeId id) {
    const Observations::FreeDisk* disk = state.observations.free_disk.Find(id);
    return disk == nullptr ? 0
                           : static_cast<int64_t>(disk->free_bytes) -
                                 static_cast<int64_t>(disk->reserved_bytes);
  };
  for (const rpc::PlacementFault& failure : faults.failed_migrations()) {
    const Shard* shard = state.FindShard(failure.shard_id());
    if (!failure.reason().starts_with(sqlstate::kDiskFull) || shard == nullptr ||
        shard->leader().node_id != faults.node_id() || !IsSettled(*shard)) {
      continue;
    }
    const NodeId successor_id = ChooseSuccessor(*shard);
    if (MayLead(successor_id) && get_unreserved_bytes(successor_id) >
                                     std::max<int64_t>(get_unreserved_bytes(faults.node_id()),
                                                       context_.config.min_free_disk_bytes)) {
      RequestSwap(*shard);
    }
  }
}

// The leader stays, since it is in one of the best spread pairs of any three placements.
void Balancer::RemoveSurplusPlacements() {
  if (!std::exchange(may_have_surplus_placements_, false)) return;
  const State& state = context_.state();
  std::map<NodeId, int> eviction_counts;  // By leader.
  state.shards.Visit([&](const Shard& shard) {
    if (shard.GetActiveCount() <= shard.placement_count) return;
    may_have_surplus_placements_ = true;
    if (!IsSettled(shard) || ++eviction_counts[shard.leader().node_id] > kMaxEvictionsPerWorker) {
      return;
    }
    Members followers = shard.members.ListPeers(shard.leader().node_id);
    std::ranges::sort(followers.placements(), {}, [&](const Member& follower) {
      return std::tuple(state.FindNode(follower.node_id)->membership != MEMBER,
                        context_.suspects.contains(follower.node_id),
                        loads_[follower.node_id].placement_count);
    });
    const NodeId id =
        context_.GetPolicy().ChooseReplacedPlacement(shard, followers.placements(), 0);
    const Members peers = shard.members.ListPeers(id);
    if (std::ranges::any_of(peers.placements(), [&](const Member& peer) {
          return context_.IsAboutToFail(peer.node_id);
        })) {
      return;
    }
    decided_shard_ids_.insert(shard.id);
    --loads_[id].placement_count;
    Command command;
    command.mutable_eviction()->set_shard_id(shard.id);
    command.mutable_eviction()->set_node_id(id);
    command.mutable_eviction()->set_expected_epoch(shard.epoch);
    ticket_ = context_.Propose(std::move(command));
  });
}

// Only a follower can move, so a leader first swaps roles and moves in a later round.
bool Balancer::MoveAway(NodeId node_id, int64_t min_difference, bool swaps_leaders) {
  const State& state = context_.state();
  const uint64_t limit = kQueuedMovesPerSlot * context_.GetRepairConcurrency();
  const auto& shard_ids = context_.index.GetShardIds(node_id);
  uint64_t pending_count = std::count_if(shard_ids.begin(), shard_ids.end(), [&](ShardId id) {
    const Shard& shard = *state.FindShard(id);
    if (!shard.members.IsFollower(node_id)) return shard.is_swap_requested;
    return shard.repair_id != 0 && state.repairs.Find(shard.repair_id)->replaced_node_id == node_id;
  });
  // A quarantine lasts for minutes, and only a drain replaces such a successor.
  const bool is_draining = state.FindNode(node_id)->membership == DRAINING;
  MoveCandidates candidates;
  for (ShardId id : shard_ids) {
    const Shard& shard = *state.FindShard(id);
    const bool has_role =
        swaps_leaders ? shard.leader().node_id == node_id : shard.members.IsFollower(node_id);
    if (has_role && IsMovable(shard) &&
        (!swaps_leaders || is_draining ||
         (MayLead(ChooseSuccessor(shard)) && !HasDeclinedSwap(shard)))) {
      candidates[shard.members.ListPeers(node_id).leader().node_id].push_back(&shard);
    }
  }
  if (candidates.empty() || pending_count >= limit) return pending_count > 0;
  if (!sharing_) sharing_.emplace(state).AddShards(state);
  for (; pending_count < limit; ++pending_count) {
    const std::optional<Move> move = ChooseMove(candidates, node_id, min_difference);
    if (!move) break;
    const auto [staying_id, target_id] = *move;
    const Shard& shard = *candidates[staying_id].back();
    candidates[staying_id].pop_back();
    sharing_->AddPlacement(node_id, shard.members.ListPeers(node_id), -1);
    sharing_->AddPlacement(target_id, shard.members.ListPeers(node_id), +1);
    if (!swaps_leaders) {
      RequestMove(shard, node_id, target_id);
      continue;
    }
    if (is_draining && ReplaceIneligibleFollower(shard)) continue;
    RequestSwap(shard);
    --loads_[node_id].placement_count;
    ++loads_[target_id].placement_count;
  }
  return pending_count > 0;
}

// The substitute must be a follower. The other placements' logs also reach further back.
bool Balancer::ReturnDisplacedPlacements() {
  if (!std::exchange(may_have_returned_workers_, false)) return false;
  const State& state = context_.state();
  const uint64_t limit = kQueuedMovesPerSlot * context_.GetRepairConcurrency();
  struct Pending {
    uint64_t count = 0;
    uint64_t size_bytes = 0;
  };
  std::map<NodeId, Pending> pending_by_worker;
  auto add_pending = [&](const Shard& shard) {
    Pending& pending = pending_by_worker[shard.displaced_node_id];
    ++pending.count;
    pending.size_bytes += state.GetShardSize(shard.id);
  };
  std::vector<const Shard*> movable_shards;
  state.shards.Visit([&](const Shard& shard) {
    const NodeId node_id = shard.displaced_node_id;
    if (node_id == 0 || !state.FindNode(node_id)->is_up) return;
    may_have_returned_workers_ = true;
    if (shard.repair_id != 0 || shard.is_swap_requested) add_pending(shard);
    // Until the worker has reported the placement, its free space is that of an earlier process.
    if (IsMovable(shard) && state.FindInactivePlacement(shard.id, node_id) != nullptr &&
        context_.GetPolicy().CanReceive(state, node_id, 0) &&
        context_.GetPolicy().CanTakeBack(state, node_id, shard.id)) {
      movable_shards.push_back(&shard);
    }
  });
  for (const Shard* shard : movable_shards) {
    const Pending& pending = pending_by_worker[shard->displaced_node_id];
    if (pending.count >= limit || pending.size_bytes >= kMaxReturningBytes) continue;
    if (!context_.GetPolicy().CanTakeBack(state, shard->displaced_node_id, shard->id,
                                          pending.size_bytes)) {
      continue;
    }
    // After two losses, another placement than the substitute may be in the worker's zone or rack.
    Members candidates = shard->members.ListPeers(shard->substitute_node_id);
    if (shard->IsActiveOn(shard->substitute_node_id))
      candidates.AddPlacement({shard->substitute_node_id});
    const NodeId leaving_id = context_.GetPolicy().ChooseReplacedPlacement(
        *shard, candidates.placements(), shard->displaced_node_id);
    const bool needs_swap = shard->leader().node_id == leaving_id;
    // A pending shard holds up all balancing, and a quarantine lasts for minutes.
    if (needs_swap && (!MayLead(ChooseSuccessor(*shard)) || HasDeclinedSwap(*shard))) continue;
    add_pending(*shard);
    needs_swap ? RequestSwap(*shard) : RequestMove(*shard, leaving_id, shard->displaced_node_id);
  }
  return std::ranges::any_of(pending_by_worker,
                             [](const auto& entry) { return entry.second.count != 0; });
}

// Runs repeatedly, because free space and suspicions change without a change of the state.
bool Balancer::SeparatePlacements() {
  const State& state = context_.state();
  if (context_.GetTimeUs() < next_separation_time_us_ && !state.is_rebalancing) return false;
  const PlacementPolicy& policy = context_.GetPolicy();
  const std::vector<NodeId> rack_worker_ids = policy.ListReceivingRacks(state);
  const bool are_workers_returning = context_.GetTimeUs() < returning_until_us_;
  uint64_t pending_count = 0;
  state.shards.Visit([&](const Shard& shard) {
    if (pending_count >= kMaxSeparatingMoves || !shard.HasAllPlacements() ||
        (are_workers_returning && shard.displaced_node_id != 0)) {
      return;
    }
    for (const Member& follower : shard.members.followers()) {
      const Members peers = shard.members.ListPeers(follower.node_id);
      const int overlap = policy.GetOverlap(follower.node_id, peers);
      const bool shares_machine = !policy.CanShareShard(follower.node_id, peers);
      if (!shares_machine && !policy.HasLowerOverlap(rack_worker_ids, peers, overlap)) continue;
      if (!IsMovable(shard)) {
        pending_count += shard.repair_id != 0;
        return;
      }
      NodeId target_id = ChooseMoveTarget({.shard = shard,
                                           .leaving_id = follower.node_id,
                                           .max_overlap = shares_machine ? INT32_MAX : overlap - 1},
                                          /*is_optional=*/true);
      if (target_id == 0) continue;
      RequestMove(shard, follower.node_id, target_id);
      ++pending_count;
      return;
    }
  });
  if (pending_count > 0) return true;
  next_separation_time_us_ =
      context_.GetTimeUs() + kSeparationIntervalUsPerShard * std::ssize(state.shards);
  return false;
}

bool Balancer::BalancePlacements(bool are_moves_pending) {
  std::vector<NodeId> ids = ListUsableWorkers();
  if (ids.empty()) return false;
  int64_t min_count = INT64_MAX;
  for (NodeId id : ids) min_count = std::min(min_count, loads_[id].placement_count);
  // Workers above `kept_count` give to workers with at least two fewer.
  auto move_excess = [&](int64_t kept_count, bool swaps_leaders) {
    bool is_moving = false;
    for (NodeId id : ids) {
      const int64_t count = loads_[id].placement_count;
      if (count <= kept_count || count < min_count + 2) continue;
      is_moving |= MoveAway(id, 2, swaps_leaders);
    }
    return is_moving;
  };
  // Starting with the workers above the mean avoids moving a placement twice. The workers of a
  // small rack may have to stay above it, and then the others even out among themselves.
  return std::ranges::any_of(
      std::array{ComputeMeanPlacementCount(), min_count}, [&](int64_t count) {
        return move_excess(count, false) || are_moves_pending || move_excess(count, true);
      });
}

void Balancer::BalanceLeaders() {
  const State& state = context_.state();
  std::vector<NodeId> ids = ListUsableWorkers();
  int64_t min_count = INT64_MAX;
  for (NodeId id : ids) min_count = std::min(min_count, loads_[id].leader_count);
  std::ranges::stable_sort(ids, std::greater<>(),
                           [&](NodeId id) { return loads_[id].leader_count; });
  int remaining_count = kMaxBalancingSwapsPerRound;
  for (NodeId node_id : ids) {
    const int64_t& leader_count = loads_[node_id].leader_count;
    const int64_t min_difference = std::max<int64_t>(leader_count / kLeaderToleranceDivisor, 2);
    if (remaining_count == 0 || leader_count < min_count + min_difference) continue;
    const auto is_worth_swap = [&](const Shard& shard) {
      const NodeId successor_id = ChooseSuccessor(shard);
      return leader_count >= loads_[successor_id].leader_count + min_difference &&
             IsSettled(shard) && !HasDeclinedSwap(shard) && MayLead(successor_id) &&
             HasPromotionsLeft(successor_id) &&
             state.FindNode(successor_id)->membership == MEMBER &&
             !load_model_.IsLoaded(successor_id, context_.GetTimeUs());
    };
    std::vector<std::pair<int64_t, ShardId>> candidates;  // With the successor's leader count.
    for (ShardId id : context_.index.GetShardIds(node_id)) {
      const Shard& shard = *state.FindShard(id);
      if (shard.leader().node_id == node_id && shard.members.HasFollower() &&
          is_worth_swap(shard)) {
        candidates.emplace_back(loads_[ChooseSuccessor(shard)].leader_count, id);
      }
    }
    std::ranges::sort(candidates);
    int swap_count = 0;
    for (const auto& [successor_leader_count, id] : candidates) {
      if (swap_count == std::min(kMaxSwapsPerWorker, remaining_count)) break;
      if (!is_worth_swap(*state.FindShard(id))) continue;
      RequestSwap(*state.FindShard(id), /*is_optional=*/true);
      ++swap_count;
    }
    remaining_count -= swap_count;
  }
}

void Balancer::HandleLoadReport(NodeId id, const rpc::LoadReport& report) {
  const int64_t now_us = context_.GetTimeUs();
  const bool was_loaded = load_model_.IsLoaded(id, now_us);
  load_model_.RecordReport(id, report, now_us);
  context_.index.loads()[id].pressure = load_model_.GetPressure(id);
  has_changes_ |= was_loaded && !load_model_.IsLoaded(id, now_us);
}

void Balancer::ShedLoad() {
  const int64_t now_us = context_.GetTimeUs();
  if (now_us - shed_at_us_ < kRoundIntervalUs || !context_.IsApplied(ticket_)) return;
  shed_at_us_ = now_us;
  decided_shard_ids_.clear();
  const State& state = context_.state();
  const auto find_follower = [&](NodeId leader_id, ShardId shard_id) -> NodeId {
    const Shard* shard = state.FindShard(shard_id);
    if (shard == nullptr || shard->leader().node_id != leader_id || !IsSettled(*shard) ||
        HasDeclinedSwap(*shard))
      return 0;
    const std::span<const Member> followers = shard->members.followers();
    const NodeId id = std::ranges::min_element(followers, {}, [&](const Member& follower) {
                        return context_.index.loads()[follower.node_id].pressure;
                      })->node_id;
    // Workers on one machine wait for the same cores.
    if (health::GetMachineName(state.FindNode(id)->address) ==
        health::GetMachineName(state.FindNode(leader_id)->address)) {
      return {};
    }
    return context_.GetPolicy().CanReceive(state, id, 0) && MayLead(id) ? id : NodeId();
  };
  const auto is_reachable = [this](NodeId id) { return context_.CheckRecentlyReachable(id); };
  for (const ShardId id : load_model_.ChooseSwaps(now_us, find_follower, is_reachable)) {
    const Shard& shard = *state.FindShard(id);
    ticket_ = context_.Propose(MakeSwapCommand(shard, find_follower(shard.leader().node_id, id)));
  }
}

bool Balancer::HasUnbalancedSuspect() {
  const int64_t mean_count = ComputeMeanPlacementCount();
  return std::ranges::any_of(context_.suspects, [&](const auto& entry) {
    return entry.second.is_recent && std::abs(loads_[entry.first].placement_count - mean_count) > 1;
  });
}

void Balancer::Tick(bool are_repairs_pending, bool are_moves_pending) {
  const int64_t now_us = context_.GetTimeUs();
  if (are_repairs_pending) repairing_at_us_ = now_us;
  if (context_.config.balance_leaders) ShedLoad();
  const int64_t chronic_count = std::ranges::count_if(
      context_.suspects, [](const auto& entry) { return entry.second.is_chronic; });
  has_changes_ |= std::exchange(chronic_count_, chronic_count) < chronic_count;
  has_changes_ |=
      std::exchange(suspect_count_, context_.suspects.size()) > context_.suspects.size();
  const bool has_work =
      has_changes_ || has_postponed_swap_ || !context_.partly_unreachable_ids.empty();
  if (now_us - ran_at_us_ < (has_work ? kRoundIntervalUs : kIdleRoundIntervalUs) ||
      !context_.IsApplied(ticket_)) {
    return;
  }
  const State& state = context_.state();
  ran_at_us_ = now_us;
  if (!std::exchange(has_postponed_swap_, false)) ineligible_since_us_.clear();
  std::erase_if(declined_at_us_, [&](const auto& entry) {
    return !state.is_rebalancing && now_us - entry.second > kDeclinedSwapDelayUs;
  });
  std::erase_if(failed_moves_, [&](const auto& entry) {
    return !state.is_rebalancing && now_us - entry.second.last_time_us > kFailedMoveRetentionUs;
  });
  loads_ = context_.index.loads();
  sharing_.reset();
  decided_shard_ids_.clear();
  promotion_counts_.clear();
  RecordAbsentWorkers();
  for (const NodeId id : context_.partly_unreachable_ids) MoveLeadershipsAway(id);
  // A full leader refuses every write before it reaches the log, so no peer would replace it.
  for (const NodeId id : ListUsableWorkers()) {
    if (IsDiskFull(id)) MoveLeadershipsAway(id);
  }
  state.observations.faults.Visit(
      [this](const rpc::WorkerFaults& faults) { MoveFailedMigrationsAway(faults); });
  // A swap needs no copy, so it relieves a slow worker long before its drain ends.
  for (const auto& [id, verdict] : context_.suspects) {
    if (verdict.is_chronic) MoveLeadershipsAway(id);
  }
  RemoveSurplusPlacements();
  for (bool swaps_leaders : {false, true}) {
    state.nodes.Visit([&](const Node& node) {
      if (node.membership == DRAINING || context_.GetVerdict(node.id).is_chronic ||
          (node.is_up && IsDiskFull(node.id))) {
        MoveAway(node.id, kAnyDifference, swaps_leaders);
      }
    });
  }
  has_changes_ = now_us - repairing_at_us_ < kQuietPeriodUs;
  if (has_changes_ || ReturnDisplacedPlacements() || SeparatePlacements()) return;
  if (!state.is_rebalancing && CheckReturnedWorkers()) {
    KINTSUGI_PROBE("metadata.automatic_rebalance");
    LOG_INFO("starting a rebalance, because a returned worker is short of placements");
    Command command;
    command.set_is_rebalancing(true);
    ticket_ = context_.Propose(std::move(command));
  } else if (!state.is_rebalancing) {
    if (context_.config.balance_leaders) BalanceLeaders();
  } else if (!BalancePlacements(are_moves_pending) && !HasUnbalancedSuspect()) {
    LOG_INFO("rebalance finished");
    // The targets of moves are all followers.
    if (context_.config.balance_leaders) BalanceLeaders();
    Command command;
    command.set_is_rebalancing(false);
    ticket_ = context_.Propose(std::move(command));
  }
}

}  // namespace kintsugi::metadata
