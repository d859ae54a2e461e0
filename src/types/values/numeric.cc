#include "types/values/numeric.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "types/values/numeric_text.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

constexpr int kMaxInt64DigitCount = 18;
constexpr int kMaxInt128DigitCount = 38;

// Ignores the decimal point.
template <typename Integer>
Integer ParseDigits(std::string_view stored) {
  Integer magnitude = 0;
  for (char c : stored) magnitude = IsDigit(c) ? magnitude * 10 + (c - '0') : magnitude;
  return stored.starts_with('-') ? -magnitude : magnitude;
}

mpz_class DivideIntegers(const mpz_class& dividend, const mpz_class& divisor, Rounding rounding) {
  mpz_class quotient;
  mpz_class remainder;
  mpz_tdiv_qr(quotient.get_mpz_t(), remainder.get_mpz_t(), dividend.get_mpz_t(),
              divisor.get_mpz_t());
  const int direction = sgn(remainder) * sgn(divisor);
  if ((rounding == Rounding::kHalfAwayFromZero && 2 * abs(remainder) >= abs(divisor)) ||
      (rounding == Rounding::kFloor && direction < 0) ||
      (rounding == Rounding::kCeiling && direction > 0)) {
    quotient += direction;
  }
  return quotient;
}

// Requires scale >= value.scale().
mpz_class Rescale(const Numeric& value, int scale) {
  if (scale == value.scale()) return value.coefficient();
  return value.coefficient() * GetPowerOfTen(scale - value.scale());
}

std::string GetDigits(const mpz_class& value) {
  std::string digits = value.get_str();
  if (value < 0) digits.erase(0, 1);
  return digits;
}

}  // namespace

mpz_class GetPowerOfTen(int exponent) {
  mpz_class power;
  mpz_ui_pow_ui(power.get_mpz_t(), 10, exponent);
  return power;
}

Numeric Numeric::FromInt128(Int128 coefficient, int scale) {
  static_assert(GMP_NUMB_BITS == 64);
  const auto bits = static_cast<unsigned __int128>(coefficient);
  const unsigned __int128 magnitude = coefficient < 0 ? -bits : bits;
  Numeric result;
  result.scale_ = scale;
  mp_limb_t* limbs = mpz_limbs_write(result.coefficient_.get_mpz_t(), 2);
  limbs[0] = static_cast<uint64_t>(magnitude);
  limbs[1] = static_cast<uint64_t>(magnitude >> 64);
  mpz_limbs_finish(result.coefficient_.get_mpz_t(), coefficient < 0 ? -2 : 2);
  return result;
}

Numeric Numeric::FromFloat(Oid float_type, double value) {
  std::string text;
  AppendFloat(float_type, value, 0, &text);
  std::string stored;
  ParseNumeric(text, -1, &stored);
  return Decode(stored);
}

Numeric Numeric::Decode(std::string_view stored) {
  const bool is_negative = stored.starts_with('-');
  if (stored.ends_with('y')) return Infinity(is_negative ? -1 : 1);
  if (stored.empty() || !IsDigit(stored.back())) return Nan();
  Numeric result;
  const size_t point = stored.find('.');
  if (point != std::string_view::npos) result.scale_ = static_cast<int>(stored.size() - point - 1);
  if (stored.size() <= kMaxInt64DigitCount) {
    result.coefficient_ = ParseDigits<int64_t>(stored);
    return result;
  }
  if (stored.size() <= kMaxInt128DigitCount)
    return FromInt128(ParseDigits<Int128>(stored), result.scale_);
  std::string digits(stored);
  if (point != std::string_view::npos) digits.erase(point, 1);
  return result.coefficient_.set_str(digits, 10) == 0 ? result : Nan();
}

std::string Numeric::Encode() const {
  if (is_nan()) return "NaN";
  if (is_infinite()) return sign() < 0 ? "-Infinity" : "Infinity";
  std::string text = GetDigits(coefficient_);
  const int integer_digits = static_cast<int>(text.size()) - scale_;
  if (integer_digits > kMaxNumericIntegerDigits || scale_ > kMaxNumericScale) FailNumericOverflow();
  if (integer_digits < 1) text.insert(0, 1 - integer_digits, '0');
  if (scale_ > 0) text.insert(text.size() - scale_, 1, '.');
  if (sign() < 0) text.insert(0, 1, '-');
  return text;
}

bool Numeric::IsIntegral() const {
  return !is_nan() && (scale_ == 0 || coefficient_ % GetPowerOfTen(scale_) == 0);
}

std::optional<int64_t> Numeric::ToInt64() const {
  const Numeric rounded = Round(0);
  if (!is_finite() || !rounded.coefficient_.fits_slong_p()) return std::nullopt;
  return rounded.coefficient_.get_si();
}

