#include "types/values/interval.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "types/values/calendar.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

[[noreturn]] void FailIntervalRange() {
  ThrowFailure(sqlstate::kDatetimeFieldOverflow, "interval out of range");
}

Int128 TruncateField(double value) {
  if (!(value >= -0x1p63 && value < 0x1p63)) FailIntervalRange();
  return static_cast<int64_t>(value);
}

double RoundToMicroseconds(double value) { return std::rint(value * 1e6) / 1e6; }

// Takes each field already scaled, and carries fractions of months and days downward.
Interval CarryFractions(double months, double days, double microseconds) {
  const Interval whole = Interval::Make(TruncateField(months), TruncateField(days), 0);
  const double month_days = RoundToMicroseconds((months - whole.months) * kDaysPerMonth);
  double seconds = RoundToMicroseconds((days - whole.days + month_days - std::trunc(month_days)) *
                                       kSecondsPerDay);
  const double carried_days = std::trunc(seconds / kSecondsPerDay);
  seconds -= carried_days * kSecondsPerDay;
  return Interval::Make(whole.months,
                        whole.days + TruncateField(carried_days) + TruncateField(month_days),
                        TruncateField(std::rint(microseconds + seconds * 1e6)));
}

// Moves one unit from `*larger` to `*smaller` if `sign` opposes that of `*larger`.
void BorrowUnit(int64_t sign, int64_t unit, int64_t* larger, int64_t* smaller) {
  if ((*larger > 0 && sign < 0) || (*larger < 0 && sign > 0)) {
    const int direction = *larger > 0 ? 1 : -1;
    *larger -= direction;
    *smaller += direction * unit;
  }
}

void CarryUnits(int64_t unit, int64_t* larger, int64_t* smaller) {
  *larger += *smaller / unit;
  *smaller %= unit;
}

int64_t AddMonths(int64_t date, int32_t months) {
  CivilDate civil = ConvertDateToCivil(date);
  const int64_t month_index = civil.year * 12 + civil.month - 1 + months;
  civil.year = DivideFloor(month_index, 12);
  civil.month = static_cast<int>(ModuloFloor(month_index, 12)) + 1;
  civil.day = std::min(civil.day, GetDaysInMonth(civil.year, civil.month));
  return ConvertCivilToDate(civil);
}

}  // namespace

Interval Interval::Make(Int128 months, Int128 days, Int128 microseconds) {
  const Interval result{static_cast<int32_t>(months), static_cast<int32_t>(days),
                        static_cast<int64_t>(microseconds)};
  if (result.months != months || result.days != days || result.microseconds != microseconds) {
    FailIntervalRange();
  }
  return result;
}

Interval Interval::Decode(std::string_view stored) {
  const auto take_field = [&](auto* field) {
    const char* end = std::from_chars(stored.begin(), stored.end(), *field).ptr;
    stored.remove_prefix(std::min<size_t>(end - stored.begin() + 1, stored.size()));
  };
  Interval interval;
  take_field(&interval.months);
  take_field(&interval.days);
  take_field(&interval.microseconds);
  return interval;
}

std::string Interval::Encode() const { return fmt::format("{} {} {}", months, days, microseconds); }

Int128 Interval::GetSpan() const {
  return CombineDateAndTime(int64_t{months} * kDaysPerMonth + days, microseconds);
}

Interval operator-(Interval interval) { return Interval() - interval; }

Interval operator+(Interval left, Interval right) {
  return Interval::Make(Int128{left.months} + right.months, Int128{left.days} + right.days,
                        Int128{left.microseconds} + right.microseconds);
}

Interval operator-(Interval left, Interval right) {
  return Interval::Make(Int128{left.months} - right.months, Int128{left.days} - right.days,
                        Int128{left.microseconds} - right.microseconds);
}

Interval operator*(Interval interval, double factor) {
  return CarryFractions(interval.months * factor, interval.days * factor,
                        static_cast<double>(interval.microseconds) * factor);
}

Interval operator/(Interval interval, double divisor) {
  if (divisor == 0) FailDivisionByZero();
  return CarryFractions(interval.months / divisor, interval.days / divisor,
                        static_cast<double>(interval.microseconds) / divisor);
}

Interval JustifyHours(Interval interval) {
  int64_t days = interval.days;
  int64_t time = interval.microseconds;
  CarryUnits(kMicrosecondsPerDay, &days, &time);
  BorrowUnit(time, kMicrosecondsPerDay, &days, &time);
  return Interval::Make(interval.months, days, time);
}

Interval JustifyDays(Interval interval) {
  int64_t months = interval.months;
  int64_t days = interval.days;
  CarryUnits(kDaysPerMonth, &months, &days);
  BorrowUnit(days, kDaysPerMonth, &months, &days);
  return Interval::Make(months, days, interval.microseconds);
}

Interval JustifyInterval(Interval interval) {
  int64_t months = interval.months;
  int64_t days = interval.days;
  int64_t time = interval.microseconds;
  CarryUnits(kMicrosecondsPerDay, &days, &time);
  CarryUnits(kDaysPerMonth, &months, &days);
  BorrowUnit(days != 0 ? days : time, kDaysPerMonth, &months, &days);
  BorrowUnit(time, kMicrosecondsPerDay, &days, &time);
  return Interval::Make(months, days, time);
}

Interval ApplyIntervalTypmod(Interval interval, int32_t typmod) {
  if (typmod < 0) return interval;
  const int fields = GetIntervalFields(typmod);
  if ((fields & interval_field::kSecond) != 0) {
    interval.microseconds = RoundMicroseconds(interval.microseconds, typmod & 0xFFFF);
  } else if ((fields & interval_field::kMinute) != 0) {
    interval.microseconds -= interval.microseconds % kMicrosecondsPerMinute;
  } else if ((fields & interval_field::kHour) != 0) {
    interval.microseconds -= interval.microseconds % kMicrosecondsPerHour;
  } else {
    interval.microseconds = 0;
    if ((fields & interval_field::kDay) == 0) interval.days = 0;
    if (fields == interval_field::kYear) interval.months -= interval.months % 12;
  }
  return interval;
}

int64_t AddInterval(int64_t timestamp, Interval interval, const TimeZone& zone) {
  if (!IsFiniteTimestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    const int64_t local = GetLocalTime(timestamp, zone);
    timestamp = GetInstant(
        CombineDateAndTime(AddMonths(GetDate(local), interval.months), GetTimeOfDay(local)), zone);
  }
  if (interval.days != 0) {
    timestamp = GetInstant(CombineDateAndTime(interval.days, GetLocalTime(timestamp, zone)), zone);
  }
  return CheckTimestampRange(Int128{timestamp} + interval.microseconds);
}

}  // namespace kintsugi::types
