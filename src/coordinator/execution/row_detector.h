#pragma once

#include "coordinator/execution/row_sink.h"

namespace kintsugi::coordinator {

// Forwards rows, and records whether there were any.
class RowDetector final : public RowSink {
 public:
  // `sink` may be null.
  explicit RowDetector(RowSink* sink) : sink_(sink) {}

  Status AppendRows(RowBatchView batch) override {
    has_rows_ |= batch.row_count > 0;
    return sink_ != nullptr ? sink_->AppendRows(batch) : Status();
  }
  bool IsFull() const override { return sink_ != nullptr && sink_->IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    return sink_->WaitUntilWritable(cancellation);
  }

  bool has_rows() const { return has_rows_; }

 private:
  RowSink* const sink_;
  bool has_rows_ = false;
};

}  // namespace kintsugi::coordinator
