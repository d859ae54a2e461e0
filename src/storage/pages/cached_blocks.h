#pragma once

#include <cstdint>
#include <span>

#include "io/file_system.h"

namespace kintsugi::storage {

// Advises `file` once for each run of consecutive values in the sorted `block_indexes`, which count
// blocks of kDirectIoAlignment bytes.
inline void AdviseBlocks(File& file, std::span<const uint64_t> block_indexes, CacheAdvice advice) {
  while (!block_indexes.empty()) {
    size_t count = 1;
    while (count < block_indexes.size() && block_indexes[count] == block_indexes[0] + count)
      ++count;
    file.Advise(block_indexes[0] * kDirectIoAlignment, count * kDirectIoAlignment, advice);
    block_indexes = block_indexes.subspan(count);
  }
}

}  // namespace kintsugi::storage
