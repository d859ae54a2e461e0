#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/write_order.h"
#include "sql/binder/write_target.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/view_query.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::Node;

bool IsDefault(const Node& value) {
  if (!value.has_multi_assign_ref()) return value.has_set_to_default();
  const NodeList& fields = value.multi_assign_ref().source().row_expr().args();
  const int index = value.multi_assign_ref().colno() - 1;
  return index < fields.size() && fields[index].has_set_to_default();
}

// Adds the functions that shards evaluate for `write`, in checks and indexes.
void AddTableFunctions(const Relation& write, std::set<uint32_t>* function_ids) {
  const Command command = write.write->command;
  const auto add = [&](const catalog::Expression& expression, bool is_always_evaluated) {
    if (command == Command::kInsert || is_always_evaluated ||
        AssignsAny(write, ddl::GetSpan(expression.column_ids()))) {
      function_ids->insert(expression.function_ids().begin(), expression.function_ids().end());
    }
  };
  for (const catalog::Constraint& constraint : write.table->constraints())
    add(constraint.check(), command == Command::kUpdate && !constraint.has_domain_rule());
  for (const catalog::Index& index : write.table->indexes()) {
    add(index.predicate(), false);
    for (const catalog::IndexKey& key : index.keys()) add(key.expression(), false);
  }
}

}  // namespace

ExpressionPtr GuardDistributionColumn(const catalog::Table& table, const catalog::Column& column,
                                      const ExpressionPtr& value, const ExpressionPtr& old_value) {
  if (table.kind() != catalog::TABLE_DISTRIBUTED || column.id() != table.distribution_column_id()) {
    return value;
  }
  const ExpressionPtr failure = MakeRaise(
      value->type, sqlstate::kFeatureNotSupported,
      fmt::format("changing the distribution column \"{}\" is not supported", column.name()));
  return MakeExpression(Expression::Kind::kCase, value->type,
                        {MakeNotDistinct(old_value, value), value, failure});
}

void AssignCallsToColumn(const catalog::Table& table, const catalog::Column& column, Scope* scope) {
  for (StepCall& call : scope->step_calls) {
    if (!call.column_index) call.column_index = GetColumnIndex(table, column.id());
  }
}

void SortByColumn(const catalog::Table& table, const WriteAction& action,
                  std::vector<Definition>* definitions) {
  std::map<VariableId, int> indexes;
  for (int i = 0; i < table.columns_size(); ++i) {
    const auto value = action.values.find(table.columns(i).id());
    if (value != action.values.end()) indexes[value->second] = i;
  }
  std::ranges::sort(*definitions, {},
                    [&](const Definition& definition) { return indexes.at(definition.variable); });
}

Result<Binder::WriteTarget> Binder::BindWriteTarget(const pg_query::RangeVar& node,
                                                    Command command) {
  if (FindSystemRelation(node) != nullptr) {
    return MakeUnsupportedError(fmt::format("modifying the system relation {}", node.relname()));
  }
  WriteTarget target{.name = node.has_alias() ? node.alias().aliasname() : node.relname()};
  ASSIGN_OR_RETURN(target.table, FindUserTable(node));
  if (target.table->has_materialized_query() && node.relpersistence() != kRefreshedViewMark) {
    return MakeError(sqlstate::kWrongObjectType, "cannot change materialized view \"{}\"",
                     target.table->name());
  }
  if (target.table->columns().empty())
    return MakeUnsupportedError("modifying a table of no columns");
  if (!node.has_alias()) target.schema_id = target.table->schema_id();
  target.action.command = command;
  TableAccess& access = GetAccess(target.table->id());
  access.needs_insert |= command == Command::kInsert;
  access.needs_update |= command == Command::kUpdate;
  access.needs_delete |= command == Command::kDelete;
  return target;
}

Result<ExpressionPtr> Binder::BindRowAssignment(const pg_query::MultiAssignRef& node,
                                                const Clause& clause,
                                                ExpressionList* subquery_fields) {
  const Status count_error =
      MakeError(sqlstate::kSyntaxError, "number of columns does not match number of values");
  if (node.source().has_row_expr()) {
    const NodeList& items = node.source().row_expr().args();
    if (std::any_of(items.begin(), items.end(), IsStar)) {
      ASSIGN_OR_RETURN(const ExpressionList fields, BindRowFields(items, clause));
      if (std::ssize(fields) != node.ncolumns()) return count_error;
      return fields[node.colno() - 1];
    }
    if (items.size() != node.ncolumns()) return count_error;
    return BindExpression(items[node.colno() - 1], clause);
  }
  if (node.source().sub_link().sub_link_type() != pg_query::EXPR_SUBLINK) {
    return MakeError(
        sqlstate::kFeatureNotSupported,
        "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression");
  }
  if (node.colno() == 1) {
    ASSIGN_OR_RETURN(*subquery_fields, BindSubqueryRow(node.source().sub_link(), clause));
  }
  if (std::ssize(*subquery_fields) != node.ncolumns()) return count_error;
  return (*subquery_fields)[node.colno() - 1];
}

