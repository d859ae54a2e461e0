#include "metadata/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <tuple>

namespace kintsugi::metadata {
namespace {

size_t GetNodeIdLimit(const Snapshot& snapshot) {
  size_t limit = 1;
  snapshot.nodes.Visit([&](const Node& node) { limit = node.id + 1; });
  return limit;
}

bool AreInSameRack(const Snapshot& snapshot, NodeId left, NodeId right) {
  return snapshot.FindNode(left)->rack == snapshot.FindNode(right)->rack;
}

// A cluster on loopback addresses emulates one machine per worker.
bool AreOnSameMachine(const Snapshot& snapshot, NodeId left, NodeId right) {
  const std::string_view host = GetHost(*snapshot.FindNode(left));
  return host == GetHost(*snapshot.FindNode(right)) && !host.starts_with("127.");
}

// Merges the lists so that the ids of each are evenly spaced, and keep their order.
template <typename Key>
std::vector<NodeId> InterleaveLists(const std::map<Key, std::vector<NodeId>>& lists) {
  std::multimap<double, NodeId> positions;  // Equal positions stay in the order of the keys.
  for (const auto& [key, ids] : lists) {
    for (size_t i = 0; i < ids.size(); ++i) {
      positions.emplace((static_cast<double>(i) + 0.5) / static_cast<double>(ids.size()), ids[i]);
    }
  }
  std::vector<NodeId> merged_ids;
  merged_ids.reserve(positions.size());
  for (const auto& [position, id] : positions) merged_ids.push_back(id);
  return merged_ids;
}

std::vector<NodeId> InterleaveMachines(const Snapshot& snapshot, const std::vector<NodeId>& ids) {
  std::map<std::string_view, NodeId> first_ids;  // By host.
  std::map<NodeId, std::vector<NodeId>> machines;
  for (NodeId id : ids) {
    machines[first_ids.try_emplace(GetHost(*snapshot.FindNode(id)), id).first->second].push_back(
        id);
  }
  return InterleaveLists(machines);
}

// Gives each shard one of its leader's `follower_choices`, which is indexed by node id.
void ChooseFollowers(const Snapshot& snapshot,
                     const std::vector<std::vector<NodeId>>& follower_choices,
                     GroupPlacement& placement) {
  RackSharing sharing(snapshot);
  std::vector<int64_t> counts(follower_choices.size());
  for (NodeId leader_id : placement.leader_node_ids()) ++counts[leader_id];
  placement.mutable_follower_node_ids()->Resize(placement.leader_node_ids_size(), 0);
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> pair_counts;
  auto add_follower = [&](NodeId leader_id, NodeId follower_id, int delta) {
    counts[follower_id] += delta;
    sharing.AddPair(leader_id, follower_id, delta);
    pair_counts[{leader_id, follower_id}] += delta;
  };
  // The first pass spreads each leader's shards over all its choices. The others revise that, with
  // a rising weight on even placement counts.
  struct Weights {
    int64_t pair_count;
    int64_t placement_count;
  };
  for (const Weights weights : {Weights{16, 1}, {0, 1}, {0, 4}, {0, 64}}) {
    for (int i = 0; i < placement.leader_node_ids_size(); ++i) {
      const NodeId leader_id = placement.leader_node_ids(i);
      uint32_t& follower_id = placement.mutable_follower_node_ids()->at(i);
      add_follower(leader_id, follower_id, -1);
      std::pair<int64_t, int> best_rank{INT64_MAX, 0};
      for (NodeId id : follower_choices[leader_id]) {
        const int64_t cost =
            weights.placement_count * counts[id] + sharing.GetPairCost(leader_id, id);
        if (cost > best_rank.first) continue;
        const int pair_count = pair_counts[{leader_id, id}];
        const std::pair rank{cost + weights.pair_count * pair_count, pair_count};
        if (rank < best_rank) std::tie(follower_id, best_rank) = std::tie(id, rank);
      }
      add_follower(leader_id, follower_id, +1);
    }
  }
}

}  // namespace

std::string_view GetHost(const Node& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

std::vector<NodeId> BuildRing(const Snapshot& snapshot) {
  std::map<std::string_view, std::vector<NodeId>> racks;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.membership == MEMBER) {
      racks[node.rack].push_back(node.id);
    }
  });
  for (auto& [rack, ids] : racks) ids = InterleaveMachines(snapshot, ids);
  return InterleaveLists(racks);
}

