#pragma once

#include <set>
#include <vector>

#include "catalog/catalog.h"
#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Returns no columns unless a foreign key could reference the index.
std::set<catalog::ColumnId> ListKeyColumns(const catalog::Index& index);

// Adds the filters that lock the rows of each scan with `lock_modes`, and those of SKIP LOCKED. A
// filter goes above its step's conditions, joins and LIMIT, so that it locks only the rows that
// pass them. Requires that the `roots` are distributed, and that no variable is marked as used yet.
void AddRowLocks(const std::vector<Relation*>& roots, StatementContext* context);

}  // namespace kintsugi::sql
