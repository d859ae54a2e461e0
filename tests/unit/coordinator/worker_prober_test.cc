#include "coordinator/execution/worker_prober.h"

#include <gmock/gmock.h>

#include "unit/coordinator/scripted_cluster.h"

namespace kintsugi::coordinator {
namespace {

using WorkerProberTest = ScriptedClusterTest;

TEST_F(WorkerProberTest, PingsOnlyAWorkerThatSendsNothingElse) {
  std::vector<NodeId> reachable_ids;
  WorkerProber prober(client_, [&](std::vector<NodeId> ids, const std::vector<NodeId>&) {
    reachable_ids = std::move(ids);
  });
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

}  // namespace
}  // namespace kintsugi::coordinator
