#pragma once

#include <cstddef>
#include <utility>

#include "coordinator/execution/row_sink.h"

namespace kintsugi::coordinator {

// Can buffer a result's first rows, because a statement restarts only while its client has none.
class RestartableSink final : public RowSink {
 public:
  // `sink` may be null if no row is appended.
  explicit RestartableSink(RowSink* sink) : sink_(sink) {}

  void StartBuffering() { is_buffering_ = true; }
  // Forwards the buffered rows, and ends the buffering.
  Status FlushRows() {
    is_buffering_ = false;
    return buffer_.row_count == 0 ? Status() : AppendRows(std::exchange(buffer_, {}).view());
  }
  bool has_forwarded_rows() const { return has_forwarded_rows_; }

  Status AppendRows(RowBatchView batch) override {
    if (!is_buffering_) {
      has_forwarded_rows_ = true;
      return sink_->AppendRows(batch);
    }
    buffer_.rows.append(batch.rows);
    buffer_.row_count += batch.row_count;
    buffer_.column_count = batch.column_count;
    return buffer_.rows.size() < kMaxBufferSizeBytes ? Status() : FlushRows();
  }
  bool IsFull() const override { return sink_->IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    return sink_->WaitUntilWritable(cancellation);
  }

 private:
  static constexpr size_t kMaxBufferSizeBytes = 1 << 20;

  RowSink* sink_;
  RowBatch buffer_;
  bool is_buffering_ = false;
  bool has_forwarded_rows_ = false;
};

}  // namespace kintsugi::coordinator