PlacementPolicy::PlacementPolicy(const Snapshot& snapshot, const NodeConfig& config,
                                 std::set<NodeId> suspected_ids)
    : min_free_disk_bytes_(config.min_free_disk_bytes),
      suspected_ids_(std::move(suspected_ids)),
      ring_(BuildRing(snapshot)),
      has_one_machine_(std::ranges::all_of(
          ring_, [&](NodeId id) { return AreOnSameMachine(snapshot, id, ring_[0]); })),
      partner_ids_(GetNodeIdLimit(snapshot)) {
  const size_t count = ring_.size();
  const bool has_one_rack = std::all_of(
      ring_.begin(), ring_.end(), [&](NodeId id) { return AreInSameRack(snapshot, id, ring_[0]); });
  const size_t side_width = (config.copyset_width + 1) / 2;
  for (size_t position = 0; position < count; ++position) {
    std::vector<NodeId>& partners = partner_ids_[ring_[position]];
    for (size_t step : {size_t{1}, count - 1}) {
      const size_t limit = partners.size() + side_width;
      for (size_t distance = 1; distance < count && partners.size() < limit; ++distance) {
        NodeId id = ring_[(position + distance * step) % count];
        if ((has_one_rack || !AreInSameRack(snapshot, id, ring_[position])) &&
            CanShareShard(snapshot, id, ring_[position]) &&
            std::find(partners.begin(), partners.end(), id) == partners.end()) {
          partners.push_back(id);
        }
      }
    }
  }
}

WorkerLoads PlacementPolicy::ComputeLoads(const Snapshot& snapshot) {
  WorkerLoads loads(GetNodeIdLimit(snapshot));
  snapshot.shards.Visit([&](const Shard& shard) {
    ++loads[shard.leader().node_id].leader_count;
    for (const Member& placement : shard.members.placements()) {
      ++loads[placement.node_id].placement_count;
    }
  });
  return loads;
}

bool PlacementPolicy::IsUsable(const Snapshot& snapshot, NodeId node_id) const {
  const Node* node = snapshot.FindNode(node_id);
  return node != nullptr && node->role == NodeRole::kWorker && node->membership == MEMBER &&
         node->is_up && !node->is_stopping;
}

bool PlacementPolicy::CanReceive(const Snapshot& snapshot, NodeId node_id,
                                 uint64_t size_bytes) const {
  return !suspected_ids_.contains(node_id) && HasRoom(snapshot, node_id, size_bytes);
}

bool PlacementPolicy::HasRoom(const Snapshot& snapshot, NodeId node_id, uint64_t size_bytes) const {
  const Observations::FreeDisk* disk = snapshot.observations.free_disk.Find(node_id);
  return IsUsable(snapshot, node_id) &&
         (disk == nullptr || disk->free_bytes >= min_free_disk_bytes_ + size_bytes);
}

bool PlacementPolicy::CanTakeBack(const Snapshot& snapshot, NodeId node_id, ShardId shard_id,
                                  uint64_t incoming_bytes) const {
  const rpc::InactivePlacement* held = snapshot.FindInactivePlacement(shard_id, node_id);
  const uint64_t held_bytes = held == nullptr ? 0 : held->reusable_bytes();
  const uint64_t size_bytes = snapshot.GetShardSize(shard_id);
  // A nearly full worker frees the pages of a deletion only once it has replayed that.
  if (held != nullptr && held_bytes >= size_bytes) return IsUsable(snapshot, node_id);
  return HasRoom(snapshot, node_id, size_bytes - held_bytes + incoming_bytes);
}

bool PlacementPolicy::CanShareShard(const Snapshot& snapshot, NodeId left, NodeId right) const {
  return left != right && (has_one_machine_ || !AreOnSameMachine(snapshot, left, right));
}

