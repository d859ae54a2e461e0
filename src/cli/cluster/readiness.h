#pragma once

#include <cstdint>

#include "cli/cluster/manifest.h"

// Waits for started nodes. If one exits, the error quotes the end of its log.
namespace kintsugi::cli {

Status WaitUntilListening(const ManifestNode& node, int64_t deadline_us);
// Waits until every coordinator sees all of `nodes` up.
Status WaitUntilServing(const Manifest& nodes, int64_t deadline_us);

}  // namespace kintsugi::cli
