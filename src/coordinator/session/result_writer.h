#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/session/client_stream.h"
#include "coordinator/session/locked_row_tracker.h"
#include "coordinator/session/row_output.h"
#include "coordinator/session/session_memory.h"
#include "pgwire/client_messages.h"
#include "sql/plan.h"
#include "types/context.h"

namespace kintsugi::coordinator {

inline constexpr uint64_t kNoRowLimit = std::numeric_limits<uint64_t>::max();
// The SQLSTATE with which a ResultWriter stops a query whose other rows nobody can fetch. No client
// sees it.
inline constexpr std::string_view kRowLimitReached = "KS010";

// Appends a RowDescription.
void DescribeColumns(std::span<const sql::ResultColumn> columns, pgwire::FormatCodes formats,
                     std::string& output);
// Fails with 08P01 unless `formats` fits the number of columns.
Status CheckResultFormats(pgwire::FormatCodes formats, size_t column_count);

struct DeferredCalls;

// The rows of a suspended portal or of a cursor that the client has not fetched.
struct PendingRows {
  PendingRows(LoopContext& context, std::span<const sql::ResultColumn> result_columns)
      : columns(result_columns.begin(), result_columns.end()), spool(context) {}

  bool HasUnreadRows() const {
    return unread.row_count > 0 || next_batch_index < spool.GetBatchCount();
  }
  // Removes up to `max_row_count` rows of one batch, which are valid until the next call. Returns
  // none, or `error`, after the last row.
  Task<Result<RowBatchView>> Take(uint64_t max_row_count);
  // Makes later fetches fail. After ROLLBACK TO, they would skip the rows of a failed one.
  void Invalidate();

  std::vector<sql::ResultColumn> columns;
  RowSpool spool;
  size_t next_batch_index = 0;
  RowBatch batch;
  RowBatchView unread;  // The rest of `batch`.
  Status error;         // The result of fetching beyond these rows.
  // If set, `spool` is empty, and the rows are computed when they are fetched.
  std::shared_ptr<DeferredCalls> calls;
  std::unique_ptr<LockedRowTracker> locked_rows;  // Set if the query has FOR UPDATE.
  bool has_read_system_relation = false;
  SessionMemory::Charge charge;
};

// Sends one statement's rows to the client as DataRow messages.
class ResultWriter final : public RowSink {
 public:
  struct Options {
    pgwire::FormatCodes formats;
    bool sends_description = false;
    uint64_t max_row_count = kNoRowLimit;
    bool is_last_fetch = false;  // The portal ends after this fetch.
  };

  ResultWriter(LoopContext& loop_context, ClientStream& stream,
               const types::EvaluationContext& context, Options options)
      : loop_context_(loop_context),
        stream_(stream),
        context_(context),
        options_(options),
        output_(loop_context.loop(), stream, context) {}

  // Declares the result. It sends nothing, so a recompiled statement may call it again. `columns`
  // stays valid while rows are appended. With `can_stop_early`, rows that nobody can fetch fail the
  // statement with kRowLimitReached.
  Status Start(std::span<const sql::ResultColumn> columns, bool can_stop_early = false);
  // Sends the description if no row has done so.
  void Finish() { SendDescription(); }

  // The statement's other messages must wait for these rows.
  bool has_queued_rows() const { return output_.has_queued_rows(); }
  Task<Status> SendQueuedRows(Cancellation* cancellation) {
    return output_.SendQueuedRows(cancellation);
  }
  bool has_no_effect() const { return can_stop_early_; }

  Status AppendRows(RowBatchView batch) override;
  bool IsFull() const override;
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override;

  // Moves up to `max_row_count` of `rows` to the client, or nowhere if `skips_rows`. Returns how
  // many it moved.
  Task<Result<uint64_t>> SendPendingRows(std::shared_ptr<PendingRows> rows, uint64_t max_row_count,
                                         bool skips_rows, Cancellation& cancellation);

  uint64_t row_count() const { return row_count_; }
  bool has_reached_limit() const { return row_count_ == options_.max_row_count; }
  // The rows beyond the limit. Not null once the limit is reached, unless this is the last fetch.
  std::shared_ptr<PendingRows> TakeExcessRows() { return std::move(excess_rows_); }

 private:
  void SendDescription();
  Status EncodeRows(uint64_t row_count, RowBatchView& batch);

  LoopContext& loop_context_;
  ClientStream& stream_;
  const types::EvaluationContext& context_;
  const Options options_;
  RowOutput output_;
  std::span<const sql::ResultColumn> columns_;
  bool is_description_due_ = false;
  bool can_stop_early_ = false;
  uint64_t row_count_ = 0;
  std::shared_ptr<PendingRows> excess_rows_;
};

// Removes the first `row_count` rows from `batch` and returns them.
Result<RowBatchView> TakeRows(uint64_t row_count, RowBatchView& batch);

}  // namespace kintsugi::coordinator
