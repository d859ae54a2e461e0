#include <gmock/gmock.h>

#include "metadata/client.h"
#include "rpc/members.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

using Stage = Repair::Stage;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr ShardId kShardId = 2;

class StateMachineTest : public StateFixture {
 protected:
  StateMachineTest() {
    AddWorkers(6, 3);
    CreateParcelSchema(12);
    leader_id_ = GetShard(kShardId).leader().node_id;
    follower_id_ = GetShard(kShardId).members.successor().node_id;
  }

  // Returns whether the epoch rose.
  bool Propose(ShardId shard_id, NodeId proposer_id, NodeId leader_id, NodeId follower_id,
               int epoch_offset = 0, int incarnation_offset = 0) {
    const Shard shard = GetShard(shard_id);
    Command command;
    WorkerEvent& event = *command.mutable_worker_event();
    event.set_node_id(proposer_id);
    event.set_incarnation(state().FindNode(proposer_id)->incarnation + incarnation_offset);
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(shard_id);
    proposal.set_expected_epoch(shard.epoch + epoch_offset);
    rpc::EncodeMembers({{leader_id, state().FindNode(leader_id)->incarnation}, {follower_id, 0}},
                       *proposal.mutable_members());
    proposal.set_repair_id(shard.repair_id);
    Apply(command);
    return GetShard(shard_id).epoch > shard.epoch;
  }

  // Proposes that `leader_id` has the only active placement.
  bool ProposeWitness(NodeId leader_id, NodeId witness_id) {
    const Epoch epoch = GetShard(kShardId).epoch;
    Members members = {Member{leader_id, state().FindNode(leader_id)->incarnation}};
    members.set_witness({{witness_id, 1}, /*appointment_epoch=*/0, {1, 9}});
    Command command;
    WorkerEvent& event = *command.mutable_worker_event();
    event.set_node_id(leader_id);
    event.set_incarnation(members.leader().incarnation);
    rpc::ShardProposal& proposal = *event.add_proposals();
    proposal.set_shard_id(kShardId);
    proposal.set_expected_epoch(epoch);
    rpc::EncodeMembers(members, *proposal.mutable_members());
    Apply(command);
    return GetShard(kShardId).epoch > epoch;
  }

  // Drops the shard's follower, and starts a repair to it.
  RepairId StartRepair(ShardId shard_id, bool blocks_writes = false) {
    const Shard shard = GetShard(shard_id);
    Propose(shard_id, shard.leader().node_id, shard.leader().node_id, 0);
    return StartCopy(shard_id, shard.members.successor().node_id, blocks_writes);
  }

  // Starts a repair, or a move if the shard has a follower.
  RepairId StartCopy(ShardId shard_id, NodeId target_id, bool blocks_writes = false) {
    Command command;
    command.mutable_repair_request()->set_shard_id(shard_id);
    command.mutable_repair_request()->set_expected_epoch(GetShard(shard_id).epoch);
    command.mutable_repair_request()->set_target_node_id(target_id);
    command.mutable_repair_request()->set_replaced_node_id(
        GetShard(shard_id).members.successor().node_id);
    command.mutable_repair_request()->set_blocks_writes(blocks_writes);
    RepairId id = Run(command).value();
    command.set_started_repair_id(id);
    Apply(command);
    return id;
  }

  void RequestCutover(RepairId id) {
    Command command;
    command.set_cutover_repair_id(id);
    Apply(command);
  }

  void GrantCutover(RepairId id) {
    Command command;
    command.set_granted_repair_id(id);
    Apply(command);
  }

  void RequestLock(LockId id, LockMode mode, std::vector<TableId> table_ids,
                   SessionId session_id = 1) {
    Command command;
    command.mutable_lock_request()->set_lock_id(id);
    command.mutable_lock_request()->set_mode(mode);
    command.mutable_lock_request()->mutable_table_ids()->Add(table_ids.begin(), table_ids.end());
    Run(command, session_id);
  }

  void ReleaseLock(LockId id) {
    Command command;
    command.set_released_lock_id(id);
    Run(command);
  }

  bool IsGranted(LockId id) const { return state().FindLock(id)->grant_index != 0; }
  Stage GetStage(RepairId id) const { return state().repairs.Find(id)->stage; }
  std::string GetName(NodeId id) const { return state().FindNode(id)->name; }

