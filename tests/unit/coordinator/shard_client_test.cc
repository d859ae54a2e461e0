#include "coordinator/execution/shard_client.h"

#include <gmock/gmock.h>

#include "rpc/operations.h"
#include "unit/coordinator/scripted_cluster.h"

namespace kintsugi::coordinator {
namespace {

rpc::Response MakeRows(const std::string& one_byte_rows, bool is_partial) {
  rpc::Response response;
  response.set_rows(one_byte_rows);
  response.set_row_count(one_byte_rows.size());
  response.set_is_partial(is_partial);
  return response;
}

class ShardClientTest : public ScriptedClusterTest {
 protected:
  // Gives the client 400 nodes, open connections, and the send interval of a high mean latency.
  void SimulateLoadedLargeCluster() {
    node_count_ = 400;
    for (const NodeId id : worker_ids_) client_.SendPing(id);
    RunForMs(50);
    SendIntervalPolicy& policy = client_.send_interval_policy();
    policy.set_max_interval_us(4000);
    for (int index = 0; index < 1000; ++index) policy.RecordFinishedCall(30'000);
    policy.RecordIteration(process_.loop().GetMonotonicTimeUs());
    worker1_.batch_count = worker2_.batch_count = 0;
  }

  void TearDown() override { tasks_.CancelAll(); }

  Task<Status> Call(rpc::Operation operation, ShardId shard_id) {
    ShardCall call(client_);
    rpc::SetOperation(call.request(), operation);
    call.request().set_shard_id(shard_id);
    call.Start({.cancellation = &cancellation_});
    while (true) {
      CO_RETURN_IF_ERROR(co_await call.Wait());
      rows_ += call.response().rows();
      row_count_ += call.response().row_count();
      if (!call.has_more_rows()) co_return Status();
      call.Continue();
    }
  }

  void Cancel() { cancellation_.Cancel(MakeError(sqlstate::kQueryCanceled, "cancelled")); }

  std::string rows_;
  uint64_t row_count_ = 0;
};

TEST_F(ShardClientTest, SendsOneBatchPerWorkerAndIteration) {
  for (int i = 0; i < 10; ++i) StartTask(Call(rpc::Request::kRead, 1));
  RunForMs(15);
  EXPECT_EQ(worker1_.requests.size(), 10);
  EXPECT_EQ(worker1_.batch_count, 1);
}

TEST_F(ShardClientTest, ReleasesASnapshotWithTheNextBatchOrTick) {
  StartTask(Call(rpc::Request::kRead, 1));
  AnswerRequest(worker1_, rpc::Request::kRead);
  EXPECT_EQ(WaitForResult(), "OK");
  RunForMs(50);
  const int batch_count = worker1_.batch_count;

  client_.ReleaseSnapshot(1, 7);
  RunForMs(5);
  StartTask(Call(rpc::Request::kRead, 1));
  AnswerRequest(worker1_, rpc::Request::kRead);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_THAT(worker1_.control_fields.released_snapshot_ids(), testing::ElementsAre(7));
  EXPECT_EQ(worker1_.batch_count, batch_count + 1);

  RunForMs(50);
  client_.ReleaseSnapshot(1, 8);
  RunForMs(15);
  EXPECT_THAT(worker1_.control_fields.released_snapshot_ids(), testing::ElementsAre(7, 8));
}

TEST_F(ShardClientTest, ReportsTheDurablePosition) {
  StartTask(Call(rpc::Request::kWrite, 1));
  rpc::ResponseBatch batch;
  batch.add_responses()->set_sequence(TakeRequest(worker1_, rpc::Request::kWrite).sequence());
  batch.set_durable_position(77);
  worker1_.Send(batch);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(reported_position_, 77);
}

TEST_F(ShardClientTest, RepeatsAWriteOnTheNewLeaderWithItsSequenceAndSchemaVersion) {
  StartTask(Call(rpc::Request::kWrite, 1));
  const rpc::Request first = TakeRequest(worker1_, rpc::Request::kWrite);
  shards_[1].schema_version = 5;
  PromoteFollower(1);
  const rpc::Request second = AnswerRequest(worker2_, rpc::Request::kWrite);
  EXPECT_EQ(second.first_sequence(), first.sequence());
  EXPECT_EQ(second.schema_version(), 0);
  EXPECT_EQ(second.epoch(), 2);
  EXPECT_EQ(worker2_.control_fields.sequence_floor(), first.sequence());
  EXPECT_EQ(WaitForResult(), "OK");
}

TEST_F(ShardClientTest, IgnoresAnswersToAnEarlierAttemptOnTheSameConnection) {
  for (const rpc::Outcome outcome : {rpc::WRONG_LEADER, rpc::OK, rpc::FAILED}) {
    StartTask(Call(rpc::Request::kWrite, 1));
    const rpc::Request first = TakeRequest(worker1_, rpc::Request::kWrite);
    shards_[1].leader_epoch = ++shards_[1].epoch;
    client_.OnClusterChanged();
    const rpc::Request second = TakeRequest(worker1_, rpc::Request::kWrite);
    worker1_.Respond(first, MakeOutcome(outcome));
    ASSERT_EQ(WaitForResult(), "pending");
    ASSERT_TRUE(worker1_.requests.empty());
    worker1_.Respond(second, {});
    EXPECT_EQ(WaitForResult(), "OK");
  }
}

TEST_F(ShardClientTest, AnswersAPingWithoutACallInFlight) {
  StartTask(Call(rpc::Request::kWrite, 1));
  AnswerRequest(worker1_, rpc::Request::kWrite);
  RunForMs(100);
  const int batch_count = worker1_.batch_count;
  rpc::ResponseBatch ping;
  ping.set_is_ping(true);
  worker1_.Send(ping);
  RunForMs(100);
  EXPECT_EQ(worker1_.batch_count, batch_count + 1);
}

TEST_F(ShardClientTest, ReportsADisconnectedLeaderAndReconnects) {
  StartTask(Call(rpc::Request::kWrite, 1));
  const rpc::Request first = TakeRequest(worker1_, rpc::Request::kWrite);
  const uint64_t connection_sequence = worker1_.control_fields.connection_sequence();
  worker1_.Disconnect();
  EXPECT_EQ(AnswerRequest(worker1_, rpc::Request::kWrite).first_sequence(), first.sequence());
  EXPECT_GT(worker1_.control_fields.connection_sequence(), connection_sequence);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_THAT(worker2_.control_fields.suspected_node_ids(), testing::ElementsAre(1));
}

TEST_F(ShardClientTest, SuspectsOnlyAWorkerThatIgnoresPings) {
  StartTask(Call(rpc::Request::kWrite, 1));
  EXPECT_EQ(WaitForResult(2 * kUnavailableTimeoutMs), "pending");
  EXPECT_EQ(worker2_.batch_count, 0);
  worker1_.process().SetPaused(true);
  RunForMs(80);
  EXPECT_THAT(worker2_.control_fields.suspected_node_ids(), testing::ElementsAre(1));
  EXPECT_EQ(WaitForResult(kUnavailableTimeoutMs + 200), sqlstate::kOutcomeUnknown);
}

TEST_F(ShardClientTest, PingsBackOffInALargeClusterUntilTheNextRequest) {
  node_count_ = 400;
  StartTask(Call(rpc::Request::kWrite, 1));
  RunForMs(3000);
  EXPECT_LT(worker1_.batch_count, 20);
  worker1_.process().SetPaused(true);
  StartTask(Call(rpc::Request::kWrite, 3));
  RunForMs(80);
  EXPECT_THAT(worker2_.control_fields.suspected_node_ids(), testing::ElementsAre(1));
}

TEST_F(ShardClientTest, PingsLaterInALoadedLargeCluster) {
  SimulateLoadedLargeCluster();
  StartTask(Call(rpc::Request::kWrite, 1));
  RunForMs(170);
  EXPECT_EQ(worker1_.batch_count, 1);
  worker1_.process().SetPaused(true);
  RunForMs(80);
  EXPECT_THAT(worker2_.control_fields.suspected_node_ids(), testing::ElementsAre(1));
}

TEST_F(ShardClientTest, AWriteThatWasNeverSentFailsDefinitely) {
  worker1_.process().Kill(/*is_silent=*/false);
  StartTask(Call(rpc::Request::kWrite, 1));
  EXPECT_EQ(WaitForResult(kUnavailableTimeoutMs + 200), sqlstate::kObjectNotInPrerequisiteState);
}

TEST_F(ShardClientTest, WaitsForTheNewerSchemaVersion) {
  StartTask(Call(rpc::Request::kWrite, 1));
  AnswerRequest(worker1_, rpc::Request::kWrite, MakeOutcome(rpc::STALE_SCHEMA));
  RunForMs(100);
  EXPECT_TRUE(worker1_.requests.empty());
  shards_[1].schema_version = 1;
  client_.OnClusterChanged();
  EXPECT_EQ(AnswerRequest(worker1_, rpc::Request::kWrite).schema_version(), 1);
  EXPECT_EQ(WaitForResult(), "OK");
}

TEST_F(ShardClientTest, CancelsAReadAtOnce) {
  worker1_.process().SetPaused(true);
  StartTask(Call(rpc::Request::kRead, 1));
  Cancel();
  EXPECT_EQ(WaitForResult(1), sqlstate::kQueryCanceled);
}

TEST_F(ShardClientTest, ACancelledWriteOnAFrozenWorkerHasAnUnknownOutcome) {
  StartTask(Call(rpc::Request::kWrite, 1));
  TakeRequest(worker1_, rpc::Request::kWrite);
  worker1_.process().SetPaused(true);
  Cancel();
  EXPECT_EQ(WaitForResult(1000), sqlstate::kOutcomeUnknown);
}

TEST_F(ShardClientTest, ACancelledWriteLearnsItsOutcomeFromTheNewLeader) {
  StartTask(Call(rpc::Request::kWrite, 1));
  TakeRequest(worker1_, rpc::Request::kWrite);
  Cancel();
  PromoteFollower(1);
  EXPECT_TRUE(AnswerRequest(worker2_, rpc::Request::kWrite).is_cancelled());
  EXPECT_EQ(WaitForResult(), "OK");
}

TEST_F(ShardClientTest, ResumesAStreamedReadIfTheNewLeaderReturnsTheSameRows) {
  StartTask(Call(rpc::Request::kRead, 1));
  AnswerRequest(worker1_, rpc::Request::kRead, MakeRows("abc", true));
  RunForMs(10);
  PromoteFollower(1);
  const rpc::Request request = AnswerRequest(worker2_, rpc::Request::kRead, MakeRows("ab", true));
  RunForMs(10);
  ASSERT_EQ(worker2_.control_fields.continuations_size(), 1);
  worker2_.Respond(request, MakeRows("cde", false));
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(rows_, "abcde");
  EXPECT_EQ(row_count_, 5);
}

TEST_F(ShardClientTest, FailsAStreamedReadIfTheNewLeaderReturnsOtherRows) {
  StartTask(Call(rpc::Request::kRead, 1));
  AnswerRequest(worker1_, rpc::Request::kRead, MakeRows("abc", true));
  RunForMs(10);
  PromoteFollower(1);
  AnswerRequest(worker2_, rpc::Request::kRead, MakeRows("axcde", false));
  EXPECT_EQ(WaitForResult(), sqlstate::kSerializationFailure);
  EXPECT_EQ(rows_, "abc");
}

class ParallelConfirmationTest : public ShardClientTest {
 protected:
  // Returns the sequence of a read whose rows have arrived without a proof.
  uint64_t StartUnprovenRead() {
    client_.set_requests_confirmations(true);
    StartTask(Call(rpc::Request::kRead, 1));
    rpc::Response response = MakeRows("old", false);
    response.set_needs_confirmation(true);
    const rpc::Request request = AnswerRequest(worker1_, rpc::Request::kRead, response);
    EXPECT_TRUE(request.read().is_confirmed_by_sender());
    EXPECT_EQ(WaitForResult(8), "pending");
    EXPECT_EQ(worker2_.control_fields.confirmations_size(), 1);
    return request.sequence();
  }

