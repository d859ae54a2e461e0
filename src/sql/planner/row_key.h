#pragma once

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// If the query or write `relation` reads and changes only rows of one table that share the first
// column of their primary key, returns that value as a parameter or constant. Returns null
// otherwise. A write qualifies only if no foreign key action can follow from it.
ExpressionPtr FindRowKey(const Relation& relation);

}  // namespace kintsugi::sql
