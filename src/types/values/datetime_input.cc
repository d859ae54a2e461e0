// Input of dates, times and timestamps with DateStyle "ISO, MDY".

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "types/values/calendar.h"
#include "types/values/datetime_tokens.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr int kMaxUtcOffsetHours = 15;

// Removes `separator` (unless zero) and two digits from `*text`. Returns -1 if they are not there.
int TakeTwoDigits(char separator, std::string_view* text) {
  const size_t start = separator == 0 ? 0 : 1;
  if (text->size() < start + 2 || (start == 1 && text->front() != separator) ||
      !IsDigit((*text)[start]) || !IsDigit((*text)[start + 1])) {
    return -1;
  }
  const int value = ((*text)[start] - '0') * 10 + ((*text)[start + 1] - '0');
  text->remove_prefix(start + 2);
  return value;
}

// The fast path: YYYY-MM-DD[ hh:mm:ss[.ffffff][Z|+hh[:mm]]] with every field in its usual range.
std::optional<int64_t> ParseIsoFormat(Oid type, std::string_view text, const TimeZone& zone) {
  const int century = TakeTwoDigits(0, &text);
  const int year = TakeTwoDigits(0, &text);
  const CivilDate civil{century * 100 + year, TakeTwoDigits('-', &text), TakeTwoDigits('-', &text)};
  if (century < 1 || year < 0 || civil.month < 1 || civil.month > 12 || civil.day < 1 ||
      civil.day > GetDaysInMonth(civil.year, civil.month)) {
    return std::nullopt;
  }
  const int64_t date = ConvertCivilToDate(civil);
  int64_t local_time = date * kMicrosecondsPerDay;
  std::optional<int> offset_minutes;
  if (!text.empty()) {
    const unsigned hour = TakeTwoDigits(text[0] == 'T' ? 'T' : ' ', &text);
    const unsigned minute = TakeTwoDigits(':', &text);
    const unsigned second = TakeTwoDigits(':', &text);
    if (hour > 23 || minute > 59 || second > 59) return std::nullopt;
    local_time += ((hour * 60 + minute) * 60 + second) * kMicrosecondsPerSecond;
    if (text.size() > 1 && text[0] == '.' && IsDigit(text[1])) {
      text.remove_prefix(1);
      for (int unit = 100'000; unit > 0 && !text.empty() && IsDigit(text[0]); unit /= 10) {
        local_time += (text[0] - '0') * unit;
        text.remove_prefix(1);
      }
    }
    if (text == "Z") {
      offset_minutes = 0;
    } else if (!text.empty()) {
      const bool is_west = text[0] == '-';
      const unsigned hours = TakeTwoDigits(is_west ? '-' : '+', &text);
      const unsigned minutes = text.empty() ? 0 : TakeTwoDigits(':', &text);
      if (hours > kMaxUtcOffsetHours || minutes > 59 || !text.empty()) return std::nullopt;
      offset_minutes = static_cast<int>(hours * 60 + minutes) * (is_west ? -1 : 1);
    }
  }
  if (type != oid::kTimestamptz) return type == oid::kDate ? date : local_time;
  if (!offset_minutes) return GetInstant(local_time, zone);
  return local_time - *offset_minutes * kMicrosecondsPerMinute;
}

// The 1-based index of the name that `word` spells out or abbreviates to three letters, or 0.
int FindName(std::span<const std::string_view> names, std::string_view word) {
  if (word == "sept" || word == "tues" || word == "weds" || word == "thur" || word == "thurs") {
    word = word.substr(0, 3);
  }
  for (size_t i = 0; i < names.size(); ++i) {
    const std::string name = absl::AsciiStrToLower(std::string(names[i]));
    if (word == name || word == name.substr(0, 3)) return static_cast<int>(i) + 1;
  }
  return 0;
}

class DateTimeParser {
 public:
  DateTimeParser(Oid type, std::string_view input, const EvaluationContext& context)
      : type_(type), context_(context), errors_(GetErrorName(type), input) {}

