#include "repair/compression_policy.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kintsugi::repair {
namespace {

class CompressionPolicyTest : public testing::Test {
 protected:
  // Copies 1,000 MB that compress by half, and returns how many were compressed. Rates are in MB/s.
  int CopyThrough(int64_t source_rate, int64_t network_rate, int64_t target_rate) {
    int compressed_count = 0;
    for (int count = 0; count < 1000; ++count) {
      compressed_count += policy_.should_compress();
      const int64_t source_us = 1'000'000 / source_rate;
      const int64_t arrival_us =
          std::max(source_us, (policy_.should_compress() ? 500'000 : 1'000'000) / network_rate);
      const int64_t total_us = std::max(arrival_us, 1'000'000 / target_rate);
      policy_.SetBlocked(now_us_, false);
      policy_.SetBlocked(now_us_ + source_us, true);
      policy_.RecordAcknowledgment(now_us_ += total_us, received_bytes_ += 1'000'000,
                                   target_wait_us_ += total_us - arrival_us);
    }
    return compressed_count;
  }

  CompressionPolicy policy_;
  int64_t now_us_ = 1;
  int64_t target_wait_us_ = 0;
  uint64_t received_bytes_ = 0;
};

TEST_F(CompressionPolicyTest, DoesNotCompressIfTheSourceOrTheTargetIsTheLimit) {
  EXPECT_EQ(CopyThrough(50, 125, 500), 0);
  EXPECT_EQ(CopyThrough(500, 125, 50), 0);
}

TEST_F(CompressionPolicyTest, CompressesWhileThatBeatsTheNetwork) {
  EXPECT_GT(CopyThrough(1000, 125, 1000), 950);
  EXPECT_EQ(CopyThrough(200, 125, 1000), 1000);
  EXPECT_LT(CopyThrough(50, 125, 1000), 50);
}

}  // namespace
}  // namespace kintsugi::repair
