#include "coordinator/execution/shard_transaction.h"

#include <gmock/gmock.h>

#include "coordinator/execution/fan_out.h"
#include "unit/coordinator/scripted_cluster.h"

namespace kintsugi::coordinator {
namespace {

class ShardTransactionTest : public ScriptedClusterTest {
 protected:
  void TearDown() override { tasks_.CancelAll(); }

  Task<Status> Write(std::vector<ShardId> shard_ids) {
    ShardStatement statement;
    statement.statement.set_sql("statement");
    for (const ShardId shard_id : shard_ids) statement.targets.push_back({shard_id, {7}});
    FanOut fan_out(client_, statement, transaction_.get(), nullptr);
    CO_ASSIGN_OR_RETURN(changed_row_count_, co_await fan_out.Write());
    co_return Status();
  }

  // Shard 1 then decides, and shard 2 prepares.
  void WriteTwoShardsAndStartCommit() {
    StartTask(Write({1, 2}));
    AnswerRequest(worker1_, rpc::Request::kWrite);
    AnswerRequest(worker2_, rpc::Request::kWrite);
    ASSERT_EQ(WaitForResult(), "OK");
    StartTask(ShardTransaction::Commit(std::move(transaction_), &cancellation_));
    EXPECT_EQ(AnswerRequest(worker1_, rpc::Request::kRollbackTo).rollback_to().write_count(), 1);
  }

  TaskScope background_tasks_;
  std::unique_ptr<ShardTransaction> transaction_ =
      std::make_unique<ShardTransaction>(client_, background_tasks_, 1);
  uint64_t changed_row_count_ = 0;
};

TEST_F(ShardTransactionTest, AcknowledgesOnlyAfterEveryParticipantHasCommitted) {
  WriteTwoShardsAndStartCommit();
  const rpc::Request prepare = TakeRequest(worker2_, rpc::Request::kPrepare);
  EXPECT_EQ(prepare.prepare().deciding_shard_id(), 1);
  RunForMs(10);
  EXPECT_TRUE(worker1_.requests.empty());
  worker2_.Respond(prepare, {});
  EXPECT_THAT(AnswerRequest(worker1_, rpc::Request::kCommit).commit().participant_shard_ids(),
              testing::ElementsAre(2));
  const rpc::Request commit = TakeRequest(worker2_, rpc::Request::kCommitPrepared);
  EXPECT_EQ(WaitForResult(), "pending");
  EXPECT_TRUE(worker1_.requests.empty());
  worker2_.Respond(commit, {});
  EXPECT_EQ(WaitForResult(), "OK");
  TakeRequest(worker1_, rpc::Request::kForget);
}

TEST_F(ShardTransactionTest, SendsTheTimestampOfTheDecisionInCommitPrepared) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare);
  rpc::Response decision;
  decision.mutable_timestamp()->set_counter(42);
  AnswerRequest(worker1_, rpc::Request::kCommit, decision);
  EXPECT_EQ(AnswerRequest(worker2_, rpc::Request::kCommitPrepared)
                .commit_prepared()
                .timestamp()
                .counter(),
            42);
}

TEST_F(ShardTransactionTest, RollsBackOnlyTheWritesOfTheLastStatement) {
  StartTask(Write({1}));
  AnswerRequest(worker1_, rpc::Request::kWrite);
  ASSERT_EQ(WaitForResult(), "OK");
  transaction_->BeginStatement();
  StartTask(Write({1, 2}));
  AnswerRequest(worker1_, rpc::Request::kWrite);
  AnswerRequest(worker2_, rpc::Request::kWrite);
  ASSERT_EQ(WaitForResult(), "OK");
  StartTask(transaction_->RollBackStatement(nullptr));
  AnswerRequest(worker2_, rpc::Request::kAbort);
  EXPECT_EQ(AnswerRequest(worker1_, rpc::Request::kRollbackTo).rollback_to().write_count(), 1);
  EXPECT_EQ(WaitForResult(), "OK");
}

TEST_F(ShardTransactionTest, AbortsEveryParticipantIfOneCannotPrepare) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare, MakeFailure(sqlstate::kSerializationFailure));
  EXPECT_EQ(WaitForResult(), sqlstate::kSerializationFailure);
  TakeRequest(worker1_, rpc::Request::kAbort);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, AbortsPreparedParticipantsAfterADefiniteFailureOfTheDecision) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare);
  AnswerRequest(worker1_, rpc::Request::kCommit, MakeFailure(sqlstate::kSerializationFailure));
  EXPECT_EQ(WaitForResult(), sqlstate::kSerializationFailure);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, CommitsUnderANewerSchemaOnlyInTheSameSession) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare, MakeOutcome(rpc::STALE_SCHEMA));
  shards_[2].schema_version = 1;
  EXPECT_EQ(AnswerRequest(worker2_, rpc::Request::kPrepare).schema_version(), 1);
  AnswerRequest(worker1_, rpc::Request::kCommit, MakeOutcome(rpc::STALE_SCHEMA));
  shards_[1].schema_version = 1;
  client_.SetSession(256, 2);
  EXPECT_EQ(WaitForResult(), sqlstate::kSerializationFailure);
  TakeRequest(worker1_, rpc::Request::kAbort);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, NeverAbortsWhileTheDecisionIsUnknown) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare);
  TakeRequest(worker1_, rpc::Request::kCommit);
  worker1_.process().SetPaused(true);
  cancellation_.Cancel(MakeError(sqlstate::kQueryCanceled, "cancelled"));
  EXPECT_EQ(WaitForResult(1000), sqlstate::kOutcomeUnknown);
  RunForMs(2 * kUnavailableTimeoutMs);
  EXPECT_TRUE(worker2_.requests.empty());
}

