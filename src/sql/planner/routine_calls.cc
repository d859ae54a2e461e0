#include "sql/planner/routine_calls.h"

#include <algorithm>

#include "sql/parser.h"
#include "sql/planner/normalize.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
namespace oid = types::oid;

// What the operators above a relation read of it.
struct Demand {
  ExpressionList guards;    // Conditions of no variable. If one does not hold, no row is read.
  ExpressionPtr row_count;  // If set, reading stops early.
  bool is_exact = true;     // It stops after `row_count` rows of this relation.
};

bool ContainsRoutine(const Relation& relation) {
  const auto is_routine = [](const Relation& node) { return node.kind == Kind::kRoutine; };
  return ContainsRelation(relation, is_routine, /*enters_steps=*/true);
}

// Whether `condition` may be evaluated in an earlier step, or twice.
bool IsMovable(const Expression& condition) {
  return !IsVolatile(condition) && !ContainsNode(condition, [](const Expression& node) {
    return node.relation != nullptr && ContainsRoutine(*node.relation);
  });
}

// Skips the operators of a select list, which return one row for each.
const Relation& SkipSelectList(const Relation& relation) {
  const bool is_skipped = relation.kind == Kind::kCompute || relation.kind == Kind::kSequence ||
                          relation.is_select_item;
  return is_skipped ? SkipSelectList(*relation.children[0]) : relation;
}

Status MakeLimitError() {
  return MakeUnsupportedError(
      "a function with side effects in a subquery that this LIMIT or EXISTS reads only in part");
}

class CallRestrictor {
 public:
  explicit CallRestrictor(StatementContext* context) : context_(context) {}

  Status Visit(Relation* relation, Demand demand) {
    if (!ContainsRoutine(*relation) || !visited_.insert(relation).second) return {};
    if (relation->kind == Kind::kWrite || relation->kind == Kind::kGather) demand = {};
    if (relation->write) {
      target_variables_.insert(relation->write->target_variables.begin(),
                               relation->write->target_variables.end());
    }
    RETURN_IF_ERROR(VisitSubqueries(relation, demand));
    if (const CommonTable* table = relation->common_table.get()) {
      return Visit(table->body.get(), table->reference_count == 1 ? demand : Demand());
    }
    if (relation->kind == Kind::kFilter || relation->kind == Kind::kInnerJoin) {
      ApplyConditions(relation, &demand);
    }
    switch (relation->kind) {
      case Kind::kFilter:
      case Kind::kCompute:
      case Kind::kSequence:
        break;
      case Kind::kRoutine:
        RETURN_IF_ERROR(RestrictInput(relation, &demand));
        break;
      case Kind::kOrder:
        ApplyLimit(*relation, &demand);
        break;
      case Kind::kInnerJoin:
      case Kind::kLeftJoin:
      case Kind::kFullJoin:
        demand.is_exact = false;
        break;
      case Kind::kUnion:
        if (relation->keeps_duplicates) {
          const auto has_routine = [](const RelationPtr& child) { return ContainsRoutine(*child); };
          if (demand.row_count != nullptr &&
              std::any_of(relation->children.begin() + 1, relation->children.end(), has_routine)) {
            return MakeLimitError();
          }
          break;
        }
        [[fallthrough]];
      default:
        demand = {.guards = demand.guards};
    }
    for (const RelationPtr& child : relation->children) RETURN_IF_ERROR(Visit(child.get(), demand));
    return {};
  }

 private:
  // Such rows cannot be read first: a call may take an advisory lock, which must precede their
  // locks.
  bool LocksRows(const Relation& rows) const {
    return ContainsRelation(rows, [&](const Relation& node) {
      return node.kind == Kind::kTable &&
             (node.is_locked || target_variables_.contains(node.variables[0]));
    });
  }

  Status VisitSubqueries(Relation* relation, const Demand& demand) {
    for (const Expression* subquery : GetSubqueries(*relation)) {
      if (!ContainsRoutine(*subquery->relation)) continue;
      Demand inner{.guards = demand.guards};
      if (subquery->kind == Expression::Kind::kExists) inner.row_count = MakeInteger(oid::kInt8, 1);
      // A subquery of a select list is evaluated when the first row needs it.
      if (relation->kind == Kind::kCompute && !IsEmptyRow(SkipSelectList(*relation)) &&
          !LocksRows(*relation->children[0])) {
        RelationPtr& rows = relation->children[0];
        if (IsCorrelated(*rows)) {
          return MakeUnsupportedError("a function with side effects within a correlated subquery");
        }
        if (!rows->IsStep()) rows = MakeRelation({.kind = Kind::kGather, .children = {rows}});
        // A node of its own, because the planner rewrites a subquery's relation in place.
        const RelationPtr reference = MakeRelation({.kind = Kind::kGather, .children = {rows}});
        inner.guards.push_back(MakeExpression(
            {.kind = Expression::Kind::kExists, .type = oid::kBool, .relation = reference}));
      }
      RETURN_IF_ERROR(Visit(subquery->relation.get(), std::move(inner)));
    }
    return {};
  }

