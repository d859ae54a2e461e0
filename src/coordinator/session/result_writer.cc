#include "coordinator/session/result_writer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "pgwire/server_messages.h"
#include "types/row.h"
#include "types/user_types.h"

namespace kintsugi::coordinator {
namespace {

Status AppendDataRow(std::span<const sql::ResultColumn> columns, pgwire::FormatCodes formats,
                     std::span<const types::ValueView> row, const types::EvaluationContext& context,
                     std::string& output) {
  const pgwire::MessageScope message('D', output);
  pgwire::AppendInt16(static_cast<int16_t>(columns.size()), output);
  for (size_t i = 0; i < columns.size(); ++i) {
    pgwire::AppendField(columns[i].type.oid, formats.GetFormat(i), row[i], context, output);
  }
  return {};
}

}  // namespace

Result<RowBatchView> TakeRows(uint64_t row_count, RowBatchView& batch) {
  types::RowReader reader(batch.rows);
  if (!reader.SkipValues(row_count * batch.column_count)) return MakeMalformedRowError();
  const RowBatchView taken{batch.rows.substr(0, batch.rows.size() - reader.remaining().size()),
                           row_count, batch.column_count};
  batch.rows = reader.remaining();
  batch.row_count -= row_count;
  return taken;
}

Task<Result<RowBatchView>> PendingRows::Take(uint64_t max_row_count) {
  while (unread.row_count == 0) {
    if (!HasUnreadRows()) {
      CO_RETURN_IF_ERROR(error);
      co_return RowBatchView();
    }
    CO_ASSIGN_OR_RETURN(batch, co_await spool.ReadBatch(next_batch_index++));
    unread = batch.view();
  }
  co_return TakeRows(std::min(unread.row_count, max_row_count), unread);
}

void PendingRows::Invalidate() {
  calls = nullptr;
  unread = {};
  next_batch_index = spool.GetBatchCount();
  error = MakeError(sqlstate::kObjectNotInPrerequisiteState, "portal cannot be run");
}

void DescribeColumns(std::span<const sql::ResultColumn> columns, pgwire::FormatCodes formats,
                     std::string& output) {
  absl::InlinedVector<pgwire::FieldDescription, 16> fields;
  for (const sql::ResultColumn& column : columns) {
    fields.push_back({column.name, column.type, column.table_id,
                      static_cast<int16_t>(column.column_id), formats.GetFormat(fields.size())});
  }
  pgwire::AppendRowDescription({fields.data(), fields.size()}, output);
}

Status CheckResultFormats(pgwire::FormatCodes formats, size_t column_count) {
  if (formats.Covers(column_count)) return {};
  return MakeError(sqlstate::kProtocolViolation,
                   "bind message has {} result formats but query has {} columns", formats.size(),
                   column_count);
}

Status ResultWriter::Start(std::span<const sql::ResultColumn> columns, bool can_stop_early) {
  for (const sql::ResultColumn& column : columns) {
    // A cursor can outlive a type.
    if (types::IsUserType(column.type.oid) &&
        !types::FindEnumLabels(column.type.oid, context_.host_functions)) {
      return MakeError(sqlstate::kUndefinedObject,
                       "the type of result column \"{}\" does not exist", column.name);
    }
  }
  columns_ = columns;
  is_description_due_ = options_.sends_description;
  can_stop_early_ = can_stop_early;
  output_.set_may_refuse_rows(can_stop_early);
  return CheckResultFormats(options_.formats, columns.size());
}

void ResultWriter::SendDescription() {
  if (std::exchange(is_description_due_, false)) {
    DescribeColumns(columns_, options_.formats, stream_.output());
  }
}

Status ResultWriter::EncodeRows(uint64_t row_count, RowBatchView& batch) {
  if (row_count == 0) return {};
  RowBatchView rows = batch;
  if (row_count < batch.row_count) {
    ASSIGN_OR_RETURN(rows, TakeRows(row_count, batch));
  } else {
    batch.row_count = 0;
  }
  row_count_ += row_count;
  const auto make_encoder = [this]() -> RowOutput::Encoder {
    return
        [columns = std::vector(columns_.begin(), columns_.end()),
         formats = std::string(options_.formats.encoded())](auto row, auto& context, auto& output) {
          return AppendDataRow(columns, pgwire::FormatCodes(formats), row, context, output);
        };
  };
  const auto encode = [this](auto row, auto& context, auto& output) {
    return AppendDataRow(columns_, options_.formats, row, context, output);
  };
  return output_.AppendRows(rows, columns_, encode, make_encoder);
}

Status ResultWriter::AppendRows(RowBatchView batch) {
  if (batch.row_count == 0) return {};
  SendDescription();
  RETURN_IF_ERROR(
      EncodeRows(std::min(batch.row_count, options_.max_row_count - row_count_), batch));
  if (!has_reached_limit()) return {};
  if (options_.is_last_fetch) {
    if (batch.row_count == 0 || !can_stop_early_) return {};
    return MakeError(kRowLimitReached, "the portal's row limit was reached");
  }
  if (excess_rows_ == nullptr)
    excess_rows_ = std::make_shared<PendingRows>(loop_context_, columns_);
  return batch.row_count == 0 ? Status() : excess_rows_->spool.AppendRows(batch);
}

bool ResultWriter::IsFull() const {
  return excess_rows_ != nullptr ? excess_rows_->spool.IsFull() : output_.IsFull();
}

Task<Status> ResultWriter::WaitUntilWritable(Cancellation* cancellation) {
  if (excess_rows_ != nullptr) return excess_rows_->spool.WaitUntilWritable(cancellation);
  return output_.WaitUntilWritable(cancellation);
}

Task<Result<uint64_t>> ResultWriter::SendPendingRows(std::shared_ptr<PendingRows> rows,
                                                     uint64_t max_row_count, bool skips_rows,
                                                     Cancellation& cancellation) {
  uint64_t moved_row_count = 0;
  while (moved_row_count < max_row_count) {
    if (rows->unread.row_count == 0 && rows->HasUnreadRows()) {
      if (moved_row_count > 0) co_await Sleep(loop_context_.loop(), 0);
      CO_RETURN_IF_ERROR(cancellation.reason());
    }
    CO_ASSIGN_OR_RETURN(const RowBatchView taken,
                        co_await rows->Take(max_row_count - moved_row_count));
    if (taken.row_count == 0) break;
    if (const Status status = rows->locked_rows ? rows->locked_rows->CheckRows(taken) : Status();
        !status.ok()) {
      rows->Invalidate();
      co_return status;
    }
    moved_row_count += taken.row_count;
    if (skips_rows) continue;
    CO_RETURN_IF_ERROR(AppendRows(taken));
    if (IsFull()) CO_RETURN_IF_ERROR(co_await WaitUntilWritable(&cancellation));
  }
  co_return moved_row_count;
}

}  // namespace kintsugi::coordinator
