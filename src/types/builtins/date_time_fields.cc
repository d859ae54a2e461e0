// extract, date_part and date_trunc.

#include <absl/strings/ascii.h>

#include "types/builtins/builtins.h"
#include "types/values/calendar.h"
#include "types/values/datetime_tokens.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using enum TimeUnit;

// The number `scaled` * 10^-scale. extract returns it exactly, and date_part as `approximation`.
struct Field {
  Field(int64_t value) : scaled(value), approximation(static_cast<double>(value)) {}
  Field(Int128 scaled_value, int decimal_scale, double approximate_value)
      : scaled(scaled_value), scale(decimal_scale), approximation(approximate_value) {}

  Int128 scaled;
  int scale = 0;
  double approximation;
};

// A unit argument, applied to a value of one type.
class UnitName {
 public:
  UnitName(ValueView name, Oid type) : name_(name.bytes()), type_(type) {
    absl::AsciiStrToLower(&name_);
  }

  // Throws 22023 unless the name is a unit no later than `last_unit`.
  TimeUnit Resolve(TimeUnit last_unit) const {
    const std::optional<TimeUnit> unit = FindTimeUnit(name_);
    if (!unit || *unit > last_unit) FailUnrecognized();
    return *unit;
  }

  [[noreturn]] void FailUnrecognized() const {
    Fail(sqlstate::kInvalidParameterValue, "unit \"{}\" not recognized for type {}", name_,
         FormatType(type_));
  }
  [[noreturn]] void FailInapplicable() const {
    Fail(sqlstate::kFeatureNotSupported, "unit \"{}\" not supported for type {}", name_,
         FormatType(type_));
  }

 private:
  std::string name_;
  Oid type_;
};

// There is no year 0, century 0 or millennium 0.
int64_t CountPeriods(int64_t year, int64_t period_years) {
  const int64_t count = DivideFloor(year - 1, period_years);
  return count >= 0 ? count + 1 : count;
}

Field MakeSeconds(int64_t microseconds) {
  return {microseconds, 6, static_cast<double>(microseconds) / 1e6};
}

Field GetTimeField(TimeUnit unit, int64_t time, const UnitName& name) {
  const int64_t microseconds = time % kMicrosecondsPerMinute;
  const int64_t seconds = microseconds / kMicrosecondsPerSecond;
  const auto whole = static_cast<double>(seconds);
  const auto fraction = static_cast<double>(microseconds % kMicrosecondsPerSecond);
  switch (unit) {
    case kMicrosecond:
      return microseconds;
    case kMillisecond:
      return {microseconds, 3, whole * 1000 + fraction / 1000};
    case kSecond:
      return {microseconds, 6, whole + fraction / 1e6};
    case kMinute:
      return time / kMicrosecondsPerMinute % 60;
    case kHour:
      return time / kMicrosecondsPerHour;
    default:
      name.FailInapplicable();
  }
}

Field GetDateField(TimeUnit unit, int64_t date, const UnitName& name) {
  const CivilDate civil = ConvertDateToCivil(date);
  switch (unit) {
    case kDay:
      return civil.day;
    case kWeek:
      return GetIsoWeek(date).week;
    case kMonth:
      return civil.month;
    case kQuarter:
      return (civil.month + 2) / 3;
    case kYear:
      return CountPeriods(civil.year, 1);
    case kDecade:
      return DivideFloor(civil.year, 10);
    case kCentury:
      return CountPeriods(civil.year, 100);
    case kMillennium:
      return CountPeriods(civil.year, 1000);
    case kEpoch:
      return (date - kUnixEpochDate) * kSecondsPerDay;
    case kDayOfWeek:
      return GetWeekday(date);
    case kIsoDayOfWeek:
      return date - GetMondayOfWeek(date) + 1;
    case kDayOfYear:
      return GetDayOfYear(date);
    case kIsoYear:
      return CountPeriods(GetIsoWeek(date).year, 1);
    case kJulianDay:
      return date + kEpochJulianDay;
    default:
      name.FailInapplicable();
  }
}