  int64_t Parse() {
    const std::string_view input = TrimSpace(errors_.input());
    if (input.size() > 1 && absl::ascii_tolower(input[0]) == 'y' && IsDigit(input[1]) &&
        !context_.replays_version_0_3) {
      FailUnsupported("date input with a letter before each field");
    }
    const std::optional<std::vector<DateToken>> tokens = SplitDateTokens(errors_.input());
    if (!tokens) errors_.FailSyntax();
    allows_date_ = type_ != oid::kTime ||
                   (tokens->size() >= 2 && ((*tokens)[1].kind == DateTokenKind::kTime ||
                                            tokens->back().kind == DateTokenKind::kDate));
    for (const DateToken& token : *tokens) ParseToken(token);
    if (is_after_time_marker_) errors_.FailSyntax();
    ValidateDate();
    if (special_timestamp_) {
      return type_ == oid::kDate ? ConvertTimestampToDate(*special_timestamp_)
                                 : *special_timestamp_;
    }
    return ComputeResult();
  }

 private:
  static std::string_view GetErrorName(Oid type) {
    const TypeInfo& info = GetTypeInfo(type);
    return type == oid::kTimestamptz ? info.display_name : info.name;
  }

  bool HasDate() const { return year_ && month_ && day_; }
  bool HasDateField() const { return year_ || month_ || day_; }

  template <typename T, typename U>
  void SetOnce(std::optional<T>* field, U value) {
    if (field->has_value()) errors_.FailSyntax();
    *field = value;
  }

  void ParseToken(const DateToken& token) {
    const bool expects_time = std::exchange(is_after_time_marker_, false);
    switch (token.kind) {
      case DateTokenKind::kTime:
        return SetTime(ParseClockTime(token.text, false, errors_));
      case DateTokenKind::kSignedNumber:
        return ParseUtcOffset(token.text);
      case DateTokenKind::kWord:
        return ParseWord(token.text);
      case DateTokenKind::kNumber:
        if (expects_time || type_ == oid::kTime) return ParseCompactTime(token.text);
        return ParseNumber(token.text);
      case DateTokenKind::kDate:
        if (expects_time || !allows_date_ || (month_ && day_) || (type_ == oid::kTime && time_)) {
          return ParseZoneOrCompactTime(token.text);
        }
        return ParseDateFields(token.text);
    }
  }

  void SetTime(ClockTime time) {
    if (time.hours > 24 || (time.hours == 24 && time.microseconds > 0) ||
        time.hours * kMicrosecondsPerHour + time.microseconds > kMicrosecondsPerDay) {
      errors_.FailFieldOverflow();
    }
    SetOnce(&time_, time);
  }

  void SetDate(int64_t date) {
    const CivilDate civil = ConvertDateToCivil(date);
    SetOnce(&year_, civil.year);
    SetOnce(&month_, civil.month);
    SetOnce(&day_, civil.day);
  }

  void ParseUtcOffset(std::string_view text) {
    const auto fail = [&] {
      Fail(sqlstate::kInvalidTimeZoneDisplacement, "time zone displacement out of range: \"{}\"",
           errors_.input());
    };
    const int sign = text[0] == '-' ? -1 : 1;
    const bool is_compact = text.size() > 3 && std::all_of(text.begin() + 1, text.end(), IsDigit);
    int64_t fields[3] = {};
    for (int64_t& field : fields) {
      text.remove_prefix(1);
      field = TakeNumber(&text, INT64_MAX, errors_);
      if (!text.starts_with(':')) break;
    }
    if (is_compact) fields[1] = std::exchange(fields[0], fields[0] / 100) % 100;
    if (fields[0] > kMaxUtcOffsetHours || fields[1] > 59 || fields[2] > 59) fail();
    if (!text.empty()) errors_.FailSyntax();
    SetOnce(&zone_,
            TimeZone(sign * static_cast<int>(fields[0] * 3600 + fields[1] * 60 + fields[2])));
  }

  void ParseZoneOrCompactTime(std::string_view text) {
    if (!IsDigit(text[0]))
      return SetOnce(&zone_, GetZoneOrAbbreviation(text, context_.zone_database_id));
    const size_t offset_start = text.find('-');
    if (offset_start == std::string_view::npos || time_) errors_.FailSyntax();
    ParseUtcOffset(text.substr(offset_start));
    ParseCompactTime(text.substr(0, offset_start));
  }

