#pragma once

#include <cstdint>
#include <string_view>

#include "common/sqlstate.h"

namespace kintsugi::storage {

// The disk has no room for a checkpoint. Unlike its other errors, this is not a storage fault.
inline constexpr std::string_view kCheckpointPostponedCode = sqlstate::kDiskFull;

// The part of a shard's file after the pages of its last commit.
enum class FileExcess : uint8_t {
  kNone,
  kPinned,      // A snapshot reads it.
  kReleasable,  // The next checkpoint frees some of it.
};

}  // namespace kintsugi::storage
