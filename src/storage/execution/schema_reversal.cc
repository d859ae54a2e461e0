#include "storage/execution/schema_reversal.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "storage/execution/hidden_index.h"
#include "storage/execution/pending_triggers.h"
#include "storage/execution/schema_steps.h"
#include "storage/execution/sqlite_connection.h"

namespace kintsugi::storage {
namespace {

using rpc::AddSchemaStep;
using rpc::SchemaStep;
using Rows = std::vector<std::vector<std::string>>;

constexpr std::string_view kPlaceholderIndexSuffix = "(NULL /* placeholder */) WHERE 0";
// SQLite allows 2,000 columns, and the catalog may use 1,600.
constexpr size_t kMaxLostColumnCount = 400;
constexpr std::string_view kLostColumnPrefix = "lost";

struct TableDefinition {
  std::string sql;
  std::map<std::string, std::string> column_types;  // With their collations and comments.
  std::vector<std::string> key_names;
};

// An index or a trigger.
struct TableObject {
  std::string name;
  std::string table_name;
  std::string sql;
  bool operator==(const TableObject&) const = default;
};

struct Schema {
  std::map<std::string, TableDefinition> tables;
  std::vector<TableObject> indexes;
  std::vector<TableObject> triggers;  // In the order of their creation, which decides their firing.
  std::set<std::string> hidden_index_names;
};

int AppendRows(sqlite3* handle, const std::string& sql, Rows& rows) {
  const auto append_row = [](void* output, int column_count, char** values, char** /*names*/) {
    std::vector<std::string>& row = static_cast<Rows*>(output)->emplace_back();
    for (int i = 0; i < column_count; ++i) row.emplace_back(values[i] != nullptr ? values[i] : "");
    return 0;
  };
  return sqlite3_exec(handle, sql.c_str(), append_row, &rows, nullptr);
}

// Returns `name` and the comment that follows it in the definition `sql`, or "" if none does.
std::string FindComment(const std::string& sql, const std::string& name) {
  const size_t start = sql.find(name + " /* ");
  return start == std::string::npos ? "" : sql.substr(start, sql.find("*/", start) - start);
}

int ReadColumns(sqlite3* handle, const std::string& name, TableDefinition& table) {
  Rows columns;
  int code = AppendRows(
      handle, fmt::format("SELECT name, pk FROM pragma_table_info('{}') ORDER BY pk", name),
      columns);
  for (const auto& column : columns) {
    const char* type = nullptr;
    const char* collation = nullptr;
    code = sqlite3_table_column_metadata(handle, "main", name.c_str(), column[0].c_str(), &type,
                                         &collation, nullptr, nullptr, nullptr);
    if (code != SQLITE_OK) break;
    table.column_types[column[0]] = fmt::format("{} {} {}", type != nullptr ? type : "", collation,
                                                FindComment(table.sql, column[0]));
    if (column[1] != "0") table.key_names.push_back(column[0]);
  }
  return code;
}

int ReadObjects(sqlite3* handle, Schema& schema) {
  Rows objects;
  int code = AppendRows(
      handle,
      fmt::format("SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE sql NOT NULL AND NOT "
                  "(tbl_name GLOB 'kintsugi_*' OR tbl_name GLOB 'sqlite_*' OR tbl_name GLOB '{}')",
                  GetLostTableName("*")),
      objects);
  if (code == SQLITE_OK && HasPendingTriggers(handle)) {
    code = AppendRows(handle,
                      fmt::format("SELECT 'trigger', name, '', sql FROM {}", kPendingTriggerTable),
                      objects);
  }
  for (const auto& object : objects) {
    if (code != SQLITE_OK) break;
    if (object[0] == "table") {
      schema.tables[object[1]].sql = object[3];
      code = ReadColumns(handle, object[1], schema.tables[object[1]]);
    } else {
      (object[0] == "index" ? schema.indexes : schema.triggers)
          .push_back({object[1], object[2], object[3]});
    }
  }
  return code;
}

Result<Schema> ReadSchema(Database& database) {
  Schema schema;
  {
    const SqliteConnection::Use use(database.connection());
    RETURN_IF_ERROR(database.connection().RunInternally(
        [&](sqlite3* handle) { return ReadObjects(handle, schema); }));
  }
  for (const TableObject& index : schema.indexes) {
    ASSIGN_OR_RETURN(const HiddenIndexState state, ReadHiddenIndexState(database, index.name));
    if (state != HiddenIndexState::kAbsent) schema.hidden_index_names.insert(index.name);
  }
  return schema;
}

void AddRebuild(const std::string& name, const TableDefinition& expected,
                const std::vector<std::string>& column_names, rpc::SchemaSteps& steps) {
  AddSchemaStep(steps, SchemaStep::RENAME_TABLE, name,
                fmt::format("ALTER TABLE {0} RENAME TO {0}_old", name));
  AddSchemaStep(steps, SchemaStep::CREATE_TABLE, name, expected.sql);
  AddSchemaStep(steps, SchemaStep::COPY_ROWS, name,
                fmt::format("INSERT INTO {0} ({1}) SELECT {1} FROM {0}_old NOT INDEXED", name,
                            fmt::join(column_names, ", ")));
  AddSchemaStep(steps, SchemaStep::DROP_REBUILT_TABLE, name,
                fmt::format("DROP TABLE {}_old", name));
}

// Creating a table again leaves a unique comment before its columns.
bool IsRecreationUnknown(const TableDefinition& actual, const TableDefinition& expected) {
  const std::string comment = FindComment(actual.sql.substr(0, actual.sql.find('(')), "");
  return expected.sql.find(comment) == std::string::npos;
}

Result<bool> ViolatesKey(Database& database, const std::string& name,
                         const std::vector<std::string>& key_names) {
  if (key_names.empty()) return false;
  Rows rows;
  const std::string sql = fmt::format(
      "SELECT 1 FROM {} NOT INDEXED GROUP BY {} HAVING count(*) > 1 OR {} IS NULL LIMIT 1", name,
      fmt::join(key_names, ", "), fmt::join(key_names, " IS NULL OR "));
  const SqliteConnection::Use use(database.connection());
  RETURN_IF_ERROR(database.connection().RunInternally(
      [&](sqlite3* handle) { return AppendRows(handle, sql, rows); }));
  return !rows.empty();
}

// The catalog will give the ids of unknown columns to new ones.
void AddColumnRenames(const std::string& name, const TableDefinition& actual,
                      const TableDefinition& expected, rpc::SchemaSteps& steps) {
  for (const auto& [column_name, type] : actual.column_types) {
    if (expected.column_types.contains(column_name) || IsLostColumnName(column_name)) {
      continue;
    }
    // If this id is lost again, the table has more columns.
    AddSchemaStep(steps, SchemaStep::RENAME_COLUMN, name,
                  fmt::format("ALTER TABLE {0} RENAME COLUMN {1} TO {2}{3}_{1}", name, column_name,
                              kLostColumnPrefix, actual.column_types.size()));
  }
}

// Returns a name under which an unknown table stays apart from a new table with the same id.
Result<std::string> FindUnusedLostName(Database& database, const std::string& name) {
  for (int number = 1;; ++number) {
    std::string candidate = fmt::format("{}_{}", GetLostTableName(name), number);
    ASSIGN_OR_RETURN(const bool is_used, HasTable(database, candidate));
    if (!is_used) return candidate;
  }
}

// Returns false, and adds no step, if the table cannot be reverted.
Result<bool> AddTableReversal(Database& database, const std::string& name,
                              const TableDefinition& actual, const TableDefinition& expected,
                              rpc::SchemaSteps& steps) {
  std::vector<std::string> column_names;
  for (const auto& [column_name, type] : expected.column_types) {
    const auto found = actual.column_types.find(column_name);
    if (found == actual.column_types.end() || found->second != type) {
      return false;
    }
    column_names.push_back(column_name);
  }
  if (actual.key_names == expected.key_names &&
      actual.column_types.size() - column_names.size() <= kMaxLostColumnCount) {
    AddColumnRenames(name, actual, expected, steps);
    return true;
  }
  ASSIGN_OR_RETURN(const bool violates_key, ViolatesKey(database, name, expected.key_names));
  if (!violates_key) AddRebuild(name, expected, column_names, steps);
  return !violates_key;
}

Result<std::set<std::string>> QueryNames(Database& database, const std::string& sql) {
  Rows rows;
  const SqliteConnection::Use use(database.connection());
  RETURN_IF_ERROR(database.connection().RunInternally(
      [&](sqlite3* handle) { return AppendRows(handle, sql, rows); }));
  std::set<std::string> names;
  for (const auto& row : rows) names.insert(row[0]);
  return names;
}

}  // namespace

bool IsLostColumnName(std::string_view name) { return name.starts_with(kLostColumnPrefix); }

Result<bool> HasTable(Database& database, const std::string& name) {
  int code = SQLITE_OK;
  const SqliteConnection::Use use(database.connection());
  RETURN_IF_ERROR(database.connection().RunInternally([&](sqlite3* handle) {
    code = sqlite3_table_column_metadata(handle, "main", name.c_str(), nullptr, nullptr, nullptr,
                                         nullptr, nullptr, nullptr);
    return code == SQLITE_ERROR ? SQLITE_OK : code;
  }));
  return code == SQLITE_OK;
}

Result<std::set<std::string>> ListTablesWithPrefix(Database& database, std::string_view prefix) {
  return QueryNames(database, fmt::format("SELECT substr(name, {}) FROM sqlite_schema "
                                          "WHERE type = 'table' AND name GLOB '{}*'",
                                          prefix.size() + 1, prefix));
}

SchemaStep MakePlaceholderIndexStep(const SchemaStep& creation) {
  SchemaStep step;
  step.set_kind(SchemaStep::CREATE_INDEX);
  step.set_name(creation.name());
  step.set_sql(fmt::format("CREATE INDEX {} ON {} {}", creation.name(),
                           rpc::GetOwningTableName(creation), kPlaceholderIndexSuffix));
  return step;
}

Result<std::set<std::string>> ListTablesWithPlaceholderIndex(Database& database) {
  return QueryNames(
      database,
      fmt::format(
          "SELECT tbl_name FROM sqlite_schema WHERE type = 'index' AND substr(sql, -{}) = '{}'",
          kPlaceholderIndexSuffix.size(), kPlaceholderIndexSuffix));
}

Result<bool> IsTableLost(Database& database, const std::string& name) {
  if (name.empty()) return false;
  ASSIGN_OR_RETURN(const bool is_present, HasTable(database, name));
  if (is_present) return false;
  return HasTable(database, GetLostTableName(name));
}

Result<SchemaReversal> PlanSchemaReversal(Database& database, const rpc::SchemaSteps& history,
                                          const std::set<std::string>& dropped_table_names) {
  ASSIGN_OR_RETURN(const std::unique_ptr<Database> model, Database::OpenLocal());
  RETURN_IF_ERROR(ApplySchemaSteps(*model, history));
  ASSIGN_OR_RETURN(const Schema expected, ReadSchema(*model));
  ASSIGN_OR_RETURN(const Schema actual, ReadSchema(database));

  SchemaReversal reversal;
  rpc::SchemaSteps table_steps;
  std::set<std::string> usable_names;
  std::set<std::string> unchanged_names;
  for (const auto& [name, table] : actual.tables) {
    const int step_count = table_steps.size();
    const auto found = expected.tables.find(name);
    Result<bool> is_usable = false;
    if (found != expected.tables.end()) {
      is_usable = AddTableReversal(database, name, table, found->second, table_steps);
    }
    RETURN_IF_ERROR(is_usable.status());
    if (!*is_usable) {
      // An unknown table may have the only copy of older rows, which a migration has moved.
      std::string lost_name = GetLostTableName(name);
      if (found == expected.tables.end() && !dropped_table_names.contains(name)) {
        ASSIGN_OR_RETURN(lost_name, FindUnusedLostName(database, name));
      }
      AddSchemaStep(table_steps, SchemaStep::RENAME_TABLE, name,
                    fmt::format("ALTER TABLE {} RENAME TO {}", name, lost_name));
    } else {
      usable_names.insert(name);
      if (IsRecreationUnknown(table, found->second)) reversal.recreated_table_names.insert(name);
    }
    if (table_steps.size() == step_count ||
        table_steps[step_count].kind() == SchemaStep::RENAME_COLUMN) {
      unchanged_names.insert(name);
    }
  }
  for (const auto& [name, table] : expected.tables) {
    if (actual.tables.contains(name)) continue;
    // The empty table makes ApplySchemaSteps skip the later steps of `name`.
    AddSchemaStep(table_steps, SchemaStep::CREATE_TABLE, GetLostTableName(name),
                  fmt::format("CREATE TABLE IF NOT EXISTS {} (c1)", GetLostTableName(name)));
  }
  const auto is_kept = [&](const TableObject& index, const Schema& other) {
    return unchanged_names.contains(index.table_name) &&
           std::ranges::count(other.indexes, index) != 0;
  };

  rpc::SchemaSteps& steps = reversal.steps;
  for (const TableObject& trigger : actual.triggers) rpc::AddTriggerDrop(steps, trigger.name);
  for (const TableObject& index : actual.indexes) {
    if (actual.hidden_index_names.contains(index.name)) {
      AddSchemaStep(steps, SchemaStep::DROP_HIDDEN_INDEX, index.name);
    } else if (!is_kept(index, expected)) {
      AddSchemaStep(steps, SchemaStep::DROP_INDEX, index.name, "DROP INDEX " + index.name);
    }
  }
  steps.MergeFrom(table_steps);
  for (const TableObject& index : expected.indexes) {
    if (!usable_names.contains(index.table_name) || is_kept(index, actual)) continue;
    AddSchemaStep(steps, SchemaStep::CREATE_INDEX, index.name, index.sql);
  }
  for (const TableObject& trigger : expected.triggers) {
    if (!usable_names.contains(trigger.table_name)) continue;
    AddSchemaStep(steps, SchemaStep::CREATE_TRIGGER, trigger.name, trigger.sql);
  }
  return reversal;
}

}  // namespace kintsugi::storage
