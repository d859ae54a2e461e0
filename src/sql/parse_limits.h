#pragma once

#include <string_view>

#include "common/status.h"

namespace kintsugi::sql {

// libpg_query limits neither its recursion nor its memory, so both are estimated from the tokens
// before it runs. Fails with 54001, or with 53200 if the current MemoryAccount has no room.
Status CheckParseLimits(std::string_view query);

// An upper bound of the memory that parsing `query` takes.
size_t EstimateParseMemoryBytes(std::string_view query);

Status MakeDepthError();

}  // namespace kintsugi::sql
