#include "types/values/numeric_series.h"

#include <algorithm>
#include <cmath>

#include "common/work_meter.h"
#include "types/values/numeric_text.h"

namespace kintsugi::types {
namespace {

constexpr double kLog10OfTwo = 0.301029995663981;
// PostgreSQL stores groups of four decimal digits, aligned at the decimal point.
constexpr int kGroupDigits = 4;
constexpr int kGroupBase = 10000;
constexpr int kProductGuardGroups = 2;
constexpr size_t kWorkPerOperation = 10;

int CountGroups(int digit_count) { return (digit_count + kGroupDigits - 1) / kGroupDigits; }

// The decimal exponent of the leading group's last digit.
int GetGroupExponent(const Numeric& value) { return kGroupDigits * value.GetLeadingDigit().weight; }

// The magnitude of `value` in units of its last group.
mpz_class GetAlignedMagnitude(const Numeric& value) {
  return abs(value.Round(kGroupDigits * CountGroups(value.scale())).coefficient());
}

Numeric DivideToScale(const Numeric& dividend, const Numeric& divisor, int scale) {
  return Divide(dividend, divisor, scale, Rounding::kHalfAwayFromZero);
}

// Sums the products of two groups whose positions, counted from the last, add up to less than
// `group_count`.
mpz_class SumLowProducts(mpz_class left, mpz_class right, int group_count) {
  mpz_class sum;
  mpz_class unit = 1;
  for (mpz_class modulus = GetPowerOfTen(kGroupDigits * group_count); modulus > 1 && left != 0;
       modulus /= kGroupBase) {
    CheckWork(kWorkPerOperation * mpz_size(modulus.get_mpz_t()));
    right %= modulus;
    sum += left % kGroupBase * right * unit;
    left /= kGroupBase;
    unit *= kGroupBase;
  }
  return sum;
}

// log10 of the magnitude, from the first four groups.
double EstimateDecimalLogarithm(const Numeric& value) {
  int scale = 3 * kGroupDigits - GetGroupExponent(value);
  mpz_class groups = abs(value.Round(scale, Rounding::kTowardZero).coefficient()) /
                     GetPowerOfTen(std::max(-scale, 0));
  for (; groups % kGroupBase == 0; scale -= kGroupDigits) groups /= kGroupBase;
  return std::log10(groups.get_d()) - scale;
}

}  // namespace

Numeric MultiplyToScale(const Numeric& left, const Numeric& right, int scale) {
  const mpz_class left_groups = GetAlignedMagnitude(left);
  const mpz_class right_groups = GetAlignedMagnitude(right);
  mpz_class product = left_groups * right_groups;
  CheckWork(kWorkPerOperation * (1 + mpz_size(product.get_mpz_t())));
  const int group_count = CountGroups(left.scale()) + CountGroups(right.scale());
  const auto round_product = [&](const mpz_class& magnitude) {
    return Numeric(magnitude * left.sign() * right.sign(), kGroupDigits * group_count).Round(scale);
  };
  Numeric rounded = round_product(product);
  const int omitted_count = group_count - CountGroups(scale) - kProductGuardGroups;
  if (omitted_count <= 0) return rounded;
  // The omitted products take quadratic time, and seldom change the result.
  const mpz_class max_omitted = omitted_count * GetPowerOfTen(kGroupDigits * (omitted_count + 1));
  if (Compare(rounded, round_product(product - max_omitted)) == 0) return rounded;
  return round_product(product - SumLowProducts(left_groups, right_groups, omitted_count));
}

// exp(x) = exp(x / 2^n)^(2^n), where the Taylor series of x / 2^n converges quickly.
Numeric SumExponentialSeries(const Numeric& value, int scale) {
  constexpr double kMaxSeriesArgument = 0.01;
  const double estimate = value.Round(std::min(value.scale(), kMaxNumericScale)).ToDouble();
  int halving_count = 0;
  while (std::ldexp(std::fabs(estimate), -halving_count) > kMaxSeriesArgument) ++halving_count;
  const Numeric reduced =
      DivideToScale(value, Numeric(int64_t{1} << halving_count), value.scale() + halving_count);
  const int precision =
      kSeriesGuardDigits + std::max(0, 1 + static_cast<int>(estimate * kLog10OfE) + scale +
                                           static_cast<int>(halving_count * kLog10OfTwo));
  Numeric sum(1);
  Numeric term = reduced;
  for (int64_t degree = 2; !term.is_zero(); ++degree) {
    sum += term;
    term = DivideToScale(MultiplyToScale(term, reduced, precision - 1), Numeric(degree),
                         precision - 1);
  }
  for (int i = 0; i < halving_count; ++i) {
    sum = MultiplyToScale(sum, sum, std::max(0, precision - 2 * GetGroupExponent(sum)));
  }
  return sum.Round(scale);
}

// ln(x) = 2^(n + 1) * atanh((r - 1) / (r + 1)), where r is x after n square roots, and close to 1.
Numeric SumLogarithmSeries(const Numeric& value, int scale) {
  const Numeric one(1);
  Numeric root = value;
  int doubling_count = 1;
  for (; Compare((root - one).Abs(), Numeric(1, 1)) >= 0; ++doubling_count) {
    root = ComputeSquareRoot(root, scale + kSeriesGuardDigits - GetGroupExponent(root) / 2);
  }
  const int term_scale =
      scale + kSeriesGuardDigits + static_cast<int>(doubling_count * kLog10OfTwo);
  Numeric odd_power = DivideToScale(root - one, root + one, term_scale);
  const Numeric square = MultiplyToScale(odd_power, odd_power, term_scale);
  Numeric sum;
  Numeric term = odd_power;
  for (int64_t degree = 3; !term.is_zero(); degree += 2) {
    sum += term;
    odd_power = MultiplyToScale(odd_power, square, term_scale);
    term = DivideToScale(odd_power, Numeric(degree), term_scale);
  }
  return MultiplyToScale(sum, Numeric(int64_t{1} << doubling_count), scale);
}

Numeric RaiseBySquaring(const Numeric& base, int32_t exponent, int scale) {
  if (exponent == 2) return MultiplyToScale(base, base, scale);
  int64_t remaining_bits = std::abs(int64_t{exponent});
  const int precision = kSeriesGuardDigits + 1 + scale +
                        static_cast<int>(exponent * EstimateDecimalLogarithm(base)) +
                        static_cast<int>(std::log(remaining_bits));
  const auto multiply = [precision](const Numeric& left, const Numeric& right) {
    return MultiplyToScale(left, right,
                           std::clamp(precision - GetGroupExponent(left) - GetGroupExponent(right),
                                      0, left.scale() + right.scale()));
  };
  Numeric square = base;
  Numeric power = remaining_bits % 2 == 1 ? base : Numeric(1);
  for (remaining_bits /= 2; remaining_bits > 0; remaining_bits /= 2) {
    square = multiply(square, square);
    if (remaining_bits % 2 == 1) power = multiply(square, power);
  }
  return exponent < 0 ? DivideToScale(Numeric(1), power, scale) : power.Round(scale);
}

}  // namespace kintsugi::types
