#include <algorithm>

#include "sql/planner/disjunctions.h"
#include "sql/planner/implied_equalities.h"
#include "sql/planner/key_guards.h"
#include "sql/planner/normalize.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

ExpressionList SplitConjuncts(const ExpressionList& conditions) {
  ExpressionList conjuncts;
  for (const ExpressionPtr& condition : conditions) AppendConjuncts(condition, &conjuncts);
  return conjuncts;
}

// Replaces each variable that `definitions` only rename by the original.
ExpressionPtr UndoRenamings(const ExpressionPtr& expression,
                            const std::vector<Definition>& definitions) {
  if (expression->kind == Expression::Kind::kVariable) {
    for (const Definition& definition : definitions) {
      if (definition.variable == expression->id &&
          definition.expression->kind == Expression::Kind::kVariable) {
        return definition.expression;
      }
    }
  }
  return MapArguments(expression, [&](const ExpressionPtr& argument) {
    return UndoRenamings(argument, definitions);
  });
}

ExpressionPtr ReplaceVariables(const ExpressionPtr& expression, const std::vector<VariableId>& from,
                               const std::vector<VariableId>& to) {
  if (expression->kind == Expression::Kind::kVariable) {
    const auto position = std::find(from.begin(), from.end(), expression->id);
    return MakeVariable(to[position - from.begin()], expression->type);
  }
  return MapArguments(expression, [&](const ExpressionPtr& argument) {
    return ReplaceVariables(argument, from, to);
  });
}

bool ReadsDefinitions(const Expression& condition, const std::vector<Definition>& definitions) {
  const VariableSet variables = GetFreeVariables(condition);
  return std::any_of(definitions.begin(), definitions.end(), [&](const Definition& definition) {
    const Expression& value = *definition.expression;
    const bool is_passed_through =
        value.kind == Expression::Kind::kVariable && value.id == definition.variable;
    return !is_passed_through && variables.contains(definition.variable);
  });
}

// Whether `condition` reads only variables that partition every window of `relation`.
bool KeepsWholePartitions(const Expression& condition, const Relation& relation) {
  const VariableSet variables = GetFreeVariables(condition);
  for (const Definition& definition : relation.definitions) {
    const Expression& call = *definition.expression;
    VariableSet remaining = variables;
    for (size_t i = call.clauses.GetPartitionIndex(); i < call.clauses.GetSortIndex(); ++i) {
      if (call.arguments[i]->kind == Expression::Kind::kVariable)
        remaining.erase(call.arguments[i]->id);
    }
    if (!remaining.empty()) return false;
  }
  return true;
}

// Returns the only child whose variables `condition` reads, or -1.
int FindReadChild(const Expression& condition, const std::vector<VariableSet>& child_variables) {
  if (IsVolatile(condition)) return -1;
  const VariableSet variables = GetFreeVariables(condition);
  int found = -1;
  for (size_t i = 0; i < child_variables.size(); ++i) {
    if (!Intersects(variables, child_variables[i])) continue;
    if (found >= 0) return -1;
    found = static_cast<int>(i);
  }
  return found;
}

// Whether a tree of set operations has an EXCEPT, into which PostgreSQL moves no condition.
bool ContainsExcept(const Relation& relation) {
  const bool is_in_tree = relation.kind == Kind::kUnion || relation.kind == Kind::kIntersect ||
                          relation.kind == Kind::kCompute || relation.kind == Kind::kWindow;
  return relation.kind == Kind::kExcept ||
         (is_in_tree && std::ranges::any_of(relation.children, [](const RelationPtr& child) {
            return ContainsExcept(*child);
          }));
}

class ConditionPusher {
 public:
  // Makes `relation` apply `conditions` to its rows.
  void Push(Relation* relation, ExpressionList conditions) {
    ExpressionList remaining;
    if (relation->is_located || (relation->IsStep() && !visited_.insert(relation).second)) {
      remaining = std::move(conditions);
    } else if (relation->kind == Kind::kFilter) {
      ExpressionList all = SplitConjuncts(relation->conditions);
      all.insert(all.end(), conditions.begin(), conditions.end());
      // The child's address is kept, because other parents may share a step.
      const RelationPtr child = relation->children[0];
      if (!child->IsStep() && !child->is_located) {
        *relation = std::move(*child);
        return Push(relation, std::move(all));
      }
      relation->conditions = std::move(all);
      Push(child.get(), {});
      return VisitSubqueries(*relation);
    } else {
      remaining = PushIntoOperator(relation, std::move(conditions));
    }
    if (remaining.empty()) return;
    InsertParent(Kind::kFilter, relation);
    relation->conditions = std::move(remaining);
    VisitSubqueries(*relation);
  }

 private:
  void PushIntoChild(RelationPtr* child, ExpressionList conditions) {
    if ((*child)->IsStep() || (*child)->is_located) {
      *child = MakeFilter(*child, std::exchange(conditions, {}));
    }
    Push(child->get(), std::move(conditions));
  }

  void VisitSubqueries(const Relation& relation) {
    for (const Expression* subquery : GetSubqueries(relation)) {
      if (visited_subqueries_.insert(subquery->relation).second) Push(subquery->relation.get(), {});
    }
  }

