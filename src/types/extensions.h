#pragma once

#include <span>
#include <string>
#include <string_view>

namespace kintsugi::types {

// A group of built-in functions and types that CREATE EXTENSION makes visible.
struct ExtensionInfo {
  // A function `f` of the extension is in the registry under GetMemberName("f").
  std::string GetMemberName(std::string_view function_name) const {
    return std::string(name).append(".").append(function_name);
  }

  std::string_view name;
  std::string_view version;
  std::string_view comment;
};

inline constexpr ExtensionInfo kExtensions[] = {
    {"btree_gin", "1.3", "support for indexing common datatypes in GIN"},
    {"citext", "1.6", "data type for case-insensitive character strings"},
    {"pg_trgm", "1.6", "text similarity measurement and index searching based on trigrams"},
    {"pgcrypto", "1.3", "cryptographic functions"},
    {"uuid-ossp", "1.1", "generate universally unique identifiers (UUIDs)"},
};

// Returns nullptr for an extension that is not supported.
inline const ExtensionInfo* FindExtensionInfo(std::string_view name) {
  for (const ExtensionInfo& extension : kExtensions) {
    if (extension.name == name) return &extension;
  }
  return nullptr;
}

}  // namespace kintsugi::types
