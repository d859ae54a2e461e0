#include "coordinator/schema/schema_size.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <mutex>

#include "common/memory_account.h"
#include "metadata/schema_history.h"
#include "storage/execution/database.h"

namespace kintsugi::coordinator {
namespace {

// A coordinator holds about ten copies of the catalog, and several of the history.
constexpr int64_t kMetadataDivisor = 8;
// The Raft image holds the history and the reference rows in one message of at most 2 GiB.
constexpr int64_t kMaxHistoryBytes = 512 << 20;

// A shard parses its schema for its writer and for its reader. At the peak of a migration, the text
// is in the steps, the log entry, the log's buffer and the pages.
constexpr int64_t kParsedCopyCount = 2;
constexpr int64_t kTextCopyCount = 5;
// A conversion is compiled and not stored, so its tree is estimated from its text.
constexpr int64_t kConversionCopyCount = 12;
constexpr int64_t kOperandBytes = 256;
// All shards may migrate at once, but few stay open. Only text beyond this size for each column,
// index and constraint counts for the others.
constexpr int64_t kOrdinaryDefinitionBytes = 2048;
constexpr size_t kMaxCachedTableCount = 1 << 18;

// The memory of a table's definition on one shard.
struct TableSize {
  int64_t open_bytes = 0;
  int64_t closed_bytes = 0;
};

TableSize MeasureTable(const catalog::Catalog& catalog, const catalog::Table& table) {
  std::string script =
      sql::ddl::RenderCreateTable(table, catalog::GetPhysicalTableName(table.id()));
  for (const auto& index : sql::ddl::GenerateIndexes(table)) script += ";" + index.create_sql;
  for (const auto& trigger : sql::ddl::GenerateTriggers(catalog, table))
    script += ";" + trigger.create_sql;
  // The dry run reports a script that SQLite refuses.
  const auto database = storage::Database::OpenLocal();
  const int64_t parsed_bytes = database.ok() && (*database)->ExecuteScript(script).ok()
                                   ? (*database)->MeasureSchemaBytes()
                                   : 0;
  // The step that adds a column has the value of the earlier rows as a literal, of up to double
  // size.
  int64_t literal_bytes = 0;
  for (const catalog::Column& column : table.columns())
    literal_bytes += 2 * std::ssize(column.initial_value());
  const int64_t text_bytes = std::ssize(script) + literal_bytes;
  const int64_t ordinary_bytes =
      kOrdinaryDefinitionBytes *
      (table.columns_size() + table.indexes_size() + table.constraints_size() +
       std::ssize(catalog.GetReferencingConstraints(table.id())));
  return {
      .open_bytes = kParsedCopyCount * (parsed_bytes + literal_bytes) + kTextCopyCount * text_bytes,
      .closed_bytes = kTextCopyCount * std::max<int64_t>(text_bytes - ordinary_bytes, 0)};
}

// An upper bound of MeasureTable, without expressions.
int64_t ComputeSizeBound(const catalog::Table& table) {
  constexpr int64_t kMaxDefinitionBytes = 16 << 10;
  constexpr int64_t kMaxKeyColumnBytes = 256 << 10;  // With the referenced table's triggers.
  int64_t size_bytes = kMaxDefinitionBytes * (4 + table.columns_size() + table.indexes_size());
  for (const catalog::Constraint& constraint : table.constraints()) {
    size_bytes +=
        kMaxDefinitionBytes + kMaxKeyColumnBytes * constraint.referenced_column_ids_size();
  }
  return size_bytes;
}

// MeasureTable, with a cache by the hash of the definitions. Thread-safe.
TableSize GetTableSize(const catalog::Catalog& catalog, const catalog::Table& table) {
  struct Cache {
    std::mutex mutex;
    absl::flat_hash_map<size_t, TableSize> sizes;
  };
  static Cache& cache = *new Cache();
  size_t hash = absl::HashOf(table.SerializeAsString());
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table.id()))
    hash = absl::HashOf(hash, entry.table->colocation_id(), entry.constraint->SerializeAsString());
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (const catalog::Table* parent = catalog.FindTable(constraint.referenced_table_id()))
      hash = absl::HashOf(hash, parent->colocation_id());
  }
  std::unique_lock lock(cache.mutex);
  if (const auto found = cache.sizes.find(hash); found != cache.sizes.end()) return found->second;
  lock.unlock();
  const TableSize size = MeasureTable(catalog, table);
  lock.lock();
  if (cache.sizes.size() >= kMaxCachedTableCount) cache.sizes.clear();
  return cache.sizes[hash] = size;
}

int64_t EstimateConversionBytes(std::string_view text) {
  text.remove_prefix(std::min<size_t>(text.size(), kOrdinaryDefinitionBytes));
  const int64_t operand_count = std::ranges::count(text, ',') + std::ranges::count(text, '(');
  return kConversionCopyCount * std::ssize(text) + kOperandBytes * operand_count;
}

int64_t CountPlacementsPerWorker(const catalog::ColocationGroup& group, int64_t worker_count) {
  const int64_t shard_count = group.shard_count();
  return std::min(shard_count, (2 * shard_count + worker_count - 1) / worker_count);
}

