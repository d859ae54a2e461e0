#include "sql/tree/expression.h"

#include <algorithm>

#include "common/check.h"
#include "common/work_meter.h"
#include "sql/tree/relation.h"
#include "types/hash.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

constexpr uint64_t kMaxWeight = 1U << 30;

std::vector<types::Oid> GetTypeOids(const ExpressionList& expressions) {
  std::vector<types::Oid> oids;
  for (const ExpressionPtr& expression : expressions) oids.push_back(expression->type.oid);
  return oids;
}

ExpressionPtr MakeResolvedCall(const Result<types::ResolvedCall>& call, ExpressionList arguments) {
  KINTSUGI_CHECK(call.ok());
  for (size_t i = 0; i < arguments.size(); ++i) {
    if (arguments[i]->type.oid == call->argument_types[i]) continue;
    arguments[i] =
        MakeCast(arguments[i], call->argument_types[i], types::CoercionContext::kImplicit);
  }
  return MakeCall(*call, std::move(arguments));
}

bool IsObjectNumber(types::Oid type) {
  if (const types::Oid element = types::GetElementType(type)) type = element;
  return types::GetTypeInfo(type).category == types::Category::kNumeric;
}

}  // namespace

ExpressionPtr MakeExpression(Expression expression) {
  // Includes the passes that visit the node later.
  constexpr uint64_t kWorkPerNode = 50;
  CheckWork(kWorkPerNode);
  uint64_t weight = expression.relation == nullptr ? 1 : 1 + GetWeight(*expression.relation);
  for (const ExpressionPtr& argument : expression.arguments) weight += argument->weight;
  uint32_t depth = expression.relation == nullptr ? 0 : GetDepth(*expression.relation);
  for (const ExpressionPtr& argument : expression.arguments)
    depth = std::max(depth, argument->depth);
  // The body of a user function will replace its call.
  if (expression.kind == Kind::kHostCall && expression.guard != nullptr) {
    weight = std::max<uint64_t>(weight, expression.guard->weight);
    depth = std::max(depth, expression.guard->depth);
  }
  expression.weight = std::min(weight, kMaxWeight);
  expression.depth = depth + 1;
  return std::make_shared<const Expression>(std::move(expression));
}

