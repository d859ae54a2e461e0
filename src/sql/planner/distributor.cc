#include "sql/planner/distributor.h"

#include <algorithm>

#include "sql/parser.h"
#include "sql/planner/key_restriction.h"
#include "sql/planner/normalize.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

bool IsOnShards(const Relation& relation) {
  return relation.location.kind == Location::Kind::kShards;
}
bool IsNowhere(const Location& location) { return location.kind == Location::Kind::kNowhere; }

ExpressionPtr WrapHostCalls(const ExpressionPtr& expression, StatementContext* context) {
  if (!ContainsNode(*expression, IsHostNode)) return expression;
  if (IsHostNode(*expression) && GetFreeVariables(*expression).empty() &&
      !IsVolatile(*expression)) {
    return MakeSingleEvaluation(expression, context);
  }
  return MapArguments(
      expression, [&](const ExpressionPtr& argument) { return WrapHostCalls(argument, context); });
}

// Whether `relation` is the step that evaluates a call which WrapHostCalls has wrapped.
bool IsHoistedHostCall(const Relation& relation) {
  return relation.kind == Kind::kCompute && IsEmptyRow(*relation.children[0]) &&
         relation.definitions.size() == 1 && IsHostNode(*relation.definitions[0].expression) &&
         !IsCorrelated(relation);
}

bool IsVolatileFunction(const Relation& relation) {
  return relation.kind == Kind::kFunction && IsVolatile(relation) && !IsCorrelated(relation);
}

// Several set-returning calls of a select list are one subquery, which SQLite evaluates anew only
// if it is correlated.
Status RefuseVolatileSetCalls(const Relation& join) {
  if (join.kind != Kind::kInnerJoin ||
      (join.children.size() == 2 && HasAtMostOneRow(*join.children[0]))) {
    return {};
  }
  for (const RelationPtr& child : join.children) {
    const Relation& calls = child->kind == Kind::kFilter ? *child->children[0] : *child;
    if (calls.is_inner_loop && calls.kind != Kind::kFunction &&
        ContainsRelation(calls, IsVolatileFunction)) {
      return MakeUnsupportedError("a volatile set-returning call beside another in a select list");
    }
  }
  return {};
}

// Sets is_streamed for the WITH queries whose rows `relation` passes on one by one. Returns whether
// one of them is volatile.
bool MarkStreamedTables(const Relation& relation) {
  if (relation.is_located) return false;
  if (CommonTable* table = relation.common_table.get()) {
    if (table->reference_count > 1 ||
        ContainsRelation(*table->body, [](const Relation& node) { return node.is_locked; })) {
      return false;
    }
    table->is_streamed = true;
    MarkStreamedTables(*table->body);
    return IsVolatile(*table->body);
  }
  const bool passes_rows = relation.kind == Kind::kFilter || relation.kind == Kind::kCompute ||
                           relation.kind == Kind::kInnerJoin || relation.kind == Kind::kLeftJoin ||
                           (relation.kind == Kind::kOrder && relation.order_keys.empty());
  return passes_rows && MarkStreamedTables(*relation.children[0]);
}

// Replaces the children of `component` by their join, with the conditions that read only them.
void ExtractJoin(const JoinComponent& component, Relation* join) {
  Relation part{.kind = Kind::kInnerJoin};
  for (const size_t index : component.child_indexes) {
    part.children.push_back(std::exchange(join->children[index], nullptr));
  }
  const VariableSet variables = GetOutputVariables(part);
  std::erase_if(join->conditions, [&](const ExpressionPtr& condition) {
    const VariableSet read_variables = GetFreeVariables(*condition);
    const bool is_internal =
        Includes(variables, read_variables) && !(read_variables.empty() && IsVolatile(*condition));
    if (is_internal) part.conditions.push_back(condition);
    return is_internal;
  });
  join->children[component.child_indexes[0]] = MakeRelation(std::move(part));
}

// The component that stays on its shards should be the written or the largest one.
int GetStayingPriority(const JoinComponent& component, const Relation& join) {
  int priority = 0;
  for (const size_t index : component.child_indexes) {
    const auto is_locked = [](const Relation& node) { return node.is_locked; };
    if (!ContainsRelation(*join.children[index], is_locked)) continue;
    // Gathering a subquery with FOR UPDATE changes none of its locks.
    priority = std::max(
        priority, ContainsRelation(*join.children[index], &Relation::ends_locking_query) ? 3 : 4);
  }
  if (priority != 0) return priority;
  if (component.location.IsSingleShard()) return component.location.is_plain ? 1 : 0;
  return component.location.keys.empty() ? 2 : 1;
}

}  // namespace

