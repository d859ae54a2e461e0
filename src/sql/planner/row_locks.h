#pragma once

#include <vector>

#include "sql/tree/locked_keys.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Adds the filters that lock the rows of each scan with `lock_modes`, and those of SKIP LOCKED. A
// filter goes above its step's conditions, joins and LIMIT, so that it locks only the rows that
// pass them. Requires that the `roots` are distributed, and that no variable is marked as used yet.
void AddRowLocks(const std::vector<Relation*>& roots, StatementContext* context);

}  // namespace kintsugi::sql
