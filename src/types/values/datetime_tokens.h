#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// The lexical layer of date, time and interval input.
namespace kintsugi::types {

enum class DateTokenKind : uint8_t {
  kNumber,        // 20270107, 1.5
  kTime,          // 12:30:15.5
  kDate,          // 2027-01-07, 7-jan-2027, and zone names with punctuation: europe/berlin
  kSignedNumber,  // +05:30, -3
  kWord,          // january, pm, -infinity
};

struct DateToken {
  DateTokenKind kind;
  std::string text;  // In lower case.
};

// Returns nullopt for a character that no format allows, and for too many tokens.
std::optional<std::vector<DateToken>> SplitDateTokens(std::string_view input);

// Reports errors about one input string.
class DateTimeErrors {
 public:
  DateTimeErrors(std::string_view type_name, std::string_view input)
      : type_name_(type_name), input_(input) {}

  [[noreturn]] void FailSyntax() const;
  [[noreturn]] void FailFieldOverflow() const;
  std::string_view input() const { return input_; }

 private:
  std::string_view type_name_;
  std::string_view input_;
};

// Removes leading digits from `*text` and returns their value, which must not exceed `max_value`.
int64_t TakeNumber(std::string_view* text, int64_t max_value, const DateTimeErrors& errors);

// Parses "" or a decimal point with digits.
double ParseFraction(std::string_view text, const DateTimeErrors& errors);

struct ClockTime {
  int64_t hours = 0;
  int64_t microseconds = 0;  // Within the hour.
};

// Parses h:m, h:m:s[.f] or m:s.f; with `is_minutes_first`, also m:s.
ClockTime ParseClockTime(std::string_view text, bool is_minutes_first,
                         const DateTimeErrors& errors);

// The units of interval input, extract and date_trunc. The first 13 are in increasing order.
enum class TimeUnit : uint8_t {
  kMicrosecond,
  kMillisecond,
  kSecond,
  kMinute,
  kHour,
  kDay,
  kWeek,
  kMonth,
  kQuarter,
  kYear,
  kDecade,
  kCentury,
  kMillennium,
  kTimeZone,
  kTimeZoneHour,
  kTimeZoneMinute,
  kEpoch,
  kDayOfWeek,
  kIsoDayOfWeek,
  kDayOfYear,
  kIsoYear,
  kJulianDay,
};

std::optional<TimeUnit> FindTimeUnit(std::string_view lower_case_name);

}  // namespace kintsugi::types