double Numeric::ToDouble() const { return std::strtod(Encode().c_str(), nullptr); }

Numeric Numeric::Round(int scale, Rounding rounding) const {
  if (!is_finite()) return *this;
  if (scale >= scale_) return {Rescale(*this, scale), scale};
  mpz_class rounded = DivideIntegers(coefficient_, GetPowerOfTen(scale_ - scale), rounding);
  if (scale < 0) rounded *= GetPowerOfTen(-scale);
  return {std::move(rounded), std::max(scale, 0)};
}

Numeric::LeadingDigit Numeric::GetLeadingDigit() const {
  if (sign() == 0) return {};
  std::string digits = GetDigits(coefficient_);
  const int exponent = static_cast<int>(digits.size()) - scale_ - 1;
  digits.resize((exponent & 3) + 1, '0');
  return {exponent >> 2, std::stoi(digits)};
}

Numeric Numeric::operator-() const {
  Numeric result = *this;
  result.coefficient_ = -result.coefficient_;
  return result;
}

Numeric& Numeric::operator+=(const Numeric& other) {
  if (!is_finite() || !other.is_finite()) {
    if (is_finite()) return *this = other;
    if (other.is_nan() || (other.is_infinite() && sign() != other.sign())) return *this = Nan();
  } else if (scale_ == other.scale_) {
    coefficient_ += other.coefficient_;
  } else if (scale_ > other.scale_ && scale_ - other.scale_ <= kMaxInt64DigitCount) {
    uint64_t factor = 1;
    for (int scale = other.scale_; scale < scale_; ++scale) factor *= 10;
    mpz_addmul_ui(coefficient_.get_mpz_t(), other.coefficient_.get_mpz_t(), factor);
  } else {
    const int scale = std::max(scale_, other.scale_);
    coefficient_ = Rescale(*this, scale) + Rescale(other, scale);
    scale_ = scale;
  }
  return *this;
}

Numeric operator*(const Numeric& left, const Numeric& right) {
  if (!left.is_finite() || !right.is_finite()) {
    const int sign = left.sign() * right.sign();
    return sign == 0 ? Numeric::Nan() : Numeric::Infinity(sign);
  }
  Numeric product(left.coefficient_ * right.coefficient_, left.scale_ + right.scale_);
  return product.scale_ > kMaxNumericScale ? product.Round(kMaxNumericScale) : product;
}

Numeric operator/(const Numeric& left, const Numeric& right) {
  return Divide(left, right, SelectDivisionScale(left, right), Rounding::kHalfAwayFromZero);
}

Numeric operator%(const Numeric& left, const Numeric& right) {
  if (left.is_nan() || right.is_nan()) return Numeric::Nan();
  if (right.is_zero()) FailDivisionByZero();
  if (left.is_infinite()) return Numeric::Nan();
  if (right.is_infinite()) return left;
  const int scale = std::max(left.scale_, right.scale_);
  return {Rescale(left, scale) % Rescale(right, scale), scale};
}

int Compare(const Numeric& left, const Numeric& right) {
  const auto get_rank = [](const Numeric& value) {
    return value.is_nan() ? 2 : (value.is_infinite() ? value.sign() : 0);
  };
  if (!left.is_finite() || !right.is_finite()) {
    return CompareThreeWay(get_rank(left), get_rank(right));
  }
  const int scale = std::max(left.scale(), right.scale());
  return CompareThreeWay(Rescale(left, scale), Rescale(right, scale));
}

Numeric Divide(const Numeric& dividend, const Numeric& divisor, int scale, Rounding rounding) {
  if (dividend.is_nan() || divisor.is_nan()) return Numeric::Nan();
  if (divisor.is_zero()) FailDivisionByZero();
  if (divisor.is_infinite()) return dividend.is_infinite() ? Numeric::Nan() : Numeric();
  if (dividend.is_infinite()) return Numeric::Infinity(dividend.sign() * divisor.sign());
  return {DivideIntegers(dividend.coefficient() * GetPowerOfTen(scale + divisor.scale()),
                         divisor.coefficient() * GetPowerOfTen(dividend.scale()), rounding),
          scale};
}

int SelectDivisionScale(const Numeric& dividend, const Numeric& divisor) {
  const Numeric::LeadingDigit top = dividend.GetLeadingDigit();
  const Numeric::LeadingDigit bottom = divisor.GetLeadingDigit();
  const int weight = top.weight - bottom.weight - (top.digit <= bottom.digit ? 1 : 0);
  return SelectResultScale(4 * weight, std::max(dividend.scale(), divisor.scale()));
}

int SelectResultScale(int decimal_weight, int min_scale) {
  return std::min(std::max(16 - decimal_weight, min_scale), 1000);
}

}  // namespace kintsugi::types
