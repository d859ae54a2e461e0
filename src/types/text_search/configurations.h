#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "types/type.h"

// Text search configurations: the values of regconfig. The functions throw Failure.
namespace kintsugi::types {

inline constexpr Oid kSimpleConfiguration = 3748;
inline constexpr Oid kEnglishConfiguration = 13200;  // Also default_text_search_config.

// Accepts a name or a number.
Oid ParseConfiguration(std::string_view text);
std::string FormatConfiguration(Oid configuration);

struct DocumentWord {
  std::string lexeme;
  uint16_t position = 0;  // From 1. Stop words leave gaps.
};

// Returns the lexemes of `text` in their order.
std::vector<DocumentWord> NormalizeDocument(Oid configuration, std::string_view text);

}  // namespace kintsugi::types
