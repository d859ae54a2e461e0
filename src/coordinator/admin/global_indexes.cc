#include "coordinator/admin/global_indexes.h"

#include <absl/hash/hash.h>
#include <fmt/format.h>

#include <map>
#include <utility>

#include "catalog/schema_job.h"
#include "coordinator/admin/support.h"
#include "coordinator/execution/cancellable_task.h"
#include "coordinator/execution/executor.h"
#include "coordinator/execution/sessionless_host.h"
#include "coordinator/reference/rows.h"
#include "io/future.h"
#include "sql/index_maintenance.h"
#include "types/hash.h"

namespace kintsugi::coordinator::admin {
namespace {

using catalog::GlobalIndex;

// Sums the hashes of the rows of sql::MakeEntryComparisonPlan, for the shard of each entry.
class EntryBalance final : public RowSink {
 public:
  EntryBalance(metadata::SnapshotPtr snapshot, const catalog::Table& entry_table)
      : snapshot_(std::move(snapshot)),
        group_(*snapshot_->FindGroup(entry_table.colocation_id())),
        key_type_(entry_table.columns(0).type_oid()) {}

  Status AppendRows(RowBatchView batch) override {
    for (types::RowReader reader(batch.rows); !reader.at_end();) {
      ASSIGN_OR_RETURN(const std::string_view sign, ReadEncodedValues(reader, 1));
      ASSIGN_OR_RETURN(const std::string_view entry,
                       ReadEncodedValues(reader, batch.column_count - 1));
      const uint64_t key_hash = types::HashValue(key_type_, GetColumn(entry, 1));
      sums_[group_.shard_map.GetShardIdForHash(key_hash)] +=
          static_cast<uint64_t>(GetColumn(sign, 1).integer()) *
          absl::Hash<std::string_view>()(entry);
    }
    return {};
  }
  bool IsFull() const override { return false; }
  Task<Status> WaitUntilWritable(Cancellation* /*cancellation*/) override { co_return Status(); }

  void AddUnbalancedShards(std::set<ShardId>* shard_ids) const {
    for (const auto& [shard_id, sum] : sums_) {
      if (sum != 0) shard_ids->insert(shard_id);
    }
  }

 private:
  const metadata::SnapshotPtr snapshot_;
  const metadata::Group& group_;
  const types::Oid key_type_;
  std::map<ShardId, uint64_t> sums_;
};

Task<Status> CompareEntries(LoopContext& context, catalog::ObjectId index_id,
                            std::set<ShardId>* shard_ids) {
  SessionlessHost host;
  Executor executor(context, host);
  executor.settings().lock_timeout_ms = context.config().request_timeout_ms;
  while (true) {
    const catalog::CatalogPtr retained_catalog = context.snapshot()->catalog;
    const catalog::Catalog& catalog = *retained_catalog;
    const auto [table, index] = catalog.FindIndex(index_id);
    if (index == nullptr || index->global().state() == GlobalIndex::BUILDING) co_return Status();
    if (index->global().state() == GlobalIndex::INVALID) {
      for (const ShardId id :
           context.snapshot()->FindGroup(table->colocation_id())->shard_map.ListShardIds()) {
        shard_ids->insert(id);
      }
      co_return Status();
    }
    const sql::Plan plan = sql::MakeEntryComparisonPlan(catalog, *table, *index);
    EntryBalance balance(context.snapshot(), *catalog.FindTable(index->global().entry_table_id()));
    const std::span<const types::Value> no_parameters;
    const Result<uint64_t> count =
        co_await executor.Execute(plan, catalog.version(), no_parameters, balance);
    if (count.status().HasCode(kCatalogChanged)) continue;
    balance.AddUnbalancedShards(shard_ids);
    co_return count.status();
  }
}

}  // namespace

bool MarkGlobalIndexesInvalid(ColocationId group_id, catalog::CatalogData* data) {
  bool is_changed = false;
  for (catalog::Table& table : *data->mutable_tables()) {
    for (catalog::Index& index : *table.mutable_indexes()) {
      if (table.colocation_id() != group_id || !index.has_global()) continue;
      is_changed |= index.global().state() != GlobalIndex::INVALID;
      index.mutable_global()->set_state(GlobalIndex::INVALID);
    }
  }
  catalog::EditPendingCatalogs(*data, [&](catalog::CatalogData& pending) {
    is_changed |= MarkGlobalIndexesInvalid(group_id, &pending);
  });
  return is_changed;
}

Task<Result<std::set<ShardId>>> FindShardsWithWrongEntries(AdminCall& call) {
  std::set<ShardId> shard_ids;
  const catalog::CatalogPtr catalog = call.context.snapshot()->catalog;
  for (const catalog::Table& table : catalog->data().tables()) {
    for (const catalog::Index& index : table.indexes()) {
      if (!index.has_global()) continue;
      Task<Status> comparison = CompareEntries(call.context, index.id(), &shard_ids);
      CO_RETURN_IF_ERROR(co_await RunUntilCancelled(call.context.loop(), std::move(comparison),
                                                    call.cancellation));
    }
  }
  co_return shard_ids;
}

Task<Status> InvalidateGlobalIndexes(AdminCall& call, ColocationId group_id) {
  while (true) {
    const catalog::CatalogPtr catalog = call.context.snapshot()->catalog;
    metadata::Command command;
    metadata::SchemaChange& change = *command.mutable_schema_change();
    change.set_expected_catalog_version(catalog->version());
    *change.mutable_catalog() = catalog->data();
    if (!MarkGlobalIndexesInvalid(group_id, change.mutable_catalog())) break;
    const Status status = co_await CommitCommand(call, std::move(command));
    if (!status.HasCode(metadata::kCatalogVersionConflict)) co_return status;
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator::admin
