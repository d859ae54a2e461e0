#pragma once

#include "cli/client/sql_client.h"
#include "common/ids.h"

namespace kintsugi::cli {

// Finds a parcel's shard without a query. Another server than Kintsugi counts as one shard.
class ShardMap {
 public:
  static Result<ShardMap> Fetch(SqlClient& client);
  ShardMap() = default;
  ShardMap(ShardId first_shard_id, uint32_t shard_count)
      : first_shard_id_(first_shard_id), shard_count_(shard_count) {}

  bool is_kintsugi() const { return first_shard_id_ != 0; }
  uint32_t shard_count() const { return shard_count_; }
  // Shard ids are first_shard_id() + index.
  ShardId first_shard_id() const { return first_shard_id_; }
  uint32_t GetShardIndex(int64_t parcel_id) const;

 private:
  ShardId first_shard_id_ = 0;
  uint32_t shard_count_ = 1;
};

}  // namespace kintsugi::cli
