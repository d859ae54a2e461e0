#pragma once

#include "common/config.h"

namespace kintsugi::cli {

// Connects the accounts of common/memory_account.h to the allocator, with the limits of `config`.
// Fits a worker's config.cache_size_bytes to the memory that the process may use.
void EnforceMemoryLimits(NodeConfig& config);

// The page cache for each of `worker_count` workers that inherit this process's limits.
int64_t ComputeDefaultCacheBytes(int worker_count);

}  // namespace kintsugi::cli
