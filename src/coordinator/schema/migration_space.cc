#include "coordinator/schema/migration_space.h"

#include <algorithm>
#include <map>
#include <utility>

#include "io/future.h"
#include "sql/ddl/staged_tables.h"
#include "storage/pages/page_arena.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// While a shard migrates, its sorted rows and its uncommitted pages are also in temporary files.
constexpr int64_t kTemporaryCopyCount = 2;
// A worker's reserve absorbs this much, so the schema of small tables can change on a full disk.
constexpr int64_t kMaxUncheckedBytes = 1 << 20;
// A bound is far above the real size, so its reservation must leave most of the space to writes.
constexpr int64_t kBoundMarginFactor = 4;
constexpr int64_t kFileSizeTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kSpaceTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr int64_t kSpacePollIntervalUs = 100 * kMicrosecondsPerMillisecond;
// A reservation makes shards migrate at once, which a few root pages do not justify.
constexpr int64_t kMinReservedRootPageBytes = 64 << 10;

using ShardSizes = std::map<ShardId, int64_t>;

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

// Ignores the shards outside `group_id`, unless that is 0.
void AddWorkerGrowth(const metadata::Snapshot& snapshot, const rpc::SpaceReservation& reservation,
                     ColocationId group_id, std::map<NodeId, WorkerGrowth>& workers) {
  for (const rpc::SpaceReservation::Shard& entry : reservation.shards()) {
    const metadata::Shard* shard = snapshot.FindShard(entry.shard_id());
    if (shard == nullptr || (group_id != 0 && shard->colocation_id != group_id)) continue;
    for (const Member& placement : shard->members.placements()) {
      WorkerGrowth& growth = workers[placement.node_id];
      growth.total_bytes += entry.size_bytes();
      growth.largest_shard_bytes = std::max(growth.largest_shard_bytes, entry.size_bytes());
    }
  }
}

// Returns each worker's reported reservations, plus those that have committed since its report.
std::map<NodeId, int64_t> SumReservedBytes(const metadata::Snapshot& snapshot) {
  std::map<NodeId, int64_t> reserved_bytes;
  snapshot.observations.free_disk.Visit([&](const auto& disk) {
    reserved_bytes[disk.node_id] = static_cast<int64_t>(disk.reserved_bytes);
  });
  snapshot.groups.Visit([&](const metadata::Group& group) {
    for (const auto& change : *group.schema_history) {
      if (change->steps().empty()) continue;
      const rpc::SpaceReservation& reservation = change->steps(0).reservation();
      std::map<NodeId, WorkerGrowth> workers;
      AddWorkerGrowth(snapshot, reservation, group.id, workers);
      for (const auto& [node_id, growth] : workers) {
        const auto* disk = snapshot.observations.free_disk.Find(node_id);
        if (disk != nullptr && disk->reserved_catalog_version < reservation.catalog_version()) {
          reserved_bytes[node_id] += growth.total_bytes;
        }
      }
    }
  });
  return reserved_bytes;
}

// Requires room for `margin_factor` times the reservation, beside `reserved_bytes`.
Status CheckWorkers(SchemaService& service, const rpc::SpaceReservation& reservation,
                    std::map<NodeId, int64_t> reserved_bytes, int64_t margin_factor = 1) {
  const metadata::Snapshot& snapshot = *service.metadata().snapshot();
  const int64_t min_free_bytes = service.config().min_free_disk_bytes;
  std::map<NodeId, WorkerGrowth> workers;
  AddWorkerGrowth(snapshot, reservation, /*group_id=*/0, workers);
  for (const auto& [node_id, growth] : workers) {
    const auto* disk = snapshot.observations.free_disk.Find(node_id);
    const metadata::Node* node = snapshot.FindNode(node_id);
    const int64_t needed_bytes =
        margin_factor * growth.GetPeakBytes() + min_free_bytes + reserved_bytes[node_id];
    if (disk == nullptr || node == nullptr || growth.GetPeakBytes() <= kMaxUncheckedBytes ||
        std::cmp_less_equal(needed_bytes, disk->free_bytes)) {
      continue;
    }
    return Error{
        .sqlstate = std::string(sqlstate::kDiskFull),
        .message = fmt::format("disk is nearly full: the schema change needs about {} bytes and "
                               "min_free_disk_bytes ({}) on worker {}, which has {} bytes free, "
                               "and {} of them reserved",
                               growth.GetPeakBytes(), min_free_bytes, node->name, disk->free_bytes,
                               reserved_bytes[node_id]),
        .hint = "Delete rows, drop a table, or add disk space."};
  }
  return {};
}

