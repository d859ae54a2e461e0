#pragma once

#include <sqlite3.h>

#include "types/context.h"

namespace kintsugi::types {

// Installs two functions that share a set of row identities for one execution of a statement:
//   kintsugi_mark_written(identity...)  adds to the set and returns NULL.
//   kintsugi_is_written(identity...)    tests for a member with exactly these stored values.
// Two more share counters by the distribution hash of `key`, whose type has the OID `type`:
//   kintsugi_count_skipped(type, key)      increments the counter and returns NULL.
//   kintsugi_get_skipped_count(type, key)  returns it.
// Returns SQLite's result code.
int InstallWrittenRowFunctions(sqlite3* handle, EvaluationContext* context);

}  // namespace kintsugi::types
