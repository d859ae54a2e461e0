#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "storage/reference/reference_index.h"
#include "storage/reference/row_list.h"

namespace kintsugi::storage {

// One version of a reference table. Immutable and thread-safe.
class ReferenceTable {
 public:
  struct Change {
    const RowView* row;
    bool is_deletion;
  };

  // `changes` are in row id order, and the last for each row counts. Copies only their chunks.
  std::shared_ptr<const ReferenceTable> Apply(std::span<const Change> changes) const;

  const RowView* FindRow(uint64_t row_id) const;
  uint64_t GetMaxRowId() const { return last_row_ids_.empty() ? 0 : last_row_ids_.back(); }
  uint64_t row_count() const { return row_count_; }
  uint64_t size_bytes() const { return size_bytes_; }
  // The part of the indexes that no other version shares.
  size_t GetIndexAdditionBytes() const {
    return index_addition_count_ * sizeof(ReferenceIndex::Entry);
  }
  const RowChunks& chunks() const { return chunks_; }
  // Fails like ReferenceIndex::GetBuckets().
  Result<PinnedIndex> PinIndex(const ColumnIndexes& columns) const;

 private:
  friend class TableScan;

  std::shared_ptr<const ReferenceIndex> GetIndex(const ColumnIndexes& columns) const;

  // These build a new version, in row id order.
  void AddChunk(std::shared_ptr<const RowChunk> chunk);
  void AddRows(std::span<const RowView> rows);
  void AddMergedRows(std::span<const RowView> old_rows, std::span<const Change> changes);

  RowChunks chunks_;
  std::vector<uint64_t> last_row_ids_;  // Of each chunk.
  uint64_t row_count_ = 0;
  uint64_t size_bytes_ = 0;
  size_t index_addition_count_ = 0;
  mutable std::mutex mutex_;
  mutable std::vector<std::shared_ptr<ReferenceIndex>> indexes_;
};

// Visits the matching rows of a table or a list in row id order. The default visits none. The
// table, list and filter must outlive the scan.
class TableScan {
 public:
  TableScan() = default;
  TableScan(const RowList& list, const RowFilter& filter)
      : list_scan_(list, filter), row_(list_scan_.row()) {}
  // A filter by key needs the `index` of its columns, which must stay pinned.
  static TableScan Start(const ReferenceTable& table, const RowFilter& filter,
                         const PinnedIndex* index = nullptr);

  // Null at the end.
  const RowView* row() const { return row_; }
  void Advance();

 private:
  const RowView* FindNextRow();
  const RowView* FindNextMatch();

  RowList::Scan list_scan_;
  const RowView* row_ = nullptr;
  const ReferenceTable* table_ = nullptr;
  const RowFilter* filter_ = nullptr;
  ReferenceIndex::Candidates candidates_;
  size_t chunk_index_ = 0;
  size_t next_row_index_ = 0;
};

}  // namespace kintsugi::storage