  NodeId leader_id_;
  NodeId follower_id_;
};

TEST_F(StateMachineTest, SessionCommandsApplyOnceAndInOrder) {
  const uint64_t last_sequence = state().FindSession(1)->last_sequence;
  Command command;
  command.set_session_id(1);
  command.mutable_sequence_reservation()->set_sequence_id(kSequenceId);
  for (uint64_t offset : {2, 1, 1, 2, 2}) {
    command.set_sequence(last_sequence + offset);
    Apply(command);
  }
  std::vector<int64_t> values;
  for (const auto& applied : machine_.TakeChanges().results)
    values.push_back(applied.result.value());
  EXPECT_THAT(values, ElementsAre(1, 3));
}

TEST_F(StateMachineTest, SequenceBlockEndsAtLimit) {
  Command command;
  command.mutable_sequence_reservation()->set_sequence_id(kSequenceId);
  command.mutable_sequence_reservation()->set_value_count(3);
  EXPECT_EQ(Run(command).value_count(), 3);
  CommandResult last = Run(command);
  EXPECT_EQ(last.value(), 7);
  EXPECT_EQ(last.value_count(), 2);
  EXPECT_EQ(Run(command).sqlstate(), sqlstate::kSequenceLimitExceeded);
}

TEST_F(StateMachineTest, CounterBelowTheMinimumAdvancesOnce) {
  Command alteration;
  SchemaChange& change = *alteration.mutable_schema_change();
  change.set_expected_catalog_version(state().catalog->version());
  *change.mutable_catalog() = state().catalog->data();
  change.mutable_catalog()->mutable_sequences(0)->set_minimum(6);
  ASSERT_EQ(Run(alteration).sqlstate(), "");
  Command draw;
  draw.mutable_sequence_reservation()->set_sequence_id(kSequenceId);
  EXPECT_EQ(Run(draw).value(), 1);
  Command skip = draw;
  skip.mutable_sequence_reservation()->set_skips_values_before_range(true);
  for (const int64_t value : {6, 8, 10}) {
    Run(skip);
    EXPECT_EQ(Run(draw).value(), value);
  }
}

TEST_F(StateMachineTest, RenewalOvertakesExpiryAndExpiryReleasesLocks) {
  RequestLock(1, LOCK_EXCLUSIVE, {kParcelsId}, 2);
  RequestLock(2, LOCK_EXCLUSIVE, {kParcelsId}, 1);
  Command expiry;
  expiry.mutable_session_expiry()->set_session_id(2);
  expiry.mutable_session_expiry()->set_renewal_index(state().FindSession(2)->renewal_index);
  Command renewal;
  renewal.mutable_session_renewal()->set_node_id(2);
  renewal.mutable_session_renewal()->set_session_id(2);
  renewal.mutable_session_renewal()->set_nonce(state().FindSession(2)->nonce);
  Apply(renewal);
  Apply(expiry);
  EXPECT_FALSE(IsGranted(2));

  expiry.mutable_session_expiry()->set_renewal_index(state().FindSession(2)->renewal_index);
  Apply(expiry);
  Apply(renewal);
  EXPECT_EQ(state().FindSession(2), nullptr);
  EXPECT_FALSE(state().FindNode(2)->is_up);
  EXPECT_TRUE(IsGranted(2));
}

TEST_F(StateMachineTest, LockSetsAreAtomicAndFirstComeFirstServed) {
  RequestLock(1, LOCK_SCHEMA, {kParcelsId});
  RequestLock(2, LOCK_SCHEMA, {kEventsId, kParcelsId});
  RequestLock(3, LOCK_SCHEMA, {kEventsId});
  RequestLock(4, LOCK_EXCLUSIVE, {kParcelsId});
  EXPECT_THAT((std::vector{IsGranted(1), IsGranted(2), IsGranted(3), IsGranted(4)}),
              ElementsAre(true, false, false, true));
  ReleaseLock(1);
  EXPECT_TRUE(IsGranted(2));
  EXPECT_FALSE(IsGranted(3));
}

