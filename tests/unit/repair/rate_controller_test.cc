#include "repair/rate_controller.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kintsugi::repair {
namespace {

constexpr int64_t kStepUs = 1000;
constexpr double kIdleLatencyUs = 2000;

class RateControllerTest : public testing::Test {
 protected:
  // Models a disk as a queue for ten seconds, and returns the mean rate of the copies.
  double RunCopies(double spare_bytes_per_second) {
    for (int i = 0; i < 1000; ++i) controller_.RecordLatency(now_us_ += kStepUs, kIdleLatencyUs);
    double moved_bytes = 0;
    for (int i = 0; i < 10000; ++i) {
      const double rate = std::min(controller_.GetRate(now_us_), 0.95 * spare_bytes_per_second);
      controller_.RecordTransfer(Direction::kReceive, rate * kStepUs / 1e6);
      controller_.RecordLatency(now_us_ += kStepUs,
                                kIdleLatencyUs / (1 - rate / spare_bytes_per_second));
      moved_bytes += rate * kStepUs / 1e6;
    }
    return moved_bytes / 10;
  }

  RateController controller_{/*yields_to_traffic=*/true};
  int64_t now_us_ = 1'000'000;
};

TEST_F(RateControllerTest, TakesAboutHalfOfTheSpareBandwidth) {
  for (const double spare_bytes_per_second : {200e6, 3000e6}) {
    EXPECT_NEAR(RunCopies(spare_bytes_per_second) / spare_bytes_per_second, 0.5, 0.1);
  }
}

TEST_F(RateControllerTest, KeepsAMinimumRateOnASlowDisk) { EXPECT_GT(RunCopies(60e6), 48e6); }

TEST_F(RateControllerTest, AppliesOnlyTheOperatorLimitWithoutTraffic) {
  RunCopies(200e6);
  controller_.RecordLatency(now_us_ + 1'000'000, kIdleLatencyUs);  // A repair's own sync.
  EXPECT_EQ(controller_.GetRate(now_us_ + 1'000'000), 0);
  controller_.SetLimit(1000);
  EXPECT_EQ(controller_.GetRate(now_us_ + 1'000'000), 1000);
}

}  // namespace
}  // namespace kintsugi::repair
