#include "metadata/primary/balancer.h"

#include <algorithm>
#include <array>
#include <map>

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
// A new leader has cached only the pages that writes touch, so a worker gets leaderships for only
// this fraction of its placements in one round.
constexpr int64_t kPlacementsPerPromotion = 48;
// A smaller shortfall than this fraction of the mean is not worth copies.
constexpr int64_t kShortfallDivisor = 16;
constexpr uint64_t kMaxRackMoves = 1024;
// Each catch-up takes a core, and these are not urgent, so large shards return one at a time.
constexpr uint64_t kMaxReturningBytes = 32 << 20;
constexpr int64_t kAnyDifference = -(int64_t{1} << 40);

}  // namespace

void Balancer::OnApplied(const Changes& changes) {
  has_changes_ |=
      !changes.shard_ids.empty() || !changes.node_ids.empty() || context_.state().is_rebalancing;
  may_have_returned_workers_ |= !changes.node_ids.empty();
  for (NodeId id : changes.node_ids) {
    const Node& node = *context_.state().FindNode(id);
    if (node.role == NodeRole::kWorker && !node.is_up) absent_worker_ids_.insert(id);
  }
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
  if (!shard.HasAllPlacements() || shard.is_unconfirmed || shard.repair_id != 0 ||
      shard.is_swap_requested || shard.evicted_node_id != 0 ||
      decided_shard_ids_.contains(shard.id)) {
    return false;
  }
  auto is_serving = [&](const Member& placement) {
    const Node& node = *context_.state().FindNode(placement.node_id);
    return node.is_up && !node.is_stopping && node.incarnation == placement.incarnation;
  };
  return std::ranges::all_of(shard.members.placements(), is_serving);
}

NodeId Balancer::ChooseTarget(const Shard& shard, NodeId leaving_id, int64_t min_difference) {
  const State& state = context_.state();
  const NodeId staying_id = shard.members.ListPeers(leaving_id).leader().node_id;
  const Node& leaving = *state.FindNode(leaving_id);
  bool spans_racks = leaving.rack != state.FindNode(staying_id)->rack;
  return context_.GetPolicy().ChooseTarget(
      state, loads_,
      {.shard = shard,
       .source_id = staying_id,
       .requires_other_rack = spans_racks && leaving.membership == MEMBER,
       .max_placement_count = loads_[leaving_id].placement_count - min_difference,
       .sharing = &*sharing_});
}

