#pragma once

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// Whether the statement `root` may not evaluate `query` on one of its shards, if they share a step:
// a join or a subquery is evaluated only where the other operand has rows.
bool MaySkipLockingQuery(Relation* root, Relation* query);

// Whether `root` updates or deletes exactly the rows that `query` selects from the same table, so
// that it needs each of them.
bool WritesSelectedRows(Relation* root, Relation* query);

}  // namespace kintsugi::sql
