#pragma once

#include "sql/tree/statement_context.h"

// Conditions that an OR implies. See journal/joins-and-offsets.md.
namespace kintsugi::sql {

// Whether `condition` cannot fail on a row, and is the same for equal values such as 1 and 1.0.
bool OnlyComparesVariables(const Expression& condition);

// Rewrites each conjunct `(a AND b) OR (a AND c)` of `condition` as `a AND (b OR c)`, if `a` cannot
// fail.
ExpressionPtr FactorDisjunctions(const ExpressionPtr& condition, StatementContext* context);

// Returns a condition on only `variables` that is true whenever `condition` is. Returns null unless
// `condition` is an OR that also reads other variables, and each operand restricts `variables`.
ExpressionPtr DeriveRestriction(const Expression& condition, const VariableSet& variables);

}  // namespace kintsugi::sql
