#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/packed_common_tables.h"
#include "sql/binder/select_clauses.h"
#include "sql/binder/view_recorder.h"
#include "sql/binder/window_operators.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::Node;
namespace oid = types::oid;

constexpr unsigned kTargetFeatures = Clause::kAggregates | Clause::kWindows | Clause::kSetCalls |
                                     Clause::kStepCalls | Clause::kRoutines;

// Returns `value` with each reference to one of `aggregates` replaced by a reference to the first
// equal one. Only volatile aggregates have duplicates.
ExpressionPtr MergeEqualAggregates(const ExpressionPtr& value,
                                   const std::vector<Definition>& aggregates,
                                   StatementContext* context) {
  if (value->kind != Expression::Kind::kVariable) {
    return MapArguments(value, [&](const ExpressionPtr& argument) {
      return MergeEqualAggregates(argument, aggregates, context);
    });
  }
  const auto referenced = std::ranges::find(aggregates, value->id, &Definition::variable);
  if (referenced == aggregates.end()) return value;
  const auto first = std::find_if(aggregates.begin(), referenced, [&](const Definition& other) {
    return context->AreEqual(*other.expression, *referenced->expression);
  });
  return first == referenced ? value : context->MakeReference(first->variable);
}

// Returns the member of `candidates` that equals `value`, or null.
ExpressionPtr FindEqual(const ExpressionList& candidates, const Expression& value,
                        StatementContext* context) {
  for (const ExpressionPtr& candidate : candidates) {
    if (context->AreEqual(*candidate, value)) return candidate;
  }
  return nullptr;
}

LockModes GetLockMode(pg_query::LockClauseStrength strength) {
  if (strength == pg_query::LCS_FORKEYSHARE) return lock_mode::kKeyShare;
  if (strength == pg_query::LCS_FORSHARE) return lock_mode::kShare;
  return strength == pg_query::LCS_FORNOKEYUPDATE ? lock_mode::kNoKeyUpdate : lock_mode::kUpdate;
}

Status LockTables(Relation* relation, const pg_query::LockingClause& locking,
                  std::vector<TableId>* table_ids) {
  if (relation->kind == Kind::kTable) {
    if (relation->table->kind() == catalog::TABLE_REFERENCE) {
      return MakeUnsupportedError(
          fmt::format("locking rows of the reference table \"{}\"", relation->table->name()));
    }
    relation->is_locked = true;
    relation->lock_modes |= GetLockMode(locking.strength());
    relation->fails_if_locked |= locking.wait_policy() == pg_query::LockWaitError;
    relation->skips_locked_rows =
        !relation->fails_if_locked &&
        (relation->skips_locked_rows || locking.wait_policy() == pg_query::LockWaitSkip);
    table_ids->push_back(relation->table->id());
  }
  if (relation->kind == Kind::kAggregate || relation->kind == Kind::kWindow ||
      (relation->kind >= Kind::kUnion && relation->kind <= Kind::kRecursiveUnion)) {
    return MakeUnsupportedError("locking rows of a subquery that does not return table rows");
  }
  for (const RelationPtr& child : relation->children) {
    RETURN_IF_ERROR(LockTables(child.get(), locking, table_ids));
  }
  return {};
}

}  // namespace

bool IsStar(const Node& node) {
  return node.has_column_ref() && node.column_ref().fields().rbegin()->has_a_star();
}

