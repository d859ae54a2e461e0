// GROUP BY with its grouping sets, and GROUPING.

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/select_clauses.h"

namespace kintsugi::sql {
namespace {

using pg_query::Node;
using GroupingSets = std::vector<GroupingSet>;

// PostgreSQL's limits.
constexpr size_t kMaxSetCount = 4096;
constexpr size_t kMaxCubeSize = 12;
constexpr int kMaxGroupingArgumentCount = 31;

Status CheckSetCount(size_t count) {
  if (count <= kMaxSetCount) return {};
  return MakeError(sqlstate::kStatementTooComplex, "too many grouping sets present (maximum {})",
                   kMaxSetCount);
}

// Returns the union of each set of `left` with each set of `right`.
Result<GroupingSets> MultiplySets(const GroupingSets& left, const GroupingSets& right) {
  RETURN_IF_ERROR(CheckSetCount(left.size() * right.size()));
  GroupingSets product;
  for (const GroupingSet& first : left) {
    for (const GroupingSet& second : right)
      product.emplace_back(first).insert(second.begin(), second.end());
  }
  return product;
}

GroupingSets ExpandRollup(const GroupingSets& elements) {
  GroupingSets sets(1);
  for (const GroupingSet& element : elements)
    sets.emplace_back(GroupingSet(sets.back())).insert(element.begin(), element.end());
  return sets;
}

Result<GroupingSets> ExpandCube(const GroupingSets& elements) {
  if (elements.size() > kMaxCubeSize)
    return MakeError(sqlstate::kTooManyColumns, "CUBE is limited to {} elements", kMaxCubeSize);
  GroupingSets sets(1);
  for (const GroupingSet& element : elements) {
    ASSIGN_OR_RETURN(sets, MultiplySets(sets, {element, GroupingSet()}));
  }
  return sets;
}

}  // namespace

Result<ExpressionPtr> Binder::BindGroupKey(const Node& node, Scope* scope, SelectClauses* clauses) {
  ASSIGN_OR_RETURN(
      ExpressionPtr key,
      BindTargetReference(node, {scope, "GROUP BY", Clause::kSetCalls | Clause::kStepCalls},
                          &clauses->targets));
  if (ReadsAny(*key, scope->aggregates))
    return MakeError(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
  if (ReadsAny(*key, scope->windows))
    return MakeError(sqlstate::kWindowingError, "window functions are not allowed in GROUP BY");
  return CoerceToComparable(std::move(key), "equality");
}

Result<GroupingSets> Binder::BindGroupItem(const Node& node, Scope* scope, SelectClauses* clauses) {
  GroupingSets sets;
  if (node.has_grouping_set()) {
    for (const Node& element : node.grouping_set().content()) {
      ASSIGN_OR_RETURN(const GroupingSets more, BindGroupItem(element, scope, clauses));
      sets.insert(sets.end(), more.begin(), more.end());
      RETURN_IF_ERROR(CheckSetCount(sets.size()));
    }
    if (node.grouping_set().kind() == pg_query::GROUPING_SET_SETS) return sets;
    if (node.grouping_set().kind() == pg_query::GROUPING_SET_CUBE) return ExpandCube(sets);
    return ExpandRollup(sets);  // Also for (), which has no elements.
  }
  GroupingSet& set = sets.emplace_back();
  if (node.has_row_expr() && node.row_expr().row_format() == pg_query::COERCE_IMPLICIT_CAST) {
    for (const Node& field : node.row_expr().args()) {
      ASSIGN_OR_RETURN(GroupingSets fields, BindGroupItem(field, scope, clauses));
      set.merge(fields[0]);
    }
    return sets;
  }
  const size_t call_count = scope->step_calls.size();
  ASSIGN_OR_RETURN(const ExpressionPtr key, BindGroupKey(node, scope, clauses));
  ExpressionList& keys = clauses->group_keys;
  const VariableMap repeated_calls = FindRepeatedCalls(scope->step_calls, context_);
  const auto same = std::ranges::find_if(keys, [&](const ExpressionPtr& other) {
    // Two targets that are equal constants are different keys.
    return other == key || (key->kind != Expression::Kind::kConstant &&
                            context_->AreEqual(*ReplaceVariables(other, repeated_calls),
                                               *ReplaceVariables(key, repeated_calls)));
  });
  set.insert(same - keys.begin());
  if (same == keys.end()) {
    keys.push_back(key);
  } else {
    scope->step_calls.resize(call_count);
  }
  RETURN_IF_ERROR(CheckListSize(keys.size(), "items in one clause"));
  return sets;
}

Status Binder::BindGroupClause(const pg_query::SelectStmt& node, Scope* scope,
                               SelectClauses* clauses) {
  if (node.group_clause().empty()) return {};
  GroupingSets& sets = clauses->grouping_sets;
  sets.emplace_back();
  for (const Node& item : node.group_clause()) {
    ASSIGN_OR_RETURN(const GroupingSets factor, BindGroupItem(item, scope, clauses));
    ASSIGN_OR_RETURN(sets, MultiplySets(sets, factor));
  }
  if (node.group_distinct()) {
    std::sort(sets.begin(), sets.end());
    sets.erase(std::unique(sets.begin(), sets.end()), sets.end());
  }
  return {};
}

Result<ExpressionPtr> Binder::BindGroupingCall(const pg_query::GroupingFunc& node,
                                               const Clause& clause) {
  if (node.args_size() > kMaxGroupingArgumentCount) {
    return MakeError(sqlstate::kTooManyArguments, "GROUPING must have fewer than {} arguments",
                     kMaxGroupingArgumentCount + 1);
  }
  ASSIGN_OR_RETURN(ExpressionList arguments,
                   BindList(node.args(), {clause.scope, "GROUPING", Clause::kSetCalls}));
  const ExpressionPtr call = MakeGroupingCall(std::move(arguments));
  if (const VariableSet variables = GetFreeVariables(*call);
      !variables.empty() && !Intersects(variables, clause.scope->input_variables) &&
      !ReadsAny(*call, clause.scope->set_calls)) {
    return MakeUnsupportedError("GROUPING of only an outer query's columns");
  }
  if (!clause.Allows(Clause::kAggregates)) {
    return MakeError(sqlstate::kGroupingError, "grouping operations are not allowed in {}",
                     clause.name);
  }
  return DeferCall(call, &clause.scope->aggregates);
}

}  // namespace kintsugi::sql
