#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace kintsugi::sql::plpgsql {

// `name` is a SQLSTATE, or the name of one such as unique_violation.
Result<std::string> FindSqlstate(std::string_view name);

}  // namespace kintsugi::sql::plpgsql