  void ApplyConditions(Relation* relation, Demand* demand) {
    Relation& child = *relation->children[0];
    const bool filters_calls = relation->kind == Kind::kFilter && child.is_select_item;
    if (filters_calls && !child.is_in_common_table) {
      const VariableSet inputs = GetOutputVariables(*child.children[0]);
      ExpressionList moved;
      std::erase_if(relation->conditions, [&](const ExpressionPtr& condition) {
        const bool moves = IsMovable(*condition) && Includes(inputs, GetFreeVariables(*condition));
        if (moves) moved.push_back(condition);
        return moves;
      });
      FilterInput(&child, std::move(moved));
    }
    ExpressionList row_conditions;
    for (const ExpressionPtr& condition : relation->conditions) {
      const bool is_guard = IsMovable(*condition) && GetFreeVariables(*condition).empty();
      (is_guard ? demand->guards : row_conditions).push_back(condition);
    }
    if (row_conditions.empty()) return;
    if (filters_calls && demand->row_count != nullptr && demand->is_exact &&
        row_conditions.size() == 1 && IsTrueTest(*row_conditions[0], child.variables[0])) {
      child.limit = demand->row_count;
    }
    demand->is_exact = false;
  }

  // Whether `condition` holds exactly if the boolean `variable` is true.
  bool IsTrueTest(const Expression& condition, VariableId variable) {
    if (condition.kind == Expression::Kind::kVariable) return condition.id == variable;
    return (IsNativeEquality(condition) || condition.kind == Expression::Kind::kNotDistinct) &&
           IsTrueTest(*condition.arguments[0], variable) &&
           context_->AreEqual(*condition.arguments[1], *MakeBoolean(true));
  }

  static void ApplyLimit(const Relation& order, Demand* demand) {
    const bool stops_earlier = demand->row_count != nullptr;
    if (order.limit != nullptr) {
      const ExpressionPtr zero = MakeInteger(oid::kInt8, 0);
      demand->guards.push_back(MakeNot(MakeNotDistinct(order.limit, zero)));
      demand->row_count = order.limit;
      if (order.offset != nullptr) {
        demand->row_count = MakeOperatorCall(
            "+", order.limit,
            MakeExpression(Expression::Kind::kCoalesce, oid::kInt8, {order.offset, zero}));
      }
    }
    if (order.limit != nullptr || order.offset != nullptr) demand->is_exact = !stops_earlier;
    if (!order.order_keys.empty()) *demand = {.guards = demand->guards};
  }

  static void FilterInput(Relation* routine, ExpressionList conditions) {
    if (conditions.empty()) return;
    RelationPtr& input = routine->children[0];
    input = MakeFilter(input, std::move(conditions));
    PushDownConditions(input.get());
  }

  static Status RestrictInput(Relation* routine, Demand* demand) {
    RelationPtr& input = routine->children[0];
    if (demand->row_count != nullptr && !HasAtMostOneRow(SkipSelectList(*input))) {
      if (demand->is_exact) {
        input =
            MakeRelation({.kind = Kind::kOrder, .children = {input}, .limit = demand->row_count});
      } else if (routine->limit == nullptr) {
        return MakeLimitError();
      }
    }
    // An earlier call of the select list would run for the rows after the last one that is read.
    if (routine->limit == nullptr) *demand = {.guards = demand->guards};
    // The filter finds the guards for any routine below it.
    FilterInput(routine, std::exchange(demand->guards, {}));
    return {};
  }

  StatementContext* const context_;
  std::set<const Relation*> visited_;
  VariableSet target_variables_;  // Of the writes above the visited relation.
};

}  // namespace

Status RestrictRoutineCalls(Relation* root, StatementContext* context) {
  return CallRestrictor(context).Visit(root, {});
}

}  // namespace kintsugi::sql
