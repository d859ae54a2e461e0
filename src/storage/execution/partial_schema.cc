#include "storage/execution/partial_schema.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "rpc/table_names.h"
#include "storage/execution/internal_sql.h"

// SQLite parses a schema by passing the rows of sqlite_schema from sqlite3_exec to
// sqlite3InitCallback. It has no interface that selects among them.
static_assert(SQLITE_VERSION_NUMBER / 1000 == 3040, "review the wrapper for this SQLite version");

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
int sqlite3InitCallback(void* state, int column_count, char** values, char** column_names);
int __real_sqlite3_exec(sqlite3* connection, const char* sql, sqlite3_callback callback,
                        void* state, char** error_message);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace kintsugi::storage {
namespace {

// The columns of sqlite_schema.
constexpr int kTypeColumn = 0;
constexpr int kTableNameColumn = 2;

// Null outside LoadPartialSchema.
constinit thread_local const absl::flat_hash_set<TableId>* loaded_table_ids = nullptr;

// SQLite itself reports a damaged row.
bool IsOmitted(char** row) {
  if (row == nullptr || row[kTypeColumn] == nullptr || row[kTableNameColumn] == nullptr)
    return false;
  if (std::string_view(row[kTypeColumn]) == "trigger") return true;
  const std::string_view table_name = row[kTableNameColumn];
  if (!table_name.starts_with('t')) return false;
  const std::vector<TableId> ids = rpc::ListNamedTables(table_name);
  return !ids.empty() && !loaded_table_ids->contains(ids.front());
}

int ParseUnlessOmitted(void* state, int column_count, char** row, char** column_names) {
  return IsOmitted(row) ? 0 : sqlite3InitCallback(state, column_count, row, column_names);
}

}  // namespace

int LoadPartialSchema(sqlite3* connection, std::string_view query) {
  const std::vector<TableId> named_ids = rpc::ListNamedTables(query);
  const absl::flat_hash_set<TableId> table_ids(named_ids.begin(), named_ids.end());
  loaded_table_ids = &table_ids;
  const int code =
      RunScript(connection, "PRAGMA writable_schema=RESET; SELECT 1 FROM sqlite_schema LIMIT 0");
  loaded_table_ids = nullptr;
  return code;
}

// The linker's --wrap option prescribes this name.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap_sqlite3_exec(sqlite3* connection, const char* sql, sqlite3_callback callback,
                                   void* state, char** error_message) {
  if (callback == sqlite3InitCallback && loaded_table_ids != nullptr) callback = ParseUnlessOmitted;
  return __real_sqlite3_exec(connection, sql, callback, state, error_message);
}

}  // namespace kintsugi::storage
