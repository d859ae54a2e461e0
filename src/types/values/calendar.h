#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/context.h"
#include "types/type.h"
#include "types/values/scalar.h"

// The proleptic Gregorian calendar, and the date, time and timestamp types (see types/type.h).
namespace kintsugi::types {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr int64_t kSecondsPerDay = 86'400;
inline constexpr int64_t kEpochJulianDay = 2'451'545;
inline constexpr int64_t kUnixEpochDate = -10'957;

inline constexpr std::array<std::string_view, 12> kMonthNames = {
    "January", "February", "March",     "April",   "May",      "June",
    "July",    "August",   "September", "October", "November", "December"};
inline constexpr std::array<std::string_view, 7> kWeekdayNames = {
    "Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"};

constexpr bool IsFiniteDate(int64_t date) { return date != INT32_MIN && date != INT32_MAX; }
constexpr bool IsFiniteTimestamp(int64_t timestamp) {
  return timestamp != INT64_MIN && timestamp != INT64_MAX;
}
constexpr bool IsDateInRange(int64_t date) {
  return date >= -kEpochJulianDay && date < 2'145'031'949;
}
constexpr bool IsTimestampInRange(Int128 timestamp) {
  return timestamp >= -kEpochJulianDay * kMicrosecondsPerDay &&
         timestamp < 9'223'371'331'200'000'000;
}

// These return their argument, or throw 22008.
int64_t CheckDateRange(int64_t date);
int64_t CheckTimestampRange(Int128 timestamp);

// These require divisor > 0.
constexpr int64_t DivideFloor(int64_t value, int64_t divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}
constexpr int64_t ModuloFloor(int64_t value, int64_t divisor) {
  return value % divisor + (value % divisor < 0 ? divisor : 0);
}

struct CivilDate {
  int64_t year;  // 0 is 1 BC.
  int month;
  int day;
};

int64_t ConvertCivilToDate(CivilDate civil);
CivilDate ConvertDateToCivil(int64_t date);
int GetDaysInMonth(int64_t year, int month);
// 0 is Sunday.
constexpr int GetWeekday(int64_t date) { return static_cast<int>(ModuloFloor(date + 6, 7)); }
constexpr int64_t GetMondayOfWeek(int64_t date) { return date - (GetWeekday(date) + 6) % 7; }
int GetDayOfYear(int64_t date);

struct IsoWeek {
  int64_t year;
  int week;
};
IsoWeek GetIsoWeek(int64_t date);

// These take and return finite timestamps.
constexpr int64_t GetDate(int64_t timestamp) { return DivideFloor(timestamp, kMicrosecondsPerDay); }
constexpr int64_t GetTimeOfDay(int64_t timestamp) {
  return ModuloFloor(timestamp, kMicrosecondsPerDay);
}
constexpr Int128 CombineDateAndTime(int64_t date, int64_t time) {
  return Int128{date} * kMicrosecondsPerDay + time;
}
// The result may lie up to a day outside the range of the timestamp type.
int64_t GetLocalTime(int64_t instant, const TimeZone& zone);
int64_t GetInstant(Int128 local_time, const TimeZone& zone);

// Casts. They keep infinities and check the range.
int64_t ConvertDateToTimestamp(int64_t date);
int64_t ConvertTimestampToDate(int64_t timestamp);
int64_t ConvertInstantToLocal(int64_t instant, const TimeZone& zone);
int64_t ConvertLocalToInstant(int64_t local_time, const TimeZone& zone);

// Rounds to `precision` fractional digits of a second. Keeps infinities, and all of them if -1.
int64_t RoundMicroseconds(int64_t microseconds, int32_t precision);

void AppendDate(int64_t date, std::string* output);
// Hours may exceed 24.
void AppendTime(uint64_t time, std::string* output);
// With a `zone`, prints the local time and its offset.
void AppendTimestamp(int64_t timestamp, const TimeZone* zone, std::string* output);
// The XML Schema format that JSON uses.
void AppendIsoTimestamp(int64_t timestamp, const TimeZone* zone, std::string* output);
// "+05", "+05:30" or "+05:30:15".
void AppendUtcOffset(int offset_seconds, bool always_with_minutes, std::string* output);

// Defined in datetime_input.cc. `type` is date, time, timestamp or timestamptz.
int64_t ParseDateTime(Oid type, std::string_view input, const EvaluationContext& context);

// Defined in time_zone.cc. Looks up an abbreviation, a zone name or a POSIX offset, as in
// AT TIME ZONE and timestamp input.
std::optional<TimeZone> FindZoneOrAbbreviation(std::string_view name, uint64_t zone_database_id);
// Throws 22023 if there is none.
TimeZone GetZoneOrAbbreviation(std::string_view name, uint64_t zone_database_id);

}  // namespace kintsugi::types
