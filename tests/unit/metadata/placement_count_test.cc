#include <set>

#include "metadata/voter_choice.h"
#include "metadata/witness_choice.h"
#include "rpc/members.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

class PlacementCountTest : public StateFixture {
 protected:
  // Returns the numbers of distinct zones and racks.
  std::pair<int, int> CountDomains(const Members& members) const {
    std::set<std::string_view> zones;
    std::set<Node::RackKey> racks;
    for (const Member& placement : members.placements()) {
      zones.insert(state().FindNode(placement.node_id)->zone);
      racks.insert(state().FindNode(placement.node_id)->GetRackKey());
    }
    return {zones.size(), racks.size()};
  }

  void ProposeMembers(ShardId id, const Members& members) {
    Command command;
    WorkerEvent& event = *command.mutable_worker_event();
    event.set_node_id(members.leader().node_id);
    event.set_incarnation(members.leader().incarnation);
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(id);
    proposal.set_expected_epoch(GetShard(id).epoch);
    rpc::EncodeMembers(members, *proposal.mutable_members());
    Apply(command);
  }

  void FailWorkers(const std::function<bool(const Node&)>& is_lost) {
    for (NodeId id : BuildRing(state())) {
      Command command;
      command.mutable_worker_event()->set_node_id(id);
      command.mutable_worker_event()->set_incarnation(1);
      command.mutable_worker_event()->set_is_up(!is_lost(*state().FindNode(id)));
      Apply(command);
    }
    for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
      Members survivors;
      for (const Member& placement : GetShard(id).members.placements()) {
        if (state().FindNode(placement.node_id)->is_up) survivors.AddPlacement(placement);
      }
      if (survivors != GetShard(id).members) ProposeMembers(id, survivors);
    }
  }

  void SetPlacementCount(int count) {
    Command command;
    command.mutable_placement_count_change()->set_colocation_id(kGroupId);
    command.mutable_placement_count_change()->set_placement_count(count);
    ASSERT_EQ(Run(command).message(), "");
  }
};

TEST_F(PlacementCountTest, ChangesTheCatalogOfACommittingMigrationToo) {
  AddWorkers(6, 3);
  CreateParcelSchema(4);
  Command command;
  SchemaChange& change = *command.mutable_schema_change();
  change.set_expected_catalog_version(state().catalog->version());
  *change.mutable_catalog() = state().catalog->data();
  catalog::SchemaJob& job = *change.mutable_catalog()->add_schema_jobs();
  job.set_id(1);
  job.mutable_commit()->set_catalog(state().catalog->data().SerializeAsString());
  ASSERT_EQ(Run(command).message(), "");

  SetPlacementCount(3);
  catalog::CatalogData successor;
  ASSERT_TRUE(successor.ParseFromString(state().catalog->data().schema_jobs(0).commit().catalog()));
  EXPECT_EQ(catalog::GetPlacementCount(*catalog::Catalog(successor).FindGroup(kGroupId)), 3);
}

struct ZoneTopology {
  int worker_count;
  int rack_count;
  int zone_count;
  uint32_t shard_count;
  int placement_count;
};

class ZoneTopologyTest : public PlacementCountTest,
                         public testing::WithParamInterface<ZoneTopology> {};

TEST_P(ZoneTopologyTest, SpreadsOverZonesAndThenRacksBeforeAndAfterTheLossOfARack) {
  const ZoneTopology topology = GetParam();
  AddWorkers(topology.worker_count, topology.rack_count, topology.zone_count);
  CreateParcelSchema(topology.shard_count, topology.placement_count);
  const std::pair expected_counts(std::min(topology.zone_count, topology.placement_count),
                                  topology.placement_count);
  std::map<NodeId, std::set<NodeId>> partners;
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    ASSERT_EQ(CountDomains(GetShard(id).members), expected_counts);
    for (const Member& left : GetShard(id).members.placements()) {
      for (const Member& right : GetShard(id).members.placements()) {
        if (left != right) partners[left.node_id].insert(right.node_id);
      }
    }
  }
  const double mean = 1.0 * topology.placement_count * topology.shard_count / topology.worker_count;
  WorkerLoads loads = PlacementPolicy::ComputeLoads(state());
  for (const auto& [id, ids] : partners) {
    ASSERT_LE(ids.size(), config_.copyset_width);
    ASSERT_NEAR(loads[id].placement_count, mean, 2);
  }

  FailWorkers([](const Node& node) { return node.zone == "z0" && node.rack == "r0"; });
  const PlacementPolicy policy(state(), config_);
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    if (GetShard(id).HasAllPlacements()) continue;
    const NodeId target_id = policy.ChooseTarget(state(), loads, {.shard = GetShard(id)});
    Members members = GetShard(id).members;
    members.AddPlacement({target_id});
    ASSERT_EQ(CountDomains(members), expected_counts);
    ++loads[target_id].placement_count;
  }
  // At worst, the other racks of its zone receive all.
  const double zone_rack_count = 1.0 * topology.rack_count / topology.zone_count;
  EXPECT_LE(std::ranges::max(loads, {}, &WorkerLoad::placement_count).placement_count,
            mean * zone_rack_count / (zone_rack_count - 1) * 1.02 + 2);
}

