#pragma once

#include <string_view>

namespace kintsugi::coordinator {

// The PostgreSQL release whose dialect and catalogs clients may assume.
inline constexpr std::string_view kServerVersion = "15.0 (Kintsugi)";
inline constexpr std::string_view kServerVersionNumber = "150000";

}  // namespace kintsugi::coordinator
