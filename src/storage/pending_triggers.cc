#include "storage/pending_triggers.h"

#include <fmt/core.h>

#include <string>

#include "storage/statement_cache.h"

namespace kintsugi::storage {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::string_view kNameCharacters = "0123456789_abcdefghijklmnopqrstuvwxyz";

// Returns the lower-case identifier after `prefix`, and removes both from `*text`. Returns an empty
// string if `*text` starts differently.
std::string_view ConsumeName(std::string_view* text, std::string_view prefix) {
  if (!text->starts_with(prefix)) return {};
  const size_t end =
      std::min(text->find_first_not_of(kNameCharacters, prefix.size()), text->size());
  const std::string_view name = text->substr(prefix.size(), end - prefix.size());
  if (!name.empty()) text->remove_prefix(end);
  return name;
}

// Returns the CREATE TRIGGER statement at the start of `script`, as SQLite would store it.
std::string_view FindTriggerDefinition(std::string_view script) {
  size_t end = script.find(';');
  while (end != std::string_view::npos &&
         sqlite3_complete(std::string(script.substr(0, end + 1)).c_str()) == 0) {
    end = script.find(';', end + 1);
  }
  script = script.substr(0, end);
  return script.substr(0, script.find_last_not_of(kWhitespace) + 1);
}

bool IsIndependentOfTriggers(std::string_view statement) {
  for (const std::string_view prefix :
       {"CREATE TABLE ", "CREATE INDEX ", "CREATE UNIQUE INDEX ", "DROP INDEX "}) {
    if (statement.starts_with(prefix)) return true;
  }
  return !ConsumeName(&statement, "ALTER TABLE ").empty() && statement.starts_with(" ADD COLUMN ");
}

int RunScript(sqlite3* connection, const std::string& script) {
  return sqlite3_exec(connection, script.c_str(), nullptr, nullptr, nullptr);
}

int RunStatement(sqlite3* connection, std::string_view sql,
                 std::initializer_list<std::string_view> parameters) {
  StatementCache::Lease statement;
  int code = StatementCache::AcquireUncached(connection, &sql, &statement);
  for (int index = 0; const std::string_view text : parameters) {
    if (code != SQLITE_OK) return code;
    code = sqlite3_bind_text64(statement.get(), ++index, text.data(), text.size(), SQLITE_STATIC,
                               SQLITE_UTF8);
  }
  if (code == SQLITE_OK) code = sqlite3_step(statement.get());
  return code == SQLITE_DONE ? SQLITE_OK : code;
}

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

// Removes the first statement from `*script` if a change of the table can stand for it.
int DeferFirstStatement(sqlite3* connection, std::string_view* script) {
  std::string_view tail = *script;
  std::string_view name = ConsumeName(&tail, "CREATE TRIGGER ");
  if (!name.empty() && (tail.starts_with(" BEFORE ") || tail.starts_with(" AFTER "))) {
    const std::string_view sql = FindTriggerDefinition(*script);
    script->remove_prefix(sql.size());
    return AddPendingTrigger(connection, name, sql);
  }
  tail = *script;
  name = ConsumeName(&tail, "DROP TRIGGER IF EXISTS ");
  if (name.empty()) name = ConsumeName(&tail, "DROP TRIGGER ");
  if (name.empty() || !tail.starts_with(';')) return CreatePendingTriggers(connection);
  if (!HasPendingTriggers(connection)) return SQLITE_OK;
  const int code = RunStatement(
      connection, fmt::format("DELETE FROM {} WHERE name = ?", kPendingTriggerTable), {name});
  if (code == SQLITE_OK && sqlite3_changes(connection) != 0) *script = tail;
  return code;
}

}  // namespace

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

int DeferLeadingTriggers(sqlite3* connection, std::string_view* script) {
  while (true) {
    script->remove_prefix(std::min(script->find_first_not_of(" \t\r\n;"), script->size()));
    const size_t old_size = script->size();
    if (old_size == 0 || IsIndependentOfTriggers(*script)) return SQLITE_OK;
    const int code = DeferFirstStatement(connection, script);
    if (code != SQLITE_OK || script->size() == old_size) return code;
  }
}

}  // namespace kintsugi::storage