  void ExpectReadWithTheLeadersProof() {
    EXPECT_FALSE(AnswerRequest(worker1_, rpc::Request::kRead, MakeRows("new", false))
                     .read()
                     .is_confirmed_by_sender());
    EXPECT_EQ(WaitForResult(), "OK");
    EXPECT_EQ(rows_, "new");
  }
};

TEST_F(ParallelConfirmationTest, ReturnsTheRowsOnceTheFollowerConfirms) {
  rpc::ResponseBatch batch;
  batch.add_confirmed_sequences(StartUnprovenRead());
  worker2_.Send(batch);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(rows_, "old");
}

TEST_F(ParallelConfirmationTest, AsksTheWitnessOfASolePlacement) {
  Members& members = shards_[1].members;
  const Member follower = members.successor();
  members = {members.leader()};
  members.set_witness({follower, /*appointment_epoch=*/1});
  rpc::ResponseBatch batch;
  batch.add_confirmed_sequences(StartUnprovenRead());
  worker2_.Send(batch);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(rows_, "old");
}

TEST_F(ParallelConfirmationTest, DiscardsTheRowsIfTheFollowerRefuses) {
  rpc::ResponseBatch batch;
  batch.add_refused_sequences(StartUnprovenRead());
  worker2_.Send(batch);
  ExpectReadWithTheLeadersProof();
}

TEST_F(ParallelConfirmationTest, DiscardsTheRowsIfTheFollowerIsSilent) {
  StartUnprovenRead();
  ExpectReadWithTheLeadersProof();
}

TEST_F(ParallelConfirmationTest, WaitsLongerForTheFollowerUnderLoad) {
  SimulateLoadedLargeCluster();
  rpc::ResponseBatch batch;
  batch.add_confirmed_sequences(StartUnprovenRead());
  RunForMs(150);
  worker2_.Send(batch);
  EXPECT_EQ(WaitForResult(), "OK");
  EXPECT_EQ(rows_, "old");
}

TEST_F(ParallelConfirmationTest, LeavesProofsToTheLeaderUntilASilentFollowerAnswers) {
  StartUnprovenRead();
  worker2_.process().SetPaused(true);
  ExpectReadWithTheLeadersProof();
  rows_.clear();
  StartTask(Call(rpc::Request::kRead, 1));
  ExpectReadWithTheLeadersProof();

  worker2_.process().SetPaused(false);
  RunForMs(10);
  worker2_.control_fields.Clear();
  StartUnprovenRead();
}

TEST_F(ParallelConfirmationTest, RequestsConfirmationsWhileCallsAreSpreadOverManyWorkers) {
  constexpr int kCallCount = 100;
  client_.set_requests_confirmations(true);
  client_.SendPing(400);
  for (int index = 0; index < kCallCount; ++index) StartTask(Call(rpc::Request::kRead, 1));
  RunForMs(10);
  EXPECT_EQ(worker2_.control_fields.confirmations_size(), kCallCount);
}

}  // namespace
}  // namespace kintsugi::coordinator
