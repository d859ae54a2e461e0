#include "coordinator/session/copy_commands.h"

#include <map>
#include <optional>

#include "common/shrinkable_limit.h"
#include "coordinator/execution/cancellable_task.h"
#include "coordinator/session/background_conversion.h"
#include "coordinator/session/copy_statement.h"
#include "coordinator/session/statement_runner.h"
#include "io/long_work.h"
#include "pgwire/copy_reader.h"
#include "pgwire/copy_writer.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

// Decoding this much input takes a fraction of a millisecond; the loop then serves other clients.
constexpr size_t kSliceBytes = size_t{64} << 10;
constexpr size_t kBatchBytes = size_t{128} << 10;
// Short input can convert to large values, so a batch of this size does not wait for a slice's end.
constexpr size_t kMaxBatchBytes = size_t{1} << 20;
// A larger row is decoded in the background.
const ShrinkableLimit<size_t> kMaxInlineRowBytes("copy.max_inline_row_bytes", 128 << 10, 16);
constexpr size_t kMaxLineOffsetCount = 100000;

// Passes the data of one COPY FROM to the executor.
class CopyReceiver {
 public:
  CopyReceiver(SessionContext& session, pgwire::CopyOptions options)
      : session_(session),
        table_name_(options.table_name),
        batch_{.column_count = options.columns.size()},
        reader_(std::make_shared<pgwire::CopyReader>(std::move(options), session.evaluation)) {}

  // Ends after CopyDone.
  Task<Status> ReceiveRows() {
    ClientStream& stream = session_.stream;
    while (true) {
      pgwire::Frame frame;
      CO_RETURN_IF_ERROR(stream.PeekFrame(frame));
      stream.ConsumeFrame(frame);
      if (frame.size == 0) {
        CO_ASSIGN_OR_RETURN(frame, co_await stream.ReadFrame(&session_.executor.cancellation()));
        session_.executor.RecordCopyActivity();
      }
      if (frame.type == 'c') break;
      if (frame.type != 'd') {
        CO_RETURN_IF_ERROR(CheckControlMessage(frame));
        continue;
      }
      for (size_t offset = 0; offset < frame.payload.size(); offset += kSliceBytes) {
        const std::string_view slice = frame.payload.substr(offset, kSliceBytes);
        CO_RETURN_IF_ERROR(reader_->Reserve(slice.size()));
        reader_->Append(slice);
        CO_RETURN_IF_ERROR(co_await DecodeInput());
        input_bytes_since_yield_ += slice.size();
        if (input_bytes_since_yield_ >= kSliceBytes) CO_RETURN_IF_ERROR(co_await Yield());
      }
    }
    reader_->MarkEndOfInput();
    CO_RETURN_IF_ERROR(co_await DecodeInput());
    co_return co_await SendBatch();
  }

  Status AddLineContext(const Status& status, std::optional<uint64_t> row_index) const {
    if (!row_index || *row_index >= tracked_row_count_) return status;
    Error error = status.error();
    const uint64_t line_offset = std::prev(line_offsets_.upper_bound(*row_index))->second;
    error.context = fmt::format("COPY {}, line {}", table_name_, *row_index + line_offset);
    return error;
  }

 private:
  void TrackLineNumber() {
    if (line_offsets_.size() == kMaxLineOffsetCount) return;
    const uint64_t line_offset = reader_->GetLineNumber() - tracked_row_count_;
    if (line_offsets_.empty() || line_offsets_.rbegin()->second != line_offset) {
      line_offsets_.emplace(tracked_row_count_, line_offset);
    }
    ++tracked_row_count_;
  }

  static Status CheckControlMessage(const pgwire::Frame& frame) {
    // Drivers send Sync or Flush after Execute without knowing that the statement is a COPY.
    if (frame.type == 'S' || frame.type == 'H') return {};
    if (frame.type == 'f') {
      ASSIGN_OR_RETURN(const std::string_view reason, pgwire::DecodeText(frame.payload));
      return MakeError(sqlstate::kQueryCanceled, "COPY from stdin failed: {}", reason);
    }
    return MakeError(sqlstate::kProtocolViolation,
                     "unexpected message type 0x{:02X} during COPY from stdin", frame.type);
  }

  Task<Status> DecodeInput() {
    while (true) {
      const Result<bool> has_row = reader_->ReadRow(session_.evaluation, kMaxInlineRowBytes);
      if (has_row.status().HasCode(kWorkBudgetExceededCode)) {
        CO_RETURN_IF_ERROR(co_await DecodeLargeRow());
        continue;
      }
      if (!has_row.ok() || !*has_row) co_return has_row.status();
      types::AppendRow(reader_->row(), &batch_.rows);
      ++batch_.row_count;
      TrackLineNumber();
      if (batch_.rows.size() >= kMaxBatchBytes) CO_RETURN_IF_ERROR(co_await Yield());
    }
  }

