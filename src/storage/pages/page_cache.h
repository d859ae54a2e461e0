#pragma once

#include "io/working_set.h"

struct sqlite3_pcache;

namespace kintsugi::storage {

// Replaces SQLite's page cache with one that takes fewer CPU cache misses per lookup, and that a
// commit does not scan (journal/worker-cpu.md). Call it before SQLite is initialized; afterwards it
// has no effect.
void InstallPageCache();

// The cache of the database that the calling thread opened last. Null if it is not installed.
sqlite3_pcache* GetLastCreatedPageCache();
// Returns page 1 with its uncommitted changes, or null. SQLite keeps it cached during a write.
const char* FindCachedFirstPage(sqlite3_pcache* cache);
// Adds what each statement reads of the cache, which may be null: its table and page 1's header.
void AddPageCacheBlocks(sqlite3_pcache* cache, WorkingSet& set);

}  // namespace kintsugi::storage
