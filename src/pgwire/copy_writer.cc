#include "pgwire/copy_writer.h"

#include <utility>

#include "pgwire/server_messages.h"

namespace kintsugi::pgwire {

CopyWriter::CopyWriter(CopyOptions options, const types::EvaluationContext& context)
    : options_(std::move(options)), context_(context) {}

Status CopyWriter::AppendHeader(std::string& output) {
  if (options_.format == CopyFormat::kBinary) {
    // Drivers expect the file header in the same message as the first row.
    data_.append(kBinaryCopySignature).append(8, '\0');
    return {};
  }
  if (options_.header == CopyHeader::kNone) return {};
  for (size_t i = 0; i < options_.columns.size(); ++i) {
    if (i > 0) data_.push_back(options_.delimiter);
    AppendEscaped(options_.columns[i].name, /*force_quote=*/false);
  }
  data_.push_back('\n');
  return Flush(output);
}

Status CopyWriter::AppendRow(std::span<const types::ValueView> row,
                             const types::EvaluationContext& context, std::string& output) {
  if (options_.format == CopyFormat::kBinary) {
    AppendInt16(static_cast<int16_t>(options_.columns.size()), data_);
    for (size_t i = 0; i < options_.columns.size(); ++i) {
      AppendField(options_.columns[i].type.oid, types::Format::kBinary, row[i], context, data_);
    }
    return Flush(output);
  }
  for (size_t i = 0; i < options_.columns.size(); ++i) {
    if (i > 0) data_.push_back(options_.delimiter);
    if (row[i].is_null()) {
      data_.append(options_.null_text);
      continue;
    }
    scratch_.clear();
    types::AppendText(options_.columns[i].type.oid, row[i], context, &scratch_);
    AppendEscaped(scratch_, options_.columns[i].force_quote);
  }
  data_.push_back('\n');
  return Flush(output);
}

Status CopyWriter::AppendTrailer(std::string& output) {
  if (options_.format != CopyFormat::kBinary) return {};
  AppendInt16(-1, data_);
  return Flush(output);
}

void CopyWriter::AppendEscaped(std::string_view text, bool force_quote) {
  if (options_.format == CopyFormat::kText) return AppendTextEscaped(text);
  const char special_bytes[] = {options_.delimiter, options_.quote, '\n', '\r'};
  const bool needs_quotes =
      force_quote || text == options_.null_text ||
      (options_.columns.size() == 1 && text == "\\.") ||
      text.find_first_of(special_bytes, 0, sizeof(special_bytes)) != std::string_view::npos;
  if (!needs_quotes) {
    data_.append(text);
    return;
  }
  data_.push_back(options_.quote);
  for (const char byte : text) {
    if (byte == options_.quote || byte == options_.escape) data_.push_back(options_.escape);
    data_.push_back(byte);
  }
  data_.push_back(options_.quote);
}

void CopyWriter::AppendTextEscaped(std::string_view text) {
  for (const char byte : text) {
    const bool is_named_control = byte >= '\b' && byte <= '\r';
    if (is_named_control || byte == '\\' || byte == options_.delimiter) data_.push_back('\\');
    data_.push_back(is_named_control ? "btnvfr"[byte - '\b'] : byte);
  }
}

Status CopyWriter::Flush(std::string& output) {
  if (options_.encoding != nullptr && options_.format != CopyFormat::kBinary) {
    scratch_.clear();
    RETURN_IF_ERROR(options_.encoding->ConvertFromUtf8(data_, scratch_));
    data_.swap(scratch_);
  }
  const MessageScope message('d', output);
  output.append(data_);
  for (std::string* buffer : {&data_, &scratch_}) {
    constexpr size_t kMaxRetainedBytes = 1 << 20;
    buffer->clear();
    if (buffer->capacity() > kMaxRetainedBytes) buffer->shrink_to_fit();
  }
  return {};
}

}  // namespace kintsugi::pgwire