TEST_F(StateMachineTest, FailedSchemaChangeChangesNothing) {
  Command command;
  command.mutable_schema_change()->add_group_changes()->set_colocation_id(kGroupId);
  command.mutable_schema_change()->mutable_reference_change();
  command.mutable_schema_change()->add_required_lock_ids(9);
  EXPECT_EQ(Run(command).sqlstate(), kLockLost);
  RequestLock(9, LOCK_SCHEMA, {kParcelsId});
  command.mutable_schema_change()->set_expected_catalog_version(1);
  EXPECT_EQ(Run(command).sqlstate(), kCatalogVersionConflict);
  EXPECT_EQ(state().FindGroup(kGroupId)->schema_version, 1);
  EXPECT_EQ(state().reference_version, 0);
}

TEST_F(StateMachineTest, CopiesBlockNothingAndCutoversAlternateWithExclusiveLocks) {
  RepairId first = StartRepair(2);
  RepairId second = StartRepair(3);
  RepairId third = StartRepair(4);
  RequestLock(1, LOCK_EXCLUSIVE, {kDepotsId});
  EXPECT_TRUE(IsGranted(1));
  RequestCutover(first);
  RequestCutover(second);
  RequestLock(2, LOCK_EXCLUSIVE, {kEventsId});
  EXPECT_EQ(GetStage(first), Stage::kAwaitingCutoverLock);
  EXPECT_FALSE(IsGranted(2));

  ReleaseLock(1);
  RequestCutover(third);
  EXPECT_EQ(GetStage(first), Stage::kCutoverLocked);
  EXPECT_EQ(GetStage(second), Stage::kCutoverLocked);
  EXPECT_EQ(GetStage(third), Stage::kAwaitingCutoverLock);
  for (RepairId id : {first, second}) {
    EXPECT_FALSE(IsGranted(2));
    Command command;
    command.mutable_repair_end()->set_repair_id(id);
    Apply(command);
  }
  EXPECT_TRUE(IsGranted(2));
}

TEST_F(StateMachineTest, RepairLocksColocatedAndReferencedTables) {
  StartRepair(kShardId);
  std::vector<std::string> rows;
  for (const LockDescription& row : state().DescribeLocks()) {
    rows.push_back(fmt::format("{}: {}", row.resource, row.mode));
  }
  EXPECT_THAT(rows, UnorderedElementsAre("shard 2: repair", "shard 2 table parcels: repair",
                                         "shard 2 table events: repair", "table depots: shared"));
  EXPECT_TRUE(state().write_blocked_table_ids.empty());
}

TEST_F(StateMachineTest, RedirectionStartsOnlyAQueuedRepairOnAValidTarget) {
  const auto redirect = [&](RepairId id, NodeId target_id) {
    Command command;
    command.mutable_repair_redirection()->set_repair_id(id);
    command.mutable_repair_redirection()->set_target_node_id(target_id);
    Apply(command);
    return GetStage(id);
  };
  Propose(kShardId, leader_id_, leader_id_, 0);
  Command request;
  request.mutable_repair_request()->set_shard_id(kShardId);
  request.mutable_repair_request()->set_expected_epoch(GetShard(kShardId).epoch);
  request.mutable_repair_request()->set_target_node_id(follower_id_);
  EXPECT_EQ(redirect(Run(request).value(), leader_id_), Stage::kAbandoned);

  NodeId other_id = kFirstWorkerId;
  while (other_id == leader_id_ || other_id == follower_id_) ++other_id;
  const RepairId id = Run(request).value();
  EXPECT_EQ(redirect(id, other_id), Stage::kCopying);
  EXPECT_EQ(redirect(id, follower_id_), Stage::kCopying);
  EXPECT_EQ(state().repairs.Find(id)->target.node_id, other_id);
}

TEST_F(StateMachineTest, BlockWritesModeSerializesRepairsAndFreezesReferencingTables) {
  RepairId first = StartRepair(2, /*blocks_writes=*/true);
  RepairId second = StartRepair(3, /*blocks_writes=*/true);
  EXPECT_EQ(GetStage(first), Stage::kCopying);
  EXPECT_EQ(GetStage(second), Stage::kAwaitingCopyLock);
  EXPECT_THAT(state().write_blocked_table_ids, ElementsAre(kDepotsId, kParcelsId));
}

