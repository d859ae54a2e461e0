#include "cli/bench/shard_map.h"

#include "metadata/snapshot.h"
#include "types/hash.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kSampleParcelCount = 20;
constexpr std::string_view kUndefinedTable = "42P01";

Result<int64_t> FetchInteger(SqlClient& client, const std::string& sql) {
  ASSIGN_OR_RETURN(const Response response, client.Read(sql));
  return response.GetInteger(0, 0);
}

Result<int64_t> FetchShardId(SqlClient& client, int64_t parcel_id) {
  return FetchInteger(
      client, fmt::format("SELECT get_shard_id_for_distribution_column('parcels', {})", parcel_id));
}

}  // namespace

Result<ShardMap> ShardMap::Fetch(SqlClient& client) {
  ShardMap map;
  const Status status = client.Read("SELECT count(*) FROM kintsugi.nodes").status();
  if (status.HasCode(kUndefinedTable)) return map;
  RETURN_IF_ERROR(status);

  ASSIGN_OR_RETURN(const int64_t any_shard_id, FetchShardId(client, 1));
  ASSIGN_OR_RETURN(
      const int64_t colocation_id,
      FetchInteger(client,
                   fmt::format("SELECT colocation_id FROM kintsugi.shards WHERE shard_id = {}",
                               any_shard_id)));
  ASSIGN_OR_RETURN(
      const Response group,
      client.Read(fmt::format(
          "SELECT min(shard_id), count(*) FROM kintsugi.shards WHERE colocation_id = {}",
          colocation_id)));
  map.first_shard_id_ = group.GetInteger(0, 0);
  map.shard_count_ = group.GetInteger(0, 1);
  for (int64_t parcel_id = 1; parcel_id <= kSampleParcelCount; ++parcel_id) {
    ASSIGN_OR_RETURN(const int64_t shard_id, FetchShardId(client, parcel_id));
    if (shard_id != map.first_shard_id_ + map.GetShardIndex(parcel_id)) {
      return MakeError(sqlstate::kInternalError,
                       "the server has parcel {} in shard {}, which this version does not expect",
                       parcel_id, shard_id);
    }
  }
  return map;
}

uint32_t ShardMap::GetShardIndex(int64_t parcel_id) const {
  metadata::Group group;
  group.shard_count = shard_count_;
  return group.GetShardId(
      types::HashValue(types::oid::kInt8, types::ValueView::Integer(parcel_id)));
}

}  // namespace kintsugi::cli
