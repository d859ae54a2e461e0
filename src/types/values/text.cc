#include "types/values/text.h"

#include <absl/strings/ascii.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "types/values/failure.h"

namespace kintsugi::types {
namespace {

size_t GetSequenceSize(char first_byte) {
  const auto byte = static_cast<uint8_t>(first_byte);
  if (byte < 0xC0 || byte >= 0xF8) return 1;
  return byte < 0xE0 ? 2 : (byte < 0xF0 ? 3 : 4);
}

// Whether the 8 bytes at `data` are all in 1..127.
bool IsPlainWord(const char* data) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t word = 0;
  std::memcpy(&word, data, sizeof(word));
  return ((word | (word - kOnes)) & (kOnes << 7)) == 0;
}

[[noreturn]] void FailInvalidSequence(std::string_view text) {
  std::string bytes;
  for (char byte : text.substr(0, GetSequenceSize(text[0]))) {
    bytes += fmt::format(" 0x{:02x}", static_cast<uint8_t>(byte));
  }
  Fail(sqlstate::kCharacterNotInRepertoire, "invalid byte sequence for encoding \"UTF8\":{}",
       bytes);
}

template <typename Mapping>
std::string MapCharacters(std::string_view text, Mapping mapping) {
  std::string result;
  result.reserve(text.size());
  while (!text.empty()) {
    AppendCharacter(mapping(static_cast<UChar32>(DecodeCharacter(TakeCharacter(&text)))), &result);
  }
  return result;
}

}  // namespace

void CheckUtf8(std::string_view text) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(text.data());
  const auto size = static_cast<int64_t>(text.size());
  int64_t offset = 0;
  while (offset < size) {
    if (offset + 8 <= size && IsPlainWord(text.data() + offset)) {
      offset += 8;
      continue;
    }
    const int64_t start = offset;
    UChar32 code_point = 0;
    U8_NEXT(bytes, offset, size, code_point);
    if (code_point <= 0) FailInvalidSequence(text.substr(start));
  }
}

bool IsAscii(std::string_view text) {
  return std::all_of(text.begin(), text.end(), [](char c) { return (c & 0x80) == 0; });
}

size_t CountCharacters(std::string_view text) {
  return text.size() - std::count_if(text.begin(), text.end(), IsContinuationByte);
}

size_t FindCharacterOffset(std::string_view text, int64_t index) {
  size_t offset = 0;
  for (; index > 0 && offset < text.size(); --index) offset += GetSequenceSize(text[offset]);
  return std::min(offset, text.size());
}

std::string_view TakeCharacter(std::string_view* text) {
  const std::string_view character = text->substr(0, GetSequenceSize(text->front()));
  text->remove_prefix(character.size());
  return character;
}

char32_t DecodeCharacter(std::string_view character) {
  char32_t code_point = static_cast<uint8_t>(character[0]);
  if (character.size() == 1) return code_point;
  code_point &= 0x7F >> character.size();
  for (char byte : character.substr(1)) code_point = code_point << 6 | (byte & 0x3F);
  return code_point;
}

void AppendCharacter(char32_t code_point, std::string* output) {
  if (code_point < 0x80) return output->push_back(static_cast<char>(code_point));
  char buffer[U8_MAX_LENGTH];
  size_t size = 0;
  U8_APPEND_UNSAFE(buffer, size, code_point);
  output->append(buffer, size);
}

std::string ConvertToLower(std::string_view text) { return MapCharacters(text, u_tolower); }
int CompareIgnoringCase(std::string_view left, std::string_view right) {
  while (!left.empty() && !right.empty()) {
    int order = absl::ascii_tolower(left[0]) - absl::ascii_tolower(right[0]);
    if (absl::ascii_isascii(left[0] | right[0])) {
      left.remove_prefix(1);
      right.remove_prefix(1);
    } else {
      order = ConvertToLower(TakeCharacter(&left)).compare(ConvertToLower(TakeCharacter(&right)));
    }
    if (order != 0) return order;
  }
  return CompareThreeWay(left.size(), right.size());
}

std::string ConvertToUpper(std::string_view text) { return MapCharacters(text, u_toupper); }

std::string CapitalizeWords(std::string_view text, CharacterRules rules) {
  bool is_inside_word = false;
  return MapCharacters(text, [&](UChar32 code_point) {
    const UChar32 mapped = is_inside_word ? u_tolower(code_point) : u_toupper(code_point);
    is_inside_word = IsAlphanumeric(mapped, rules);
    return mapped;
  });
}

std::string_view TruncateUtf8(std::string_view text, size_t size_bytes) {
  if (size_bytes >= text.size()) return text;
  while (size_bytes > 0 && IsContinuationByte(text[size_bytes])) --size_bytes;
  return text.substr(0, size_bytes);
}

std::string_view TruncateName(std::string_view text) {
  constexpr size_t kMaxNameBytes = 63;
  return TruncateUtf8(text, kMaxNameBytes);
}

std::string_view FitToLength(std::string_view text, size_t length, bool is_padded, bool is_explicit,
                             std::string* scratch) {
  if (!is_padded && text.size() <= length) return text;
  const size_t character_count = CountCharacters(text);
  if (character_count > length) {
    const size_t size = FindCharacterOffset(text, static_cast<int64_t>(length));
    if (!is_explicit && TrimPadding(text).size() > size) {
      Fail(sqlstate::kStringDataRightTruncation, "value too long for type {}({})",
           is_padded ? "character" : "character varying", length);
    }
    return text.substr(0, size);
  }
  if (!is_padded || character_count == length) return text;
  scratch->assign(text).append(length - character_count, ' ');
  return *scratch;
}

void AppendInteger(int64_t value, std::string* output) {
  char buffer[20];
  output->append(buffer, std::to_chars(buffer, std::end(buffer), value).ptr - buffer);
}

void AppendZeroPadded(int64_t value, int width, std::string* output) {
  if (width == 2 && value >= 0 && value < 100) {
    output->push_back(static_cast<char>('0' + value / 10));
    return output->push_back(static_cast<char>('0' + value % 10));
  }
  char buffer[20];
  const auto size = std::to_chars(buffer, std::end(buffer), value).ptr - buffer;
  if (size < width) output->append(width - size, '0');
  output->append(buffer, size);
}

void AppendHex(std::string_view bytes, std::string* output) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  for (char byte : bytes) {
    output->push_back(kDigits[static_cast<uint8_t>(byte) >> 4]);
    output->push_back(kDigits[byte & 15]);
  }
}

}  // namespace kintsugi::types
