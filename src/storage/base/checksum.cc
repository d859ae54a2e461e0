#include "storage/base/checksum.h"

#include <xxhash.h>

#include "storage/base/checksum_avx2.h"

namespace kintsugi::storage {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2"))
    return ComputeChecksumWithAvx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace kintsugi::storage
