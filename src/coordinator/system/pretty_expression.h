#pragma once

#include <string>
#include <string_view>

namespace kintsugi::coordinator {

// Removes the parentheses that PostgreSQL's pretty form omits. `source` is the stored text of an
// expression, with string constants that have no backslash escapes.
std::string RemoveParentheses(std::string_view source);

}  // namespace kintsugi::coordinator
