// Interval input: PostgreSQL's own format, the SQL standard's, and ISO 8601 with designators.

#include <algorithm>
#include <charconv>
#include <cmath>

#include "types/values/calendar.h"
#include "types/values/datetime_tokens.h"
#include "types/values/interval.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr unsigned GetUnitBit(TimeUnit unit) { return 1U << static_cast<int>(unit); }
constexpr unsigned kSecondBits = GetUnitBit(TimeUnit::kSecond) |
                                 GetUnitBit(TimeUnit::kMillisecond) |
                                 GetUnitBit(TimeUnit::kMicrosecond);
constexpr unsigned kClockBits =
    kSecondBits | GetUnitBit(TimeUnit::kMinute) | GetUnitBit(TimeUnit::kHour);

// The unit of a final number that names none.
TimeUnit GetDefaultUnit(int fields) {
  if ((fields & interval_field::kSecond) != 0) return TimeUnit::kSecond;
  if ((fields & interval_field::kMinute) != 0) return TimeUnit::kMinute;
  if ((fields & interval_field::kHour) != 0) return TimeUnit::kHour;
  if ((fields & interval_field::kDay) != 0) return TimeUnit::kDay;
  return (fields & interval_field::kMonth) != 0 ? TimeUnit::kMonth : TimeUnit::kYear;
}

class IntervalParser {
 public:
  IntervalParser(std::string_view input, int fields, IntervalStyle style)
      : errors_("interval", input), fields_(fields), style_(style), unit_(GetDefaultUnit(fields)) {}

  Interval Parse() {
    if (errors_.input().starts_with('P')) {
      ParseIso8601(errors_.input().substr(1));
    } else {
      ParseTokens();
    }
    const int sign = is_ago_ ? -1 : 1;
    CheckRange<int32_t>(sign * years_);
    CheckRange<int32_t>(sign * months_);
    CheckRange<int32_t>(sign * days_);
    CheckRange<int64_t>(sign * microseconds_);
    return Interval::Make(sign * (years_ * 12 + months_), sign * days_, sign * microseconds_);
  }

 private:
  template <typename T>
  void CheckRange(Int128 value) const {
    if (static_cast<T>(value) != value) errors_.FailFieldOverflow();
  }

  void MarkUnits(unsigned bits) {
    if ((seen_units_ & bits) != 0) errors_.FailSyntax();
    seen_units_ |= bits;
  }

  void AddTime(Int128 count, double fraction, int64_t unit) {
    const double scaled = fraction * static_cast<double>(unit);
    const double remainder = scaled - std::trunc(scaled);
    microseconds_ += count * unit + static_cast<int64_t>(scaled) +
                     (remainder > 0.5 ? 1 : (remainder < -0.5 ? -1 : 0));
  }

  void AddDays(Int128 count, double fraction, int unit) {
    const double scaled = fraction * unit;
    days_ += count * unit + static_cast<int>(scaled);
    AddTime(0, scaled - std::trunc(scaled), kMicrosecondsPerDay);
  }

  void AddYears(Int128 count, double fraction, int unit) {
    years_ += count * unit;
    months_ += std::lrint(fraction * unit * 12);
  }

  void AddQuantity(int64_t count, double fraction, TimeUnit unit) {
    switch (unit) {
      case TimeUnit::kMicrosecond:
        return AddTime(count, fraction, 1);
      case TimeUnit::kMillisecond:
        return AddTime(count, fraction, 1000);
      case TimeUnit::kSecond:
        return AddTime(count, fraction, kMicrosecondsPerSecond);
      case TimeUnit::kMinute:
        return AddTime(count, fraction, kMicrosecondsPerMinute);
      case TimeUnit::kHour:
        return AddTime(count, fraction, kMicrosecondsPerHour);
      case TimeUnit::kDay:
        return AddDays(count, fraction, 1);
      case TimeUnit::kWeek:
        return AddDays(count, fraction, 7);
      case TimeUnit::kMonth:
        months_ += count;
        return AddDays(0, fraction, kDaysPerMonth);
      case TimeUnit::kYear:
        return AddYears(count, fraction, 1);
      case TimeUnit::kDecade:
        return AddYears(count, fraction, 10);
      case TimeUnit::kCentury:
        return AddYears(count, fraction, 100);
      case TimeUnit::kMillennium:
        return AddYears(count, fraction, 1000);
      default:
        errors_.FailSyntax();
    }
  }

