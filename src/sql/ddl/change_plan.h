#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/size_query.h"

// What must happen to the data before a catalog change can be published.
namespace kintsugi::sql::ddl {

// A constraint or an index; or a table, for its conversions or one column's NOT NULL.
struct RuleId {
  bool operator<(const RuleId& other) const {
    return std::pair(object_id, column_id) < std::pair(other.object_id, other.column_id);
  }

  catalog::ObjectId object_id = 0;
  catalog::ColumnId column_id = 0;
};

// The keys of a referencing table whose rows are in another group than those of the referenced one.
struct KeySource {
  ColocationId colocation_id = 0;  // As in Validation.
  std::string sql;
  size_t column_count = 0;
  // The 1-based index of the referenced table's distribution column in the key, or 0.
  catalog::ColumnId distribution_column_index = 0;
  uint32_t distribution_type_oid = 0;
};

// A query that raises PostgreSQL's error if a row violates the new definition.
struct Validation {
  // A concurrent schema change may give the rule another id, which is the same work.
  bool operator==(const Validation& other) const {
    return colocation_id == other.colocation_id && sql == other.sql &&
           input_table_id == other.input_table_id && context == other.context;
  }

  RuleId rule_id;
  // It runs on every shard of the group. For 0 it runs once, on the new reference rows.
  ColocationId colocation_id = 0;
  std::string sql;
  // A reference table whose new rows are the query's input, or 0.
  TableId input_table_id = 0;
  // A serialized rpc.StatementContext. It is empty for what a migration computes, such as converted
  // values and index keys, since a migration has no context.
  std::string context;
  // If set, each shard gets its part of these keys as input.
  std::optional<KeySource> key_source;
};

// The rows of a plain table that go to other shards, or become reference rows; or the entries of a
// new global index.
struct TableMove {
  bool operator==(const TableMove&) const = default;

  TableId table_id = 0;
  ColocationId source_colocation_id = 0;
  // Queries of each shard of that group, to which the reader appends a LIMIT. A row is the values
  // of the column ids 1 to `column_count`, and then `key_count` values: the parameters of
  // `next_read_sql`.
  std::string first_read_sql;
  std::string next_read_sql;
  size_t column_count = 0;
  size_t key_count = 0;

  // The rest is unset for a reference table.
  ColocationId colocation_id = 0;
  uint32_t shard_count = 0;
  catalog::ColumnId distribution_column_id = 0;
  uint32_t distribution_type_oid = 0;
  std::string staged_table_name;
  std::string insert_sql;  // Its input has `column_count` columns.
};

// A new index that every shard builds as a hidden index, beside writes.
struct IndexBuild {
  // A concurrent schema change may give the index another id or name, which is the same work.
  bool operator==(const IndexBuild& other) const { return hidden_index == other.hidden_index; }

  ColocationId colocation_id = 0;
  TableId table_id = 0;
  std::string hidden_name;
  std::string hidden_index;  // Serialized.
  catalog::ObjectId index_id = 0;
  std::string table_name;
  std::string index_name;
  // A validation query for the complete hidden index, or empty if the index is not unique.
  std::string uniqueness_check_sql;
  std::string unindexed_check_sql;  // The same query, without that index.
};

struct ChangePlan {
  // Whether shards take part: `job` must be published first.
  bool is_staged() const { return !job.colocation_ids().empty(); }
  bool HasWork() const {
    return !moves.empty() || !validations.empty() || !index_builds.empty() ||
           !size_estimates.empty();
  }
  bool IsSameWork(const ChangePlan& other) const;

  // Its guard triggers refuse, with 40001, the writes that would invalidate the work below.
  catalog::SchemaJob job;
  // The moves and validations must follow the earlier writes of these, which no guard has checked.
  std::set<TableId> fenced_table_ids;
  std::vector<TableMove> moves;
  std::vector<Validation> validations;   // Run after the moves.
  std::vector<IndexBuild> index_builds;  // Run after the validations.
  // Only for statements: of foreign keys whose tables the commit may yet move into one group.
  std::vector<Validation> cross_group_validations;
  std::vector<SizeEstimate> size_estimates;
  // For the hidden indexes that the transaction's own writes fill, as soon as they are staged.
  std::vector<SizeEstimate> staging_size_estimates;
};

// `written_table_ids` are the tables whose rows the transaction may have changed.
ChangePlan PlanChange(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                      const Draft& draft, const std::set<TableId>& written_table_ids,
                      uint64_t job_id);

// Returns the validations of the rules that `plan` has and `previous_plan` lacks, which can run
// before any other work of `plan`.
std::vector<Validation> ListNewValidations(const ChangePlan& previous_plan, const ChangePlan& plan);

struct LockSet {
  // The existing tables whose definitions or rows change.
  std::set<TableId> exclusive_table_ids;
  // Those, and the tables whose definitions and reference rows must not change meanwhile.
  std::set<TableId> schema_table_ids;
};

LockSet GetLockSet(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                   const Draft& draft);

// Whether a column that `new_table` adds has a value in the existing rows.
bool HasNewInitialValues(const catalog::Table& old_table, const catalog::Table& new_table);

}  // namespace kintsugi::sql::ddl
