#include "storage/reference/row_list.h"

#include <algorithm>
#include <bit>

#include "storage/base/checksum.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

// A list this short is searched without an index.
constexpr size_t kMaxUnindexedRowCount = 4;
// Rows without columns take no bytes, so nothing else bounds their count.
constexpr uint64_t kMaxEmptyRowCount = 1 << 24;

}  // namespace

uint64_t HashKeyValue(uint64_t hash, types::ValueView value) {
  int64_t number = value.integer();
  switch (value.storage_class()) {
    case types::StorageClass::kText:
    case types::StorageClass::kBlob:
      return ComputeChecksum(value.bytes(), hash + 1);
    case types::StorageClass::kNull:
      return ComputeChecksum("", hash + 2);
    case types::StorageClass::kReal:
      if (const double real = value.real(); real >= -0x1p63 && real < 0x1p63) {
        const auto integer = static_cast<int64_t>(real);
        if (static_cast<double>(integer) == real) number = integer;
      }
      break;
    case types::StorageClass::kInteger:
      break;
  }
  return ComputeChecksum({reinterpret_cast<const char*>(&number), sizeof(number)}, hash);
}

uint64_t HashRowKey(const RowView& row, const ColumnIndexes& columns) {
  types::RowReader reader(row.values);
  types::ValueView value;
  size_t read_count = 0;
  uint64_t hash = 0;
  for (const uint16_t column : columns) {
    for (; read_count <= column; ++read_count) {
      if (!reader.ReadValue(&value)) value = types::ValueView::Null();
    }
    hash = HashKeyValue(hash, value);
  }
  return hash;
}

Result<std::vector<RowView>> ListRows(const rpc::RowSet& row_set, uint64_t first_row_id) {
  const auto make_error = [&] {
    return MakeError(sqlstate::kInternalError, "{} bytes are not an input of {} rows of {} columns",
                     row_set.rows().size(), row_set.row_count(), row_set.column_count());
  };
  if (row_set.row_count() > std::max<uint64_t>(row_set.rows().size(), kMaxEmptyRowCount)) {
    return make_error();
  }
  std::vector<RowView> rows;
  rows.reserve(row_set.row_count());
  types::RowReader reader(row_set.rows());
  while (rows.size() < row_set.row_count()) {
    const std::string_view start = reader.remaining();
    if (!reader.SkipValues(row_set.column_count())) return make_error();
    rows.push_back(
        {first_row_id + rows.size(), start.substr(0, start.size() - reader.remaining().size())});
  }
  return rows;
}

const RowView* FindRowById(const std::vector<RowView>& rows, uint64_t row_id) {
  if (rows.empty()) return nullptr;
  // Row ids are usually consecutive.
  const uint64_t offset = row_id - rows[0].row_id;
  if (offset < rows.size() && rows[offset].row_id == row_id) return &rows[offset];
  const auto row = std::ranges::lower_bound(rows, row_id, {}, &RowView::row_id);
  return row != rows.end() && row->row_id == row_id ? &*row : nullptr;
}

const RowList::Index& RowList::GetIndex(const ColumnIndexes& columns) const {
  const std::lock_guard lock(mutex_);
  auto [entry, is_new] = indexes_.try_emplace(columns);
  Index& index = entry->second;
  if (!is_new) return index;
  index.first_positions.reserve(rows_.size());
  index.next_positions.resize(rows_.size());
  for (size_t position = rows_.size(); position-- > 0;) {
    const uint64_t hash = HashRowKey(rows_[position], columns);
    uint32_t& first_position = index.first_positions.try_emplace(hash, kEnd).first->second;
    index.next_positions[position] = std::exchange(first_position, position);
  }
  return index;
}

RowList::Scan::Scan(const RowList& list, const RowFilter& filter) : list_(&list), filter_(&filter) {
  if (filter.kind == RowFilter::Kind::kRowId) {
    if (const RowView* row = FindRowById(list.rows_, filter.value))
      position_ = row - list.rows_.data();
  } else if (filter.kind == RowFilter::Kind::kKey && list.rows_.size() > kMaxUnindexedRowCount) {
    index_ = &list.GetIndex(filter.key_columns);
    const auto entry = index_->first_positions.find(filter.value);
    if (entry != index_->first_positions.end()) position_ = entry->second;
  } else {
    SeekFrom(0);
  }
}

void RowList::Scan::Advance() {
  if (index_ != nullptr) {
    position_ = index_->next_positions[position_];
  } else if (filter_->kind == RowFilter::Kind::kRowId) {
    position_ = kEnd;
  } else {
    SeekFrom(position_ + 1);
  }
}

void RowList::Scan::SeekFrom(size_t position) {
  const std::vector<RowView>& rows = list_->rows_;
  while (filter_->kind == RowFilter::Kind::kKey && position < rows.size() &&
         HashRowKey(rows[position], filter_->key_columns) != filter_->value) {
    ++position;
  }
  position_ = position < rows.size() ? position : kEnd;
}

}  // namespace kintsugi::storage
