#include "worker/bulk_write_detector.h"

#include <gtest/gtest.h>

namespace kintsugi::worker {
namespace {

constexpr int64_t kSecondUs = 1'000'000;

class BulkWriteDetectorTest : public testing::Test {
 protected:
  // Returns whether the write has counted as a bulk write.
  bool WriteLargeRow(int64_t sync_us) {
    input_.unsynced_bytes = 100'000;
    ++input_.last_sequence;
    const bool is_bulk_write = detector_.Step(input_);
    input_.now_us += sync_us;
    input_.unsynced_bytes = 0;
    input_.durable_sequence = input_.last_sequence;
    EXPECT_FALSE(detector_.Step(input_));
    return is_bulk_write;
  }

  BulkWriteDetector detector_{/*slow_sync_us=*/300'000};
  BulkWriteDetector::Input input_;
};

TEST_F(BulkWriteDetectorTest, LargeRowsDoNotHideADiskThatStaysSlow) {
  for (int count = 0; count < 30; ++count) EXPECT_EQ(WriteLargeRow(2 * kSecondUs), count < 5);
  EXPECT_EQ(detector_.end_time_us(), 18 * kSecondUs);
  WriteLargeRow(1000);
  EXPECT_TRUE(WriteLargeRow(1000));
}

TEST_F(BulkWriteDetectorTest, LoadWithPausesBetweenItsStallsStaysABulkWrite) {
  for (int count = 0; count < 30; ++count) {
    EXPECT_TRUE(WriteLargeRow(count % 5 == 0 ? 1000 : 2 * kSecondUs));
  }
}

}  // namespace
}  // namespace kintsugi::worker
