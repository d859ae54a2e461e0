#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/split_plan.h"
#include "metadata/splits.h"
#include "rpc/members.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

using ::testing::ElementsAre;

constexpr LockId kLockId = 7;
constexpr ShardId kParentId = 2;
constexpr ShardId kFirstChildId = 3;

// One shard, whose split into two has started.
class SplitTest : public StateFixture {
 protected:
  SplitTest() {
    AddWorkers(2, 2);
    CreateParcelSchema(1);
    Command command;
    command.mutable_lock_request()->set_lock_id(kLockId);
    Run(command);
    command.mutable_split_request()->set_lock_id(kLockId);
    SplitRequest::Split& split = *command.mutable_split_request()->add_splits();
    split.set_shard_id(kParentId);
    split.add_boundaries(100);
    EXPECT_EQ(Run(command).message(), "");
  }

  // Proposes the same members in `shard_id`'s current epoch.
  Command MakeProposal(ShardId shard_id, bool completes_split) {
    const Shard& shard = GetShard(shard_id);
    Command command;
    WorkerEvent& event = *command.mutable_worker_event();
    event.set_node_id(shard.leader().node_id);
    event.set_incarnation(shard.leader().incarnation);
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(shard_id);
    proposal.set_expected_epoch(shard.epoch);
    rpc::EncodeMembers(shard.members, *proposal.mutable_members());
    if (completes_split) proposal.mutable_split_outcome()->set_first_child_shard_id(kFirstChildId);
    return command;
  }

  void RestoreImage() { ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(state())).ok()); }
  std::vector<ShardId> ListShards() const {
    return ListGroupShards(state(), *state().FindGroup(kGroupId));
  }
};

TEST_F(SplitTest, ImageKeepsEachStage) {
  RestoreImage();
  EXPECT_EQ(GetShard(kFirstChildId).split_parent_id, kParentId);
  Apply(MakeProposal(kParentId, /*completes_split=*/true));
  RestoreImage();
  EXPECT_EQ(GetShard(kParentId).split_role, SplitRole::kRetired);
  EXPECT_EQ(state().FindGroup(kGroupId)->shard_map.GetShardIdForHash(100), ShardId(4));
  EXPECT_EQ(state().catalog->FindGroup(kGroupId)->shard_count(), 2U);
  Command command;
  command.mutable_shard_erasure()->add_shard_ids(kParentId);
  command.mutable_shard_erasure()->add_shard_ids(kFirstChildId);
  Run(command);
  EXPECT_THAT(ListShards(), ElementsAre(ShardId(3), ShardId(4)));
}

TEST_F(SplitTest, PendingCommitGetsTheNewShardCount) {
  State pending_state = state();
  catalog::CatalogData data = pending_state.catalog->data();
  const std::string stored_catalog = data.SerializeAsString();
  data.add_schema_jobs()->mutable_commit()->set_catalog(stored_catalog);
  pending_state.catalog = std::make_shared<const catalog::Catalog>(data);
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(pending_state)).ok());
  Apply(MakeProposal(kParentId, /*completes_split=*/true));
  ASSERT_TRUE(data.ParseFromString(state().catalog->data().schema_jobs(0).commit().catalog()));
  EXPECT_EQ(catalog::Catalog(data).FindGroup(kGroupId)->shard_count(), 2U);
}

TEST_F(SplitTest, DisputeAbandonsItAndPreventsAnother) {
  const Command completion = MakeProposal(kParentId, /*completes_split=*/true);
  Command command;
  command.mutable_placement_verdict()->set_shard_id(kParentId);
  Apply(command);
  Apply(completion);
  EXPECT_THAT(ListShards(), ElementsAre(kParentId));
  EXPECT_EQ(state().splits.Find(kParentId)->sqlstate, sqlstate::kObjectNotInPrerequisiteState);
  EXPECT_TRUE(CheckShardMaySplit(state(), GetShard(kParentId))
                  .HasCode(sqlstate::kObjectNotInPrerequisiteState));
  command.mutable_placement_verdict()->set_epoch(GetShard(kParentId).epoch);
  command.mutable_placement_verdict()->set_is_consistent(true);
  Apply(command);
  EXPECT_TRUE(CheckShardMaySplit(state(), GetShard(kParentId)).ok());
}

TEST_F(SplitTest, ShardIsUnverifiedWhileAnyPlacementReportsIt) {
  State reported = state();
  const Shard& shard = GetShard(kParentId);
  EXPECT_TRUE(CheckShardIsVerified(reported, shard).ok());
  reported.observations.faults.Edit(shard.members.successor().node_id)
      .add_unverified_shard_ids(kParentId);
  EXPECT_TRUE(
      CheckShardIsVerified(reported, shard).HasCode(sqlstate::kObjectNotInPrerequisiteState));
}

TEST_F(SplitTest, NewEpochOfChildVoidsCompletionAndResumesParent) {
  const Command completion = MakeProposal(kParentId, /*completes_split=*/true);
  const Epoch epoch = GetShard(kParentId).epoch;
  Apply(MakeProposal(kFirstChildId, /*completes_split=*/false));
  Apply(completion);
  EXPECT_THAT(ListShards(), ElementsAre(kParentId));
  EXPECT_EQ(state().FindShard(kFirstChildId), nullptr);
  EXPECT_GT(GetShard(kParentId).epoch, epoch);
}

TEST_F(SplitTest, ReleaseOfItsLockLeavesNothing) {
  RestoreImage();
  Command command;
  command.set_released_lock_id(kLockId);
  Run(command);
  EXPECT_THAT(ListShards(), ElementsAre(kParentId));
  EXPECT_EQ(state().splits.size(), 0U);
}

TEST(SplitPlanTest, ReachesTheShardCountWithNearlyEqualRanges) {
  for (const uint32_t shard_count : {4, 7, 96, 101, 1000}) {
    ShardMap map(1, 3);
    ShardId next_id = 4;
    while (map.shard_count() < shard_count) {
      for (const PlannedSplit& split : PlanSplits(map, shard_count)) {
        ASSERT_LT(split.boundaries.size(), kMaxSplitChildCount);
        map = map.SplitShard(split.shard_id, split.boundaries, next_id);
        next_id = next_id + split.boundaries.size() + 1;
      }
    }
    ASSERT_EQ(map.shard_count(), shard_count);
    for (uint32_t index = 0; index < shard_count; ++index) {
      EXPECT_LT(map.GetRange(index).last - map.GetRange(index).first, UINT64_MAX / shard_count * 2);
    }
  }
}

}  // namespace
}  // namespace kintsugi::metadata
