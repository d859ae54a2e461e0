#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <utility>

#include "types/type.h"
#include "types/value.h"
#include "types/values/failure.h"

// Booleans, integers, floats, bytea, uuid and "char". The parsers throw PostgreSQL's errors.
namespace kintsugi::types {

__extension__ using Int128 = __int128;

bool ParseBoolean(std::string_view input);
// `type` is smallint, integer or bigint.
int64_t ParseInteger(Oid type, std::string_view input);
int64_t ParseOid(std::string_view input);

// Returns `value`, or throws 22003 if it is outside the range of T.
template <typename T>
int64_t CheckIntegerRange(Int128 value) {
  if (value < std::numeric_limits<T>::min() || value > std::numeric_limits<T>::max()) {
    FailOutOfRange(sizeof(T) == 2 ? "smallint" : (sizeof(T) == 4 ? "integer" : "bigint"));
  }
  return static_cast<int64_t>(value);
}

inline ValueView EncodeFloat(double value) {
  return std::isnan(value) ? ValueView::Text("NaN") : ValueView::Real(value);
}
inline double DecodeFloat(ValueView value) {
  if (value.storage_class() == StorageClass::kReal) return value.real();
  if (value.storage_class() == StorageClass::kInteger) return static_cast<double>(value.integer());
  return std::numeric_limits<double>::quiet_NaN();
}

// `type` is real or double precision.
double ParseFloat(Oid type, std::string_view input);
void AppendFloat(Oid type, double value, int extra_float_digits, std::string* output);

[[noreturn]] void FailFloatOverflow();
[[noreturn]] void FailFloatUnderflow();
// Returns `result`, or throws if it is infinite or zero although the operands rule that out.
inline double CheckFloat(double result, bool may_be_infinite, bool may_be_zero) {
  if (std::isinf(result) && !may_be_infinite) FailFloatOverflow();
  if (result == 0 && !may_be_zero) FailFloatUnderflow();
  return result;
}

std::string DecodeHex(std::string_view digits);
std::string DecodeByteEscapes(std::string_view input);
std::string ParseBytea(std::string_view input);

inline constexpr size_t kUuidSize = 16;
std::string ParseUuid(std::string_view input);
void AppendUuid(std::string_view bytes, std::string* output);

// A "char" is stored as its byte, or as no bytes if that is zero.
std::string ParseSingleByte(std::string_view input);
void AppendSingleByte(std::string_view bytes, std::string* output);

// Network byte order, for the binary format.
template <typename T>
void AppendBigEndian(T value, std::string* output) {
  char buffer[sizeof(T)];
  for (size_t i = 0; i < sizeof(T); ++i) {
    buffer[i] = static_cast<char>(static_cast<uint64_t>(value) >> (8 * (sizeof(T) - 1 - i)));
  }
  output->append(buffer, sizeof(T));
}

// Removes `size` bytes from the front of `*input`, or throws 08P01.
std::string_view TakeBytes(std::string_view* input, size_t size);

template <typename T>
T TakeBigEndian(std::string_view* input) {
  uint64_t bits = 0;
  for (char byte : TakeBytes(input, sizeof(T))) bits = bits << 8 | static_cast<uint8_t>(byte);
  return static_cast<T>(bits);
}

}  // namespace kintsugi::types
