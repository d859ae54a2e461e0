// Date and time arithmetic, constructors, time zones and the current time.

#include <cmath>

#include "types/builtins/builtins.h"
#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;

[[noreturn]] void FailOverflow(std::string message) {
  ThrowFailure(sqlstate::kDatetimeFieldOverflow, std::move(message));
}

// Timestamps without time zone are computed in UTC.
template <Oid kType>
const TimeZone& SelectZone(const Call& call) {
  static const TimeZone utc;
  return kType == kTimestamptz ? call.time_zone() : utc;
}

int64_t GetLocalNow(const Call& call) {
  return GetLocalTime(call.context->transaction_timestamp, call.time_zone());
}

int64_t AddDays(int64_t date, int64_t days) {
  return IsFiniteDate(date) ? CheckDateRange(date + days) : date;
}

int64_t AddIntervalToDate(int64_t date, Interval interval) {
  return AddInterval(ConvertDateToTimestamp(date), interval, TimeZone());
}

int64_t AddTimeToDate(int64_t date, int64_t time) { return AddIntervalToDate(date, {0, 0, time}); }

int64_t AddIntervalToTime(int64_t time, Interval interval) {
  return GetTimeOfDay(time + interval.microseconds % kMicrosecondsPerDay);
}

Interval SubtractTimestamps(int64_t left, int64_t right) {
  if (!IsFiniteTimestamp(left) || !IsFiniteTimestamp(right)) {
    FailOverflow("cannot subtract infinite timestamps");
  }
  return JustifyHours(Interval::Make(0, 0, Int128{left} - right));
}

// Subtracts field by field, and borrows days from the month of the earlier timestamp.
Interval ComputeAge(int64_t left, int64_t right, const TimeZone& zone) {
  if (!IsFiniteTimestamp(left) || !IsFiniteTimestamp(right)) FailUnsupported("the age of infinity");
  if (left < right) return -ComputeAge(right, left, zone);
  const int64_t later = GetLocalTime(left, zone);
  const int64_t earlier = GetLocalTime(right, zone);
  const CivilDate to = ConvertDateToCivil(GetDate(later));
  const CivilDate from = ConvertDateToCivil(GetDate(earlier));
  const int64_t time = GetTimeOfDay(later) - GetTimeOfDay(earlier);
  int64_t days = to.day - from.day + GetDate(time);
  int64_t months = (to.year - from.year) * 12 + to.month - from.month;
  for (; days < 0; --months) days += GetDaysInMonth(from.year, from.month);
  return Interval::Make(months, days, GetTimeOfDay(time));
}

int64_t MakeDate(int64_t year, int month, int day) {
  const int64_t civil_year = year < 0 ? year + 1 : year;
  if (year == 0 || month < 1 || month > 12 || day < 1 || day > GetDaysInMonth(civil_year, month)) {
    FailOverflow(fmt::format("date field value out of range: {}-{:02}-{:02}", year, month, day));
  }
  return CheckDateRange(ConvertCivilToDate({civil_year, month, day}));
}

int64_t MakeTime(int64_t hour, int64_t minute, double second) {
  const double microseconds = std::rint(second * kMicrosecondsPerSecond);
  if (hour >= 0 && hour <= 24 && minute >= 0 && minute < 60 && microseconds >= 0 &&
      microseconds <= kMicrosecondsPerMinute) {
    const int64_t time =
        (hour * 60 + minute) * kMicrosecondsPerMinute + static_cast<int64_t>(microseconds);
    if (time <= kMicrosecondsPerDay) return time;
  }
  FailOverflow(fmt::format("time field value out of range: {}:{:02}:{:02g}", hour, minute, second));
}

int64_t MakeTimestamp(int64_t year, int month, int day, int hour, int minute, double second) {
  const int64_t date = MakeDate(year, month, day);
  return CheckTimestampRange(CombineDateAndTime(date, MakeTime(hour, minute, second)));
}

