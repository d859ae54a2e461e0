#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "common/status.h"
#include "storage/execution/execution.h"
#include "storage/reference/row_list.h"

namespace kintsugi::storage {

// One statement's view of an InputBatches. A scan by key builds an index of 16 bytes per row, which
// names the batches that hold each key.
class BatchedInput {
 public:
  class Scan;

  explicit BatchedInput(const InputBatches* batches) : batches_(batches) {}

 private:
  struct Batch {
    size_t index = 0;
    rpc::RowSet row_set;
    std::unique_ptr<RowList> rows;
  };
  // Sorted pairs of a key hash and a batch index.
  using KeyIndex = std::vector<std::pair<uint64_t, size_t>>;

  Result<std::shared_ptr<const Batch>> LoadBatch(size_t index);
  void CacheBatch(const std::shared_ptr<const Batch>& batch);
  Result<const KeyIndex*> GetKeyIndex(const ColumnIndexes& columns);

  const InputBatches* batches_;
  // Of the batches that were loaded so far, and of the next one.
  std::vector<uint64_t> first_row_ids_ = {1};
  std::shared_ptr<const Batch> last_batch_;
  // By index, or null. Scans by key would otherwise decode a whole batch for each row.
  std::vector<std::shared_ptr<const Batch>> cached_batches_;
  uint64_t cached_bytes_ = 0;
  std::map<ColumnIndexes, KeyIndex> key_indexes_;
};

// Visits the matching rows in order. A row is valid only until the next call.
class BatchedInput::Scan {
 public:
  // Both arguments must outlive the scan.
  Scan(BatchedInput* input, const RowFilter* filter) : input_(input), filter_(filter) {}

  // The first call moves to the first row.
  Status Advance();
  // Null at the end.
  const RowView* row() const { return scan_.row(); }

 private:
  // Returns the batch count if no batch from next_batch_index_ can match.
  Result<size_t> FindNextBatch() const;

  BatchedInput* input_;
  const RowFilter* filter_;
  size_t next_batch_index_ = 0;
  std::shared_ptr<const Batch> batch_;
  RowList::Scan scan_;
};

}  // namespace kintsugi::storage
