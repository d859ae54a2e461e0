#pragma once

#include "common/status.h"
#include "sql/tree/statement_context.h"

// Rewrites that do not depend on where the data is.
namespace kintsugi::sql {

// Evaluates immutable calls on constants and drops unreachable branches. Like PostgreSQL's planner,
// it fails if a reachable constant expression does.
Result<ExpressionPtr> SimplifyExpression(const ExpressionPtr& expression,
                                         StatementContext* context);

// Simplifies every expression below `root`, and inlines the common tables that are used once.
Status SimplifyRelation(Relation* root, StatementContext* context);

// Merges adjacent inner joins, and moves each condition to the lowest operator that can check it.
void PushDownConditions(Relation* root);

// Adds `variables` to the used variables of `relation`, and what they depend on to those below it.
void MarkUsedVariables(Relation* relation, const VariableSet& variables);

}  // namespace kintsugi::sql
