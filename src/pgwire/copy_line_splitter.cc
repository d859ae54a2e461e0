#include "pgwire/copy_line_splitter.h"

namespace kintsugi::pgwire {
namespace {

// The longest sequence that must be seen whole: "\.\r\n".
constexpr size_t kLookaheadBytes = 4;

}  // namespace

CopyLineSplitter::CopyLineSplitter(const CopyOptions& options)
    : is_csv_(options.format == CopyFormat::kCsv), quote_(options.quote), escape_(options.escape) {}

Status CopyLineSplitter::FindLine(std::string_view input, bool is_end_of_input, Line& line) {
  line = {};
  if (input.empty()) return {};
  if (!is_within_line_) {
    ++line_number_;
    if (FindPlainLine(input, line)) return {};
    offset_ = 0;
    is_quoted_ = is_escaped_ = false;
  }
  Status status = ScanLine(input, is_end_of_input, line);
  is_within_line_ = line.size == 0;
  return status;
}

bool CopyLineSplitter::FindPlainLine(std::string_view input, Line& line) const {
  if (terminator_ != Terminator::kLineFeed && terminator_ != Terminator::kBoth) return false;
  const size_t end = input.find('\n');
  if (end == std::string_view::npos) return false;
  std::string_view text = input.substr(0, end);
  if (terminator_ == Terminator::kBoth) {
    if (!text.ends_with('\r')) return false;
    text.remove_suffix(1);
  }
  if (text.starts_with('\\') || text.find('\r') != std::string_view::npos ||
      text.find(is_csv_ ? quote_ : '\\') != std::string_view::npos) {
    return false;
  }
  line = {.text = text, .size = end + 1, .is_plain = true};
  return true;
}

Status CopyLineSplitter::ScanLine(std::string_view input, bool is_end_of_input, Line& line) {
  for (; offset_ < input.size(); ++offset_) {
    const char byte = input[offset_];
    if (byte != '\r' && byte != '\n' && byte != '\\') {
      if (is_csv_) TrackQuotes(byte);
      continue;
    }
    const std::string_view rest = input.substr(offset_);
    if (byte != '\n' && rest.size() < kLookaheadBytes && !is_end_of_input) return {};
    if (is_csv_) TrackQuotes(byte);
    if (byte != '\\') {
      if (is_quoted_) {
        line_number_ += byte == (terminator_ == Terminator::kLineFeed ? '\n' : '\r') ? 1 : 0;
        continue;
      }
      ASSIGN_OR_RETURN(const size_t terminator_size, MatchTerminator(rest));
      line = {.text = input.substr(0, offset_), .size = offset_ + terminator_size};
      return {};
    }
    if (rest.starts_with("\\.") && (!is_csv_ || offset_ == 0)) {
      ASSIGN_OR_RETURN(const size_t terminator_size, MatchEndMarker(rest.substr(2)));
      if (terminator_size == 0) continue;
      line = {.text = input.substr(0, offset_),
              .size = offset_ + 2 + terminator_size,
              .has_end_marker = true};
      return {};
    }
    if (!is_csv_) ++offset_;
  }
  if (is_end_of_input) line = {.text = input, .size = input.size()};
  return {};
}

void CopyLineSplitter::TrackQuotes(char byte) {
  const bool is_escape = byte == escape_ && escape_ != quote_;
  if (is_quoted_ && is_escape) is_escaped_ = !is_escaped_;
  if (byte == quote_ && !is_escaped_) is_quoted_ = !is_quoted_;
  if (!is_escape) is_escaped_ = false;
}

Result<size_t> CopyLineSplitter::MatchTerminator(std::string_view rest) {
  Terminator found = Terminator::kLineFeed;
  if (rest[0] == '\r') {
    const bool is_pair = rest.starts_with("\r\n") && terminator_ != Terminator::kCarriageReturn;
    found = is_pair ? Terminator::kBoth : Terminator::kCarriageReturn;
  }
  if (terminator_ == Terminator::kUnknown) terminator_ = found;
  if (terminator_ == found) return size_t{found == Terminator::kBoth ? 2U : 1U};
  const std::string_view name = rest[0] == '\r' ? "carriage return" : "newline";
  const std::string_view remedy = is_csv_           ? "quoted CSV field"
                                  : rest[0] == '\r' ? "\"\\r\""
                                                    : "\"\\n\"";
  return Error{
      .sqlstate = std::string(sqlstate::kBadCopyFileFormat),
      .message = fmt::format("{} {} found in data", is_csv_ ? "unquoted" : "literal", name),
      .hint = fmt::format("Use {} to represent {}.", remedy, name)};
}

Result<size_t> CopyLineSplitter::MatchEndMarker(std::string_view rest) const {
  const auto reject = [this](std::string_view reason) -> Result<size_t> {
    if (is_csv_) return size_t{0};
    return MakeError(sqlstate::kBadCopyFileFormat, "end-of-copy marker {}", reason);
  };
  constexpr std::string_view kWrongStyle = "does not match previous newline style";
  size_t size = 1;
  if (terminator_ == Terminator::kBoth) {
    if (!rest.starts_with('\r')) return reject(rest.starts_with('\n') ? kWrongStyle : "corrupt");
    rest.remove_prefix(1);
    ++size;
  }
  if (!rest.starts_with('\r') && !rest.starts_with('\n')) return reject("corrupt");
  const char expected = terminator_ == Terminator::kCarriageReturn ? '\r' : '\n';
  if (terminator_ != Terminator::kUnknown && rest[0] != expected) {
    return MakeError(sqlstate::kBadCopyFileFormat, "end-of-copy marker {}", kWrongStyle);
  }
  return size;
}

}  // namespace kintsugi::pgwire
