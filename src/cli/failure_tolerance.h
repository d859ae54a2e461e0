#pragma once

#include <string>

#include "cli/client/sql_client.h"

namespace kintsugi::cli {

// Describes how many machines, racks and zones can fail at once now, whichever they are, while
// every shard keeps an active placement, the voters their majority, and clients a coordinator.
// Returns one line for each kind, which also names what one more failure could stop.
Result<std::string> DescribeFailureTolerance(SqlClient& client);

}  // namespace kintsugi::cli
