#include "coordinator/execution/send_interval.h"

#include <gtest/gtest.h>

namespace kintsugi::coordinator {
namespace {

class SendIntervalPolicyTest : public testing::Test {
 protected:
  SendIntervalPolicyTest() { policy_.set_max_interval_us(4000); }

  // Returns the interval after 100 ms in which `client_count` clients make one call after another.
  int64_t RunClients(int64_t client_count, int64_t latency_us, int calls_per_iteration = 1) {
    for (const int64_t end_us = now_us_ + 100'000; now_us_ < end_us;) {
      for (int i = 0; i < calls_per_iteration; ++i) policy_.RecordFinishedCall(latency_us);
      policy_.RecordIteration(now_us_ += calls_per_iteration * latency_us / client_count);
    }
    return policy_.interval_us();
  }

  SendIntervalPolicy policy_;
  int64_t now_us_ = 0;
};

TEST_F(SendIntervalPolicyTest, FewClientsAreNotDelayedAtAnyLatency) {
  EXPECT_EQ(RunClients(16, 200), 0);
  EXPECT_EQ(RunClients(16, 20'000), 0);
}

TEST_F(SendIntervalPolicyTest, GrowsWithTheLatencyUpToTheLimit) {
  EXPECT_EQ(RunClients(100, 1000), 0);
  EXPECT_EQ(RunClients(100, 4000), 1000);
  EXPECT_EQ(RunClients(100, 8000), 2000);
  EXPECT_EQ(RunClients(1000, 30'000), 4000);
}

TEST_F(SendIntervalPolicyTest, SlowStatementsAreNotTakenForLoad) {
  EXPECT_EQ(RunClients(100, 1'000'000), 0);
}

TEST_F(SendIntervalPolicyTest, TheFirstRequestAfterAPauseIsNotDelayed) {
  EXPECT_GT(RunClients(100, 8000), 0);
  policy_.RecordIteration(now_us_ + 200'000);
  EXPECT_EQ(policy_.interval_us(), 0);
}

TEST_F(SendIntervalPolicyTest, ALoopIsLoadedOnlyIfItsIterationsDelayTheCalls) {
  RunClients(32, 1000, /*calls_per_iteration=*/4);
  EXPECT_TRUE(policy_.has_short_iterations());
  RunClients(16, 200, /*calls_per_iteration=*/8);
  EXPECT_FALSE(policy_.has_short_iterations());
  RunClients(1000, 10'000, /*calls_per_iteration=*/100);
  EXPECT_FALSE(policy_.has_short_iterations());
}

}  // namespace
}  // namespace kintsugi::coordinator
