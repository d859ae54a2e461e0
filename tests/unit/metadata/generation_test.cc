#include "metadata/generation.h"

#include "consensus/generation.h"
#include "metadata/history.h"
#include "metadata/primary/shard_confirmer.h"
#include "unit/metadata/state_fixture.h"

namespace kintsugi::metadata {
namespace {

constexpr ShardId kShardId = 2;

class GenerationTest : public StateFixture {
 protected:
  GenerationTest() {
    AddWorkers(2, 2);
    CreateParcelSchema(1);
    spare_id_ = RegisterWorker("spare", "r0");
    ApplyInSegment(1);
  }

  rpc::HistoryPosition ApplyInSegment(uint64_t segment_id) {
    CommandBatch batch;
    batch.set_segment_id(segment_id);
    machine_.Apply(state().index + 1, batch);
    return state().history_position;
  }

  void StartGeneration() {
    const LogIndex index =
        consensus::GetGenerationStart(consensus::GetGeneration(state().index) + 1);
    ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(MakeNextGeneration(state(), index))).ok());
  }

  // The fixture's sequence is too short to skip values.
  void WidenSequence() {
    State widened = state();
    catalog::CatalogData data = widened.catalog->data();
    data.mutable_sequences(0)->set_maximum(INT64_MAX);
    widened.catalog = std::make_shared<const catalog::Catalog>(data);
    ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(widened)).ok());
  }

  void ReportPosition(const rpc::HistoryPosition& position) {
    Command command;
    *command.mutable_lost_position()->mutable_position() = position;
    command.mutable_lost_position()->set_node_name("w0");
    Apply(command);
  }

  // Returns a position that follows the state's in the same segment.
  rpc::HistoryPosition MakeLostPosition() const {
    rpc::HistoryPosition position = state().history_position;
    position.set_index(position.index() + 1);
    return position;
  }

  void AddInventory(NodeId node_id, Lsn last_lsn) {
    inventories_.by_node_id[node_id] = {state().FindNode(node_id)->incarnation,
                                        {{kShardId, {1, last_lsn}}}};
  }

  void ConfirmShard() {
    Command command;
    if (auto confirmation = DecideConfirmation(state(), GetShard(kShardId), inventories_)) {
      *command.mutable_shard_confirmations()->add_shards() = *confirmation;
      Apply(command);
    }
  }

  NodeId spare_id_ = 0;
  Inventories inventories_;
};

TEST_F(GenerationTest, PositionStaysLostAfterTheLogHasPassedItsIndex) {
  const rpc::HistoryPosition kept_position = state().history_position;
  const rpc::HistoryPosition lost_position = MakeLostPosition();
  ApplyInSegment(3);
  const rpc::HistoryPosition later_position = ApplyInSegment(3);
  ASSERT_TRUE(machine_.Restore(StateMachine::Serialize(state())).ok());
  ReportPosition(kept_position);
  ReportPosition(later_position);
  EXPECT_FALSE(state().IsOutdated());
  ReportPosition(lost_position);
  EXPECT_TRUE(state().IsOutdated());
  OpenSession(1);
  EXPECT_TRUE(state().sessions.empty());
  StartGeneration();
  EXPECT_FALSE(state().IsOutdated());
  EXPECT_TRUE(state().loss_recovery.has_lost_entries());
}

TEST_F(GenerationTest, SequenceOfOutdatedStateNeedsResetAfterLostSync) {
  WidenSequence();
  rpc::HistoryPosition lost_position = MakeLostPosition();
  lost_position.set_sync_id(7);
  ReportPosition(lost_position);
  ASSERT_TRUE(state().IsOutdated());
  StartGeneration();
  EXPECT_TRUE(state().AwaitsWorkerPositions());
  ReportPosition(lost_position);
  EXPECT_TRUE(state().sequences.Find(kSequenceId)->needs_reset);
}

