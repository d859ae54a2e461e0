#pragma once

#include <sqlite3.h>

#include <initializer_list>
#include <string>
#include <string_view>

// Runs statements of our own on a handle, without a cache or a limit. The functions return SQLite's
// result code. Private to src/storage.
namespace kintsugi::storage {

int RunScript(sqlite3* connection, const std::string& script);
// Steps `sql` once. If that returns a row, `first_value` gets its first column.
int RunStatement(sqlite3* connection, std::string_view sql,
                 std::initializer_list<std::string_view> parameters,
                 std::string* first_value = nullptr);
// Runs a statement that changes sqlite_schema, and reloads the schema.
int EditSchema(sqlite3* connection, std::string_view sql,
               std::initializer_list<std::string_view> parameters);
int DropTableIfEmpty(sqlite3* connection, const std::string& table_name);

}  // namespace kintsugi::storage
