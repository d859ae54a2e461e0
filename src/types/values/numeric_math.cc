// Square roots, exponentials, logarithms and powers of numeric values. Each result has the scale
// that PostgreSQL selects.

#include <mpfr.h>

#include <algorithm>
#include <cmath>

#include "common/work_meter.h"
#include "types/values/numeric.h"
#include "types/values/numeric_series.h"
#include "types/values/numeric_text.h"

namespace kintsugi::types {
namespace {

constexpr int kGuardDigits = 40;
constexpr int kDigitProductsPerWorkUnit = 200;
constexpr int kMaxDisplayScale = 1000;
constexpr int kMaxExponentArgument = 6000;

class BigFloat {
 public:
  // Holds the finite `value` with its own digits and `extra_digits` more.
  BigFloat(const Numeric& value, int extra_digits) {
    const auto own_digits = static_cast<int>(mpz_sizeinbase(value.coefficient().get_mpz_t(), 10));
    const int64_t digit_count = own_digits + std::max(extra_digits, 0) + kGuardDigits;
    CheckWork(digit_count * digit_count / kDigitProductsPerWorkUnit);
    mpfr_init2(value_, digit_count * 10 / 3);
    mpfr_set_z(value_, value.coefficient().get_mpz_t(), MPFR_RNDN);
    mpfr_div_z(value_, value_, GetPowerOfTen(value.scale()).get_mpz_t(), MPFR_RNDN);
  }
  BigFloat(const BigFloat&) = delete;
  BigFloat& operator=(const BigFloat&) = delete;
  ~BigFloat() { mpfr_clear(value_); }

  BigFloat& Apply(int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_rnd_t)) {
    function(value_, value_, MPFR_RNDN);
    return *this;
  }
  BigFloat& Apply(int (*function)(mpfr_ptr, mpfr_srcptr, mpfr_srcptr, mpfr_rnd_t),
                  const BigFloat& other) {
    function(value_, value_, other.value_, MPFR_RNDN);
    return *this;
  }
  double ToDouble() const { return mpfr_get_d(value_, MPFR_RNDN); }

  // Rounds in two steps, so that a decimal tie is not decided by the binary representation error.
  Numeric ToNumeric(int scale) {
    const int guarded_scale = scale + kGuardDigits / 2;
    mpfr_mul_z(value_, value_, GetPowerOfTen(guarded_scale).get_mpz_t(), MPFR_RNDN);
    mpz_class coefficient;
    mpfr_get_z(coefficient.get_mpz_t(), value_, MPFR_RNDN);
    return Numeric(std::move(coefficient), guarded_scale).Round(scale);
  }

 private:
  mpfr_t value_;
};

double EstimateLogarithm(const Numeric& value) {
  return BigFloat(value, 0).Apply(mpfr_log).ToDouble();
}

// The approximate decimal exponent of ln(value).
int EstimateLogarithmWeight(const Numeric& value) {
  if (Compare(value, Numeric(9, 1)) >= 0 && Compare(value, Numeric(11, 1)) <= 0) {
    const Numeric::LeadingDigit leading = (value - Numeric(1)).GetLeadingDigit();
    if (leading.digit == 0) return 0;
    return 4 * leading.weight + static_cast<int>(std::log10(leading.digit));
  }
  return static_cast<int>(std::log10(std::fabs(EstimateLogarithm(value))));
}

void CheckLogarithmArgument(const Numeric& value) {
  if (value.sign() <= 0) FailLogarithm(value.is_zero());
}

bool IsOdd(const Numeric& value) { return value.is_finite() && !(value % Numeric(2)).is_zero(); }

Numeric ComputeSpecialPower(const Numeric& base, const Numeric& exponent) {
  Numeric one(1);
  if (Compare(base, one) == 0 || exponent.is_zero()) return one;
  if (base.is_nan() || exponent.is_nan()) return Numeric::Nan();
  if (base.is_zero()) return {};
  if (exponent.is_infinite()) {
    const int magnitude = Compare(base.Abs(), one);
    if (magnitude == 0) return one;
    return (magnitude > 0) == (exponent.sign() > 0) ? Numeric::Infinity(1) : Numeric();
  }
  if (exponent.sign() < 0) return {};
  return Numeric::Infinity(base.sign() < 0 && IsOdd(exponent) ? -1 : 1);
}

// `decimal_weight` estimates log10 of the result's magnitude.
Numeric RaiseToPower(const Numeric& base, const Numeric& exponent, double decimal_weight,
                     int scale) {
  const auto exponent_digits =
      static_cast<int>(mpz_sizeinbase(exponent.coefficient().get_mpz_t(), 10));
  const int digits = std::max(0, static_cast<int>(decimal_weight)) + scale + exponent_digits;
  return BigFloat(base, digits).Apply(mpfr_pow, BigFloat(exponent, digits)).ToNumeric(scale);
}

}  // namespace