rpc::SpaceReservation MakeReservation(const ShardSizes& shard_sizes) {
  rpc::SpaceReservation reservation;
  int64_t total_bytes = 0;
  for (const auto& [shard_id, size_bytes] : shard_sizes) {
    if (size_bytes == 0) continue;
    rpc::SpaceReservation::Shard& shard = *reservation.add_shards();
    shard.set_shard_id(shard_id);
    shard.set_size_bytes(size_bytes);
    total_bytes += size_bytes;
  }
  if (total_bytes * (1 + kTemporaryCopyCount) <= kMaxUncheckedBytes) reservation.Clear();
  return reservation;
}

Task<Status> ReadFileSize(ShardRunner* runner, ShardId shard_id, int64_t* size_bytes) {
  int64_t current_bytes = 0;
  Task<Status> read = AddShardSize(
      runner, shard_id, "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size",
      &current_bytes);
  const Status status = co_await read;
  if (status.ok()) *size_bytes = current_bytes;
  co_return Status();
}

// The reported size of a shard lacks its latest writes. It is used only if the shard does not
// answer, so that a change that fits easily needs no shard to be available.
Task<ShardSizes> ReadFileSizes(SchemaService& service, ColocationId group_id) {
  const metadata::SnapshotPtr snapshot = service.metadata().snapshot();
  ShardSizes sizes;
  std::vector<ShardId> available_ids;
  for (const ShardId id : service.ListShards(group_id)) {
    sizes[id] = static_cast<int64_t>(snapshot->GetShardSize(id));
    if (snapshot->DescribeUnavailability(*snapshot->FindShard(id)).empty()) {
      available_ids.push_back(id);
    }
  }
  const auto read = [&](ShardId id) {
    return ReadFileSize(&service.shard_runner(), id, &sizes[id]);
  };
  const Promise<Status> result(service.loop());
  const Future<Status> future = result.GetFuture();
  {
    TaskScope scope;
    scope.Spawn(ForwardResult(service.VisitShards(std::move(available_ids), read), result));
    co_await future.WaitFor(kFileSizeTimeoutUs);
  }
  co_return sizes;
}

// Requires that each estimate has a max_growth_factor.
Task<rpc::SpaceReservation> ComputeSizeBounds(SchemaService& service,
                                              std::span<const sql::ddl::SizeEstimate> estimates) {
  std::map<ColocationId, int64_t> factors;
  for (const sql::ddl::SizeEstimate& estimate : estimates) {
    int64_t& factor = factors[estimate.colocation_id];
    factor = std::max(factor, estimate.max_growth_factor);
  }
  ShardSizes bounds;
  for (const auto& entry : factors) {
    const ShardSizes file_sizes = co_await ReadFileSizes(service, entry.first);
    for (const auto& [id, size_bytes] : file_sizes) bounds[id] = entry.second * size_bytes;
  }
  co_return MakeReservation(bounds);
}

// A running migration counts twice, and frees its table's old pages when it ends.
Task<Status> WaitForSpace(SchemaService& service, const rpc::SpaceReservation& reservation) {
  const int64_t deadline_us = service.loop().GetMonotonicTimeUs() + kSpaceTimeoutUs;
  while (true) {
    const Status status = CheckSpaceReservation(service, reservation);
    if (status.ok() || !CheckWorkers(service, reservation, /*reserved_bytes=*/{}).ok() ||
        service.loop().GetMonotonicTimeUs() >= deadline_us) {
      co_return status;
    }
    co_await Sleep(service.loop(), kSpacePollIntervalUs);
  }
}

