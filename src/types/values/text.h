#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "types/values/character_classes.h"

// Character-level helpers. Unless stated otherwise, text is valid UTF-8.
namespace kintsugi::types {

constexpr bool IsDigit(char c) { return c >= '0' && c <= '9'; }
constexpr bool IsSpace(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }
constexpr bool IsAsciiLetter(char c) { return (c | 0x20) >= 'a' && (c | 0x20) <= 'z'; }
constexpr bool IsContinuationByte(char c) { return (c & 0xC0) == 0x80; }
// Returns -1 if `c` is not a hexadecimal digit.
constexpr int GetHexValue(char c) {
  if (IsDigit(c)) return c - '0';
  return (c | 0x20) >= 'a' && (c | 0x20) <= 'f' ? (c | 0x20) - 'a' + 10 : -1;
}

template <typename T>
constexpr int CompareThreeWay(const T& left, const T& right) {
  return left < right ? -1 : (right < left ? 1 : 0);
}

constexpr std::string_view TrimSpace(std::string_view text) {
  while (!text.empty() && IsSpace(text.front())) text.remove_prefix(1);
  while (!text.empty() && IsSpace(text.back())) text.remove_suffix(1);
  return text;
}

// Removes the padding of a char(n) value.
constexpr std::string_view TrimPadding(std::string_view text) {
  while (!text.empty() && text.back() == ' ') text.remove_suffix(1);
  return text;
}

// Throws 22021 unless `text` is valid UTF-8 without zero bytes.
void CheckUtf8(std::string_view text);
bool IsAscii(std::string_view text);

size_t CountCharacters(std::string_view text);
// The byte offset of the 0-based character `index`, clamped to the text.
size_t FindCharacterOffset(std::string_view text, int64_t index);
// Removes the first character from the non-empty `*text` and returns its bytes.
std::string_view TakeCharacter(std::string_view* text);
char32_t DecodeCharacter(std::string_view character);
void AppendCharacter(char32_t code_point, std::string* output);

// Case mapping of one character at a time, as in the C.UTF-8 locale.
std::string ConvertToLower(std::string_view text);
// Compares the texts' ConvertToLower.
int CompareIgnoringCase(std::string_view left, std::string_view right);
std::string ConvertToUpper(std::string_view text);
std::string CapitalizeWords(std::string_view text, CharacterRules rules);

// Truncates to at most `size_bytes`, at a character boundary.
std::string_view TruncateUtf8(std::string_view text, size_t size_bytes);
// Truncates to the 63 bytes of the name type, at a character boundary.
std::string_view TruncateName(std::string_view text);

// Applies the length of varchar(n), or of char(n) if `is_padded`. Throws 22001 if that would drop
// anything but spaces, unless `is_explicit`. The result points into `text` or `*scratch`.
std::string_view FitToLength(std::string_view text, size_t length, bool is_padded, bool is_explicit,
                             std::string* scratch);

void AppendInteger(int64_t value, std::string* output);
// Pads the non-negative `value` with zeros to at least `width` digits.
void AppendZeroPadded(int64_t value, int width, std::string* output);
void AppendHex(std::string_view bytes, std::string* output);

}  // namespace kintsugi::types
