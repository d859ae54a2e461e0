#include "cli/bench/shard_map.h"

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

Result<metadata::ShardMap> FetchRanges(SqlClient& client, int64_t colocation_id) {
  const std::string source =
      fmt::format("FROM kintsugi.shards WHERE colocation_id = {}", colocation_id);
  const Result<Response> shards =
      client.Read("SELECT min_hash, shard_id " + source + " AND min_hash IS NOT NULL ORDER BY 1");
  // Versions before 0.6 have only equal ranges.
  if (shards.status().HasCode(sqlstate::kUndefinedColumn)) {
    ASSIGN_OR_RETURN(const Response group, client.Read("SELECT min(shard_id), count(*) " + source));
    return metadata::ShardMap(group.GetInteger(0, 0), group.GetInteger(0, 1));
  }
  RETURN_IF_ERROR(shards.status());
  std::vector<uint64_t> first_hashes;
  std::vector<ShardId> shard_ids;
  for (size_t row = 0; row < shards->row_count(); ++row) {
    first_hashes.push_back(static_cast<uint64_t>(shards->GetInteger(row, 0)) ^ uint64_t{1} << 63);
    shard_ids.emplace_back(shards->GetInteger(row, 1));
  }
  if (shard_ids.empty()) return MakeError(kUndefinedTable, "table parcels was dropped");
  return metadata::ShardMap(std::move(first_hashes), std::move(shard_ids));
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
  ASSIGN_OR_RETURN(map.ranges_, FetchRanges(client, colocation_id));
  for (int64_t parcel_id = 1; parcel_id <= kSampleParcelCount; ++parcel_id) {
    ASSIGN_OR_RETURN(const int64_t shard_id, FetchShardId(client, parcel_id));
    if (shard_id != map.ranges_.GetShardId(map.GetShardIndex(parcel_id))) {
      return MakeError(sqlstate::kInternalError,
                       "the server has parcel {} in shard {}, which this version does not expect",
                       parcel_id, shard_id);
    }
  }
  return map;
}

uint32_t ShardMap::GetShardIndex(int64_t parcel_id) const {
  return ranges_.GetRangeIndexForHash(
      types::HashValue(types::oid::kInt8, types::ValueView::Integer(parcel_id)));
}

}  // namespace kintsugi::cli
