#pragma once

#include "cli/cluster/location.h"

namespace kintsugi::cli {

// Prints nodes, redundancy and repairs. With `should_watch`, repeats every second until
// interrupted.
Status PrintStatus(const ClusterLocation& location, bool should_watch);

}  // namespace kintsugi::cli
