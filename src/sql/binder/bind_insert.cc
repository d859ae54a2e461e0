#include <algorithm>

#include "catalog/global_indexes.h"
#include "catalog/null_guards.h"
#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::Node;

// Cuts `*columns` to `value_count` if the statement lists none.
Status MatchValueCount(const pg_query::InsertStmt& node, size_t value_count,
                       std::vector<const catalog::Column*>* columns) {
  if (value_count > columns->size()) {
    return MakeError(sqlstate::kSyntaxError, "INSERT has more expressions than target columns");
  }
  if (value_count < columns->size() && !node.cols().empty()) {
    return MakeError(sqlstate::kSyntaxError, "INSERT has more target columns than expressions");
  }
  columns->resize(value_count);
  return {};
}

// Returns whether the statement's own value for `column` is stored.
Result<bool> AcceptsValue(const pg_query::InsertStmt& node, const catalog::Column& column) {
  if (column.has_generation()) {
    return Error{.sqlstate = std::string(sqlstate::kGeneratedAlways),
                 .message = fmt::format("cannot insert a non-DEFAULT value into column \"{}\"",
                                        column.name()),
                 .detail = fmt::format("Column \"{}\" is a generated column.", column.name())};
  }
  if (column.identity() == catalog::IDENTITY_NONE) return true;
  if (node.override() == pg_query::OVERRIDING_USER_VALUE) return false;
  if (node.override() == pg_query::OVERRIDING_SYSTEM_VALUE ||
      column.identity() != catalog::IDENTITY_ALWAYS) {
    return true;
  }
  return Error{
      .sqlstate = std::string(sqlstate::kGeneratedAlways),
      .message = fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name()),
      .detail = fmt::format("Column \"{}\" is an identity column defined as GENERATED ALWAYS.",
                            column.name()),
      .hint = "Use OVERRIDING SYSTEM VALUE to override."};
}

// Whether the operator `rows` itself draws from the sequence for each of its rows.
bool DrawsFrom(const Relation& rows, uint32_t sequence_id) {
  if (sequence_id == 0) return false;
  if (rows.kind == Kind::kSequence)
    return rows.object_id == sequence_id && rows.child_outputs.empty();
  const auto is_draw = [&](const Expression& node) {
    return node.kind == Expression::Kind::kNextValue && node.id == sequence_id;
  };
  return rows.kind == Kind::kValues &&
         std::ranges::any_of(GetExpressions(rows), [&](const Expression* value) {
           return ContainsNode(*value, is_draw);
         });
}

bool ContainsStep(const ExpressionPtr& value) {
  return ContainsNode(*value, [](const Expression& node) {
    return node.kind == Expression::Kind::kNextValue || node.relation != nullptr;
  });
}

}  // namespace

Result<std::vector<const catalog::Column*>> FindColumns(const catalog::Table& table,
                                                        const std::vector<std::string>& names) {
  std::vector<const catalog::Column*> columns;
  if (names.empty()) {
    for (const catalog::Column& column : table.columns()) columns.push_back(&column);
  }
  for (const std::string& name : names) {
    const catalog::Column* column = catalog::FindColumn(table, name);
    if (column == nullptr) {
      return MakeError(sqlstate::kUndefinedColumn,
                       "column \"{}\" of relation \"{}\" does not exist", name, table.name());
    }
    if (std::find(columns.begin(), columns.end(), column) != columns.end()) {
      return MakeError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
    columns.push_back(column);
  }
  return columns;
}

Result<ExpressionPtr> Binder::BindDefault(const catalog::Column& column, const Clause& clause) {
  const types::Type type = GetColumnType(column);
  if (column.sequence_id() != 0) {
    if (column.identity() == catalog::IDENTITY_NONE) {
      checked_sequence_ids_.insert(column.sequence_id());
    }
    ASSIGN_OR_RETURN(ExpressionPtr value, DeferNextValue(column.sequence_id(), clause));
    return CoerceToColumn(std::move(value), column.name(), type, "default expression");
  }
  if (column.default_value().sql().empty()) return MakeNull(type);
  if (!column.default_value().function_ids().empty()) {
    ASSIGN_OR_RETURN(const auto node, ParseExpression(column.default_value().source()));
    ++system_text_depth_;
    const Result<ExpressionPtr> value = BindExpression(*node, clause);
    --system_text_depth_;
    RETURN_IF_ERROR(value.status());
    return CoerceToColumn(*value, column.name(), type, "default expression");
  }
  // The stored text could run on a shard, but only a coordinator reads the clock for each row.
  if (column.default_value().source().find("clock_timestamp()") != std::string::npos) {
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     BindSystemExpression(column.default_value().source(), {}));
    return CoerceToColumn(std::move(value), column.name(), type, "default expression");
  }
  return MakeExpression(
      {.kind = Expression::Kind::kStoredSql, .type = type, .text = column.default_value().sql()});
}