TEST_F(StateMachineTest, OnlyFirstOfTwoOpposingProposalsCommits) {
  EXPECT_TRUE(Propose(kShardId, follower_id_, follower_id_, 0));
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, 0, /*epoch_offset=*/-1));
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, 0));
  EXPECT_FALSE(Propose(kShardId, follower_id_, follower_id_, leader_id_));
  EXPECT_EQ(GetShard(kShardId).leader_epoch, 2);
  EXPECT_THAT(state().ListInactiveNodeIds(GetShard(kShardId)), ElementsAre(leader_id_));
}

TEST_F(StateMachineTest, RestartVoidsProposalsOfEarlierProcess) {
  RegisterWorker(GetName(leader_id_), "r0");
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, 0, 0, /*incarnation_offset=*/-1));
  EXPECT_EQ(GetShard(kShardId).GetActiveCount(), 2);
}

TEST_F(StateMachineTest, ActivationNeedsAcknowledgedCutoverLock) {
  RepairId id = StartRepair(kShardId);
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, follower_id_));
  RequestCutover(id);
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, follower_id_));
  GrantCutover(id);
  EXPECT_TRUE(Propose(kShardId, leader_id_, leader_id_, follower_id_));
  EXPECT_EQ(GetStage(id), Stage::kDone);
  EXPECT_EQ(GetShard(kShardId).leader_epoch, 1);
  EXPECT_TRUE(state().DescribeLocks().empty());
}

TEST_F(StateMachineTest, NewPrimaryOfVersion03AbandonsRepairsAndRaisesEpochOfGrantedCutover) {
  RepairId copying = StartRepair(3);
  RepairId granted = StartRepair(kShardId);
  RequestCutover(granted);
  GrantCutover(granted);
  Command command;
  command.set_primary_node_id(2);
  Apply(command);
  EXPECT_EQ(GetStage(copying), Stage::kAbandoned);
  EXPECT_EQ(GetShard(3).epoch, 2);
  EXPECT_EQ(GetShard(kShardId).epoch, 3);
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, follower_id_));
  EXPECT_TRUE(state().DescribeLocks().empty());
}

TEST_F(StateMachineTest, NewPrimaryTakesOverACopyAndAbandonsACutover) {
  const RepairId copying = StartRepair(3);
  const RepairId granted = StartRepair(kShardId);
  RequestCutover(granted);
  GrantCutover(granted);
  Command command;
  command.set_primary_node_id(2);
  command.set_keeps_copies(true);
  Apply(command);
  EXPECT_EQ(GetStage(copying), Stage::kCopying);
  EXPECT_EQ(GetStage(granted), Stage::kAbandoned);
  EXPECT_EQ(GetShard(kShardId).epoch, 3);
  EXPECT_FALSE(Propose(kShardId, leader_id_, leader_id_, follower_id_));
  ASSERT_FALSE(state().DescribeLocks().empty());
  for (const LockDescription& lock : state().DescribeLocks()) {
    EXPECT_EQ(lock.owner_node_id, 2);
    EXPECT_EQ(lock.repair_id, copying);
  }
}

TEST_F(StateMachineTest, TargetRestartAbandonsRepair) {
  RepairId id = StartRepair(kShardId);
  RegisterWorker(GetName(follower_id_), "r1");
  EXPECT_EQ(GetStage(id), Stage::kAbandoned);
}

TEST_F(StateMachineTest, DisplacedPlacementOutlivesASourceRestartButNotAFailedMove) {
  Command command;
  command.mutable_worker_event()->set_node_id(follower_id_);
  command.mutable_worker_event()->set_incarnation(1);
  command.mutable_worker_event()->set_is_up(false);
  Apply(command);
  Propose(kShardId, leader_id_, leader_id_, 0);
  const NodeId substitute_id = RegisterWorker("substitute", "r9");
  const RepairId id = StartCopy(kShardId, substitute_id);
  RequestCutover(id);
  GrantCutover(id);
  ASSERT_TRUE(Propose(kShardId, leader_id_, leader_id_, substitute_id));

  const RepairId move_id = StartCopy(kShardId, follower_id_);
  RegisterWorker(GetName(leader_id_), "r0");
  EXPECT_EQ(GetStage(move_id), Stage::kAbandoned);
  EXPECT_EQ(GetShard(kShardId).displaced_node_id, follower_id_);

  command.mutable_repair_end()->set_repair_id(StartCopy(kShardId, follower_id_));
  Apply(command);
  EXPECT_EQ(GetShard(kShardId).displaced_node_id, 0);
}

