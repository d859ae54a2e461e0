#pragma once

#include <string>
#include <string_view>

namespace kintsugi::sql {

// Returns `query` with ? for each literal, and one space for each run of white space and comments.
// `query` may be invalid or truncated.
std::string RedactLiterals(std::string_view query);

}  // namespace kintsugi::sql
