#include "storage/execution/pending_triggers.h"

#include <fmt/core.h>

#include <string>

#include "common/shrinkable_limit.h"
#include "storage/execution/internal_sql.h"

namespace kintsugi::storage {
namespace {

// CREATE TRIGGER scans the whole schema. Beyond this many scanned rows in all, reloading the schema
// once is faster, and too slow to leave to a write.
const ShrinkableLimit<int> kMaxScannedRowCount("pending_triggers.max_scanned_row_count", 5000, 20);

// Sets `*is_costly` to whether CREATE TRIGGER would scan more than that.
int EstimateCreation(sqlite3* connection, bool* is_costly) {
  std::string result;
  const int code = RunStatement(
      connection,
      fmt::format(
          "SELECT count(*) * (count(*) + (SELECT count(*) FROM sqlite_schema)) > {} FROM {}",
          kMaxScannedRowCount.value(), kPendingTriggerTable),
      {}, &result);
  *is_costly = result == "1";
  return code;
}

// Stores the rows that CREATE TRIGGER would. The table of pending triggers has the layout of
// version 0.3, in which only a definition has its table's name: after the first ON.
int CopyTriggersToSchema(sqlite3* connection) {
  return RunScript(
      connection,
      fmt::format(
          "PRAGMA writable_schema=ON;"
          "INSERT INTO sqlite_schema SELECT 'trigger', name, substr(sql, start, "
          "instr(substr(sql, start), ' ') - 1), 0, sql FROM (SELECT rowid AS id, name, sql, "
          "instr(sql, ' ON ') + 4 AS start FROM {0}) ORDER BY id;"
          "PRAGMA writable_schema=RESET; DROP TABLE {0}; PRAGMA user_version={1}",
          kPendingTriggerTable, kShardFormatVersion));
}

}  // namespace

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

int CreateCostlyPendingTriggers(sqlite3* connection) {
  if (!HasPendingTriggers(connection)) return SQLITE_OK;
  bool is_costly = false;
  const int code = EstimateCreation(connection, &is_costly);
  return is_costly ? CopyTriggersToSchema(connection) : code;
}

int CreatePendingTriggers(sqlite3* connection) {
  if (const int code = CreateCostlyPendingTriggers(connection); code != SQLITE_OK) return code;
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
