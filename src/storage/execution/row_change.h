#pragma once

#include <absl/container/inlined_vector.h>
#include <sqlite3.h>

#include <cstdint>

#include "common/status.h"
#include "storage/execution/table_layouts.h"
#include "types/value.h"

namespace kintsugi::storage {

class SqliteConnection;

// Unlike types::HashValue, this tells apart all values that are stored differently. Logs hold its
// results.
uint64_t HashStoredValue(uint64_t hash, types::ValueView value);

// A row before or after a change.
struct RowImage {
  bool exists() const { return !values.empty(); }
  // Returns HashStoredValue over the primary key in column order, or else over the row id.
  uint64_t HashIdentity(const TableLayout& table, uint64_t seed = 0) const;

  int64_t row_id = 0;  // Zero in a WITHOUT ROWID table.
  absl::InlinedVector<types::ValueView, 32> values;
  // The later columns were added after the row's last write, and are NULL here whatever their
  // default.
  size_t stored_value_count = SIZE_MAX;
};

// One row of a WriteSet. It is valid until SQLite's pre-update hook returns.
struct RowChange {
  // Fills in the values and the fields after them. Returns SQLite's first error code, if any.
  int ReadValues();
  Result<const TableLayout*> GetLayout() const;

  SqliteConnection& connection;
  int operation = SQLITE_INSERT;
  const char* table_name = nullptr;
  RowImage old_row;
  RowImage new_row;
  uint64_t size_bytes = 0;
  uint64_t digest = 0;  // Of the operation, the table and the values.
};

class RowChangeConsumer {
 public:
  // Runs in the pre-update hook, before the row changes. An error fails the statement.
  virtual Status AddChange(const RowChange& change) = 0;

 protected:
  ~RowChangeConsumer() = default;
};

}  // namespace kintsugi::storage
