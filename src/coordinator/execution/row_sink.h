#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/task.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// Whole rows in the row codec. Does not own them.
struct RowBatchView {
  std::string_view rows;
  uint64_t row_count = 0;
  size_t column_count = 0;
};

struct RowBatch {
  RowBatchView view() const { return {rows, row_count, column_count}; }

  std::string rows;
  uint64_t row_count = 0;
  size_t column_count = 0;
};

inline rpc::RowSet ConvertToRowSet(RowBatch batch) {
  rpc::RowSet row_set;
  row_set.set_column_count(static_cast<uint32_t>(batch.column_count));
  row_set.set_row_count(batch.row_count);
  row_set.set_rows(std::move(batch.rows));
  return row_set;
}

// Receives rows as they are produced, with backpressure.
class RowSink {
 public:
  virtual ~RowSink() = default;

  // Takes the whole batch, even when full. A statement's batches may have more columns than its
  // Plan::result_columns; the sink ignores the rest. An error fails the statement.
  virtual Status AppendRows(RowBatchView batch) = 0;
  // While this is true, the producer awaits WaitUntilWritable() before it appends more.
  virtual bool IsFull() const = 0;
  // Has one caller at a time. Must return the reason when `cancellation`, which may be null, is
  // cancelled: see WaitForSignal().
  virtual Task<Status> WaitUntilWritable(Cancellation* cancellation) = 0;
};

}  // namespace kintsugi::coordinator
