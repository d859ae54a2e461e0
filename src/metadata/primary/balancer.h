#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "metadata/primary/context.h"
#include "metadata/primary/load_model.h"

namespace kintsugi::metadata {

// Requests moves and leader swaps, a few per worker at a time. It empties draining, full and
// chronically slow workers, gives returned workers their displaced placements back, removes surplus
// placements, separates placements that share a zone, a rack or a machine, evens out placement
// counts while a rebalance lasts, and evens out leader counts. It starts a rebalance itself if a
// returned worker stays short of placements. It moves leaderships away from overloaded workers. All
// but that and draining wait until repairs have finished.
class Balancer {
 public:
  explicit Balancer(PrimaryContext& context) : context_(context) {}

  void OnApplied(const Snapshot& previous, const Changes& changes);
  void HandleLoadReport(NodeId id, const rpc::LoadReport& report);
  void Tick(bool are_repairs_pending, bool are_moves_pending);

 private:
  // Shards that could leave one worker, by the worker of their first other placement.
  using MoveCandidates = std::map<NodeId, std::vector<const Shard*>>;
  struct Move {
    NodeId staying_id = 0;
    NodeId target_id = 0;
  };

  struct FailedMoves {
    int64_t last_time_us = 0;
    TargetFailures counts;
  };

  void RecordFailedMoves(const Changes& changes);
  // A rebalance must end, so meanwhile an optional move gives up a target that keeps failing.
  NodeId ChooseMoveTarget(PlacementPolicy::TargetQuery query, bool is_optional);
  // These return whether they have work in progress.
  bool ReturnDisplacedPlacements();
  bool SeparatePlacements();
  bool BalancePlacements(bool are_moves_pending);
  void BalanceLeaders();
  void ShedLoad();
  void RemoveSurplusPlacements();
  // A rebalance waits for a recent suspect, which can probably take placements again in a moment.
  bool HasUnbalancedSuspect();
  void RecordAbsentWorkers();
  bool HasUnreportedDisplacement(NodeId node_id) const;
  // Forgets the absent workers that are back and have reported their displaced placements, and
  // returns whether one has too few placements.
  bool CheckReturnedWorkers();
  int64_t ComputeMeanPlacementCount();
  // Moves placements off a worker, to targets with at least `min_difference` fewer.
  bool MoveAway(NodeId node_id, int64_t min_difference, bool swaps_leaders);

  // Whether it has a follower, all active placements are up and confirmed, and nothing else is
  // changing the shard.
  bool IsSettled(const Shard& shard) const;
  bool IsMovable(const Shard& shard) const {
    return shard.GetActiveCount() == shard.placement_count && IsSettled(shard);
  }
  // Whether it is so short of space that, as a follower, it would be deactivated.
  bool IsDiskFull(NodeId id) const;
  // Whether nothing is known against making the worker a leader.
  bool MayLead(NodeId id) const;
  bool HasDeclinedSwap(const Shard& shard) const { return declined_at_us_.contains(shard.id); }
  // Returns the follower that should lead after a swap: a usable one that leads the fewest shards.
  NodeId ChooseSuccessor(const Shard& shard);
  NodeId ChooseTarget(const Shard& shard, NodeId leaving_id, int64_t min_difference);
  // Returns the move that evens out sharing_ most, for the last candidate of its staying_id. Drops
  // candidates that have no target.
  std::optional<Move> ChooseMove(MoveCandidates& candidates, NodeId leaving_id,
                                 int64_t min_difference);
  void RequestMove(const Shard& shard, NodeId follower_id, NodeId target_id);
  // Whether the worker has yet to receive its share of leaderships in this round.
  bool HasPromotionsLeft(NodeId id);
  // Leaves the swap to a later round unless every coordinator reaches the follower, and that has
  // promotions left. With `is_optional`, a recent check suffices.
  void RequestSwap(const Shard& shard, bool is_optional = false);
  // For a leader that must leave: replaces a follower that has been suspected or unreachable for
  // too long, and which therefore cannot lead. Returns whether it requested that move.
  bool ReplaceIneligibleFollower(const Shard& shard);
  // Swaps the worker's leaders with healthy followers that all coordinators reach.
  void MoveLeadershipsAway(NodeId node_id);
  // Swaps the worker's leaders that lack the space for a migration with followers that have it.
  void MoveFailedMigrationsAway(const rpc::WorkerFaults& faults);
  std::vector<NodeId> ListUsableWorkers();

  PrimaryContext& context_;
  WorkerLoads loads_;                           // With this round's decisions.
  std::optional<RackSharing> sharing_;          // The same. Built by the round's first MoveAway().
  std::set<ShardId> decided_shard_ids_;         // In this round.
  std::map<NodeId, int64_t> promotion_counts_;  // In this round.
  std::set<NodeId> absent_worker_ids_;          // Down or suspected since the last check.
  std::map<NodeId, int64_t> ineligible_since_us_;  // Of followers, while swaps are postponed.
  // The shards whose leaders have declined a swap, and get no optional one for a while. A rebalance
  // forgets none, so that it ends.
  std::map<ShardId, int64_t> declined_at_us_;
  std::map<ShardId, FailedMoves> failed_moves_;
  LoadModel load_model_;
  int64_t shed_at_us_ = 0;
  // At the last tick.
  size_t suspect_count_ = 0;
  int64_t chronic_count_ = 0;
  PrimaryContext::Ticket ticket_ = 0;
  bool has_changes_ = true;
  bool has_postponed_swap_ = false;
  bool may_have_returned_workers_ = true;
  bool may_have_surplus_placements_ = true;
  int64_t returning_until_us_ = 0;  // Until then, more absent workers are expected back.
  int64_t next_separation_time_us_ = 0;
  int64_t ran_at_us_ = 0;
  int64_t repairing_at_us_ = 0;
};

}  // namespace kintsugi::metadata