ExpressionPtr MakeExpression(Kind kind, types::Type type, ExpressionList arguments) {
  return MakeExpression({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

ExpressionPtr MakeConstant(types::Type type, types::Value value) {
  return MakeExpression({.kind = Kind::kConstant, .type = type, .value = std::move(value)});
}

ExpressionPtr MakeNull(types::Type type) { return MakeConstant(type, {}); }

ExpressionPtr MakeBoolean(bool value) {
  return MakeConstant(oid::kBool, types::Value::Boolean(value));
}

ExpressionPtr MakeInteger(types::Oid type, int64_t value) {
  return MakeConstant(type, types::Value::Integer(value));
}

ExpressionPtr MakeText(std::string_view text) {
  return MakeConstant(oid::kText, types::Value::Text(std::string(text)));
}

ExpressionPtr MakeVariable(VariableId id, types::Type type) {
  return MakeExpression({.kind = Kind::kVariable, .type = type, .id = id});
}

ExpressionPtr MakeCall(const types::ResolvedCall& call, ExpressionList arguments) {
  return MakeExpression({.kind = Kind::kCall,
                         .type = call.result_type,
                         .arguments = std::move(arguments),
                         .call = call});
}

ExpressionPtr MakeCast(ExpressionPtr argument, types::Type type, types::CoercionContext coercion) {
  return MakeExpression({.kind = Kind::kCast,
                         .type = type,
                         .arguments = {std::move(argument)},
                         .coercion = coercion});
}

ExpressionPtr MakeNot(ExpressionPtr argument) {
  return MakeExpression(Kind::kNot, oid::kBool, {std::move(argument)});
}

ExpressionPtr MakeIsNull(ExpressionPtr argument) {
  return MakeExpression(Kind::kIsNull, oid::kBool, {std::move(argument)});
}

ExpressionPtr MakeNotDistinct(ExpressionPtr left, ExpressionPtr right) {
  return MakeExpression(Kind::kNotDistinct, oid::kBool, {std::move(left), std::move(right)});
}

ExpressionPtr MakeAnd(ExpressionList arguments) {
  if (arguments.size() == 1) return arguments[0];
  return MakeExpression(Kind::kAnd, oid::kBool, std::move(arguments));
}

ExpressionPtr MakeOr(ExpressionList arguments) {
  if (arguments.size() == 1) return arguments[0];
  return MakeExpression(Kind::kOr, oid::kBool, std::move(arguments));
}

ExpressionPtr MakeRaise(types::Type type, std::string_view sqlstate, std::string_view message) {
  return MakeExpression(Kind::kRaise, type, {MakeText(sqlstate), MakeText(message)});
}

ExpressionPtr MakeOperatorCall(std::string_view symbol, ExpressionPtr left, ExpressionPtr right) {
  const ExpressionList arguments = {std::move(left), std::move(right)};
  return MakeResolvedCall(types::ResolveOperator(symbol, GetTypeOids(arguments)), arguments);
}

ExpressionPtr MakeFunctionCall(std::string_view name, ExpressionList arguments) {
  const Result<types::ResolvedCall> call = types::ResolveFunction(name, GetTypeOids(arguments));
  return MakeResolvedCall(call, std::move(arguments));
}

ExpressionPtr MakeAggregateCall(std::string_view name, ExpressionList arguments) {
  Expression aggregate = *MakeFunctionCall(name, std::move(arguments));
  aggregate.kind = Kind::kAggregate;
  aggregate.clauses.argument_count = aggregate.arguments.size();
  return MakeExpression(std::move(aggregate));
}

ExpressionPtr ReplaceArguments(const ExpressionPtr& expression, ExpressionList arguments) {
  if (arguments == expression->arguments) return expression;
  Expression copy = *expression;
  copy.arguments = std::move(arguments);
  return MakeExpression(std::move(copy));
}

ExpressionPtr MapArguments(const ExpressionPtr& expression,
                           const std::function<ExpressionPtr(const ExpressionPtr&)>& map) {
  ExpressionList arguments;
  for (const ExpressionPtr& argument : expression->arguments) arguments.push_back(map(argument));
  return ReplaceArguments(expression, std::move(arguments));
}

bool ContainsNode(const Expression& expression,
                  const std::function<bool(const Expression&)>& predicate) {
  if (predicate(expression)) return true;
  if (expression.kind == Kind::kOnce) return false;
  return std::any_of(
      expression.arguments.begin(), expression.arguments.end(),
      [&](const ExpressionPtr& argument) { return ContainsNode(*argument, predicate); });
}

bool ContainsSubquery(const Expression& expression) {
  return ContainsNode(expression, [](const Expression& node) { return node.relation != nullptr; });
}

void AppendConjuncts(const ExpressionPtr& condition, ExpressionList* conjuncts) {
  if (condition->kind != Kind::kAnd) {
    conjuncts->push_back(condition);
    return;
  }
  for (const ExpressionPtr& argument : condition->arguments) AppendConjuncts(argument, conjuncts);
}

bool IsIntegerType(types::Oid type) {
  return type == oid::kInt2 || type == oid::kInt4 || type == oid::kInt8;
}

bool IsNativeEquality(const Expression& expression) {
  return expression.kind == Kind::kCall && expression.call.function->comparison == "=";
}

bool NamesCatalogObject(types::Oid type) {
  if (const types::Oid element = types::GetElementType(type)) type = element;
  return type == oid::kRegclass || type == oid::kRegnamespace || type == oid::kRegrole ||
         type == oid::kRegproc || type == oid::kRegprocedure || type == oid::kRegtype;
}

bool IsHostNode(const Expression& expression) {
  if (expression.kind != Kind::kCast) return expression.kind == Kind::kHostCall;
  const types::Oid source = expression.arguments[0]->type.oid;
  const types::Oid target = expression.type.oid;
  return (NamesCatalogObject(source) && !IsObjectNumber(target)) ||
         (NamesCatalogObject(target) && !IsObjectNumber(source));
}

types::Volatility GetNodeVolatility(const Expression& expression) {
  if (expression.call.function != nullptr) return expression.call.function->volatility;
  switch (expression.kind) {
    case Kind::kCast:
      if (expression.arguments[0]->type.oid == oid::kUnknown) return types::Volatility::kStable;
      return types::FindCast(expression.arguments[0]->type.oid, expression.type.oid)->volatility;
    case Kind::kHostCall:
      return expression.is_volatile ? types::Volatility::kVolatile : types::Volatility::kStable;
    case Kind::kNextValue:
    case Kind::kOnce:
      return types::Volatility::kStable;
    case Kind::kStoredSql:
      return types::Volatility::kVolatile;
    default:
      return types::Volatility::kImmutable;
  }
}

bool AreKeyTypesCompatible(types::Oid left, types::Oid right) {
  return left == right ||
         (types::AreHashCompatible(left, right) &&
          types::GetTypeInfo(left).storage_class == types::GetTypeInfo(right).storage_class);
}

const ExpressionPtr& StripHashPreservingCasts(const ExpressionPtr& expression) {
  if (expression->kind != Expression::Kind::kCast) return expression;
  const types::Oid source = expression->arguments[0]->type.oid;
  const types::Oid target = expression->type.oid;
  const bool keeps_hash = (IsIntegerType(source) && IsIntegerType(target)) ||
                          (source != types::oid::kUnknown && expression->type.typmod < 0 &&
                           types::FindCast(source, target).value_or(types::Cast{}).is_identity &&
                           AreKeyTypesCompatible(source, target));
  return keeps_hash ? StripHashPreservingCasts(expression->arguments[0]) : expression;
}

VariableId GetHashedVariable(const ExpressionPtr& expression) {
  const ExpressionPtr& stripped = StripHashPreservingCasts(expression);
  return stripped->kind == Expression::Kind::kVariable ? stripped->id : 0;
}

}  // namespace kintsugi::sql
