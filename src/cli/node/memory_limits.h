#pragma once

#include "common/config.h"

namespace kintsugi::cli {

// Connects the accounts of common/memory_account.h to the allocator, with the limits of `config`.
void EnforceMemoryLimits(const NodeConfig& config);

}  // namespace kintsugi::cli
