#include "metadata/witness_choice.h"

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <map>

namespace kintsugi::metadata {
namespace {

enum class RackRank {
  kThird,
  kInOtherCopysZone,
  kOfOtherCopy,
  kInLeadersZone,
  kOfLeader,
  kFailing,
  kDraining,
  kSuspected,
  kNone
};

// Whether at least half of the rack's workers other than `node` are unusable.
bool IsRackFailing(const Snapshot& snapshot, const PlacementPolicy& policy, const Node& node) {
  int balance = 0;
  for (const NodeId id : policy.worker_ids()) {
    if (id == node.id || snapshot.FindNode(id)->GetRackKey() != node.GetRackKey()) continue;
    balance += policy.CanReceive(snapshot, id, 0) ? 1 : -1;
  }
  return balance <= 0;
}

}  // namespace

NodeId ChooseWitness(const Snapshot& snapshot, const PlacementPolicy& policy, const Shard& shard,
                     const Member& leader, absl::FunctionRef<bool(NodeId)> is_responsive) {
  absl::InlinedVector<const Node*, 6> holders;
  for (const Member& placement : shard.members.placements())
    holders.push_back(snapshot.FindNode(placement.node_id));
  for (const NodeId id : shard.former_node_ids) {
    if (id != 0) holders.push_back(snapshot.FindNode(id));
  }
  const Node* failed =
      shard.leader() == leader ? snapshot.FindNode(shard.members.witness().node_id) : nullptr;
  if (failed != nullptr && failed->incarnation != shard.members.witness().incarnation)
    failed = nullptr;

  std::map<const Node*, bool> is_rack_failing;  // By holder.
  const auto get_rank = [&](const Node& node) {
    if (&node == failed || absl::c_linear_search(holders, &node) ||
        !policy.CanStoreLog(snapshot, node.id) || !policy.CanShareShard(node.id, leader.node_id)) {
      return RackRank::kNone;
    }
    if (!policy.CanReceive(snapshot, node.id, 0)) {
      if (!is_responsive(node.id)) return RackRank::kNone;
      return node.membership == DRAINING ? RackRank::kDraining : RackRank::kSuspected;
    }
    if (node.GetRackKey() == snapshot.FindNode(leader.node_id)->GetRackKey())
      return RackRank::kOfLeader;
    if (failed != nullptr && node.GetRackKey() == failed->GetRackKey()) return RackRank::kFailing;
    // The removed placement's whole zone may be failing.
    const bool is_in_leaders_zone = node.zone == snapshot.FindNode(leader.node_id)->zone;
    const bool shares_zone =
        absl::c_any_of(holders, [&](const Node* other) { return other->zone == node.zone; });
    const auto* holder = absl::c_find_if(
        holders, [&](const Node* other) { return other->GetRackKey() == node.GetRackKey(); });
    if (holder == holders.end()) {
      if (!policy.HasSeveralZones() || !shares_zone) return RackRank::kThird;
      return is_in_leaders_zone ? RackRank::kInLeadersZone : RackRank::kInOtherCopysZone;
    }
    const auto [entry, is_new] = is_rack_failing.try_emplace(*holder);
    if (is_new) entry->second = IsRackFailing(snapshot, policy, **holder);
    return entry->second ? RackRank::kFailing : RackRank::kOfOtherCopy;
  };
  NodeId best_id = 0;
  RackRank best_rank = RackRank::kNone;
  const auto compare_node = [&](const Node& node) {
    const RackRank rank = get_rank(node);
    if (rank >= best_rank) return;
    best_rank = rank;
    best_id = node.id;
  };
  // The leader has connections to its partners. The start spreads its shards over them.
  const uint64_t start_index = shard.id * uint64_t{0x9E3779B97F4A7C15} >> 32;
  for (const auto* ids : {&policy.GetPartnerIds(leader.node_id), &policy.worker_ids()}) {
    for (size_t count = 0; count < ids->size() && best_rank != RackRank::kThird; ++count) {
      compare_node(*snapshot.FindNode((*ids)[(start_index + count) % ids->size()]));
    }
  }
  // Those lists lack the draining workers.
  if (best_rank > RackRank::kDraining) snapshot.nodes.Visit(compare_node);
  return best_id;
}

}  // namespace kintsugi::metadata
