#include "metadata/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <tuple>

namespace kintsugi::metadata {
namespace {

// See IsValidTarget. The worker keeps this fraction of its data's size free.
constexpr uint64_t kGrowthDivisor = 4;
// See ChooseTarget. An empty worker gets at most this many repairs more than the other candidates.
constexpr int64_t kMaxIncomingCountDifference = 8;

size_t GetNodeIdLimit(const Snapshot& snapshot) {
  size_t limit = 1;
  snapshot.nodes.Visit([&](const Node& node) { limit = node.id + 1; });
  return limit;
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

// Adds one follower to each of a new group's `shards`, out of the `choices` at the same index.
// Returns their ids, with 0 where there is no choice.
std::vector<NodeId> AddFollowers(const Snapshot& snapshot,
                                 const std::vector<const std::vector<NodeId>*>& choices,
                                 std::vector<Members>& shards) {
  RackSharing sharing(snapshot);
  std::vector<int64_t> counts(GetNodeIdLimit(snapshot));
  for (const Members& members : shards) {
    for (const Member& placement : members.placements()) ++counts[placement.node_id];
    sharing.AddPlacement(members.successor().node_id, {members.leader()}, +1);
  }
  std::vector<NodeId> follower_ids(shards.size());
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> pair_counts;
  auto count_follower = [&](size_t index, int delta) {
    counts[follower_ids[index]] += delta;
    sharing.AddPlacement(follower_ids[index], shards[index], delta);
    pair_counts[{shards[index].leader().node_id, follower_ids[index]}] += delta;
  };
  // The first pass spreads each leader's shards over all its choices. The others revise that, with
  // a rising weight on even placement counts.
  struct Weights {
    int64_t pair_count;
    int64_t placement_count;
  };
  for (const Weights weights : {Weights{16, 1}, {0, 1}, {0, 4}, {0, 64}}) {
    for (size_t index = 0; index < shards.size(); ++index) {
      count_follower(index, -1);
      std::pair<int64_t, int> best_rank{INT64_MAX, 0};
      for (NodeId id : *choices[index]) {
        const int64_t cost =
            weights.placement_count * counts[id] + sharing.GetCost(id, shards[index]);
        if (cost > best_rank.first) continue;
        const int pair_count = pair_counts[{shards[index].leader().node_id, id}];
        const std::pair rank{cost + weights.pair_count * pair_count, pair_count};
        if (rank < best_rank) std::tie(follower_ids[index], best_rank) = std::tie(id, rank);
      }
      count_follower(index, +1);
    }
  }
  for (size_t index = 0; index < shards.size(); ++index) {
    shards[index].AddPlacement({follower_ids[index]});
  }
  return follower_ids;
}

template <typename Key>
int GetCount(const std::map<Key, int>& counts, Key key) {
  const auto found = counts.find(key);
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

std::string_view GetHost(const Node& node) {
  return std::string_view(node.address).substr(0, node.address.rfind(':'));
}

int GetMaxPlacementCount(const Snapshot& snapshot) {
  int count = kMinPlacementCount;
  for (const catalog::ColocationGroup& group : snapshot.catalog->data().groups()) {
    if (!group.is_dropped()) count = std::max(count, catalog::GetPlacementCount(group));
  }
  return count;
}

std::vector<NodeId> BuildRing(const Snapshot& snapshot) {
  std::map<std::string_view, std::map<std::string_view, std::vector<NodeId>>> racks_by_zone;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.membership == MEMBER) {
      racks_by_zone[node.zone][node.rack].push_back(node.id);
    }
  });
  std::map<std::string_view, std::vector<NodeId>> zones;
  for (auto& [zone, racks] : racks_by_zone) {
    for (auto& [rack, ids] : racks) ids = InterleaveMachines(snapshot, ids);
    zones[zone] = InterleaveLists(racks);
  }
  return InterleaveLists(zones);
}

std::vector<PlacementPolicy::Location> PlacementPolicy::IndexLocations(const Snapshot& snapshot) {
  std::vector<Location> locations(GetNodeIdLimit(snapshot));
  // A domain's index is the id of its first node.
  std::map<std::string_view, size_t> zones;
  std::map<Node::RackKey, size_t> racks;
  std::map<std::string_view, size_t> machines;
  snapshot.nodes.Visit([&](const Node& node) {
    const size_t id = node.id;
    const std::string_view host = GetHost(node);
    // A cluster on loopback addresses emulates one machine per worker.
    locations[id] = {zones.try_emplace(node.zone, id).first->second,
                     racks.try_emplace(node.GetRackKey(), id).first->second,
                     host.starts_with("127.") ? id : machines.try_emplace(host, id).first->second};
  });
  return locations;
}

PlacementPolicy::PlacementPolicy(const Snapshot& snapshot, const NodeConfig& config,
                                 std::set<NodeId> suspected_ids)
    : min_free_disk_bytes_(config.min_free_disk_bytes),
      suspected_ids_(std::move(suspected_ids)),
      ring_(BuildRing(snapshot)),
      locations_(IndexLocations(snapshot)),
      rack_worker_ids_(ListReceivingRacks(snapshot)),
      partner_ids_(locations_.size()) {
  for (NodeId id : ring_) {
    has_one_machine_ &= locations_[id].machine_index == locations_[ring_[0]].machine_index;
    min_overlap_ = std::min(min_overlap_, GetOverlap(id, ring_[0]));
  }
  const size_t count = ring_.size();
  const size_t side_width = (config.copyset_width + 1) / 2;
  for (size_t position = 0; position < count; ++position) {
    std::vector<NodeId>& partners = partner_ids_[ring_[position]];
    for (size_t step : {size_t{1}, count - 1}) {
      const size_t limit = partners.size() + side_width;
      for (size_t distance = 1; distance < count && partners.size() < limit; ++distance) {
        NodeId id = ring_[(position + distance * step) % count];
        if (GetOverlap(id, ring_[position]) == min_overlap_ && CanShareShard(id, ring_[position]) &&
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
      loads[placement.node_id].active_bytes +=
          static_cast<int64_t>(snapshot.GetShardSize(shard.id));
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
  return IsUsable(snapshot, node_id) && HasFreeBytes(snapshot, node_id, size_bytes);
}

bool PlacementPolicy::HasFreeBytes(const Snapshot& snapshot, NodeId node_id,
                                   uint64_t size_bytes) const {
  const Observations::FreeDisk* disk = snapshot.observations.free_disk.Find(node_id);
  return disk == nullptr || disk->free_bytes >= min_free_disk_bytes_ + size_bytes;
}

bool PlacementPolicy::CanStoreLog(const Snapshot& snapshot, NodeId node_id) const {
  const Node& node = *snapshot.FindNode(node_id);
  return node.role == NodeRole::kWorker && node.membership != REMOVED && node.is_up &&
         !node.is_stopping && HasFreeBytes(snapshot, node_id, 0);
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

bool PlacementPolicy::CanShareShard(NodeId left, NodeId right) const {
  return left != right &&
         (has_one_machine_ || locations_[left].machine_index != locations_[right].machine_index);
}

bool PlacementPolicy::CanShareShard(NodeId id, const Members& peers) const {
  return std::ranges::all_of(peers.placements(),
                             [&](const Member& peer) { return CanShareShard(id, peer.node_id); });
}

Status PlacementPolicy::CheckRemainingMachines(const Snapshot& snapshot, NodeId node_id) const {
  std::vector<NodeId> ids = ring_;
  std::erase(ids, node_id);
  std::set<size_t> machine_indexes;
  for (const NodeId id : ids) machine_indexes.insert(locations_[id].machine_index);
  const int64_t machine_count = std::ssize(machine_indexes);
  const int placement_count = GetMaxPlacementCount(snapshot);
  // On a single machine, placements may share it.
  if (machine_count <= 1 || machine_count >= placement_count || std::ssize(ids) < placement_count)
    return {};
  return MakeError(sqlstate::kInsufficientResources,
                   "cannot drain {}: each shard needs {} machines, and the other workers are on {}",
                   snapshot.GetNodeName(node_id), placement_count, machine_count);
}

int PlacementPolicy::GetOverlap(NodeId id, const Members& peers) const {
  int overlap = 0;
  for (const Member& peer : peers.placements()) overlap += GetOverlap(id, peer.node_id);
  return overlap;
}

std::vector<NodeId> PlacementPolicy::ListReceivingRacks(const Snapshot& snapshot) const {
  std::vector<NodeId> ids;
  std::set<size_t> rack_indexes;
  for (NodeId id : ring_) {
    if (CanReceive(snapshot, id, 0) && rack_indexes.insert(locations_[id].rack_index).second) {
      ids.push_back(id);
    }
  }
  return ids;
}

bool PlacementPolicy::HasLowerOverlap(const std::vector<NodeId>& rack_worker_ids,
                                      const Members& peers, int overlap) const {
  return overlap > min_overlap_ * std::ssize(peers.placements()) &&
         std::ranges::any_of(rack_worker_ids,
                             [&](NodeId id) { return GetOverlap(id, peers) < overlap; });
}

NodeId PlacementPolicy::ChooseReplacedPlacement(const Shard& shard,
                                                std::span<const Member> candidates,
                                                NodeId target_id) const {
  const auto compute_rank = [&](const Member& candidate) {
    const Members peers = shard.members.ListPeers(candidate.node_id);
    const int removed_overlap = GetOverlap(candidate.node_id, peers);
    if (target_id == 0) return std::pair(CanShareShard(candidate.node_id, peers), -removed_overlap);
    return std::pair(!CanShareShard(target_id, peers),
                     GetOverlap(target_id, peers) - removed_overlap);
  };
  return std::ranges::min_element(candidates.rbegin(), candidates.rend(), {}, compute_rank)
      ->node_id;
}

std::vector<NodeId> PlacementPolicy::ListFollowerChoices(const Snapshot& snapshot,
                                                         const Members& peers) const {
  const std::vector<NodeId>& partner_ids = partner_ids_[peers.leader().node_id];
  std::vector<NodeId> common_partner_ids = partner_ids;
  for (const Member& follower : peers.followers()) {
    std::erase_if(common_partner_ids, [&](NodeId id) {
      return std::ranges::count(partner_ids_[follower.node_id], id) == 0;
    });
  }
  std::vector<NodeId> choices;
  int best_overlap = INT32_MAX;
  for (const auto* ids : {&std::as_const(common_partner_ids), &partner_ids, &ring_}) {
    for (NodeId id : *ids) {
      const int overlap = GetOverlap(id, peers);
      if (overlap > best_overlap || !CanShareShard(id, peers) || !CanReceive(snapshot, id, 0)) {
        continue;
      }
      if (!choices.empty() && overlap < GetOverlap(choices[0], peers)) choices.clear();
      choices.push_back(id);
      best_overlap = overlap;
    }
    if (choices.empty()) continue;
    const int overlap = GetOverlap(choices[0], peers);
    if (!HasLowerOverlap(rack_worker_ids_, peers, overlap)) break;
    best_overlap = overlap - 1;  // A later list must be better.
  }
  return choices;
}

Result<GroupPlacement> PlacementPolicy::PlaceGroup(const Snapshot& snapshot, ColocationId id,
                                                   uint32_t shard_count,
                                                   int placement_count) const {
  std::vector<NodeId> usable_ids = ring_;
  std::erase_if(usable_ids, [&](NodeId node_id) { return !CanReceive(snapshot, node_id, 0); });
  if (usable_ids.empty()) {
    return MakeError(sqlstate::kInsufficientResources,
                     "no worker can receive shards: none is up, undrained and has "
                     "min_free_disk_bytes ({}) free",
                     min_free_disk_bytes_);
  }
  // The workers that lead least get the remainder of an uneven division.
  const WorkerLoads loads = ComputeLoads(snapshot);
  std::stable_sort(usable_ids.begin(), usable_ids.end(), [&](NodeId left, NodeId right) {
    return loads[left].leader_count < loads[right].leader_count;
  });
  GroupPlacement placement;
  placement.set_colocation_id(id);
  std::vector<Members> shards;
  shards.reserve(shard_count);
  for (uint32_t i = 0; i < shard_count; ++i) {
    shards.push_back({Member{usable_ids[i % usable_ids.size()]}});
    placement.add_leader_node_ids(shards.back().leader().node_id);
  }
  for (int peer_count = 1; peer_count < placement_count; ++peer_count) {
    std::map<std::pair<NodeId, NodeId>, std::vector<NodeId>> choices_by_peers;
    std::vector<const std::vector<NodeId>*> choices;
    for (const Members& peers : shards) {
      const auto [entry, is_new] =
          choices_by_peers.try_emplace({peers.leader().node_id, peers.successor().node_id});
      if (is_new) entry->second = ListFollowerChoices(snapshot, peers);
      choices.push_back(&entry->second);
    }
    auto& output = peer_count == 1 ? *placement.mutable_follower_node_ids()
                                   : *placement.mutable_second_follower_node_ids();
    for (NodeId follower_id : AddFollowers(snapshot, choices, shards)) output.Add(follower_id);
  }
  return placement;
}

Status CheckPlacementCounts(const Snapshot& snapshot,
                            const google::protobuf::RepeatedPtrField<GroupPlacement>& new_groups,
                            int64_t max_placement_count) {
  WorkerLoads loads = PlacementPolicy::ComputeLoads(snapshot);
  for (const GroupPlacement& group : new_groups) {
    for (const auto* node_ids : {&group.leader_node_ids(), &group.follower_node_ids(),
                                 &group.second_follower_node_ids()}) {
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

bool PlacementPolicy::IsValidTarget(const Snapshot& snapshot, const WorkerLoads& loads,
                                    const TargetQuery& query, NodeId id) const {
  if (loads[id].placement_count > query.max_placement_count || query.shard.IsActiveOn(id)) {
    return false;
  }
  const Members peers = query.shard.members.ListPeers(query.leaving_id);
  const int overlap = GetOverlap(id, peers);
  if (overlap > query.max_overlap || !CanShareShard(id, peers)) return false;
  uint64_t size_bytes = snapshot.GetShardSize(query.shard.id) + loads[id].incoming_bytes;
  if (query.leaving_id == 0 && peers.HasFollower() && min_overlap_ == 0 && overlap > 0) {
    size_bytes += (size_bytes + loads[id].active_bytes) / kGrowthDivisor;
  }
  return query.ignores_suspicion ? HasRoom(snapshot, id, size_bytes)
                                 : CanReceive(snapshot, id, size_bytes);
}

NodeId PlacementPolicy::ChooseTarget(const Snapshot& snapshot, const WorkerLoads& loads,
                                     const TargetQuery& query) const {
  const Members peers = query.shard.members.ListPeers(query.leaving_id);
  NodeId best_id = 0;
  std::map<size_t, int> rack_failure_counts;
  const TargetFailures no_failures;
  const TargetFailures& failures = query.failures != nullptr ? *query.failures : no_failures;
  for (const auto& [id, count] : failures) rack_failure_counts[locations_[id].rack_index] += count;
  std::tuple<int, int, int, int64_t, int64_t, int64_t, int64_t> best_rank;
  // Returns whether the search may end.
  auto consider = [&](const std::vector<NodeId>& ids) {
    for (size_t k = 0; k < ids.size(); ++k) {
      NodeId id = ids[(query.shard.id + k) % ids.size()];  // Breaks ties differently per shard.
      const int failure_count = GetCount(failures, id);
      if (failure_count > query.max_failure_count || !IsValidTarget(snapshot, loads, query, id))
        continue;
      const int64_t incoming_count = query.leaving_id == 0 ? loads[id].incoming_count : 0;
      std::tuple rank{failure_count + int{id == query.excluded_id},
                      GetOverlap(id, peers),
                      GetCount(rack_failure_counts, locations_[id].rack_index),
                      incoming_count / kMaxIncomingCountDifference,
                      loads[id].placement_count,
                      query.sharing == nullptr ? 0 : query.sharing->GetCost(id, peers),
                      loads[id].incoming_bytes};
      if (best_id == 0 || rank < best_rank) std::tie(best_id, best_rank) = std::tie(id, rank);
    }
    return best_id != 0 && std::get<0>(best_rank) == 0 && std::get<2>(best_rank) == 0 &&
           !HasLowerOverlap(rack_worker_ids_, peers, GetOverlap(best_id, peers));
  };
  if (std::ranges::none_of(peers.placements(), [&](const Member& peer) {
        return consider(partner_ids_[peer.node_id]);
      })) {
    consider(ring_);
  }
  return best_id;
}

}  // namespace kintsugi::metadata
