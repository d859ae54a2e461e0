#include "worker/offload_policy.h"

#include <gtest/gtest.h>

namespace kintsugi::worker {
namespace {

size_t ComputeSteadySize(OffloadPolicy& policy, double utilization) {
  for (int tick = 0; tick < 50; ++tick) policy.RecordUtilization(utilization);
  return policy.GetMinBatchSize();
}

TEST(OffloadPolicyTest, OffloadsShortQueuesOnlyWhileTheLoopIsBusy) {
  OffloadPolicy policy(75);
  EXPECT_LT(ComputeSteadySize(policy, 0.8), 10);
  EXPECT_GT(ComputeSteadySize(policy, 0.7), 100);
}

TEST(OffloadPolicyTest, TheExtremeTargetsIgnoreTheUtilization) {
  OffloadPolicy always(0);
  OffloadPolicy never(100);
  EXPECT_EQ(ComputeSteadySize(always, 0), 1);
  EXPECT_EQ(ComputeSteadySize(never, 1.1), SIZE_MAX);
}

}  // namespace
}  // namespace kintsugi::worker
