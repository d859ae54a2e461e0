#include "sql/qualified_names.h"

#include <absl/strings/ascii.h>

#include "types/values/text.h"

namespace kintsugi::sql {
namespace {

constexpr size_t kMaxNameBytes = 63;

void SkipSpaces(std::string_view& text) {
  while (!text.empty() && absl::ascii_isspace(text[0])) text.remove_prefix(1);
}

// Returns "" if `text` does not start with an identifier.
std::string ReadIdentifier(std::string_view& text, char separator) {
  std::string name;
  if (!text.starts_with('"')) {
    for (; !text.empty() && text[0] != separator && !absl::ascii_isspace(text[0]);
         text.remove_prefix(1)) {
      name.push_back(absl::ascii_tolower(text[0]));
    }
    return name;
  }
  while (true) {
    const size_t end = text.find('"', 1);
    if (end == std::string_view::npos) return {};
    name.append(text.substr(1, end - 1));
    text.remove_prefix(end + 1);
    if (!text.starts_with('"')) return name;
    name.push_back('"');
  }
}

}  // namespace

Result<std::vector<std::string>> SplitQualifiedName(std::string_view text) {
  std::vector<std::string> names;
  while (true) {
    SkipSpaces(text);
    const std::string name = ReadIdentifier(text, '.');
    if (name.empty()) break;
    names.emplace_back(types::TruncateUtf8(name, kMaxNameBytes));
    SkipSpaces(text);
    if (text.empty()) return names;
    if (text[0] != '.') break;
    text.remove_prefix(1);
  }
  return MakeError(sqlstate::kInvalidName, "invalid name syntax");
}

Result<std::vector<std::string>> ParseSearchPath(std::string_view text) {
  std::vector<std::string> schemas;
  std::string_view remainder = text;
  SkipSpaces(remainder);
  if (remainder.empty()) return schemas;
  while (true) {
    SkipSpaces(remainder);
    const size_t previous_size = remainder.size();
    const std::string name = ReadIdentifier(remainder, ',');
    if (remainder.size() == previous_size) break;
    schemas.push_back(name);
    SkipSpaces(remainder);
    if (remainder.empty()) return schemas;
    if (remainder[0] != ',') break;
    remainder.remove_prefix(1);
  }
  return MakeError(sqlstate::kInvalidParameterValue,
                   "invalid value for parameter \"search_path\": \"{}\"", text);
}

}  // namespace kintsugi::sql