void FailNegativeSquareRoot() {
  ThrowFailure(sqlstate::kInvalidArgumentForPower, "cannot take square root of a negative number");
}

void FailLogarithm(bool is_zero) {
  Fail(sqlstate::kInvalidArgumentForLogarithm, "cannot take logarithm of {}",
       is_zero ? "zero" : "a negative number");
}

void FailZeroToNegativePower() {
  ThrowFailure(sqlstate::kInvalidArgumentForPower, "zero raised to a negative power is undefined");
}

void FailComplexPower() {
  ThrowFailure(sqlstate::kInvalidArgumentForPower,
               "a negative number raised to a non-integer power yields a complex result");
}

Numeric ComputeSquareRoot(const Numeric& value, int scale) {
  if (value.sign() < 0) FailNegativeSquareRoot();
  if (!value.is_finite()) return value;
  const int root_scale = std::max(scale + 1, 0);
  const Numeric scaled = value.Round(2 * root_scale, Rounding::kTowardZero);
  return Numeric(sqrt(scaled.coefficient()), root_scale).Round(scale);
}

Numeric ComputeSquareRoot(const Numeric& value) {
  const int weight = (value.GetLeadingDigit().weight + 1) * 2 - 1;
  return ComputeSquareRoot(value, SelectResultScale(weight, value.scale()));
}

Numeric ComputeExponential(const Numeric& value, LastDigit last_digit) {
  if (!value.is_finite()) return value.sign() < 0 ? Numeric() : value;
  const double argument = value.ToDouble();
  if (argument >= kMaxExponentArgument) FailNumericOverflow();
  if (argument <= -kMaxExponentArgument) return {0, kMaxDisplayScale};
  const int weight = static_cast<int>(argument * kLog10OfE);
  const int scale = SelectResultScale(weight, value.scale());
  if (last_digit == LastDigit::kAsPostgres) return SumExponentialSeries(value, scale);
  return BigFloat(value, weight + scale).Apply(mpfr_exp).ToNumeric(scale);
}

Numeric ComputeNaturalLogarithm(const Numeric& value, LastDigit last_digit) {
  if (value.is_nan()) return value;
  CheckLogarithmArgument(value);
  if (value.is_infinite()) return value;
  const int scale = SelectResultScale(EstimateLogarithmWeight(value), value.scale());
  if (last_digit == LastDigit::kAsPostgres) return SumLogarithmSeries(value, scale);
  return BigFloat(value, scale).Apply(mpfr_log).ToNumeric(scale);
}