Status Binder::BindInsertValues(const pg_query::InsertStmt& node, Scope* outer,
                                WriteTarget* target) {
  const NodeList& rows = node.select_stmt().select_stmt().values_lists();
  const int value_count = rows[0].list().items_size();
  for (const Node& row : rows) {
    if (row.list().items_size() == value_count) continue;
    return MakeError(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
  }
  RETURN_IF_ERROR(MatchValueCount(node, value_count, &target->columns));
  // A column that is DEFAULT in every row is as good as omitted.
  std::vector<bool> is_stored(value_count);
  Relation values{.kind = Kind::kValues};
  for (int i = 0; i < value_count; ++i) {
    const auto is_default = [&](const Node& row) {
      return row.list().items(i).has_set_to_default();
    };
    if (std::all_of(rows.begin(), rows.end(), is_default)) continue;
    const catalog::Column& column = *target->columns[i];
    ASSIGN_OR_RETURN(is_stored[i], AcceptsValue(node, column));
    if (!is_stored[i]) continue;
    values.variables.push_back(context_->AddVariable(GetColumnType(column)));
    target->action.values[column.id()] = values.variables.back();
  }
  Scope scope{.parent = outer};
  const Clause clause{&scope, "VALUES",
                      Clause::kSingleNextValue | (rows.size() == 1 ? Clause::kSetCalls : 0U)};
  for (const Node& row : rows) {
    ExpressionList& bound_row = values.rows.emplace_back();
    for (int i = 0; i < value_count; ++i) {
      const Node& item = row.list().items(i);
      const catalog::Column& column = *target->columns[i];
      if (item.has_set_to_default() && !is_stored[i]) continue;
      ASSIGN_OR_RETURN(ExpressionPtr value, item.has_set_to_default()
                                                ? BindDefault(column, clause)
                                                : BindExpression(item, clause));
      ASSIGN_OR_RETURN(value, AddLocation(CoerceToColumn(value, column.name(),
                                                         GetColumnType(column), "expression"),
                                          item.has_a_const() ? item.a_const().location() : -1));
      if (is_stored[i]) bound_row.push_back(std::move(value));
    }
  }
  if (rows.size() > 1) {
    target->source = MakeRelation(std::move(values));
    return {};
  }
  std::vector<Definition> definitions;
  for (size_t i = 0; i < values.variables.size(); ++i) {
    const auto is_next_value = [](const Expression& node) {
      return node.kind == Expression::Kind::kNextValue;
    };
    if (!scope.set_calls.empty() && ContainsNode(*values.rows[0][i], is_next_value)) {
      return MakeUnsupportedError("nextval beside a set-returning function in VALUES");
    }
    definitions.push_back({values.variables[i], values.rows[0][i]});
  }
  target->has_value_row = scope.set_calls.empty() && !definitions.empty();
  target->source =
      MakeCompute(ApplySetCalls(MakeEmptyRow(), scope.set_calls), std::move(definitions));
  return {};
}

Status Binder::BindInsertQuery(const pg_query::InsertStmt& node, Scope* outer,
                               WriteTarget* target) {
  ASSIGN_OR_RETURN(BoundQuery query, BindSelect(node.select_stmt().select_stmt(), outer));
  RETURN_IF_ERROR(MatchValueCount(node, query.outputs.size(), &target->columns));
  std::vector<ExpressionPtr*> values;
  for (size_t i = 0; i < query.outputs.size(); ++i) {
    const catalog::Column& column = *target->columns[i];
    ExpressionPtr& value = query.outputs[i].value;
    ASSIGN_OR_RETURN(value,
                     CoerceToColumn(value, column.name(), GetColumnType(column), "expression"));
    values.push_back(&value);
  }
  MaterializeValues(values, &query.relation);
  for (size_t i = 0; i < values.size(); ++i) {
    ASSIGN_OR_RETURN(const bool is_stored, AcceptsValue(node, *target->columns[i]));
    if (is_stored) target->action.values[target->columns[i]->id()] = (*values[i])->id;
  }
  target->source = query.relation;
  return {};
}

Status Binder::BindMergeInsert(const pg_query::MergeWhenClause& node, Scope* scope,
                               WriteTarget* target) {
  pg_query::InsertStmt insertion;
  insertion.set_override(node.override());
  *insertion.mutable_cols() = node.target_list();
  std::vector<std::string> names;
  for (const Node& column : node.target_list()) {
    RETURN_IF_ERROR(CheckHandledFields(column.res_target(), {"name"}));
    names.push_back(column.res_target().name());
  }
  ASSIGN_OR_RETURN(target->columns, FindColumns(*target->table, names));
  RETURN_IF_ERROR(MatchValueCount(insertion, node.values_size(), &target->columns));
  std::vector<Definition> definitions;
  for (int i = 0; i < node.values_size(); ++i) {
    if (node.values(i).has_set_to_default()) continue;
    const catalog::Column& column = *target->columns[i];
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     BindExpression(node.values(i), {scope, "VALUES", Clause::kStepCalls}));
    ASSIGN_OR_RETURN(value,
                     CoerceToColumn(value, column.name(), GetColumnType(column), "expression"));
    AssignCallsToColumn(*target->table, column, scope);
    ASSIGN_OR_RETURN(const bool is_stored, AcceptsValue(insertion, column));
    if (is_stored)
      target->action.values[column.id()] = context_->AddDefinition(value, &definitions);
  }
  RETURN_IF_ERROR(BindDefaults({scope, "DEFAULT", Clause::kStepCalls}, target, &definitions));
  return ComputeWrittenValues(std::move(definitions), scope, target);
}

