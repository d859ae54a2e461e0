#pragma once

#include <optional>
#include <string_view>

// The character classes of the C.UTF-8 locale in Debian 12, which follow Unicode 14.
namespace kintsugi::types {

// Version 0.3 classified by general category alone, and folded case by RE2's rules. The SQLite
// text that it stored in indexes and logs must keep its results.
enum class CharacterRules { kLocale, kGeneralCategories };

bool IsAlphanumeric(char32_t code_point, CharacterRules rules);

// Returns the members of alnum, alpha, lower, punct, upper or word as the contents of an RE2
// bracket expression, and nullopt for any other class.
std::optional<std::string_view> FindLocaleClass(std::string_view name);

}  // namespace kintsugi::types
