#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <list>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/execution/row_sink.h"
#include "coordinator/session/client_stream.h"
#include "sql/plan.h"
#include "types/context.h"

namespace kintsugi::coordinator {

// Encodes one statement's rows for its client. A row's message can be many times its stored size,
// so what would hold the event loop is queued: that is encoded as the client reads, and a large row
// in the background.
class RowOutput {
 public:
  // Appends one message, or nothing if it fails.
  using Signature = Status(std::span<const types::ValueView> row,
                           const types::EvaluationContext& context, std::string& output);
  // It owns all that it touches.
  using Encoder = std::function<Signature>;

  RowOutput(EventLoop& loop, ClientStream& stream, const types::EvaluationContext& context)
      : loop_(loop), stream_(stream), context_(context) {}

  // A statement that may have committed goes on although the node's memory is short.
  void set_may_refuse_rows(bool may_refuse) { may_refuse_rows_ = may_refuse; }
  // `make_encoder` returns an equivalent of `encode`, for the queue.
  Status AppendRows(RowBatchView batch, std::span<const sql::ResultColumn> columns,
                    absl::FunctionRef<Signature> encode, absl::FunctionRef<Encoder()> make_encoder);

  bool has_queued_rows() const { return !queue_.empty(); }
  bool IsFull() const { return has_queued_rows() || stream_.IsOutputFull(); }
  // Does not wait for the client to read the last of them.
  Task<Status> SendQueuedRows(Cancellation* cancellation);
  Task<Status> WaitUntilWritable(Cancellation* cancellation);

 private:
  struct QueuedBatch {
    std::shared_ptr<const std::string> bytes;
    RowBatchView unsent;
  };

  // Removes rows from `batch` until its next one is large, or the event loop has done enough.
  Status EncodeSmallRows(RowBatchView& batch, std::span<const sql::ResultColumn> columns,
                         absl::FunctionRef<Signature> encode);
  Task<Status> EncodeLargeRow(QueuedBatch& batch, Cancellation* cancellation);
  Status ReserveOutput(size_t size_bytes);

  EventLoop& loop_;
  ClientStream& stream_;
  const types::EvaluationContext& context_;
  bool may_refuse_rows_ = false;
  std::list<QueuedBatch> queue_;
  // For the queue.
  std::vector<sql::ResultColumn> columns_;
  Encoder encoder_;
};

Status MakeMalformedRowError();
// Any other error would tell the client that the statement has changed nothing.
Status MakeUnsentResultError(const Status& cause);

}  // namespace kintsugi::coordinator
