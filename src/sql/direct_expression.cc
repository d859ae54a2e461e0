#include "sql/direct_expression.h"

#include <algorithm>

#include "sql/binder/equal_calls.h"
#include "sql/statement_compiler.h"
#include "sql/tree/constant.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using types::Value;
namespace oid = types::oid;

// An evaluation cannot be cancelled, and has no memory limit.
constexpr uint32_t kMaxWeight = 100;
constexpr types::Oid kShortTypes[] = {oid::kBool,   oid::kInt2, oid::kInt4,     oid::kInt8,
                                      oid::kFloat8, oid::kDate, oid::kTimestamp};
constexpr Kind kDirectKinds[] = {Kind::kConstant, Kind::kParameter, Kind::kCall, Kind::kCast,
                                 Kind::kAnd,      Kind::kOr,        Kind::kNot,  Kind::kIsNull};

bool NeedsPlan(const Expression& node) {
  return std::ranges::count(kShortTypes, node.type.oid) == 0 ||
         std::ranges::count(kDirectKinds, node.kind) == 0 ||
         (node.kind != Kind::kParameter &&
          GetNodeVolatility(node) != types::Volatility::kImmutable);
}

Result<Value> EvaluateLogical(const Expression& node, std::span<const Value> parameters) {
  const Value decisive = Value::Boolean(node.kind == Kind::kOr);
  Value result = Value::Boolean(node.kind != Kind::kOr);
  for (const ExpressionPtr& argument : node.arguments) {
    ASSIGN_OR_RETURN(Value value, EvaluateDirectExpression(*argument, parameters));
    if (value == decisive) return value;
    if (value.is_null()) result = Value::Null();
  }
  return result;
}

}  // namespace

ExpressionPtr CompileDirectExpression(const ParsedStatement& statement, const Plan& plan,
                                      const Catalogs& catalogs,
                                      std::span<const types::Oid> parameter_types) {
  if (!statement.node->has_select_stmt() || plan.result_columns.size() != 1 ||
      plan.steps.size() != 1 ||
      !CheckHandledFields(statement.node->select_stmt(), {"target_list"}).ok()) {
    return nullptr;
  }
  BinderOptions options = MakeBinderOptions(statement, catalogs);
  options.parameter_types = parameter_types;
  StatementContext context;
  const Result<BoundStatement> bound = Binder(options, &context).BindStatement(*statement.node);
  if (!bound.ok()) return nullptr;
  ExpressionPtr value = bound->query.outputs[0].value;
  const Relation* relation = bound->query.relation.get();
  for (; relation->kind == Relation::Kind::kCompute; relation = relation->children[0].get()) {
    VariableMap definitions;
    for (const Definition& definition : relation->definitions)
      definitions[definition.variable] = definition.expression;
    value = ReplaceVariables(value, definitions);
  }
  const bool is_direct =
      IsEmptyRow(*relation) && value->weight <= kMaxWeight && !ContainsNode(*value, NeedsPlan);
  return is_direct ? value : nullptr;
}

Result<Value> EvaluateDirectExpression(const Expression& expression,
                                       std::span<const Value> parameters) {
  static const types::EvaluationContext kContext;
  const auto evaluate = [&](const Expression& argument) {
    return EvaluateDirectExpression(argument, parameters);
  };
  if (expression.kind == Kind::kConstant) return expression.value;
  if (expression.kind == Kind::kParameter) return parameters[expression.id];
  if (expression.kind == Kind::kCall || expression.kind == Kind::kCast)
    return EvaluateNode(expression, evaluate, kContext);
  if (expression.kind == Kind::kAnd || expression.kind == Kind::kOr)
    return EvaluateLogical(expression, parameters);
  ASSIGN_OR_RETURN(Value operand, evaluate(*expression.arguments[0]));
  if (expression.kind == Kind::kIsNull) return Value::Boolean(operand.is_null());
  return operand.is_null() ? operand : Value::Boolean(operand == Value::Boolean(false));
}

}  // namespace kintsugi::sql
