#pragma once

#include <string_view>
#include <vector>

#include "common/ids.h"

namespace kintsugi::rpc {

// Returns the id of each physical table name in `sql`, with repetitions. An alias or a literal of
// the same form counts too.
std::vector<TableId> ListNamedTables(std::string_view sql);

}  // namespace kintsugi::rpc
