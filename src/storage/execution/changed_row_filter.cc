#include "storage/execution/changed_row_filter.h"

namespace kintsugi::storage {

Status ChangedRowFilter::AddChange(const RowChange& change) {
  if (!change.old_row.exists() || change.table_name != table_name_) return {};
  ASSIGN_OR_RETURN(const TableLayout* table, change.GetLayout());
  bits_[change.old_row.HashIdentity(*table) % bits_.size()] = true;
  return {};
}

}  // namespace kintsugi::storage
