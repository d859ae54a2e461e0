#include "types/values/datetime_tokens.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr size_t kMaxTokenCount = 25;
constexpr size_t kMaxInputSize = 256;

class Tokenizer {
 public:
  explicit Tokenizer(std::string_view input) : text_(absl::AsciiStrToLower(std::string(input))) {}

  std::optional<std::vector<DateToken>> Split() {
    std::vector<DateToken> tokens;
    while (offset_ < text_.size()) {
      const char first = Peek();
      const size_t start = offset_;
      if (IsDigit(first) || first == '.' || IsAsciiLetter(first)) {
        const DateTokenKind kind = IsAsciiLetter(first) ? ScanWord() : ScanNumber();
        tokens.push_back({kind, text_.substr(start, offset_ - start)});
        continue;
      }
      ++offset_;
      if (first == '+' || first == '-') {
        Skip(IsSpace);
        const size_t body = offset_;
        const bool is_number = IsDigit(Peek());
        if (is_number) {
          Skip(IsDigit, ":.-");
        } else {
          Skip(IsAsciiLetter);
        }
        if (offset_ == body) return std::nullopt;
        tokens.push_back({is_number ? DateTokenKind::kSignedNumber : DateTokenKind::kWord,
                          first + text_.substr(body, offset_ - body)});
      } else if (!IsSpace(first) && !absl::ascii_ispunct(first)) {
        return std::nullopt;
      }
    }
    if (tokens.size() > kMaxTokenCount) return std::nullopt;
    return tokens;
  }

 private:
  static bool IsAlphanumeric(char c) { return IsDigit(c) || IsAsciiLetter(c); }
  char Peek() const { return text_[offset_]; }
  bool IsAtSeparator() const { return Peek() == '-' || Peek() == '/' || Peek() == '.'; }

  void Skip(bool (*matches)(char), std::string_view others = "") {
    while (matches(Peek()) || others.find(Peek()) != std::string_view::npos) ++offset_;
  }

  DateTokenKind ScanNumber() {
    if (Peek() == '.') {
      ++offset_;
      Skip(IsDigit);
      return DateTokenKind::kNumber;
    }
    Skip(IsDigit);
    if (Peek() == ':') {
      Skip(IsDigit, ":.");
      return DateTokenKind::kTime;
    }
    if (!IsAtSeparator()) return DateTokenKind::kNumber;
    const std::string separator(1, text_[offset_++]);
    if (!IsDigit(Peek())) {
      Skip(IsAlphanumeric, separator);
      return DateTokenKind::kDate;
    }
    Skip(IsDigit);
    if (Peek() != separator[0] && separator == ".") return DateTokenKind::kNumber;
    Skip(IsDigit, separator);
    return DateTokenKind::kDate;
  }

  DateTokenKind ScanWord() {
    const size_t start = offset_;
    Skip(IsAsciiLetter);
    const std::string_view word = std::string_view(text_).substr(start, offset_ - start);
    const bool is_posix_zone = (Peek() == '+' || IsDigit(Peek())) && !IsKeyword(word);
    if (!IsAtSeparator() && !is_posix_zone) return DateTokenKind::kWord;
    Skip(IsAlphanumeric, "+-/_.:");
    return DateTokenKind::kDate;
  }

  // Words that a number may follow directly.
  static bool IsKeyword(std::string_view word) {
    for (std::string_view month : kMonthNames) {
      const std::string name = absl::AsciiStrToLower(std::string(month));
      if (word == name || word == name.substr(0, 3)) return true;
    }
    constexpr std::string_view kKeywords[] = {"ad", "am", "bc",  "d",  "epoch", "h", "infinity",
                                              "j",  "m",  "mon", "pm", "s",     "t", "y"};
    return std::find(std::begin(kKeywords), std::end(kKeywords), word) != std::end(kKeywords);
  }

  const std::string text_;
  size_t offset_ = 0;
};

absl::flat_hash_map<std::string, TimeUnit> ListTimeUnits() {
  // In the order of TimeUnit. Names are compared by their first 10 characters.
  constexpr const char* kNames[] = {"us usec usecs usecond useconds microsecon",
                                    "ms msec msecs msecond mseconds millisecon",
                                    "s sec secs second seconds",
                                    "m min mins minute minutes",
                                    "h hr hrs hour hours",
                                    "d day days",
                                    "w week weeks",
                                    "mon mons month months",
                                    "qtr quarter",
                                    "y yr yrs year years",
                                    "dec decs decade decades",
                                    "c cent century centuries",
                                    "mil mils millennia millennium",
                                    "timezone",
                                    "timezone_h",
                                    "timezone_m",
                                    "epoch",
                                    "dow",
                                    "isodow",
                                    "doy",
                                    "isoyear",
                                    "j jd julian"};
  absl::flat_hash_map<std::string, TimeUnit> units;
  for (size_t i = 0; i < std::size(kNames); ++i) {
    for (const auto name : absl::StrSplit(kNames[i], ' ')) {
      units.emplace(name, static_cast<TimeUnit>(i));
    }
  }
  return units;
}

}  // namespace

std::optional<std::vector<DateToken>> SplitDateTokens(std::string_view input) {
  input = TrimSpace(input);
  if (input.size() > kMaxInputSize) return std::nullopt;
  return Tokenizer(input).Split();
}

void DateTimeErrors::FailSyntax() const {
  Fail(sqlstate::kInvalidDatetimeFormat, "invalid input syntax for type {}: \"{}\"", type_name_,
       input_);
}

void DateTimeErrors::FailFieldOverflow() const {
  if (type_name_ == "interval") {
    Fail(sqlstate::kIntervalFieldOverflow, "interval field value out of range: \"{}\"", input_);
  }
  Fail(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range: \"{}\"", input_);
}

int64_t TakeNumber(std::string_view* text, int64_t max_value, const DateTimeErrors& errors) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text->begin(), text->end(), value);
  if (error == std::errc::result_out_of_range || std::cmp_greater(value, max_value)) {
    errors.FailFieldOverflow();
  }
  text->remove_prefix(end - text->begin());
  return static_cast<int64_t>(value);
}

double ParseFraction(std::string_view text, const DateTimeErrors& errors) {
  if (text.empty() || text == ".") return 0;
  double fraction = 0;
  if (text[0] != '.' || std::from_chars(text.begin(), text.end(), fraction).ptr != text.end()) {
    errors.FailSyntax();
  }
  return fraction;
}

ClockTime ParseClockTime(std::string_view text, bool is_minutes_first,
                         const DateTimeErrors& errors) {
  int64_t hours = TakeNumber(&text, INT64_MAX, errors);
  if (!text.starts_with(':')) errors.FailSyntax();
  text.remove_prefix(1);
  int64_t minutes = TakeNumber(&text, INT32_MAX, errors);
  int64_t seconds = 0;
  if (text.starts_with(':')) {
    text.remove_prefix(1);
    seconds = TakeNumber(&text, INT32_MAX, errors);
  } else if (!text.empty() || is_minutes_first) {
    seconds = std::exchange(minutes, std::exchange(hours, 0));
  }
  const int64_t fraction = std::llrint(ParseFraction(text, errors) * kMicrosecondsPerSecond);
  if (minutes > 59 || seconds > 60) errors.FailFieldOverflow();
  return {hours, (minutes * 60 + seconds) * kMicrosecondsPerSecond + fraction};
}

std::optional<TimeUnit> FindTimeUnit(std::string_view lower_case_name) {
  static const auto* const units = new auto(ListTimeUnits());
  const auto entry = units->find(std::string(lower_case_name.substr(0, 10)));
  return entry == units->end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace kintsugi::types