int64_t MakeTimestampWithZone(const Call& call, int64_t year, int month, int day, int hour,
                              int minute, double second) {
  const int64_t local_time = MakeTimestamp(year, month, day, hour, minute, second);
  if (call.size() == 6) return GetInstant(local_time, call.time_zone());
  const std::string_view zone = call[6].bytes();
  if (!zone.empty() && !IsAsciiLetter(zone[0])) {
    FailUnsupported("a numeric time zone in make_timestamptz");
  }
  return GetInstant(local_time, GetZoneOrAbbreviation(zone, call.context->zone_database_id));
}

// Years, months, weeks, days, hours, minutes and seconds; trailing ones may be omitted.
Interval MakeInterval(const Call& call) {
  const auto get_field = [&](size_t i) { return Int128{i < call.size() ? call[i].integer() : 0}; };
  const double fraction = call.size() == 7 ? std::rint(DecodeFloat(call[6]) * 1e6) : 0;
  if (call.size() == 7 && !std::isfinite(DecodeFloat(call[6])))
    FailOverflow("interval out of range");
  const Int128 months = get_field(0) * 12 + get_field(1);
  const Int128 days = get_field(2) * 7 + get_field(3);
  // PostgreSQL 15 wraps around in these cases.
  if (std::fabs(fraction) >= 0x1p60 || static_cast<int32_t>(months) != months ||
      static_cast<int32_t>(days) != days) {
    FailUnsupported("make_interval with a field that overflows");
  }
  return Interval::Make(
      months, days,
      (get_field(4) * 60 + get_field(5)) * kMicrosecondsPerMinute + static_cast<int64_t>(fraction));
}

int64_t ConvertUnixSeconds(double seconds) {
  if (std::isinf(seconds)) return seconds < 0 ? INT64_MIN : INT64_MAX;
  const double microseconds = std::rint((seconds + kUnixEpochDate * kSecondsPerDay) * 1e6);
  return CheckTimestampRange(std::fabs(microseconds) < 0x1p63 ? static_cast<int64_t>(microseconds)
                                                              : INT64_MAX);
}

TimeZone ConvertIntervalToZone(Interval offset) {
  if (offset.months != 0 || offset.days != 0) {
    ThrowFailure(sqlstate::kInvalidParameterValue,
                 "interval time zone must not include months or days");
  }
  return TimeZone(static_cast<int>(offset.microseconds / kMicrosecondsPerSecond));
}

int64_t FindBin(Interval stride, int64_t timestamp, int64_t origin) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  if (!IsFiniteTimestamp(origin)) FailOverflow("origin out of range");
  if (stride.months != 0) {
    ThrowFailure(sqlstate::kFeatureNotSupported,
                 "timestamps cannot be binned into intervals containing months or years");
  }
  const int64_t width = Interval::Make(0, 0, stride.GetSpan()).microseconds;
  if (width <= 0) FailOverflow("stride must be greater than zero");
  const int64_t distance = Interval::Make(0, 0, Int128{timestamp} - origin).microseconds;
  return CheckTimestampRange(Int128{timestamp} - ModuloFloor(distance, width));
}

