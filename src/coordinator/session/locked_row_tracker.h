#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/session/session_memory.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// PostgreSQL's cursor with FOR UPDATE skips a row that its transaction has changed since the cursor
// was opened. Ours has already read its rows, so it must refuse to return one that may be such a
// row. This records the equality conditions of the transaction's writes, to tell which those are.
class LockedRowTracker {
 public:
  LockedRowTracker(const sql::Plan& query, SessionMemoryPtr memory);

  void RecordChange(const sql::RowChange& change, std::span<const types::Value> parameters);
  // Fails with 0A000 if a recorded change may have affected one of the query's `rows`.
  Status CheckRows(RowBatchView rows) const;
  // The same for rows whose values are unknown.
  Status CheckUnchanged() const;

 private:
  std::vector<sql::LockedScan> scans_;
  std::vector<types::Oid> column_types_;
  // For each list of result columns, the hashes of their values in the changed rows. An empty list
  // matches every row.
  std::map<std::vector<size_t>, std::set<uint64_t>> changed_hashes_;
  size_t hash_count_ = 0;
  SessionMemoryPtr memory_;
  SessionMemory::Charge charge_;
};

}  // namespace kintsugi::coordinator