Result<GroupPlacement> PlacementPolicy::PlaceGroup(const Snapshot& snapshot, ColocationId id,
                                                   uint32_t shard_count) const {
  std::vector<NodeId> usable_ids = ring_;
  std::erase_if(usable_ids, [&](NodeId node_id) { return !CanReceive(snapshot, node_id, 0); });
  if (usable_ids.empty()) {
    return MakeError(sqlstate::kInsufficientResources,
                     "no worker can receive shards: none is up, undrained and has "
                     "min_free_disk_bytes ({}) free",
                     min_free_disk_bytes_);
  }
  std::vector<std::vector<NodeId>> follower_choices(partner_ids_.size());
  for (NodeId leader_id : usable_ids) {
    auto collect = [&](const std::vector<NodeId>& ids, bool requires_other_rack) {
      for (NodeId other : ids) {
        if (CanShareShard(snapshot, other, leader_id) && CanReceive(snapshot, other, 0) &&
            !(requires_other_rack && AreInSameRack(snapshot, other, leader_id))) {
          follower_choices[leader_id].push_back(other);
        }
      }
      return !follower_choices[leader_id].empty();
    };
    if (!collect(partner_ids_[leader_id], false) && !collect(usable_ids, true)) {
      collect(usable_ids, false);
    }
  }

  // The workers that lead least get the remainder of an uneven division.
  const WorkerLoads loads = ComputeLoads(snapshot);
  std::stable_sort(usable_ids.begin(), usable_ids.end(), [&](NodeId left, NodeId right) {
    return loads[left].leader_count < loads[right].leader_count;
  });
  GroupPlacement placement;
  placement.set_colocation_id(id);
  for (uint32_t i = 0; i < shard_count; ++i) {
    placement.add_leader_node_ids(usable_ids[i % usable_ids.size()]);
  }
  ChooseFollowers(snapshot, follower_choices, placement);
  return placement;
}

Status CheckPlacementCounts(const Snapshot& snapshot,
                            const google::protobuf::RepeatedPtrField<GroupPlacement>& new_groups,
                            int64_t max_placement_count) {
  WorkerLoads loads = PlacementPolicy::ComputeLoads(snapshot);
  for (const GroupPlacement& group : new_groups) {
    for (const auto* node_ids : {&group.leader_node_ids(), &group.follower_node_ids()}) {
      for (const NodeId id : *node_ids) {
        if (id == 0 || ++loads[id].placement_count <= max_placement_count) continue;
        return Error{.sqlstate = std::string(sqlstate::kProgramLimitExceeded),
                     .message = fmt::format("worker {} would exceed the limit of {} placements",
                                            snapshot.FindNode(id)->name, max_placement_count),
                     .hint = "Use a lower shard_count or colocate_with, or add workers."};
      }
    }
  }
  return {};
}

NodeId PlacementPolicy::ChooseTarget(const Snapshot& snapshot, const WorkerLoads& loads,
                                     const TargetQuery& query) const {
  const uint64_t size_bytes = snapshot.GetShardSize(query.shard.id);
  NodeId best_id = 0;
  std::tuple<bool, bool, int64_t, int64_t, int64_t> best_rank;
  auto consider = [&](const std::vector<NodeId>& ids) {
    for (size_t k = 0; k < ids.size(); ++k) {
      NodeId id = ids[(query.shard.id + k) % ids.size()];  // Breaks ties differently per shard.
      if (query.shard.IsActiveOn(id) || loads[id].placement_count > query.max_placement_count ||
          !CanShareShard(snapshot, id, query.source_id) ||
          !CanReceive(snapshot, id, size_bytes + loads[id].incoming_bytes)) {
        continue;
      }
      bool is_in_same_rack = AreInSameRack(snapshot, id, query.source_id);
      if (is_in_same_rack && query.requires_other_rack) continue;
      std::tuple rank{
          id == query.excluded_id, is_in_same_rack, loads[id].placement_count,
          query.sharing == nullptr ? 0 : query.sharing->GetPairCost(id, query.source_id),
          loads[id].incoming_bytes};
      if (best_id == 0 || rank < best_rank) std::tie(best_id, best_rank) = std::tie(id, rank);
    }
  };
  if (query.source_id < partner_ids_.size()) consider(partner_ids_[query.source_id]);
  if (best_id == 0 || best_id == query.excluded_id) consider(ring_);
  return best_id;
}

}  // namespace kintsugi::metadata
