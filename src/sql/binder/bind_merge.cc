// MERGE. One step joins the source with the target, chooses each row's WHEN clause and locks the
// target rows that will change. Each clause is then a write of that step's rows: first the
// deletions, then the updates, and last the insertions.

#include <algorithm>
#include <set>

#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;
using pg_query::MergeWhenClause;
using pg_query::Node;
namespace oid = types::oid;

constexpr pg_query::CmdType kWriteOrder[] = {pg_query::CMD_DELETE, pg_query::CMD_UPDATE,
                                             pg_query::CMD_INSERT};

Command GetCommand(const MergeWhenClause& clause) {
  if (clause.command_type() == pg_query::CMD_DELETE) return Command::kDelete;
  return clause.command_type() == pg_query::CMD_UPDATE ? Command::kUpdate : Command::kInsert;
}

size_t CountClauses(const pg_query::MergeStmt& node, pg_query::CmdType command) {
  return std::ranges::count_if(node.merge_when_clauses(), [&](const Node& clause) {
    return clause.merge_when_clause().command_type() == command;
  });
}

std::vector<catalog::ColumnId> ListAssignedColumns(const pg_query::MergeStmt& node,
                                                   const catalog::Table& table) {
  std::vector<catalog::ColumnId> ids;
  for (const Node& clause : node.merge_when_clauses()) {
    if (clause.merge_when_clause().command_type() != pg_query::CMD_UPDATE) continue;
    for (const Node& item : clause.merge_when_clause().target_list()) {
      if (const catalog::Column* column = catalog::FindColumn(table, item.res_target().name()))
        ids.push_back(column->id());
    }
  }
  return ids;
}

Status CheckClauses(const pg_query::MergeStmt& node) {
  RETURN_IF_ERROR(CheckListSize(node.merge_when_clauses_size(), "WHEN clauses"));
  if (node.with_clause().recursive())
    return MakeError(sqlstate::kSyntaxError, "WITH RECURSIVE is not supported for MERGE statement");
  for (const Node& table : node.with_clause().ctes()) {
    if (table.common_table_expr().ctequery().has_select_stmt()) continue;
    return MakeUnsupportedError("MERGE with a data-modifying WITH query");
  }
  std::set<bool> exhausted_cases;
  for (const Node& item : node.merge_when_clauses()) {
    const MergeWhenClause& clause = item.merge_when_clause();
    if (exhausted_cases.contains(clause.matched())) {
      return MakeError(sqlstate::kSyntaxError,
                       "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    if (!clause.has_condition()) exhausted_cases.insert(clause.matched());
  }
  return {};
}

Status CheckTarget(const catalog::Table& table) {
  if (table.kind() == catalog::TABLE_REFERENCE)
    return MakeUnsupportedError(fmt::format("MERGE into the reference table \"{}\"", table.name()));
  // They would fire once for each clause.
  for (const catalog::Trigger& trigger : table.triggers()) {
    if (trigger.is_disabled() || (trigger.flags() & catalog::TRIGGER_ROW) != 0) continue;
    return MakeUnsupportedError("MERGE into a table with a statement-level trigger");
  }
  return {};
}

// Returns a step whose one row has the variable `*result`: the largest number of those `rows` that
// agree in `identity`, the last of which is NULL only in rows that do not count.
RelationPtr CountRepetitions(RelationPtr rows, const ExpressionList& identity,
                             StatementContext* context, VariableId* result) {
  Relation groups{
      .kind = Kind::kAggregate,
      .children = {MakeFilter(std::move(rows), {MakeNot(MakeIsNull(identity.back()))})}};
  for (const ExpressionPtr& key : identity) groups.keys.push_back({key->id, key});
  const ExpressionPtr count = context->MakeReference(
      context->AddDefinition(MakeAggregateCall("count", {}), &groups.definitions));
  Relation maximum{.kind = Kind::kAggregate, .children = {MakeRelation(std::move(groups))}};
  *result = context->AddDefinition(MakeAggregateCall("max", {count}), &maximum.definitions);
  return MakeRelation({.kind = Kind::kGather, .children = {MakeRelation(std::move(maximum))}});
}

}  // namespace

struct Binder::MergeInput {
  Scope with_scope;
  Scope matched_scope;    // Its first item is the target.
  Scope unmatched_scope;  // Only the source.
  RelationPtr rows;
  ExpressionPtr clause_index;
  std::vector<VariableId> target_variables;
  // See CountRepetitions. Null if no target row can repeat.
  RelationPtr repetitions;
  VariableId repetition_count = 0;
};

Status Binder::BindMergeInput(const pg_query::MergeStmt& node, MergeInput* input) {
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(node.relation(), Command::kMerge));
  RETURN_IF_ERROR(CheckTarget(*target.table));
  Scope& matched = input->matched_scope;
  Scope& unmatched = input->unmatched_scope;
  matched.parent = unmatched.parent = &input->with_scope;
  const bool deletes = CountClauses(node, pg_query::CMD_DELETE) > 0;
  target.action.command = deletes ? Command::kDelete : Command::kUpdate;
  RETURN_IF_ERROR(BindWriteSource({}, nullptr, &matched, &target));
  const RelationPtr scan = target.source;
  if (!deletes && CountClauses(node, pg_query::CMD_UPDATE) == 0) {
    scan->is_locked = false;
    scan->lock_modes = 0;
  }
  input->target_variables = scan->variables;
  ExpressionList identity;
  for (const size_t index : GetIdentityIndexes(*target.table))
    identity.push_back(context_->MakeReference(scan->variables[index]));

  Scope lateral{.parent = &input->with_scope};
  ASSIGN_OR_RETURN(FromItem source, BindFromItem(node.source_relation(), &lateral));
  unmatched.items = source.items;
  unmatched.input_variables = GetOutputVariables(*source.relation);
  RETURN_IF_ERROR(AppendScopeItems(std::move(source.items), &matched.items));
  matched.input_variables.insert(unmatched.input_variables.begin(),
                                 unmatched.input_variables.end());
  ASSIGN_OR_RETURN(const ExpressionPtr condition,
                   BindCondition(node.join_condition(), {&matched, "JOIN/ON"}));
  const bool inserts = CountClauses(node, pg_query::CMD_INSERT) > 0;
  const RelationPtr join =
      MakeJoin(inserts ? Kind::kLeftJoin : Kind::kInnerJoin, source.relation, scan, {condition});

  // NULL stands for DO NOTHING.
  const ExpressionPtr no_clause = MakeNull(oid::kInt4);
  const ExpressionPtr is_unmatched = MakeIsNull(identity.back());
  ExpressionList cases;
  for (int i = 0; i < node.merge_when_clauses_size(); ++i) {
    const MergeWhenClause& clause = node.merge_when_clauses(i).merge_when_clause();
    ExpressionPtr test = clause.matched() ? MakeNot(is_unmatched) : is_unmatched;
    if (clause.has_condition()) {
      Scope* scope = clause.matched() ? &matched : &unmatched;
      const SkippableClause skippable(scope, "a WHEN condition");
      ASSIGN_OR_RETURN(const ExpressionPtr own, BindCondition(clause.condition(), {scope, "WHEN"}));
      test = MakeExpression(Expression::Kind::kCase, oid::kBool, {test, own, MakeBoolean(false)});
    }
    cases.push_back(std::move(test));
    cases.push_back(clause.command_type() == pg_query::CMD_NOTHING ? no_clause
                                                                   : MakeInteger(oid::kInt4, i));
  }
  cases.push_back(no_clause);
  std::vector<Definition> definitions;
  input->clause_index = context_->MakeReference(context_->AddDefinition(
      MakeExpression(Expression::Kind::kCase, oid::kInt4, std::move(cases)), &definitions));
  input->rows =
      MakeRelation({.kind = Kind::kGather,
                    .children = {MakeFilter(MakeCompute(join, std::move(definitions)),
                                            {MakeNot(MakeIsNull(input->clause_index))})}});
  if (!HasAtMostOneRow(*source.relation))
    input->repetitions =
        CountRepetitions(input->rows, identity, context_, &input->repetition_count);
  return {};
}

