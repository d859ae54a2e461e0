#include "storage/reference/reference_snapshot.h"

#include <algorithm>

#include "storage/reference/reference_table.h"

namespace kintsugi::storage {
namespace {

// `table` may be null.
bool HasChunk(const ReferenceTable* table, const RowChunk& chunk) {
  return table != nullptr && table->FindRow(chunk.rows.front().row_id) == chunk.rows.data();
}

// Returns the rows in the chunks of `table` that `other` does not share. Either may be null.
std::vector<const RowView*> ListUnsharedRows(const ReferenceTable* table,
                                             const ReferenceTable* other) {
  std::vector<const RowView*> rows;
  if (table == nullptr || table == other) return rows;
  for (const auto& chunk : table->chunks()) {
    if (HasChunk(other, *chunk)) continue;
    for (const RowView& row : chunk->rows) rows.push_back(&row);
  }
  return rows;
}

}  // namespace

std::shared_ptr<const ReferenceSnapshot> ReferenceSnapshot::Apply(
    const ReferenceChangeView& change) const {
  using Change = ReferenceTable::Change;
  auto snapshot = std::make_shared<ReferenceSnapshot>(*this);
  for (const TableId table_id : change.cleared_table_ids) snapshot->tables_.erase(table_id);

  std::vector<Change> changes;
  changes.reserve(change.deleted_rows.size() + change.upserted_rows.size());
  for (const RowView& row : change.deleted_rows) changes.push_back({&row, true});
  for (const RowView& row : change.upserted_rows) changes.push_back({&row, false});
  const auto get_key = [](const Change& item) {
    return std::pair(item.row->table_id, item.row->row_id);
  };
  if (!std::ranges::is_sorted(changes, {}, get_key)) std::ranges::stable_sort(changes, {}, get_key);

  for (auto begin = changes.begin(), end = begin; begin != changes.end(); begin = end) {
    const TableId table_id = begin->row->table_id;
    end = std::partition_point(begin, changes.end(), [table_id](const Change& item) {
      return item.row->table_id == table_id;
    });
    std::shared_ptr<const ReferenceTable>& table = snapshot->tables_[table_id];
    table = table ? table->Apply({begin, end}) : ReferenceTable().Apply({begin, end});
    if (table->row_count() == 0) snapshot->tables_.erase(table_id);
  }
  return snapshot;
}

std::string ReferenceSnapshot::Export() const {
  constexpr size_t kTypicalRowOverheadBytes = 16;
  std::string change;
  for (const auto& [table_id, table] : tables_) {
    change.reserve(change.size() + table->size_bytes() +
                   table->row_count() * kTypicalRowOverheadBytes);
    VisitRows(table_id, [&change](const RowView& row) { AppendUpsertedRow(row, &change); });
  }
  return change;
}

std::string ReferenceSnapshot::ExportChangeSince(const ReferenceSnapshot& base) const {
  std::string change;
  for (const auto& [table_id, old_table] : base.tables_) {
    const ReferenceTable* table = FindTable(table_id);
    if (table == nullptr) {
      AppendClearedTable(table_id, &change);
      continue;
    }
    for (const RowView* row : ListUnsharedRows(old_table.get(), table)) {
      if (table->FindRow(row->row_id) == nullptr) AppendDeletedRow(*row, &change);
    }
  }
  for (const auto& [table_id, table] : tables_) {
    for (const RowView* row : ListUnsharedRows(table.get(), base.FindTable(table_id))) {
      const RowView* old_row = base.FindRow(table_id, row->row_id);
      if (old_row == nullptr || old_row->values != row->values) AppendUpsertedRow(*row, &change);
    }
  }
  return change;
}

const ReferenceTable* ReferenceSnapshot::FindTable(TableId table_id) const {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : entry->second.get();
}

const RowView* ReferenceSnapshot::FindRow(TableId table_id, uint64_t row_id) const {
  const ReferenceTable* table = FindTable(table_id);
  return table == nullptr ? nullptr : table->FindRow(row_id);
}

void ReferenceSnapshot::VisitRows(TableId table_id,
                                  const std::function<void(const RowView&)>& visitor) const {
  const ReferenceTable* table = FindTable(table_id);
  if (table == nullptr) return;
  for (const auto& chunk : table->chunks()) {
    for (const RowView& row : chunk->rows) visitor(row);
  }
}

uint64_t ReferenceSnapshot::GetRowCount(TableId table_id) const {
  const ReferenceTable* table = FindTable(table_id);
  return table == nullptr ? 0 : table->row_count();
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

int64_t ReferenceSnapshot::GetMemoryBytes() const {
  uint64_t size_bytes = GetSizeBytes();
  for (const auto& [table_id, table] : tables_) size_bytes += table->row_count() * sizeof(RowView);
  return static_cast<int64_t>(size_bytes);
}

int64_t ReferenceSnapshot::MeasureUnsharedBytes(const ReferenceSnapshot& other) const {
  int64_t size_bytes = 0;
  for (const auto& [table_id, table] : tables_) {
    const ReferenceTable* other_table = other.FindTable(table_id);
    if (table.get() == other_table) continue;
    size_bytes += static_cast<int64_t>(table->GetIndexAdditionBytes());
    for (size_t index = 0; index < table->chunks().size(); ++index) {
      const auto& chunk = table->chunks()[index];
      // Most chunks keep their index, which avoids the search.
      const bool has_same_index = other_table != nullptr && index < other_table->chunks().size() &&
                                  other_table->chunks()[index] == chunk;
      if (!has_same_index && !HasChunk(other_table, *chunk))
        size_bytes += chunk->memory.size_bytes();
    }
  }
  return size_bytes;
}

}  // namespace kintsugi::storage
