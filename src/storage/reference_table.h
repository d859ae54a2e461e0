#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "rpc/data.pb.h"
#include "storage/row_list.h"

namespace kintsugi::storage {

// One version of a reference table: a large base that many versions share, and the few rows that
// changed since. Immutable and thread-safe.
class ReferenceTable {
 public:
  // By row id. A null row is a deletion.
  using Changes = std::map<uint64_t, const rpc::ReferenceRow*>;

  ReferenceTable();

  std::shared_ptr<const ReferenceTable> Apply(const Changes& changes) const;
  const rpc::ReferenceRow* FindRow(uint64_t row_id) const;
  uint64_t GetMaxRowId() const;
  uint64_t GetRowCount() const;
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  friend class TableScan;
  using RowHandle = std::shared_ptr<const rpc::ReferenceRow>;

  struct Layer {
    explicit Layer(std::vector<RowHandle> sorted_rows);

    std::vector<RowHandle> rows;
    RowList list;
  };

  bool IsMasked(uint64_t row_id) const;
  void MergeDeltaIntoBase();

  std::shared_ptr<const Layer> base_;
  std::shared_ptr<const Layer> delta_;
  // The rows of base_ that are deleted, or replaced by delta_. Sorted.
  std::vector<uint64_t> masked_row_ids_;
  uint64_t size_bytes_ = 0;
};

// Visits the matching rows of a table or a list in row id order. The default visits none. The
// constructors' arguments must outlive the scan.
class TableScan {
 public:
  TableScan() = default;
  TableScan(const RowList& list, const RowFilter& filter) : delta_scan_(list, filter) {}
  TableScan(const ReferenceTable& table, const RowFilter& filter);

  // Null at the end.
  const RowView* row() const { return IsBaseNext() ? base_scan_.row() : delta_scan_.row(); }
  void Advance();

 private:
  bool IsBaseNext() const {
    return base_scan_.row() != nullptr &&
           (delta_scan_.row() == nullptr || base_scan_.row()->row_id < delta_scan_.row()->row_id);
  }
  void SkipMaskedRows();

  const ReferenceTable* table_ = nullptr;
  RowList::Scan base_scan_;
  RowList::Scan delta_scan_;
};

}  // namespace kintsugi::storage
