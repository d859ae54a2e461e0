#include "coordinator/execution/batch_interval.h"

#include <gtest/gtest.h>

namespace kintsugi::coordinator {
namespace {

// Returns the interval after 100 ms of calls that start `gap_us` apart.
uint32_t ComputeSteadyIntervalUs(int64_t gap_us, size_t in_flight_count, size_t paused_count = 0) {
  BatchIntervalPolicy policy;
  std::vector<int64_t> window_times_us(in_flight_count + paused_count, -1);
  uint32_t interval_us = 0;
  for (int64_t now_us = gap_us; now_us < 100000; now_us += gap_us) {
    policy.CountCall(window_times_us[now_us / gap_us % window_times_us.size()]);
    interval_us = policy.ComputeIntervalUs(now_us, in_flight_count);
  }
  return interval_us;
}

TEST(BatchIntervalPolicyTest, FewClientsAreNotDelayedAtAnyRate) {
  EXPECT_EQ(ComputeSteadyIntervalUs(5, 16), 0);
  EXPECT_EQ(ComputeSteadyIntervalUs(5000, 16), 0);
}

TEST(BatchIntervalPolicyTest, TheIntervalIsASmallShareOfTheLatency) {
  constexpr int64_t kInFlightCount = 200;
  for (const int64_t gap_us : {5, 50, 5000}) {
    const uint32_t interval_us = ComputeSteadyIntervalUs(gap_us, kInFlightCount);
    EXPECT_GT(interval_us, 0);
    EXPECT_LT(interval_us, gap_us * kInFlightCount / 8);
  }
}

TEST(BatchIntervalPolicyTest, ManyPausingSessionsGetASmallShareOfTheirPause) {
  const uint32_t interval_us = ComputeSteadyIntervalUs(30, 16, /*paused_count=*/300);
  EXPECT_GT(interval_us, 0);
  EXPECT_LT(interval_us, 30 * 300 / 16);
}

TEST(BatchIntervalPolicyTest, TheCommitsOfFewClientsAreNotTakenForManySessions) {
  BatchIntervalPolicy policy;
  for (int64_t now_us = 50; now_us < 100000; now_us += 50) {
    int64_t window_time_us = -1;
    policy.CountCall(window_time_us);
    ASSERT_EQ(policy.ComputeIntervalUs(now_us, 16), 0);
  }
}

TEST(BatchIntervalPolicyTest, ManySessionsAreNotDelayedAtALowRate) {
  EXPECT_EQ(ComputeSteadyIntervalUs(500, 1, /*paused_count=*/5000), 0);
}

}  // namespace
}  // namespace kintsugi::coordinator