  Task<Status> DecodeLargeRow() {
    CO_RETURN_IF_ERROR(co_await SendBatch());
    const auto batch = std::make_shared<RowBatch>(RowBatch{.column_count = batch_.column_count});
    Conversion conversion = [reader = reader_,
                             batch](const types::EvaluationContext& context) -> Status {
      // The large line may be the header.
      ASSIGN_OR_RETURN(const bool has_row, reader->ReadRow(context, SIZE_MAX));
      if (has_row) {
        // Without this, a small value after a large one would double the buffer.
        constexpr size_t kMaxValueHeaderBytes = 16;
        size_t size_bytes = 0;
        for (const types::ValueView value : reader->row()) {
          size_bytes += kMaxValueHeaderBytes + value.bytes().size();
        }
        batch->rows.reserve(size_bytes);
        types::AppendRow(reader->row(), &batch->rows);
        batch->row_count = 1;
      }
      reader->ReleaseBuffers();
      return {};
    };
    Task<Status> decoding =
        ConvertInBackground(session_.context.loop(), session_.evaluation, std::move(conversion),
                            &session_.executor.cancellation());
    CO_RETURN_IF_ERROR(co_await decoding);
    session_.executor.RecordCopyActivity();
    if (batch->row_count == 0) co_return Status();
    TrackLineNumber();
    // The executor copies it into its spool, or twice into a local step first.
    constexpr size_t kCopyCount = 3;
    CO_RETURN_IF_ERROR(CheckRowsInTransit(kCopyCount * batch->rows.size()));
    co_return co_await session_.executor.AppendCopyRows(batch->view());
  }

  Task<Status> Yield() {
    input_bytes_since_yield_ = 0;
    co_await Sleep(session_.context.loop(), 0);
    if (batch_.rows.size() < kBatchBytes) co_return session_.executor.cancellation().reason();
    co_return co_await SendBatch();
  }

  Task<Status> SendBatch() {
    if (batch_.row_count == 0) co_return Status();
    const RowBatchView rows = batch_.view();
    CO_RETURN_IF_ERROR(co_await session_.executor.AppendCopyRows(rows));
    batch_.rows.clear();
    batch_.row_count = 0;
    co_return Status();
  }

  SessionContext& session_;
  const std::string table_name_;
  RowBatch batch_;
  std::shared_ptr<pgwire::CopyReader> reader_;  // Shared with a background thread.
  size_t input_bytes_since_yield_ = 0;
  // From each row index on, the line number minus the index. Rows of several lines change it.
  std::map<uint64_t, uint64_t> line_offsets_;
  uint64_t tracked_row_count_ = 0;
};

// Sends the rows of one COPY TO. It starts with the first row, since until then the statement may
// be recompiled.
class CopySender final : public RowSink {
 public:
  CopySender(SessionContext& session, pgwire::CopyOptions options,
             std::span<const sql::ResultColumn> columns)
      : stream_(session.stream),
        format_(options.GetValueFormat()),
        columns_(columns),
        writer_(std::make_shared<pgwire::CopyWriter>(std::move(options), session.evaluation)),
        output_(session.context.loop(), session.stream, session.evaluation) {
    output_.set_may_refuse_rows(true);
  }

  Status AppendRows(RowBatchView batch) override {
    if (batch.row_count == 0) return {};
    RETURN_IF_ERROR(Start());
    const auto encode = [writer = writer_](auto row, auto& context, auto& output) {
      return writer->AppendRow(row, context, output);
    };
    return output_.AppendRows(batch, columns_, encode, [&] { return RowOutput::Encoder(encode); });
  }
  bool IsFull() const override { return output_.IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    return output_.WaitUntilWritable(cancellation);
  }
  RowOutput& output() { return output_; }

  // Requires that no row is queued.
  Status Finish() {
    RETURN_IF_ERROR(Start());
    RETURN_IF_ERROR(writer_->AppendTrailer(stream_.output()));
    pgwire::AppendSignal(pgwire::Signal::kCopyDone, stream_.output());
    return {};
  }

 private:
  Status Start() {
    if (std::exchange(has_started_, true)) return {};
    pgwire::AppendCopyResponse(/*is_copy_in=*/false, format_, columns_.size(), stream_.output());
    return writer_->AppendHeader(stream_.output());
  }

  ClientStream& stream_;
  types::Format format_;
  std::span<const sql::ResultColumn> columns_;
  std::shared_ptr<pgwire::CopyWriter> writer_;  // Shared with a background thread.
  RowOutput output_;
  bool has_started_ = false;
};

