#include "sql/planner/locking_query_steps.h"

#include <algorithm>

#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

bool ContainsQuery(const Relation& relation, const Relation* query) {
  return ContainsRelation(
      relation, [query](const Relation& node) { return &node == query; }, /*enters_steps=*/true);
}

// Whether `condition` only compares some of `identity` with variables that are not in `columns`.
bool MatchesIdentity(const Expression& condition, const VariableSet& identity,
                     const std::vector<VariableId>& columns) {
  const auto is_identity = [&](const ExpressionPtr& argument) {
    return identity.contains(GetHashedVariable(argument));
  };
  if (condition.kind == Expression::Kind::kInSubquery)
    return std::ranges::all_of(condition.arguments, is_identity);
  const auto is_foreign = [&](const ExpressionPtr& argument) {
    const VariableId variable = GetHashedVariable(argument);
    return variable != 0 && std::ranges::count(columns, variable) == 0;
  };
  return IsNativeEquality(condition) && std::ranges::any_of(condition.arguments, is_identity) &&
         std::ranges::any_of(condition.arguments, is_foreign);
}

}  // namespace

bool MaySkipLockingQuery(Relation* root, Relation* query) {
  return std::ranges::any_of(ListRelations(root), [query](const Relation* node) {
    if (node == query) return false;
    const bool is_join = node->kind == Kind::kInnerJoin || node->kind == Kind::kLeftJoin ||
                         node->kind == Kind::kFullJoin;
    return is_join ? ContainsQuery(*node, query)
                   : std::ranges::any_of(GetSubqueries(*node), [query](const Expression* subquery) {
                       return ContainsQuery(*subquery->relation, query);
                     });
  });
}

bool WritesSelectedRows(Relation* root, Relation* query) {
  if (!root->write || root->write->target_variables.empty()) return false;
  const std::vector<VariableId>& columns = root->write->target_variables;
  VariableSet identity;
  for (const size_t index : GetIdentityIndexes(*root->table)) identity.insert(columns[index]);
  const std::vector<Relation*> query_nodes = ListRelations(query);
  const auto locks_table = [root](const Relation* node) {
    return node->kind == Kind::kTable && node->is_locked && node->table == root->table;
  };
  const auto is_target = [&](const Relation& node) { return node.variables == columns; };
  const auto keeps_rows = [&](const Relation* node) {
    // A write of a join first selects one match for each row of its table.
    const bool selects_match = node->kind == Kind::kFilter &&
                               node->children[0]->kind == Kind::kWindow &&
                               ContainsRelation(*node, is_target);
    if (selects_match || std::ranges::count(query_nodes, node) != 0) return true;
    const bool is_source = node->children.empty() && node->common_table == nullptr;
    return (!is_source || is_target(*node)) &&
           std::ranges::all_of(node->conditions, [&](const ExpressionPtr& condition) {
             return MatchesIdentity(*condition, identity, columns);
           });
  };
  return std::ranges::any_of(query_nodes, locks_table) &&
         std::ranges::all_of(ListRelations(root), keeps_rows);
}

}  // namespace kintsugi::sql
