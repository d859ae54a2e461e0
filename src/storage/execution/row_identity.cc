#include "storage/execution/row_identity.h"

#include <fmt/format.h>

#include <span>

#include "storage/execution/row_change.h"
#include "storage/execution/statement_run.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

// SQLite allows 127 arguments.
constexpr size_t kMaxArgumentCount = 100;

void HashValues(sqlite3_context* call, int argument_count, sqlite3_value** arguments) {
  uint64_t hash = 0;
  for (sqlite3_value* argument : std::span(arguments, argument_count)) {
    hash = HashStoredValue(hash, types::GetValue(argument));
  }
  sqlite3_result_int64(call, static_cast<int64_t>(hash));
}

// NULL leaves the choice to SQLite.
void AllocateRowId(sqlite3_context* call, int /*argument_count*/, sqlite3_value** /*arguments*/) {
  auto* connection = static_cast<SqliteConnection*>(sqlite3_user_data(call));
  const std::optional<int64_t> row_id = connection->current_run()->AllocateRowId();
  if (row_id) sqlite3_result_int64(call, *row_id);
}

std::string RenderHashCall(std::span<const std::string> arguments) {
  return fmt::format("kintsugi_hash_values({})", fmt::join(arguments, ","));
}

}  // namespace

std::string RenderRowHash(const TableLayout& table) {
  std::vector<std::string> hashes;
  for (std::span<const std::string> names = table.column_names; !names.empty();) {
    const size_t count = std::min(names.size(), kMaxArgumentCount);
    hashes.push_back(RenderHashCall(names.first(count)));
    names = names.subspan(count);
  }
  return hashes.size() == 1 ? hashes[0] : RenderHashCall(hashes);
}

std::string RenderContentCondition(const TableLayout& table) {
  return fmt::format(
      "rowid=coalesce((SELECT rowid FROM {0} WHERE rowid=?1 AND {1}=?2),"
      "(SELECT rowid FROM {0} NOT INDEXED WHERE rowid<{2} AND {1}=?2))",
      table.name, RenderRowHash(table), kFirstReplicatedRowId);
}

int InstallRowIdentityFunctions(SqliteConnection* connection) {
  const int code =
      sqlite3_create_function(connection->handle(), "kintsugi_next_row_id", 0, SQLITE_UTF8,
                              connection, AllocateRowId, nullptr, nullptr);
  if (code != SQLITE_OK) return code;
  return sqlite3_create_function(connection->handle(), "kintsugi_hash_values", -1,
                                 SQLITE_UTF8 | SQLITE_DETERMINISTIC, nullptr, HashValues, nullptr,
                                 nullptr);
}

}  // namespace kintsugi::storage
