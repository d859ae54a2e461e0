#include "coordinator/schema/schema_size.h"

#include <algorithm>

#include "common/memory_account.h"
#include "metadata/schema_history.h"

namespace kintsugi::coordinator {
namespace {

// A coordinator holds about ten copies of the catalog, and several of the history.
constexpr int64_t kMetadataDivisor = 8;
// The Raft image holds the history and the reference rows in one message of at most 2 GiB.
constexpr int64_t kMaxHistoryBytes = 512 << 20;

// What an ordinary definition takes on one shard, at the peak of its creation.
constexpr int64_t kColumnBytes = 1400;
constexpr int64_t kNotNullBytes = 3000;
constexpr int64_t kIndexBytes = 256;
constexpr int64_t kConstraintBytes = 2048;
// What a definition has beyond this size is taken for expressions. Their text is in two triggers,
// and those are in a log entry, in pages and in each connection. Each operand is also a tree node.
constexpr int64_t kOrdinaryDefinitionBytes = 512;
constexpr int64_t kTextCopyCount = 12;
constexpr int64_t kOperandBytes = 256;

// The estimated memory of one shard's schema.
struct ShardSchemaSize {
  void AddDefinitions(const auto& definitions, int64_t bytes_per_definition) {
    for (const auto& definition : definitions) {
      ordinary_bytes += bytes_per_definition;
      if (std::cmp_less_equal(definition.ByteSizeLong(), kOrdinaryDefinitionBytes)) continue;
      AddExpression(definition.SerializeAsString());
    }
  }

  void AddExpression(std::string_view text) {
    text.remove_prefix(std::min<size_t>(text.size(), kOrdinaryDefinitionBytes));
    const int64_t operand_count = std::ranges::count(text, ',') + std::ranges::count(text, '(');
    expression_bytes += kTextCopyCount * std::ssize(text) + kOperandBytes * operand_count;
  }

  int64_t ordinary_bytes = 0;
  int64_t expression_bytes = 0;
};

int64_t EstimateWorkerBytes(const catalog::Catalog& catalog,
                            const sql::ddl::Conversions& conversions, int64_t worker_count,
                            int64_t max_open_shard_count) {
  int64_t total_bytes = 0;
  for (const catalog::ColocationGroup& group : catalog.data().groups()) {
    ShardSchemaSize size;
    for (const catalog::Table* table : catalog.GetGroupTables(group.id())) {
      size.AddDefinitions(table->columns(), kColumnBytes);
      size.ordinary_bytes +=
          kNotNullBytes * std::ranges::count_if(table->columns(), &catalog::Column::is_not_null);
      size.AddDefinitions(table->indexes(), kIndexBytes);
      size.AddDefinitions(table->constraints(), kConstraintBytes);
      if (!conversions.contains(table->id())) continue;
      for (const auto& entry : conversions.at(table->id())) size.AddExpression(entry.second);
    }
    const int64_t shard_count = group.shard_count();
    const int64_t placement_count =
        std::min(shard_count, (2 * shard_count + worker_count - 1) / worker_count);
    // All shards may migrate at once, but few stay open.
    total_bytes += size.expression_bytes * placement_count +
                   size.ordinary_bytes * std::min(placement_count, max_open_shard_count);
  }
  return total_bytes;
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

Status CheckSchemaGrowth(const metadata::Snapshot& snapshot, const catalog::Catalog& old_catalog,
                         const catalog::Catalog& new_catalog,
                         const sql::ddl::MigrationOptions& options, int64_t max_open_shard_count) {
  const int64_t node_bytes = GetNodeMemoryLimitBytes();
  const size_t catalog_bytes = new_catalog.data().ByteSizeLong();
  if (catalog_bytes > old_catalog.data().ByteSizeLong()) {
    RETURN_IF_ERROR(CheckSize("the definitions of all objects", static_cast<int64_t>(catalog_bytes),
                              node_bytes / kMetadataDivisor));
  }
  int64_t worker_count = 0;
  snapshot.nodes.Visit(
      [&](const metadata::Node& node) { worker_count += node.role == NodeRole::kWorker ? 1 : 0; });
  worker_count = std::max<int64_t>(worker_count, 1);
  const int64_t worker_bytes =
      EstimateWorkerBytes(new_catalog, options.conversions, worker_count, max_open_shard_count);
  if (worker_bytes > EstimateWorkerBytes(old_catalog, {}, worker_count, max_open_shard_count)) {
    RETURN_IF_ERROR(CheckSize("the schemas of one worker's shards", worker_bytes,
                              2 * std::min(node_bytes, INT64_MAX / 2)));
  }
  const Status status = CheckSize("the history of schema changes", MeasureHistoryBytes(snapshot),
                                  std::min(node_bytes / kMetadataDivisor, kMaxHistoryBytes));
  return status.ok() || !EnlargesHistory(old_catalog, new_catalog, options) ? Status() : status;
}

}  // namespace kintsugi::coordinator
