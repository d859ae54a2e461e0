#pragma once

#include "sql/tree/relation.h"

namespace kintsugi::sql {

// From the conjuncts `a = value` and `a = b` of the inner join `join`, derives `b = value` if `b`
// comes from a subquery that groups rows or has windows. SQLite would compute all of that subquery.
ExpressionList DeriveEqualities(const Relation& join, const ExpressionList& conjuncts);

}  // namespace kintsugi::sql
