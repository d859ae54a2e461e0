#include "worker/checkpoint_pace.h"

#include <gtest/gtest.h>

namespace kintsugi::worker {
namespace {

constexpr int64_t kStepDurationUs = 1000;

TEST(CheckpointPaceTest, LeavesTheDiskIdleMostOfTheTimeWhileNoLimitIsNear) {
  CheckpointPace pace;
  pace.RaiseUrgency(/*value=*/5, /*due_value=*/10, /*max_value=*/20);
  EXPECT_GT(pace.GetPauseUs(kStepDurationUs), 10 * kStepDurationUs);
  EXPECT_EQ(pace.GetConcurrency(), 1);
}

TEST(CheckpointPaceTest, AcceleratesUntilTheLimitIsReached) {
  CheckpointPace pace;
  for (int value = 11; value <= 20; ++value) {
    const CheckpointPace previous = pace;
    pace.RaiseUrgency(value, 10, 20);
    EXPECT_LT(pace.GetPauseUs(kStepDurationUs), previous.GetPauseUs(kStepDurationUs));
    EXPECT_GT(pace.GetStepSizeBytes(), previous.GetStepSizeBytes());
  }
  EXPECT_EQ(pace.GetPauseUs(kStepDurationUs), 0);
}

TEST(CheckpointPaceTest, NearestLimitDecides) {
  CheckpointPace pace;
  pace.RaiseUrgency(50, 10, 20);
  pace.RaiseUrgency(11, 10, 20);
  EXPECT_EQ(pace.GetPauseUs(kStepDurationUs), 0);
  EXPECT_EQ(pace.GetConcurrency(), 2);
}

}  // namespace
}  // namespace kintsugi::worker
