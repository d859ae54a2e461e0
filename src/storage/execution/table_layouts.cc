#include "storage/execution/table_layouts.h"

#include "storage/execution/statement_cache.h"

namespace kintsugi::storage {
namespace {

int FindColumn(sqlite3* connection, const TableLayout& table, const char* column_name,
               int* is_key) {
  return sqlite3_table_column_metadata(connection, "main", table.name.c_str(), column_name, nullptr,
                                       nullptr, nullptr, is_key, nullptr);
}

int ReadLayout(sqlite3* connection, TableLayout* table) {
  const std::string sql = "SELECT * FROM " + table->name;
  std::string_view tail = sql;
  StatementCache::Lease query;
  int code = StatementCache::AcquireUncached(connection, &tail, &query);
  if (code != SQLITE_OK) return code;
  const bool has_row_id = FindColumn(connection, *table, "rowid", nullptr) == SQLITE_OK;
  for (int index = 0; index < sqlite3_column_count(query.get()) && code == SQLITE_OK; ++index) {
    const char* column_name = sqlite3_column_name(query.get(), index);
    if (column_name == nullptr) return SQLITE_NOMEM;
    table->column_names.emplace_back(column_name);
    int is_key = 0;
    code = FindColumn(connection, *table, column_name, &is_key);
    if (is_key != 0 && !has_row_id) table->key_indexes.push_back(index);
  }
  return code;
}

}  // namespace

int TableLayouts::Find(sqlite3* connection, const char* table_name, const TableLayout** layout) {
  auto found = layouts_.find(table_name);
  if (found == layouts_.end()) {
    TableLayout table{.name = table_name};
    if (const int code = ReadLayout(connection, &table); code != SQLITE_OK) return code;
    found = layouts_.emplace(table_name, std::move(table)).first;
  }
  *layout = &found->second;
  return SQLITE_OK;
}

}  // namespace kintsugi::storage
