#pragma once

#include <optional>
#include <string_view>

namespace kintsugi::types {

// Returns the seconds east of UTC of an abbreviation that PostgreSQL 15 knows by default. Throws
// 0A000 for one whose offset depends on the date.
std::optional<int> FindAbbreviationOffset(std::string_view lower_case_name);

}  // namespace kintsugi::types
