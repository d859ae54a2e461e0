#include "metadata/shard_map.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/check.h"

namespace kintsugi::metadata {

ShardMap::ShardMap(std::vector<uint64_t> first_hashes, std::vector<ShardId> shard_ids) {
  KINTSUGI_CHECK(first_hashes.size() == shard_ids.size() && first_hashes.at(0) == 0);
  std::vector<ShardId> sorted_ids = shard_ids;
  std::sort(sorted_ids.begin(), sorted_ids.end());
  *this = ShardMap(Ranges{std::move(first_hashes), std::move(shard_ids), std::move(sorted_ids)});
}

ShardMap::ShardMap(Ranges ranges)
    : shard_count_(static_cast<uint32_t>(ranges.shard_ids.size())),
      ranges_(std::make_shared<const Ranges>(std::move(ranges))) {}

uint64_t ShardMap::GetFirstHash(uint32_t range_index) const {
  if (ranges_) return ranges_->first_hashes[range_index];
  return static_cast<uint64_t>(((__uint128_t{range_index} << 64) + shard_count_ - 1) /
                               shard_count_);
}

HashRange ShardMap::GetRange(uint32_t range_index) const {
  const bool is_last = range_index + 1 == shard_count_;
  return {GetFirstHash(range_index), is_last ? UINT64_MAX : GetFirstHash(range_index + 1) - 1};
}

bool ShardMap::ContainsShard(ShardId shard_id) const {
  if (!ranges_) return shard_id - first_shard_id_ < shard_count_;
  const std::vector<ShardId>& ids = ranges_->sorted_shard_ids;
  return std::binary_search(ids.begin(), ids.end(), shard_id);
}

uint32_t ShardMap::FindRangeIndex(ShardId shard_id) const {
  KINTSUGI_CHECK(ContainsShard(shard_id));
  if (!ranges_) return shard_id - first_shard_id_;
  const std::vector<ShardId>& ids = ranges_->shard_ids;
  return static_cast<uint32_t>(std::find(ids.begin(), ids.end(), shard_id) - ids.begin());
}

uint32_t ShardMap::SearchRanges(uint64_t distribution_hash) const {
  const std::vector<uint64_t>& hashes = ranges_->first_hashes;
  return static_cast<uint32_t>(std::ranges::upper_bound(hashes, distribution_hash) -
                               hashes.begin() - 1);
}

std::vector<ShardId> ShardMap::ListShardIds() const {
  if (ranges_) return ranges_->sorted_shard_ids;
  std::vector<ShardId> ids(shard_count_);
  std::iota(ids.begin(), ids.end(), first_shard_id_);
  return ids;
}

ShardMap ShardMap::SplitShard(ShardId shard_id, std::span<const uint64_t> boundaries,
                              ShardId first_child_id) const {
  Ranges ranges;
  // Each split copies the whole map, so the insertions below must not copy it again.
  ranges.first_hashes.reserve(shard_count_ + boundaries.size());
  ranges.shard_ids.reserve(shard_count_ + boundaries.size());
  ranges.sorted_shard_ids.reserve(shard_count_ + boundaries.size());
  if (ranges_) {
    ranges = *ranges_;
  } else {
    for (uint32_t i = 0; i < shard_count_; ++i) ranges.first_hashes.push_back(GetFirstHash(i));
    ranges.shard_ids = ranges.sorted_shard_ids = ListShardIds();
  }
  std::vector<ShardId> child_ids(boundaries.size() + 1);
  std::iota(child_ids.begin(), child_ids.end(), first_child_id);
  const uint32_t index = FindRangeIndex(shard_id);
  auto& [hashes, ids, sorted_ids] = ranges;
  hashes.insert(hashes.begin() + index + 1, boundaries.begin(), boundaries.end());
  ids.insert(ids.erase(ids.begin() + index), child_ids.begin(), child_ids.end());
  sorted_ids.erase(std::lower_bound(sorted_ids.begin(), sorted_ids.end(), shard_id));
  sorted_ids.insert(std::lower_bound(sorted_ids.begin(), sorted_ids.end(), first_child_id),
                    child_ids.begin(), child_ids.end());
  return ShardMap(std::move(ranges));
}

}  // namespace kintsugi::metadata
