#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "common/ids.h"
#include "rpc/data.pb.h"
#include "storage/reference/reference_change.h"

namespace kintsugi::storage {

class ReferenceTable;

// The content of all reference tables at one version. Immutable and thread-safe; the default is
// empty. Derived snapshots share their unchanged rows and indexes.
class ReferenceSnapshot {
 public:
  // Copies about 32 KiB around each changed row.
  std::shared_ptr<const ReferenceSnapshot> Apply(const ReferenceChangeView& change) const;
  std::shared_ptr<const ReferenceSnapshot> Apply(std::string_view serialized_change) const {
    return Apply(ReferenceChangeView(serialized_change));
  }
  // Returns the serialized change that turns an empty snapshot into this one.
  std::string Export() const;
  // The same for `base`. It reads only the rows that the two snapshots do not share.
  std::string ExportChangeSince(const ReferenceSnapshot& base) const;

  // Returns null if there is no such row. The row lives as long as this snapshot.
  const RowView* FindRow(TableId table_id, uint64_t row_id) const;
  // Visits the rows in row id order.
  void VisitRows(TableId table_id, const std::function<void(const RowView&)>& visitor) const;
  uint64_t GetRowCount(TableId table_id) const;
  // Returns zero for an empty table.
  uint64_t GetMaxRowId(TableId table_id) const;
  // The encoded size of all rows of all tables.
  uint64_t GetSizeBytes() const;
  // The memory of those rows.
  int64_t GetMemoryBytes() const;
  // The part of it that `other` does not share.
  int64_t MeasureUnsharedBytes(const ReferenceSnapshot& other) const;

  // For the virtual tables. Returns null for an empty table.
  const ReferenceTable* FindTable(TableId table_id) const;

 private:
  std::map<TableId, std::shared_ptr<const ReferenceTable>> tables_;
};

}  // namespace kintsugi::storage
