#include "storage/execution/changed_row_filter.h"

#include "storage/execution/row_change.h"

namespace kintsugi::storage {

void ChangedRowFilter::AddChange(const RowChange& change) {
  if (change.operation == SQLITE_INSERT || change.table_name != table_name_) return;
  uint64_t row_hash = 0;
  if (key_column_indexes_.empty()) {
    row_hash = HashStoredValue(row_hash, types::ValueView::Integer(change.old_row_id));
  }
  for (const int index : key_column_indexes_) {
    row_hash = HashStoredValue(row_hash, change.old_values[index]);
  }
  bits_[row_hash % bits_.size()] = true;
}

}  // namespace kintsugi::storage
