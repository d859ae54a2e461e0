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

bool IsCall(const Relation& node) {
  return node.kind == Kind::kRoutine || node.kind == Kind::kSequence;
}

bool IsStableCall(const Relation* call) {
  return call->kind == Kind::kRoutine && call->object_id == user_routine::kStableFunction;
}

bool ContainsCall(const Relation& relation) {
  return ContainsRelation(relation, IsCall, /*enters_steps=*/true);
}

bool ContainsCall(const Expression& expression) {
  return ContainsNode(expression, [](const Expression& node) {
    return node.relation != nullptr && ContainsCall(*node.relation);
  });
}

bool ContainsOperand(const Relation& relation, const Relation& operand) {
  const auto is_operand = [&](const Relation& node) { return &node == &operand; };
  return ContainsRelation(relation, is_operand, /*enters_steps=*/true);
}

// The calls that run only if `relation` is read. Those of a write in WITH run in any case.
std::vector<const Relation*> ListLazyCalls(const Relation& relation) {
  std::vector<const Relation*> nodes = {&relation};
  std::set<const Relation*> listed = {&relation};
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (nodes[i]->kind == Kind::kWrite) continue;
    for (const Relation* operand : GetOperands(*nodes[i])) {
      if (listed.insert(operand).second) nodes.push_back(operand);
    }
  }
  std::erase_if(nodes, [](const Relation* node) { return !IsCall(*node); });
  return nodes;
}

// Whether `condition` may be evaluated in an earlier step, or twice.
bool IsMovable(const Expression& condition) {
  return !IsVolatile(condition) && !ContainsCall(condition);
}

// Returns EXISTS of the step `rows`.
ExpressionPtr MakeExistenceTest(const RelationPtr& rows) {
  // A node of its own, because the planner rewrites a subquery's relation in place.
  const RelationPtr reference = MakeRelation({.kind = Kind::kGather, .children = {rows}});
  return MakeExpression(
      {.kind = Expression::Kind::kExists, .type = oid::kBool, .relation = reference});
}

ExpressionPtr MakeNonzeroTest(const ExpressionPtr& limit) {
  return MakeNot(MakeNotDistinct(limit, MakeInteger(oid::kInt8, 0)));
}

// What the references to a WITH query read of it together.
Demand MergeDemands(const std::vector<Demand>& demands) {
  const ExpressionPtr zero = MakeInteger(oid::kInt8, 0);
  Demand merged;
  ExpressionList guards;
  ExpressionList row_counts;
  bool stops_early = false;
  for (Demand demand : demands) {
    // These may depend on the calls of the WITH query itself.
    std::erase_if(demand.guards, [](const ExpressionPtr& guard) { return ContainsCall(*guard); });
    if (demand.row_count != nullptr && ContainsCall(*demand.row_count)) demand.row_count = nullptr;
    if (demand.guards.empty() && demand.row_count == nullptr) return {};
    guards.push_back(demand.guards.empty() ? MakeBoolean(true) : MakeAnd(demand.guards));
    ExpressionPtr row_count = MakeInteger(oid::kInt8, INT64_MAX);
    if (demand.row_count != nullptr) {
      row_count =
          MakeExpression(Expression::Kind::kCoalesce, oid::kInt8, {demand.row_count, row_count});
      stops_early = true;
      merged.is_exact &= demand.is_exact;
    }
    row_counts.push_back(
        MakeExpression(Expression::Kind::kCase, oid::kInt8, {guards.back(), row_count, zero}));
  }
  merged.guards = {MakeOr(std::move(guards))};
  if (stops_early) merged.row_count = MakeFunctionCall("greatest", std::move(row_counts));
  return merged;
}

// Skips the operators of a select list, which return one row for each.
const Relation& SkipSelectList(const Relation& relation) {
  const bool is_skipped = relation.kind == Kind::kCompute || relation.kind == Kind::kSequence ||
                          relation.is_select_item;
  return is_skipped ? SkipSelectList(*relation.children[0]) : relation;
}

