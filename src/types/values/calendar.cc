#include "types/values/calendar.h"

#include <array>
#include <cstdlib>
#include <cstring>

#include "types/values/text.h"

namespace kintsugi::types {
namespace {

// Days are counted in eras of 400 years that start on 1 March, so that a leap day ends a year.
constexpr int64_t kDaysPerEra = 146'097;
constexpr int64_t kFirstMarchDate = 60;

char* WriteTwoDigits(unsigned value, char* cursor) {
  static constexpr auto kPairs = [] {
    std::array<char, 200> pairs{};
    for (size_t i = 0; i < 100; ++i) {
      pairs[2 * i] = static_cast<char>('0' + i / 10);
      pairs[2 * i + 1] = static_cast<char>('0' + i % 10);
    }
    return pairs;
  }();
  std::memcpy(cursor, &kPairs[2 * value], 2);
  return cursor + 2;
}

// Returns whether the year is BC, whose suffix goes last.
bool AppendYearMonthDay(int64_t date, std::string* output) {
  const CivilDate civil = ConvertDateToCivil(date);
  const auto year = static_cast<uint64_t>(civil.year > 0 ? civil.year : 1 - civil.year);
  if (year >= 10'000) AppendInteger(static_cast<int64_t>(year / 10'000), output);
  char buffer[] = "yyyy-mm-dd";
  WriteTwoDigits(year / 100 % 100, buffer);
  WriteTwoDigits(year % 100, buffer + 2);
  WriteTwoDigits(civil.month, buffer + 5);
  WriteTwoDigits(civil.day, buffer + 8);
  output->append(buffer, sizeof(buffer) - 1);
  return civil.year <= 0;
}

void AppendAnyTimestamp(int64_t timestamp, const TimeZone* zone, bool is_iso, std::string* output) {
  if (!IsFiniteTimestamp(timestamp)) {
    output->append(timestamp < 0 ? "-infinity" : "infinity");
    return;
  }
  const int offset_seconds = zone == nullptr ? 0 : zone->GetOffsetAtInstant(timestamp);
  timestamp += offset_seconds * kMicrosecondsPerSecond;
  const bool is_bc = AppendYearMonthDay(GetDate(timestamp), output);
  output->push_back(is_iso ? 'T' : ' ');
  AppendTime(GetTimeOfDay(timestamp), output);
  if (zone != nullptr) AppendUtcOffset(offset_seconds, is_iso, output);
  if (is_bc) output->append(" BC");
}

}  // namespace

int64_t CheckDateRange(int64_t date) {
  if (!IsDateInRange(date)) ThrowFailure(sqlstate::kDatetimeFieldOverflow, "date out of range");
  return date;
}

