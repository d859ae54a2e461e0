#pragma once

#include <cstdint>

#include "common/config.h"
#include "common/status.h"
#include "io/file_system.h"

namespace kintsugi::worker {

// Returns the cluster id in the data directory, or 0 if it has none. Fails if the directory belongs
// to another worker. It changes nothing.
Result<uint64_t> LoadClusterId(FileSystem& file_system, const NodeConfig& config);

// Records in the data directory which cluster and worker it belongs to, or fails if it belongs to
// another. A worker deletes the shards that its primary does not list, so it checks this first.
Status ClaimDataDirectory(FileSystem& file_system, const NodeConfig& config, uint64_t cluster_id);

}  // namespace kintsugi::worker
