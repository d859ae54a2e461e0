#pragma once

#include <gmpxx.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "types/values/scalar.h"

namespace kintsugi::types {

enum class Rounding : uint8_t { kHalfAwayFromZero, kTowardZero, kFloor, kCeiling };

// An exact decimal, coefficient * 10^-scale, or a special value. Every operation gives the scale
// that PostgreSQL gives, and throws its errors.
class Numeric {
 public:
  Numeric() = default;
  explicit Numeric(int64_t value) : coefficient_(value) {}
  // Requires scale >= 0.
  Numeric(mpz_class coefficient, int scale) : coefficient_(std::move(coefficient)), scale_(scale) {}
  static Numeric FromInt128(Int128 coefficient, int scale = 0);
  static Numeric FromFloat(Oid float_type, double value);
  static Numeric Nan() { return Numeric(Kind::kNan, 0); }
  static Numeric Infinity(int sign) { return Numeric(Kind::kInfinite, sign); }

  // Convert from and to the stored form (values/numeric_text.h).
  static Numeric Decode(std::string_view stored);
  std::string Encode() const;

  bool is_nan() const { return kind_ == Kind::kNan; }
  bool is_infinite() const { return kind_ == Kind::kInfinite; }
  bool is_finite() const { return kind_ == Kind::kFinite; }
  bool is_zero() const { return is_finite() && sign() == 0; }
  int sign() const { return sgn(coefficient_); }
  int scale() const { return scale_; }
  const mpz_class& coefficient() const { return coefficient_; }

  bool IsIntegral() const;
  // Rounds a finite value. Returns nullopt if the result does not fit.
  std::optional<int64_t> ToInt64() const;
  // Saturates to infinity or zero.
  double ToDouble() const;
  // `scale` may be negative; the result's scale is then 0.
  Numeric Round(int scale, Rounding rounding = Rounding::kHalfAwayFromZero) const;
  Numeric Abs() const { return sign() < 0 ? -*this : *this; }

  // The leading base-10000 digit and its exponent, by which PostgreSQL chooses result scales.
  struct LeadingDigit {
    int weight = 0;
    int digit = 0;
  };
  LeadingDigit GetLeadingDigit() const;

  Numeric operator-() const;
  Numeric& operator+=(const Numeric& other);
  friend Numeric operator+(Numeric left, const Numeric& right) { return left += right; }
  friend Numeric operator-(Numeric left, const Numeric& right) { return left += -right; }
  friend Numeric operator*(const Numeric& left, const Numeric& right);
  friend Numeric operator/(const Numeric& left, const Numeric& right);
  friend Numeric operator%(const Numeric& left, const Numeric& right);

 private:
  enum class Kind : uint8_t { kFinite, kInfinite, kNan };
  Numeric(Kind kind, int sign) : coefficient_(sign), kind_(kind) {}

  mpz_class coefficient_;  // Only the sign, if the value is infinite.
  int scale_ = 0;
  Kind kind_ = Kind::kFinite;
};

// NaN is equal to itself and greater than everything else.
int Compare(const Numeric& left, const Numeric& right);

mpz_class GetPowerOfTen(int exponent);
Numeric Divide(const Numeric& dividend, const Numeric& divisor, int scale, Rounding rounding);
// The scale of `dividend / divisor`.
int SelectDivisionScale(const Numeric& dividend, const Numeric& divisor);

// The scale of an inexact result: at least 16 significant digits.
int SelectResultScale(int decimal_weight, int min_scale);

enum class LastDigit : uint8_t {
  kAsPostgres,
  kCorrectlyRounded,  // The indexes and logs of versions 0.3 and 0.4 depend on this one.
};

// Defined in numeric_math.cc.
Numeric ComputeSquareRoot(const Numeric& value);
Numeric ComputeSquareRoot(const Numeric& value, int scale);
Numeric ComputeExponential(const Numeric& value, LastDigit last_digit);
Numeric ComputeNaturalLogarithm(const Numeric& value, LastDigit last_digit);
Numeric ComputeLogarithm(const Numeric& base, const Numeric& value, LastDigit last_digit);
Numeric ComputePower(const Numeric& base, const Numeric& exponent, LastDigit last_digit);

// Errors that the floating-point functions share.
[[noreturn]] void FailNegativeSquareRoot();
[[noreturn]] void FailLogarithm(bool is_zero);
[[noreturn]] void FailZeroToNegativePower();
[[noreturn]] void FailComplexPower();

}  // namespace kintsugi::types
