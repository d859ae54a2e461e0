#pragma once

#include <map>
#include <vector>

#include "common/status.h"
#include "sql/binder/scope.h"
#include "sql/tree/statement_context.h"

// Each call of nextval or of a routine has its own variable. GROUP BY, ORDER BY and DISTINCT ON
// must nevertheless recognize the calls that the select list repeats.
namespace kintsugi::sql {

using VariableMap = std::map<VariableId, ExpressionPtr>;

// Does not enter subqueries.
ExpressionPtr ReplaceVariables(const ExpressionPtr& value, const VariableMap& replacements);

// Maps the variable of each call that repeats an earlier one to the variable of the first.
VariableMap FindRepeatedCalls(const std::vector<StepCall>& calls, StatementContext* context);

// Moves the calls that `keys` read to `scope->input_calls`, and removes their repetitions. Returns
// the variables that replace those of the removed calls.
Result<VariableMap> MoveKeyCalls(const ExpressionList& keys, Scope* scope,
                                 StatementContext* context);

}  // namespace kintsugi::sql
