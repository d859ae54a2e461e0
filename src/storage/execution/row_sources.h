#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>

#include "common/status.h"
#include "storage/execution/batched_input.h"
#include "storage/execution/execution.h"
#include "storage/reference/reference_table.h"

namespace kintsugi::storage {

// The row sets that kintsugi_rows offers to one statement, and the reference rows that it visited.
//
// Replay on the visited rows alone gives the same result: every scan runs in row id order and stops
// at a row that it visited, so a replayed scan meets exactly the same rows.
class RowSources {
 public:
  // Both arguments must outlive this object.
  RowSources(const rpc::Statement& statement, const ExecuteOptions& options)
      : statement_(statement), options_(options) {}

  // `source` is the argument of kintsugi_rows. `filter` must outlive the scan.
  Result<TableScan> StartScan(int64_t source, const RowFilter& filter);
  // Returns null unless `source` is a batched input, which StartScan does not serve.
  BatchedInput* FindBatchedInput(int64_t source);

  // For a `row` that `filter` has found: see ExecuteOptions::latest_reference_snapshot.
  bool IsRetiring(const RowView& row, const RowFilter& filter) const;

  void RecordVisit(const RowView& row) {
    if (options_.records_reference_rows && row.table_id != 0) visited_rows_.insert(&row);
  }
  void CopyVisitedRows(ReferenceRows* output) const;

 private:
  Result<const ReferenceSnapshot*> GetReferenceSnapshot();
  Result<std::vector<RowView>> ListInputRows(int64_t source) const;
  std::vector<RowView> ListRecordedRows(int64_t table_id) const;

  const rpc::Statement& statement_;
  const ExecuteOptions& options_;
  // The reference tables with the transaction's own writes, and the tables that those change.
  std::shared_ptr<const ReferenceSnapshot> private_snapshot_;
  std::map<int64_t, std::vector<PinnedIndex>> pinned_indexes_;  // By source.
  std::vector<TableId> private_table_ids_;
  std::map<int64_t, RowList> lists_;
  std::map<int64_t, BatchedInput> batched_inputs_;
  absl::flat_hash_set<const RowView*> visited_rows_;
};

}  // namespace kintsugi::storage
