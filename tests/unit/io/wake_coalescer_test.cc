#include "io/wake_coalescer.h"

#include <gtest/gtest.h>

namespace kintsugi {
namespace {

class WakeCoalescerTest : public testing::Test {
 protected:
  // Returns the delay after 30 ms of iterations that are `period_us` apart.
  int64_t RunIterations(WakeCoalescer& coalescer, int64_t period_us, size_t event_count,
                        int64_t suggestion_us) {
    for (const int64_t end_us = now_us_ + 30000; now_us_ < end_us;) {
      coalescer.SuggestInterval(suggestion_us);
      coalescer.RecordIteration(now_us_ += period_us, event_count);
    }
    return coalescer.GetDelayUs(now_us_ + 10);
  }

  int64_t now_us_ = 0;
};

TEST_F(WakeCoalescerTest, FollowsTheSuggestionsUpToItsLimit) {
  WakeCoalescer coalescer(500);
  EXPECT_EQ(RunIterations(coalescer, 50, 2, 0), 0);
  EXPECT_EQ(RunIterations(coalescer, 50, 2, 200), 190);
  EXPECT_EQ(coalescer.GetDelayUs(now_us_ + 300), 0);
  EXPECT_EQ(RunIterations(coalescer, 50, 2, 9000), 490);
}

TEST_F(WakeCoalescerTest, DoesNotDelayInfrequentEvents) {
  WakeCoalescer coalescer(500);
  EXPECT_EQ(RunIterations(coalescer, 1000, 1, 500), 0);
}

TEST_F(WakeCoalescerTest, ForgetsOldSuggestions) {
  WakeCoalescer coalescer(500);
  EXPECT_GT(RunIterations(coalescer, 50, 2, 500), 0);
  for (int i = 0; i < 500; ++i) coalescer.RecordIteration(now_us_ += 50, 2);
  EXPECT_EQ(coalescer.interval_us(), 0);
}

TEST_F(WakeCoalescerTest, ALimitOfZeroDisablesIt) {
  WakeCoalescer coalescer(0);
  EXPECT_EQ(RunIterations(coalescer, 10, 100, 500), 0);
}

}  // namespace
}  // namespace kintsugi