  // Tokens are read from right to left, so that a unit is known before its number.
  void ParseTokens() {
    const std::optional<std::vector<DateToken>> tokens = SplitDateTokens(errors_.input());
    if (!tokens) errors_.FailSyntax();
    // In the SQL standard, a leading minus applies to all fields.
    const auto has_sign = [](const DateToken& token) {
      return token.kind == DateTokenKind::kSignedNumber;
    };
    const bool negates_all = style_ == IntervalStyle::kSqlStandard && !tokens->empty() &&
                             tokens->front().text.starts_with('-') &&
                             std::none_of(tokens->begin() + 1, tokens->end(), has_sign);
    for (auto token = tokens->rbegin(); token != tokens->rend(); ++token) {
      std::string_view text = token->text;
      if (token->kind == DateTokenKind::kWord) {
        is_ago_ = is_ago_ || text == "ago";
        unit_ = text == "ago" ? TimeUnit::kEpoch : FindTimeUnit(text);
        if (!unit_) errors_.FailSyntax();
        continue;
      }
      const int sign = negates_all || text[0] == '-' ? -1 : 1;
      if (token->kind == DateTokenKind::kSignedNumber) text.remove_prefix(1);
      if (text.find(':') != std::string_view::npos) {
        ParseClock(sign, text);
      } else {
        ParseQuantity(sign, text);
      }
    }
    if (seen_units_ == 0) errors_.FailSyntax();
  }

  void ParseClock(int sign, std::string_view text) {
    const bool is_minutes_first = fields_ == (interval_field::kMinute | interval_field::kSecond);
    const ClockTime time = ParseClockTime(text, is_minutes_first, errors_);
    microseconds_ = sign * (Int128{time.hours} * kMicrosecondsPerHour + time.microseconds);
    MarkUnits(kClockBits);
    unit_ = TimeUnit::kDay;
  }

  void ParseQuantity(int sign, std::string_view text) {
    constexpr std::string_view kSmallestMagnitude = "9223372036854775808";
    const bool is_smallest = sign < 0 && text == kSmallestMagnitude;
    if (is_smallest) text = {};
    Int128 count = is_smallest ? -Int128{INT64_MIN} : TakeNumber(&text, INT64_MAX, errors_);
    if (text.starts_with('-')) {
      text.remove_prefix(1);
      const int64_t months = TakeNumber(&text, 11, errors_);
      if (!text.empty()) errors_.FailSyntax();
      CheckRange<int32_t>(count);
      count = count * 12 + months;
      unit_ = TimeUnit::kMonth;
    }
    const double fraction = ParseFraction(text, errors_);
    AddQuantity(static_cast<int64_t>(sign * count), sign * fraction, *unit_);
    MarkUnits(unit_ == TimeUnit::kSecond && fraction != 0 ? kSecondBits : GetUnitBit(*unit_));
    if (unit_ == TimeUnit::kHour) unit_ = TimeUnit::kDay;
  }

  void ParseIso8601(std::string_view text) {
    constexpr TimeUnit kDateUnits[] = {TimeUnit::kYear, TimeUnit::kMonth, TimeUnit::kWeek,
                                       TimeUnit::kDay};
    constexpr TimeUnit kTimeUnits[] = {TimeUnit::kHour, TimeUnit::kMinute, TimeUnit::kSecond};
    if (text.empty()) errors_.FailSyntax();
    bool is_time_part = false;
    while (!text.empty()) {
      if (text[0] == 'T') {
        is_time_part = true;
        text.remove_prefix(1);
        continue;
      }
      double value = 0;
      const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
      if (error != std::errc() || IsAsciiLetter(text[0])) errors_.FailSyntax();
      if (!(std::fabs(value) <= 1e15)) errors_.FailFieldOverflow();
      if (end == text.end() || *end == '-' || *end == ':' || *end == 'T') {
        FailUnsupported("the alternative ISO 8601 interval format");
      }
      const size_t index = std::string_view(is_time_part ? "HMS" : "YMWD").find(*end);
      if (index == std::string_view::npos) errors_.FailSyntax();
      AddQuantity(static_cast<int64_t>(value), value - std::trunc(value),
                  is_time_part ? kTimeUnits[index] : kDateUnits[index]);
      text.remove_prefix(end - text.begin() + 1);
    }
  }

  const DateTimeErrors errors_;
  const int fields_;
  const IntervalStyle style_;
  std::optional<TimeUnit> unit_;  // Of the next number to the left.
  unsigned seen_units_ = 0;
  bool is_ago_ = false;
  Int128 years_ = 0;
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
};

}  // namespace

Interval ParseInterval(std::string_view input, int32_t typmod, IntervalStyle style) {
  return ApplyIntervalTypmod(IntervalParser(input, GetIntervalFields(typmod), style).Parse(),
                             typmod);
}

}  // namespace kintsugi::types
