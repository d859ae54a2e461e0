#pragma once

#include <cstdint>
#include <vector>

#include "metadata/shard_map.h"

// Chooses the boundaries of splits: see rpc::SplitOrder.
namespace kintsugi::metadata {

struct PlannedSplit {
  ShardId shard_id = 0;
  std::vector<uint64_t> boundaries;
};

// Requires a range of at least `part_count` hashes.
std::vector<uint64_t> DivideRange(HashRange range, uint32_t part_count);
// Returns the boundaries that give `hash` a range of its own, or none if it has one.
std::vector<uint64_t> IsolateHash(HashRange range, uint64_t hash);
// Returns splits toward `shard_count` shards whose widest range is as narrow as possible. A shard
// that needs over kMaxSplitChildCount parts gets the rest from a later plan.
std::vector<PlannedSplit> PlanSplits(const ShardMap& map, uint32_t shard_count);

}  // namespace kintsugi::metadata