int64_t CheckTimestampRange(Int128 timestamp) {
  if (!IsTimestampInRange(timestamp)) {
    ThrowFailure(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
  }
  return static_cast<int64_t>(timestamp);
}

int64_t ConvertCivilToDate(CivilDate civil) {
  const int64_t year = civil.year - 2000 - (civil.month <= 2 ? 1 : 0);
  const int64_t year_of_era = ModuloFloor(year, 400);
  const int day_of_year = (153 * ((civil.month + 9) % 12) + 2) / 5 + civil.day - 1;
  return DivideFloor(year, 400) * kDaysPerEra + year_of_era * 365 + year_of_era / 4 -
         year_of_era / 100 + day_of_year + kFirstMarchDate;
}

CivilDate ConvertDateToCivil(int64_t date) {
  const int64_t era = DivideFloor(date - kFirstMarchDate, kDaysPerEra);
  const auto day = static_cast<unsigned>(date - kFirstMarchDate - era * kDaysPerEra);
  const unsigned year = (day - day / 1460 + day / 36524 - day / 146096) / 365;
  const unsigned day_of_year = day - (365 * year + year / 4 - year / 100);
  const unsigned months_since_march = (5 * day_of_year + 2) / 153;
  const auto month = static_cast<int>((months_since_march + 2) % 12 + 1);
  return {2000 + era * 400 + year + (month <= 2 ? 1 : 0), month,
          static_cast<int>(day_of_year - (153 * months_since_march + 2) / 5 + 1)};
}

int GetDaysInMonth(int64_t year, int month) {
  constexpr int kDays[] = {31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  const bool has_leap_day = month == 2 && year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
  return has_leap_day ? 29 : kDays[month - 1];
}

int GetDayOfYear(int64_t date) {
  return static_cast<int>(date - ConvertCivilToDate({ConvertDateToCivil(date).year, 1, 1}) + 1);
}

IsoWeek GetIsoWeek(int64_t date) {
  const int64_t thursday = GetMondayOfWeek(date) + 3;
  return {ConvertDateToCivil(thursday).year, (GetDayOfYear(thursday) - 1) / 7 + 1};
}

int64_t GetLocalTime(int64_t instant, const TimeZone& zone) {
  return instant + zone.GetOffsetAtInstant(instant) * kMicrosecondsPerSecond;
}

int64_t GetInstant(Int128 local_time, const TimeZone& zone) {
  if (local_time < INT64_MIN || local_time > INT64_MAX) return CheckTimestampRange(local_time);
  const int offset_seconds = zone.GetOffsetAtLocalTime(static_cast<int64_t>(local_time));
  return CheckTimestampRange(local_time - offset_seconds * kMicrosecondsPerSecond);
}

int64_t ConvertDateToTimestamp(int64_t date) {
  if (!IsFiniteDate(date)) return date < 0 ? INT64_MIN : INT64_MAX;
  if (!IsTimestampInRange(CombineDateAndTime(date, 0))) {
    ThrowFailure(sqlstate::kDatetimeFieldOverflow, "date out of range for timestamp");
  }
  return date * kMicrosecondsPerDay;
}

int64_t ConvertTimestampToDate(int64_t timestamp) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp < 0 ? INT32_MIN : INT32_MAX;
  return GetDate(timestamp);
}

int64_t ConvertInstantToLocal(int64_t instant, const TimeZone& zone) {
  return IsFiniteTimestamp(instant) ? CheckTimestampRange(GetLocalTime(instant, zone)) : instant;
}

int64_t ConvertLocalToInstant(int64_t local_time, const TimeZone& zone) {
  return IsFiniteTimestamp(local_time) ? GetInstant(local_time, zone) : local_time;
}

int64_t RoundMicroseconds(int64_t microseconds, int32_t precision) {
  if (precision < 0 || precision >= 6 || !IsFiniteTimestamp(microseconds)) return microseconds;
  constexpr int64_t kUnits[] = {1'000'000, 100'000, 10'000, 1'000, 100, 10};
  const int64_t unit = kUnits[precision];
  const Int128 shifted = Int128{microseconds} + (microseconds < 0 ? -unit / 2 : unit / 2);
  return static_cast<int64_t>(shifted / unit * unit);
}

void AppendDate(int64_t date, std::string* output) {
  if (!IsFiniteDate(date)) {
    output->append(date < 0 ? "-infinity" : "infinity");
  } else if (AppendYearMonthDay(date, output)) {
    output->append(" BC");
  }
}

void AppendTime(uint64_t time, std::string* output) {
  const uint64_t seconds = time / kMicrosecondsPerSecond;
  const auto fraction = static_cast<unsigned>(time % kMicrosecondsPerSecond);
  const uint64_t hours = seconds / 3600;
  if (hours >= 100) AppendInteger(static_cast<int64_t>(hours / 100), output);
  char buffer[] = "hh:mm:ss.ffffff";
  WriteTwoDigits(hours % 100, buffer);
  WriteTwoDigits(seconds / 60 % 60, buffer + 3);
  char* end = WriteTwoDigits(seconds % 60, buffer + 6);
  if (fraction != 0) {
    end = WriteTwoDigits(fraction / 10'000, end + 1);
    end = WriteTwoDigits(fraction / 100 % 100, end);
    end = WriteTwoDigits(fraction % 100, end);
    while (end[-1] == '0') --end;
  }
  output->append(buffer, end - buffer);
}

void AppendTimestamp(int64_t timestamp, const TimeZone* zone, std::string* output) {
  AppendAnyTimestamp(timestamp, zone, false, output);
}

void AppendIsoTimestamp(int64_t timestamp, const TimeZone* zone, std::string* output) {
  AppendAnyTimestamp(timestamp, zone, true, output);
}

void AppendUtcOffset(int offset_seconds, bool always_with_minutes, std::string* output) {
  output->push_back(offset_seconds < 0 ? '-' : '+');
  const int seconds = std::abs(offset_seconds);
  AppendZeroPadded(seconds / 3600, 2, output);
  if (seconds % 3600 == 0 && !always_with_minutes) return;
  output->push_back(':');
  AppendZeroPadded(seconds / 60 % 60, 2, output);
  if (seconds % 60 == 0) return;
  output->push_back(':');
  AppendZeroPadded(seconds % 60, 2, output);
}

}  // namespace kintsugi::types