Status Binder::BindDefaults(const Clause& clause, WriteTarget* target,
                            std::vector<Definition>* definitions) {
  for (const catalog::Column& column : target->table->columns()) {
    if (target->action.values.contains(column.id())) continue;
    ASSIGN_OR_RETURN(ExpressionPtr value, BindDefault(column, clause));
    AssignCallsToColumn(*target->table, column, clause.scope);
    target->action.values[column.id()] = context_->AddDefinition(std::move(value), definitions);
  }
  return {};
}

// If the source draws from the sequence of a default, the draws of both alternate row by row.
Status Binder::MergeDefaultDraws(WriteTarget* target) {
  Relation* rows = target->source.get();
  while (rows->kind == Kind::kCompute) rows = rows->children[0].get();
  std::vector<Definition> definitions;
  for (const catalog::Column& column : target->table->columns()) {
    if (target->action.values.contains(column.id()) || !DrawsFrom(*rows, column.sequence_id()))
      continue;
    Scope scope;
    const Clause clause{
        &scope, "DEFAULT",
        rows->kind == Kind::kValues ? Clause::kSingleNextValue : Clause::kStepCalls};
    for (ExpressionList& row : rows->rows) {
      ASSIGN_OR_RETURN(row.emplace_back(), BindDefault(column, clause));
    }
    if (rows->kind == Kind::kValues) {
      target->action.values[column.id()] =
          rows->variables.emplace_back(context_->AddVariable(GetColumnType(column)));
      continue;
    }
    ASSIGN_OR_RETURN(ExpressionPtr value, BindDefault(column, clause));
    rows->variables.push_back(scope.step_calls[0].variable);
    target->action.values[column.id()] = context_->AddDefinition(std::move(value), &definitions);
  }
  target->source = MakeCompute(target->source, std::move(definitions));
  return {};
}

// Adds the defaults of the columns that have no value.
Status Binder::CompleteInsert(WriteTarget* target) {
  RETURN_IF_ERROR(MergeDefaultDraws(target));
  const Relation* base = target->source.get();
  while (base->kind == Kind::kCompute) base = base->children[0].get();
  Scope scope;
  const Clause clause{&scope, "DEFAULT",
                      IsEmptyRow(*base) ? Clause::kSingleNextValue : Clause::kStepCalls};
  std::vector<Definition> definitions;
  // The steps of one operator's expressions run in the order of those.
  if (target->has_value_row &&
      std::ranges::any_of(target->source->definitions, ContainsStep, &Definition::expression)) {
    definitions = std::move(target->source->definitions);
    target->source = MakeEmptyRow();
  }
  RETURN_IF_ERROR(BindDefaults(clause, target, &definitions));
  return ComputeWrittenValues(std::move(definitions), &scope, target);
}

