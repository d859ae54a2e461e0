#pragma once

#include <sqlite3.h>

#include "types/context.h"

namespace kintsugi::types {

// Installs two functions that share a set of row identities for one execution of a statement:
//   kintsugi_mark_written(identity...)  adds to the set and returns NULL.
//   kintsugi_is_written(identity...)    tests for a member with exactly these stored values.
// Returns SQLite's result code.
int InstallWrittenRowFunctions(sqlite3* handle, EvaluationContext* context);

}  // namespace kintsugi::types
