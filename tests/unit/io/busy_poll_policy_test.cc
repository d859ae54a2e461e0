#include "io/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace kintsugi {
namespace {

int64_t RecordWaits(BusyPollPolicy& policy, int count, int64_t duration_us) {
  for (int i = 0; i < count; ++i) policy.RecordWait(duration_us);
  return policy.GetPollDurationUs(/*now_us=*/1);
}

TEST(BusyPollPolicyTest, PollsOnlyWhileMostWaitsAreShort) {
  BusyPollPolicy policy(200);
  EXPECT_EQ(RecordWaits(policy, 5, 50), 0);
  EXPECT_EQ(RecordWaits(policy, 30, 50), 200);
  EXPECT_EQ(RecordWaits(policy, 2, 5000), 200);
  EXPECT_EQ(RecordWaits(policy, 20, 5000), 0);
}

TEST(BusyPollPolicyTest, PausesAfterAnotherThreadHasUsedTheCore) {
  BusyPollPolicy policy(200);
  RecordWaits(policy, 32, 50);
  policy.RecordYield(1000, 1002);
  EXPECT_EQ(policy.GetPollDurationUs(1002), 200);
  policy.RecordYield(1002, 3000);
  EXPECT_EQ(policy.GetPollDurationUs(3000), 0);
  EXPECT_EQ(policy.GetPollDurationUs(100'000), 200);
}

TEST(BusyPollPolicyTest, ALimitOfZeroDisablesIt) {
  BusyPollPolicy policy(0);
  EXPECT_EQ(RecordWaits(policy, 100, 0), 0);
}

}  // namespace
}  // namespace kintsugi
