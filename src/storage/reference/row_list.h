#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"
#include "rpc/data.pb.h"
#include "types/value.h"

namespace kintsugi::storage {

// A row of a reference table or of a statement's input.
struct RowView {
  uint64_t row_id = 0;
  std::string_view values;  // Row codec.
  TableId table_id = 0;     // Zero for an input row.
  bool is_retiring = false;
};

// Zero-based, in increasing order.
using ColumnIndexes = absl::InlinedVector<uint16_t, 8>;

// Which rows a scan visits. A scan by key may also visit rows whose key merely has the same hash.
struct RowFilter {
  enum class Kind : uint8_t { kAll, kRowId, kKey };

  Kind kind = Kind::kAll;
  uint64_t value = 0;  // The row id, or the hash of the key.
  ColumnIndexes key_columns;
};

// Extends the hash of a key, which starts at zero. Values that SQLite's BINARY collation takes for
// equal give the same result.
uint64_t HashKeyValue(uint64_t hash, types::ValueView value);
uint64_t HashRowKey(const RowView& row, const ColumnIndexes& columns);

// The views point into `row_set`, and have consecutive row ids.
Result<std::vector<RowView>> ListRows(const rpc::RowSet& row_set, uint64_t first_row_id);

// `rows` are in row id order. Returns null if none has `row_id`.
const RowView* FindRowById(const std::vector<RowView>& rows, uint64_t row_id);

// Immutable rows in row id order, with hash indexes that are built on first use. Thread-safe.
class RowList {
 public:
  class Scan;

  RowList() = default;
  explicit RowList(std::vector<RowView> rows) : rows_(std::move(rows)) {}

  const std::vector<RowView>& rows() const { return rows_; }

 private:
  static constexpr uint32_t kEnd = UINT32_MAX;

  // Chains the positions of the rows that have the same key hash.
  struct Index {
    absl::flat_hash_map<uint64_t, uint32_t> first_positions;
    std::vector<uint32_t> next_positions;
  };

  const Index& GetIndex(const ColumnIndexes& columns) const;

  std::vector<RowView> rows_;
  mutable std::mutex mutex_;
  mutable std::map<ColumnIndexes, Index> indexes_;
};

// Visits the matching rows of a list in row id order. The default visits none.
class RowList::Scan {
 public:
  Scan() = default;
  // Both arguments must outlive the scan.
  Scan(const RowList& list, const RowFilter& filter);

  // Null at the end.
  const RowView* row() const { return position_ == kEnd ? nullptr : &list_->rows_[position_]; }
  void Advance();

 private:
  void SeekFrom(size_t position);

  const RowList* list_ = nullptr;
  const RowFilter* filter_ = nullptr;
  const Index* index_ = nullptr;
  uint32_t position_ = kEnd;
};

}  // namespace kintsugi::storage
