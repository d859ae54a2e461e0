#include "types/values/scalar.h"

#include <absl/strings/ascii.h>
#include <gmpxx.h>

#include <cerrno>
#include <charconv>
#include <cstdlib>

#include "types/values/text.h"

namespace kintsugi::types {
namespace {

// Returns false if `input` is not an optional sign and digits. Saturates beyond 64 bits.
bool ScanInteger(std::string_view input, Int128* value) {
  std::string_view digits = TrimSpace(input);
  const bool is_negative = digits.starts_with('-');
  if (is_negative || digits.starts_with('+')) digits.remove_prefix(1);
  uint64_t magnitude = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), magnitude);
  if (error == std::errc::result_out_of_range) magnitude = std::numeric_limits<uint64_t>::max();
  *value = is_negative ? -Int128{magnitude} : Int128{magnitude};
  return !digits.empty() && end == digits.end();
}

[[noreturn]] void FailInputOutOfRange(std::string_view type_name, std::string_view input) {
  Fail(sqlstate::kNumericValueOutOfRange, "value \"{}\" is out of range for type {}", input,
       type_name);
}

struct DecimalDigits {
  std::string digits;
  int exponent;  // Of the first digit.
};

DecimalDigits SplitScientific(const char* begin, const char* end) {
  DecimalDigits result;
  for (; *begin != 'e'; ++begin) {
    if (IsDigit(*begin)) result.digits.push_back(*begin);
  }
  std::from_chars(begin + (begin[1] == '+' ? 2 : 1), end, result.exponent);
  while (result.digits.size() > 1 && result.digits.back() == '0') result.digits.pop_back();
  return result;
}

// Whether `decimal` is strictly nearer to `value` than to either adjacent float. Requires that
// `value` is so large that those are integers.
template <typename T>
bool IsInsideRoundingInterval(const DecimalDigits& decimal, T value) {
  const int zero_count = decimal.exponent + 1 - static_cast<int>(decimal.digits.size());
  if (zero_count < 0) return true;
  const mpz_class exact(static_cast<double>(value));
  const mpz_class distance = mpz_class(decimal.digits + std::string(zero_count, '0'), 10) - exact;
  const T neighbor = std::nextafter(value, distance < 0 ? 0 : std::numeric_limits<T>::infinity());
  return std::isinf(neighbor) ||
         2 * abs(distance) < abs(mpz_class(static_cast<double>(neighbor)) - exact);
}

// The shortest digits that identify the non-negative `value`. Unlike std::to_chars, PostgreSQL
// never prints a number that is exactly halfway between two floats.
template <typename T>
DecimalDigits FindShortestDigits(T value) {
  constexpr auto kFormat = std::chars_format::scientific;
  char buffer[40];
  DecimalDigits decimal =
      SplitScientific(buffer, std::to_chars(buffer, std::end(buffer), value, kFormat).ptr);
  if (value < static_cast<T>(uint64_t{1} << std::numeric_limits<T>::digits)) return decimal;
  for (int precision = decimal.digits.size(); !IsInsideRoundingInterval(decimal, value);
       ++precision) {
    decimal = SplitScientific(
        buffer, std::to_chars(buffer, std::end(buffer), value, kFormat, precision).ptr);
  }
  return decimal;
}

void AppendDigits(const DecimalDigits& decimal, int max_fixed_digits, std::string* output) {
  const std::string_view digits = decimal.digits;
  const int integer_digits = decimal.exponent + 1;
  if (decimal.exponent < -4 || integer_digits > max_fixed_digits) {
    output->push_back(digits[0]);
    if (digits.size() > 1) output->append(".").append(digits.substr(1));
    output->append(decimal.exponent < 0 ? "e-" : "e+");
    AppendZeroPadded(std::abs(decimal.exponent), 2, output);
  } else if (integer_digits <= 0) {
    output->append("0.").append(-integer_digits, '0').append(digits);
  } else if (static_cast<size_t>(integer_digits) >= digits.size()) {
    output->append(digits).append(integer_digits - digits.size(), '0');
  } else {
    output->append(digits.substr(0, integer_digits)).append(".");
    output->append(digits.substr(integer_digits));
  }
}

bool IsOctalEscape(std::string_view text) {
  const auto is_octal = [](char c) { return c >= '0' && c <= '7'; };
  return text.size() >= 4 && text[0] == '\\' && is_octal(text[1]) && text[1] <= '3' &&
         is_octal(text[2]) && is_octal(text[3]);
}

char DecodeOctalEscape(std::string_view text) {
  return static_cast<char>((text[1] - '0') << 6 | (text[2] - '0') << 3 | (text[3] - '0'));
}

}  // namespace

bool ParseBoolean(std::string_view input) {
  const std::string word = absl::AsciiStrToLower(std::string(TrimSpace(input)));
  const auto abbreviates = [&](std::string_view full) { return full.starts_with(word); };
  if (!word.empty() && word != "o") {
    if (abbreviates("true") || abbreviates("yes") || word == "on" || word == "1") return true;
    if (abbreviates("false") || abbreviates("no") || abbreviates("off") || word == "0") {
      return false;
    }
  }
  FailInvalidInput("boolean", input);
}

int64_t ParseInteger(Oid type, std::string_view input) {
  const int bit_count = type == oid::kInt8 ? 63 : (type == oid::kInt4 ? 31 : 15);
  const Int128 limit = Int128{1} << bit_count;
  Int128 value = 0;
  const bool is_valid = ScanInteger(input, &value);
  if (value < -limit || value > limit || (is_valid && value == limit)) {
    FailInputOutOfRange(GetTypeInfo(type).display_name, input);
  }
  if (!is_valid) FailInvalidInput(GetTypeInfo(type).display_name, input);
  return static_cast<int64_t>(value);
}

