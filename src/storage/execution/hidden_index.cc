#include "storage/execution/hidden_index.h"

#include <fmt/format.h>

#include <charconv>
#include <vector>

#include "storage/execution/database.h"
#include "storage/execution/internal_sql.h"
#include "storage/execution/sqlite_connection.h"
#include "types/row.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {
namespace {

// Has the columns `name` and `is_complete`, and exists only while a hidden index does.
constexpr const char* kHiddenIndexTable = "kintsugi_hidden_indexes";

// Gives the B-tree of the index `old_name` another definition.
int RedefineIndex(sqlite3* connection, const std::string& old_name, const std::string& new_name,
                  const std::string& table_name, const std::string& sql) {
  return EditSchema(connection,
                    "UPDATE sqlite_schema SET name = ?, tbl_name = ?, sql = ? WHERE name = ?",
                    {new_name, table_name, sql, old_name});
}

}  // namespace

int OpenImposterTable(sqlite3* connection, const std::string& index_name, std::string* table_name) {
  std::string root_page;
  std::string definition;
  int code = RunStatement(connection, "SELECT rootpage FROM sqlite_schema WHERE name = ?",
                          {index_name}, &root_page);
  if (code != SQLITE_OK) return code;
  if (root_page.empty()) return SQLITE_CORRUPT;
  *table_name = fmt::format("{}_page{}", index_name, root_page);
  if (sqlite3_table_column_metadata(connection, "main", table_name->c_str(), nullptr, nullptr,
                                    nullptr, nullptr, nullptr, nullptr) == SQLITE_OK) {
    return code;
  }
  code =
      RunStatement(connection,
                   "SELECT group_concat('e' || seqno || ' COLLATE ' || coll) || ', PRIMARY KEY (' "
                   "|| group_concat('e' || seqno || iif(\"desc\", ' DESC', '')) || ')' "
                   "FROM pragma_index_xinfo(?)",
                   {index_name}, &definition);
  if (code != SQLITE_OK) return code;
  uint32_t root_page_number = 0;
  std::from_chars(root_page.data(), root_page.data() + root_page.size(), root_page_number);
  sqlite3_test_control(SQLITE_TESTCTRL_IMPOSTER, connection, "main", 1,
                       static_cast<int>(root_page_number));
  code = RunScript(connection,
                   fmt::format("CREATE TABLE {} ({}) WITHOUT ROWID", *table_name, definition));
  sqlite3_test_control(SQLITE_TESTCTRL_IMPOSTER, connection, "main", 0, 0);
  return code;
}

Result<HiddenIndexState> ReadHiddenIndexState(Database& database, const std::string& name) {
  SqliteConnection& connection = database.connection();
  const SqliteConnection::Use use(connection);
  std::string is_complete;
  RETURN_IF_ERROR(connection.RunInternally([&](sqlite3* handle) {
    if (!HasHiddenIndexes(handle)) return SQLITE_OK;
    return RunStatement(handle,
                        fmt::format("SELECT is_complete FROM {} WHERE name = ?", kHiddenIndexTable),
                        {name}, &is_complete);
  }));
  if (is_complete.empty()) return HiddenIndexState::kAbsent;
  return is_complete == "1" ? HiddenIndexState::kComplete : HiddenIndexState::kIncomplete;
}

int InstallHideFunction(sqlite3* connection) {
  return sqlite3_create_function(
      connection, "kintsugi_hide", 1, SQLITE_UTF8 | SQLITE_DETERMINISTIC | SQLITE_INNOCUOUS,
      nullptr,
      [](sqlite3_context* call, int /*argument_count*/, sqlite3_value** arguments) {
        sqlite3_result_value(call, arguments[0]);
      },
      nullptr, nullptr);
}

bool HasHiddenIndexes(sqlite3* connection) {
  return sqlite3_table_column_metadata(connection, "main", kHiddenIndexTable, nullptr, nullptr,
                                       nullptr, nullptr, nullptr, nullptr) != SQLITE_ERROR;
}

// CREATE INDEX would scan the table, so the B-tree is taken from an index without entries.
int CreateHiddenIndex(sqlite3* connection, const rpc::HiddenIndex& index) {
  const int code =
      RunScript(connection, fmt::format("CREATE TABLE IF NOT EXISTS {0}(name, is_complete);"
                                        "INSERT INTO {0} VALUES ('{1}', 0);"
                                        "CREATE INDEX {1} ON {0}(name) WHERE 0",
                                        kHiddenIndexTable, index.name()));
  if (code != SQLITE_OK) return code;
  return RedefineIndex(connection, index.name(), index.name(), index.table_name(),
                       index.create_sql());
}

int AddIndexEntries(sqlite3* connection, const std::string& name, std::string_view entries) {
  std::string table_name;
  std::string parameters;
  int code = OpenImposterTable(connection, name, &table_name);
  if (code != SQLITE_OK) return code;
  code = RunStatement(connection, "SELECT group_concat('?') FROM pragma_index_xinfo(?)", {name},
                      &parameters);
  const std::string insert_sql =
      fmt::format("INSERT OR IGNORE INTO {} VALUES ({})", table_name, parameters);
  std::string_view sql = insert_sql;
  StatementCache::Lease insert;
  if (code == SQLITE_OK) code = StatementCache::AcquireUncached(connection, &sql, &insert);
  if (code != SQLITE_OK) return code;
  const int column_count = sqlite3_bind_parameter_count(insert.get());
  for (types::RowReader reader(entries); !reader.at_end(); sqlite3_reset(insert.get())) {
    for (int index = 1; index <= column_count; ++index) {
      types::ValueView value;
      code =
          reader.ReadValue(&value) ? types::BindValue(insert.get(), index, value) : SQLITE_CORRUPT;
      if (code != SQLITE_OK) return code;
    }
    if (code = sqlite3_step(insert.get()); code != SQLITE_DONE) return code;
  }
  return SQLITE_OK;
}

int CompleteHiddenIndex(sqlite3* connection, const std::string& name) {
  return RunStatement(
      connection, fmt::format("UPDATE {} SET is_complete = 1 WHERE name = ?", kHiddenIndexTable),
      {name});
}

int PublishHiddenIndex(sqlite3* connection, const rpc::SchemaStep& step) {
  const std::string& hidden_name = step.hidden_index().name();
  std::string table_name;
  int code = RunStatement(connection, "SELECT tbl_name FROM sqlite_schema WHERE name = ?",
                          {hidden_name}, &table_name);
  if (code == SQLITE_OK) {
    code = RedefineIndex(connection, hidden_name, step.name(), table_name, step.sql());
  }
  return code == SQLITE_OK ? UnregisterHiddenIndex(connection, hidden_name) : code;
}

int UnregisterHiddenIndex(sqlite3* connection, const std::string& name) {
  const int code = RunStatement(
      connection, fmt::format("DELETE FROM {} WHERE name = ?", kHiddenIndexTable), {name});
  return code == SQLITE_OK ? DropTableIfEmpty(connection, kHiddenIndexTable) : code;
}

}  // namespace kintsugi::storage