  // hhmm or hhmmss, with an optional fraction of a second.
  void ParseCompactTime(std::string_view text) {
    const size_t digit_count = std::min(text.find('.'), text.size());
    if (digit_count != 4 && digit_count != 6) errors_.FailSyntax();
    const int64_t digits = TakeNumber(&text, INT32_MAX, errors_) * (digit_count == 4 ? 100 : 1);
    const int64_t minutes = digits / 100 % 100;
    const int64_t seconds = digits % 100;
    const ClockTime time{digits / 10'000,
                         (minutes * 60 + seconds) * kMicrosecondsPerSecond +
                             std::llrint(ParseFraction(text, errors_) * kMicrosecondsPerSecond)};
    // PostgreSQL does not check the fields of this format in a timestamp.
    if (type_ != oid::kTime) return SetOnce(&time_, time);
    if (minutes > 59 || seconds > 60) errors_.FailFieldOverflow();
    SetTime(time);
  }

  void ParseNumber(std::string_view text) {
    const size_t point = text.find('.');
    if (point != std::string_view::npos) {
      return HasDateField() ? ParseCompactTime(text) : ParseDateFields(text);
    }
    if (HasDate() || (text.size() >= 6 && !time_ && HasDateField() && !(month_ && day_))) {
      return ParseCompactTime(text);
    }
    if (text.size() < 6 || (HasDateField() && time_)) return ParseDateField(text);
    std::string_view year = text.substr(0, text.size() - 4);
    text.remove_prefix(year.size());
    has_two_digit_year_ = year.size() == 2;
    SetOnce(&year_, TakeNumber(&year, INT32_MAX, errors_));
    SetOnce(&month_, TakeTwoDigits(0, &text));
    SetOnce(&day_, TakeTwoDigits(0, &text));
  }

  void ParseDateFields(std::string_view text) {
    const bool follows_word = weekday_ || is_afternoon_ || is_bc_;
    if (time_ || (follows_word && !context_.replays_version_0_3)) errors_.FailSyntax();
    std::vector<std::string_view> numbers;
    while (!text.empty()) {
      while (!text.empty() && !absl::ascii_isalnum(text[0])) text.remove_prefix(1);
      if (text.empty()) errors_.FailSyntax();
      const bool is_number = IsDigit(text[0]);
      const std::string_view field(
          text.begin(),
          std::find_if_not(text.begin(), text.end(), is_number ? IsDigit : IsAsciiLetter));
      text.remove_prefix(std::min(field.size() + 1, text.size()));
      if (is_number) {
        numbers.push_back(field);
        continue;
      }
      const int month = FindName(kMonthNames, field);
      if (month == 0) errors_.FailSyntax();
      SetOnce(&month_, month);
      has_month_name_ = true;
    }
    for (std::string_view number : numbers) ParseDateField(number);
    if (!HasDate()) errors_.FailSyntax();
  }

  // Assigns a number to the year, month or day, by its length and the fields seen so far.
  void ParseDateField(std::string_view text) {
    const size_t digit_count = text.size();
    const int64_t value = TakeNumber(&text, INT32_MAX, errors_);
    const bool is_long = digit_count >= 3;
    if (year_ && !month_ && !day_ && digit_count == 3 && value >= 1 && value <= 366) {
      day_of_year_ = value;
      month_ = day_ = 1;
    } else if (year_ && month_ && !day_ && has_month_name_ && is_long && has_two_digit_year_) {
      day_ = std::exchange(*year_, value);
      has_two_digit_year_ = false;
    } else if (!year_ && ((month_ && day_) || (is_long && !day_ && (!month_ || has_month_name_)))) {
      year_ = value;
      has_two_digit_year_ = !is_long;
    } else if (!month_) {
      month_ = value;
    } else {
      SetOnce(&day_, value);
    }
  }

  void ParseMonthName(int month) {
    // In "7 January" the number was first taken for the month.
    if (month_ && !has_month_name_ && !day_ && *month_ >= 1 && *month_ <= 31) {
      day_ = std::exchange(month_, std::nullopt);
    }
    SetOnce(&month_, month);
    has_month_name_ = true;
  }

  bool ParseRelativeWord(std::string_view word) {
    const int64_t now = GetLocalTime(context_.transaction_timestamp, context_.time_zone);
    if (word == "now") {
      SetDate(GetDate(now));
      SetTime({GetTimeOfDay(now) / kMicrosecondsPerHour, GetTimeOfDay(now) % kMicrosecondsPerHour});
      SetOnce(&zone_,
              TimeZone(context_.time_zone.GetOffsetAtInstant(context_.transaction_timestamp)));
    } else if (word == "allballs") {
      SetTime({});
      SetOnce(&zone_, TimeZone());
    } else if (type_ == oid::kTime) {
      return false;
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      SetDate(GetDate(now) + (word == "today" ? 0 : (word == "tomorrow" ? 1 : -1)));
    } else if (word == "epoch") {
      SetOnce(&special_timestamp_, kUnixEpochDate * kMicrosecondsPerDay);
    } else if (word == "infinity" || word == "-infinity") {
      SetOnce(&special_timestamp_, word == "infinity" ? INT64_MAX : INT64_MIN);
    } else {
      return false;
    }
    return true;
  }