TEST_F(ShardTransactionTest, CompletesTheCommitAfterTheClientDisconnects) {
  WriteTwoShardsAndStartCommit();
  AnswerRequest(worker2_, rpc::Request::kPrepare);
  const rpc::Request decision = TakeRequest(worker1_, rpc::Request::kCommit);
  tasks_.CancelAll();
  worker1_.Respond(decision, rpc::Response());
  TakeRequest(worker2_, rpc::Request::kCommitPrepared);
}

TEST_F(ShardTransactionTest, AbortsIfTheClientDisconnectsBeforeTheDecisionIsSent) {
  WriteTwoShardsAndStartCommit();
  const rpc::Request preparation = TakeRequest(worker2_, rpc::Request::kPrepare);
  tasks_.CancelAll();
  worker2_.Respond(preparation, rpc::Response());
  TakeRequest(worker1_, rpc::Request::kAbort);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, DoesNotRepeatALaterWriteOnANewLeader) {
  StartTask(Write({1}));
  EXPECT_TRUE(AnswerRequest(worker1_, rpc::Request::kWrite).write().begins_transaction());
  ASSERT_EQ(WaitForResult(), "OK");
  StartTask(Write({1}));
  EXPECT_FALSE(TakeRequest(worker1_, rpc::Request::kWrite).write().begins_transaction());
  PromoteFollower(1);
  EXPECT_EQ(WaitForResult(), sqlstate::kSerializationFailure);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, WaitsForALockOnlyAfterReleasingLaterShards) {
  rpc::Response one_row;
  one_row.set_changed_row_count(1);
  StartTask(Write({1, 2}));
  AnswerRequest(worker1_, rpc::Request::kWrite, MakeFailure(sqlstate::kLockNotAvailable));
  EXPECT_GT(AnswerRequest(worker2_, rpc::Request::kWrite, one_row).write().lock_timeout_ms(), 0);
  AnswerRequest(worker2_, rpc::Request::kAbort);
  const rpc::Request waiting = TakeRequest(worker1_, rpc::Request::kWrite);
  EXPECT_EQ(waiting.write().lock_timeout_ms(), 0);
  RunForMs(10);
  EXPECT_TRUE(worker2_.requests.empty());
  worker1_.Respond(waiting, one_row);
  EXPECT_TRUE(AnswerRequest(worker2_, rpc::Request::kWrite, one_row).write().begins_transaction());
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(changed_row_count_, 2);
}

TEST_F(ShardTransactionTest, RelaysProbesAndAbortsAVictim) {
  StartTask(Write({1}));
  const rpc::TransactionId id = AnswerRequest(worker1_, rpc::Request::kWrite).transaction();
  ASSERT_EQ(WaitForResult(), "OK");
  StartTask(Write({2}));
  TakeRequest(worker2_, rpc::Request::kWrite);

  rpc::ResponseBatch probe;
  *probe.add_deadlock_probes()->mutable_target() = id;
  worker1_.Send(probe);
  RunForMs(10);
  ASSERT_EQ(worker2_.control_fields.deadlock_probes_size(), 1);
  EXPECT_EQ(worker2_.control_fields.deadlock_probes(0).shard_id(), 2);

  rpc::ResponseBatch victim;
  *victim.add_deadlock_victims() = id;
  worker1_.Send(victim);
  EXPECT_EQ(WaitForResult(), sqlstate::kDeadlockDetected);
  TakeRequest(worker1_, rpc::Request::kAbort);
  TakeRequest(worker2_, rpc::Request::kAbort);
}

TEST_F(ShardTransactionTest, LimitsTheRateOfProbesToManyShards) {
  constexpr int kShardCount = 256;
  std::vector<ShardId> shard_ids;
  for (ShardId shard_id = 10; shard_id < 10 + kShardCount; ++shard_id) {
    shards_[shard_id] = shards_[2];
    shard_ids.push_back(shard_id);
  }
  StartTask(Write(shard_ids));
  const rpc::TransactionId id = TakeRequest(worker2_, rpc::Request::kWrite).transaction();
  rpc::ResponseBatch probes;
  for (int index = 0; index < kShardCount; ++index)
    *probes.add_deadlock_probes()->mutable_target() = id;
  for (const int expected_count : {kShardCount, 2 * kShardCount}) {
    worker2_.Send(probes);
    RunForMs(100);
    EXPECT_EQ(worker2_.control_fields.deadlock_probes_size(), expected_count);
  }
}

TEST_F(ShardTransactionTest, MarksKeepAlivesAsIdleUnlessBusy) {
  StartTask(Write({1}));
  AnswerRequest(worker1_, rpc::Request::kWrite);
  RunForMs(3500);
  EXPECT_EQ(worker1_.control_fields.keep_alives_size(), 3);
  transaction_->SetBusy(false);
  RunForMs(10000);
  const auto& keep_alives = worker1_.control_fields.keep_alives();
  EXPECT_EQ(std::ranges::count(keep_alives, rpc::TransactionReference::BUSY,
                               &rpc::TransactionReference::activity),
            4);
  EXPECT_EQ(keep_alives.size(), 13);
}

TEST_F(ShardTransactionTest, SendsNoKeepAliveWithoutALease) {
  StartTask(Write({1}));
  AnswerRequest(worker1_, rpc::Request::kWrite);
  client_.set_lease_expiry_us(client_.loop().GetMonotonicTimeUs() +
                              2500 * kMicrosecondsPerMillisecond);
  RunForMs(10000);
  EXPECT_EQ(worker1_.control_fields.keep_alives_size(), 2);
}

}  // namespace
}  // namespace kintsugi::coordinator