TEST_F(GenerationTest, SequenceNeedsResetOnlyAfterLostSync) {
  WidenSequence();
  rpc::HistoryPosition lost_position = MakeLostPosition();
  StartGeneration();
  ReportPosition(lost_position);
  EXPECT_FALSE(state().sequences.Find(kSequenceId)->needs_reset);
  EXPECT_GE(state().sequences.Find(kSequenceId)->last_value, kSkippedSequenceValueCount);
  lost_position.set_sync_id(7);
  ReportPosition(lost_position);
  EXPECT_TRUE(state().sequences.Find(kSequenceId)->needs_reset);
}

TEST_F(GenerationTest, DistrustedShardAdoptsNoCopyFromBeforeTheLoss) {
  const rpc::HistoryPosition lost_position = MakeLostPosition();
  StartGeneration();
  ReportPosition(lost_position);
  Shard shard = GetShard(kShardId);
  shard.members = {shard.leader()};
  shard.state = ServiceState::kDistrusted;
  inventories_.by_node_id[shard.leader().node_id] = {};
  AddInventory(spare_id_, 6);
  EXPECT_EQ(DecideConfirmation(state(), shard, inventories_)->outcome(), ShardConfirmation::KEEP);
  inventories_.by_node_id[spare_id_].log_ends[kShardId].first = 2;
  EXPECT_EQ(DecideConfirmation(state(), shard, inventories_)->outcome(), ShardConfirmation::ADOPT);
}

TEST_F(GenerationTest, CatalogVersionRisesAboveThatOfRestoredBackup) {
  State restored = state();
  catalog::CatalogData data = restored.catalog->data();
  data.set_version(consensus::GetGenerationStart(1) + 5);
  restored.catalog = std::make_shared<const catalog::Catalog>(data);
  EXPECT_EQ(MakeNextGeneration(restored, consensus::GetGenerationStart(1)).catalog->version(),
            consensus::GetGenerationStart(2));
  // The first generation may be lost as a whole.
  EXPECT_EQ(MakeNextGeneration(restored, consensus::GetGenerationStart(2)).catalog->version(),
            consensus::GetGenerationStart(3));
}

TEST_F(GenerationTest, PendingCommitSkipsIdsAndDistrustsItsTables) {
  catalog::CatalogData pending;
  catalog::Table& table = *pending.add_tables();
  table.set_is_unwritten(true);
  table.add_constraints()->set_kind(catalog::CONSTRAINT_FOREIGN_KEY);
  State previous = state();
  catalog::CatalogData data = previous.catalog->data();
  data.add_schema_jobs()->mutable_commit()->set_catalog(pending.SerializeAsString());
  previous.catalog = std::make_shared<const catalog::Catalog>(data);
  previous.loss_recovery.set_has_lost_entries(true);
  previous.loss_recovery.set_is_confirming_shards(true);
  const State next = MakeNextGeneration(previous, consensus::GetGenerationStart(1));
  ASSERT_TRUE(pending.ParseFromString(next.catalog->data().schema_jobs(0).commit().catalog()));
  EXPECT_GT(pending.last_object_id(), 0);
  EXPECT_GT(pending.last_colocation_id(), 0);
  EXPECT_FALSE(pending.tables(0).is_unwritten());
  EXPECT_TRUE(pending.tables(0).constraints(0).is_not_valid());
}

TEST_F(GenerationTest, OnlyRuleOfAnyCatalogPausesExpiry) {
  State previous = state();
  const LogIndex index = consensus::GetGenerationStart(1);
  EXPECT_FALSE(MakeNextGeneration(previous, index).is_expiry_paused);
  catalog::CatalogData pending;
  pending.add_tables()->mutable_pending_expiry();
  catalog::CatalogData data = previous.catalog->data();
  data.add_schema_jobs()->mutable_commit()->set_catalog(pending.SerializeAsString());
  previous.catalog = std::make_shared<const catalog::Catalog>(data);
  EXPECT_TRUE(MakeNextGeneration(previous, index).is_expiry_paused);
}