Task<Result<CompiledStatementPtr>> CompileCopyForSession(SessionContext& session,
                                                         sql::ParsedStatement parsed) {
  Result<CompiledStatementPtr> compiled =
      CompileCopy(parsed, session.GetCatalogs(), kInlineCompilationBudget);
  if (!compiled.status().HasCode(kWorkBudgetExceededCode)) co_return compiled;
  const auto statement = std::make_shared<CompiledStatementPtr>();
  auto compile = [parsed, statement, catalog = session.catalog, path = session.search_path,
                  system = &session.system_catalog]() -> Status {
    ASSIGN_OR_RETURN(*statement, CompileCopy(parsed, {*catalog, *system, *path}));
    return {};
  };
  const Timer timeout = session.StartPreparationTimeout();
  EventLoop& loop = session.context.loop();
  Task<Status> compilation = RunUntilCancelled(loop, RunLongWork(loop, std::move(compile)),
                                               &session.preparation_cancellation);
  CO_RETURN_IF_ERROR(co_await compilation);
  co_return *statement;
}

Task<Result<uint64_t>> CopyFromClient(SessionContext& session, const CompiledStatement& statement,
                                      pgwire::CopyOptions options) {
  CO_RETURN_IF_ERROR(co_await WaitForIndexRebuild(session, statement));
  if (statement.plan().user_code.is_run) session.transaction.BeginImplicit();
  CO_RETURN_IF_ERROR(
      co_await session.executor.BeginCopy(statement.plan(), statement.catalog_version));
  pgwire::AppendCopyResponse(/*is_copy_in=*/true, options.GetValueFormat(), options.columns.size(),
                             session.stream.output());
  session.stream.Flush();
  // The executor refers to the plan, so the copy must end even if this task is destroyed.
  const auto abort_copy = [](Executor* executor) { executor->AbortCopy(); };
  const std::unique_ptr<Executor, decltype(abort_copy)> guard(&session.executor);
  CopyReceiver receiver(session, std::move(options));
  CO_RETURN_IF_ERROR(co_await receiver.ReceiveRows());
  const Result<uint64_t> row_count = co_await session.executor.FinishCopy();
  if (row_count.ok()) co_return row_count;
  co_return receiver.AddLineContext(row_count.status(), session.executor.GetFailedCopyRowIndex());
}

Task<Result<uint64_t>> CopyToClient(SessionContext& session, const CompiledStatement& statement,
                                    pgwire::CopyOptions options) {
  // Encoding a row can fail, so a write must not commit before its rows are sent.
  if (!statement.write_name.empty()) session.transaction.BeginImplicit();
  CopySender sender(session, std::move(options), statement.plan().result_columns);
  const std::span<const types::Value> no_parameters;
  CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                      co_await session.executor.Execute(statement.plan(), statement.catalog_version,
                                                        no_parameters, sender));
  session.portals.RecordChanges(statement.plan(), no_parameters, row_count);
  if (sender.output().has_queued_rows()) {
    const Timer timeout = session.StartPreparationTimeout();
    CO_RETURN_IF_ERROR(co_await sender.output().SendQueuedRows(&session.preparation_cancellation));
  }
  CO_RETURN_IF_ERROR(sender.Finish());
  co_return row_count;
}

}  // namespace

Task<Result<CommandTag>> ExecuteCopy(SessionContext& session, const sql::ParsedStatement& parsed) {
  const pg_query::CopyStmt& copy = parsed.node->copy_stmt();
  if (copy.is_program() || !copy.filename().empty()) {
    co_return Error{.sqlstate = std::string(sqlstate::kFeatureNotSupported),
                    .message = "COPY with a server-side file or program is not supported",
                    .hint = "Use STDIN or STDOUT, or psql's \\copy."};
  }
  if (copy.is_from()) CO_RETURN_IF_ERROR(session.CheckWritable("COPY FROM"));
  CO_ASSIGN_OR_RETURN(const CompiledStatementPtr statement,
                      co_await CompileCopyForSession(session, parsed));
  CO_RETURN_IF_ERROR(CheckNoParameters(*statement));
  CO_RETURN_IF_ERROR(AuthorizePlan(session, *statement));
  CO_ASSIGN_OR_RETURN(pgwire::CopyOptions options,
                      ReadCopyOptions(copy, statement->plan().result_columns));
  const auto transfer = copy.is_from() ? CopyFromClient : CopyToClient;
  CO_ASSIGN_OR_RETURN(const uint64_t row_count,
                      co_await transfer(session, *statement, std::move(options)));
  co_return CommandTag{"COPY ", row_count};
}

}  // namespace kintsugi::coordinator
