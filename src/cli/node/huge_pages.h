#pragma once

#include <cstdint>

namespace kintsugi::cli {

// Keeps the heap on small pages until the process's resident size exceeds `threshold_bytes`,
// and lets it grow in transparent huge pages afterwards. Zero disables huge pages.
//
// The kernel resets a crashed process's connections only after it has freed the process's memory,
// which delays failover in proportion to the page count. See journal/hot-path.md.
void UseHugePagesAbove(int64_t threshold_bytes);

}  // namespace kintsugi::cli
