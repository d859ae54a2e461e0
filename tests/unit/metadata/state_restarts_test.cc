#include <gtest/gtest.h>

#include "io/system_event_loop.h"
#include "metadata/session_keeper.h"
#include "rpc/members.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

constexpr uint64_t kRestartPosition = 10;

// One shard, whose two workers have restarted at kRestartPosition.
class RestartTest : public StateFixture {
 protected:
  RestartTest() {
    AddWorkers(2, 2);
    CreateParcelSchema(1);
    shard_id_ = state().FindGroup(kGroupId)->shard_map.ListShardIds()[0];
    leader_id_ = GetShard(shard_id_).leader().node_id;
    follower_id_ = GetShard(shard_id_).members.successor().node_id;
    RestartWorker(leader_id_);
    RestartWorker(follower_id_);
  }

  void RestartWorker(NodeId id) {
    const Node node = *state().FindNode(id);
    RegisterWorker(node.name, node.rack, node.disk_id, kRestartPosition);
  }

  void ResumeShard() {
    Command command;
    WorkerEvent& event = *command.mutable_worker_event();
    event.set_node_id(leader_id_);
    event.set_incarnation(2);
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(shard_id_);
    proposal.set_expected_epoch(GetShard(shard_id_).epoch);
    rpc::EncodeMembers({Member{leader_id_, 2}, Member{follower_id_, 2}},
                       *proposal.mutable_members());
    Apply(command);
    ASSERT_EQ(GetShard(shard_id_).leader().incarnation, 2);
  }

  void ReportPosition(NodeId coordinator_id, NodeId worker_id, uint64_t position,
                      Incarnation incarnation = 1) {
    Command command;
    command.mutable_position_report()->set_coordinator_id(coordinator_id);
    SeenPosition& seen = *command.mutable_position_report()->add_positions();
    seen.set_node_id(worker_id);
    seen.set_incarnation(incarnation);
    seen.set_position(position);
    Apply(command);
  }

  ShardId shard_id_ = 0;
  NodeId leader_id_ = 0;
  NodeId follower_id_ = 0;
};

TEST_F(RestartTest, ASeenPositionDeactivatesAnOldDiskBeforeTheShardResumes) {
  ReportPosition(1, leader_id_, kRestartPosition);
  EXPECT_EQ(GetShard(shard_id_).GetActiveCount(), 2);
  ReportPosition(1, leader_id_, kRestartPosition + 1);
  EXPECT_FALSE(GetShard(shard_id_).IsActiveOn(leader_id_));
  EXPECT_FALSE(GetShard(shard_id_).IsDistrusted());
  ReportPosition(2, follower_id_, kRestartPosition + 1);
  EXPECT_TRUE(GetShard(shard_id_).IsDistrusted());
}

TEST_F(RestartTest, AResumedShardStopsOnlyIfAllItsDisksWereRolledBack) {
  ResumeShard();
  ReportPosition(3, leader_id_, kRestartPosition + 1);
  EXPECT_EQ(GetShard(shard_id_).GetActiveCount(), 2);
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(state())).ok());
  ReportPosition(3, follower_id_, kRestartPosition + 1);
  EXPECT_TRUE(GetShard(shard_id_).IsDistrusted());
}

TEST_F(RestartTest, AnotherReportDoesNotUndoAnAcceptedLoss) {
  ResumeShard();
  for (const NodeId id : {leader_id_, follower_id_}) ReportPosition(3, id, kRestartPosition + 1);
  Command command;
  command.mutable_loss_acceptance()->set_shard_id(shard_id_);
  command.mutable_loss_acceptance()->set_node_id(leader_id_);
  command.mutable_loss_acceptance()->set_expected_epoch(GetShard(shard_id_).epoch);
  ASSERT_EQ(Run(command).message(), "");
  for (const NodeId id : {leader_id_, follower_id_}) ReportPosition(2, id, kRestartPosition + 2);
  EXPECT_FALSE(GetShard(shard_id_).IsDistrusted());
}

TEST_F(RestartTest, AnAbsentCoordinatorRetainsOneProcessOfEachWorker) {
  Command command;
  command.mutable_session_expiry()->set_session_id(state().FindNode(3)->incarnation);
  Apply(command);
  for (uint64_t incarnation = 1; incarnation < 10; ++incarnation) {
    for (const NodeId id : {1, 2}) ReportPosition(id, leader_id_, 0, incarnation);
    RestartWorker(leader_id_);
  }
  EXPECT_EQ(state().FindNode(leader_id_)->ended_processes.size(), 2);
  EXPECT_NE(state().FindNode(leader_id_)->FindEndedProcess(1), nullptr);
}

TEST_F(RestartTest, AReturningCoordinatorHasNoLeaseBeforeItsReportIsApplied) {
  Command expiry;
  expiry.mutable_session_expiry()->set_session_id(state().FindNode(3)->incarnation);
  Apply(expiry);
  ResumeShard();
  config_.name = "c3";
  config_.coordinators = {{"c3", "c3:7440"}};
  SharedState shared_state;
  SharedState::LoopState& sql_loop = shared_state.loops.emplace_back();
  for (const NodeId id : {leader_id_, follower_id_}) {
    sql_loop.positions.Record(id, 1, kRestartPosition + 1);
  }
  const auto loop = SystemEventLoop::Create();
  AdminPassword password{.make_verifier = [](uint64_t) { return std::string(); }};
  std::vector<CommandBatch> batches;
  SessionKeeper keeper(*loop, config_, state(), shared_state, password,
                       [&](CommandBatch batch) { batches.push_back(std::move(batch)); });
  const auto apply_batches = [&] {
    for (const CommandBatch& batch : std::exchange(batches, {})) {
      machine_.Apply(state().index + 1, batch);
    }
    keeper.OnApplied({}, /*was_restored=*/false);
  };
  apply_batches();
  apply_batches();
  EXPECT_NE(keeper.session_id(), 0);
  EXPECT_EQ(keeper.lease_expiry_us(), 0);

  keeper.OnAppliedByLoops(sql_loop.applied_index = state().index);
  apply_batches();
  EXPECT_NE(keeper.lease_expiry_us(), 0);
  EXPECT_TRUE(GetShard(shard_id_).IsDistrusted());
}

}  // namespace
}  // namespace kintsugi::metadata
