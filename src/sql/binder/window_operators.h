#pragma once

#include <vector>

#include "sql/tree/statement_context.h"

namespace kintsugi::sql {

// Returns `rows` with the variables of the window calls `calls`. Each of `values`, which are the
// query's targets and sort keys, that repeats a volatile key of a window gets that key's value.
Result<RelationPtr> BuildWindowOperators(RelationPtr rows, std::vector<Definition> calls,
                                         const std::vector<ExpressionPtr*>& values,
                                         StatementContext* context);

}  // namespace kintsugi::sql