INSTANTIATE_TEST_SUITE_P(
    Topologies, ZoneTopologyTest,
    testing::Values(ZoneTopology{8, 4, 1, 32, 3}, ZoneTopology{12, 6, 3, 48, 2},
                    ZoneTopology{12, 6, 3, 48, 3}, ZoneTopology{12, 6, 2, 48, 3},
                    ZoneTopology{400, 20, 1, 64000, 3}, ZoneTopology{399, 21, 3, 64000, 3}));

TEST_F(PlacementCountTest, ThirdPlacementInAnOccupiedZoneLeavesRoomToGrow) {
  AddWorkers(6, 6, 3);
  CreateParcelSchema(1, 3);
  FailWorkers([](const Node& node) { return node.zone == "z0"; });
  machine_.observations().shard_sizes.Edit(2) = {2, 1000};
  const auto choose_target = [&](uint64_t free_bytes) {
    WorkerLoads loads = PlacementPolicy::ComputeLoads(state());
    for (NodeId id : BuildRing(state())) {
      machine_.observations().free_disk.Edit(id) = {id, config_.min_free_disk_bytes + free_bytes};
      loads[id].active_bytes = 7000;
    }
    return PlacementPolicy(state(), config_).ChooseTarget(state(), loads, {.shard = GetShard(2)});
  };
  EXPECT_NE(choose_target(3000), 0);
  EXPECT_EQ(choose_target(2999), 0);
  ProposeMembers(2, {GetShard(2).leader()});
  EXPECT_NE(choose_target(1000), 0);
}

TEST_F(PlacementCountTest, WitnessIsInTheThirdZone) {
  AddWorkers(12, 6, 3);
  CreateParcelSchema(24, 2);
  const PlacementPolicy policy(state(), config_);
  for (ShardId id : state().FindGroup(kGroupId)->shard_map.ListShardIds()) {
    Members members = GetShard(id).members;
    members.AddPlacement({ChooseWitness(state(), policy, GetShard(id), members.leader(),
                                        [](NodeId) { return true; })});
    EXPECT_EQ(CountDomains(members), std::pair(3, 3));
  }
}

TEST_F(PlacementCountTest, SuspectedWorkerIsTheLastChoiceForAWitness) {
  AddWorkers(4, 4);
  CreateParcelSchema(1, 2);
  const Shard& shard = GetShard(state().FindGroup(kGroupId)->shard_map.ListShardIds().front());
  std::vector<NodeId> ids = BuildRing(state());
  std::erase_if(ids, [&](NodeId id) { return shard.IsActiveOn(id); });
  const auto choose_witness = [&](std::set<NodeId> suspected_ids, NodeId responsive_id) {
    return ChooseWitness(state(), PlacementPolicy(state(), config_, std::move(suspected_ids)),
                         shard, shard.leader(), [&](NodeId id) { return id == responsive_id; });
  };
  EXPECT_EQ(choose_witness({ids[0]}, ids[0]), ids[1]);
  EXPECT_EQ(choose_witness({ids[0], ids[1]}, ids[0]), ids[0]);
  EXPECT_EQ(choose_witness({ids[0], ids[1]}, NodeId()), 0);
}

TEST_F(PlacementCountTest, ChangeSetsTheVoterCountAndSurvivesAnImage) {
  AddWorkers(4, 4);
  CreateParcelSchema(2);
  EXPECT_EQ(GetVoterCount(state()), 3);
  SetPlacementCount(3);
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(state())).ok());
  EXPECT_EQ(GetShard(3).placement_count, 3);
  EXPECT_FALSE(GetShard(3).HasAllPlacements());
  EXPECT_EQ(GetShard(kPlainShardId).placement_count, 2);
  EXPECT_EQ(GetVoterCount(state()), 5);
}

TEST_F(PlacementCountTest, LoweringEndsTheRepairOfAThirdPlacement) {
  AddWorkers(4, 4);
  CreateParcelSchema(1, 3);
  const NodeId lost_id = GetShard(2).members.successor().node_id;
  ProposeMembers(2, GetShard(2).members.ListPeers(lost_id));
  Command command;
  command.mutable_repair_request()->set_shard_id(2);
  command.mutable_repair_request()->set_expected_epoch(GetShard(2).epoch);
  command.mutable_repair_request()->set_target_node_id(lost_id);
  ASSERT_EQ(Run(command).message(), "");
  SetPlacementCount(2);
  EXPECT_EQ(GetShard(2).repair_id, 0);
  EXPECT_TRUE(state().ListInactiveNodeIds(GetShard(2)).empty());
}

TEST_F(PlacementCountTest, EvictionOfASurplusPlacementIsVoidAfterAFailure) {
  AddWorkers(4, 4);
  CreateParcelSchema(1, 3);
  SetPlacementCount(2);
  const Members members = GetShard(2).members;
  Command command;
  command.mutable_eviction()->set_shard_id(2);
  command.mutable_eviction()->set_node_id(members.followers()[0].node_id);
  command.mutable_eviction()->set_expected_epoch(GetShard(2).epoch);
  ProposeMembers(2, members.ListPeers(members.followers()[1].node_id));
  Apply(command);
  EXPECT_EQ(GetShard(2).evicted_node_id, 0);
}

}  // namespace
}  // namespace kintsugi::metadata