Field GetIntervalField(TimeUnit unit, Interval interval, const UnitName& name) {
  const int64_t years = interval.months / 12;
  const int64_t months = interval.months % 12;
  switch (unit) {
    case kDay:
      return interval.days;
    case kMonth:
      return months;
    case kQuarter:
      return months / 3 + 1;
    case kYear:
      return years;
    case kDecade:
      return years / 10;
    case kCentury:
      return years / 100;
    case kMillennium:
      return years / 1000;
    case kEpoch: {
      constexpr int64_t kSecondsPerYear = 31'557'600;  // 365.25 days.
      const int64_t parts[] = {years * kSecondsPerYear, months * kDaysPerMonth * kSecondsPerDay,
                               interval.days * kSecondsPerDay};
      Field field = MakeSeconds(interval.microseconds);
      for (int64_t seconds : parts) {
        field.scaled += Int128{seconds} * kMicrosecondsPerSecond;
        field.approximation += static_cast<double>(seconds);
      }
      return field;
    }
    default:
      return GetTimeField(unit, interval.microseconds, name);
  }
}

Value EncodeField(const Field& field, Oid result_type) {
  return result_type == kFloat8 ? EncodeResult(field.approximation)
                                : EncodeResult(Numeric::FromInt128(field.scaled, field.scale));
}

// Fields that grow with time are infinite; cyclic ones are NULL.
Value EncodeInfiniteField(TimeUnit unit, int64_t value, Oid result_type) {
  if ((unit < kYear || unit > kMillennium) && unit != kEpoch && unit < kIsoYear) return {};
  const int sign = value < 0 ? -1 : 1;
  return result_type == kFloat8 ? EncodeResult(sign * HUGE_VAL)
                                : EncodeResult(Numeric::Infinity(sign));
}

Value GetFractionalJulianDay(int64_t timestamp, Oid result_type) {
  const int64_t day = GetDate(timestamp) + kEpochJulianDay;
  const int64_t time = GetTimeOfDay(timestamp);
  if (result_type == kNumeric) {
    return EncodeResult(Numeric(day) + Numeric(time) / Numeric(kMicrosecondsPerDay));
  }
  const int64_t seconds = time / kMicrosecondsPerSecond;
  const double fraction = static_cast<double>(time % kMicrosecondsPerSecond) / 1e6;
  return EncodeResult(static_cast<double>(day) +
                      (static_cast<double>(seconds) + fraction) / kSecondsPerDay);
}

// `zone` is null for a timestamp without time zone.
Value ExtractFromTimestamp(const UnitName& name, int64_t timestamp, const TimeZone* zone,
                           Oid result_type) {
  const TimeUnit unit = name.Resolve(kJulianDay);
  if (!IsFiniteTimestamp(timestamp)) return EncodeInfiniteField(unit, timestamp, result_type);
  if (unit == kEpoch) {
    const Int128 since_1970 = Int128{timestamp} + kEpochUnixMicroseconds;
    return EncodeField({since_1970, 6, static_cast<double>(since_1970) / 1e6}, result_type);
  }
  if (zone != nullptr) {
    const int offset = zone->GetOffsetAtInstant(timestamp);
    if (unit == kTimeZone) return EncodeField(offset, result_type);
    if (unit == kTimeZoneHour) return EncodeField(offset / 3600, result_type);
    if (unit == kTimeZoneMinute) return EncodeField(offset / 60 % 60, result_type);
    timestamp += offset * kMicrosecondsPerSecond;
  }
  if (unit == kJulianDay) return GetFractionalJulianDay(timestamp, result_type);
  return EncodeField(unit <= kHour ? GetTimeField(unit, GetTimeOfDay(timestamp), name)
                                   : GetDateField(unit, GetDate(timestamp), name),
                     result_type);
}

Value Extract(const Call& call, Oid type, Oid result_type) {
  const UnitName name(call[0], type);
  const int64_t value = call[1].integer();
  if (type == kTimestamp || type == kTimestamptz) {
    return ExtractFromTimestamp(name, value, type == kTimestamp ? nullptr : &call.time_zone(),
                                result_type);
  }
  if (type == kDate && result_type == kFloat8) {
    return ExtractFromTimestamp(name, ConvertDateToTimestamp(value), nullptr, result_type);
  }
  const TimeUnit unit = name.Resolve(kJulianDay);
  if (type == kInterval) {
    return EncodeField(GetIntervalField(unit, Interval::Decode(call[1].bytes()), name),
                       result_type);
  }
  if (type == kTime) {
    return EncodeField(unit == kEpoch ? MakeSeconds(value) : GetTimeField(unit, value, name),
                       result_type);
  }
  const Field field = GetDateField(unit, value, name);
  return IsFiniteDate(value) ? EncodeField(field, result_type)
                             : EncodeInfiniteField(unit, value, result_type);
}

