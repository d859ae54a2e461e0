#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "rpc/data.pb.h"
#include "sql/ddl/statement.h"
#include "sql/parser.h"
#include "sql/system_catalog.h"
#include "types/context.h"

// Statements as edits of a private copy of the catalog. Everything here is pure: equal statements
// and contexts on equal catalogs give equal drafts, so a transaction can be replayed on a newer
// one.
namespace kintsugi::sql::ddl {

// For each column whose stored values change: the new value, over the table's stored columns.
using Conversions = std::map<TableId, std::map<catalog::ColumnId, std::string>>;

inline bool IsConverted(const Conversions& conversions, TableId table_id,
                        catalog::ColumnId column_id) {
  const auto table = conversions.find(table_id);
  return table != conversions.end() && table->second.contains(column_id);
}

inline bool IsTimeZoneUtc(const rpc::StatementContext& context) {
  return context.time_zone().empty() || context.time_zone() == "UTC" ||
         context.time_zone() == "Etc/UTC";
}

// The edited catalog, and the effects on data that a comparison with the original does not show.
struct Draft {
  catalog::Definitions catalog;
  std::set<TableId> truncated_table_ids;
  std::set<TableId> altered_table_ids;  // Named by ALTER TABLE, which may have had no effect.
  // Tables whose change is supported only if they are empty, with the name of the construct.
  std::map<TableId, std::string> required_empty_tables;
  Conversions conversions;
  // A conversion may read these columns, whose initial values no stored row needs to have.
  std::multimap<TableId, catalog::Column> dropped_columns;
  // The tables with a conversion that must be evaluated in the time zone UTC.
  std::set<TableId> utc_conversion_table_ids;
  // The CHECK constraints that need validation, each with the context of the statement in which
  // PostgreSQL validates it.
  std::map<catalog::ObjectId, rpc::StatementContext> check_contexts;
  // The foreign keys that PostgreSQL would create again, which resets their SET CONSTRAINTS modes.
  std::set<catalog::ObjectId> recreated_constraint_ids;
  // Whether PostgreSQL would rewrite the table for a change of type, and so validate those keys.
  bool has_rewrite = false;
  // The error of the last statement if that table has rows: a role may not execute an index's keys.
  std::map<TableId, Status> errors_for_rows;
  // Foreign keys that need a validation although neither they nor their values have changed.
  std::set<catalog::ObjectId> revalidated_constraint_ids;
  // Unchanged tables that the result depends on.
  std::set<TableId> dependency_table_ids;
  // The next value of each restarted sequence.
  std::map<catalog::ObjectId, int64_t> sequence_restarts;
  // The sequences for which an ALTER has set an option, even to its old value, and whether that
  // starts a new counter, as all but OWNED BY do.
  std::map<catalog::ObjectId, bool> configured_sequences;
  // Ids that new groups take, in order, before any is drawn from the catalog's counter.
  std::vector<ColocationId> reserved_colocation_ids;
  std::vector<ColocationId> created_colocation_ids;
};

struct EditContext {
  catalog::RoleId role_id = 0;
  catalog::RoleId session_role_id = 0;
  types::EvaluationContext evaluation;
  rpc::StatementContext statement;  // The same timestamps and settings.
  bool is_in_transaction_block = false;
  // Its `schema_ids` are not used, since a replay may change the ids of new schemas.
  catalog::SearchPath search_path;
  std::string initial_database_name;
  int64_t default_shard_count = 32;
  int64_t default_placement_count = 2;
  const SystemCatalog* system_catalog = nullptr;  // For the queries of views.
  // Returns `password` itself if it already is a SCRAM verifier.
  std::function<std::string(std::string_view password)> make_password_verifier;
  // Evaluates a SQLite expression that names no column.
  std::function<Result<types::Value>(const std::string& sql)> evaluate_constant;
};

// These return the notices for the client. After a failure, `*draft` must be discarded.
Result<std::vector<Error>> ApplyStatement(const ParsedStatement& statement,
                                          const EditContext& context, Draft* draft);
Result<std::vector<Error>> ApplyDistribution(const DistributionRequest& request,
                                             const EditContext& context, Draft* draft);

// Checks the rules for foreign keys between kinds of tables. They apply only to a transaction's
// final catalog, so that it can distribute related tables in any order.
Status CheckForeignKeyDistribution(const catalog::Catalog& catalog);

// Removes the groups that neither a table nor a schema job uses, and sorts the rest.
void RemoveUnusedGroups(catalog::Definitions* catalog);

// Makes later columns of the table, if it exists, get ids above `last_column_id`.
inline void ReserveColumnIds(TableId table_id, catalog::ColumnId last_column_id,
                             catalog::Definitions* catalog) {
  const auto is_affected = [&](const catalog::Table& table) {
    return table.id() == table_id && table.last_column_id() < last_column_id;
  };
  for (catalog::Table* table : catalog->tables.EditIf(is_affected))
    table->set_last_column_id(last_column_id);
}

template <typename Message>
void SortById(google::protobuf::RepeatedPtrField<Message>* list) {
  std::sort(list->pointer_begin(), list->pointer_end(),
            [](const Message* left, const Message* right) { return left->id() < right->id(); });
}

}  // namespace kintsugi::sql::ddl
