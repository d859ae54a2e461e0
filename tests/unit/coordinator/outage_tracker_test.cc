#include <gmock/gmock.h>

#include "rpc/operations.h"
#include "unit/coordinator/scripted_cluster.h"

namespace kintsugi::coordinator {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kSessionCount = 40;

// The two scripted workers are a minority of the cluster.
class OutageTest : public ScriptedClusterTest {
 protected:
  OutageTest() {
    worker_ids_ = {1, 2, 3, 4, 5};
    client_.OnClusterChanged();
    client_.outages().AdjustSessionCount(kSessionCount);
  }
  void TearDown() override { tasks_.CancelAll(); }

  void SetWorkersPaused(bool is_paused) {
    worker1_.process().SetPaused(is_paused);
    worker2_.process().SetPaused(is_paused);
  }

  // The calls alternate between the two leaders.
  void StartSessions(int count, rpc::Operation operation = rpc::Request::kRead) {
    for (int index = 0; index < count; ++index) tasks_.Spawn(RunCall(operation, 1 + index % 2));
  }

  Task<> RunCall(rpc::Operation operation, ShardId shard_id) {
    Cancellation cancellation;
    ShardCall call(client_);
    rpc::SetOperation(call.request(), operation);
    call.request().set_shard_id(shard_id);
    call.Start({.cancellation = &cancellation});
    const Status status = co_await call.Wait();
    outcomes_.push_back(status.ok() ? "OK" : status.error().sqlstate);
  }

  std::vector<std::string> outcomes_;
};

TEST_F(OutageTest, FailsAfterASecondOnceAQuarterOfTheSessionsWait) {
  SetWorkersPaused(true);
  StartSessions(kSessionCount / 4);
  RunForMs(950);
  EXPECT_THAT(outcomes_, IsEmpty());
  RunForMs(300);
  EXPECT_EQ(outcomes_.size(), kSessionCount / 4);
  EXPECT_THAT(outcomes_, Each("55000"));
}

TEST_F(OutageTest, FewerSessionsKeepWaiting) {
  SetWorkersPaused(true);
  StartSessions(kSessionCount / 4 - 1);
  RunForMs(kUnavailableTimeoutMs - 100);
  EXPECT_THAT(outcomes_, IsEmpty());
}

TEST_F(OutageTest, OnlyAWriteThatWasSentHasAnUnknownOutcome) {
  SetWorkersPaused(true);
  StartSessions(kSessionCount, rpc::Request::kWrite);
  RunForMs(1250);
  EXPECT_EQ(outcomes_.size(), kSessionCount);
  EXPECT_THAT(std::exchange(outcomes_, {}), Each("08007"));
  // No request has waited for this shard of the same workers.
  tasks_.Spawn(RunCall(rpc::Request::kWrite, 3));
  RunForMs(1);
  EXPECT_THAT(outcomes_, ElementsAre("55000"));
}

TEST_F(OutageTest, AProbeEndsTheOutage) {
  SetWorkersPaused(true);
  StartSessions(kSessionCount);
  RunForMs(1250);
  SetWorkersPaused(false);
  RunForMs(300);
  outcomes_.clear();
  worker1_.requests.clear();
  StartSessions(1);
  AnswerRequest(worker1_, rpc::Request::kRead);
  RunForMs(50);
  EXPECT_THAT(outcomes_, ElementsAre("OK"));
}

TEST_F(OutageTest, NoWorkerIsPingedBeforeTheFirstSession) {
  ShardClient client(process_.loop(), cluster_view(), {"coordinator", "secret"},
                     kUnavailableTimeoutMs);
  client.SetSession(257, 0);
  client.SendPing(1);
  RunForMs(100);
  EXPECT_EQ(worker1_.batch_count, 0);
  client.SetSession(257, 2);
  client.SendPing(1);
  RunForMs(100);
  EXPECT_EQ(worker1_.batch_count, 1);
}

TEST_F(OutageTest, SilenceWithoutALeaseIsNoOutage) {
  client_.set_lease_expiry_us(0);
  SetWorkersPaused(true);
  for (const NodeId node_id : {1, 2}) {
    client_.outages().RecordSilence(node_id, process_.loop().GetMonotonicTimeUs());
  }
  RunForMs(2500);
  SetWorkersPaused(false);
  client_.set_lease_expiry_us(INT64_MAX);
  StartSessions(kSessionCount);
  RunForMs(300);
  EXPECT_THAT(outcomes_, IsEmpty());
  EXPECT_EQ(worker1_.requests.size() + worker2_.requests.size(), kSessionCount);
}

TEST_F(OutageTest, TheOutageOfDownWorkersRestartsWithTheLease) {
  stalled_ids_ = {1, 2};
  client_.OnClusterChanged();
  client_.set_lease_expiry_us(0);
  RunForMs(6000);
  client_.set_lease_expiry_us(INT64_MAX);
  RunForMs(950);
  EXPECT_FALSE(client_.outages().FindOutage(1).has_value());
  client_.set_lease_expiry_us(INT64_MAX);
  RunForMs(100);
  EXPECT_TRUE(client_.outages().FindOutage(1).has_value());
}

TEST_F(OutageTest, APauseOfTheCoordinatorIsNoOutage) {
  for (const NodeId node_id : {1, 2}) {
    client_.outages().RecordSilence(node_id, process_.loop().GetMonotonicTimeUs());
  }
  process_.SetPaused(true);
  RunForMs(1500);
  process_.SetPaused(false);
  StartSessions(kSessionCount);
  RunForMs(300);
  EXPECT_THAT(outcomes_, IsEmpty());
  EXPECT_EQ(worker1_.requests.size() + worker2_.requests.size(), kSessionCount);
}

TEST_F(OutageTest, ASlowFailoverFailsNothing) {
  worker1_.process().SetPaused(true);
  StartSessions(kSessionCount);
  RunForMs(kUnavailableTimeoutMs - 100);
  EXPECT_THAT(outcomes_, IsEmpty());
}

TEST_F(OutageTest, SessionsWaitWhileMostWorkersAreSilent) {
  worker_ids_ = {1, 2, 3};
  client_.OnClusterChanged();
  SetWorkersPaused(true);
  StartSessions(kSessionCount);
  RunForMs(kUnavailableTimeoutMs - 100);
  EXPECT_THAT(outcomes_, IsEmpty());
}

}  // namespace
}  // namespace kintsugi::coordinator
