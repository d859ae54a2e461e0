#pragma once

#include <cstdint>

#include "types/values/numeric.h"

// Exponentials, logarithms and powers in decimal arithmetic. PostgreSQL's results are not correctly
// rounded, so these round each intermediate result at the scale at which it does, and then have its
// last digit too. All arguments are finite, and the results do not overflow.
namespace kintsugi::types {

inline constexpr double kLog10OfE = 0.434294481903252;
// The digits that an intermediate result has beyond those that are needed of it.
inline constexpr int kSeriesGuardDigits = 8;

// Omits the products of base-10000 digits that are far below `scale`, and then rounds.
Numeric MultiplyToScale(const Numeric& left, const Numeric& right, int scale);

Numeric SumExponentialSeries(const Numeric& value, int scale);
// Requires value > 0.
Numeric SumLogarithmSeries(const Numeric& value, int scale);
// Requires base != 0 and exponent != 0.
Numeric RaiseBySquaring(const Numeric& base, int32_t exponent, int scale);

}  // namespace kintsugi::types