template <Oid kType>
RowGenerator GenerateTimestampSeries(const Call& call) {
  const Interval step = Interval::Decode(call[2].bytes());
  const int direction = CompareThreeWay<Int128>(step.GetSpan(), 0);
  if (direction == 0) ThrowFailure(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  return [next = call[0].integer(), last = call[1].integer(), step, direction,
          zone = SelectZone<kType>(call)](std::vector<Value>* row) mutable {
    if (direction * CompareThreeWay(next, last) > 0) return false;
    row->assign(1, Value::Integer(next));
    next = AddInterval(next, step, zone);
    return true;
  };
}

template <Oid kType>
void AddTimestampFunctions(Registry& registry) {
  const auto set_volatility = [](Entry& entry) {
    if (kType == kTimestamptz) entry.SetStable();
  };
  set_volatility(registry.Add("+", {kType, kInterval}, kType,
                              [](const Call& call, int64_t timestamp, Interval interval) {
                                return AddInterval(timestamp, interval, SelectZone<kType>(call));
                              }));
  set_volatility(registry.Add("+", {kInterval, kType}, kType,
                              [](const Call& call, Interval interval, int64_t timestamp) {
                                return AddInterval(timestamp, interval, SelectZone<kType>(call));
                              }));
  set_volatility(registry.Add("-", {kType, kInterval}, kType,
                              [](const Call& call, int64_t timestamp, Interval interval) {
                                return AddInterval(timestamp, -interval, SelectZone<kType>(call));
                              }));
  set_volatility(registry.Add("age", {kType, kType}, kInterval,
                              [](const Call& call, int64_t left, int64_t right) {
                                return ComputeAge(left, right, SelectZone<kType>(call));
                              }));
  set_volatility(registry.AddSetFunction("generate_series", {kType, kType, kInterval}, kType,
                                         GenerateTimestampSeries<kType>));
  registry
      .Add("age", {kType}, kInterval,
           [](const Call& call, int64_t timestamp) {
             const TimeZone& zone = SelectZone<kType>(call);
             const Int128 midnight = CombineDateAndTime(GetDate(GetLocalNow(call)), 0);
             return ComputeAge(GetInstant(midnight, zone), timestamp, zone);
           })
      .SetStable();
  registry.Add("-", {kType, kType}, kInterval, SubtractTimestamps);
  registry.Add("isfinite", {kType}, kBool, IsFiniteTimestamp);
  registry.Add("date_bin", {kInterval, kType, kType}, kType, FindBin);

  constexpr Oid kOtherType = kType == kTimestamp ? kTimestamptz : kTimestamp;
  static constexpr auto kConvert =
      kType == kTimestamp ? ConvertLocalToInstant : ConvertInstantToLocal;
  registry.Add("timezone", {kText, kType}, kOtherType,
               [](const Call& call, std::string_view zone, int64_t value) {
                 return IsFiniteTimestamp(value)
                            ? kConvert(value,
                                       GetZoneOrAbbreviation(zone, call.context->zone_database_id))
                            : value;
               });
  registry.Add("timezone", {kInterval, kType}, kOtherType, [](Interval offset, int64_t value) {
    return IsFiniteTimestamp(value) ? kConvert(value, ConvertIntervalToZone(offset)) : value;
  });
}

void AddDateAndTimeOperators(Registry& registry) {
  registry.Add("+", {kDate, kInt4}, kDate, AddDays);
  registry.Add("+", {kInt4, kDate}, kDate,
               [](int64_t days, int64_t date) { return AddDays(date, days); });
  registry.Add("-", {kDate, kInt4}, kDate,
               [](int64_t date, int64_t days) { return AddDays(date, -days); });
  registry.Add("-", {kDate, kDate}, kInt4, [](int64_t left, int64_t right) {
    if (!IsFiniteDate(left) || !IsFiniteDate(right)) FailOverflow("cannot subtract infinite dates");
    return left - right;
  });
  registry.Add("+", {kDate, kInterval}, kTimestamp, AddIntervalToDate);
  registry.Add("+", {kInterval, kDate}, kTimestamp,
               [](Interval interval, int64_t date) { return AddIntervalToDate(date, interval); });
  registry.Add("-", {kDate, kInterval}, kTimestamp,
               [](int64_t date, Interval interval) { return AddIntervalToDate(date, -interval); });
  registry.Add("+", {kDate, kTime}, kTimestamp, AddTimeToDate);
  registry.Add("+", {kTime, kDate}, kTimestamp,
               [](int64_t time, int64_t date) { return AddTimeToDate(date, time); });
  registry.Add("+", {kTime, kInterval}, kTime, AddIntervalToTime);
  registry.Add("+", {kInterval, kTime}, kTime,
               [](Interval interval, int64_t time) { return AddIntervalToTime(time, interval); });
  registry.Add("-", {kTime, kInterval}, kTime, [](int64_t time, Interval interval) {
    return GetTimeOfDay(time - interval.microseconds % kMicrosecondsPerDay);
  });
  registry.Add("-", {kTime, kTime}, kInterval, [](int64_t left, int64_t right) {
    return Interval{0, 0, left - right};
  });
  registry.Add("isfinite", {kDate}, kBool, IsFiniteDate);
  // These return a time with time zone.
  registry.Declare("timezone", {kText, kTime}, kTime);
  registry.Declare("timezone", {kInterval, kTime}, kTime);
}

void AddIntervalFunctions(Registry& registry) {
  registry.Add("-", {kInterval}, kInterval, [](Interval a) { return -a; });
  registry.Add("+", {kInterval, kInterval}, kInterval,
               [](Interval a, Interval b) { return a + b; });
  registry.Add("-", {kInterval, kInterval}, kInterval,
               [](Interval a, Interval b) { return a - b; });
  registry.Add("*", {kInterval, kFloat8}, kInterval, [](Interval a, double b) { return a * b; });
  registry.Add("*", {kFloat8, kInterval}, kInterval, [](double a, Interval b) { return b * a; });
  registry.Add("/", {kInterval, kFloat8}, kInterval, [](Interval a, double b) { return a / b; });
  registry.Add("justify_hours", {kInterval}, kInterval, JustifyHours);
  registry.Add("justify_days", {kInterval}, kInterval, JustifyDays);
  registry.Add("justify_interval", {kInterval}, kInterval, JustifyInterval);
  registry.Add("isfinite", {kInterval}, kBool, [] { return true; });
  constexpr Oid kN = kInt4;
  for (Registry::Parameters parameters :
       std::initializer_list<Registry::Parameters>{{},
                                                   {kN},
                                                   {kN, kN},
                                                   {kN, kN, kN},
                                                   {kN, kN, kN, kN},
                                                   {kN, kN, kN, kN, kN},
                                                   {kN, kN, kN, kN, kN, kN},
                                                   {kN, kN, kN, kN, kN, kN, kFloat8}}) {
    registry.Add("make_interval", parameters, kInterval, MakeInterval);
  }
}

void AddCurrentTimeFunctions(Registry& registry) {
  const auto add = [&](std::string_view name, Oid type, int64_t (*function)(const Call&)) {
    registry.Add(name, {}, type, function).SetStable();
  };
  for (const char* name : {"now", "transaction_timestamp", "current_timestamp"}) {
    add(name, kTimestamptz, [](const Call& call) { return call.context->transaction_timestamp; });
  }
  add("statement_timestamp", kTimestamptz,
      [](const Call& call) { return call.context->statement_timestamp; });
  // Both placements must compute the same value, so this is the time at which the coordinator sent
  // the step. Where the value can vary between rows, the coordinator evaluates the call instead.
  registry
      .Add("clock_timestamp", {}, kTimestamptz,
           [](const Call& call) {
             return CheckTimestampRange(Int128{call.context->statement_timestamp} +
                                        call.context->clock_offset_us);
           })
      .SetVolatile();
  add("localtimestamp", kTimestamp, GetLocalNow);
  add("localtime", kTime, [](const Call& call) { return GetTimeOfDay(GetLocalNow(call)); });
  add("current_date", kDate, [](const Call& call) { return GetDate(GetLocalNow(call)); });
}

}  // namespace

void RegisterDateTimeFunctions(Registry& registry) {
  AddTimestampFunctions<kTimestamp>(registry);
  AddTimestampFunctions<kTimestamptz>(registry);
  AddDateAndTimeOperators(registry);
  AddIntervalFunctions(registry);
  AddCurrentTimeFunctions(registry);
  registry.Declare("age", {kXid}, kInt4);
  registry.Add("make_date", {kInt4, kInt4, kInt4}, kDate, MakeDate);
  registry.Add("make_time", {kInt4, kInt4, kFloat8}, kTime, MakeTime);
  registry.Add("make_timestamp", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kTimestamp,
               MakeTimestamp);
  registry
      .Add("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}, kTimestamptz,
           MakeTimestampWithZone)
      .SetStable();
  registry
      .Add("make_timestamptz", {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8, kText}, kTimestamptz,
           MakeTimestampWithZone)
      .SetStable();
  registry.Add("to_timestamp", {kFloat8}, kTimestamptz, ConvertUnixSeconds);
}

}  // namespace kintsugi::types
