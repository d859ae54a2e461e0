#pragma once

#include <cstddef>
#include <cstdint>

namespace kintsugi::storage {

// Its file is compiled with -mavx2, so it must instantiate no inline function that others share.
uint64_t ComputeChecksumWithAvx2(const char* bytes, size_t size_bytes, uint64_t seed);

}  // namespace kintsugi::storage