int64_t ParseOid(std::string_view input) {
  Int128 value = 0;
  if (!ScanInteger(input, &value)) FailInvalidInput("oid", input);
  if (value < INT32_MIN || value > UINT32_MAX) FailInputOutOfRange("oid", input);
  return static_cast<uint32_t>(value);
}

double ParseFloat(Oid type, std::string_view input) {
  const std::string text(TrimSpace(input));
  char* end = nullptr;
  errno = 0;
  const double value =
      type == oid::kFloat4 ? std::strtof(text.c_str(), &end) : std::strtod(text.c_str(), &end);
  if (errno == ERANGE && (value == 0 || std::isinf(value))) {
    Fail(sqlstate::kNumericValueOutOfRange, "\"{}\" is out of range for type {}", text,
         GetTypeInfo(type).display_name);
  }
  if (text.empty() || end != text.c_str() + text.size()) {
    FailInvalidInput(GetTypeInfo(type).display_name, input);
  }
  return value;
}

void AppendFloat(Oid type, double value, int extra_float_digits, std::string* output) {
  const int decimal_digits = type == oid::kFloat4 ? 6 : 15;
  if (std::isnan(value)) {
    output->append("NaN");
  } else if (std::isinf(value)) {
    output->append(value < 0 ? "-Infinity" : "Infinity");
  } else if (extra_float_digits <= 0) {
    output->append(fmt::format("{:.{}g}", value, std::max(1, decimal_digits + extra_float_digits)));
  } else {
    if (std::signbit(value)) output->push_back('-');
    value = std::fabs(value);
    AppendDigits(type == oid::kFloat4 ? FindShortestDigits(static_cast<float>(value))
                                      : FindShortestDigits(value),
                 decimal_digits, output);
  }
}

void FailFloatOverflow() {
  ThrowFailure(sqlstate::kNumericValueOutOfRange, "value out of range: overflow");
}

void FailFloatUnderflow() {
  ThrowFailure(sqlstate::kNumericValueOutOfRange, "value out of range: underflow");
}

std::string DecodeHex(std::string_view digits) {
  const auto take_digit = [&] {
    if (digits.empty()) {
      ThrowFailure(sqlstate::kInvalidParameterValue,
                   "invalid hexadecimal data: odd number of digits");
    }
    const std::string_view character = TakeCharacter(&digits);
    const int value = GetHexValue(character[0]);
    if (value < 0) {
      Fail(sqlstate::kInvalidParameterValue, "invalid hexadecimal digit: \"{}\"", character);
    }
    return value;
  };
  std::string bytes;
  while (!digits.empty()) {
    if (std::string_view(" \n\t\r").find(digits[0]) != std::string_view::npos) {
      digits.remove_prefix(1);
      continue;
    }
    const int high = take_digit();
    bytes.push_back(static_cast<char>(high << 4 | take_digit()));
  }
  return bytes;
}

std::string DecodeByteEscapes(std::string_view input) {
  std::string bytes;
  while (!input.empty()) {
    if (IsOctalEscape(input)) {
      bytes.push_back(DecodeOctalEscape(input));
      input.remove_prefix(4);
    } else if (input[0] != '\\' || input.starts_with("\\\\")) {
      bytes.push_back(input[0]);
      input.remove_prefix(input[0] == '\\' ? 2 : 1);
    } else {
      ThrowFailure(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type bytea");
    }
  }
  return bytes;
}

std::string ParseBytea(std::string_view input) {
  return input.starts_with("\\x") ? DecodeHex(input.substr(2)) : DecodeByteEscapes(input);
}

std::string ParseUuid(std::string_view input) {
  std::string_view text = input;
  if (text.starts_with('{') && text.ends_with('}')) text = text.substr(1, text.size() - 2);
  std::string bytes;
  for (size_t i = 0; i < kUuidSize; ++i) {
    if (text.size() < 2 || GetHexValue(text[0]) < 0 || GetHexValue(text[1]) < 0) {
      FailInvalidInput("uuid", input);
    }
    bytes.push_back(static_cast<char>(GetHexValue(text[0]) << 4 | GetHexValue(text[1])));
    text.remove_prefix(2);
    if (i % 2 == 1 && i + 1 < kUuidSize && text.starts_with('-')) text.remove_prefix(1);
  }
  if (!text.empty()) FailInvalidInput("uuid", input);
  return bytes;
}

void AppendUuid(std::string_view bytes, std::string* output) {
  for (size_t i = 0; i < bytes.size(); i += 2) {
    if (i >= 4 && i <= 10) output->push_back('-');
    AppendHex(bytes.substr(i, 2), output);
  }
}

std::string ParseSingleByte(std::string_view input) {
  if (input.empty()) return {};
  const char byte = input.size() == 4 && IsOctalEscape(input) ? DecodeOctalEscape(input) : input[0];
  return byte == 0 ? std::string() : std::string(1, byte);
}

void AppendSingleByte(std::string_view bytes, std::string* output) {
  if (IsAscii(bytes)) {
    output->append(bytes);
  } else {
    output->append(fmt::format("\\{:03o}", static_cast<uint8_t>(bytes[0])));
  }
}

std::string_view TakeBytes(std::string_view* input, size_t size) {
  if (input->size() < size) {
    ThrowFailure(sqlstate::kProtocolViolation, "insufficient data left in message");
  }
  const std::string_view bytes = input->substr(0, size);
  input->remove_prefix(size);
  return bytes;
}

}  // namespace kintsugi::types
