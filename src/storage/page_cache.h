#pragma once

namespace kintsugi::storage {

// Wraps SQLite's page cache so that a commit does not scan all of it. Call it before SQLite is
// initialized; afterwards it has no effect.
//
// Each commit truncates the cache to the database's size, which the stock cache skips unless it has
// seen a higher page number. But a B-tree split briefly renumbers a page to the lock-byte page at
// 1 GiB, so below that size nearly every commit pays for the scan (journal/storage-engine.md).
void InstallPageCache();

}  // namespace kintsugi::storage
