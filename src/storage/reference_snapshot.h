#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "common/ids.h"
#include "rpc/data.pb.h"

namespace kintsugi::storage {

class ReferenceTable;

// The content of all reference tables at one version. Immutable and thread-safe; the default is
// empty. Derived snapshots share their unchanged rows and indexes.
class ReferenceSnapshot {
 public:
  // Costs O(table count + sqrt(row count)) for a small change, amortized.
  std::shared_ptr<const ReferenceSnapshot> Apply(const rpc::ReferenceChange& change) const;

  // Returns the change that turns an empty snapshot into this one, ordered by table and row id.
  rpc::ReferenceChange Export() const;

  // Returns null if there is no such row. The row lives as long as this snapshot.
  const rpc::ReferenceRow* FindRow(TableId table_id, uint64_t row_id) const;
  // Visits the rows in row id order.
  void VisitRows(TableId table_id,
                 const std::function<void(const rpc::ReferenceRow&)>& visitor) const;
  uint64_t GetRowCount(TableId table_id) const;
  // Returns zero for an empty table.
  uint64_t GetMaxRowId(TableId table_id) const;
  // The encoded size of all rows of all tables.
  uint64_t GetSizeBytes() const;

  // For the virtual tables. Returns null for an empty table.
  const ReferenceTable* FindTable(TableId table_id) const;

 private:
  std::map<TableId, std::shared_ptr<const ReferenceTable>> tables_;
};

}  // namespace kintsugi::storage
