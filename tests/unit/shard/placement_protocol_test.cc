#include "shard/placement_protocol.h"

#include <gtest/gtest.h>

#include "rpc/members.h"

namespace kintsugi::shard {
namespace {

using Input = PlacementProtocol::Input;
using Role = PlacementProtocol::Role;
using Placements = std::pair<NodeId, NodeId>;

constexpr NodeId kLeaderId = 32;
constexpr NodeId kFollowerId = 33;
constexpr Placements kNoProposal{0, 0};

// Both workers have incarnation 1 in it.
rpc::ShardConfig MakeConfig(Epoch epoch = 5, NodeId leader_id = kLeaderId,
                            NodeId follower_id = kFollowerId) {
  rpc::ShardConfig config;
  config.set_epoch(epoch);
  rpc::EncodeMembers({{leader_id, 1}, {follower_id, 1}}, *config.mutable_members());
  return config;
}

PlacementProtocol MakeProtocol(NodeId node_id, Incarnation incarnation = 1,
                               const rpc::ShardConfig& config = MakeConfig()) {
  PlacementProtocol protocol(node_id, incarnation);
  protocol.Configure(config);
  return protocol;
}

// Returns the proposed leader and follower.
Placements StepForProposal(PlacementProtocol& protocol, const Input& input = {}) {
  const rpc::ShardProposal proposal = protocol.Step(input).proposal.value_or(rpc::ShardProposal());
  const Members members = rpc::GetProposedMembers(proposal);
  return {members.leader().node_id, members.successor().node_id};
}

rpc::PlacementReport StepForReport(PlacementProtocol& protocol, const Input& input) {
  return protocol.Step(input).report.value_or(rpc::PlacementReport());
}

// Restarts both workers, and returns the only proposal that follows their reports.
Placements Reconcile(const Input& leader_input, const Input& follower_input) {
  PlacementProtocol leader = MakeProtocol(kLeaderId, 2);
  PlacementProtocol follower = MakeProtocol(kFollowerId, 2);
  const rpc::PlacementReport follower_report = StepForReport(follower, follower_input);
  follower.HandleReport(kLeaderId, StepForReport(leader, leader_input));
  leader.HandleReport(kFollowerId, follower_report);
  const Placements by_leader = StepForProposal(leader, leader_input);
  const Placements by_follower = StepForProposal(follower, follower_input);
  EXPECT_EQ(std::min(by_leader, by_follower), kNoProposal);
  return std::max(by_leader, by_follower);
}

TEST(PlacementProtocolTest, FollowerSealsWhenItProposesToTakeOver) {
  PlacementProtocol follower = MakeProtocol(kFollowerId);
  follower.HandleLeaderFailure(99, "reset");
  EXPECT_EQ(StepForProposal(follower), kNoProposal);
  EXPECT_EQ(follower.GetRole(), Role::kFollower);
  follower.HandleLeaderFailure(kLeaderId, "reset");
  EXPECT_EQ(StepForProposal(follower), Placements(kFollowerId, 0));
  EXPECT_EQ(follower.GetRole(), Role::kNone);
  EXPECT_EQ(StepForProposal(follower), kNoProposal);
}

TEST(PlacementProtocolTest, DivergedPlacementStopsTheShardInsteadOfReportingAFault) {
  const Input diverged = {.is_faulty = true, .has_diverged = true};
  for (const rpc::ShardConfig& config : {MakeConfig(), MakeConfig(5, kLeaderId, 0)}) {
    PlacementProtocol placement = MakeProtocol(kFollowerId, 1, config);
    const PlacementProtocol::Output output = placement.Step(diverged);
    EXPECT_FALSE(output.report);
    EXPECT_TRUE(output.proposal && output.proposal->is_diverged());
    EXPECT_FALSE(placement.Step(diverged).proposal);
  }
  EXPECT_FALSE(MakeProtocol(kLeaderId, 1, MakeConfig(5, kLeaderId, 0)).Step(diverged).proposal);
}

TEST(PlacementProtocolTest, SuspicionDefersTheTakeoverWhileTransactionsAreOpen) {
  PlacementProtocol follower = MakeProtocol(kFollowerId);
  follower.HandleLeaderFailure(kLeaderId, "suspected", Evidence::kSuspicion);
  EXPECT_EQ(StepForProposal(follower, {.has_leader_transactions = true}), kNoProposal);
  PlacementProtocol recovered = follower;
  PlacementProtocol confirmed = follower;
  EXPECT_EQ(StepForProposal(follower), Placements(kFollowerId, 0));
  recovered.HandleLeaderRecovery();
  EXPECT_EQ(StepForProposal(recovered), kNoProposal);
  confirmed.HandleLeaderFailure(kLeaderId, "reset");
  confirmed.HandleLeaderRecovery();
  EXPECT_EQ(StepForProposal(confirmed, {.has_leader_transactions = true}),
            Placements(kFollowerId, 0));
}

TEST(PlacementProtocolTest, SealLastsUntilTheEpochChanges) {
  PlacementProtocol follower = MakeProtocol(kFollowerId);
  follower.HandleLeaderFailure(kLeaderId, "reset");
  follower.Step({});
  follower.Configure(MakeConfig(5));
  EXPECT_EQ(follower.GetRole(), Role::kNone);
  follower.Configure(MakeConfig(6));
  EXPECT_EQ(StepForProposal(follower), kNoProposal);
  EXPECT_EQ(follower.GetRole(), Role::kFollower);
}

TEST(PlacementProtocolTest, LeaderRemovesAFailedFollowerAndThenCannotSwap) {
  PlacementProtocol leader = MakeProtocol(kLeaderId);
  EXPECT_TRUE(leader.MaySwap());
  EXPECT_EQ(StepForProposal(leader, {.peers = {{{.stream_failure = "silent"}}}}),
            Placements(kLeaderId, 0));
  EXPECT_EQ(leader.GetRole(), Role::kLeader);
  EXPECT_FALSE(leader.MaySwap());
}

TEST(PlacementProtocolTest, RestartedPlacementWaitsUntilItsPeerRemovesIt) {
  PlacementProtocol leader = MakeProtocol(kLeaderId, 2);
  EXPECT_EQ(leader.GetRole(), Role::kNone);
  EXPECT_EQ(StepForProposal(leader, {.now_us = INT32_MAX}), kNoProposal);
  PlacementProtocol follower = MakeProtocol(kFollowerId);
  EXPECT_EQ(StepForProposal(follower, {.peers = {{{.incarnation = 2}}}}),
            Placements(kFollowerId, 0));
}

TEST(PlacementProtocolTest, EqualLogsBothStayActive) {
  const Input input{.last_entry_epoch = 5, .last_lsn = 10};
  EXPECT_EQ(Reconcile(input, input), Placements(kLeaderId, kFollowerId));
}

TEST(PlacementProtocolTest, NewerLogLeadsByEpochAndThenLsn) {
  const Input input{.last_entry_epoch = 5, .last_lsn = 10};
  EXPECT_EQ(Reconcile(input, {.last_entry_epoch = 5, .last_lsn = 11}), Placements(kFollowerId, 0));
  EXPECT_EQ(Reconcile(input, {.last_entry_epoch = 4, .last_lsn = 11}), Placements(kLeaderId, 0));
}

TEST(PlacementProtocolTest, DamagedPlacementDoesNotOutrankItsPeer) {
  EXPECT_EQ(Reconcile({.last_lsn = 11, .is_faulty = true, .is_damaged = true}, {.last_lsn = 10}),
            Placements(kFollowerId, 0));
}

TEST(PlacementProtocolTest, RestartedPlacementReplacesAFaultyPeerOnlyWithItsWholeLog) {
  PlacementProtocol leader = MakeProtocol(kLeaderId);
  PlacementProtocol follower = MakeProtocol(kFollowerId, 2);
  follower.HandleReport(kLeaderId, StepForReport(leader, {.last_lsn = 10, .is_faulty = true}));
  EXPECT_EQ(StepForProposal(follower, {.last_lsn = 9}), kNoProposal);
  EXPECT_EQ(StepForProposal(follower, {.last_lsn = 10}), Placements(kFollowerId, 0));
}

TEST(PlacementProtocolTest, ReportsOnlyADurableLog) {
  PlacementProtocol leader = MakeProtocol(kLeaderId, 2);
  EXPECT_FALSE(leader.Step({.is_log_durable = false}).report);
  EXPECT_TRUE(leader.Step({}).report);
}

TEST(PlacementProtocolTest, IgnoresAReportOfAnotherEpoch) {
  PlacementProtocol leader = MakeProtocol(kLeaderId);
  PlacementProtocol follower = MakeProtocol(kFollowerId, 1, MakeConfig(4));
  leader.HandleReport(kFollowerId, StepForReport(follower, {.is_faulty = true}));
  EXPECT_EQ(StepForProposal(leader), kNoProposal);
}

TEST(PlacementProtocolTest, FaultyLeaderServesOnlyAloneAndWithoutAnUndecidedProposal) {
  EXPECT_FALSE(MakeProtocol(kLeaderId).MayServeDespiteFault());
  PlacementProtocol leader = MakeProtocol(kLeaderId, 1, MakeConfig(5, kLeaderId, 0));
  EXPECT_TRUE(leader.MayServeDespiteFault());
  leader.RecordProposal();
  EXPECT_FALSE(leader.MayServeDespiteFault());
}

TEST(PlacementProtocolTest, RestartedSolePlacementConfirmsItselfUnlessDistrusted) {
  rpc::ShardConfig config = MakeConfig(5, kLeaderId, 0);
  PlacementProtocol trusted = MakeProtocol(kLeaderId, 2, config);
  EXPECT_EQ(StepForProposal(trusted), Placements(kLeaderId, 0));
  config.set_is_distrusted(true);
  PlacementProtocol distrusted = MakeProtocol(kLeaderId, 2, config);
  EXPECT_EQ(StepForProposal(distrusted), kNoProposal);
}

constexpr NodeId kThirdId = 34;
using NodeIds = std::vector<NodeId>;

rpc::ShardConfig MakeListConfig(Epoch epoch = 5,
                                const NodeIds& node_ids = {kLeaderId, kFollowerId, kThirdId},
                                Incarnation incarnation = 1) {
  rpc::ShardConfig config;
  config.set_epoch(epoch);
  config.set_leader_epoch(epoch);
  Members members;
  for (const NodeId node_id : node_ids) members.AddPlacement({node_id, incarnation});
  rpc::EncodeMembers(members, *config.mutable_members());
  return config;
}

NodeIds StepForNodeIds(PlacementProtocol& protocol, const Input& input = {}) {
  const Members members =
      rpc::GetProposedMembers(protocol.Step(input).proposal.value_or(rpc::ShardProposal()));
  NodeIds node_ids;
  for (const Member& placement : members.placements()) node_ids.push_back(placement.node_id);
  return node_ids;
}

void DeliverReport(NodeId sender_id, Incarnation incarnation, const Input& input,
                   PlacementProtocol& receiver) {
  PlacementProtocol sender = MakeProtocol(sender_id, incarnation, receiver.config());
  receiver.HandleReport(sender_id, StepForReport(sender, input));
}

TEST(ThirdPlacementTest, TakeoverKeepsTheOtherFollowerUnlessItHasRestarted) {
  PlacementProtocol third = MakeProtocol(kThirdId, 1, MakeListConfig());
  const Input restart = {.peers = {{{}, {.incarnation = 2}}}};
  EXPECT_EQ(StepForNodeIds(third, restart), NodeIds());
  third.HandleLeaderFailure(kLeaderId, "reset");
  PlacementProtocol copy = third;
  EXPECT_EQ(StepForNodeIds(third), NodeIds({kThirdId, kFollowerId}));
  EXPECT_EQ(third.GetRole(), Role::kNone);
  EXPECT_EQ(StepForNodeIds(copy, restart), NodeIds({kThirdId}));
}

TEST(ThirdPlacementTest, LeaderKeepsAnEvictedFollowerIfTheOtherHasFailed) {
  rpc::ShardConfig config = MakeListConfig();
  config.set_evicted_node_id(kThirdId);
  PlacementProtocol leader = MakeProtocol(kLeaderId, 1, config);
  PlacementProtocol copy = leader;
  EXPECT_EQ(StepForNodeIds(leader), NodeIds({kLeaderId, kFollowerId}));
  EXPECT_EQ(StepForNodeIds(copy, {.peers = {{{.stream_failure = "silent"}}}}),
            NodeIds({kLeaderId, kThirdId}));
}

TEST(ThirdPlacementTest, OnlyASwapNeedsNoEpochMark) {
  const auto needs_mark = [](const rpc::ShardConfig& config) {
    PlacementProtocol follower = MakeProtocol(kFollowerId, 1, MakeListConfig());
    follower.Configure(config);
    return follower.NeedsEpochMark();
  };
  EXPECT_FALSE(needs_mark(MakeListConfig(6, {kFollowerId, kLeaderId, kThirdId})));
  EXPECT_TRUE(needs_mark(MakeListConfig(6, {kFollowerId, kThirdId})));
  EXPECT_TRUE(needs_mark(MakeListConfig(8, {kFollowerId, kLeaderId, kThirdId})));
}

TEST(ThirdPlacementTest, TwoRestartedPlacementsWaitForTheLogOfTheThird) {
  for (const Incarnation incarnation : {0, 1}) {
    PlacementProtocol follower = MakeProtocol(
        kFollowerId, 2, MakeListConfig(5, {kLeaderId, kFollowerId, kThirdId}, incarnation));
    EXPECT_EQ(StepForNodeIds(follower, {.last_lsn = 10}), NodeIds());
    DeliverReport(kThirdId, 2, {.is_faulty = true, .is_damaged = true}, follower);
    EXPECT_EQ(StepForNodeIds(follower, {.last_lsn = 10}), NodeIds());
    DeliverReport(kThirdId, 2, {.last_lsn = 10}, follower);
    EXPECT_EQ(StepForNodeIds(follower, {.last_lsn = 10}), NodeIds());
    DeliverReport(kLeaderId, 2, {.last_lsn = 9}, follower);
    EXPECT_EQ(StepForNodeIds(follower, {.last_lsn = 10}), NodeIds({kFollowerId, kThirdId}));
  }
}

TEST(ThirdPlacementTest, FaultyFollowerRemovesARestartedOneThatWaitsForIt) {
  PlacementProtocol follower = MakeProtocol(kFollowerId, 1, MakeListConfig());
  DeliverReport(kThirdId, 2, {.last_lsn = 10}, follower);
  EXPECT_EQ(StepForNodeIds(
                follower, {.last_lsn = 11, .is_faulty = true, .peers = {{{}, {.incarnation = 2}}}}),
            NodeIds({kLeaderId, kFollowerId}));
}

}  // namespace
}  // namespace kintsugi::shard
