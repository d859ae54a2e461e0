#pragma once

#include <string_view>

namespace kintsugi::sql {

// The SQLSTATE with which a step makes its statement start again, with a new snapshot.
inline constexpr std::string_view kRestartCode = "KS020";

}  // namespace kintsugi::sql