Result<std::vector<std::pair<uint32_t, ExpressionPtr>>> Binder::BindAssignments(
    const NodeList& nodes, const catalog::Table& table, const ScopeItem& old_row,
    const Clause& clause) {
  std::vector<std::pair<uint32_t, ExpressionPtr>> assignments;
  std::set<uint32_t> assigned;
  ExpressionList subquery_fields;
  for (const Node& node : nodes) {
    const pg_query::ResTarget& item = node.res_target();
    RETURN_IF_ERROR(CheckHandledFields(item, {"name", "val"}));
    ExpressionPtr value;
    if (!IsDefault(item.val())) {
      ASSIGN_OR_RETURN(
          value, item.val().has_multi_assign_ref()
                     ? BindRowAssignment(item.val().multi_assign_ref(), clause, &subquery_fields)
                     : BindExpression(item.val(), clause));
    }
    ASSIGN_OR_RETURN(const auto columns,
                     AddLocation(FindColumns(table, {item.name()}), item.location()));
    const catalog::Column& column = *columns[0];
    if (!assigned.insert(column.id()).second) {
      return MakeError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"",
                       column.name());
    }
    if (value == nullptr) {
      ASSIGN_OR_RETURN(value, BindDefault(column, clause));
    } else if (column.identity() == catalog::IDENTITY_ALWAYS || column.has_generation()) {
      return MakeError(sqlstate::kGeneratedAlways, "column \"{}\" can only be updated to DEFAULT",
                       column.name());
    }
    ASSIGN_OR_RETURN(value,
                     CoerceToColumn(value, column.name(), GetColumnType(column), "expression"));
    if (table.kind() == catalog::TABLE_DISTRIBUTED &&
        column.id() == table.distribution_column_id()) {
      if (IsVolatile(*value)) return MakeUnsupportedError("changing the distribution column");
      const ExpressionPtr& old_value = old_row.columns[GetColumnIndex(table, column.id())].value;
      value = GuardDistributionColumn(table, column, value, old_value);
    }
    AssignCallsToColumn(table, column, clause.scope);
    assignments.emplace_back(column.id(), std::move(value));
  }
  return assignments;
}

// Makes the first item of `scope` the scan of the written table.
Status Binder::BindWriteSource(const NodeList& from, const Node* where, Scope* scope,
                               WriteTarget* target) {
  ScopeItem& item = scope->items.emplace_back(MakeTableItem(*target->table, Kind::kTable));
  item.name = target->name;
  item.schema_id = target->schema_id;
  const RelationPtr scan = item.relation;
  // If the scan ends up in an earlier step than the write, its rows must not change in between.
  scan->is_locked = target->table->kind() != catalog::TABLE_REFERENCE;
  if (scan->is_locked) {
    scan->lock_modes =
        target->action.command == Command::kDelete ? lock_mode::kUpdate : lock_mode::kNoKeyUpdate;
  }
  target->action.target_variables = scan->variables;
  target->has_joined_source = !from.empty();
  ASSIGN_OR_RETURN(target->source, BindFrom(from, scan, scope));
  if (where == nullptr) return {};
  ASSIGN_OR_RETURN(target->source, BindWhere(*where, target->source, scope));
  return {};
}

Status Binder::ComputeWrittenValues(std::vector<Definition> definitions, Scope* scope,
                                    WriteTarget* target) {
  for (const Definition& definition : definitions) {
    const SubqueryOrder order = FindSubqueryOrder(*definition.expression, scope->step_calls);
    if (order.follows_call || order.precedes_call) return MakeSubqueryOrderError();
  }
  std::ranges::stable_sort(scope->step_calls, {}, &StepCall::column_index);
  SortByColumn(*target->table, target->action, &definitions);
  target->source =
      MakeCompute(ApplyStepCalls(target->source, scope->step_calls), std::move(definitions));
  return {};
}

Status Binder::BindUpdateValues(const NodeList& nodes, Scope* scope, WriteTarget* target) {
  ASSIGN_OR_RETURN(auto assignments, BindAssignments(nodes, *target->table, scope->items[0],
                                                     {scope, "UPDATE", Clause::kStepCalls}));
  std::vector<Definition> definitions;
  for (auto& assignment : assignments) {
    target->action.values[assignment.first] =
        context_->AddDefinition(std::move(assignment.second), &definitions);
  }
  return ComputeWrittenValues(std::move(definitions), scope, target);
}

