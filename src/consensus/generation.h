#pragma once

#include <cstdint>

namespace kintsugi::consensus {

// A recovery that does not hear from every voter may lose committed entries, which other nodes have
// seen. It starts a generation: the high bits of all later terms and indexes, so that none repeats.
inline constexpr int kGenerationShift = 40;

constexpr uint64_t GetGeneration(uint64_t term_or_index) {
  return term_or_index >> kGenerationShift;
}

// The term and the index of the image with which `generation` begins.
constexpr uint64_t GetGenerationStart(uint64_t generation) {
  return generation << kGenerationShift;
}

}  // namespace kintsugi::consensus
