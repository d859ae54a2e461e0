#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// The stored form of numeric, which is its output format. Input, typmod rounding, comparison and
// the binary format work on the digits directly; only arithmetic needs values/numeric.h.
namespace kintsugi::types {

inline constexpr int kMaxNumericIntegerDigits = 131072;
inline constexpr int kMaxNumericScale = 16383;

struct NumericTypmod {
  int precision;
  int scale;
};

constexpr int32_t EncodeNumericTypmod(NumericTypmod typmod) {
  return (typmod.precision << 16 | (typmod.scale & 0x7FF)) + 4;
}
constexpr NumericTypmod DecodeNumericTypmod(int32_t typmod) {
  return {(typmod - 4) >> 16, (((typmod - 4) & 0x7FF) ^ 1024) - 1024};
}

[[noreturn]] void FailNumericOverflow();

// Replaces `*output` with the stored form of `input`, rounded to `typmod` unless that is -1.
void ParseNumeric(std::string_view input, int32_t typmod, std::string* output);
void TakeBinaryNumeric(std::string_view* input, int32_t typmod, std::string* output);
void AppendBinaryNumeric(std::string_view stored, std::string* output);

int CompareNumericText(std::string_view left, std::string_view right);

// Removes trailing fractional zeros, so that equal values have equal text.
std::string_view TrimNumericScale(std::string_view stored);

}  // namespace kintsugi::types
