#pragma once

#include "sql/tree/statement_context.h"

// Compares an expression of a statement with one of an index. A parameter of the statement can
// stand for a constant of the index: on success, the condition for that is added to
// `*requirements`. Both expressions must be simplified.
namespace kintsugi::sql {

bool MatchExpression(const ExpressionPtr& value, const ExpressionPtr& stored,
                     StatementContext* context, ExpressionList* requirements);

// Whether `predicate` is provably true for each row for which `condition` is.
bool ImpliesCondition(const ExpressionPtr& condition, const ExpressionPtr& predicate,
                      StatementContext* context, ExpressionList* requirements);

}  // namespace kintsugi::sql
