#include "coordinator/session/loop_balancer.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

namespace kintsugi::coordinator {
namespace {

TEST(AssignLoopTest, SpreadsConsecutiveClientsEvenly) {
  constexpr int kClientsPerLoop = 16;
  for (size_t loop_count = 1; loop_count <= 8; ++loop_count) {
    for (uint64_t first_number = 0; first_number < 1000; ++first_number) {
      std::vector<int> counts(loop_count);
      for (uint64_t i = 0; i < kClientsPerLoop * loop_count; ++i) {
        ++counts.at(AssignLoop(first_number + i, loop_count));
      }
      for (const int count : counts) ASSERT_NEAR(count, kClientsPerLoop, 4);
    }
  }
}

TEST(AssignLoopTest, AnAddedLoopMovesClientsOnlyToItself) {
  for (uint64_t number = 0; number < 1000; ++number) {
    for (size_t loop_count = 1; loop_count < 8; ++loop_count) {
      const size_t index = AssignLoop(number, loop_count + 1);
      ASSERT_TRUE(index == loop_count || index == AssignLoop(number, loop_count));
    }
  }
}

class LoopBalancerTest : public testing::Test {
 protected:
  // Returns the fraction of `duration_ms` for which each number of loops was active.
  std::map<size_t, double> RunLoad(int64_t duration_ms,
                                   const std::function<double(size_t)>& get_utilization) {
    std::map<size_t, double> fractions;
    const int64_t step_count = duration_ms * 1000 / LoopBalancer::kReportIntervalUs;
    for (int64_t step = 0; step < step_count; ++step) {
      now_us_ += LoopBalancer::kReportIntervalUs;
      const size_t count = balancer_.active_loop_count();
      fractions[count] += 1.0 / static_cast<double>(step_count);
      for (size_t index = 0; index < count; ++index) {
        balancer_.ReportUtilization(index, get_utilization(count), now_us_);
      }
    }
    return fractions;
  }

  LoopBalancer balancer_{8};
  int64_t now_us_ = 1'000'000;
};

TEST_F(LoopBalancerTest, AddsLoopsOnlyWhileTheActiveOnesAreSaturated) {
  RunLoad(1000, [](size_t) { return 0.7; });
  EXPECT_EQ(balancer_.active_loop_count(), 1);
  RunLoad(600, [](size_t count) { return count < 4 ? 1.0 : 0.7; });
  EXPECT_EQ(balancer_.active_loop_count(), 4);
  RunLoad(400, [](size_t) { return 1.0; });
  EXPECT_EQ(balancer_.active_loop_count(), 8);
  RunLoad(2000, [](size_t) { return 0.1; });
  EXPECT_EQ(balancer_.active_loop_count(), 1);
}

TEST_F(LoopBalancerTest, RepeatsAFailedReductionRarely) {
  std::map<size_t, double> fractions =
      RunLoad(120'000, [](size_t count) { return count <= 2 ? 1.0 : 0.55; });
  EXPECT_GT(fractions[3], 0.99);
  RunLoad(70'000, [](size_t count) { return count == 2 ? 0.7 : 0.55; });
  EXPECT_EQ(balancer_.active_loop_count(), 2);
}

}  // namespace
}  // namespace kintsugi::coordinator