void Distributor::HoistHostCalls(Relation* relation) {
  for (ExpressionPtr* slot : GetExpressionSlots(relation)) *slot = WrapHostCalls(*slot, context_);
}

Status Distributor::Distribute(Relation* relation) {
  if (relation->is_located) return {};
  if (relation->kind == Kind::kWrite) return DistributeWrite(relation);
  RETURN_IF_ERROR(RefuseVolatileSetCalls(*relation));
  const bool streams_volatile_rows =
      relation->limit != nullptr && !IsCorrelated(*relation) && MarkStreamedTables(*relation);
  for (const Expression* subquery : GetSubqueries(*relation)) {
    // GatherVolatileSubqueries makes it run once.
    if (subquery->kind == Expression::Kind::kExists && !IsCorrelated(*subquery->relation))
      MarkStreamedTables(*subquery->relation);
  }
  for (Relation* operand : GetOperands(*relation)) RETURN_IF_ERROR(Distribute(operand));
  RETURN_IF_ERROR(GatherVolatileSubqueries(*relation));
  if (relation->IsStep() && IsCorrelated(*relation->children[0])) {
    return MakeUnsupportedError("nextval or an administrative function in a correlated subquery");
  }
  if (relation->common_table) RETURN_IF_ERROR(ShareCommonTable(*relation->common_table));
  if (relation->kind == Kind::kFullJoin) {
    // Each side, and the condition, is evaluated twice.
    for (const RelationPtr& child : relation->children) {
      if (IsVolatile(*child) && !IsCorrelated(*child)) Gather(child.get());
    }
    if (IsVolatile(*relation)) {
      return MakeUnsupportedError(
          "a FULL JOIN with a volatile condition or a volatile, correlated side");
    }
  }

  relation->location = locator_.Locate(*relation);
  if (IsNowhere(relation->location)) RETURN_IF_ERROR(ResolveLocation(relation));
  RouteByRows(relation);
  relation->is_located = true;
  // A function in FROM is called once, and one in a select list for each row.
  const bool is_called_once = !relation->is_inner_loop && IsVolatileFunction(*relation);
  if (is_called_once || streams_volatile_rows) Gather(relation);
  return {};
}

Status Distributor::ShareCommonTable(const CommonTable& table) {
  if (table.is_streamed) return {};
  Relation* body = table.body.get();
  const bool is_volatile = IsVolatile(*body);
  const bool is_shared = table.reference_count > 1;
  if (!is_volatile && !(is_shared && IsMaterialized(table))) return {};
  if (IsCorrelated(*body)) {
    if (!is_volatile || !is_shared) return {};
    return MakeUnsupportedError("several references to a volatile, correlated WITH query");
  }
  // A write or a locking read sees later commits than the steps that read the snapshot.
  const bool may_see_other_data = ContainsRelation(*body, [&](const Relation& node) {
    return node.kind == Kind::kTable && (has_writes_ || node.is_locked);
  });
  if (is_volatile || may_see_other_data || DependsOnRowOrder(*body)) Gather(body);
  return {};
}

Status Distributor::ResolveLocation(Relation* relation) {
  const auto is_resolved = [&] {
    relation->location = locator_.Locate(*relation);
    return !IsNowhere(relation->location);
  };
  if (!IsHoistedHostCall(*relation)) HoistHostCalls(relation);
  for (Relation* operand : GetOperands(*relation)) RETURN_IF_ERROR(Distribute(operand));
  if (IsNowhere(locator_.LocateSource(*relation))) {
    if (relation->kind == Kind::kInnerJoin) RETURN_IF_ERROR(ResolveInnerJoin(relation));
    if (relation->kind == Kind::kLeftJoin) RETURN_IF_ERROR(ResolveLeftJoin(relation));
  }
  RETURN_IF_ERROR(GatherSubqueries(relation));
  if (is_resolved()) return {};
  if (relation->kind == Kind::kFilter) RETURN_IF_ERROR(SplitFilter(relation));
  if (relation->kind == Kind::kAggregate) SplitAggregation(relation);
  if (relation->kind == Kind::kOrder) RETURN_IF_ERROR(SplitOrder(relation));
  RETURN_IF_ERROR(MoveOperandsOffShards(relation));
  if (is_resolved()) return {};
  return MakeError(sqlstate::kInternalError, "the planner found no location for an operator");
}

