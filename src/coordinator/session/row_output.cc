#include "coordinator/session/row_output.h"

#include <absl/container/inlined_vector.h>

#include "common/shrinkable_limit.h"
#include "coordinator/session/background_conversion.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

const ShrinkableLimit<size_t> kMaxOutputBytesPerTurn("row_output.max_bytes_per_turn", 4 << 20, 64);
// The text of any other value is about twice its stored size at most.
const ShrinkableLimit<size_t> kMaxInlineArrayBytes("row_output.max_inline_array_bytes", 128 << 10,
                                                   32);
constexpr size_t kMaxInlineRowBytes = 8 << 20;
// Only a large row makes such a batch.
constexpr size_t kMinChargedBytes = 2 << 20;
// A row is copied into a message, and into the socket's buffers.
constexpr size_t kCopyCount = 3;
// A message's length is a signed 32-bit integer.
constexpr size_t kMaxMessageBytes = INT32_MAX;

size_t CountArrayBytes(std::span<const types::ValueView> row,
                       std::span<const sql::ResultColumn> columns) {
  size_t size_bytes = 0;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (types::GetElementType(columns[index].type.oid) != types::oid::kInvalid) {
      size_bytes += row[index].bytes().size();
    }
  }
  return size_bytes;
}

}  // namespace

Status MakeMalformedRowError() {
  return MakeError(sqlstate::kDataCorrupted, "a result row is malformed");
}

Status MakeUnsentResultError(const Status& cause) {
  return Error{.sqlstate = std::string(sqlstate::kOutcomeUnknown),
               .message = "the statement may have committed, but its result cannot be sent",
               .detail = cause.error().message};
}

Status RowOutput::ReserveOutput(size_t size_bytes) {
  if (size_bytes < kMinChargedBytes) return {};
  const Status status = stream_.ReserveOutput(kCopyCount * size_bytes);
  return may_refuse_rows_ ? status : Status();
}

Status RowOutput::AppendRows(RowBatchView batch, std::span<const sql::ResultColumn> columns,
                             absl::FunctionRef<Signature> encode,
                             absl::FunctionRef<Encoder()> make_encoder) {
  if (batch.column_count < columns.size()) return MakeMalformedRowError();
  RETURN_IF_ERROR(ReserveOutput(batch.rows.size()));
  if (queue_.empty()) RETURN_IF_ERROR(EncodeSmallRows(batch, columns, encode));
  if (batch.row_count == 0) return {};
  if (!encoder_) {
    encoder_ = make_encoder();
    columns_.assign(columns.begin(), columns.end());
  }
  const auto bytes = std::make_shared<std::string>();
  if (const Status status = ReserveCapacity(*bytes, batch.rows.size()); !status.ok()) {
    return may_refuse_rows_ ? status : MakeUnsentResultError(status);
  }
  batch.rows = bytes->assign(batch.rows);
  queue_.push_back({bytes, batch});
  return {};
}

Status RowOutput::EncodeSmallRows(RowBatchView& batch, std::span<const sql::ResultColumn> columns,
                                  absl::FunctionRef<Signature> encode) {
  absl::InlinedVector<types::ValueView, 16> values(batch.column_count);
  const std::span row(values.data(), values.size());
  std::string& output = stream_.output();
  types::RowReader reader(batch.rows);
  for (size_t encoded_bytes = 0; batch.row_count > 0 && encoded_bytes < kMaxOutputBytesPerTurn;) {
    if (!reader.ReadRow(row)) return MakeMalformedRowError();
    const size_t row_bytes = batch.rows.size() - reader.remaining().size();
    if (row_bytes > kMaxInlineArrayBytes &&
        (row_bytes > kMaxInlineRowBytes || CountArrayBytes(row, columns) > kMaxInlineArrayBytes)) {
      break;
    }
    const size_t old_size_bytes = output.size();
    RETURN_IF_ERROR(encode(row, context_, output));
    encoded_bytes += output.size() - old_size_bytes;
    stream_.FlushIfLarge();
    batch.rows = reader.remaining();
    --batch.row_count;
  }
  return {};
}

Task<Status> RowOutput::EncodeLargeRow(QueuedBatch& batch, Cancellation* cancellation) {
  std::vector<types::ValueView> row(batch.unsent.column_count);
  types::RowReader reader(batch.unsent.rows);
  KINTSUGI_CHECK(reader.ReadRow(row));
  const size_t row_bytes = batch.unsent.rows.size() - reader.remaining().size();
  const size_t scalar_bytes = row_bytes - CountArrayBytes(row, columns_);
  const auto message = std::make_shared<std::string>();
  Conversion conversion = [bytes = batch.bytes, row = std::move(row), encode = encoder_, message,
                           scalar_bytes](const types::EvaluationContext& context) {
    // The limit on stored rows bounds these buffers, and AppendRows() has charged them.
    constexpr int64_t kExemptCopyCount = 12;
    MemoryAccount::Exempt(kExemptCopyCount * static_cast<int64_t>(scalar_bytes));
    constexpr size_t kFramingBytes = 64 << 10;
    message->reserve(scalar_bytes + kFramingBytes);
    return encode(row, context, *message);
  };
  Task<Status> encoding = ConvertInBackground(loop_, context_, std::move(conversion), cancellation);
  CO_RETURN_IF_ERROR(co_await encoding);
  if (message->size() > kMaxMessageBytes) {
    co_return MakeError(sqlstate::kProgramLimitExceeded,
                        "the message for a result row has {} bytes, which exceeds the limit of {}",
                        message->size(), kMaxMessageBytes);
  }
  CO_RETURN_IF_ERROR(ReserveOutput(message->size()));
  batch.unsent.rows = reader.remaining();
  --batch.unsent.row_count;
  co_return co_await stream_.SendLargeMessage(std::move(*message), cancellation);
}

Task<Status> RowOutput::SendQueuedRows(Cancellation* cancellation) {
  while (!queue_.empty()) {
    co_await Sleep(loop_, 0);
    CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
    CO_RETURN_IF_ERROR(co_await stream_.WaitUntilWritable(cancellation));
    QueuedBatch& batch = queue_.front();
    const uint64_t row_count = batch.unsent.row_count;
    CO_RETURN_IF_ERROR(EncodeSmallRows(batch.unsent, columns_, encoder_));
    if (batch.unsent.row_count == row_count) {
      CO_RETURN_IF_ERROR(co_await EncodeLargeRow(batch, cancellation));
    }
    if (batch.unsent.row_count == 0) queue_.pop_front();
  }
  co_return Status();
}

Task<Status> RowOutput::WaitUntilWritable(Cancellation* cancellation) {
  CO_RETURN_IF_ERROR(co_await SendQueuedRows(cancellation));
  co_return co_await stream_.WaitUntilWritable(cancellation);
}

}  // namespace kintsugi::coordinator
