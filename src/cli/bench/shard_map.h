#pragma once

#include "cli/client/sql_client.h"
#include "common/ids.h"
#include "metadata/shard_map.h"

namespace kintsugi::cli {

// Finds a parcel's shard without a query. Another server than Kintsugi counts as one shard.
class ShardMap {
 public:
  static Result<ShardMap> Fetch(SqlClient& client);
  ShardMap() = default;
  explicit ShardMap(metadata::ShardMap ranges) : ranges_(std::move(ranges)) {}

  bool is_kintsugi() const { return ranges_.GetShardId(0) != 0; }
  const metadata::ShardMap& ranges() const { return ranges_; }
  uint32_t shard_count() const { return ranges_.shard_count(); }
  // Returns an index of ranges().
  uint32_t GetShardIndex(int64_t parcel_id) const;

 private:
  metadata::ShardMap ranges_{/*first_shard_id=*/0, /*shard_count=*/1};
};

}  // namespace kintsugi::cli