std::optional<Balancer::Move> Balancer::ChooseMove(MoveCandidates& candidates, NodeId leaving_id,
                                                   int64_t min_difference) {
  std::optional<Move> best;
  std::pair<int64_t, int64_t> min_cost{INT64_MAX, 0};
  for (auto& [staying_id, shards] : candidates) {
    for (; !shards.empty(); shards.pop_back()) {
      const NodeId target_id = ChooseTarget(*shards.back(), leaving_id, min_difference);
      if (target_id == 0) continue;
      const std::pair cost{sharing_->GetPairCost(staying_id, target_id),
                           -sharing_->GetPairCost(staying_id, leaving_id)};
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

void Balancer::RequestSwap(const Shard& shard) {
  decided_shard_ids_.insert(shard.id);
  const NodeId follower_id = shard.members.successor().node_id;
  if (context_.suspects.contains(follower_id) || !context_.CheckReachable(follower_id) ||
      promotion_counts_[follower_id]++ >
          loads_[follower_id].placement_count / kPlacementsPerPromotion) {
    has_postponed_swap_ = true;
    return;
  }
  // Counting a postponed swap would cause others that undo it, in every round.
  --loads_[shard.leader().node_id].leader_count;
  ++loads_[follower_id].leader_count;
  ProposeSwap(shard);
}

bool Balancer::ReplaceUnreachableFollower(const Shard& shard) {
  const NodeId follower_id = shard.members.successor().node_id;
  if (context_.CheckReachable(follower_id)) {
    unreachable_since_us_.erase(follower_id);
    return false;
  }
  const int64_t now_us = context_.GetTimeUs();
  const int64_t since_us = unreachable_since_us_.try_emplace(follower_id, now_us).first->second;
  if (now_us - since_us < GetReachabilityTimeoutUs(context_.config)) return false;
  const NodeId target_id = context_.GetPolicy().ChooseTarget(
      context_.state(), loads_, {.shard = shard, .source_id = shard.leader().node_id});
  if (target_id == 0 || !context_.CheckReachable(target_id)) return false;
  RequestMove(shard, follower_id, target_id);
  has_postponed_swap_ = true;
  return true;
}

void Balancer::ReplacePartlyUnreachableLeaders() {
  for (const NodeId node_id : context_.partly_unreachable_ids) {
    for (const ShardId id : context_.index.GetShardIds(node_id)) {
      const Shard& shard = *context_.state().FindShard(id);
      if (shard.leader().node_id == node_id && IsSettled(shard) &&
          context_.GetPolicy().CanReceive(context_.state(), shard.members.successor().node_id, 0)) {
        RequestSwap(shard);
      }
    }
  }
}

void Balancer::ProposeSwap(const Shard& shard) {
  Command command;
  command.mutable_swap_request()->set_shard_id(shard.id);
  command.mutable_swap_request()->set_node_id(shard.leader().node_id);
  ticket_ = context_.Propose(std::move(command));
}

// Only a follower can move, so a leader first swaps roles and moves in a later round.
bool Balancer::MoveAway(NodeId node_id, int64_t min_difference, bool swaps_leaders) {
  const State& state = context_.state();
  const uint64_t limit = kQueuedMovesPerSlot * context_.GetRepairConcurrency();
  const auto& shard_ids = context_.index.GetShardIds(node_id);
  uint64_t pending_count = std::count_if(shard_ids.begin(), shard_ids.end(), [&](ShardId id) {
    const Shard& shard = *state.FindShard(id);
    return shard.members.IsFollower(node_id) ? shard.repair_id != 0 : shard.is_swap_requested;
  });
  MoveCandidates candidates;
  for (ShardId id : shard_ids) {
    const Shard& shard = *state.FindShard(id);
    const bool has_role =
        swaps_leaders ? shard.leader().node_id == node_id : shard.members.IsFollower(node_id);
    if (has_role && IsSettled(shard)) {
      candidates[shard.members.ListPeers(node_id).leader().node_id].push_back(&shard);
    }
  }
  if (!sharing_) sharing_.emplace(state).AddShards(state);
  for (; pending_count < limit; ++pending_count) {
    const std::optional<Move> move = ChooseMove(candidates, node_id, min_difference);
    if (!move) break;
    const auto [staying_id, target_id] = *move;
    const Shard& shard = *candidates[staying_id].back();
    candidates[staying_id].pop_back();
    sharing_->AddPair(staying_id, node_id, -1);
    sharing_->AddPair(staying_id, target_id, +1);
    if (!swaps_leaders) {
      RequestMove(shard, node_id, target_id);
      continue;
    }
    if (state.FindNode(node_id)->membership == DRAINING && ReplaceUnreachableFollower(shard)) {
      continue;
    }
    RequestSwap(shard);
    --loads_[node_id].placement_count;
    ++loads_[target_id].placement_count;
  }
  return pending_count > 0;
}

// The substitute must be the follower. The other placement's log also reaches further back.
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
    if (IsSettled(shard) && state.FindInactivePlacement(shard.id, node_id) != nullptr &&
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
    add_pending(*shard);
    if (shard->leader().node_id == shard->substitute_node_id) {
      RequestSwap(*shard);
    } else {
      RequestMove(*shard, shard->substitute_node_id, shard->displaced_node_id);
    }
  }
  return !pending_by_worker.empty();
}

// Runs in every round, because free space and suspicions change without a change of the state.
bool Balancer::SeparateRacks() {
  const State& state = context_.state();
  const PlacementPolicy& policy = context_.GetPolicy();
  std::set<std::string_view> receiving_racks;
  for (NodeId id : policy.worker_ids()) {
    if (policy.CanReceive(state, id, 0)) receiving_racks.insert(state.FindNode(id)->rack);
  }
  uint64_t pending_count = 0;
  state.shards.Visit([&](const Shard& shard) {
    if (pending_count >= kMaxRackMoves || !shard.HasAllPlacements()) return;
    const Node& leader = *state.FindNode(shard.leader().node_id);
    for (const Member& member : shard.members.followers()) {
      const Node& follower = *state.FindNode(member.node_id);
      const bool shares_machine = !policy.CanShareShard(state, leader.id, follower.id);
      if (!shares_machine && (leader.rack != follower.rack ||
                              receiving_racks.size() == receiving_racks.count(leader.rack))) {
        continue;
      }
      if (!IsSettled(shard)) {
        pending_count += shard.repair_id != 0;
        return;
      }
      NodeId target_id = policy.ChooseTarget(
          state, loads_,
          {.shard = shard, .source_id = leader.id, .requires_other_rack = !shares_machine});
      if (target_id == 0) continue;
      RequestMove(shard, follower.id, target_id);
      ++pending_count;
    }
  });
  return pending_count > 0;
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
  for (NodeId node_id : ids) {
    int swap_count = 0;
    for (ShardId id : context_.index.GetShardIds(node_id)) {
      if (swap_count >= kMaxSwapsPerWorker || loads_[node_id].leader_count < min_count + 2) break;
      const Shard& shard = *state.FindShard(id);
      if (shard.leader().node_id == node_id &&
          loads_[node_id].leader_count >=
              loads_[shard.members.successor().node_id].leader_count + 2 &&
          IsSettled(shard) &&
          state.FindNode(shard.members.successor().node_id)->membership == MEMBER &&
          !load_model_.IsLoaded(shard.members.successor().node_id, context_.GetTimeUs())) {
        RequestSwap(shard);
        ++swap_count;
      }
    }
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
    if (shard == nullptr || shard->leader().node_id != leader_id || !IsSettled(*shard)) return 0;
    const NodeId id = shard->members.successor().node_id;
    // Workers on one machine wait for the same cores.
    if (GetHost(*state.FindNode(id)) == GetHost(*state.FindNode(leader_id))) return {};
    return context_.GetPolicy().CanReceive(state, id, 0) && context_.CheckReachable(id) ? id
                                                                                        : NodeId();
  };
  for (const ShardId id : load_model_.ChooseSwaps(now_us, find_follower)) {
    ProposeSwap(*state.FindShard(id));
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
  const bool has_work =
      has_changes_ || has_postponed_swap_ || !context_.partly_unreachable_ids.empty();
  if (now_us - ran_at_us_ < (has_work ? kRoundIntervalUs : kIdleRoundIntervalUs) ||
      !context_.IsApplied(ticket_)) {
    return;
  }
  const State& state = context_.state();
  ran_at_us_ = now_us;
  if (!std::exchange(has_postponed_swap_, false)) unreachable_since_us_.clear();
  loads_ = context_.index.loads();
  sharing_.reset();
  decided_shard_ids_.clear();
  promotion_counts_.clear();
  RecordAbsentWorkers();
  ReplacePartlyUnreachableLeaders();
  for (bool swaps_leaders : {false, true}) {
    state.nodes.Visit([&](const Node& node) {
      if (node.membership == DRAINING || context_.GetVerdict(node.id).is_chronic) {
        MoveAway(node.id, kAnyDifference, swaps_leaders);
      }
    });
  }
  has_changes_ = now_us - repairing_at_us_ < kQuietPeriodUs;
  if (has_changes_ || ReturnDisplacedPlacements() || SeparateRacks()) return;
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