TEST_F(StateMachineTest, RepairOutlivesAChangeOfWitnessUntilItsCutover) {
  const NodeId witness_id = RegisterWorker("witness", "r2");
  const RepairId id = StartRepair(kShardId);
  ASSERT_TRUE(ProposeWitness(leader_id_, witness_id));
  EXPECT_EQ(GetShard(kShardId).members.witness().appointment_epoch, GetShard(kShardId).epoch);
  EXPECT_EQ(GetStage(id), Stage::kCopying);
  RequestCutover(id);
  GrantCutover(id);
  ASSERT_TRUE(ProposeWitness(leader_id_, witness_id));
  EXPECT_EQ(GetStage(id), Stage::kAbandoned);
}

TEST_F(StateMachineTest, FormerPlacementTakesOverOnlyThroughAWitness) {
  const NodeId witness_id = RegisterWorker("witness", "r2");
  ASSERT_TRUE(Propose(kShardId, leader_id_, leader_id_, 0));
  EXPECT_FALSE(Propose(kShardId, follower_id_, follower_id_, 0));
  ASSERT_TRUE(ProposeWitness(leader_id_, witness_id));
  const Witness witness = GetShard(kShardId).members.witness();
  RegisterWorker(GetName(leader_id_), "r0", /*disk_id=*/2);
  ASSERT_TRUE(GetShard(kShardId).IsDistrusted());

  StateMachine restored;
  ASSERT_TRUE(restored.Restore(StateMachine::Serialize(state())).ok());
  EXPECT_EQ(restored.state().FindShard(kShardId)->members.witness(), witness);
  EXPECT_FALSE(Propose(kShardId, witness_id, witness_id, 0));
  EXPECT_FALSE(Propose(kShardId, follower_id_, follower_id_, 0, /*epoch_offset=*/-1));
  EXPECT_TRUE(Propose(kShardId, follower_id_, follower_id_, 0));
  EXPECT_FALSE(GetShard(kShardId).IsBlocked());
}

TEST_F(StateMachineTest, OldDiskLosesPlacementAndLastOneAwaitsOperator) {
  RegisterWorker(GetName(leader_id_), "r0", 1, /*position=*/5, /*seen_position=*/6);
  EXPECT_EQ(GetShard(kShardId).leader().node_id, follower_id_);
  EXPECT_EQ(GetShard(kShardId).GetActiveCount(), 1);
  RegisterWorker(GetName(follower_id_), "r1", /*disk_id=*/2);
  EXPECT_TRUE(GetShard(kShardId).IsDistrusted());
  EXPECT_FALSE(Propose(kShardId, follower_id_, follower_id_, 0));

  Command command;
  command.mutable_loss_acceptance()->set_shard_id(kShardId);
  command.mutable_loss_acceptance()->set_expected_epoch(GetShard(kShardId).epoch);
  command.mutable_loss_acceptance()->set_node_id(leader_id_);
  EXPECT_EQ(Run(command).message(), "");
  EXPECT_TRUE(Propose(kShardId, leader_id_, leader_id_, 0));
}

TEST_F(StateMachineTest, OldDiskIsNotTrustedAfterAShortStartWithTheIntactOne) {
  RegisterWorker(GetName(follower_id_), "r1", /*disk_id=*/2);
  const auto get_position = [this](uint64_t sync_count) {
    return state().FindNode(leader_id_)->incarnation * kFirstRegisteredPosition + sync_count;
  };
  const uint64_t intact_position = get_position(9);
  RegisterWorker(GetName(leader_id_), "r0", 1, get_position(5), intact_position);
  ASSERT_TRUE(GetShard(kShardId).IsDistrusted());
  const uint64_t old_position = get_position(1);
  RegisterWorker(GetName(leader_id_), "r0", 1, intact_position, old_position);
  ASSERT_FALSE(GetShard(kShardId).IsDistrusted());
  RegisterWorker(GetName(leader_id_), "r0", 1, old_position);
  EXPECT_TRUE(GetShard(kShardId).IsDistrusted());
}

