#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "common/ids.h"

namespace kintsugi::metadata {

// Both ends are included.
struct HashRange {
  bool operator==(const HashRange&) const = default;

  uint64_t first = 0;
  uint64_t last = 0;
};

// Assigns the ranges of the distribution hash to the shards of one co-location group. A range's
// index rises with its hashes. Callers must not assume that shard ids do, or that they are
// consecutive. It is immutable, and a copy takes constant time.
class ShardMap {
 public:
  ShardMap() = default;
  // Divides the hash space into `shard_count` equal ranges, whose ids start at `first_shard_id`.
  ShardMap(ShardId first_shard_id, uint32_t shard_count)
      : first_shard_id_(first_shard_id), shard_count_(shard_count) {}
  // Requires equal sizes, and `first_hashes` that ascend from 0.
  ShardMap(std::vector<uint64_t> first_hashes, std::vector<ShardId> shard_ids);

  uint32_t shard_count() const { return shard_count_; }
  // False while the ranges are equal and the ids consecutive.
  bool has_explicit_ranges() const { return ranges_ != nullptr; }

  // These three require an index below shard_count().
  ShardId GetShardId(uint32_t range_index) const {
    return ranges_ ? ranges_->shard_ids[range_index] : ShardId(first_shard_id_ + range_index);
  }
  ShardId GetSortedShardId(uint32_t index) const {
    return ranges_ ? ranges_->sorted_shard_ids[index] : ShardId(first_shard_id_ + index);
  }
  HashRange GetRange(uint32_t range_index) const;

  bool ContainsShard(ShardId shard_id) const;
  // Requires ContainsShard(). O(shard_count()).
  uint32_t FindRangeIndex(ShardId shard_id) const;
  uint32_t GetRangeIndexForHash(uint64_t distribution_hash) const {
    if (ranges_) return SearchRanges(distribution_hash);
    return static_cast<uint32_t>(static_cast<__uint128_t>(distribution_hash) * shard_count_ >> 64);
  }
  ShardId GetShardIdForHash(uint64_t distribution_hash) const {
    return GetShardId(GetRangeIndexForHash(distribution_hash));
  }
  // Ascending.
  std::vector<ShardId> ListShardIds() const;

  // Returns the map in which shards from `first_child_id` on replace `shard_id`. `boundaries` has
  // the lowest hash of each but the first. Their ids must not be in this map.
  ShardMap SplitShard(ShardId shard_id, std::span<const uint64_t> boundaries,
                      ShardId first_child_id) const;

 private:
  struct Ranges {
    std::vector<uint64_t> first_hashes;
    std::vector<ShardId> shard_ids;
    std::vector<ShardId> sorted_shard_ids;
  };

  explicit ShardMap(Ranges ranges);
  uint64_t GetFirstHash(uint32_t range_index) const;
  uint32_t SearchRanges(uint64_t distribution_hash) const;

  ShardId first_shard_id_ = 0;
  uint32_t shard_count_ = 0;
  std::shared_ptr<const Ranges> ranges_;
};

}  // namespace kintsugi::metadata