Status Binder::BindMergeAction(const pg_query::MergeStmt& node, int clause_index,
                               const MergeInput& input) {
  const MergeWhenClause& clause = node.merge_when_clauses(clause_index).merge_when_clause();
  ASSIGN_OR_RETURN(WriteTarget target, BindWriteTarget(node.relation(), GetCommand(clause)));
  ExpressionList conditions = {
      MakeOperatorCall("=", input.clause_index, MakeInteger(oid::kInt4, clause_index))};
  if (clause.matched() && input.repetitions != nullptr) {
    const ExpressionPtr count = MakeExpression({.kind = Expression::Kind::kScalarSubquery,
                                                .type = oid::kInt8,
                                                .relation = input.repetitions,
                                                .outputs = {input.repetition_count}});
    conditions.push_back(MakeExpression(Expression::Kind::kCase, oid::kBool,
                                        {MakeOperatorCall(">", count, MakeInteger(oid::kInt8, 1)),
                                         MakeRaise(oid::kBool, sqlstate::kCardinalityViolation,
                                                   "MERGE command cannot affect row a second time"),
                                         MakeBoolean(true)}));
  }
  target.source = MakeFilter(input.rows, std::move(conditions));
  Scope scope = clause.matched() ? input.matched_scope : input.unmatched_scope;
  if (clause.matched()) target.action.target_variables = input.target_variables;
  if (target.action.command == Command::kUpdate) {
    target.merge_column_ids = ListAssignedColumns(node, *target.table);
    RETURN_IF_ERROR(BindUpdateValues(clause.target_list(), &scope, &target));
  }
  if (target.action.command == Command::kInsert)
    RETURN_IF_ERROR(BindMergeInsert(clause, &scope, &target));
  return FinishWrite({}, &scope, &target).status();
}

Result<BoundStatement> Binder::BindMerge(const pg_query::MergeStmt& node, Scope* outer) {
  RETURN_IF_ERROR(CheckClauses(node));
  MergeInput input{.with_scope = {.parent = outer}};
  RETURN_IF_ERROR(BindWith(node.with_clause(), &input.with_scope));
  RETURN_IF_ERROR(BindMergeInput(node, &input));
  BoundStatement bound{
      .command = Command::kMerge, .returns_rows = false, .merged_rows = input.rows};
  for (const pg_query::CmdType command : kWriteOrder) {
    for (int i = 0; i < node.merge_when_clauses_size(); ++i) {
      if (node.merge_when_clauses(i).merge_when_clause().command_type() != command) continue;
      RETURN_IF_ERROR(BindMergeAction(node, i, input));
      if (bound.write != nullptr) modifying_tables_.push_back(bound.write);
      bound.write = last_write_;
    }
  }
  bound.query.relation = bound.write != nullptr ? bound.write : input.rows;
  return bound;
}

}  // namespace kintsugi::sql
