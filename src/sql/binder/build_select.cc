#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/citext_recorder.h"
#include "sql/binder/grouping.h"
#include "sql/binder/select_clauses.h"
#include "sql/binder/view_recorder.h"

// Builds the operators for the bound clauses of a SELECT.
namespace kintsugi::sql {

using Kind = Relation::Kind;
namespace oid = types::oid;

namespace {

// Appends to `values` the sort keys, and then the targets that are among all of those.
std::vector<ExpressionPtr*> ListKeyValues(std::vector<ExpressionPtr*> values,
                                          std::vector<OrderKey>* order_keys,
                                          std::vector<NamedValue>* targets) {
  for (OrderKey& key : *order_keys) values.push_back(&key.expression);
  for (NamedValue& target : *targets) {
    const auto is_target = [&](const ExpressionPtr* value) { return *value == target.value; };
    if (std::ranges::any_of(values, is_target)) values.push_back(&target.value);
  }
  return values;
}

// Whether to evaluate the volatile `value` above a sorted LIMIT. A correlated subquery there cannot
// run on the shard of its row, so only Plan::fallback moves one. It alone also moves a value past
// the query's other calls or its row locks.
bool MovesAboveLimit(const Expression& value, bool passes_effects, StatementContext* context) {
  if (!passes_effects && (context->is_fallback || !ContainsSubquery(value))) return true;
  context->needs_fallback = true;
  return context->is_fallback;
}

// With ORDER BY, PostgreSQL applies DISTINCT ON before the set-returning and volatile calls of the
// select list, unless a key reads one. Returns the values to compute for that, or none.
std::vector<ExpressionPtr*> ListEarlyDistinctValues(const Scope& scope, ExpressionList* keys,
                                                    std::vector<OrderKey>* order_keys,
                                                    std::vector<NamedValue>* targets) {
  VariableSet calls;
  for (const Definition& call : scope.set_calls) calls.insert(call.variable);
  for (const StepCall& call : scope.step_calls) calls.insert(call.variable);
  if (calls.empty() || keys->empty() || order_keys->empty()) return {};
  std::vector<ExpressionPtr*> values;
  for (ExpressionPtr& key : *keys) values.push_back(&key);
  values = ListKeyValues(std::move(values), order_keys, targets);
  const auto reads_call = [&](const ExpressionPtr* value) {
    return Intersects(GetFreeVariables(**value), calls);
  };
  if (std::ranges::any_of(values, reads_call)) values.clear();
  return values;
}

// The number of rows that are computed beyond `limit`, or null if all are. LIMIT 0 computes none.
ExpressionPtr GetComputedOffset(const ExpressionPtr& limit, const ExpressionPtr& offset) {
  if (limit == nullptr) return nullptr;
  const ExpressionPtr zero = MakeInteger(types::oid::kInt8, 0);
  return MakeExpression(Expression::Kind::kCase, types::oid::kInt8,
                        {MakeOperatorCall("=", limit, zero), zero, offset});
}

// Whether `value` reads state of the session or the cluster that a step call may change.
bool ReadsSystemState(const Expression& value) {
  const auto is_system_scan = [](const Relation& relation) {
    return relation.kind == Kind::kInput;
  };
  return ContainsNode(value, [&](const Expression& node) {
    return IsHostNode(node) ||
           (node.relation != nullptr && ContainsRelation(*node.relation, is_system_scan));
  });
}

// PostgreSQL moves no outer condition into a query with LIMIT or OFFSET, and into one with windows
// only those on the columns that partition them all, nor any on the results of set-returning
// calls, whose input is `set_input`. `calls` are the calls above `input`.
void RestrictFiltering(Relation* calls, const Relation& input, const Relation& set_input,
                       const Scope& scope, bool is_limited) {
  if (!is_limited && scope.windows.empty() && scope.set_calls.empty()) return;
  VariableSet variables;
  if (!is_limited) variables = GetOutputVariables(scope.set_calls.empty() ? input : set_input);
  for (const Definition& window : scope.windows) {
    const Expression& call = *window.expression;
    std::erase_if(variables, [&](VariableId id) {
      return std::none_of(call.arguments.begin() + call.clauses.GetPartitionIndex(),
                          call.arguments.begin() + call.clauses.GetSortIndex(),
                          [id](const ExpressionPtr& key) {
                            return key->kind == Expression::Kind::kVariable && key->id == id;
                          });
    });
  }
  for (; calls != &input; calls = calls->children[0].get()) calls->filterable_variables = variables;
}

// Returns the set-returning calls of each level of nesting, innermost first.
std::vector<std::vector<Definition>> GroupByNesting(std::vector<Definition> calls) {
  std::vector<std::vector<Definition>> levels;
  while (!calls.empty()) {
    std::vector<Definition>& innermost = levels.emplace_back();
    std::vector<Definition> remaining;
    for (const Definition& call : calls) {
      (ReadsAny(*call.expression, calls) ? remaining : innermost).push_back(call);
    }
    calls = std::move(remaining);
  }
  return levels;
}

// PostgreSQL computes a select list once more for each input row, when it finds that the sets have
// ended. Returns whether that includes a nextval. It does not if a later operator computes it: the
// one for an expression over an outermost set, or the one after a sort by a set.
Result<bool> DrawsAfterLastRow(const Scope& scope, const std::vector<NamedValue>& targets,
                               const ExpressionList& keys) {
  VariableSet draws;
  for (const StepCall& call : scope.step_calls) {
    if (call.routine == nullptr) draws.insert(call.variable);
  }
  if (draws.empty() || scope.set_calls.empty()) return false;
  const bool has_set_key = std::ranges::any_of(
      keys, [&](const ExpressionPtr& key) { return ReadsAny(*key, scope.set_calls); });
  const bool has_draw_key = std::ranges::any_of(
      keys, [&](const ExpressionPtr& key) { return Intersects(GetFreeVariables(*key), draws); });
  if (has_draw_key && !has_set_key) {
    return MakeUnsupportedError("sorting by nextval beside a set-returning function");
  }
  if (has_set_key && !has_draw_key) return false;
  const std::vector<Definition> outermost = GroupByNesting(scope.set_calls).back();
  ExpressionList values = keys;
  for (const NamedValue& target : targets) values.push_back(target.value);
  std::erase_if(values, [](const ExpressionPtr& value) {
    return value->kind == Expression::Kind::kVariable;
  });
  for (const StepCall& call : scope.step_calls) {
    values.insert(values.end(), call.arguments.begin(), call.arguments.end());
  }
  return std::ranges::none_of(
      values, [&](const ExpressionPtr& value) { return ReadsAny(*value, outermost); });
}

// PostgreSQL evaluates the calls that sort keys read before the sort, and the other volatile and
// set-returning ones after it. Returns the former, and leaves the latter in `*scope`. Returns none
// if nothing would follow the sort, or if the calls must stay together.
std::vector<StepCall> TakeKeyCalls(const ExpressionList& keys,
                                   const std::vector<NamedValue>& targets, bool has_limit,
                                   Scope* scope) {
  VariableSet key_inputs;
  for (const ExpressionPtr& key : keys) key_inputs.merge(GetFreeVariables(*key));
  std::vector<StepCall> key_calls;
  std::vector<StepCall> other_calls;
  for (size_t i = scope->step_calls.size(); i-- > 0;) {
    const StepCall& call = scope->step_calls[i];
    const bool is_key = key_inputs.contains(call.variable);
    std::vector<StepCall>& calls = is_key ? key_calls : other_calls;
    calls.insert(calls.begin(), call);
    if (!is_key) continue;
    for (const ExpressionPtr& argument : call.arguments)
      key_inputs.merge(GetFreeVariables(*argument));
  }
  const auto is_key = [&](const Definition& call) { return key_inputs.contains(call.variable); };
  // The order of a subquery and the calls is checked against all of them.
  const auto has_subquery = [](const NamedValue& target) {
    return ContainsSubquery(*target.value);
  };
  if ((other_calls.empty() && scope->set_calls.empty()) ||
      std::ranges::any_of(scope->set_calls, is_key) || std::ranges::any_of(targets, has_subquery)) {
    return {};
  }
  // Without a limit each routine runs for all rows anyway, and a cursor could not fetch in parts.
  const auto is_routine = [](const StepCall& call) { return call.routine != nullptr; };
  if (!has_limit && !other_calls.empty() && std::ranges::all_of(other_calls, is_routine)) return {};
  scope->step_calls = std::move(other_calls);
  return key_calls;
}

}  // namespace

Status Binder::ApplyGrouping(const pg_query::SelectStmt& node, Scope* scope, SelectClauses* clauses,
                             RelationPtr* relation) {
  if (!scope->aggregates.empty() && std::ranges::any_of(scope->items, &ScopeItem::is_work_table)) {
    return MakeError(sqlstate::kInvalidRecursion,
                     "aggregate functions are not allowed in a recursive query's recursive term");
  }
  ASSIGN_OR_RETURN(VariableMap equal_calls, MoveKeyCalls(clauses->group_keys, scope, context_));
  *relation = ApplyStepCalls(*relation, *scope->input_calls);
  // The set-returning calls that the keys depend on produce the rows to group.
  VariableSet key_inputs;
  for (const ExpressionPtr& key : clauses->group_keys) key_inputs.merge(GetFreeVariables(*key));
  std::vector<Definition> key_calls;
  for (size_t i = scope->set_calls.size(); i-- > 0;) {
    const Definition call = scope->set_calls[i];
    if (!key_inputs.contains(call.variable)) continue;
    if (ReadsAny(*call.expression, scope->aggregates) ||
        ReadsAny(*call.expression, scope->windows)) {
      return MakeError(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    }
    key_inputs.merge(GetFreeVariables(*call.expression));
    key_calls.insert(key_calls.begin(), call);
    scope->input_variables.insert(call.variable);
    scope->set_calls.erase(scope->set_calls.begin() + static_cast<ptrdiff_t>(i));
  }
  *relation = ApplySetCalls(*relation, std::move(key_calls));

  Grouping grouping(*scope, clauses->group_keys, clauses->grouping_sets, std::move(equal_calls),
                    context_);
  std::vector<ExpressionPtr*> slots;
  for (NamedValue& target : clauses->targets) slots.push_back(&target.value);
  for (OrderKey& key : clauses->order_keys) slots.push_back(&key.expression);
  for (ExpressionPtr& key : clauses->distinct_on_keys) slots.push_back(&key);
  for (Definition& window : scope->windows) slots.push_back(&window.expression);
  for (Definition& call : scope->set_calls) slots.push_back(&call.expression);
  for (StepCall& call : scope->step_calls) {
    for (ExpressionPtr& argument : call.arguments) slots.push_back(&argument);
  }
  if (clauses->having != nullptr) slots.push_back(&clauses->having);
  for (ExpressionPtr* slot : slots) {
    ASSIGN_OR_RETURN(*slot, grouping.Rewrite(*slot));
  }
  if (ViewRecorder* recorder = GetViewRecorder()) {
    for (const catalog::Table* table : grouping.determining_tables())
      recorder->RecordGroupedPrimaryKey(*table);
    options_.citext_recorder->RecordDependentColumns(node, grouping.ListDependentColumns(),
                                                     scope->items);
  }
  // Without keys and aggregates there is one group whatever the rows are, so they are not read.
  if (clauses->group_keys.empty() && clauses->grouping_sets.size() <= 1 &&
      scope->aggregates.empty()) {
    *relation = MakeEmptyRow();
  } else {
    ASSIGN_OR_RETURN(*relation, grouping.MakeAggregation(*relation));
  }
  if (clauses->having != nullptr) *relation = MakeFilter(*relation, {clauses->having});
  return {};
}

// Calls at one level of nesting return their rows side by side.
RelationPtr Binder::ApplySetCalls(RelationPtr relation, std::vector<Definition> calls,
                                  ExpressionPtr* is_result_row) {
  const std::vector<std::vector<Definition>> levels = GroupByNesting(std::move(calls));
  for (const std::vector<Definition>& level : levels) {
    relation = JoinSetCalls(std::move(relation), level,
                            &level == &levels.back() ? is_result_row : nullptr);
  }
  return relation;
}

// Replaces LIMIT ... WITH TIES by a condition on the rank.
RelationPtr Binder::KeepTies(RelationPtr relation, SelectClauses* clauses) {
  const ExpressionPtr zero = MakeInteger(oid::kInt8, 0);
  const ExpressionPtr limit = std::exchange(clauses->limit, nullptr);
  ExpressionPtr last_rank = limit;
  if (clauses->offset != nullptr) {
    const ExpressionPtr offset =
        MakeExpression(Expression::Kind::kCoalesce, oid::kInt8, {clauses->offset, zero});
    const ExpressionPtr max_offset =
        MakeOperatorCall("-", MakeInteger(oid::kInt8, INT64_MAX), limit);
    last_rank = MakeOperatorCall("+", limit, MakeFunctionCall("least", {offset, max_offset}));
  }
  last_rank = MakeExpression(
      Expression::Kind::kCase, oid::kInt8,
      {MakeOperatorCall(">", limit, zero), last_rank, MakeOperatorCall("=", limit, zero), zero,
       MakeIsNull(limit), MakeInteger(oid::kInt8, INT64_MAX),
       MakeRaise(oid::kInt8, sqlstate::kInvalidRowCountInLimit, "LIMIT must not be negative")});
  VariableId rank = 0;
  relation = MakeRanking("rank", std::move(relation), {}, clauses->order_keys, context_, &rank);
  return MakeFilter(std::move(relation),
                    {MakeOperatorCall("<=", context_->MakeReference(rank), last_rank)});
}

// KeepTies() ranks the results of the set-returning calls for every row of `input`. In
// Plan::fallback, a first evaluation without the ties finds the last rank of `input` that it needs.
RelationPtr Binder::KeepTiedInput(RelationPtr input, const Scope& scope,
                                  const SelectClauses& clauses) {
  const auto is_volatile = [](const Definition& call) { return IsVolatile(*call.expression); };
  if (std::ranges::any_of(scope.set_calls, is_volatile) || IsVolatile(*clauses.limit) ||
      (clauses.offset != nullptr && IsVolatile(*clauses.offset))) {
    return input;
  }
  context_->needs_fallback = true;
  if (!context_->is_fallback) return input;
  VariableId rank_id = 0;
  input = MakeRanking("rank", std::move(input), {}, clauses.order_keys, context_, &rank_id);
  const ExpressionPtr rank = context_->MakeReference(rank_id);
  const auto read_input = [&] {
    return MakeRelation({.kind = Kind::kGather, .children = {input}});
  };
  const RelationPtr first_rows =
      MakeRelation({.kind = Kind::kOrder,
                    .children = {ApplySetCalls(read_input(), scope.set_calls)},
                    .order_keys = {{rank}},
                    .limit = clauses.limit,
                    .offset = clauses.offset,
                    .keeps_offset_rows = clauses.offset != nullptr});
  const ExpressionPtr last_rank =
      MakeAggregateSubquery(first_rows, MakeAggregateCall("max", {rank}), context_);
  return MakeRelation(
      {.kind = Kind::kGather,
       .children = {MakeFilter(read_input(), {MakeOperatorCall("<=", rank, last_rank)})}});
}

RelationPtr Binder::JoinSetCalls(RelationPtr relation, const std::vector<Definition>& calls,
                                 ExpressionPtr* is_result_row) {
  ScopeItem rows;
  if (calls.size() == 1 && is_result_row == nullptr) {
    rows = MakeFunctionItem(calls[0].expression, calls[0].variable);
  } else {
    std::vector<ScopeItem> functions;
    functions.reserve(calls.size());
    for (const Definition& call : calls) functions.push_back(MakeFunctionItem(call.expression));
    const ExpressionPtr last_position = MakeInteger(oid::kInt8, INT64_MAX);
    if (is_result_row != nullptr) {
      functions.push_back(
          {.relation = MakeRelation({.kind = Kind::kValues,
                                     .variables = {context_->AddVariable(oid::kInt8)},
                                     .rows = {{last_position}}})});
    }
    const VariableId position = ZipFunctions(functions, &rows);
    if (is_result_row != nullptr) {
      *is_result_row = MakeOperatorCall("<", context_->MakeReference(position), last_position);
    }
    for (size_t i = 0; i < calls.size(); ++i) {
      rows.relation->definitions[i].variable = calls[i].variable;
    }
  }
  rows.relation->is_inner_loop = true;
  return MakeJoin(Kind::kInnerJoin, std::move(relation), rows.relation, {});
}

Result<RelationPtr> Binder::ApplyOrdering(RelationPtr relation, const Scope& scope,
                                          SelectClauses* clauses) {
  const std::vector<ExpressionPtr*> early_values = ListEarlyDistinctValues(
      scope, &clauses->distinct_on_keys, &clauses->order_keys, &clauses->targets);
  if (!early_values.empty()) {
    MaterializeValues(early_values, &relation);
    relation = MakeDistinctOn(relation, std::exchange(clauses->distinct_on_keys, {}),
                              clauses->order_keys, context_);
  }
  ExpressionList keys = clauses->distinct_on_keys;
  for (const OrderKey& key : clauses->order_keys) keys.push_back(key.expression);
  for (const NamedValue& target : clauses->targets) {
    if (clauses->is_distinct) keys.push_back(target.value);
  }
  ASSIGN_OR_RETURN(const bool has_extra_draw, DrawsAfterLastRow(scope, clauses->targets, keys));
  if (has_extra_draw && (clauses->limit != nullptr || clauses->offset != nullptr)) {
    return MakeUnsupportedError("nextval beside a set-returning function, with LIMIT or OFFSET,");
  }
  // PostgreSQL sorts before it evaluates the set-returning and volatile calls that no key reads.
  const bool sorts_first = clauses->limit != nullptr && !clauses->order_keys.empty() &&
                           !clauses->is_distinct && clauses->distinct_on_keys.empty();
  const auto reads_set_call = [&](const ExpressionPtr& key) {
    return ReadsAny(*key, scope.set_calls);
  };
  if (!scope.step_calls.empty() && !clauses->order_keys.empty() && !clauses->is_distinct &&
      clauses->distinct_on_keys.empty() && !setting_order_.HasChange(scope.step_calls)) {
    Scope remaining = scope;
    const std::vector<StepCall> key_calls =
        TakeKeyCalls(keys, clauses->targets, sorts_first, &remaining);
    if (!key_calls.empty()) {
      const RelationPtr calls = ApplyStepCalls(relation, key_calls);
      RestrictFiltering(calls.get(), *relation, *relation, scope,
                        clauses->limit || clauses->offset);
      return ApplyOrdering(calls, remaining, clauses);
    }
  }
  if (sorts_first && !scope.set_calls.empty() && scope.step_calls.empty() &&
      std::ranges::none_of(keys, reads_set_call)) {
    MaterializeValues(ListKeyValues({}, &clauses->order_keys, &clauses->targets), &relation);
    // It keeps a join of FROM apart from that with the calls.
    relation = MakeRelation({.kind = Kind::kCompute, .children = {relation}});
    if (clauses->keeps_ties) relation = KeepTiedInput(std::move(relation), scope, *clauses);
  }
  const RelationPtr set_input = relation;
  ExpressionPtr is_result_row;
  relation = ApplySetCalls(relation, scope.set_calls, has_extra_draw ? &is_result_row : nullptr);

  // Calls with side effects run only for the rows that LIMIT keeps, unless they choose those rows.
  VariableSet step_variables;
  for (const StepCall& call : scope.step_calls) step_variables.insert(call.variable);
  const auto needs_step = [&](const ExpressionPtr& value) {
    return !step_variables.empty() && Intersects(GetFreeVariables(*value), step_variables);
  };
  const bool defers_steps =
      !clauses->is_distinct && clauses->distinct_on_keys.empty() &&
      std::none_of(clauses->order_keys.begin(), clauses->order_keys.end(),
                   [&](const OrderKey& key) { return needs_step(key.expression); });
  const bool changes_setting = setting_order_.HasChange(scope.step_calls);
  const bool has_one_row = HasAtMostOneRow(*relation);
  const bool orders_settings = changes_setting && has_one_row;
  if (changes_setting) setting_order_.RecordSource(*relation, scope.step_calls);
  for (size_t i = 0; orders_settings && i < scope.step_calls.size(); ++i) {
    for (const ExpressionPtr& argument : scope.step_calls[i].arguments) {
      setting_order_.RecordEvaluation(*argument, scope.step_calls, i);
    }
  }
  const auto apply_calls = [&, is_limited = clauses->limit || clauses->offset] {
    if (scope.step_calls.empty()) return;
    const RelationPtr input = std::exchange(relation, ApplyStepCalls(relation, scope.step_calls));
    RestrictFiltering(relation.get(), *input, *set_input, scope, is_limited);
    if (is_result_row != nullptr) relation = MakeFilter(relation, {is_result_row});
  };
  if (!defers_steps) apply_calls();

  std::vector<ExpressionPtr*> values;
  std::vector<ExpressionPtr*> deferred_values;
  for (NamedValue& target : clauses->targets) {
    if (target.value->type.oid == oid::kUnknown) continue;
    // A host function or a system relation shows the effects of the calls before it, such as
    // pg_sleep and set_config. Any function may depend on a setting such as TimeZone.
    const SubqueryOrder order = FindSubqueryOrder(*target.value, scope.step_calls);
    const bool follows_step =
        !deferred_values.empty() &&
        (ReadsSystemState(*target.value) || (order.uses_sequence && !order.precedes_call) ||
         (changes_setting && !ContainsSubquery(*target.value)));
    const bool is_key =
        std::ranges::count(clauses->order_keys, target.value, &OrderKey::expression) > 0;
    const bool follows_sort = sorts_first && !is_key &&
                              !(defers_steps && needs_step(target.value)) &&
                              IsVolatile(*target.value) &&
                              MovesAboveLimit(*target.value,
                                              !scope.step_calls.empty() ||
                                                  ContainsRelation(*relation, &Relation::is_locked),
                                              context_);
    const bool is_deferred =
        follows_sort || (defers_steps && (needs_step(target.value) || (follows_step && !is_key)));
    // A subquery runs before or after all calls for all rows.
    const bool runs_last = is_deferred || !defers_steps;
    if ((order.precedes_call && runs_last) || (order.follows_call && !(runs_last && has_one_row)))
      return MakeSubqueryOrderError();
    if (changes_setting)
      setting_order_.RecordTarget(*target.value, scope.step_calls, orders_settings);
    if (orders_settings) {
      setting_order_.RecordEvaluation(*target.value, scope.step_calls,
                                      is_deferred || !defers_steps ? scope.step_calls.size() : 0);
    }
    (is_deferred ? deferred_values : values).push_back(&target.value);
  }
  for (OrderKey& key : clauses->order_keys) values.push_back(&key.expression);
  for (ExpressionPtr& key : clauses->distinct_on_keys) values.push_back(&key);
  MaterializeValues(values, &relation);

  if (clauses->is_distinct) {
    Relation groups{.kind = Kind::kAggregate, .children = {relation}};
    VariableSet seen;
    for (const NamedValue& target : clauses->targets) {
      if (seen.insert(target.value->id).second)
        groups.keys.push_back({target.value->id, target.value});
    }
    relation = MakeRelation(std::move(groups));
  } else if (!clauses->distinct_on_keys.empty()) {
    relation = MakeDistinctOn(relation, clauses->distinct_on_keys, clauses->order_keys, context_);
  }
  if (clauses->keeps_ties) relation = KeepTies(relation, clauses);
  const bool has_deferred_steps = defers_steps && !scope.step_calls.empty();
  // The calls also run for the rows that OFFSET skips.
  const bool defers_offset = has_deferred_steps && clauses->offset != nullptr;
  const ExpressionPtr offset =
      defers_offset ? GetComputedOffset(clauses->limit, clauses->offset) : clauses->offset;
  if (!clauses->order_keys.empty() || clauses->limit != nullptr || offset != nullptr) {
    relation = MakeRelation({.kind = Kind::kOrder,
                             .children = {relation},
                             .order_keys = clauses->order_keys,
                             .limit = clauses->limit,
                             .offset = offset,
                             .keeps_offset_rows = defers_offset});
  }
  if (has_deferred_steps) apply_calls();
  if (!deferred_values.empty()) MaterializeValues(deferred_values, &relation);
  if (defers_offset) {
    relation = MakeRelation({.kind = Kind::kOrder,
                             .children = {relation},
                             .order_keys = clauses->order_keys,
                             .offset = clauses->offset});
  }
  return relation;
}

}  // namespace kintsugi::sql