Result<ScopeItem> Binder::BindValues(const NodeList& rows, Scope* outer) {
  Scope scope{.parent = outer};
  Relation values{.kind = Kind::kValues};
  for (const Node& row : rows) {
    ASSIGN_OR_RETURN(values.rows.emplace_back(), BindList(row.list().items(), {&scope, "VALUES"}));
    if (values.rows.back().size() != values.rows[0].size()) {
      return MakeError(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
    }
  }
  RETURN_IF_ERROR(CheckListSize(values.rows[0].size(), "result columns"));
  ScopeItem item{.name = "*VALUES*"};
  for (size_t i = 0; i < values.rows[0].size(); ++i) {
    std::vector<ExpressionPtr*> column;
    for (ExpressionList& row : values.rows) column.push_back(&row[i]);
    ASSIGN_OR_RETURN(const types::Type type, CoerceToCommonType(column, "VALUES"));
    ExpressionList inputs;
    for (const ExpressionPtr* value : column) inputs.push_back(*value);
    values.variables.push_back(context_->AddVariable(type, inputs));
    item.columns.push_back(
        {fmt::format("column{}", i + 1), context_->MakeReference(values.variables.back())});
  }
  item.relation = MakeRelation(std::move(values));
  return item;
}

Status Binder::ExpandStar(const pg_query::ColumnRef& node, const Scope& scope,
                          std::vector<NamedValue>* targets) {
  std::vector<const ScopeItem*> items;
  if (node.fields_size() > 1) {
    ASSIGN_OR_RETURN(items.emplace_back(), FindQualifiedItem(node, scope));
  } else {
    for (const ScopeItem& item : scope.items) {
      if (item.has_visible_columns) items.push_back(&item);
    }
  }
  if (items.empty()) {
    return AddLocation(
        MakeError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid"),
        node.location());
  }
  if (ViewRecorder* recorder = GetViewRecorder()) recorder->RecordStar(node, items, scope);
  for (const ScopeItem* item : items) {
    for (const NamedValue& column : item->columns) {
      RETURN_IF_ERROR(RecordColumnRead(*column.value));
      targets->push_back(column);
    }
  }
  return {};
}

Result<std::vector<NamedValue>> Binder::BindTargets(const NodeList& nodes, const Clause& clause) {
  std::vector<NamedValue> targets;
  for (const Node& node : nodes) {
    const pg_query::ResTarget& target = node.res_target();
    if (IsStar(target.val())) {
      RETURN_IF_ERROR(ExpandStar(target.val().column_ref(), *clause.scope, &targets));
    } else {
      composite_operand_ = &target.val();
      ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(target.val(), clause));
      targets.push_back({target.name().empty()
                             ? GetResultColumnName(target.val(), subquery_names_, options_.names)
                             : target.name(),
                         value});
    }
    RETURN_IF_ERROR(CheckListSize(targets.size(), "result columns"));
  }
  return targets;
}

// Binds an item of GROUP BY, ORDER BY or DISTINCT ON. If it names, numbers or equals a target,
// the result is that target's node.
Result<ExpressionPtr> Binder::BindTargetReference(const Node& node, const Clause& clause,
                                                  std::vector<NamedValue>* targets) {
  NamedValue* found = nullptr;
  if (node.has_column_ref() && node.column_ref().fields_size() == 1) {
    const std::string& name = node.column_ref().fields(0).string().sval();
    ExpressionPtr input_column;
    if (clause.name == "GROUP BY") {
      ASSIGN_OR_RETURN(input_column, FindLocalColumn(*clause.scope, name));
    }
    for (NamedValue& target : *targets) {
      if (input_column != nullptr || target.name != name) continue;
      if (found != nullptr && !context_->AreEqual(*found->value, *target.value)) {
        return MakeError(sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause.name, name);
      }
      if (found == nullptr) found = &target;
    }
  } else if (node.has_a_const()) {
    if (!node.a_const().has_ival()) {
      return MakeError(sqlstate::kSyntaxError, "non-integer constant in {}", clause.name);
    }
    const int position = node.a_const().ival().ival();
    if (position < 1 || static_cast<size_t>(position) > targets->size()) {
      return MakeError(sqlstate::kInvalidColumnReference, "{} position {} is not in select list",
                       clause.name, position);
    }
    found = &(*targets)[position - 1];
  }
  if (found == nullptr) {
    std::vector<StepCall>& calls = clause.scope->step_calls;
    const size_t call_count = calls.size();
    ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(node, clause));
    const VariableMap repeated_calls =
        calls.size() > call_count ? FindRepeatedCalls(calls, context_) : VariableMap();
    const ExpressionPtr merged = ReplaceVariables(value, repeated_calls);
    const auto target = std::find_if(targets->begin(), targets->end(), [&](const NamedValue& item) {
      return context_->AreEqual(*MergeEqualAggregates(ReplaceVariables(item.value, repeated_calls),
                                                      clause.scope->aggregates, context_),
                                *merged);
    });
    if (target == targets->end()) return value;
    calls.resize(call_count);
    found = &*target;
  }
  ASSIGN_OR_RETURN(found->value, ResolveUnknown(found->value));
  return found->value;
}

Result<ExpressionPtr> Binder::BindRowCount(const Node& node, std::string_view name, Scope* scope) {
  ASSIGN_OR_RETURN(ExpressionPtr count, BindExpression(node, {scope, name}));
  ASSIGN_OR_RETURN(count, CoerceArgument(count, oid::kInt8, name));
  const VariableSet variables = GetFreeVariables(*count);
  if (Intersects(variables, scope->input_variables)) {
    return MakeError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables",
                     name);
  }
  if (!variables.empty()) {
    return MakeUnsupportedError(fmt::format("{} that refers to an outer query", name));
  }
  const bool is_repeatable = !IsVolatile(*count) && !ContainsSubquery(*count);
  return is_repeatable ? count : MakeSingleEvaluation(count, context_);
}