// False for the OFFSET above a select list with calls, whose rows were sorted before those.
bool SortsRows(const Relation& relation) {
  return !relation.order_keys.empty() &&
         !(relation.offset != nullptr && SkipSelectList(*relation.children[0]).keeps_offset_rows);
}

bool CallsInLaterBranch(const Relation& relation) {
  return relation.kind == Kind::kUnion && relation.keeps_duplicates &&
         std::any_of(relation.children.begin() + 1, relation.children.end(),
                     [](const RelationPtr& child) { return !ListLazyCalls(*child).empty(); });
}

Status MakeLimitError() {
  return MakeUnsupportedError(
      "a function with side effects in a subquery that this LIMIT or EXISTS reads only in part");
}

class CallRestrictor {
 public:
  explicit CallRestrictor(StatementContext* context) : context_(context) {}

  Status Visit(Relation* relation, Demand demand) {
    if (!ContainsCall(*relation) || !visited_.insert(relation).second) return {};
    if (relation->kind == Kind::kWrite || relation->kind == Kind::kGather) demand = {};
    if (relation->write) {
      target_variables_.insert(relation->write->target_variables.begin(),
                               relation->write->target_variables.end());
    }
    RETURN_IF_ERROR(VisitSubqueries(relation, demand));
    if (const CommonTable* table = relation->common_table.get()) {
      if (table->reference_count == 1) return Visit(table->body.get(), demand);
      auto entry = std::ranges::find(shared_queries_, table->body.get(), &SharedQuery::body);
      if (entry == shared_queries_.end())
        entry = shared_queries_.insert(entry, {table->body.get()});
      entry->demands.push_back(std::move(demand));
      return {};
    }
    if (relation->kind == Kind::kFilter || relation->kind == Kind::kInnerJoin) {
      ApplyConditions(relation, &demand);
    }
    switch (relation->kind) {
      case Kind::kFilter:
      case Kind::kCompute:
        break;
      case Kind::kSequence:
      case Kind::kRoutine:
        // A guard on the outer rows would hide the correlation from the distributor.
        if (IsCorrelated(*relation->children[0])) {
          return MakeUnsupportedError(
              "nextval, or a function that is not inlined, in a correlated subquery");
        }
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
          if (demand.row_count != nullptr && CallsInLaterBranch(*relation)) return MakeLimitError();
          break;
        }
        [[fallthrough]];
      default:
        demand = {.guards = demand.guards};
    }
    for (const RelationPtr& child : relation->children) RETURN_IF_ERROR(Visit(child.get(), demand));
    return {};
  }

  // Visits each WITH query with several references after all of those.
  Status VisitSharedQueries() {
    while (!shared_queries_.empty()) {
      const auto next = std::ranges::find_if(shared_queries_, [&](const SharedQuery& query) {
        return std::ranges::none_of(shared_queries_, [&](const SharedQuery& other) {
          return other.body != query.body && ContainsOperand(*other.body, *query.body);
        });
      });
      const SharedQuery query = std::move(*next);
      shared_queries_.erase(next);
      RETURN_IF_ERROR(Visit(query.body, MergeDemands(query.demands)));
    }
    return {};
  }

 private:
  struct SharedQuery {
    Relation* body = nullptr;
    std::vector<Demand> demands;  // Of its references.
  };

  bool IsWrittenScan(const Relation& node) const {
    return node.kind == Kind::kTable && target_variables_.contains(node.variables[0]);
  }

  // Whether the calls of `subquery`, in a select list over `rows`, must wait for the first row.
  static bool NeedsRowGuard(const Relation& subquery, const Relation& rows) {
    return std::ranges::any_of(ListLazyCalls(subquery),
                               [&](const Relation* call) { return !ContainsOperand(rows, *call); });
  }

  // A statement locks its rows before a guard can read them, but an awaited advisory lock must
  // precede the row locks.
  Status CheckLockOrder(const Relation& subquery, const Relation& rows) const {
    const auto locks_rows = [&](const Relation& node) {
      return node.is_locked || IsWrittenScan(node);
    };
    const auto awaits_lock = [&](const Relation* call) {
      return call->awaits_transaction_lock && !ContainsOperand(rows, *call);
    };
    if (!ContainsRelation(rows, locks_rows) ||
        std::ranges::none_of(ListLazyCalls(subquery), awaits_lock))
      return {};
    return MakeUnsupportedError(
        "pg_advisory_xact_lock in a subquery of SET, or of the select list of FOR UPDATE,");
  }

  // Returns a step that has a row if `*rows` has one.
  Result<RelationPtr> AddRowGuard(RelationPtr* rows) {
    if (IsCorrelated(**rows)) {
      return MakeUnsupportedError("a function with side effects within a correlated subquery");
    }
    const auto is_reference_target = [&](const Relation& node) {
      return IsWrittenScan(node) && !node.is_locked;
    };
    if (ContainsRelation(**rows, is_reference_target)) return AddReferenceRowGuard(rows);
    if (!(*rows)->IsStep()) *rows = MakeRelation({.kind = Kind::kGather, .children = {*rows}});
    return *rows;
  }

  // The write of a reference table scans that table itself, so the guard scans it once more.
  Result<RelationPtr> AddReferenceRowGuard(RelationPtr* rows) {
    const bool is_filter = (*rows)->kind == Kind::kFilter;
    Relation scan = is_filter ? *(*rows)->children[0] : **rows;
    if (scan.kind != Kind::kTable || IsVolatile(**rows) || !GetSubqueries(**rows).empty()) {
      return MakeUnsupportedError(
          "a function with side effects in SET, if the UPDATE of a reference table has a join, or "
          "a subquery or a volatile call in WHERE,");
    }
    std::map<VariableId, ExpressionPtr> copies;
    for (VariableId& variable : scan.variables) {
      const VariableId original = variable;
      variable = context_->AddVariable(context_->GetVariable(original));
      copies[original] = context_->MakeReference(variable);
    }
    ExpressionList conditions = (*rows)->conditions;
    for (ExpressionPtr& condition : conditions) {
      condition = MapVariables(
          condition, [&](const ExpressionPtr& variable) { return copies.at(variable->id); });
    }
    const RelationPtr first_row = MakeRelation(
        {.kind = Kind::kOrder,
         .children = {MakeFilter(MakeRelation(std::move(scan)), std::move(conditions))},
         .limit = MakeInteger(oid::kInt8, 1)});
    RelationPtr step = MakeRelation({.kind = Kind::kGather, .children = {first_row}});
    // A row that is committed after the guard's scan must not get the result of a skipped call.
    if (!is_filter) *rows = MakeRelation({.kind = Kind::kFilter, .children = {*rows}});
    (*rows)->conditions.push_back(MakeExistenceTest(step));
    return step;
  }

  Status VisitSubqueries(Relation* relation, const Demand& demand) {
    RelationPtr row_guard;
    for (const Expression* subquery : GetSubqueries(*relation)) {
      if (!ContainsCall(*subquery->relation)) continue;
      Demand inner{.guards = demand.guards};
      if (subquery->kind == Expression::Kind::kExists) inner.row_count = MakeInteger(oid::kInt8, 1);
      // A subquery of a select list is evaluated when the first row needs it.
      // The guard gathers the rows, which a stable function does not justify in an aggregation.
      const bool is_select_list =
          relation->kind == Kind::kCompute ||
          ((relation->kind == Kind::kAggregate || relation->kind == Kind::kWindow) &&
           !std::ranges::all_of(ListLazyCalls(*subquery->relation), IsStableCall));
      if (is_select_list && !IsEmptyRow(SkipSelectList(*relation->children[0])) &&
          NeedsRowGuard(*subquery->relation, *relation->children[0])) {
        RETURN_IF_ERROR(CheckLockOrder(*subquery->relation, *relation->children[0]));
        if (row_guard == nullptr) {
          ASSIGN_OR_RETURN(row_guard, AddRowGuard(&relation->children.front()));
        }
        inner.guards.push_back(MakeExistenceTest(row_guard));
      }
      RETURN_IF_ERROR(Visit(subquery->relation.get(), std::move(inner)));
    }
    return {};
  }

  void ApplyConditions(Relation* relation, Demand* demand) {
    Relation& child = *relation->children[0];
    const bool filters_calls =
        relation->kind == Kind::kFilter && (child.is_select_item || child.kind == Kind::kSequence);
    if (filters_calls && !child.is_in_common_table) {
      const VariableSet inputs = GetOutputVariables(*child.children[0]);
      const VariableSet filterable = child.filterable_variables.value_or(inputs);
      ExpressionList moved;
      std::erase_if(relation->conditions, [&](const ExpressionPtr& condition) {
        const VariableSet variables = GetFreeVariables(*condition);
        const bool moves =
            IsMovable(*condition) && Includes(inputs, variables) && Includes(filterable, variables);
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
      demand->guards.push_back(MakeNonzeroTest(order.limit));
      demand->row_count = order.limit;
      if (order.offset != nullptr) {
        demand->row_count = MakeOperatorCall(
            "+", order.limit,
            MakeExpression(Expression::Kind::kCoalesce, oid::kInt8, {order.offset, zero}));
      }
    }
    if (order.limit != nullptr || order.offset != nullptr) demand->is_exact = !stops_earlier;
    if (SortsRows(order)) *demand = {.guards = demand->guards};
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
  std::vector<SharedQuery> shared_queries_;  // Not yet visited.
  VariableSet target_variables_;             // Of the writes above the visited relation.
};

bool HasSeveralInputRows(const Relation& call) {
  return !HasAtMostOneRow(SkipSelectList(*call.children[0]));
}

// Whether all calls are in a chain of operators that each map one row to at most one.
bool CallsPerRow(const Relation& relation) {
  const bool maps_rows = relation.kind == Kind::kCompute || relation.kind == Kind::kFilter ||
                         relation.kind == Kind::kSequence ||
                         (relation.is_select_item && relation.limit == nullptr);
  if (!maps_rows || !GetSubqueries(relation).empty()) return false;
  const Relation& child = *relation.children[0];
  if (ContainsCall(child)) return CallsPerRow(child);
  return HasSeveralInputRows(relation);
}

// Whether PostgreSQL may make a call after the first row of `relation`.
bool MayCallBetweenRows(const Relation& relation, std::set<const Relation*>* visited) {
  const bool reads_all_rows_first = relation.kind == Kind::kWrite ||
                                    (relation.kind == Kind::kAggregate && relation.keys.empty()) ||
                                    SortsRows(relation);
  if (reads_all_rows_first || !visited->insert(&relation).second) return false;
  if (IsCall(relation) && HasSeveralInputRows(relation)) return true;
  return CallsInLaterBranch(relation) ||
         std::ranges::any_of(GetOperands(relation), [&](const Relation* operand) {
           return MayCallBetweenRows(*operand, visited);
         });
}

}  // namespace

CallOrder FindCallOrder(const Relation& query) {
  if (!ContainsCall(query)) return CallOrder::kAtOnce;
  if (CallsPerRow(query)) return CallOrder::kPerRow;
  std::set<const Relation*> visited;
  return MayCallBetweenRows(query, &visited) ? CallOrder::kIrregular : CallOrder::kAtOnce;
}

Status RestrictRoutineCalls(std::span<Relation* const> roots, StatementContext* context) {
  CallRestrictor restrictor(context);
  for (Relation* root : roots) RETURN_IF_ERROR(restrictor.Visit(root, {}));
  return restrictor.VisitSharedQueries();
}

}  // namespace kintsugi::sql