void Distributor::Gather(Relation* relation) {
  if (!relation->IsStep()) {
    InsertParent(Kind::kGather, relation);
    relation->location = locator_.Locate(*relation);
    relation->is_located = true;
  }
  if (relation->kind != Kind::kGather || relation->location.is_large) return;
  const RelationPtr reference = MakeRelation(*relation);
  for (const VariableId variable : GetOutputVariables(*relation))
    small_gathers_[variable] = reference;
}

Status Distributor::MoveOffShards(Relation* relation) {
  if (!IsOnShards(*relation)) return {};
  const VariableSet outer_variables = GetFreeVariables(*relation);
  if (outer_variables.empty()) {
    Gather(relation);
    return {};
  }
  // Above a correlated child, the local conditions would be split off again without end.
  if (relation->kind == Kind::kFilter && !IsCorrelated(*relation->children[0])) {
    ExpressionList local;
    std::erase_if(relation->conditions, [&](const ExpressionPtr& condition) {
      const bool is_local =
          !Intersects(GetFreeVariables(*condition), outer_variables) && !IsVolatile(*condition);
      if (is_local) local.push_back(condition);
      return is_local;
    });
    RelationPtr& child = relation->children[0];
    child = MakeFilter(child, std::move(local));
    RETURN_IF_ERROR(Distribute(child.get()));
    RETURN_IF_ERROR(AddSemiJoins(relation->conditions, &child));
  }
  RETURN_IF_ERROR(MoveOperandsOffShards(relation));
  relation->location = locator_.Locate(*relation);
  return {};
}

Status Distributor::MoveOperandsOffShards(Relation* relation) {
  for (Relation* operand : GetOperands(*relation)) RETURN_IF_ERROR(MoveOffShards(operand));
  return {};
}

Status Distributor::AddSemiJoins(const ExpressionList& conditions, RelationPtr* rows) {
  if (!IsOnShards(**rows) || (*rows)->location.IsSingleShard() || IsCorrelated(**rows)) return {};
  const VariableSet variables = GetOutputVariables(**rows);
  ExpressionList memberships;
  for (const ExpressionPtr& condition : conditions) {
    if (!IsNativeEquality(*condition)) continue;
    for (size_t i = 0; i < 2; ++i) {
      const ExpressionPtr& own = condition->arguments[i];
      const auto gather = small_gathers_.find(GetHashedVariable(condition->arguments[1 - i]));
      if (gather == small_gathers_.end() || !variables.contains(GetHashedVariable(own)) ||
          !GetOutputVariables(*gather->second).contains(gather->first) ||
          variables.contains(gather->first)) {
        continue;
      }
      // Several expressions may share a subquery, and the gather may evaluate one of them.
      const auto is_rows = [&](const Relation& node) { return &node == rows->get(); };
      if (ContainsRelation(*gather->second, is_rows, /*enters_steps=*/true)) continue;
      memberships.push_back(MakeExpression({.kind = Expression::Kind::kInSubquery,
                                            .type = types::oid::kBool,
                                            .arguments = {own},
                                            .relation = gather->second,
                                            .outputs = {gather->first}}));
    }
  }
  *rows = MakeFilter(*rows, std::move(memberships));
  return Distribute(rows->get());
}

Status Distributor::GatherSubquery(const Expression& subquery) {
  Relation* rows = subquery.relation.get();
  if (subquery.kind != Expression::Kind::kInSubquery && !HasAtMostOneRow(*rows)) {
    // A second row is enough to fail a scalar subquery.
    InsertParent(Kind::kOrder, rows);
    rows->limit =
        MakeInteger(types::oid::kInt8, subquery.kind == Expression::Kind::kExists ? 1 : 2);
    RETURN_IF_ERROR(Distribute(rows));
  } else if (subquery.kind == Expression::Kind::kInSubquery && IsOnShards(*rows)) {
    InsertParent(Kind::kAggregate, rows);
    for (const VariableId output : VariableSet(subquery.outputs.begin(), subquery.outputs.end())) {
      rows->keys.push_back({output, context_->MakeReference(output)});
    }
    RETURN_IF_ERROR(Distribute(rows));
  }
  Gather(rows);
  return {};
}

Status Distributor::GatherVolatileSubqueries(const Relation& relation) {
  for (const Expression* subquery : GetSubqueries(relation)) {
    Relation* rows = subquery->relation.get();
    if (!IsVolatile(*rows) || IsCorrelated(*rows)) continue;
    RETURN_IF_ERROR(Distribute(rows));
    RETURN_IF_ERROR(GatherSubquery(*subquery));
  }
  return {};
}

