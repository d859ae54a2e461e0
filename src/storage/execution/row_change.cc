#include "storage/execution/row_change.h"

#include <algorithm>

#include "storage/base/checksum.h"
#include "storage/execution/sqlite_connection.h"
#include "types/sqlite_functions.h"

namespace kintsugi::storage {

uint64_t HashStoredValue(uint64_t hash, types::ValueView value) {
  const uint64_t seed = hash + static_cast<uint64_t>(value.storage_class());
  if (value.storage_class() >= types::StorageClass::kText) {
    return ComputeChecksum(value.bytes(), seed);
  }
  const int64_t number = value.integer();
  return ComputeChecksum({reinterpret_cast<const char*>(&number), sizeof(number)}, seed);
}

uint64_t RowImage::HashIdentity(const TableLayout& table, uint64_t seed) const {
  if (table.key_indexes.empty()) return HashStoredValue(seed, types::ValueView::Integer(row_id));
  for (const int index : table.key_indexes) seed = HashStoredValue(seed, values[index]);
  return seed;
}

Result<const TableLayout*> RowChange::GetLayout() const {
  const TableLayout* table = nullptr;
  const int code = connection.table_layouts().Find(connection.handle(), table_name, &table);
  if (code == SQLITE_OK) return table;
  ExecuteOutcome outcome{};
  return connection.TranslateError(code, &outcome);
}

int RowChange::ReadValues() {
  // SQLite returns one shared object for every column that does not exist.
  static const sqlite3_value* const absent_value = sqlite3_column_value(nullptr, 0);
  sqlite3* const handle = connection.handle();
  const int column_count = sqlite3_preupdate_count(handle);
  int code = SQLITE_OK;
  digest = ComputeChecksum(table_name, operation);
  const auto read_row = [&](auto get_value, RowImage& row) {
    auto& values = row.values;
    for (int column = 0; column < column_count && code == SQLITE_OK; ++column) {
      sqlite3_value* stored = nullptr;
      code = get_value(handle, column, &stored);
      values.push_back(code == SQLITE_OK ? types::GetValue(stored) : types::ValueView());
      if (stored == absent_value)
        row.stored_value_count = std::min<size_t>(row.stored_value_count, column);
      digest = HashStoredValue(digest, values.back());
      size_bytes += values.back().bytes().size() + sizeof(int64_t);
    }
  };
  if (operation != SQLITE_INSERT) read_row(sqlite3_preupdate_old, old_row);
  if (operation != SQLITE_DELETE) read_row(sqlite3_preupdate_new, new_row);
  return code;
}

}  // namespace kintsugi::storage