TEST_F(StateMachineTest, DiskThatHasNotSyncedIsCurrentUnlikeThoseThatRanBeforeIt) {
  RegisterWorker(GetName(follower_id_), "r1", /*disk_id=*/2);
  const auto get_position = [this](uint64_t sync_count) {
    return state().FindNode(leader_id_)->incarnation * kFirstRegisteredPosition + sync_count;
  };
  const uint64_t accepted_position = get_position(7);
  RegisterWorker(GetName(leader_id_), "r0", 1, get_position(5), get_position(9));
  const uint64_t other_position = get_position(1);
  RegisterWorker(GetName(leader_id_), "r0", 1, accepted_position, other_position);
  Command command;
  command.mutable_loss_acceptance()->set_shard_id(kShardId);
  command.mutable_loss_acceptance()->set_expected_epoch(GetShard(kShardId).epoch);
  command.mutable_loss_acceptance()->set_node_id(leader_id_);
  ASSERT_EQ(Run(command).message(), "");
  const std::string image = StateMachine::Serialize(state());
  for (const uint64_t position : {accepted_position, accepted_position - 1, other_position}) {
    ASSERT_TRUE(machine_.Restore(image).ok());
    RegisterWorker(GetName(leader_id_), "r0", 1, accepted_position);
    ASSERT_FALSE(GetShard(kShardId).IsDistrusted());
    RegisterWorker(GetName(leader_id_), "r0", 1, position);
    EXPECT_EQ(GetShard(kShardId).IsDistrusted(), position != accepted_position) << position;
  }
}

TEST_F(StateMachineTest, OnlyTheIntactDiskIsTrustedAfterAReportedRollbackOfAnOldOne) {
  RegisterWorker(GetName(follower_id_), "r1", /*disk_id=*/2);
  const auto get_position = [this](uint64_t sync_count) {
    return state().FindNode(leader_id_)->incarnation * kFirstRegisteredPosition + sync_count;
  };
  const uint64_t old_position = get_position(5);
  RegisterWorker(GetName(leader_id_), "r0", 1, old_position);
  const uint64_t intact_position = get_position(9);
  RegisterWorker(GetName(leader_id_), "r0", 1, old_position, intact_position);
  ASSERT_TRUE(GetShard(kShardId).IsDistrusted());
  // Only a coordinator has seen this process's sync, so the next registration finds no rollback.
  const uint64_t restarted_position = get_position(1);
  Command command;
  SeenPosition& seen = *command.mutable_position_report()->add_positions();
  seen.set_node_id(leader_id_);
  seen.set_incarnation(state().FindNode(leader_id_)->incarnation);
  seen.set_position(restarted_position);
  RegisterWorker(GetName(leader_id_), "r0", 1, old_position);
  const std::string image = StateMachine::Serialize(state());
  for (const bool keeps_intact_incarnation : {false, true}) {
    command.mutable_position_report()->set_keeps_intact_incarnation(keeps_intact_incarnation);
    for (const uint64_t position : {intact_position, intact_position - 1, old_position,
                                    restarted_position, get_position(1)}) {
      ASSERT_TRUE(machine_.Restore(image).ok());
      Apply(command);
      RegisterWorker(GetName(leader_id_), "r0", 1, position);
      EXPECT_EQ(GetShard(kShardId).IsDistrusted(),
                !keeps_intact_incarnation || position != intact_position)
          << position;
    }
  }
}

TEST_F(StateMachineTest, ShardThatStartsEmptyOnAnotherWorkerIsNotDamaged) {
  const NodeId empty_id = RegisterWorker("empty", "r2");
  State damaged = state();
  damaged.shards.Edit(kShardId).is_damaged = true;
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(damaged)).ok());
  for (const NodeId id : {follower_id_, leader_id_, empty_id}) {
    Command command;
    command.mutable_loss_acceptance()->set_shard_id(kShardId);
    command.mutable_loss_acceptance()->set_expected_epoch(GetShard(kShardId).epoch);
    command.mutable_loss_acceptance()->set_node_id(id);
    ASSERT_EQ(Run(command).message(), "");
    EXPECT_EQ(GetShard(kShardId).is_damaged, id != empty_id);
  }
}

