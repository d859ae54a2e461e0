#include "metadata/primary/start_quota.h"

#include <gtest/gtest.h>

namespace kintsugi::metadata {
namespace {

int AcquireAll(StartQuota& quota) {
  int count = 0;
  while (quota.TryAcquire()) ++count;
  return count;
}

TEST(StartQuotaTest, ShrinksToTheMinimumUnderSaturationAndGrowsAgain) {
  StartQuota quota;
  EXPECT_EQ(AcquireAll(quota), StartQuota::kInitialLimit);
  for (int tick = 0; tick < 10; ++tick) quota.AdjustLimit(/*is_saturated=*/true);
  EXPECT_EQ(AcquireAll(quota), StartQuota::kMinLimit);
  for (int tick = 0; tick < 40; ++tick) quota.AdjustLimit(/*is_saturated=*/false);
  EXPECT_GT(AcquireAll(quota), StartQuota::kInitialLimit);
}

}  // namespace
}  // namespace kintsugi::metadata
