#include "pgwire/copy_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <utility>

#include "common/work_meter.h"
#include "pgwire/bytes.h"
#include "types/values/text.h"

namespace kintsugi::pgwire {
namespace {

constexpr size_t kMaxQuotedBytes = 100;
constexpr size_t kHintSampleBytes = 256;
// A larger row could not be read again, and a request must fit in one frame.
constexpr size_t kMaxConvertedRowBytes = size_t{512} << 20;

template <typename... Arguments>
Status MakeFormatError(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeError(sqlstate::kBadCopyFileFormat, format, std::forward<Arguments>(arguments)...);
}

// Returns whether the limits allow a row of `size_bytes`, which is copied when it is unescaped,
// converted and sent.
bool ChargeRow(MemoryAccount& memory, size_t size_bytes) {
  constexpr int64_t kCopyCount = 3;
  return memory.SetUsage(kCopyCount * static_cast<int64_t>(size_bytes));
}

Status MakeLargeRowError() {
  return MakeError(kWorkBudgetExceededCode, "a COPY row exceeds its work budget");
}

size_t GetPayloadBytes(const types::ValueView& value) {
  const bool has_payload = value.storage_class() == types::StorageClass::kText ||
                           value.storage_class() == types::StorageClass::kBlob;
  return has_payload ? value.bytes().size() : 0;
}

// Returns `: "text"`, shortened at a character boundary, for the context of an error.
std::string QuoteForContext(std::string_view text) {
  if (!types::ValidateUtf8(text).ok()) return {};
  if (text.size() <= kMaxQuotedBytes) return fmt::format(": \"{}\"", text);
  return fmt::format(": \"{}...\"", types::TruncateUtf8(text, kMaxQuotedBytes));
}

// Decodes the escape sequence that follows a backslash at the start of `rest`, and consumes it.
char ReadEscape(std::string_view& rest) {
  const auto is_octal = [&] { return !rest.empty() && rest[0] >= '0' && rest[0] <= '7'; };
  const auto is_hex = [&] { return !rest.empty() && absl::ascii_isxdigit(rest[0]); };
  const auto take = [&] {
    const char byte = rest[0];
    rest.remove_prefix(1);
    return byte;
  };
  int code = 0;
  if (is_octal()) {
    for (int i = 0; i < 3 && is_octal(); ++i) code = code * 8 + (take() - '0');
    return static_cast<char>(code);
  }
  const char letter = take();
  if (letter == 'x' && is_hex()) {
    for (int i = 0; i < 2 && is_hex(); ++i) {
      const char digit = absl::ascii_tolower(take());
      code = code * 16 + (digit <= '9' ? digit - '0' : digit - 'a' + 10);
    }
    return static_cast<char>(code);
  }
  const size_t index = std::string_view("bfnrtv").find(letter);
  return index == std::string_view::npos ? letter : "\b\f\n\r\t\v"[index];
}

}  // namespace

CopyReader::CopyReader(CopyOptions options, const types::EvaluationContext& context)
    : options_(std::move(options)),
      context_(context),
      splitter_(options_),
      needs_header_(options_.format == CopyFormat::kBinary || options_.header != CopyHeader::kNone),
      value_buffers_(options_.columns.size()),
      row_(options_.columns.size()) {}

Status CopyReader::Reserve(size_t size_bytes) {
  buffer_.erase(0, std::exchange(offset_, 0));
  const size_t needed_bytes = buffer_.size() + size_bytes;
  if (needed_bytes <= buffer_.capacity()) return {};
  const size_t capacity = std::max(needed_bytes, 2 * buffer_.capacity());
  const Status status =
      ChargeRow(memory_, capacity) ? ReserveCapacity(buffer_, capacity) : memory_.failure();
  return status.ok() ? status : AddContext(status, "");
}

void CopyReader::ReleaseBuffers() {
  line_ = {};
  buffer_.erase(0, std::exchange(offset_, 0));
  buffer_.shrink_to_fit();
  std::string().swap(converted_line_);
  std::string().swap(unescaped_);
  for (std::string& buffer : value_buffers_) std::string().swap(buffer);
  memory_.SetUsage(0);
}

void CopyReader::Append(std::string_view data) {
  if (has_seen_end_marker_ && options_.format != CopyFormat::kBinary) return;
  first_bytes_.append(data.substr(0, kHintSampleBytes - first_bytes_.size()));
  buffer_.erase(0, std::exchange(offset_, 0));
  buffer_.append(data);
}

uint64_t CopyReader::GetLineNumber() const {
  if (options_.format == CopyFormat::kBinary) return binary_row_count_ + 1;
  return splitter_.line_number();
}

Result<bool> CopyReader::ReadRow(const types::EvaluationContext& context, size_t max_row_bytes) {
  max_row_bytes_ = max_row_bytes;
  const bool is_binary = options_.format == CopyFormat::kBinary;
  line_ = {};
  const Result<bool> has_row = is_binary ? ReadBinaryFields() : ReadTextFields();
  if (!has_row.ok()) {
    return AddContext(has_row.status(), line_.data() == nullptr ? "" : QuoteForContext(line_));
  }
  if (!*has_row) {
    if (!ChargeRow(memory_, buffer_.capacity())) return AddContext(memory_.failure(), "");
    if (has_seen_end_marker_ || GetUnreadInput().size() <= kMaxCopyRowBytes) return false;
    return AddContext(MakeError(sqlstate::kProgramLimitExceeded,
                                "COPY row exceeds the limit of {} bytes", kMaxCopyRowBytes),
                      "");
  }
  RETURN_IF_ERROR(ParseFields(context));
  binary_row_count_ += is_binary ? 1 : 0;
  return true;
}

Result<bool> CopyReader::ReadTextFields() {
  if (needs_header_) {
    ASSIGN_OR_RETURN(const bool has_header, ReadLineFields());
    if (!has_header) {
      if (options_.header != CopyHeader::kMatch || !is_end_of_input_) return false;
      fields_.clear();
      AddCsvField("", /*is_quoted=*/false);
    }
    RETURN_IF_ERROR(CheckHeader());
    needs_header_ = false;
    line_ = {};
  }
  ASSIGN_OR_RETURN(const bool has_line, ReadLineFields());
  if (!has_line) return false;
  if (fields_.size() > options_.columns.size() && !(options_.columns.empty() && line_.empty())) {
    return MakeFormatError("extra data after last expected column");
  }
  return true;
}

Result<bool> CopyReader::ReadLineFields() {
  if (has_seen_end_marker_) return false;
  CopyLineSplitter::Line line;
  if (postponed_line_) {
    line = *std::exchange(postponed_line_, std::nullopt);
  } else {
    RETURN_IF_ERROR(splitter_.FindLine(GetUnreadInput(), is_end_of_input_, line));
  }
  if (line.size > max_row_bytes_) {
    postponed_line_ = line;
    return MakeLargeRowError();
  }
  offset_ += line.size;
  has_seen_end_marker_ = line.has_end_marker;
  if (line.size == 0 || (line.has_end_marker && line.text.empty())) return false;
  if (options_.encoding != nullptr) {
    converted_line_.clear();
    RETURN_IF_ERROR(options_.encoding->ConvertToUtf8(line.text, converted_line_));
    line.text = converted_line_;
  }
  line_ = line.text;
  fields_.clear();
  if (line.is_plain) {
    SplitPlainLine();
    return true;
  }
  RETURN_IF_ERROR(types::ValidateUtf8(line_));
  if (needs_header_ && options_.header != CopyHeader::kMatch) return true;
  unescaped_.clear();
  unescaped_.reserve(line_.size());
  if (options_.format == CopyFormat::kCsv) {
    RETURN_IF_ERROR(SplitCsvLine());
  } else {
    SplitTextLine();
  }
  return true;
}

// In the splitters, one field more than there are columns is enough to report the excess.
void CopyReader::SplitPlainLine() {
  for (std::string_view rest = line_; fields_.size() <= options_.columns.size();) {
    const size_t end = rest.find(options_.delimiter);
    AddCsvField(rest.substr(0, end), /*is_quoted=*/false);
    if (end == std::string_view::npos) return;
    rest.remove_prefix(end + 1);
  }
}

void CopyReader::SplitTextLine() {
  for (std::string_view rest = line_; fields_.size() <= options_.columns.size();) {
    const std::string_view field_start = rest;
    const size_t start = unescaped_.size();
    while (!rest.empty() && rest[0] != options_.delimiter) {
      const char byte = rest[0];
      rest.remove_prefix(1);
      if (byte != '\\') {
        unescaped_.push_back(byte);
      } else if (!rest.empty()) {
        unescaped_.push_back(ReadEscape(rest));
      }
    }
    if (field_start.substr(0, field_start.size() - rest.size()) == options_.null_text) {
      fields_.emplace_back();
    } else {
      fields_.emplace_back(std::string_view(unescaped_).substr(start));
    }
    if (rest.empty()) return;
    rest.remove_prefix(1);
  }
}

Status CopyReader::SplitCsvLine() {
  for (size_t i = 0; fields_.size() <= options_.columns.size(); ++i) {
    const size_t start = unescaped_.size();
    bool has_quote = false;
    bool is_quoted = false;
    for (; i < line_.size() && (is_quoted || line_[i] != options_.delimiter); ++i) {
      if (is_quoted && line_[i] == options_.escape && i + 1 < line_.size() &&
          (line_[i + 1] == options_.escape || line_[i + 1] == options_.quote)) {
        unescaped_.push_back(line_[++i]);
      } else if (line_[i] == options_.quote) {
        has_quote = true;
        is_quoted = !is_quoted;
      } else {
        unescaped_.push_back(line_[i]);
      }
    }
    if (is_quoted) return MakeFormatError("unterminated CSV quoted field");
    AddCsvField(std::string_view(unescaped_).substr(start), has_quote);
    if (i == line_.size()) break;
  }
  return {};
}

void CopyReader::AddCsvField(std::string_view text, bool is_quoted) {
  bool is_null = text == options_.null_text;
  if (is_null && !needs_header_ && fields_.size() < options_.columns.size()) {
    const CopyColumn& column = options_.columns[fields_.size()];
    is_null = is_quoted ? column.force_null : !column.force_not_null;
  } else if (is_quoted) {
    is_null = false;
  }
  Field& field = fields_.emplace_back();
  if (!is_null) field.emplace(text.data(), text.size());
}

Status CopyReader::CheckHeader() {
  if (options_.header != CopyHeader::kMatch) return {};
  if (fields_.size() != options_.columns.size()) {
    return MakeFormatError("wrong number of fields in header line: got {}{}, expected {}",
                           fields_.size() > options_.columns.size() ? "at least " : "",
                           fields_.size(), options_.columns.size());
  }
  for (size_t i = 0; i < fields_.size(); ++i) {
    if (fields_[i] == options_.columns[i].name) continue;
    return MakeFormatError(
        "column name mismatch in header line field {}: got \"{}\", expected \"{}\"", i + 1,
        fields_[i].value_or(options_.null_text), options_.columns[i].name);
  }
  return {};
}

Result<bool> CopyReader::ReadBinaryHeader() {
  ByteReader reader(GetUnreadInput());
  const std::string_view signature = reader.ReadBytes(kBinaryCopySignature.size());
  if (signature != kBinaryCopySignature && (is_end_of_input_ || !reader.has_failed())) {
    return MakeFormatError("COPY file signature not recognized");
  }
  if (static_cast<uint32_t>(reader.ReadInt32()) >> 16 != 0) {
    return MakeFormatError("unrecognized critical flags in COPY file header");
  }
  const int32_t extension_size = reader.ReadInt32();
  reader.ReadBytes(static_cast<uint32_t>(extension_size));
  if (extension_size < 0 || (reader.has_failed() && is_end_of_input_)) {
    return MakeFormatError("invalid COPY file header");
  }
  if (reader.has_failed()) return false;
  offset_ = buffer_.size() - reader.remaining().size();
  needs_header_ = false;
  return true;
}

Result<bool> CopyReader::ReadBinaryFields() {
  if (needs_header_) {
    ASSIGN_OR_RETURN(const bool has_header, ReadBinaryHeader());
    if (!has_header) return false;
  }
  ByteReader reader(GetUnreadInput());
  if (reader.remaining().empty()) return false;
  if (has_seen_end_marker_) return MakeFormatError("received copy data after EOF marker");
  const auto field_count = static_cast<int16_t>(reader.ReadUint16());
  if (field_count == -1) {
    has_seen_end_marker_ = true;
    offset_ += sizeof(field_count);
    return ReadBinaryFields();
  }
  if (!reader.has_failed() && std::cmp_not_equal(field_count, options_.columns.size())) {
    return MakeFormatError("row field count is {}, expected {}", field_count,
                           options_.columns.size());
  }
  fields_.clear();
  for (int i = 0; i < field_count && !reader.has_failed(); ++i) {
    const int32_t size = reader.ReadInt32();
    if (size < -1) return MakeFormatError("invalid field size");
    fields_.push_back(size == -1 ? Field() : Field(reader.ReadBytes(size)));
  }
  if (reader.has_failed()) {
    if (is_end_of_input_) return MakeFormatError("unexpected EOF in COPY data");
    return false;
  }
  if (GetUnreadInput().size() - reader.remaining().size() > max_row_bytes_)
    return MakeLargeRowError();
  offset_ = buffer_.size() - reader.remaining().size();
  return true;
}

Status CopyReader::ParseFields(const types::EvaluationContext& context) {
  const types::Format format = options_.GetValueFormat();
  size_t converted_bytes = 0;
  size_t row_bytes = 0;
  for (size_t i = 0; i < row_.size(); ++i) {
    const CopyColumn& column = options_.columns[i];
    if (i == fields_.size()) {
      return AddContext(MakeFormatError("missing data for column \"{}\"", column.name),
                        QuoteForContext(line_));
    }
    if (!fields_[i]) {
      row_[i] = types::ValueView::Null();
      continue;
    }
    const Status status =
        types::ParseValue(column.type, format, *fields_[i], context, &value_buffers_[i], &row_[i]);
    // A short field can convert to a large value.
    converted_bytes += value_buffers_[i].capacity();
    if (converted_bytes > buffer_.capacity() && !ChargeRow(memory_, converted_bytes)) {
      return AddContext(memory_.failure(), "");
    }
    if (status.ok()) {
      row_bytes += GetPayloadBytes(row_[i]);
      continue;
    }
    const std::string value = format == types::Format::kText ? QuoteForContext(*fields_[i]) : "";
    return AddContext(status, fmt::format(", column {}{}", column.name, value));
  }
  if (row_bytes <= kMaxConvertedRowBytes) return {};
  return AddContext(
      MakeError(sqlstate::kProgramLimitExceeded,
                "the values of a COPY row exceed the limit of {} bytes", kMaxConvertedRowBytes),
      "");
}

Status CopyReader::AddContext(const Status& status, std::string_view suffix) const {
  Error error = status.error();
  error.context = fmt::format("COPY {}, line {}{}", options_.table_name, GetLineNumber(), suffix);
  if (error.hint.empty() && options_.format != CopyFormat::kBinary) error.hint = GetFormatHint();
  if (error.hint.empty() && status.HasCode(sqlstate::kCharacterNotInRepertoire)) {
    error.hint = "If the data is not UTF-8, name its encoding, as in ENCODING 'WIN1252'.";
  }
  return error;
}

// Recognizes what spreadsheets commonly produce, since PostgreSQL's messages do not name it.
std::string CopyReader::GetFormatHint() const {
  if (first_bytes_.starts_with("\xff\xfe") || first_bytes_.starts_with("\xfe\xff")) {
    return "The data starts with a UTF-16 byte order mark. Save it as UTF-8.";
  }
  if (first_bytes_.starts_with("\xef\xbb\xbf") && GetLineNumber() == 1) {
    return "The data starts with a UTF-8 byte order mark. Remove it, or skip the line with HEADER.";
  }
  const std::string first_line = first_bytes_.substr(0, first_bytes_.find_first_of("\r\n"));
  const size_t other_delimiter = first_line.find_first_of(";,\t|");
  if (options_.columns.size() > 1 && other_delimiter != std::string::npos &&
      first_line.find(options_.delimiter) == std::string::npos) {
    return fmt::format("The first line has no delimiter {:?} but has {:?}. Set DELIMITER.",
                       options_.delimiter, first_line[other_delimiter]);
  }
  return {};
}

}  // namespace kintsugi::pgwire
