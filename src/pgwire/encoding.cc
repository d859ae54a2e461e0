#include "pgwire/encoding.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unicode/ucnv.h>

#include <algorithm>
#include <bit>
#include <span>

namespace kintsugi::pgwire {
namespace {

struct EncodingName {
  std::string_view name;
  const char* icu_name;
};

constexpr EncodingName kEncodings[] = {
    {"LATIN1", "ISO-8859-1"},    {"LATIN2", "ISO-8859-2"},    {"LATIN5", "ISO-8859-9"},
    {"LATIN9", "ISO-8859-15"},   {"KOI8R", "KOI8-R"},         {"WIN1250", "windows-1250"},
    {"WIN1251", "windows-1251"}, {"WIN1252", "windows-1252"}, {"WIN1254", "windows-1254"},
    {"WIN1256", "windows-1256"}, {"WIN1257", "windows-1257"},
};

constexpr std::string_view kUnsupportedPrefixes[] = {
    "big5",  "euc",  "gb",       "iso8859", "johab", "koi8",
    "latin", "mule", "shiftjis", "sjis",    "uhc",   "win",
};

Status MakeUntranslatableError(std::string_view bytes, std::string_view source,
                               std::string_view target) {
  const std::span unsigned_bytes(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return MakeError(sqlstate::kUntranslatableCharacter,
                   "character with byte sequence {:#04x} in encoding \"{}\" has no equivalent in "
                   "encoding \"{}\"",
                   fmt::join(unsigned_bytes, " "), source, target);
}

// ICU maps the undefined bytes of Windows code pages to C1 controls, which PostgreSQL rejects.
std::string ConvertByte(const EncodingName& encoding, char byte) {
  char output[8];
  UErrorCode error = U_ZERO_ERROR;
  const int32_t length =
      ucnv_convert("UTF-8", encoding.icu_name, output, sizeof(output), &byte, 1, &error);
  if (U_FAILURE(error)) return {};
  std::string character(output, length);
  const bool is_control = character < "\u00a0" && encoding.name.starts_with("WIN");
  return is_control || character == "\ufffd" ? std::string() : character;
}

}  // namespace

std::string NormalizeEncodingName(std::string_view name) {
  std::string normalized;
  for (const char byte : name) {
    if (absl::ascii_isalnum(byte)) normalized.push_back(absl::ascii_tolower(byte));
  }
  return normalized;
}

Result<std::shared_ptr<const FileEncoding>> FileEncoding::Find(std::string_view name) {
  const std::string normalized = NormalizeEncodingName(name);
  if (normalized == "utf8" || normalized == "unicode" || normalized == "sqlascii") return nullptr;
  for (const EncodingName& entry : kEncodings) {
    if (normalized != NormalizeEncodingName(entry.name) &&
        normalized != NormalizeEncodingName(entry.icu_name)) {
      continue;
    }
    auto encoding = std::make_shared<FileEncoding>();
    encoding->name_ = entry.name;
    for (size_t i = 0; i < encoding->characters_.size(); ++i) {
      encoding->characters_[i] = ConvertByte(entry, static_cast<char>(0x80 + i));
    }
    return encoding;
  }
  for (const std::string_view prefix : kUnsupportedPrefixes) {
    if (normalized.starts_with(prefix)) {
      return MakeError(sqlstate::kFeatureNotSupported, "encoding \"{}\" is not supported", name);
    }
  }
  return MakeError(sqlstate::kInvalidParameterValue, "\"{}\" is not a valid encoding name", name);
}

Status FileEncoding::ConvertToUtf8(std::string_view input, std::string& output) const {
  for (const char& byte : input) {
    const auto code = static_cast<uint8_t>(byte);
    if (code < 0x80) {
      output.push_back(byte);
    } else if (characters_[code - 0x80].empty()) {
      return MakeUntranslatableError({&byte, 1}, name_, "UTF8");
    } else {
      output.append(characters_[code - 0x80]);
    }
  }
  return {};
}

Status FileEncoding::ConvertFromUtf8(std::string_view input, std::string& output) const {
  while (!input.empty()) {
    const std::string_view character =
        input.substr(0, std::max(1, std::countl_one(static_cast<uint8_t>(input[0]))));
    input.remove_prefix(character.size());
    if (character.size() == 1) {
      output.append(character);
      continue;
    }
    const auto* match = std::find(characters_.begin(), characters_.end(), character);
    if (match == characters_.end()) return MakeUntranslatableError(character, "UTF8", name_);
    output.push_back(static_cast<char>(0x80 + (match - characters_.begin())));
  }
  return {};
}

}  // namespace kintsugi::pgwire