  void ParseWord(std::string_view word) {
    if (word == "at" || word == "on" || ParseRelativeWord(word)) return;
    if (word == "am" || word == "pm") return SetOnce(&is_afternoon_, word == "pm");
    if (word == "ad" || word == "bc") return SetOnce(&is_bc_, word == "bc");
    if (word == "t") {
      if (type_ != oid::kTime && !HasDate()) errors_.FailSyntax();
      is_after_time_marker_ = true;
      return;
    }
    if (word == "j" || word == "jd" || word == "julian") FailUnsupported("Julian date input");
    if (type_ != oid::kTime) {
      if (const int month = FindName(kMonthNames, word)) return ParseMonthName(month);
      if (const int weekday = FindName(kWeekdayNames, word)) return SetOnce(&weekday_, weekday);
    }
    const std::optional<TimeZone> zone = FindZoneOrAbbreviation(word, context_.zone_database_id);
    if (!zone) errors_.FailSyntax();
    SetOnce(&zone_, *zone);
  }

  void ValidateDate() {
    if (year_) {
      const bool is_bc = is_bc_.value_or(false);
      if (has_two_digit_year_ && !is_bc) *year_ += *year_ < 70 ? 2000 : 1900;
      if (*year_ <= 0) errors_.FailFieldOverflow();
      if (is_bc) year_ = 1 - *year_;
    }
    if ((month_ && (*month_ < 1 || *month_ > 12)) || (day_ && (*day_ < 1 || *day_ > 31)) ||
        (HasDate() && *day_ > GetDaysInMonth(*year_, static_cast<int>(*month_)))) {
      errors_.FailFieldOverflow();
    }
  }

  int64_t ComputeResult() {
    ClockTime clock = time_.value_or(ClockTime());
    if (is_afternoon_) {
      if (clock.hours > 12) errors_.FailFieldOverflow();
      clock.hours = clock.hours % 12 + (*is_afternoon_ ? 12 : 0);
    }
    const int64_t time = clock.hours * kMicrosecondsPerHour + clock.microseconds;
    if (type_ == oid::kTime) {
      // A zone whose offset has ever changed means nothing without a date.
      constexpr int64_t kYear1700 = -300 * 365 * kMicrosecondsPerDay;
      const bool needs_date = zone_ && !context_.replays_version_0_3 &&
                              zone_->GetOffsetAtInstant(kYear1700) != zone_->GetOffsetAtInstant(0);
      if (!time_ || (needs_date && !HasDate())) errors_.FailSyntax();
      return time;
    }
    if (!HasDate()) errors_.FailSyntax();
    const int64_t date =
        ConvertCivilToDate({*year_, static_cast<int>(*month_), static_cast<int>(*day_)}) +
        day_of_year_ - 1;
    if (type_ == oid::kDate) return CheckDateRange(date);
    const Int128 local_time = CombineDateAndTime(date, time);
    if (type_ == oid::kTimestamp) return CheckTimestampRange(local_time);
    return GetInstant(local_time, zone_.value_or(context_.time_zone));
  }

  const Oid type_;
  const EvaluationContext& context_;
  const DateTimeErrors errors_;

  std::optional<int64_t> year_;
  std::optional<int64_t> month_;
  std::optional<int64_t> day_;
  int64_t day_of_year_ = 1;
  std::optional<int> weekday_;
  std::optional<ClockTime> time_;
  std::optional<TimeZone> zone_;
  std::optional<bool> is_afternoon_;
  std::optional<bool> is_bc_;
  std::optional<int64_t> special_timestamp_;
  bool allows_date_ = true;
  bool has_two_digit_year_ = false;
  bool has_month_name_ = false;
  bool is_after_time_marker_ = false;
};

}  // namespace

int64_t ParseDateTime(Oid type, std::string_view input, const EvaluationContext& context) {
  if (type != oid::kTime) {
    if (const auto value = ParseIsoFormat(type, input, context.time_zone)) return *value;
  }
  return DateTimeParser(type, input, context).Parse();
}

}  // namespace kintsugi::types
