#include "sql/tree/statement_context.h"

#include "sql/tree/collation.h"

namespace kintsugi::sql {

using Kind = Expression::Kind;

VariableId StatementContext::AddVariable(types::Type type, const ExpressionList& inputs) {
  return AddVariable(Variable{.type = type, .has_c_collation = HasCCollation(inputs, *this)});
}

VariableId StatementContext::AddDefinition(ExpressionPtr expression,
                                           std::vector<Definition>* definitions) {
  const VariableId variable = AddVariable(expression->type, {expression});
  definitions->push_back({variable, std::move(expression)});
  return variable;
}

const types::Value& StatementContext::ReadConstant(const Expression& constant) {
  if (constant.literal_index >= 0) fixed_literals_.insert(constant.literal_index);
  if (constant.origin != nullptr) {
    for (const ExpressionPtr& argument : constant.origin->arguments) ReadConstant(*argument);
  }
  return constant.value;
}

bool StatementContext::MatchSubqueries(const Expression& left, const Expression& right) {
  if (!subqueries_.contains(&left) || !subqueries_.contains(&right)) return false;
  const SubquerySyntax& left_syntax = subqueries_.at(&left).second;
  const SubquerySyntax& right_syntax = subqueries_.at(&right).second;
  if (left_syntax.first != right_syntax.first ||
      left_syntax.literal_indexes.size() != right_syntax.literal_indexes.size() ||
      GetFreeVariables(left) != GetFreeVariables(right)) {
    return false;
  }
  for (size_t i = 0; i < left_syntax.literal_indexes.size(); ++i) {
    equal_literals_.emplace(left_syntax.literal_indexes[i], right_syntax.literal_indexes[i]);
  }
  return true;
}

bool StatementContext::Match(const Expression& left, const Expression& right,
                             ConstantPairs* pairs) {
  if (&left == &right || MatchSubqueries(left, right)) return true;
  if (left.kind != right.kind || left.type != right.type || left.id != right.id ||
      left.text != right.text || left.call.function != right.call.function ||
      left.clauses != right.clauses || left.relation != right.relation ||
      left.outputs != right.outputs || left.arguments.size() != right.arguments.size() ||
      left.kind == Kind::kNextValue || left.kind == Kind::kOnce) {
    return false;
  }
  if (left.kind == Kind::kCast && left.type.typmod >= 0 && left.coercion != right.coercion) {
    return false;
  }
  if (left.kind == Kind::kConstant) pairs->emplace_back(&left, &right);
  for (size_t i = 0; i < left.arguments.size(); ++i) {
    if (!Match(*left.arguments[i], *right.arguments[i], pairs)) return false;
  }
  return true;
}

void StatementContext::RequireEqualConstants(const Expression& left, const Expression& right) {
  if (left.literal_index >= 0 && right.literal_index >= 0 &&
      left.is_negated_literal == right.is_negated_literal) {
    equal_literals_.emplace(left.literal_index, right.literal_index);
  } else if (!left.origin || !right.origin || !AreEqual(*left.origin, *right.origin)) {
    ReadConstant(left);
    ReadConstant(right);
  }
}

bool StatementContext::AreEqual(const Expression& left, const Expression& right) {
  ConstantPairs pairs;
  if (!Match(left, right, &pairs)) return false;
  for (const auto& [left_constant, right_constant] : pairs) {
    if (left_constant->value == right_constant->value) continue;
    // Equal expressions share one evaluation, which shows in the result of these.
    if (IsVolatile(left) || (left.call.function != nullptr &&
                             left.call.function->kind == types::FunctionKind::kSetReturning)) {
      ReadConstant(*left_constant);
      ReadConstant(*right_constant);
    }
    return false;
  }
  for (const auto& pair : pairs) RequireEqualConstants(*pair.first, *pair.second);
  return true;
}

RelationPtr MakeRanking(std::string_view function_name, RelationPtr child,
                        const ExpressionList& partition_keys,
                        const std::vector<OrderKey>& order_keys, StatementContext* context,
                        VariableId* result) {
  Expression call = *MakeFunctionCall(function_name, {});
  call.kind = Kind::kWindow;
  call.arguments = partition_keys;
  call.clauses.partition_key_count = partition_keys.size();
  for (const OrderKey& key : order_keys) {
    call.arguments.push_back(key.expression);
    call.clauses.sort_orders.push_back(key.order);
  }
  Relation window{.kind = Relation::Kind::kWindow, .children = {std::move(child)}};
  *result = context->AddDefinition(MakeExpression(std::move(call)), &window.definitions);
  return MakeRelation(std::move(window));
}

RelationPtr MakeDistinctOn(RelationPtr child, const ExpressionList& distinct_keys,
                           const std::vector<OrderKey>& order_keys, StatementContext* context) {
  VariableId row_number = 0;
  child =
      MakeRanking("row_number", std::move(child), distinct_keys, order_keys, context, &row_number);
  return MakeFilter(std::move(child), {MakeOperatorCall("=", context->MakeReference(row_number),
                                                        MakeInteger(types::oid::kInt8, 1))});
}

ExpressionPtr MakeSingleEvaluation(ExpressionPtr value, StatementContext* context) {
  const types::Type type = value->type;
  if (!ContainsSubquery(*value)) return MakeExpression(Kind::kOnce, type, {std::move(value)});
  // No pass looks inside kOnce, but all must see a subquery.
  std::vector<Definition> definitions;
  const VariableId result = context->AddDefinition(std::move(value), &definitions);
  Relation step{.kind = Relation::Kind::kGather,
                .children = {MakeCompute(MakeEmptyRow(), std::move(definitions))}};
  return MakeExpression({.kind = Kind::kScalarSubquery,
                         .type = type,
                         .relation = MakeRelation(std::move(step)),
                         .outputs = {result}});
}

ExpressionPtr MakeAggregateSubquery(RelationPtr child, ExpressionPtr aggregate,
                                    StatementContext* context) {
  const types::Type type = aggregate->type;
  Relation aggregation{.kind = Relation::Kind::kAggregate, .children = {std::move(child)}};
  const VariableId result = context->AddDefinition(std::move(aggregate), &aggregation.definitions);
  return MakeExpression({.kind = Kind::kScalarSubquery,
                         .type = type,
                         .relation = MakeRelation(std::move(aggregation)),
                         .outputs = {result}});
}

}  // namespace kintsugi::sql