TEST_F(StateMachineTest, LastActivePlacementIsNeitherEvictedNorRemoved) {
  Propose(kShardId, leader_id_, leader_id_, 0);
  Command command;
  command.mutable_eviction()->set_shard_id(kShardId);
  command.mutable_eviction()->set_node_id(leader_id_);
  EXPECT_EQ(Run(command).sqlstate(), sqlstate::kObjectNotInPrerequisiteState);
  command.mutable_membership_change()->set_node_id(leader_id_);
  command.mutable_membership_change()->set_membership(REMOVED);
  EXPECT_EQ(Run(command).sqlstate(), sqlstate::kObjectInUse);
}

using DrainTest = StateFixture;

TEST_F(DrainTest, RemainingWorkersAreCountedOnlyIfCommandHasMinimum) {
  AddWorkers(3, 3);
  Command command;
  MembershipChange& change = *command.mutable_membership_change();
  change.set_membership(DRAINING);
  change.set_min_remaining_worker_count(2);
  change.set_node_id(state().FindNode("w0")->id);
  EXPECT_EQ(Run(command).message(), "");
  EXPECT_EQ(Run(command).message(), "");
  change.set_node_id(state().FindNode("w1")->id);
  EXPECT_EQ(Run(command).sqlstate(), sqlstate::kInsufficientResources);
  EXPECT_EQ(state().FindNode("w1")->membership, MEMBER);
  change.clear_min_remaining_worker_count();  // As in the logs of version 0.4.
  EXPECT_EQ(Run(command).message(), "");
  EXPECT_EQ(state().FindNode("w1")->membership, DRAINING);
}

TEST_F(StateMachineTest, DroppingGroupCancelsRepairAndLeavesOlderSnapshotIntact) {
  RepairId id = StartRepair(kShardId);
  const State older = state();
  Command command;
  command.mutable_schema_change()->set_expected_catalog_version(state().catalog->version());
  *command.mutable_schema_change()->mutable_catalog() = catalog::MakeInitialCatalog("admin", "");
  EXPECT_EQ(Run(command).message(), "");
  EXPECT_EQ(GetStage(id), Stage::kAbandoned);
  EXPECT_EQ(state().shards.size(), 1);
  EXPECT_EQ(older.FindShard(kShardId)->repair_id, id);
  EXPECT_EQ(older.repairs.Find(id)->stage, Stage::kCopying);
}

TEST_F(StateMachineTest, AdvisoryLocksKeepTheirKeysAndOwnersInAnImage) {
  LockId lock_id = 0;
  const auto request_lock = [&](int32_t process_id, int64_t key, bool is_nowait) {
    Command command;
    LockRequest& request = *command.mutable_lock_request();
    request.set_lock_id(++lock_id);
    request.set_mode(LOCK_ADVISORY);
    request.set_is_nowait(is_nowait);
    request.mutable_advisory()->set_key(key);
    request.mutable_advisory()->set_process_id(process_id);
    return Run(command).sqlstate();
  };
  EXPECT_EQ(request_lock(1, -5, false), "");
  EXPECT_EQ(request_lock(2, 6, false), "");
  EXPECT_EQ(request_lock(2, -5, false), "");
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(state())).ok());
  EXPECT_EQ(state().FindLock(3)->grant_index, 0);
  EXPECT_EQ(request_lock(3, 6, true), sqlstate::kLockNotAvailable);
  EXPECT_EQ(request_lock(1, 6, false), sqlstate::kDeadlockDetected);
  EXPECT_TRUE(state().draining_locks.empty());
}

TEST_F(StateMachineTest, RestoredImageBehavesLikeOriginal) {
  RepairId locked = StartRepair(2);
  RequestCutover(locked);
  RequestLock(1, LOCK_EXCLUSIVE, {kParcelsId});
  RequestCutover(StartRepair(3));
  StateMachine restored;
  ASSERT_TRUE(restored.Restore(StateMachine::Serialize(state())).ok());

  CommandBatch batch;
  batch.add_commands()->mutable_repair_end()->set_repair_id(locked);
  for (StateMachine* machine : {&machine_, &restored}) {
    machine->Apply(1000, batch);
    EXPECT_EQ(machine->state().draining_locks.size(), 1);
    EXPECT_THAT(machine->state().ListInactiveNodeIds(*machine->state().FindShard(kShardId)),
                ElementsAre(follower_id_));
  }
  EXPECT_EQ(StateMachine::Serialize(restored.state()), StateMachine::Serialize(state()));
}

}  // namespace
}  // namespace kintsugi::metadata