// Gathers the uncorrelated subqueries that cannot run where the operator's rows are.
Status Distributor::GatherSubqueries(Relation* relation) {
  Location location = locator_.LocateSource(*relation);
  for (const Expression* subquery : GetSubqueries(*relation)) {
    Location combined = locator_.AddSubquery(location, *relation, *subquery);
    if (!IsNowhere(combined)) {
      location = std::move(combined);
    } else if (!subquery->relation->IsStep() && !IsCorrelated(*subquery->relation)) {
      RETURN_IF_ERROR(GatherSubquery(*subquery));
    }
  }
  return {};
}

Status Distributor::ResolveInnerJoin(Relation* join) {
  std::vector<RelationPtr>& children = join->children;
  const bool is_lateral =
      std::any_of(children.begin(), children.end(),
                  [](const RelationPtr& child) { return IsCorrelated(*child); });
  std::vector<JoinComponent> components = locator_.FindComponents(*join);
  std::stable_sort(components.begin(), components.end(), [&](const auto& left, const auto& right) {
    return GetStayingPriority(left, *join) < GetStayingPriority(right, *join);
  });
  for (const RelationPtr& child : children) {
    const Location& location = child->location;
    if ((location.needs_coordinator || location.may_differ || is_lateral) && !IsOnShards(*child) &&
        !IsEvaluatedPerRow(*child)) {
      Gather(child.get());
    }
  }
  if (is_lateral) return {};

  // Gather one component after another, the smallest first, until the rest can run together.
  std::vector<RelationPtr> parts;
  for (const JoinComponent& component : components) {
    if (component.child_indexes.size() > 1) ExtractJoin(component, join);
    parts.push_back(children[component.child_indexes[0]]);
  }
  std::erase(children, nullptr);
  for (const RelationPtr& part : parts) RETURN_IF_ERROR(Distribute(part.get()));
  for (const RelationPtr& part : parts) {
    if (!IsNowhere(locator_.LocateSource(*join))) break;
    RelationPtr& child = *std::find(children.begin(), children.end(), part);
    RETURN_IF_ERROR(AddSemiJoins(join->conditions, &child));
    RETURN_IF_ERROR(MoveOffShards(child.get()));
  }
  return {};
}

Status Distributor::ResolveLeftJoin(Relation* join) {
  Relation* left = join->children[0].get();
  RelationPtr& right = join->children[1];
  const bool is_left_small = IsOnShards(*left)
                                 ? !left->location.keys.empty() || left->location.is_plain
                                 : !left->location.is_large;
  const bool is_right_sharded =
      IsOnShards(*right) && (!right->location.IsSingleShard() || IsCorrelated(*right));
  if (is_left_small && is_right_sharded && !IsCorrelated(*left)) {
    Gather(left);
    RETURN_IF_ERROR(AddSemiJoins(join->conditions, &right));
  }
  if (IsCorrelated(*right)) return MoveOffShards(right.get());
  Gather(right.get());
  return {};
}

// Moves the conditions that the child's shards can check into a filter of their own.
Status Distributor::SplitFilter(Relation* filter) {
  Relation lower{.kind = Kind::kFilter, .children = filter->children};
  ExpressionList remaining;
  for (const ExpressionPtr& condition : filter->conditions) {
    lower.conditions.push_back(condition);
    if ((ContainsSubquery(*condition) || ContainsNode(*condition, IsHostNode)) &&
        IsNowhere(locator_.Locate(lower))) {
      lower.conditions.pop_back();
      remaining.push_back(condition);
    }
  }
  filter->conditions = std::move(remaining);
  filter->children = {MakeFilter(filter->children[0], std::move(lower.conditions))};
  return Distribute(filter->children[0].get());
}

// Rows that are joined on the distribution column become a step, so that they can choose shards.
void Distributor::RouteByRows(Relation* relation) {
  const Location& location = relation->location;
  if (!IsOnShards(*relation) || location.is_plain || !location.keys.empty() ||
      (relation->kind != Kind::kFilter && relation->kind != Kind::kInnerJoin)) {
    return;
  }
  for (const ExpressionPtr& condition : relation->conditions) {
    const ShardKey key = FindKeyRows(*condition, *relation, location);
    if (key.rows == nullptr) continue;
    Gather(key.rows.get());
    relation->location = locator_.Locate(*relation);
    return;
  }
}

}  // namespace kintsugi::sql
