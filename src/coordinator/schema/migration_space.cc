#include "coordinator/schema/migration_space.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// While a shard migrates, its sorted rows and its uncommitted pages are also in temporary files.
constexpr int64_t kTemporaryCopyCount = 2;
// A worker's reserve absorbs this much, so the schema of small tables can change on a full disk.
constexpr int64_t kMaxUncheckedBytes = 1 << 20;

struct WorkerGrowth {
  int64_t GetPeakBytes() const { return total_bytes + kTemporaryCopyCount * largest_shard_bytes; }

  int64_t total_bytes = 0;
  int64_t largest_shard_bytes = 0;
};

Task<Status> AddShardSize(ShardRunner* runner, ShardId shard_id, std::string sql,
                          int64_t* size_bytes) {
  rpc::Statement statement;
  statement.set_sql(std::move(sql));
  // The query converts values, as the migration does, without a context.
  statement.mutable_context();
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await runner->Read(shard_id, std::move(statement)));
  CO_ASSIGN_OR_RETURN(const std::vector<types::Value> values, types::DecodeValues(rows));
  *size_bytes += values.at(0).integer();
  co_return Status();
}

Status CheckWorkers(const metadata::Snapshot& snapshot,
                    const std::map<ShardId, int64_t>& shard_sizes, int64_t reserve_bytes) {
  std::map<NodeId, WorkerGrowth> workers;
  for (const auto& [shard_id, size_bytes] : shard_sizes) {
    const metadata::Shard* shard = snapshot.FindShard(shard_id);
    if (shard == nullptr) continue;
    for (const NodeId node_id : {shard->leader.node_id, shard->follower.node_id}) {
      WorkerGrowth& growth = workers[node_id];
      growth.total_bytes += size_bytes;
      growth.largest_shard_bytes = std::max(growth.largest_shard_bytes, size_bytes);
    }
  }
  for (const auto& [node_id, growth] : workers) {
    const auto* disk = snapshot.observations.free_disk.Find(node_id);
    const metadata::Node* node = snapshot.FindNode(node_id);
    if (disk == nullptr || node == nullptr || growth.GetPeakBytes() <= kMaxUncheckedBytes ||
        std::cmp_less_equal(growth.GetPeakBytes() + reserve_bytes, disk->free_bytes)) {
      continue;
    }
    return Error{
        .sqlstate = std::string(sqlstate::kDiskFull),
        .message = fmt::format("disk is nearly full: the schema change needs about {} bytes and "
                               "min_free_disk_bytes ({}) on worker {}, which has {} bytes free",
                               growth.GetPeakBytes(), reserve_bytes, node->name, disk->free_bytes),
        .hint = "Delete rows, drop a table, or add disk space."};
  }
  return {};
}

// Returns nullopt if the sizes of the shards' files do not bound some estimate.
std::optional<std::map<ShardId, int64_t>> ComputeSizeBounds(
    SchemaService& service, std::span<const sql::ddl::SizeEstimate> estimates) {
  const metadata::SnapshotPtr snapshot = service.metadata().snapshot();
  std::map<ShardId, int64_t> bounds;
  for (const sql::ddl::SizeEstimate& estimate : estimates) {
    if (estimate.max_growth_factor == 0) return std::nullopt;
    for (const ShardId id : service.ListShards(estimate.colocation_id)) {
      const auto* file = snapshot->observations.shard_sizes.Find(id);
      if (file == nullptr) continue;
      bounds[id] =
          std::max(bounds[id], estimate.max_growth_factor * static_cast<int64_t>(file->size_bytes));
    }
  }
  return bounds;
}

}  // namespace

Task<Status> CheckMigrationSpace(SchemaService& service, ShardRunner& runner,
                                 std::span<const sql::ddl::SizeEstimate> estimates,
                                 ShardScope scope) {
  // If even a bound from the files' sizes fits, no shard is scanned, or needs to be available.
  const int64_t reserve_bytes = service.config().min_free_disk_bytes;
  const auto bounds = ComputeSizeBounds(service, estimates);
  if (bounds && CheckWorkers(*service.metadata().snapshot(), *bounds, reserve_bytes).ok()) {
    co_return Status();
  }
  std::map<ShardId, int64_t> shard_sizes;
  for (const sql::ddl::SizeEstimate& estimate : estimates) {
    std::vector<ShardId> shard_ids = service.ListShards(estimate.colocation_id);
    if (scope == ShardScope::kParticipants)
      std::erase_if(shard_ids, [&](ShardId id) { return !runner.IsParticipant(id); });
    Task<Status> visit = service.VisitShards(
        std::move(shard_ids),
        [&](ShardId id) { return AddShardSize(&runner, id, estimate.sql, &shard_sizes[id]); },
        estimate.sql.size());
    CO_RETURN_IF_ERROR(co_await visit);
  }
  co_return CheckWorkers(*service.metadata().snapshot(), shard_sizes, reserve_bytes);
}

}  // namespace kintsugi::coordinator
