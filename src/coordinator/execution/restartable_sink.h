#pragma once

#include <cstddef>
#include <functional>
#include <utility>

#include "coordinator/execution/row_sink.h"

namespace kintsugi::coordinator {

// Can buffer a result's first rows, because a statement restarts only while its client has none. It
// also buffers the rows that no client may see yet.
class RestartableSink final : public RowSink {
 public:
  // Decides when the rows that have been computed so far may be forwarded.
  struct Barrier {
    std::function<bool()> is_needed;
    std::function<Task<Status>()> wait;
  };

  // `sink` may be null if no row is appended.
  explicit RestartableSink(RowSink* sink, Barrier barrier = {})
      : sink_(sink), barrier_(std::move(barrier)) {}

  void StartBuffering() { is_buffering_ = true; }
  // Forwards the buffered rows regardless of the barrier, and ends the buffering.
  Status FlushRows() {
    is_buffering_ = awaits_barrier_ = false;
    if (buffer_.row_count == 0) return {};
    return ForwardRows(std::exchange(buffer_, {}).view());
  }
  bool has_forwarded_rows() const { return has_forwarded_rows_; }

  Status AppendRows(RowBatchView batch) override {
    awaits_barrier_ = barrier_.is_needed && barrier_.is_needed();
    if (!is_buffering_ && !awaits_barrier_ && buffer_.row_count == 0) return ForwardRows(batch);
    buffer_.rows.append(batch.rows);
    buffer_.row_count += batch.row_count;
    buffer_.column_count = batch.column_count;
    return awaits_barrier_ || (is_buffering_ && !IsBufferFull()) ? Status() : FlushRows();
  }
  bool IsFull() const override { return (awaits_barrier_ && IsBufferFull()) || sink_->IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    if (awaits_barrier_ && IsBufferFull()) {
      Task<Status> wait = barrier_.wait();
      CO_RETURN_IF_ERROR(co_await wait);
      CO_RETURN_IF_ERROR(FlushRows());
    }
    if (!sink_->IsFull()) co_return Status();
    co_return co_await sink_->WaitUntilWritable(cancellation);
  }

 private:
  static constexpr size_t kMaxBufferSizeBytes = 1 << 20;

  bool IsBufferFull() const { return buffer_.rows.size() >= kMaxBufferSizeBytes; }
  Status ForwardRows(RowBatchView batch) {
    has_forwarded_rows_ = true;
    return sink_->AppendRows(batch);
  }

  RowSink* sink_;
  Barrier barrier_;
  RowBatch buffer_;
  bool is_buffering_ = false;
  bool awaits_barrier_ = false;
  bool has_forwarded_rows_ = false;
};

}  // namespace kintsugi::coordinator
