// Interval output in the four values of IntervalStyle.

#include <cstdlib>

#include "types/values/calendar.h"
#include "types/values/interval.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

// The fields of each of an interval's three parts have that part's sign.
struct IntervalFields {
  explicit IntervalFields(Interval interval)
      : years(interval.months / 12),
        months(interval.months % 12),
        days(interval.days),
        hours(interval.microseconds / kMicrosecondsPerHour),
        minutes(interval.microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute),
        microseconds(interval.microseconds % kMicrosecondsPerMinute) {}

  int64_t years;
  int64_t months;
  int64_t days;
  int64_t hours;
  int64_t minutes;
  int64_t microseconds;
};

std::string FormatSeconds(int64_t microseconds, int min_digit_count = 1) {
  const int64_t magnitude = std::abs(microseconds);
  std::string text =
      fmt::format("{}{:0{}}.{:06}", microseconds < 0 ? "-" : "", magnitude / kMicrosecondsPerSecond,
                  min_digit_count, magnitude % kMicrosecondsPerSecond);
  text.erase(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

void AppendPostgresStyle(Interval interval, std::string* output) {
  const size_t start = output->size();
  bool follows_negative = false;
  const auto begin_field = [&](int64_t value) {
    if (output->size() > start) output->push_back(' ');
    if (follows_negative && value > 0) output->push_back('+');
    follows_negative = value < 0;
  };
  const auto append_field = [&](int value, std::string_view unit) {
    if (value == 0) return;
    begin_field(value);
    AppendInteger(value, output);
    output->append(unit).append(value == 1 ? "" : "s");
  };
  append_field(interval.months / 12, " year");
  append_field(interval.months % 12, " mon");
  append_field(interval.days, " day");
  if (interval.microseconds == 0 && output->size() > start) return;
  begin_field(interval.microseconds);
  const auto bits = static_cast<uint64_t>(interval.microseconds);
  if (interval.microseconds < 0) output->push_back('-');
  AppendTime(interval.microseconds < 0 ? -bits : bits, output);
}

// A negative first field becomes "ago", which negates all fields.
std::string FormatVerboseStyle(Interval interval) {
  const IntervalFields fields(interval);
  std::string text = "@";
  int sign = 0;
  const auto apply_sign = [&](int64_t value) {
    if (sign == 0) sign = value < 0 ? -1 : 1;
    return sign * value;
  };
  const auto append_field = [&](int64_t value, std::string_view unit) {
    if (value == 0) return;
    value = apply_sign(value);
    text += fmt::format(" {} {}{}", value, unit, value == 1 ? "" : "s");
  };
  append_field(fields.years, "year");
  append_field(fields.months, "mon");
  append_field(fields.days, "day");
  append_field(fields.hours, "hour");
  append_field(fields.minutes, "min");
  if (fields.microseconds != 0) {
    text += fmt::format(" {} sec{}", FormatSeconds(apply_sign(fields.microseconds)),
                        std::abs(fields.microseconds) == kMicrosecondsPerSecond ? "" : "s");
  }
  return text + (sign == 0 ? " 0" : sign < 0 ? " ago" : "");
}

// The standard has one sign, and either years and months or days and a time. Any other value is
// printed in three parts, each with its sign.
std::string FormatSqlStandardStyle(Interval interval) {
  const bool has_negative = interval.months < 0 || interval.days < 0 || interval.microseconds < 0;
  const bool has_positive = interval.months > 0 || interval.days > 0 || interval.microseconds > 0;
  if (!has_negative && !has_positive) return "0";
  const IntervalFields fields(interval);
  const std::string year_month =
      fmt::format("{}-{}", std::abs(fields.years), std::abs(fields.months));
  const std::string time =
      fmt::format("{}:{:02}:{}", std::abs(fields.hours), std::abs(fields.minutes),
                  FormatSeconds(std::abs(fields.microseconds), 2));
  const bool has_day_time = interval.days != 0 || interval.microseconds != 0;
  if ((has_negative && has_positive) || (interval.months != 0 && has_day_time)) {
    return fmt::format("{}{} {:+} {}{}", interval.months < 0 ? '-' : '+', year_month, fields.days,
                       interval.microseconds < 0 ? '-' : '+', time);
  }
  const std::string sign = has_negative ? "-" : "";
  if (!has_day_time) return sign + year_month;
  return fields.days == 0 ? sign + time : fmt::format("{} {}", fields.days, time);
}

std::string FormatIso8601Style(Interval interval) {
  const IntervalFields fields(interval);
  std::string text = "P";
  const auto append_field = [&](int64_t value, char designator) {
    if (value != 0) text += fmt::format("{}{}", value, designator);
  };
  append_field(fields.years, 'Y');
  append_field(fields.months, 'M');
  append_field(fields.days, 'D');
  if (interval.microseconds != 0) text += 'T';
  append_field(fields.hours, 'H');
  append_field(fields.minutes, 'M');
  if (fields.microseconds != 0) text += FormatSeconds(fields.microseconds) + 'S';
  return text == "P" ? "PT0S" : text;
}

}  // namespace

void AppendInterval(Interval interval, IntervalStyle style, std::string* output) {
  switch (style) {
    case IntervalStyle::kPostgres:
      AppendPostgresStyle(interval, output);
      break;
    case IntervalStyle::kPostgresVerbose:
      output->append(FormatVerboseStyle(interval));
      break;
    case IntervalStyle::kSqlStandard:
      output->append(FormatSqlStandardStyle(interval));
      break;
    case IntervalStyle::kIso8601:
      output->append(FormatIso8601Style(interval));
      break;
  }
}

}  // namespace kintsugi::types
