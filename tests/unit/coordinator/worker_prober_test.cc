#include "coordinator/execution/worker_prober.h"

#include <gmock/gmock.h>

#include "unit/coordinator/scripted_cluster.h"

namespace kintsugi::coordinator {
namespace {

using WorkerProberTest = ScriptedClusterTest;

TEST_F(WorkerProberTest, PingsOnlyAWorkerThatSendsNothingElse) {
  std::vector<NodeId> reachable_ids;
  WorkerProber prober(
      client_, /*tests_network=*/true,
      [&](std::vector<NodeId> ids, const std::vector<NodeId>&) { reachable_ids = std::move(ids); });
  prober.SetWorkers({1, 2}, {});
  for (int i = 0; i < 20; ++i) {
    RunForMs(100);
    EXPECT_THAT(reachable_ids, testing::ElementsAre(1, 2));
    worker1_.Send({});
  }
  EXPECT_EQ(worker1_.batch_count, 1);
  EXPECT_GE(worker2_.batch_count, 8);
  worker1_.process().SetPaused(true);
  RunForMs(600);
  EXPECT_THAT(reachable_ids, testing::ElementsAre(2));
}

TEST_F(WorkerProberTest, OtherLoopsPingAgainOnlyAfterAnUnansweredBatch) {
  std::vector<NodeId> reachable_ids;
  WorkerProber prober(
      client_, /*tests_network=*/false,
      [&](std::vector<NodeId> ids, const std::vector<NodeId>&) { reachable_ids = std::move(ids); });
  worker2_.process().SetPaused(true);
  prober.SetWorkers({1, 2}, {});
  RunForMs(2000);
  EXPECT_THAT(reachable_ids, testing::ElementsAre(1));
  EXPECT_EQ(worker1_.batch_count, 1);

  worker2_.process().SetPaused(false);
  worker1_.process().SetPaused(true);
  client_.RenewSnapshot(1, /*snapshot_id=*/1);
  RunForMs(600);
  EXPECT_THAT(reachable_ids, testing::ElementsAre(2));
}

TEST_F(WorkerProberTest, AnAnswerFromBeforeTheProbesIsNotTrusted) {
  std::vector<NodeId> reachable_ids;
  WorkerProber prober(
      client_, /*tests_network=*/false,
      [&](std::vector<NodeId> ids, const std::vector<NodeId>&) { reachable_ids = std::move(ids); });
  client_.SendPing(1);
  RunForMs(1000);
  worker1_.process().SetPaused(true);
  prober.SetWorkers({1}, {});
  RunForMs(100);
  EXPECT_THAT(reachable_ids, testing::IsEmpty());
}

}  // namespace
}  // namespace kintsugi::coordinator
