#pragma once

#include <cstdint>
#include <string_view>

namespace kintsugi::storage {

// The 64-bit XXH3 of `bytes`, which every stored format uses.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed);

}  // namespace kintsugi::storage
