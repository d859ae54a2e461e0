#pragma once

#include <map>
#include <string>

#include "sql/tree/expression.h"

namespace kintsugi::sql {

// Returns the stored text of `type` as the target of a cast.
std::string FormatCastType(types::Type type);

// Prints a table expression in PostgreSQL's dialect, in the style of pg_get_expr. The casts that
// assign the value to its column are left out.
std::string DeparseExpression(const Expression& expression,
                              const std::map<VariableId, std::string>& column_names);

// A name that is parsed as `type` with its modifier. `character` would mean character(1).
std::string FormatExactType(types::Type type);

}  // namespace kintsugi::sql
