#include "metadata/split_plan.h"

#include <queue>
#include <utility>

#include "metadata/splits.h"

namespace kintsugi::metadata {
namespace {

// Prefers a divisor, so that the later splits of the children give equal ranges.
uint32_t LimitPartCount(uint32_t part_count) {
  if (part_count <= kMaxSplitChildCount) return part_count;
  for (uint32_t count = kMaxSplitChildCount; count > 1; --count) {
    if (part_count % count == 0) return count;
  }
  return 2;
}

}  // namespace

std::vector<uint64_t> DivideRange(HashRange range, uint32_t part_count) {
  const __uint128_t hash_count = __uint128_t{range.last - range.first} + 1;
  std::vector<uint64_t> boundaries;
  for (uint32_t index = 1; index < part_count; ++index) {
    boundaries.push_back(range.first + static_cast<uint64_t>(hash_count * index / part_count));
  }
  return boundaries;
}

std::vector<uint64_t> IsolateHash(HashRange range, uint64_t hash) {
  std::vector<uint64_t> boundaries;
  if (hash > range.first) boundaries.push_back(hash);
  if (hash < range.last) boundaries.push_back(hash + 1);
  return boundaries;
}

std::vector<PlannedSplit> PlanSplits(const ShardMap& map, uint32_t shard_count) {
  std::vector<uint32_t> part_counts(map.shard_count(), 1);
  const auto get_part_width = [&](uint32_t index) {
    const HashRange range = map.GetRange(index);
    return std::pair((range.last - range.first) / part_counts[index], index);
  };
  std::priority_queue<std::pair<uint64_t, uint32_t>> widths;
  for (uint32_t index = 0; index < map.shard_count(); ++index) widths.push(get_part_width(index));
  for (uint32_t count = map.shard_count(); count < shard_count; ++count) {
    const uint32_t index = widths.top().second;
    widths.pop();
    ++part_counts[index];
    widths.push(get_part_width(index));
  }
  std::vector<PlannedSplit> splits;
  for (uint32_t index = 0; index < map.shard_count(); ++index) {
    if (part_counts[index] == 1) continue;
    splits.push_back({map.GetShardId(index),
                      DivideRange(map.GetRange(index), LimitPartCount(part_counts[index]))});
  }
  return splits;
}

}  // namespace kintsugi::metadata
