#include "metadata/shard_map.h"

#include <gtest/gtest.h>

#include <array>
#include <limits>

namespace kintsugi::metadata {
namespace {

// Stored rows depend on these boundaries.
TEST(ShardMapTest, DividesTheHashSpaceIntoEqualRanges) {
  const ShardMap map(10, 3);
  EXPECT_EQ(map.GetShardIdForHash(0), ShardId(10));
  EXPECT_EQ(map.GetShardIdForHash(0x5555555555555555), ShardId(10));
  EXPECT_EQ(map.GetShardIdForHash(0x5555555555555556), ShardId(11));
  EXPECT_EQ(map.GetShardIdForHash(0xAAAAAAAAAAAAAAAA), ShardId(11));
  EXPECT_EQ(map.GetShardIdForHash(0xAAAAAAAAAAAAAAAB), ShardId(12));
  EXPECT_EQ(map.GetShardIdForHash(std::numeric_limits<uint64_t>::max()), ShardId(12));
}

TEST(ShardMapTest, ContainsNoShardOfOtherGroups) {
  const ShardMap map(10, 3);
  EXPECT_FALSE(map.ContainsShard(9));
  EXPECT_EQ(map.FindRangeIndex(10), 0U);
  EXPECT_EQ(map.FindRangeIndex(12), 2U);
  EXPECT_FALSE(map.ContainsShard(13));
}

TEST(ShardMapTest, SplitKeepsTheRangesOfOtherShards) {
  for (const uint32_t shard_count : {2, 3, 7, 1000}) {
    const ShardMap map(10, shard_count);
    const std::array<uint64_t, 2> boundaries = {100, 101};
    const ShardMap split_map = map.SplitShard(10, boundaries, 5000);
    EXPECT_EQ(split_map.GetShardIdForHash(99), ShardId(5000));
    EXPECT_EQ(split_map.GetShardIdForHash(100), ShardId(5001));
    EXPECT_EQ(split_map.GetShardIdForHash(101), ShardId(5002));
    for (uint32_t index = 1; index < shard_count; ++index) {
      const HashRange range = map.GetRange(index);
      EXPECT_EQ(map.GetRangeIndexForHash(range.first - 1), index - 1);
      EXPECT_EQ(map.GetRangeIndexForHash(range.first), index);
      EXPECT_EQ(split_map.GetRange(index + 2), range);
      EXPECT_EQ(split_map.GetShardIdForHash(range.last), map.GetShardId(index));
    }
  }
}

TEST(ShardMapTest, ListsIdsInAscendingOrderWhenSplitsEndOutOfOrder) {
  const std::array<uint64_t, 1> low = {1};
  const std::array<uint64_t, 1> high = {UINT64_MAX};
  const ShardMap map = ShardMap(10, 3).SplitShard(10, low, 30).SplitShard(12, high, 20);
  EXPECT_EQ(map.ListShardIds(), (std::vector<ShardId>{11, 20, 21, 30, 31}));
  EXPECT_EQ(map.GetShardIdForHash(UINT64_MAX), ShardId(21));
  EXPECT_FALSE(map.ContainsShard(10));
}

}  // namespace
}  // namespace kintsugi::metadata
