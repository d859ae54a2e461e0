#pragma once

#include <cstdint>
#include <string_view>

#include "common/sqlstate.h"

namespace kintsugi::storage {

// The disk has no room for a checkpoint. Unlike its other errors, this is not a storage fault.
inline constexpr std::string_view kCheckpointPostponedCode = sqlstate::kDiskFull;

// A smaller write counts as this much of a checkpoint's step, which bounds the step's operations.
inline constexpr int64_t kMinCheckpointWriteCostBytes = 16 << 10;

// The part of a shard's file after the pages of its last commit.
enum class FileExcess : uint8_t {
  kNone,
  kPinned,      // A snapshot reads it.
  kReleasable,  // The next checkpoint frees some of it.
};

// A shard's use of its EvictionFile since its last checkpoint began.
struct EvictionSizes {
  uint64_t evictable_bytes = 0;  // Committed pages that are not evicted.
  uint64_t file_bytes = 0;       // With obsolete versions of pages.
  uint64_t evicted_bytes = 0;    // Without them.
};

}  // namespace kintsugi::storage
