#include "storage/pending_triggers.h"

#include <fmt/core.h>

#include <string>

#include "storage/internal_sql.h"

namespace kintsugi::storage {

int AddPendingTrigger(sqlite3* connection, std::string_view name, std::string_view sql) {
  if (!HasPendingTriggers(connection)) {
    const int code = RunScript(
        connection, fmt::format("CREATE TABLE {}(name, sql); PRAGMA user_version={}",
                                kPendingTriggerTable, kShardFormatVersionWithPendingTriggers));
    if (code != SQLITE_OK) return code;
  }
  return RunStatement(connection, fmt::format("INSERT INTO {} VALUES (?, ?)", kPendingTriggerTable),
                      {name, sql});
}

int RemovePendingTrigger(sqlite3* connection, std::string_view name, bool* was_pending) {
  *was_pending = false;
  if (!HasPendingTriggers(connection)) return SQLITE_OK;
  const int code = RunStatement(
      connection, fmt::format("DELETE FROM {} WHERE name = ?", kPendingTriggerTable), {name});
  *was_pending = sqlite3_changes(connection) != 0;
  return code;
}

// Any other code than SQLITE_ERROR is a fault, which the caller's next statement reports.
bool HasPendingTriggers(sqlite3* connection) {
  return sqlite3_table_column_metadata(connection, "main", kPendingTriggerTable, nullptr, nullptr,
                                       nullptr, nullptr, nullptr, nullptr) != SQLITE_ERROR;
}

int CreatePendingTriggers(sqlite3* connection) {
  if (!HasPendingTriggers(connection)) return SQLITE_OK;
  std::string script;
  const auto append_statement = [](void* output, int /*count*/, char** values, char** /*names*/) {
    static_cast<std::string*>(output)->append(values[0]).append(";");
    return 0;
  };
  const std::string query = fmt::format("SELECT sql FROM {} ORDER BY rowid", kPendingTriggerTable);
  const int code = sqlite3_exec(connection, query.c_str(), append_statement, &script, nullptr);
  if (code != SQLITE_OK) return code;
  return RunScript(connection, fmt::format("DROP TABLE {}; PRAGMA user_version={}; {}",
                                           kPendingTriggerTable, kShardFormatVersion, script));
}

}  // namespace kintsugi::storage
