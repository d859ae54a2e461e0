#pragma once

#include <functional>
#include <string_view>

// Splits a document as PostgreSQL's default text search parser does.
namespace kintsugi::types {

// `is_word` is true for a token of only letters and hyphens, which a language's dictionary stems.
using TokenHandler = std::function<void(std::string_view token, bool is_word)>;

// Reports the tokens that get a position: not blanks, tags, entities or protocols. A URL or a
// hyphenated word is followed by its parts.
void TokenizeDocument(std::string_view text, const TokenHandler& handler);

}  // namespace kintsugi::types
