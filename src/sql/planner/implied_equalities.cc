#include "sql/planner/implied_equalities.h"

#include <map>

#include "sql/planner/location.h"

namespace kintsugi::sql {
namespace {

VariableSet ListUnmergedVariables(const Relation& join) {
  VariableSet variables;
  for (const RelationPtr& child : join.children) {
    const auto is_unmerged = [](const Relation& node) {
      return node.kind == Relation::Kind::kAggregate || node.kind == Relation::Kind::kWindow ||
             node.ends_locking_query;
    };
    if (ContainsRelation(*child, is_unmerged)) variables.merge(GetOutputVariables(*child));
  }
  return variables;
}

bool IsStatementValue(const Expression& value) {
  return !ContainsSubquery(value) && IsStableValue(value) && GetFreeVariables(value).empty();
}

bool HaveNativeEquality(types::Oid left, types::Oid right) {
  return left == right || (IsIntegerType(left) && IsIntegerType(right));
}

}  // namespace

ExpressionList DeriveEqualities(const Relation& join, const ExpressionList& conjuncts) {
  const VariableSet targets = ListUnmergedVariables(join);
  if (targets.empty()) return {};
  std::multimap<VariableId, ExpressionPtr> equal_operands;
  std::map<VariableId, ExpressionPtr> values;
  std::vector<VariableId> queue;
  for (const ExpressionPtr& conjunct : conjuncts) {
    for (size_t i = 0; i < 2 && IsNativeEquality(*conjunct); ++i) {
      const VariableId variable = GetHashedVariable(conjunct->arguments[i]);
      const ExpressionPtr& other = conjunct->arguments[1 - i];
      if (variable == 0) continue;
      if (GetHashedVariable(other) != 0) {
        equal_operands.emplace(variable, other);
      } else if (IsStatementValue(*other) && values.emplace(variable, other).second) {
        queue.push_back(variable);
      }
    }
  }
  ExpressionList derived;
  for (size_t i = 0; i < queue.size(); ++i) {
    const ExpressionPtr value = values.at(queue[i]);
    const auto [first, last] = equal_operands.equal_range(queue[i]);
    for (auto entry = first; entry != last; ++entry) {
      const ExpressionPtr& operand = entry->second;
      const VariableId variable = GetHashedVariable(operand);
      if (!HaveNativeEquality(operand->type.oid, value->type.oid) ||
          !values.emplace(variable, value).second) {
        continue;
      }
      queue.push_back(variable);
      if (targets.contains(variable)) derived.push_back(MakeOperatorCall("=", operand, value));
    }
  }
  return derived;
}

}  // namespace kintsugi::sql
