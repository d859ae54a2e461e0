#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "sql/plan.h"
#include "sql/tree/statement_context.h"

// Routes scans by global indexes.
namespace kintsugi::sql {

// Gives each filtered scan that names no distribution value, but the first key of a global index, a
// condition that takes those values from the entry table. Adds that table to `plan`. Conditions
// must be pushed down. Returns whether `root` has no row and no effect unless one unique entry's
// row exists.
bool AddIndexLookups(Relation* root, const catalog::Catalog& catalog, StatementContext* context,
                     Plan* plan);

// Whether the steps read only that entry, and then its row. See Plan::is_unique_lookup.
bool HasUniqueLookupSteps(const Plan& plan);

// If `value` is the distribution value of one unique entry, returns the subquery that reads it.
const Expression* FindEntrySubquery(const Expression& value);

}  // namespace kintsugi::sql
