#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

#include "common/status.h"

namespace kintsugi::pgwire {

// Returns an encoding's name in lower case without punctuation, as PostgreSQL compares them.
std::string NormalizeEncodingName(std::string_view name);

// A single-byte, ASCII-compatible encoding of a COPY file, such as WIN1252 or LATIN1.
class FileEncoding {
 public:
  // Returns null for UTF8 and SQL_ASCII, which need no conversion. Fails with 0A000 for another
  // encoding of PostgreSQL, and with 22023 for an unknown name.
  static Result<std::shared_ptr<const FileEncoding>> Find(std::string_view name);

  // These append to `output`, and fail with 22P05 for a character without an equivalent.
  Status ConvertToUtf8(std::string_view input, std::string& output) const;
  // `input` is valid UTF-8.
  Status ConvertFromUtf8(std::string_view input, std::string& output) const;

 private:
  std::string name_;
  // The UTF-8 form of the bytes from 0x80; empty for an undefined byte.
  std::array<std::string, 128> characters_;
};

}  // namespace kintsugi::pgwire
