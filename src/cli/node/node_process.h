#pragma once

#include "common/config.h"

namespace kintsugi::cli {

// Runs one node until SIGTERM or SIGINT, shuts it down gracefully and exits the process. A second
// signal ends the shutdown early. Returns only if the node cannot start.
Status RunNode(NodeConfig config);

}  // namespace kintsugi::cli