// An upper bound of EstimateWorkerBytes without conversions, which needs no SQLite connection.
int64_t ComputeWorkerBound(const catalog::Catalog& catalog, int64_t worker_count) {
  // Each byte of an expression may be a node of a parse tree.
  constexpr int64_t kMaxExpansionFactor = 256;
  int64_t total_bytes = 0;
  int64_t max_placement_count = 0;
  for (const catalog::ColocationGroup& group : catalog.data().groups()) {
    const int64_t placement_count = CountPlacementsPerWorker(group, worker_count);
    max_placement_count = std::max(max_placement_count, placement_count);
    for (const catalog::Table* table : catalog.GetGroupTables(group.id())) {
      total_bytes += placement_count * ComputeSizeBound(*table);
    }
  }
  return total_bytes + max_placement_count * kMaxExpansionFactor *
                           static_cast<int64_t>(catalog.serialized_bytes());
}

int64_t EstimateWorkerBytes(const catalog::Catalog& catalog,
                            const sql::ddl::Conversions& conversions, int64_t worker_count,
                            int64_t max_open_shard_count) {
  int64_t total_bytes = 0;
  for (const catalog::ColocationGroup& group : catalog.data().groups()) {
    const int64_t placement_count = CountPlacementsPerWorker(group, worker_count);
    const int64_t open_count = std::min(placement_count, max_open_shard_count);
    for (const catalog::Table* table : catalog.GetGroupTables(group.id())) {
      const TableSize size = GetTableSize(catalog, *table);
      total_bytes +=
          size.open_bytes * open_count + size.closed_bytes * (placement_count - open_count);
      if (!conversions.contains(table->id())) continue;
      for (const auto& entry : conversions.at(table->id()))
        total_bytes += EstimateConversionBytes(entry.second) * placement_count;
    }
  }
  return total_bytes;
}

int64_t ComputeHistoryBound(const metadata::Snapshot& snapshot) {
  size_t size_bytes = 0;
  snapshot.groups.Visit([&](const metadata::Group& group) {
    size_bytes += metadata::MeasureDefinitions(*group.schema_history);
  });
  return static_cast<int64_t>(size_bytes);
}

int64_t MeasureHistoryBytes(const metadata::Snapshot& snapshot) {
  size_t size_bytes = 0;
  snapshot.groups.Visit([&](const metadata::Group& group) {
    size_bytes += metadata::MeasureLiveDefinitions(*group.schema_history);
  });
  return static_cast<int64_t>(size_bytes);
}

// Drops must always be possible, so their short steps do not count.
bool EnlargesHistory(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                     const sql::ddl::MigrationOptions& options) {
  const auto is_kept_definition = [](const rpc::SchemaStep& step) {
    return step.kind() != rpc::SchemaStep::CREATE_TRIGGER && !step.sql().empty() &&
           !step.sql().starts_with("DROP ");
  };
  return std::ranges::any_of(
      sql::ddl::GenerateMigrations(old_catalog, new_catalog, options),
      [&](const auto& entry) { return std::ranges::any_of(entry.second, is_kept_definition); });
}

Status CheckSize(std::string_view subject, int64_t size_bytes, int64_t max_bytes) {
  if (size_bytes <= max_bytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "{} would take {} bytes, and max_node_memory_bytes ({}) allows {}", subject,
                   size_bytes, GetNodeMemoryLimitBytes(), max_bytes);
}

}  // namespace

Status CheckShardSchemaGrowth(const metadata::Snapshot& snapshot,
                              const catalog::Catalog& old_catalog,
                              const catalog::Catalog& new_catalog,
                              const sql::ddl::Conversions& conversions,
                              int64_t max_open_shard_count) {
  int64_t worker_count = 0;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    worker_count += node.role == NodeRole::kWorker && !node.IsForgotten() ? 1 : 0;
  });
  worker_count = std::max<int64_t>(worker_count, 1);
  const int64_t max_bytes = 2 * std::min(GetNodeMemoryLimitBytes(), INT64_MAX / 2);
  if (conversions.empty() && ComputeWorkerBound(new_catalog, worker_count) <= max_bytes) return {};
  const int64_t size_bytes =
      EstimateWorkerBytes(new_catalog, conversions, worker_count, max_open_shard_count);
  const Status status = CheckSize("the schemas of one worker's shards", size_bytes, max_bytes);
  const bool is_admitted =
      status.ok() ||
      size_bytes <= EstimateWorkerBytes(old_catalog, {}, worker_count, max_open_shard_count);
  return is_admitted ? Status() : status;
}

Status CheckSchemaGrowth(const metadata::Snapshot& snapshot, const catalog::Catalog& old_catalog,
                         const catalog::Catalog& new_catalog,
                         const sql::ddl::MigrationOptions& options, int64_t max_open_shard_count) {
  const int64_t node_bytes = GetNodeMemoryLimitBytes();
  const size_t catalog_bytes = new_catalog.serialized_bytes();
  if (catalog_bytes > old_catalog.serialized_bytes()) {
    RETURN_IF_ERROR(CheckSize("the definitions of all objects", static_cast<int64_t>(catalog_bytes),
                              node_bytes / kMetadataDivisor));
  }
  RETURN_IF_ERROR(CheckShardSchemaGrowth(snapshot, old_catalog, new_catalog, options.conversions,
                                         max_open_shard_count));
  const int64_t max_history_bytes = std::min(node_bytes / kMetadataDivisor, kMaxHistoryBytes);
  if (ComputeHistoryBound(snapshot) <= max_history_bytes) return {};
  const Status status =
      CheckSize("the history of schema changes", MeasureHistoryBytes(snapshot), max_history_bytes);
  return status.ok() || !EnlargesHistory(old_catalog, new_catalog, options) ? Status() : status;
}

}  // namespace kintsugi::coordinator