// A hidden index has its pages before it is published, so it does not count.
int64_t SumRootPageBytes(const catalog::Catalog& catalog, ColocationId group_id,
                         const sql::ddl::MigrationOptions& options) {
  const auto needs_page = [&](const catalog::Index& index) {
    return options.hidden_index_names.empty() ||
           !options.hidden_index_names.contains(catalog::GetPhysicalIndexName(index.id()));
  };
  int64_t page_count = 0;
  for (const catalog::Table* table : catalog.GetGroupTables(group_id)) {
    page_count += std::ranges::count_if(table->indexes(), needs_page);
    if (catalog::FindClusteringKey(*table) == nullptr) ++page_count;
  }
  return page_count * static_cast<int64_t>(storage::kPageSize);
}

}  // namespace

Task<Status> CheckMigrationSpace(SchemaService& service, ShardRunner& runner,
                                 std::span<const sql::ddl::SizeEstimate> estimates,
                                 rpc::SpaceReservation* reservation, ShardScope scope) {
  reservation->Clear();
  if (estimates.empty()) co_return Status();
  if (std::ranges::all_of(estimates, &sql::ddl::SizeEstimate::max_growth_factor)) {
    *reservation = co_await ComputeSizeBounds(service, estimates);
    const auto reserved_bytes = SumReservedBytes(*service.metadata().snapshot());
    if (CheckWorkers(service, *reservation, reserved_bytes, kBoundMarginFactor).ok())
      co_return Status();
  }
  ShardSizes shard_sizes;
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
  *reservation = MakeReservation(shard_sizes);
  co_return co_await WaitForSpace(service, *reservation);
}

Status CheckSpaceReservation(SchemaService& service, const rpc::SpaceReservation& reservation) {
  if (reservation.shards().empty()) return {};
  return CheckWorkers(service, reservation, SumReservedBytes(*service.metadata().snapshot()));
}

Result<rpc::SpaceReservation> CheckSpaceWithRootPages(SchemaService& service,
                                                      const rpc::SpaceReservation& reservation,
                                                      const catalog::CatalogPtr& old_catalog,
                                                      const catalog::CatalogPtr& new_catalog,
                                                      const sql::ddl::MigrationOptions& options) {
  const catalog::CatalogPtr old_stored = sql::ddl::GetStoredCatalog(old_catalog);
  const catalog::CatalogPtr new_stored = sql::ddl::GetStoredCatalog(new_catalog);
  ShardSizes reserved_sizes;
  for (const auto& shard : reservation.shards())
    reserved_sizes[shard.shard_id()] = shard.size_bytes();
  ShardSizes checked_sizes = reserved_sizes;
  bool has_growth = false;
  for (const catalog::ColocationGroup& group : new_stored->data().groups()) {
    const int64_t total_bytes = SumRootPageBytes(*new_stored, group.id(), options);
    const int64_t growth_bytes = total_bytes - SumRootPageBytes(*old_stored, group.id(), options);
    has_growth |= growth_bytes > 0;
    for (const ShardId id : service.ListShards(group.id())) {
      const auto file_bytes = static_cast<int64_t>(service.metadata().snapshot()->GetShardSize(id));
      if (file_bytes == 0) continue;
      // An idle shard also lacks the pages of earlier changes that reserved none, in any group.
      const int64_t missing_bytes = std::max(growth_bytes, total_bytes - file_bytes);
      if (missing_bytes > 0) checked_sizes[id] += missing_bytes;
      if (growth_bytes >= kMinReservedRootPageBytes) reserved_sizes[id] += growth_bytes;
    }
  }
  RETURN_IF_ERROR(
      CheckSpaceReservation(service, has_growth ? MakeReservation(checked_sizes) : reservation));
  return MakeReservation(reserved_sizes);
}

void AddSpaceReservation(rpc::SpaceReservation reservation, metadata::SchemaChange* change) {
  if (reservation.shards().empty()) return;
  reservation.set_catalog_version(change->expected_catalog_version() + 1);
  for (metadata::GroupChange& group : *change->mutable_group_changes()) {
    if (!group.steps().empty()) *group.mutable_steps(0)->mutable_reservation() = reservation;
  }
}

}  // namespace kintsugi::coordinator
