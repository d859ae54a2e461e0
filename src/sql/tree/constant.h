#pragma once

#include <functional>
#include <string_view>

#include "common/status.h"
#include "sql/tree/expression.h"
#include "sql/tree/statement_context.h"
#include "types/context.h"

// Evaluation of constant expressions without SQLite.
namespace kintsugi::sql {

// The type of an unsigned or negated numeric literal: integer, bigint or numeric.
types::Oid GetNumberType(std::string_view text);

using ArgumentEvaluator = std::function<Result<types::Value>(const Expression&)>;

// Evaluates a kCall or kCast node, and its arguments through `evaluate_argument`.
Result<types::Value> EvaluateNode(const Expression& node,
                                  const ArgumentEvaluator& evaluate_argument,
                                  const types::EvaluationContext& context);

// Replaces a kCall or kCast node whose arguments are constants by its value in
// `evaluation_context`.
Result<ExpressionPtr> FoldNode(const ExpressionPtr& node,
                               const types::EvaluationContext& evaluation_context,
                               StatementContext* context);

// Folds a cast of a string literal, unless its value depends on the time, the time zone or the
// catalog. Such a cast is only validated, and returned as it is.
Result<ExpressionPtr> FoldLiteralCast(const ExpressionPtr& cast, StatementContext* context);

}  // namespace kintsugi::sql
