#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "pgwire/encoding.h"
#include "types/io.h"

namespace kintsugi::pgwire {

inline constexpr std::string_view kBinaryCopySignature("PGCOPY\n\377\r\n\0", 11);

enum class CopyFormat { kText, kCsv, kBinary };
enum class CopyHeader { kNone, kPresent, kMatch };

struct CopyColumn {
  std::string name;
  types::Type type;
  bool force_quote = false;
  bool force_not_null = false;
  bool force_null = false;
};

// The validated options and the columns of one COPY statement.
struct CopyOptions {
  types::Format GetValueFormat() const {
    return format == CopyFormat::kBinary ? types::Format::kBinary : types::Format::kText;
  }

  CopyFormat format = CopyFormat::kText;
  CopyHeader header = CopyHeader::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  std::shared_ptr<const FileEncoding> encoding;  // Null for UTF-8.
  std::string table_name;                        // For the context of errors.
  std::vector<CopyColumn> columns;
};

}  // namespace kintsugi::pgwire
