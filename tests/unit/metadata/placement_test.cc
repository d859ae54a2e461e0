#include <cmath>
#include <numeric>
#include <random>
#include <set>

#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

struct Topology {
  int worker_count;
  int rack_count;
  uint32_t shard_count;
};

class PlacementTest : public StateFixture {};
class TopologyTest : public StateFixture, public testing::WithParamInterface<Topology> {};

TEST_P(TopologyTest, SpreadsEvenlyAcrossRacksWithinCopysets) {
  const Topology topology = GetParam();
  AddWorkers(topology.worker_count, topology.rack_count);
  CreateParcelSchema(topology.shard_count);
  std::map<NodeId, std::set<NodeId>> partners;
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    const Node& leader = *state().FindNode(GetShard(id).leader().node_id);
    const Node& follower = *state().FindNode(GetShard(id).members.successor().node_id);
    ASSERT_NE(leader.id, follower.id);
    ASSERT_TRUE(topology.rack_count == 1 || leader.rack != follower.rack);
    partners[leader.id].insert(follower.id);
    partners[follower.id].insert(leader.id);
  }
  const WorkerLoads loads = PlacementPolicy::ComputeLoads(state());
  const double mean = static_cast<double>(topology.shard_count) / topology.worker_count;
  for (const auto& [id, ids] : partners) {
    EXPECT_LE(ids.size(), config_.copyset_width);
    EXPECT_GE(ids.size(), std::min({2.0, mean, topology.worker_count - 1.0}));
    EXPECT_NEAR(loads[id].leader_count, mean, 1);
    EXPECT_NEAR(loads[id].placement_count, 2 * mean, 2);
  }
}

INSTANTIATE_TEST_SUITE_P(Topologies, TopologyTest,
                         testing::Values(Topology{2, 1, 8}, Topology{5, 1, 32}, Topology{6, 3, 24},
                                         Topology{6, 2, 48}, Topology{7, 3, 100},
                                         Topology{400, 20, 64000}, Topology{1000, 20, 64000}));

struct MachineTopology {
  int machine_count;
  int workers_per_machine;
  int rack_count;
  uint32_t shard_count;
};

class MachineTopologyTest : public StateFixture,
                            public testing::WithParamInterface<MachineTopology> {};

TEST_P(MachineTopologyTest, BoundsPartnerMachinesAndEvensOutTheSourcesOfEachRack) {
  const MachineTopology topology = GetParam();
  std::vector<int> worker_indexes(size_t{1} * topology.machine_count *
                                  topology.workers_per_machine);
  std::iota(worker_indexes.begin(), worker_indexes.end(), 0);
  std::shuffle(worker_indexes.begin(), worker_indexes.end(), std::mt19937(topology.shard_count));
  for (int index : worker_indexes) {
    const int machine = index % topology.machine_count;
    RegisterWorker(fmt::format("m{}/{}", machine, index),
                   fmt::format("r{}", machine % topology.rack_count));
  }
  CreateParcelSchema(topology.shard_count);

  std::map<std::string, std::set<std::string>> partner_machines;
  std::map<std::pair<NodeId, std::string>, int> copy_counts;  // By source and lost rack.
  size_t max_partner_count = 0;
  int max_copy_count = 0;
  auto add_placement = [&](const Node& node, const Node& peer) {
    partner_machines[node.address].insert(peer.address);
    max_partner_count = std::max(max_partner_count, partner_machines[node.address].size());
    max_copy_count = std::max(max_copy_count, ++copy_counts[{node.id, peer.rack}]);
  };
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    const Node& leader = *state().FindNode(GetShard(id).leader().node_id);
    const Node& follower = *state().FindNode(GetShard(id).members.successor().node_id);
    add_placement(leader, follower);
    add_placement(follower, leader);
  }
  const double mean_copy_count = 2.0 * topology.shard_count /
                                 static_cast<double>(worker_indexes.size()) /
                                 (topology.rack_count - 1);
  EXPECT_LE(max_partner_count, config_.copyset_width);
  EXPECT_LE(max_copy_count, std::ceil(mean_copy_count) + 1);
}

INSTANTIATE_TEST_SUITE_P(
    Topologies, MachineTopologyTest,
    testing::Values(MachineTopology{12, 2, 3, 300}, MachineTopology{24, 2, 3, 300},
                    MachineTopology{48, 2, 3, 300}, MachineTopology{40, 10, 20, 64000},
                    MachineTopology{100, 10, 20, 64000}, MachineTopology{400, 1, 20, 64000}));

TEST_F(PlacementTest, EachLeaderSpreadsItsShardsOverAllItsPartners) {
  AddWorkers(8, 2);
  CreateParcelSchema(256);
  std::map<std::pair<NodeId, NodeId>, int> counts;
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    ++counts[{GetShard(id).leader().node_id, GetShard(id).members.successor().node_id}];
  }
  for (const auto& [node_ids, count] : counts) EXPECT_NEAR(count, 8, 1);
}

TEST_F(PlacementTest, DrainNeedsAMachineForEachPlacement) {
  const NodeId sharing_id = RegisterWorker("m0/0", "r0");
  RegisterWorker("m0/1", "r0");
  RegisterWorker("m1/0", "r1");
  const NodeId sole_id = RegisterWorker("m2/0", "r2");
  CreateParcelSchema(4, /*placement_count=*/3);
  const PlacementPolicy policy(state(), config_);
  EXPECT_TRUE(policy.CheckRemainingMachines(state(), sharing_id).ok());
  EXPECT_TRUE(
      policy.CheckRemainingMachines(state(), sole_id).HasCode(sqlstate::kInsufficientResources));
}