Result<BoundQuery> Binder::BindUpdate(const pg_query::UpdateStmt& node, Scope* outer) {
  RETURN_IF_ERROR(CheckHandledFields(node, {"relation", "target_list", "where_clause",
                                            "from_clause", "returning_list", "with_clause"}));
  Scope with_scope{.parent = outer};
  RETURN_IF_ERROR(BindWith(node.with_clause(), &with_scope));
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(node.relation(), Command::kUpdate));
  Scope scope{.parent = &with_scope};
  RETURN_IF_ERROR(BindWriteSource(node.from_clause(),
                                  node.has_where_clause() ? &node.where_clause() : nullptr, &scope,
                                  &target));
  RETURN_IF_ERROR(BindUpdateValues(node.target_list(), &scope, &target));
  return FinishWrite(node.returning_list(), &scope, &target);
}

Result<BoundQuery> Binder::BindDelete(const pg_query::DeleteStmt& node, Scope* outer) {
  RETURN_IF_ERROR(CheckHandledFields(
      node, {"relation", "using_clause", "where_clause", "returning_list", "with_clause"}));
  Scope with_scope{.parent = outer};
  RETURN_IF_ERROR(BindWith(node.with_clause(), &with_scope));
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(node.relation(), Command::kDelete));
  Scope scope{.parent = &with_scope};
  RETURN_IF_ERROR(BindWriteSource(node.using_clause(),
                                  node.has_where_clause() ? &node.where_clause() : nullptr, &scope,
                                  &target));
  return FinishWrite(node.returning_list(), &scope, &target);
}

// Joins the written rows with the rows of the source that caused them.
RelationPtr Binder::JoinWrittenRows(const RelationPtr& write) {
  const WriteAction& action = *write->write;
  const catalog::Table& table = *write->table;
  const RelationPtr source = MakeRelation({.kind = Kind::kGather, .children = write->children});
  write->children = {source};
  ExpressionList conditions;
  for (const size_t index : GetIdentityIndexes(table)) {
    VariableId variable = action.target_variables[index];
    if (index != GetRowIdIndex(table)) {
      const auto assigned = action.values.find(table.columns(static_cast<int>(index)).id());
      if (assigned != action.values.end()) variable = assigned->second;
    }
    const ExpressionPtr written = context_->MakeReference(write->variables[index]);
    const ExpressionPtr expected = context_->MakeReference(variable);
    conditions.push_back(IsNullable(table, index) ? MakeNotDistinct(written, expected)
                                                  : MakeOperatorCall("=", written, expected));
  }
  return MakeJoin(Kind::kInnerJoin, write, source, std::move(conditions));
}

Result<BoundQuery> Binder::FinishWrite(const NodeList& returning, Scope* scope,
                                       WriteTarget* target) {
  const catalog::Table& table = *target->table;
  ScopeItem written = MakeTableItem(table, Kind::kWrite);
  written.name = target->name;
  const RelationPtr write = written.relation;
  written.schema_id = target->schema_id;
  if (scope->items.empty()) scope->items.emplace_back();
  written.has_shared_name = scope->items[0].has_shared_name;
  scope->items[0] = std::move(written);
  const VariableSet source_variables = scope->input_variables;
  scope->input_variables.merge(GetOutputVariables(*write));
  BoundQuery result{write};
  ASSIGN_OR_RETURN(result.outputs, BindTargets(returning, {scope, "RETURNING"}));
  const bool returns_source_columns =
      std::any_of(result.outputs.begin(), result.outputs.end(), [&](const NamedValue& output) {
        return Intersects(GetFreeVariables(*output.value), source_variables);
      });

  if (target->has_joined_source && (target->action.command == Command::kUpdate ||
                                    returns_source_columns || !table.triggers().empty())) {
    // A row that joins several rows is written once, by a choice that no query plan changes.
    ExpressionList identity;
    for (const size_t index : GetIdentityIndexes(table)) {
      identity.push_back(context_->MakeReference(target->action.target_variables[index]));
    }
    std::vector<OrderKey> order_keys;
    for (const auto& value : target->action.values) {
      order_keys.push_back({context_->MakeReference(value.second)});
    }
    target->source = MakeDistinctOn(target->source, identity, order_keys, context_);
  }
  RETURN_IF_ERROR(ApplyTriggers(target));
  RETURN_IF_ERROR(ApplyGeneratedColumns(target));
  if (target->action.conflict) ResolveGlobalConflicts(target);
  target->action.is_read = !result.outputs.empty();
  write->children = {target->source};
  write->write = std::move(target->action);
  AddTableFunctions(*write, &context_->user_code.function_ids);
  last_write_ = write;
  if (returns_source_columns) {
    if (table.kind() == catalog::TABLE_REFERENCE) {
      return MakeUnsupportedError("RETURNING another table's column from a reference table write");
    }
    result.relation = JoinWrittenRows(write);
  }
  return result;
}

}  // namespace kintsugi::sql
