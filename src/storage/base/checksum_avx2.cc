// XXH3 for processors with AVX2. The distribution's library uses only SSE2.
#include "storage/base/checksum_avx2.h"

#ifdef __x86_64__
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace kintsugi::storage {

uint64_t ComputeChecksumWithAvx2(const char* bytes, size_t size_bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size_bytes, seed);
}

}  // namespace kintsugi::storage
#endif
