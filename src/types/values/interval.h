#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/context.h"
#include "types/values/scalar.h"

namespace kintsugi::types {

inline constexpr int kDaysPerMonth = 30;

// Field bits of an interval's typmod, which is (fields << 16 | precision).
namespace interval_field {
inline constexpr int kMonth = 1 << 1;
inline constexpr int kYear = 1 << 2;
inline constexpr int kDay = 1 << 3;
inline constexpr int kHour = 1 << 10;
inline constexpr int kMinute = 1 << 11;
inline constexpr int kSecond = 1 << 12;
inline constexpr int kAll = 0x7FFF;
}  // namespace interval_field
inline constexpr int kFullIntervalPrecision = 0xFFFF;

constexpr int GetIntervalFields(int32_t typmod) {
  return typmod < 0 ? interval_field::kAll : typmod >> 16;
}

// Operations throw 22008 if a field overflows.
struct Interval {
  static Interval Make(Int128 months, Int128 days, Int128 microseconds);
  // Convert from and to the stored form (types/type.h).
  static Interval Decode(std::string_view stored);
  std::string Encode() const;

  // The length in microseconds by which intervals are compared: a month has 30 days of 24 hours.
  Int128 GetSpan() const;

  int32_t months = 0;
  int32_t days = 0;
  int64_t microseconds = 0;
};

Interval operator-(Interval interval);
Interval operator+(Interval left, Interval right);
Interval operator-(Interval left, Interval right);
Interval operator*(Interval interval, double factor);
Interval operator/(Interval interval, double divisor);

// Move whole days out of the time, whole months out of the days, or both, and unify the signs.
Interval JustifyHours(Interval interval);
Interval JustifyDays(Interval interval);
Interval JustifyInterval(Interval interval);

Interval ApplyIntervalTypmod(Interval interval, int32_t typmod);

// Adds months and days in the local time of `zone`; pass UTC for a timestamp without time zone.
int64_t AddInterval(int64_t timestamp, Interval interval, const TimeZone& zone);

// Defined in interval_output.cc.
void AppendInterval(Interval interval, IntervalStyle style, std::string* output);
// Defined in interval_input.cc. Applies `typmod`.
Interval ParseInterval(std::string_view input, int32_t typmod, IntervalStyle style);

}  // namespace kintsugi::types