// Requires unit <= kHour. Rounds toward zero.
int64_t TruncateTime(TimeUnit unit, int64_t time) {
  constexpr int64_t kLengths[] = {1, 1000, kMicrosecondsPerSecond, kMicrosecondsPerMinute,
                                  kMicrosecondsPerHour};
  return time - time % kLengths[static_cast<int>(unit)];
}

// Requires kMonth <= unit <= kMillennium.
int64_t GetLengthInMonths(TimeUnit unit) {
  constexpr int64_t kLengths[] = {1, 3, 12, 120, 1200, 12000};
  return kLengths[static_cast<int>(unit) - static_cast<int>(kMonth)];
}

int64_t TruncateDate(TimeUnit unit, int64_t date) {
  if (unit == kDay) return date;
  if (unit == kWeek) return GetMondayOfWeek(date);
  const CivilDate civil = ConvertDateToCivil(date);
  // Centuries and millennia start in a year that ends with 1.
  const int64_t first_month = unit >= kCentury ? 12 : 0;
  int64_t month = civil.year * 12 + civil.month - 1;
  month -= ModuloFloor(month - first_month, GetLengthInMonths(unit));
  return ConvertCivilToDate(
      {DivideFloor(month, 12), static_cast<int>(ModuloFloor(month, 12)) + 1, 1});
}

TimeUnit ResolveTruncationUnit(const UnitName& name) {
  const TimeUnit unit = name.Resolve(kTimeZoneMinute);
  if (unit > kMillennium) name.FailInapplicable();
  return unit;
}

int64_t TruncateTimestamp(const UnitName& name, int64_t timestamp, const TimeZone& zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  const TimeUnit unit = ResolveTruncationUnit(name);
  const int64_t local_time = GetLocalTime(timestamp, zone);
  const int64_t time = GetTimeOfDay(local_time);
  if (unit <= kHour) return CheckTimestampRange(timestamp - (time - TruncateTime(unit, time)));
  return GetInstant(CombineDateAndTime(TruncateDate(unit, GetDate(local_time)), 0), zone);
}

Interval TruncateInterval(ValueView unit_name, Interval interval) {
  const UnitName name(unit_name, kInterval);
  const TimeUnit unit = ResolveTruncationUnit(name);
  if (unit == kWeek) name.FailInapplicable();
  interval.microseconds = unit <= kHour ? TruncateTime(unit, interval.microseconds) : 0;
  if (unit <= kDay) return interval;
  return Interval::Make(interval.months - interval.months % GetLengthInMonths(unit), 0, 0);
}

}  // namespace

void RegisterDateTimeFields(Registry& registry) {
  for (Oid type : {kDate, kTime, kTimestamp, kTimestamptz, kInterval}) {
    for (Oid result_type : {kNumeric, kFloat8}) {
      Entry& entry = registry.Add(
          result_type == kNumeric ? "extract" : "date_part", {kText, type}, result_type,
          [type, result_type](const Call& call) { return Extract(call, type, result_type); });
      if (type == kTimestamptz) entry.SetStable();
    }
  }
  registry.Add("date_trunc", {kText, kInterval}, kInterval, TruncateInterval);
  registry.Add("date_trunc", {kText, kTimestamp}, kTimestamp, [](ValueView unit, int64_t value) {
    return TruncateTimestamp({unit, kTimestamp}, value, TimeZone());
  });
  registry
      .Add("date_trunc", {kText, kTimestamptz}, kTimestamptz,
           [](const Call& call, ValueView unit, int64_t value) {
             return TruncateTimestamp({unit, kTimestamptz}, value, call.time_zone());
           })
      .SetStable();
  registry
      .Add("date_trunc", {kText, kTimestamptz, kText}, kTimestamptz,
           [](const Call& call, ValueView unit, int64_t value, std::string_view zone) {
             if (!IsFiniteTimestamp(value)) return value;
             return TruncateTimestamp({unit, kTimestamptz}, value,
                                      GetZoneOrAbbreviation(zone, call.context->zone_database_id));
           })
      .SetStable();
}

}  // namespace kintsugi::types
