#pragma once

namespace kintsugi::storage {

// Replaces SQLite's page cache with one that takes fewer CPU cache misses per lookup, and that a
// commit does not scan (journal/worker-cpu.md). Call it before SQLite is initialized; afterwards it
// has no effect.
void InstallPageCache();

}  // namespace kintsugi::storage
