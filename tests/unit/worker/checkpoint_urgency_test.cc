#include "worker/checkpoint_urgency.h"

#include <gtest/gtest.h>

namespace kintsugi::worker {
namespace {

TEST(CheckpointUrgencyTest, RisesFromTheDueValueToTheLimit) {
  CheckpointUrgency urgency;
  urgency.Raise(/*value=*/5, /*due_value=*/10, /*max_value=*/20);
  EXPECT_EQ(urgency.value(), 0);
  EXPECT_EQ(urgency.GetConcurrency(), 1);
  for (int value = 11; value <= 20; ++value) {
    const CheckpointUrgency previous = urgency;
    urgency.Raise(value, 10, 20);
    EXPECT_GT(urgency.value(), previous.value());
    EXPECT_GT(urgency.GetStepSizeBytes(), previous.GetStepSizeBytes());
  }
  EXPECT_EQ(urgency.value(), 1);
}

TEST(CheckpointUrgencyTest, NearestLimitDecides) {
  CheckpointUrgency urgency;
  urgency.Raise(50, 10, 20);
  urgency.Raise(11, 10, 20);
  EXPECT_EQ(urgency.value(), 1);
  EXPECT_EQ(urgency.GetConcurrency(), 2);
}

}  // namespace
}  // namespace kintsugi::worker
