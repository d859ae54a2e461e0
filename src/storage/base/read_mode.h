#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "io/file_system.h"

namespace kintsugi::storage {

enum class ReadMode : uint8_t {
  kCached,
  kPrefetch,    // kCached, for a statement that is repeated afterwards.
  kScan,        // kCached, for a statement that reads too many pages for caches to keep them.
  kUncached,    // Bypasses the operating system's page cache, which can hide damage on the disk.
  kOnlyCached,  // May fail with kNotCachedCode instead of waiting for the disk.
  kOnce,        // Uses the page cache if that has all of the range, but adds nothing to it.
};

inline Result<size_t> ReadWithMode(File& file, uint64_t offset, std::span<char> buffer,
                                   ReadMode mode) {
  if (mode == ReadMode::kUncached ||
      (mode == ReadMode::kOnce && !file.IsCached(offset, buffer.size()))) {
    return file.ReadUncached(offset, buffer);
  }
  if (mode == ReadMode::kOnlyCached) return file.ReadIfCached(offset, buffer);
  return file.Read(offset, buffer);
}

}  // namespace kintsugi::storage
