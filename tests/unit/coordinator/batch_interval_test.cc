#include "coordinator/execution/batch_interval.h"

#include <gtest/gtest.h>

namespace kintsugi::coordinator {
namespace {

// Returns the interval after 100 ms of calls that start `gap_us` apart.
uint32_t ComputeSteadyIntervalUs(int64_t gap_us, size_t in_flight_count) {
  BatchIntervalPolicy policy;
  uint32_t interval_us = 0;
  for (int64_t now_us = gap_us; now_us < 100000; now_us += gap_us) {
    policy.CountCall();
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
    EXPECT_LT(interval_us, gap_us * kInFlightCount / 4);
  }
}

}  // namespace
}  // namespace kintsugi::coordinator