Status Binder::BindDistinctClause(const pg_query::SelectStmt& node, Scope* scope,
                                  SelectClauses* clauses) {
  if (node.distinct_clause(0).node_case() == Node::NODE_NOT_SET) {
    clauses->is_distinct = true;
    ExpressionList values;
    for (NamedValue& target : clauses->targets) {
      ASSIGN_OR_RETURN(target.value, CoerceToComparable(target.value, "equality"));
      values.push_back(target.value);
    }
    for (const OrderKey& key : clauses->order_keys) {
      if (std::find(values.begin(), values.end(), key.expression) != values.end()) continue;
      return MakeError(sqlstate::kInvalidColumnReference,
                       "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    return {};
  }
  ExpressionList sorted;
  for (const OrderKey& key : clauses->order_keys) sorted.push_back(key.expression);
  ExpressionList& keys = clauses->distinct_on_keys;
  for (const Node& item : node.distinct_clause()) {
    ASSIGN_OR_RETURN(
        ExpressionPtr key,
        BindTargetReference(item, {scope, "DISTINCT ON", kTargetFeatures}, &clauses->targets));
    ASSIGN_OR_RETURN(key, CoerceToComparable(key, "equality"));
    if (ExpressionPtr same = FindEqual(sorted, *key, context_)) key = same;
    if (FindEqual(keys, *key, context_) == nullptr) keys.push_back(key);
  }
  for (size_t i = 0; i < std::min(keys.size(), sorted.size()); ++i) {
    if (std::find(keys.begin(), keys.end(), sorted[i]) != keys.end()) continue;
    return MakeError(sqlstate::kInvalidColumnReference,
                     "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
  }
  return {};
}

Status Binder::BindSelectClauses(const pg_query::SelectStmt& node, Scope* scope,
                                 SelectClauses* clauses) {
  if (node.has_having_clause()) {
    ASSIGN_OR_RETURN(clauses->having,
                     BindCondition(node.having_clause(), {scope, "HAVING", Clause::kAggregates}));
  }
  ExpressionList sorted;
  for (const Node& item : node.sort_clause()) {
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     BindTargetReference(item.sort_by().node(),
                                         {scope, "ORDER BY", kTargetFeatures}, &clauses->targets));
    if (node.op() != pg_query::SETOP_NONE && value->kind != Expression::Kind::kVariable) {
      return MakeError(sqlstate::kFeatureNotSupported,
                       "invalid UNION/INTERSECT/EXCEPT ORDER BY clause");
    }
    ASSIGN_OR_RETURN(const OrderKey key, BindOrderKey(item.sort_by(), std::move(value)));
    if (FindEqual(sorted, *key.expression, context_) != nullptr) continue;
    sorted.push_back(key.expression);
    clauses->order_keys.push_back(key);
  }
  RETURN_IF_ERROR(BindGroupClause(node, scope, clauses));
  if (!node.distinct_clause().empty()) RETURN_IF_ERROR(BindDistinctClause(node, scope, clauses));
  clauses->keeps_ties = node.limit_option() == pg_query::LIMIT_OPTION_WITH_TIES;
  if (clauses->keeps_ties && node.limit_count().a_const().isnull()) {
    return MakeError(sqlstate::kInvalidRowCountInLimit,
                     "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  }
  if (node.has_limit_offset()) {
    ASSIGN_OR_RETURN(clauses->offset, BindRowCount(node.limit_offset(), "OFFSET", scope));
  }
  if (node.has_limit_count()) {
    ASSIGN_OR_RETURN(clauses->limit, BindRowCount(node.limit_count(), "LIMIT", scope));
  }
  return {};
}

Status Binder::ApplyLocking(const pg_query::SelectStmt& node, const Scope& scope) {
  std::string_view obstacle;
  if (!scope.windows.empty()) obstacle = "window functions";
  if (!scope.set_calls.empty()) obstacle = "set-returning functions in the target list";
  if (!scope.aggregates.empty()) obstacle = "aggregate functions";
  if (node.has_having_clause() || !node.group_clause().empty()) obstacle = "GROUP BY or HAVING";
  if (!node.distinct_clause().empty()) obstacle = "DISTINCT clause";
  if (node.op() != pg_query::SETOP_NONE) obstacle = "UNION/INTERSECT/EXCEPT";
  if (!node.values_lists().empty()) obstacle = "VALUES";
  if (!obstacle.empty()) {
    return MakeError(sqlstate::kFeatureNotSupported, "FOR UPDATE is not allowed with {}", obstacle);
  }
  std::vector<TableId> table_ids;
  for (const Node& entry : node.locking_clause()) {
    const pg_query::LockingClause& locking = entry.locking_clause();
    std::vector<const ScopeItem*> items;
    for (const ScopeItem& item : scope.items) {
      if (locking.locked_rels().empty() && item.relation != nullptr) items.push_back(&item);
    }
    for (const Node& name : locking.locked_rels()) {
      const auto item =
          std::find_if(scope.items.begin(), scope.items.end(), [&](const ScopeItem& other) {
            return other.name == name.range_var().relname() && other.relation != nullptr;
          });
      if (item == scope.items.end()) {
        return MakeError(sqlstate::kUndefinedTable,
                         "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                         name.range_var().relname());
      }
      items.push_back(&*item);
    }
    for (const ScopeItem* item : items) {
      if (item->is_nullable) {
        return MakeError(sqlstate::kFeatureNotSupported,
                         "FOR UPDATE cannot be applied to the nullable side of an outer join");
      }
      RETURN_IF_ERROR(LockTables(item->relation.get(), locking, &table_ids));
    }
  }
  for (const TableId table_id : table_ids) GetAccess(table_id).needs_update = true;
  return {};
}

Result<BoundQuery> Binder::BindSelect(const pg_query::SelectStmt& node, Scope* outer) {
  RETURN_IF_ERROR(CheckHandledFields(
      node, {"distinct_clause", "target_list", "from_clause", "where_clause", "group_clause",
             "group_distinct", "having_clause", "window_clause", "values_lists", "sort_clause",
             "limit_offset", "limit_count", "limit_option", "locking_clause", "with_clause", "op",
             "all", "larg", "rarg"}));
  for (const NodeList* list : {&node.distinct_clause(), &node.group_clause(), &node.window_clause(),
                               &node.sort_clause()}) {
    RETURN_IF_ERROR(CheckListSize(list->size(), "items in one clause"));
  }
  Scope with_scope{.parent = outer};
  RETURN_IF_ERROR(BindWith(node.with_clause(), &with_scope));
  std::vector<StepCall> input_calls;
  Scope scope{
      .parent = &with_scope, .window_clause = &node.window_clause(), .input_calls = &input_calls};
  SelectClauses clauses;
  RelationPtr relation;
  if (node.op() == pg_query::SETOP_NONE && node.values_lists().empty()) {
    ASSIGN_OR_RETURN(relation, BindFrom(node.from_clause(), nullptr, &scope));
    ASSIGN_OR_RETURN(clauses.targets,
                     BindTargets(node.target_list(), {&scope, "the select list", kTargetFeatures}));
  } else {
    if (node.values_lists().empty()) {
      ASSIGN_OR_RETURN(BoundQuery query, BindSetOperation(node, &with_scope));
      scope.items.push_back({.columns = std::move(query.outputs), .relation = query.relation});
    } else {
      ASSIGN_OR_RETURN(scope.items.emplace_back(), BindValues(node.values_lists(), &with_scope));
    }
    relation = scope.items[0].relation;
    scope.input_variables = GetOutputVariables(*relation);
    clauses.targets = scope.items[0].columns;
  }
  if (node.has_where_clause()) {
    ASSIGN_OR_RETURN(relation, BindWhere(node.where_clause(), relation, &scope));
  }
  std::set<std::string_view> window_names;
  for (const Node& window : node.window_clause()) {
    if (window_names.insert(window.window_def().name()).second) continue;
    return MakeError(sqlstate::kWindowingError, "window \"{}\" is already defined",
                     window.window_def().name());
  }
  RETURN_IF_ERROR(BindSelectClauses(node, &scope, &clauses));
  if (!node.locking_clause().empty()) RETURN_IF_ERROR(ApplyLocking(node, scope));
  if (!clauses.grouping_sets.empty() || clauses.having != nullptr || !scope.aggregates.empty()) {
    RETURN_IF_ERROR(ApplyGrouping(node, &scope, &clauses, &relation));
  } else {
    relation = ApplyStepCalls(relation, input_calls);
  }
  if (!scope.windows.empty()) {
    std::vector<ExpressionPtr*> values;
    for (NamedValue& target : clauses.targets) values.push_back(&target.value);
    for (OrderKey& key : clauses.order_keys) values.push_back(&key.expression);
    for (ExpressionPtr& key : clauses.distinct_on_keys) values.push_back(&key);
    ASSIGN_OR_RETURN(relation, BuildWindowOperators(relation, scope.windows, values, context_));
    RETURN_IF_ERROR(CheckTreeDepth(GetDepth(*relation)));
  }
  ASSIGN_OR_RETURN(relation, ApplyOrdering(relation, scope, &clauses));
  if (!node.locking_clause().empty()) {
    relation =
        MakeRelation({.kind = Kind::kCompute, .children = {relation}, .ends_locking_query = true});
  }
  if (!scope.step_calls.empty()) RETURN_IF_ERROR(CheckTreeDepth(GetDepth(*relation)));
  ASSIGN_OR_RETURN(relation,
                   PackCorrelatedCommonTables(relation, with_scope.common_tables, context_));
  return BoundQuery{relation, std::move(clauses.targets)};
}

}  // namespace kintsugi::sql
