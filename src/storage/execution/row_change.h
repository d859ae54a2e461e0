#pragma once

#include <absl/container/inlined_vector.h>
#include <sqlite3.h>

#include <cstdint>

#include "types/value.h"

namespace kintsugi::storage {

// Unlike types::HashValue, this tells apart all values that are stored differently. Logs hold its
// results.
uint64_t HashStoredValue(uint64_t hash, types::ValueView value);

// The change that SQLite's pre-update hook reports. It is valid until the hook returns.
struct RowChange {
  using Values = absl::InlinedVector<types::ValueView, 32>;

  // Fills in the fields after the row ids. Returns SQLite's first error code, if any.
  int ReadValues(sqlite3* connection);

  int operation = SQLITE_INSERT;
  const char* table_name = nullptr;
  // Zero in a WITHOUT ROWID table.
  int64_t old_row_id = 0;
  int64_t new_row_id = 0;

  // Empty for an insert. A column that was added after the row's last write is NULL here, whatever
  // its default.
  Values old_values;
  Values new_values;  // Empty for a delete.
  uint64_t size_bytes = 0;
  uint64_t digest = 0;  // Of the operation, the table and the values.
};

}  // namespace kintsugi::storage
