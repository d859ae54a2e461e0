#include "storage/reference/reference_table.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::storage {
namespace {

// A chunk is split when it has twice this size.
const ShrinkableLimit<size_t> kChunkSizeBytes("reference_table.chunk_size_bytes", 32 << 10, 64);

size_t GetStoredBytes(const RowView& row) { return sizeof(row) + row.values.size(); }

std::shared_ptr<const RowChunk> CopyRows(std::span<const RowView> rows, size_t stored_bytes) {
  auto chunk = std::make_shared<RowChunk>(stored_bytes);
  chunk->values.resize(stored_bytes - rows.size_bytes());
  chunk->rows.assign(rows.begin(), rows.end());
  char* output = chunk->values.data();
  for (RowView& row : chunk->rows) {
    row.values = {output, row.values.copy(output, row.values.size())};
    output += row.values.size();
  }
  return chunk;
}

}  // namespace

std::shared_ptr<const ReferenceTable> ReferenceTable::Apply(std::span<const Change> changes) const {
  auto table = std::make_shared<ReferenceTable>();
  {
    const std::lock_guard lock(mutex_);
    for (const auto& index : indexes_) {
      if (!index->is_evicted()) table->indexes_.push_back(std::make_shared<ReferenceIndex>(*index));
    }
  }
  if (chunks_.empty()) table->AddMergedRows({}, changes);
  for (size_t index = 0; index < chunks_.size(); ++index) {
    const bool is_last = index + 1 == chunks_.size();
    const auto end = std::ranges::partition_point(changes, [&](const Change& change) {
      return is_last || change.row->row_id <= last_row_ids_[index];
    });
    if (end == changes.begin()) {
      table->AddChunk(chunks_[index]);
    } else {
      table->AddMergedRows(chunks_[index]->rows, {changes.begin(), end});
      changes = {end, changes.end()};
    }
  }
  std::erase_if(table->indexes_, [&](const auto& index) {
    return !index->FinishChanges(&table->index_addition_count_);
  });
  return table;
}

void ReferenceTable::AddChunk(std::shared_ptr<const RowChunk> chunk) {
  row_count_ += chunk->rows.size();
  size_bytes_ += chunk->values.size();
  last_row_ids_.push_back(chunk->rows.back().row_id);
  chunks_.push_back(std::move(chunk));
}

void ReferenceTable::AddRows(std::span<const RowView> rows) {
  size_t remaining_bytes = 0;
  for (const RowView& row : rows) remaining_bytes += GetStoredBytes(row);
  while (!rows.empty()) {
    const size_t min_bytes =
        remaining_bytes < 2 * kChunkSizeBytes ? remaining_bytes : kChunkSizeBytes.value();
    size_t row_count = 0;
    size_t stored_bytes = 0;
    while (stored_bytes < min_bytes) stored_bytes += GetStoredBytes(rows[row_count++]);
    AddChunk(CopyRows(rows.first(row_count), stored_bytes));
    rows = rows.subspan(row_count);
    remaining_bytes -= stored_bytes;
  }
}

void ReferenceTable::AddMergedRows(std::span<const RowView> old_rows,
                                   std::span<const Change> changes) {
  std::vector<RowView> rows;
  rows.reserve(old_rows.size() + changes.size());
  auto next_old = old_rows.begin();
  for (size_t index = 0; index < changes.size(); ++index) {
    const auto [row, is_deletion] = changes[index];
    if (index + 1 < changes.size() && changes[index + 1].row->row_id == row->row_id) continue;
    while (next_old != old_rows.end() && next_old->row_id < row->row_id)
      rows.push_back(*next_old++);
    const bool exists = next_old != old_rows.end() && next_old->row_id == row->row_id;
    const RowView* old_row = exists ? &*next_old++ : nullptr;
    if (is_deletion) continue;
    rows.push_back(*row);
    for (const auto& key_index : indexes_) key_index->NoteChangedRow(old_row, *row);
  }
  rows.insert(rows.end(), next_old, old_rows.end());
  AddRows(rows);
}

const RowView* ReferenceTable::FindRow(uint64_t row_id) const {
  const size_t index = std::ranges::lower_bound(last_row_ids_, row_id) - last_row_ids_.begin();
  return index == chunks_.size() ? nullptr : FindRowById(chunks_[index]->rows, row_id);
}

std::shared_ptr<const ReferenceIndex> ReferenceTable::GetIndex(const ColumnIndexes& columns) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(indexes_, [](const auto& index) { return index->is_evicted(); });
  const auto found = std::ranges::find(indexes_, columns, &ReferenceIndex::columns);
  if (found != indexes_.end()) return *found;
  return indexes_.emplace_back(std::make_shared<ReferenceIndex>(columns, chunks_, row_count_));
}

Result<PinnedIndex> ReferenceTable::PinIndex(const ColumnIndexes& columns) const {
  PinnedIndex pinned;
  // Another thread may evict it between the two calls.
  while (pinned.buckets == nullptr) {
    pinned.index = GetIndex(columns);
    ASSIGN_OR_RETURN(pinned.buckets, pinned.index->GetBuckets());
  }
  return pinned;
}

TableScan TableScan::Start(const ReferenceTable& table, const RowFilter& filter,
                           const PinnedIndex* index) {
  TableScan scan;
  scan.table_ = &table;
  scan.filter_ = &filter;
  if (filter.kind == RowFilter::Kind::kRowId) {
    scan.row_ = table.FindRow(filter.value);
    return scan;
  }
  if (filter.kind == RowFilter::Kind::kKey) {
    KINTSUGI_CHECK(index != nullptr);
    scan.candidates_ = index->index->FindCandidates(*index->buckets, filter.value);
  }
  scan.Advance();
  return scan;
}

void TableScan::Advance() {
  if (table_ == nullptr) {
    list_scan_.Advance();
    row_ = list_scan_.row();
  } else {
    row_ = filter_->kind == RowFilter::Kind::kAll ? FindNextRow() : FindNextMatch();
  }
}

const RowView* TableScan::FindNextRow() {
  for (; chunk_index_ < table_->chunks_.size(); ++chunk_index_, next_row_index_ = 0) {
    const std::vector<RowView>& rows = table_->chunks_[chunk_index_]->rows;
    if (next_row_index_ < rows.size()) return &rows[next_row_index_++];
  }
  return nullptr;
}

const RowView* TableScan::FindNextMatch() {
  while (!candidates_.IsEmpty()) {
    const RowView* row = table_->FindRow(candidates_.TakeRowId());
    if (row != nullptr && HashRowKey(*row, filter_->key_columns) == filter_->value) return row;
  }
  return nullptr;
}

}  // namespace kintsugi::storage
