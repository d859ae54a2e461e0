#include "storage/reference_snapshot.h"

#include "storage/reference_table.h"

namespace kintsugi::storage {

std::shared_ptr<const ReferenceSnapshot> ReferenceSnapshot::Apply(
    const rpc::ReferenceChange& change) const {
  auto snapshot = std::make_shared<ReferenceSnapshot>(*this);
  for (const TableId table_id : change.cleared_table_ids()) snapshot->tables_.erase(table_id);
  std::map<TableId, ReferenceTable::Changes> table_changes;
  for (const auto& row : change.deleted_rows()) table_changes[row.table_id()][row.row_id()] = {};
  for (const auto& row : change.upserted_rows()) table_changes[row.table_id()][row.row_id()] = &row;
  for (const auto& [table_id, changes] : table_changes) {
    std::shared_ptr<const ReferenceTable>& table = snapshot->tables_[table_id];
    table = table ? table->Apply(changes) : ReferenceTable().Apply(changes);
    if (table->GetRowCount() == 0) snapshot->tables_.erase(table_id);
  }
  return snapshot;
}

rpc::ReferenceChange ReferenceSnapshot::Export() const {
  rpc::ReferenceChange change;
  for (const auto& [table_id, table] : tables_) {
    VisitRows(table_id, [&](const rpc::ReferenceRow& row) { *change.add_upserted_rows() = row; });
  }
  return change;
}

const ReferenceTable* ReferenceSnapshot::FindTable(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : entry->second.get();
}

const rpc::ReferenceRow* ReferenceSnapshot::FindRow(TableId table_id, uint64_t row_id) const {
  const ReferenceTable* table = FindTable(table_id);
  return table == nullptr ? nullptr : table->FindRow(row_id);
}

void ReferenceSnapshot::VisitRows(
    TableId table_id, const std::function<void(const rpc::ReferenceRow&)>& visitor) const {
  const ReferenceTable* table = FindTable(table_id);
  if (table == nullptr) return;
  const RowFilter all_rows;
  for (TableScan scan(*table, all_rows); scan.row() != nullptr; scan.Advance()) {
    visitor(*scan.row()->reference_row);
  }
}

uint64_t ReferenceSnapshot::GetRowCount(TableId table_id) const {
  const ReferenceTable* table = FindTable(table_id);
  return table == nullptr ? 0 : table->GetRowCount();
}

uint64_t ReferenceSnapshot::GetMaxRowId(TableId table_id) const {
  const ReferenceTable* table = FindTable(table_id);
  return table == nullptr ? 0 : table->GetMaxRowId();
}

uint64_t ReferenceSnapshot::GetSizeBytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [table_id, table] : tables_) size_bytes += table->size_bytes();
  return size_bytes;
}

}  // namespace kintsugi::storage