Numeric ComputeLogarithm(const Numeric& base, const Numeric& value, LastDigit last_digit) {
  if (base.is_nan() || value.is_nan()) return Numeric::Nan();
  CheckLogarithmArgument(base);
  CheckLogarithmArgument(value);
  if (base.is_infinite()) return value.is_infinite() ? Numeric::Nan() : Numeric();
  if (value.is_infinite()) return value;
  if (Compare(base, Numeric(1)) == 0) FailDivisionByZero();
  const int base_weight = EstimateLogarithmWeight(base);
  const int weight = EstimateLogarithmWeight(value) - base_weight;
  const int scale = SelectResultScale(weight, std::max(base.scale(), value.scale()));
  if (last_digit == LastDigit::kAsPostgres) {
    const int value_scale = scale - base_weight + kSeriesGuardDigits;
    return Divide(SumLogarithmSeries(value, std::max(value_scale, 0)),
                  SumLogarithmSeries(base, std::max(value_scale + weight, 0)), scale,
                  Rounding::kHalfAwayFromZero);
  }
  const int digits = scale + std::abs(weight);
  return BigFloat(value, digits)
      .Apply(mpfr_log)
      .Apply(mpfr_div, BigFloat(base, digits).Apply(mpfr_log))
      .ToNumeric(scale);
}

Numeric ComputePower(const Numeric& base, const Numeric& exponent, LastDigit last_digit) {
  if (base.is_zero() && exponent.sign() < 0) FailZeroToNegativePower();
  if (base.sign() < 0 && !exponent.is_nan() && !exponent.IsIntegral()) FailComplexPower();
  if (!base.is_finite() || !exponent.is_finite()) return ComputeSpecialPower(base, exponent);

  const std::optional<int64_t> rounded = exponent.ToInt64();
  const bool is_small_integer =
      exponent.IsIntegral() && rounded && std::in_range<int32_t>(*rounded);
  const int integer_scale = SelectResultScale(0, base.scale());
  if (exponent.is_zero()) return Numeric(1).Round(integer_scale);
  if (base.is_zero()) return {0, is_small_integer ? integer_scale : SelectResultScale(0, 0)};

  const double logarithm =
      BigFloat(base.Abs(), 0).Apply(mpfr_log).Apply(mpfr_mul, BigFloat(exponent, 0)).ToDouble();
  const double weight = logarithm * kLog10OfE;
  if (is_small_integer) {
    if (weight > kMaxNumericIntegerDigits) FailNumericOverflow();
    if (weight < -integer_scale - 2) return {0, integer_scale};
    if (last_digit == LastDigit::kAsPostgres) {
      return RaiseBySquaring(base, static_cast<int32_t>(*rounded), integer_scale);
    }
    return RaiseToPower(base, exponent, weight, integer_scale);
  }
  if (logarithm >= kMaxExponentArgument) FailNumericOverflow();
  if (logarithm <= -kMaxExponentArgument) return {0, kMaxDisplayScale};
  // PostgreSQL selects the scale from a logarithm of 8 significant digits, which matters when the
  // result is close to a power of ten.
  const int base_weight = EstimateLogarithmWeight(base.Abs());
  const auto sum_logarithm = [&](int scale) {
    return MultiplyToScale(SumLogarithmSeries(base.Abs(), scale), exponent, scale);
  };
  const int coarse_scale = std::max(8 - base_weight, 0);
  const Numeric coarse_logarithm =
      last_digit == LastDigit::kAsPostgres
          ? sum_logarithm(coarse_scale)
          : BigFloat(base.Abs(), coarse_scale).Apply(mpfr_log).ToNumeric(coarse_scale) * exponent;
  const auto coarse_weight = static_cast<int>(
      coarse_logarithm.Round(std::min(coarse_scale, kMaxNumericScale)).ToDouble() * kLog10OfE);
  const int scale = SelectResultScale(coarse_weight, std::max(base.scale(), exponent.scale()));
  if (last_digit == LastDigit::kCorrectlyRounded)
    return RaiseToPower(base, exponent, weight, scale);
  const int precision = std::max(scale + coarse_weight, 0) + kSeriesGuardDigits;
  const Numeric magnitude =
      SumExponentialSeries(sum_logarithm(std::max(precision - base_weight, 0)), scale);
  return base.sign() < 0 && IsOdd(exponent) ? -magnitude : magnitude;
}

}  // namespace kintsugi::types
