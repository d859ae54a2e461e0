#pragma once

#include <cstdint>
#include <optional>

#include "backup/archive.h"

namespace kintsugi::backup {

struct Verification {
  int64_t time_us = 0;  // Of the restore point.
  uint64_t shard_count = 0;
  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  // See RestorePoint.
  std::string clock_warning;
  bool has_unmeasured_clocks = false;
};

// Blocking. Checks every checksum of the archive, and that it has all that a restore to `time_us`
// needs, or to its latest point. Returns the first fault.
Result<Verification> VerifyArchive(const Archive& archive, std::optional<int64_t> time_us);

}  // namespace kintsugi::backup
