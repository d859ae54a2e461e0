#pragma once

#include <set>
#include <string>

#include "common/status.h"
#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {

struct SchemaReversal {
  rpc::SchemaSteps steps;
  // Unknown changes have truncated or rebuilt these tables, which have other shards too.
  std::set<std::string> recreated_table_names;
};

// Returns the steps that undo unknown schema changes of `database`, so that it has the schema that
// `history` gives an empty one. They cannot bring rows back: a dropped table stays absent, and one
// with a removed or converted column, or with rows that violate its former primary key, is renamed
// to GetLostTableName(). Both then fail statements. Unknown tables and columns get names that no
// later step uses, except the `dropped_table_names`, which compaction may have removed from
// `history`.
Result<SchemaReversal> PlanSchemaReversal(Database& database, const rpc::SchemaSteps& history,
                                          const std::set<std::string>& dropped_table_names);

Result<bool> HasTable(Database& database, const std::string& name);
// Returns what follows `prefix` in the names of the tables that begin with it.
Result<std::set<std::string>> ListTablesWithPrefix(Database& database, std::string_view prefix);

// Returns a step that creates an index without entries in place of that of `creation`.
rpc::SchemaStep MakePlaceholderIndexStep(const rpc::SchemaStep& creation);
Result<std::set<std::string>> ListTablesWithPlaceholderIndex(Database& database);

// Whether PlanSchemaReversal has replaced the table `name`, and no step has dropped it since.
Result<bool> IsTableLost(Database& database, const std::string& name);

// Whether PlanSchemaReversal has given `name` to a column that the catalog lacks.
bool IsLostColumnName(std::string_view name);

inline std::string GetLostTableName(const std::string& name) { return "lost_" + name; }

}  // namespace kintsugi::storage