TEST_F(PlacementTest, NewGroupsCountTowardAWorkersPlacementLimit) {
  AddWorkers(2, 2);
  CreateParcelSchema(4);
  const int64_t count =
      PlacementPolicy::ComputeLoads(state())[GetShard(2).leader().node_id].placement_count;
  google::protobuf::RepeatedPtrField<GroupPlacement> groups;
  *groups.Add() = *PlacementPolicy(state(), config_).PlaceGroup(state(), kGroupId + 1, 6);
  EXPECT_TRUE(CheckPlacementCounts(state(), groups, count + 6).ok());
  *groups.Add() = *PlacementPolicy(state(), config_).PlaceGroup(state(), kGroupId + 2, 1);
  EXPECT_TRUE(
      CheckPlacementCounts(state(), groups, count + 6).HasCode(sqlstate::kProgramLimitExceeded));
}

TEST_F(PlacementTest, SingleWorkerGetsOnePlacementAndNoWorkerIsAnError) {
  EXPECT_TRUE(PlacementPolicy(state(), config_)
                  .PlaceGroup(state(), kGroupId, 4)
                  .status()
                  .HasCode(sqlstate::kInsufficientResources));
  AddWorkers(1, 1);
  CreateParcelSchema(4);
  EXPECT_EQ(GetShard(2).GetActiveCount(), 1);
}

TEST_F(PlacementTest, TargetNeedsDiskSpaceAndSharesRackOnlyAsLastResort) {
  AddWorkers(4, 2);
  CreateParcelSchema(1);
  const Shard& shard = GetShard(2);
  PlacementPolicy policy(state(), config_);
  auto choose = [&](bool requires_other_rack) {
    return policy.ChooseTarget(state(), PlacementPolicy::ComputeLoads(state()),
                               {.shard = shard,
                                .leaving_id = shard.members.successor().node_id,
                                .max_overlap = requires_other_rack ? 1 : 2});
  };
  const std::string& source_rack = state().FindNode(shard.leader().node_id)->rack;
  const NodeId target_id = choose(false);
  EXPECT_NE(state().FindNode(target_id)->rack, source_rack);

  machine_.observations().shard_sizes.Edit(shard.id) = {shard.id, 1000};
  machine_.observations().free_disk.Edit(target_id) = {
      target_id, static_cast<uint64_t>(config_.min_free_disk_bytes) + 999};
  EXPECT_EQ(state().FindNode(choose(false))->rack, source_rack);
  EXPECT_EQ(choose(true), 0);
}

TEST_F(PlacementTest, TargetWithFewerIncomingBytesWinsATie) {
  AddWorkers(6, 2);
  CreateParcelSchema(1);
  const Shard& shard = GetShard(2);
  const PlacementPolicy policy(state(), config_);
  WorkerLoads loads = PlacementPolicy::ComputeLoads(state());
  auto choose = [&] {
    return policy.ChooseTarget(state(), loads,
                               {.shard = shard, .leaving_id = shard.members.successor().node_id});
  };
  const NodeId first_id = choose();
  loads[first_id].incoming_bytes = 1;
  EXPECT_NE(choose(), first_id);
}

TEST_F(PlacementTest, EmptyWorkerGetsOnlyAFewMoreRepairsThanTheOthers) {
  AddWorkers(6, 2);
  CreateParcelSchema(1);
  const Shard& shard = GetShard(2);
  const PlacementPolicy policy(state(), config_);
  WorkerLoads loads = PlacementPolicy::ComputeLoads(state());
  const NodeId empty_id = policy.ChooseTarget(state(), loads, {.shard = shard});
  for (const NodeId id : policy.worker_ids()) loads[id].placement_count = id == empty_id ? 0 : 320;
  for (int count = 0; count < 100; ++count) {
    WorkerLoad& load = loads[policy.ChooseTarget(state(), loads, {.shard = shard})];
    ++load.placement_count;
    ++load.incoming_count;
  }
  EXPECT_GE(loads[empty_id].incoming_count, 50);
  EXPECT_LE(loads[empty_id].incoming_count, 58);
}

TEST_F(PlacementTest, PlacementsShareAMachineOnlyIfThereIsNoOther) {
  const NodeId first_id = RegisterWorker("m1/a", "r1");
  const NodeId second_id = RegisterWorker("m1/b", "r2");
  EXPECT_TRUE(PlacementPolicy(state(), config_).CanShareShard(first_id, second_id));

  const NodeId remote_id = RegisterWorker("m2/a", "r1");
  CreateParcelSchema(12);
  const PlacementPolicy policy(state(), config_);
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    const Shard& shard = GetShard(id);
    EXPECT_EQ(shard.GetActiveCount(), 2);
    EXPECT_TRUE(shard.IsActiveOn(remote_id));
    EXPECT_EQ(policy.ChooseTarget(state(), PlacementPolicy::ComputeLoads(state()),
                                  {.shard = shard, .leaving_id = remote_id}),
              0);
  }
}

}  // namespace
}  // namespace kintsugi::metadata
