#include "types/values/bit_string.h"

#include "types/values/scalar.h"
#include "types/values/text.h"

namespace kintsugi::types {

std::string ParseBitString(std::string_view input) {
  const bool is_hexadecimal = input.starts_with('x') || input.starts_with('X');
  if (is_hexadecimal || input.starts_with('b') || input.starts_with('B')) input.remove_prefix(1);
  const int bits_per_digit = is_hexadecimal ? 4 : 1;
  CheckValueSize(input.size() * bits_per_digit);
  std::string digits;
  for (; !input.empty(); input.remove_prefix(1)) {
    const int value = GetHexValue(input[0]);
    if (value < 0 || value >> bits_per_digit != 0) {
      Fail(sqlstate::kInvalidTextRepresentation, "\"{}\" is not a valid {} digit",
           TakeCharacter(&input), is_hexadecimal ? "hexadecimal" : "binary");
    }
    for (int bit = bits_per_digit - 1; bit >= 0; --bit)
      digits.push_back((value >> bit & 1) != 0 ? '1' : '0');
  }
  return digits;
}

std::string FitBitString(std::string digits, Type type, bool is_explicit) {
  const int64_t length = std::ssize(digits);
  if (type.typmod <= 0 || length == type.typmod ||
      (type.oid == oid::kVarbit && length < type.typmod))
    return digits;
  if (!is_explicit && type.oid == oid::kBit) {
    Fail(sqlstate::kStringDataLengthMismatch, "bit string length {} does not match type bit({})",
         length, type.typmod);
  }
  if (!is_explicit)
    Fail(sqlstate::kStringDataRightTruncation, "bit string too long for type bit varying({})",
         type.typmod);
  digits.resize(type.typmod, '0');
  return digits;
}

std::string TakeBinaryBitString(std::string_view* input) {
  const auto length = TakeBigEndian<int32_t>(input);
  if (length < 0)
    ThrowFailure(sqlstate::kInvalidBinaryRepresentation, "invalid length in external bit string");
  const std::string_view bytes = TakeBytes(input, (static_cast<size_t>(length) + 7) / 8);
  CheckValueSize(length);
  std::string digits(length, '0');
  for (size_t i = 0; i < digits.size(); ++i) {
    if ((bytes[i / 8] & 0x80 >> i % 8) != 0) digits[i] = '1';
  }
  return digits;
}

void AppendBinaryBitString(std::string_view digits, std::string* output) {
  AppendBigEndian<uint32_t>(digits.size(), output);
  for (size_t i = 0; i < digits.size(); ++i) {
    if (i % 8 == 0) output->push_back(0);
    if (digits[i] == '1') output->back() = static_cast<char>(output->back() | 0x80 >> i % 8);
  }
}

}  // namespace kintsugi::types
