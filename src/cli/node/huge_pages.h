#pragma once

#include <cstdint>

namespace kintsugi::cli {

// Keeps the process on small pages until its resident size exceeds `threshold_bytes`, and lets the
// page arena grow in transparent huge pages afterwards. Zero disables huge pages. They nearly halve
// the time of a random memory access, but would inflate a small worker (journal/worker-cpu.md).
void UseHugePagesAbove(int64_t threshold_bytes);

}  // namespace kintsugi::cli