Result<ConflictClause> Binder::BindConflict(const pg_query::OnConflictClause& node,
                                            WriteTarget* target, Scope* outer) {
  const catalog::Table& table = *target->table;
  ConflictClause conflict;
  if (node.has_infer()) {
    ASSIGN_OR_RETURN(const catalog::Index* index, InferArbiter(node.infer(), outer, target));
    for (const catalog::IndexKey& key : catalog::GetConflictIndex(table, *index).keys()) {
      const catalog::Column* column = catalog::FindColumn(table, key.column_id());
      conflict.keys.push_back(RenderIndexKey(key));
      conflict.key_types.push_back(column ? column->type_oid() : key.expression().type_oid());
    }
    conflict.index_id = index->id();
    conflict.predicate = index->predicate().sql();
    GetAccess(table.id()).needs_select = true;
  }
  if (node.action() != pg_query::ONCONFLICT_UPDATE) return conflict;
  if (!node.has_infer()) {
    return MakeError(sqlstate::kSyntaxError,
                     "ON CONFLICT DO UPDATE requires inference specification or constraint name");
  }
  GetAccess(table.id()).needs_update = true;
  Scope scope{.parent = outer, .skippable_clause_name = "ON CONFLICT DO UPDATE"};
  for (const std::string& name : {target->name, std::string("excluded")}) {
    ScopeItem& item = scope.items.emplace_back(MakeTableItem(table, Kind::kTable));
    item.name = name;
    scope.input_variables.merge(GetOutputVariables(*item.relation));
  }
  conflict.existing_variables = scope.items[0].relation->variables;
  conflict.excluded_variables = scope.items[1].relation->variables;
  is_in_single_row_conflict_ = HasAtMostOneRow(*target->source);
  ASSIGN_OR_RETURN(conflict.assignments, BindAssignments(node.target_list(), table, scope.items[0],
                                                         {&scope, "ON CONFLICT DO UPDATE"}));
  if (node.has_where_clause()) {
    ASSIGN_OR_RETURN(conflict.condition, BindCondition(node.where_clause(), {&scope, "WHERE"}));
  }
  is_in_single_row_conflict_ = false;
  return conflict;
}

Result<BoundQuery> Binder::BindInsert(const pg_query::InsertStmt& node, Scope* outer) {
  RETURN_IF_ERROR(CheckHandledFields(node, {"relation", "cols", "select_stmt", "on_conflict_clause",
                                            "returning_list", "with_clause", "override"}));
  Scope with_scope{.parent = outer};
  RETURN_IF_ERROR(BindWith(node.with_clause(), &with_scope));
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(node.relation(), Command::kInsert));
  std::vector<std::string> names;
  for (const Node& column : node.cols()) {
    RETURN_IF_ERROR(CheckHandledFields(column.res_target(), {"name"}));
    names.push_back(column.res_target().name());
  }
  ASSIGN_OR_RETURN(target.columns, FindColumns(*target.table, names));
  const pg_query::SelectStmt& select = node.select_stmt().select_stmt();
  if (!node.has_select_stmt()) {
    target.source = MakeEmptyRow();
  } else if (!select.values_lists().empty() && CheckHandledFields(select, {"values_lists"}).ok()) {
    RETURN_IF_ERROR(BindInsertValues(node, &with_scope, &target));
  } else {
    RETURN_IF_ERROR(BindInsertQuery(node, &with_scope, &target));
  }
  RETURN_IF_ERROR(CompleteInsert(&target));
  if (node.has_on_conflict_clause()) {
    ASSIGN_OR_RETURN(target.action.conflict,
                     BindConflict(node.on_conflict_clause(), &target, &with_scope));
  }
  Scope scope{.parent = &with_scope};
  return FinishWrite(node.returning_list(), &scope, &target);
}

}  // namespace kintsugi::sql