TEST_F(GenerationTest, GlobalIndexIsInvalidOnlyAfterProvenLoss) {
  State previous = state();
  catalog::CatalogData data = previous.catalog->data();
  catalog::Index& index = *data.mutable_tables(0)->add_indexes();
  index.set_id(data.last_object_id() + 1);
  index.mutable_global();
  data.set_last_object_id(index.id());
  const std::string stored_catalog = data.SerializeAsString();
  data.add_schema_jobs()->mutable_commit()->set_catalog(stored_catalog);
  previous.catalog = std::make_shared<const catalog::Catalog>(data);
  const auto get_index_state = [](const catalog::CatalogData& source) {
    return source.tables(0).indexes().rbegin()->global().state();
  };
  State next = MakeNextGeneration(previous, consensus::GetGenerationStart(1));
  EXPECT_EQ(get_index_state(next.catalog->data()), catalog::GlobalIndex::VALID);
  MarkEntriesLost(next, /*edits_pending_catalogs=*/true);
  EXPECT_EQ(get_index_state(next.catalog->data()), catalog::GlobalIndex::INVALID);
  ASSERT_TRUE(data.ParseFromString(next.catalog->data().schema_jobs(0).commit().catalog()));
  EXPECT_EQ(get_index_state(data), catalog::GlobalIndex::INVALID);
}

TEST_F(GenerationTest, PositionOfForgottenSegmentIsNotLost) {
  const rpc::HistoryPosition position = state().history_position;
  for (uint64_t segment_id = 2; segment_id < 2000; ++segment_id) ApplyInSegment(segment_id);
  EXPECT_FALSE(IsPositionLost(state(), position));
}

TEST_F(GenerationTest, NewerInactiveCopyIsAdoptedOnlyAfterProvenLoss) {
  WidenSequence();
  const rpc::HistoryPosition lost_position = MakeLostPosition();
  AddInventory(GetShard(kShardId).leader().node_id, 5);
  AddInventory(GetShard(kShardId).members.successor().node_id, 5);
  AddInventory(spare_id_, 6);
  StartGeneration();
  ConfirmShard();
  EXPECT_FALSE(GetShard(kShardId).IsActiveOn(spare_id_));
  EXPECT_FALSE(state().loss_recovery.has_lost_entries());
  EXPECT_FALSE(state().sequences.Find(kSequenceId)->needs_reset);
  StartGeneration();
  ReportPosition(lost_position);
  ConfirmShard();
  EXPECT_EQ(GetShard(kShardId).leader().node_id, spare_id_);
  EXPECT_FALSE(GetShard(kShardId).is_unconfirmed);
}

TEST_F(GenerationTest, WaitingShardListsNewerCopies) {
  const rpc::HistoryPosition lost_position = MakeLostPosition();
  AddInventory(GetShard(kShardId).leader().node_id, 5);
  AddInventory(spare_id_, 6);
  StartGeneration();
  ReportPosition(lost_position);
  ConfirmShard();
  EXPECT_TRUE(GetShard(kShardId).is_unconfirmed);
  EXPECT_EQ(state().ListInactiveNodeIds(GetShard(kShardId)), std::vector<NodeId>{spare_id_});
}

TEST_F(GenerationTest, WaitingShardForgetsNewestCopyThatIsGone) {
  const rpc::HistoryPosition lost_position = MakeLostPosition();
  AddInventory(GetShard(kShardId).leader().node_id, 5);
  AddInventory(spare_id_, 6);
  StartGeneration();
  ReportPosition(lost_position);
  ConfirmShard();
  ASSERT_EQ(GetShard(kShardId).newest_copy_node_id, spare_id_);
  inventories_.by_node_id[spare_id_].log_ends.clear();
  ConfirmShard();
  EXPECT_EQ(GetShard(kShardId).newest_copy_node_id, 0);
}

TEST_F(GenerationTest, PeerOfReplacedDiskIsNotSalvaged) {
  const Shard shard = GetShard(kShardId);
  AddInventory(shard.leader().node_id, 5);
  AddInventory(shard.members.successor().node_id, 5);
  StartGeneration();
  ConfirmShard();
  RegisterWorker(state().FindNode(shard.leader().node_id)->name, "r0", /*disk_id=*/2);
  EXPECT_EQ(GetShard(kShardId).leader().node_id, shard.members.successor().node_id);
  EXPECT_NE(GetShard(kShardId).leader().incarnation, 0);
}

}  // namespace
}  // namespace kintsugi::metadata
