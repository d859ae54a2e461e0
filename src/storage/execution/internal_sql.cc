#include "storage/execution/internal_sql.h"

#include "storage/execution/statement_cache.h"

namespace kintsugi::storage {

int RunScript(sqlite3* connection, const std::string& script) {
  return sqlite3_exec(connection, script.c_str(), nullptr, nullptr, nullptr);
}

int RunStatement(sqlite3* connection, std::string_view sql,
                 std::initializer_list<std::string_view> parameters, std::string* first_value) {
  StatementCache::Lease statement;
  int code = StatementCache::AcquireUncached(connection, &sql, &statement);
  for (int index = 0; const std::string_view text : parameters) {
    if (code != SQLITE_OK) return code;
    code = sqlite3_bind_text64(statement.get(), ++index, text.data(), text.size(), SQLITE_STATIC,
                               SQLITE_UTF8);
  }
  if (code == SQLITE_OK) code = sqlite3_step(statement.get());
  if (code == SQLITE_ROW && first_value != nullptr) {
    const unsigned char* text = sqlite3_column_text(statement.get(), 0);
    if (text != nullptr) *first_value = reinterpret_cast<const char*>(text);
  }
  return code == SQLITE_DONE || code == SQLITE_ROW ? SQLITE_OK : code;
}

int EditSchema(sqlite3* connection, std::string_view sql,
               std::initializer_list<std::string_view> parameters) {
  sqlite3_db_config(connection, SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1, nullptr);
  const int code = RunStatement(connection, sql, parameters);
  if (code != SQLITE_OK) return code;
  // The view changes the schema cookie, and makes a rollback reload the schema.
  return RunScript(connection,
                   "PRAGMA writable_schema=RESET;"
                   "CREATE VIEW kintsugi_cookie AS SELECT 1; DROP VIEW kintsugi_cookie");
}

int DropTableIfEmpty(sqlite3* connection, const std::string& table_name) {
  std::string first_value;
  const int code = RunStatement(connection, "SELECT 1 FROM " + table_name, {}, &first_value);
  if (code != SQLITE_OK || !first_value.empty()) return code;
  return RunScript(connection, "DROP TABLE " + table_name);
}

}  // namespace kintsugi::storage
