#pragma once

#include <sqlite3.h>

#include <cstddef>

#include "io/working_set.h"

// Lists the heap blocks that SQLite will read, so that they can be prefetched together. Each shard
// has its own, and on a worker with hundreds of shards they leave the CPU's caches between two
// requests. See journal/cold-shards.md.
namespace kintsugi::storage {

// Must follow SQLite's other memory settings, and precede its initialization.
void InstallBlockRecorder();

// Adds the connection's own structure, and those of its main B-tree and pager.
void AddConnectionBlocks(sqlite3* connection, WorkingSet& set);
// Replaces the content of `set` with the statement's larger blocks. Returns the size of all blocks.
size_t MeasureStatement(sqlite3_stmt* statement, WorkingSet& set);

}  // namespace kintsugi::storage
