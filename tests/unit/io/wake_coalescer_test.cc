#include "io/wake_coalescer.h"

#include <gtest/gtest.h>

namespace kintsugi {
namespace {

class WakeCoalescerTest : public testing::Test {
 protected:
  // Returns the delay after 30 ms of iterations that are `period_us` apart.
  int64_t RunIterations(WakeCoalescer& coalescer, int64_t period_us, size_t event_count) {
    for (const int64_t end_us = now_us_ + 30000; now_us_ < end_us;) {
      coalescer.RecordIteration(now_us_ += period_us, event_count);
    }
    return coalescer.GetDelayUs(now_us_ + 10);
  }

  int64_t now_us_ = 0;
};

TEST_F(WakeCoalescerTest, DelaysOnlyFrequentConcurrentEvents) {
  WakeCoalescer coalescer(200);
  EXPECT_EQ(RunIterations(coalescer, 30, 1), 0);
  EXPECT_EQ(RunIterations(coalescer, 1000, 4), 0);
  EXPECT_EQ(RunIterations(coalescer, 50, 2), 190);
  EXPECT_EQ(coalescer.GetDelayUs(now_us_ + 300), 0);
  EXPECT_EQ(RunIterations(coalescer, 200, 1), 0);
}

TEST_F(WakeCoalescerTest, AnIntervalOfZeroDisablesIt) {
  WakeCoalescer coalescer(0);
  EXPECT_EQ(RunIterations(coalescer, 10, 100), 0);
}

}  // namespace
}  // namespace kintsugi
