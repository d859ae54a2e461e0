#include "repair/page_hashes.h"

#include <xxhash.h>

#include <bit>

#include "storage/pages/page_pool.h"

namespace kintsugi::repair {

std::string HashPages(std::string_view pages, uint64_t seed) {
  static_assert(sizeof(XXH128_hash_t) == kPageHashSizeBytes);
  std::string hashes;
  for (size_t offset = 0; offset < pages.size(); offset += storage::kPageSize) {
    const XXH128_hash_t hash = XXH3_128bits_withSeed(&pages[offset], storage::kPageSize, seed);
    hashes.append(reinterpret_cast<const char*>(&hash), sizeof(hash));
  }
  return hashes;
}

uint64_t CountOmittedBytes(uint64_t omitted_page_mask) {
  return std::popcount(omitted_page_mask) * storage::kPageSize;
}

}  // namespace kintsugi::repair
