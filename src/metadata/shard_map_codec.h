#pragma once

#include "metadata/command.pb.h"
#include "metadata/shard_map.h"

// The stored form of a ShardMap, in an image::Group or a ClusterContent::Group.
namespace kintsugi::metadata {

template <typename GroupMessage>
void EncodeShardMap(const ShardMap& map, GroupMessage& output) {
  if (!map.has_explicit_ranges()) return output.set_first_shard_id(map.GetShardId(0));
  HashRanges& ranges = *output.mutable_ranges();
  for (uint32_t index = 0; index < map.shard_count(); ++index) {
    ranges.add_first_hashes(map.GetRange(index).first);
    ranges.add_shard_ids(map.GetShardId(index));
  }
}

template <typename GroupMessage>
ShardMap DecodeShardMap(const GroupMessage& input, uint32_t shard_count) {
  if (!input.has_ranges()) return {input.first_shard_id(), shard_count};
  const HashRanges& ranges = input.ranges();
  return {std::vector<uint64_t>(ranges.first_hashes().begin(), ranges.first_hashes().end()),
          std::vector<ShardId>(ranges.shard_ids().begin(), ranges.shard_ids().end())};
}

}  // namespace kintsugi::metadata
