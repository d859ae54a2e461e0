#include "coordinator/execution/polling_policy.h"

#include <gtest/gtest.h>

namespace kintsugi::coordinator {
namespace {

class PollingPolicyTest : public testing::Test {
 protected:
  // Returns the decision after a second at that rate.
  bool RunTraffic(int64_t calls_per_second, int64_t session_count) {
    bool are_sessions_busy = false;
    for (int64_t count = 0; count < calls_per_second; ++count) {
      now_us_ += 1'000'000 / calls_per_second;
      policy_.CountCall();
      are_sessions_busy = policy_.AreSessionsBusy(now_us_, session_count);
    }
    return are_sessions_busy;
  }

 private:
  PollingPolicy policy_;
  int64_t now_us_ = 0;
};

TEST_F(PollingPolicyTest, PollsForOneBusyClientButNotForAPoolAtTheSameRate) {
  EXPECT_TRUE(RunTraffic(5000, /*session_count=*/1));
  EXPECT_FALSE(RunTraffic(5000, /*session_count=*/32));
}

TEST_F(PollingPolicyTest, PollsOnlyWhileAPoolIsSaturated) {
  EXPECT_TRUE(RunTraffic(25'000, /*session_count=*/32));
  EXPECT_FALSE(RunTraffic(10'000, /*session_count=*/32));
}

}  // namespace
}  // namespace kintsugi::coordinator
