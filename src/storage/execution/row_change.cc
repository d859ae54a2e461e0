#include "storage/execution/row_change.h"

#include "storage/base/checksum.h"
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

int RowChange::ReadValues(sqlite3* connection) {
  const int column_count = sqlite3_preupdate_count(connection);
  int code = SQLITE_OK;
  digest = ComputeChecksum(table_name, operation);
  const auto read_row = [&](auto get_value, Values& values) {
    for (int column = 0; column < column_count && code == SQLITE_OK; ++column) {
      sqlite3_value* stored = nullptr;
      code = get_value(connection, column, &stored);
      values.push_back(code == SQLITE_OK ? types::GetValue(stored) : types::ValueView());
      digest = HashStoredValue(digest, values.back());
      size_bytes += values.back().bytes().size() + sizeof(int64_t);
    }
  };
  if (operation != SQLITE_INSERT) read_row(sqlite3_preupdate_old, old_values);
  if (operation != SQLITE_DELETE) read_row(sqlite3_preupdate_new, new_values);
  return code;
}

}  // namespace kintsugi::storage