  static void MergeInnerJoins(Relation* join) {
    std::vector<RelationPtr> children;
    for (const RelationPtr& child : join->children) {
      // A volatile condition is tested once for each row of its own join.
      const auto is_volatile = [](const ExpressionPtr& item) { return IsVolatile(*item); };
      if (child->kind != Kind::kInnerJoin || std::ranges::any_of(child->conditions, is_volatile)) {
        children.push_back(child);
        continue;
      }
      MergeInnerJoins(child.get());
      children.insert(children.end(), child->children.begin(), child->children.end());
      join->conditions.insert(join->conditions.begin(), child->conditions.begin(),
                              child->conditions.end());
    }
    join->children = std::move(children);
  }

  // Returns the conditions that must stay above the join.
  static ExpressionList DistributeOverJoin(Relation* join, const ExpressionList& conditions,
                                           std::vector<ExpressionList>* pushed) {
    std::vector<VariableSet> variables;
    for (const RelationPtr& child : join->children) variables.push_back(GetOutputVariables(*child));
    if (join->kind != Kind::kInnerJoin) GuardJoinConditions(join);
    ExpressionList own = SplitConjuncts(std::exchange(join->conditions, {}));
    ExpressionList remaining;
    for (const ExpressionPtr& condition : conditions) {
      if (join->kind == Kind::kInnerJoin) {
        own.push_back(condition);
      } else if (join->kind == Kind::kLeftJoin && FindReadChild(*condition, variables) == 0) {
        (*pushed)[0].push_back(condition);
      } else {
        remaining.push_back(condition);
      }
    }
    if (join->kind == Kind::kInnerJoin) {
      const ExpressionList derived = DeriveEqualities(*join, own);
      own.insert(own.end(), derived.begin(), derived.end());
    }
    for (const ExpressionPtr& condition : own) {
      const int child = FindReadChild(*condition, variables);
      const bool can_push =
          join->kind == Kind::kInnerJoin ? child >= 0 : join->kind == Kind::kLeftJoin && child == 1;
      (can_push ? (*pushed)[child] : join->conditions).push_back(condition);
      if (can_push || join->kind != Kind::kInnerJoin) continue;
      for (size_t i = 0; i < variables.size(); ++i) {
        if (const ExpressionPtr restriction = DeriveRestriction(*condition, variables[i])) {
          (*pushed)[i].push_back(restriction);
        }
      }
    }
    return remaining;
  }

  // Returns the conditions that must stay above the operation.
  static ExpressionList DistributeOverSetOperation(const Relation& operation,
                                                   const ExpressionList& conditions,
                                                   std::vector<ExpressionList>* pushed) {
    ExpressionList remaining;
    const VariableSet variables = GetOutputVariables(operation);
    const bool has_except = ContainsExcept(operation);
    for (const ExpressionPtr& condition : conditions) {
      if (IsVolatile(*condition) || ContainsSubquery(*condition) ||
          !Includes(variables, GetFreeVariables(*condition)) ||
          (has_except && !OnlyComparesVariables(*condition))) {
        remaining.push_back(condition);
        continue;
      }
      for (size_t i = 0; i < pushed->size(); ++i) {
        (*pushed)[i].push_back(
            ReplaceVariables(condition, operation.variables, operation.child_outputs[i]));
      }
    }
    return remaining;
  }

  // PostgreSQL makes it a join or a subplan, and pushes neither into a subquery.
  static bool IsRowDependentSubquery(const Expression& node) {
    return node.relation != nullptr &&
           (node.kind == Expression::Kind::kInSubquery || IsCorrelated(*node.relation));
  }

  static bool CanPassThrough(const Relation& relation, const Expression& condition) {
    if (IsVolatile(condition) || ReadsDefinitions(condition, relation.definitions)) return false;
    switch (relation.kind) {
      case Kind::kCompute:
        return !relation.ends_locking_query || !ContainsNode(condition, IsRowDependentSubquery);
      case Kind::kAggregate:
        return !relation.keys.empty() && !ReadsDefinitions(condition, relation.keys);
      case Kind::kWindow:
        return KeepsWholePartitions(condition, relation);
      case Kind::kOrder:
        return relation.limit == nullptr && relation.offset == nullptr;
      default:
        return false;
    }
  }

  // Returns the conditions that must stay above `relation`.
  ExpressionList PushIntoOperator(Relation* relation, ExpressionList conditions) {
    if (relation->kind == Kind::kInnerJoin) MergeInnerJoins(relation);
    std::vector<ExpressionList> pushed(relation->children.size());
    ExpressionList remaining;
    if (relation->kind >= Kind::kInnerJoin && relation->kind <= Kind::kFullJoin) {
      remaining = DistributeOverJoin(relation, conditions, &pushed);
    } else if (relation->kind >= Kind::kUnion && relation->kind <= Kind::kExcept) {
      remaining = DistributeOverSetOperation(*relation, conditions, &pushed);
    } else {
      for (const ExpressionPtr& original : conditions) {
        const ExpressionPtr condition = relation->kind == Kind::kCompute
                                            ? UndoRenamings(original, relation->definitions)
                                            : original;
        (CanPassThrough(*relation, *condition) ? pushed[0] : remaining).push_back(condition);
      }
    }
    for (size_t i = 0; i < pushed.size(); ++i) {
      PushIntoChild(&relation->children[i], std::move(pushed[i]));
    }
    if (relation->common_table != nullptr && visited_.insert(relation->common_table.get()).second) {
      Push(relation->common_table->body.get(), {});
    }
    VisitSubqueries(*relation);
    return remaining;
  }

  std::set<const void*> visited_;  // Steps and common tables.
  std::set<RelationPtr> visited_subqueries_;
};

}  // namespace

void PushDownConditions(Relation* root) { ConditionPusher().Push(root, {}); }

}  // namespace kintsugi::sql
