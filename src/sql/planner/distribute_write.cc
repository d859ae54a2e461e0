#include <algorithm>

#include "sql/parser.h"
#include "sql/planner/distributor.h"
#include "sql/planner/normalize.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

bool ContainsTarget(const Relation& relation, const WriteAction& action, bool enters_steps) {
  const auto is_target = [&](const Relation& node) {
    return node.kind == Kind::kTable && node.variables == action.target_variables;
  };
  return ContainsRelation(relation, is_target, enters_steps);
}

bool HasHostCall(const Relation& relation) {
  const std::vector<const Expression*> expressions = GetExpressions(relation);
  return std::any_of(expressions.begin(), expressions.end(), [](const Expression* expression) {
    return ContainsNode(*expression, IsHostNode);
  });
}

Status MakeHostCallError() {
  return MakeUnsupportedError(
      "clock_timestamp, or a catalog function of the written row, in this kind of write");
}

// Searches the chain of computations at the top of `source`.
Definition* FindDefinition(Relation* source, VariableId variable) {
  for (; source->kind == Kind::kCompute; source = source->children[0].get()) {
    for (Definition& definition : source->definitions) {
      if (definition.variable != variable) continue;
      const VariableId original = GetHashedVariable(definition.expression);
      return original == 0 ? &definition : FindDefinition(source->children[0].get(), original);
    }
  }
  return nullptr;
}

// The columns by which a returned row is matched with the row that was proposed. Rows that agree
// in them are on one shard, and so keep their order.
std::vector<uint32_t> GetMatchingColumns(const catalog::Table& table, const WriteAction& action) {
  std::vector<uint32_t> column_ids = {table.distribution_column_id()};
  if (!action.conflict || !action.conflict->assignments.empty()) return column_ids;
  // DO NOTHING may skip rows, but returns the others as they were proposed.
  for (const catalog::Column& column : table.columns()) {
    if (column.id() != column_ids[0]) column_ids.push_back(column.id());
  }
  return column_ids;
}

// Adds `rows` to the UNION ALL `all`, whose last two variables are a number and a position. The
// number counts the rows that agree in `keys`, in their order, and the variable `skipped_count` is
// added to it unless that is 0. Only proposed rows have a position.
void AddNumberedRows(RelationPtr rows, ExpressionList values, const ExpressionList& keys,
                     VariableId skipped_count, bool is_proposed, StatementContext* context,
                     Relation* all) {
  VariableId position = 0;
  VariableId number = 0;
  rows = MakeRanking("row_number", std::move(rows), {}, {}, context, &position);
  rows = MakeRanking("row_number", std::move(rows), keys, {{context->MakeReference(position)}},
                     context, &number);
  values.push_back(context->MakeReference(number));
  if (skipped_count != 0) {
    values.back() = MakeOperatorCall("+", values.back(), context->MakeReference(skipped_count));
  }
  values.push_back(is_proposed ? context->MakeReference(position) : MakeNull(types::oid::kInt8));
  std::vector<Definition> definitions;
  std::vector<VariableId>& outputs = all->child_outputs.emplace_back();
  for (const ExpressionPtr& value : values) {
    outputs.push_back(context->AddDefinition(value, &definitions));
  }
  all->children.push_back(MakeCompute(std::move(rows), std::move(definitions)));
}

}  // namespace

Status Distributor::GatherEarlyReads(Relation* root, std::vector<RelationPtr>* reads) {
  for (Relation* relation : ListRelations(root)) {
    if (relation->is_located) continue;
    if (relation->kind == Kind::kFilter && relation->children[0]->is_read_first) {
      RelationPtr& scan = relation->children[0];
      const VariableSet columns = GetOutputVariables(*scan);
      ExpressionList own;
      std::erase_if(relation->conditions, [&](const ExpressionPtr& condition) {
        const bool is_own =
            !ContainsSubquery(*condition) && Includes(columns, GetFreeVariables(*condition));
        if (is_own) own.push_back(condition);
        return is_own;
      });
      scan = MakeFilter(scan, std::move(own));
      relation = scan.get();
    } else if (!relation->is_read_first) {
      continue;
    }
    RETURN_IF_ERROR(Distribute(relation));
    Gather(relation);
    reads->push_back(relation->children[0]);
  }
  return {};
}

// The reference writer evaluates every operator above the scan of the written table.
Status Distributor::DistributeReferenceSource(Relation* relation, const WriteAction& action) {
  if (!ContainsTarget(*relation, action, /*enters_steps=*/true)) {
    RETURN_IF_ERROR(Distribute(relation));
    RETURN_IF_ERROR(MoveOffShards(relation));
    if (!relation->location.needs_coordinator) return {};
    if (IsCorrelated(*relation)) {
      return ContainsRelation(*relation, HasHostCall) ? MakeHostCallError() : Status();
    }
    Gather(relation);
    return {};
  }
  if (relation->IsStep())
    return MakeUnsupportedError(
        "nextval or a function that is not inlined, in an UPDATE of a reference table,");
  HoistHostCalls(relation);
  if (HasHostCall(*relation)) return MakeHostCallError();
  RETURN_IF_ERROR(GatherVolatileSubqueries(*relation));
  for (Relation* operand : GetOperands(*relation)) {
    RETURN_IF_ERROR(DistributeReferenceSource(operand, action));
  }
  relation->is_located = true;
  return {};
}

void Distributor::RouteInsert(Relation* write) {
  WriteAction& action = *write->write;
  Relation* source = write->children[0].get();
  const Location& location = source->location;
  const VariableId key = action.values.at(write->table->distribution_column_id());
  if (const auto found = location.key_variables.find(key);
      found != location.key_variables.end() && found->second &&
      location.colocation_id == action.location.colocation_id) {
    action.location.keys = location.keys;
    return;
  }
  Definition* definition = FindDefinition(source, key);
  if (definition != nullptr && GetFreeVariables(*definition->expression).empty() &&
      !location.needs_coordinator) {
    ExpressionPtr& value = definition->expression;
    if (!IsStableValue(*value) && !ContainsSubquery(*value) && HasAtMostOneRow(*source)) {
      value = MakeExpression(Expression::Kind::kOnce, value->type, {value});
    }
    Location destination = action.location;
    destination.keys = {{.value = StripHashPreservingCasts(value)}};
    if (IsStableValue(*value) && (location.kind == Location::Kind::kAnywhere ||
                                  locator_.HaveSameShard(location, destination))) {
      action.location = std::move(destination);
      return;
    }
  }
  // The shards compute what the key does not depend on, such as defaults.
  RelationPtr rows = write->children[0];
  const auto defines_key = [&](const Definition& item) { return item.variable == key; };
  while (!action.keeps_order && rows->kind == Kind::kCompute && !HasHostCall(*rows) &&
         GetSubqueries(*rows).empty() &&
         std::none_of(rows->definitions.begin(), rows->definitions.end(), defines_key)) {
    rows = rows->children[0];
  }
  if (rows->kind != Kind::kInput && !IsDirectRowList(*rows)) Gather(rows.get());
  action.partitioned_rows = rows;
  action.partition_variable = key;
}

// Clients match the rows of RETURNING with the inserted rows by position. A window pairs each
// written row with its proposed row, because SQLite would not index a join of the numbered rows.
Status Distributor::RestoreInputOrder(Relation* write) {
  InsertParent(Kind::kOrder, write);
  const RelationPtr written = write->children[0];
  WriteAction& action = *written->write;
  Relation all{.kind = Kind::kUnion, .variables = written->variables, .keeps_duplicates = true};
  ExpressionList written_values;
  ExpressionList proposed_values;
  for (VariableId& variable : written->variables) {
    variable = context_->AddVariable(context_->GetVariable(variable));
    written_values.push_back(context_->MakeReference(variable));
    proposed_values.push_back(MakeNull(written_values.back()->type));
  }
  ExpressionList written_keys;
  ExpressionList proposed_keys;
  ExpressionList pair_keys;
  for (const uint32_t column_id : GetMatchingColumns(*written->table, action)) {
    const size_t index = GetColumnIndex(*written->table, column_id);
    proposed_values[index] = context_->MakeReference(action.values.at(column_id));
    written_keys.push_back(written_values[index]);
    proposed_keys.push_back(proposed_values[index]);
    pair_keys.push_back(context_->MakeReference(all.variables[index]));
  }
  if (action.conflict && action.conflict->condition != nullptr) {
    action.skipped_count_variable =
        written->variables.emplace_back(context_->AddVariable(types::oid::kInt8));
  }
  AddNumberedRows(written, written_values, written_keys, action.skipped_count_variable,
                  /*is_proposed=*/false, context_, &all);
  AddNumberedRows(action.partitioned_rows, proposed_values, proposed_keys, /*skipped_count=*/0,
                  /*is_proposed=*/true, context_, &all);
  const auto add_column = [&] {
    return context_->MakeReference(
        all.variables.emplace_back(context_->AddVariable(types::oid::kInt8)));
  };
  pair_keys.push_back(add_column());
  const ExpressionPtr position = add_column();

  Expression call = *MakeAggregateCall("max", {position});
  call.kind = Expression::Kind::kWindow;
  call.arguments.insert(call.arguments.end(), pair_keys.begin(), pair_keys.end());
  call.clauses.partition_key_count = pair_keys.size();
  Relation pairs{.kind = Kind::kWindow, .children = {MakeRelation(std::move(all))}};
  const VariableId pair_position =
      context_->AddDefinition(MakeExpression(std::move(call)), &pairs.definitions);
  write->children = {MakeFilter(MakeRelation(std::move(pairs)), {MakeIsNull(position)})};
  write->order_keys = {{context_->MakeReference(pair_position)}};
  RETURN_IF_ERROR(Distribute(write));
  if (action.is_counted) return {};
  // The references to a WITH query read the sorted rows as they would read the write.
  Gather(write);
  write->location.is_large = false;
  return {};
}

Status Distributor::DistributeWrite(Relation* write) {
  const catalog::Table& table = *write->table;
  WriteAction& action = *write->write;
  Relation* source = write->children[0].get();
  action.location = GetTableLocation(table);
  action.may_meet_written_row =
      action.conflict && !action.conflict->assignments.empty() && !HasAtMostOneRow(*source);
  action.is_read |= action.may_meet_written_row;

  HoistHostCalls(write);
  if (HasHostCall(*write)) return MakeHostCallError();
  RETURN_IF_ERROR(GatherVolatileSubqueries(*write));
  Location conflicting_row = action.location;
  if (table.kind() == catalog::TABLE_DISTRIBUTED && action.conflict &&
      !action.conflict->assignments.empty()) {
    const size_t index = GetColumnIndex(table, table.distribution_column_id());
    conflicting_row.key_variables = {{action.conflict->existing_variables[index], true},
                                     {action.conflict->excluded_variables[index], true}};
  }
  for (const Expression* subquery : GetSubqueries(*write)) {
    Relation* rows = subquery->relation.get();
    RETURN_IF_ERROR(Distribute(rows));
    if (table.kind() == catalog::TABLE_REFERENCE ||
        locator_.AddSubquery(conflicting_row, *write, *subquery).kind == Location::Kind::kNowhere) {
      RETURN_IF_ERROR(DistributeReferenceSource(rows, action));
    }
  }
  write->is_located = true;
  if (table.kind() == catalog::TABLE_REFERENCE) return DistributeReferenceSource(source, action);

  RETURN_IF_ERROR(Distribute(source));
  if (action.location.is_plain) {
    const bool is_sharded = source->location.kind == Location::Kind::kShards;
    if (is_sharded ? !source->location.is_plain : source->location.needs_coordinator)
      Gather(source);
  } else if (action.command == Command::kInsert) {
    // A WITH query need not restore an order that the shards of its source have chosen.
    action.keeps_order &= action.is_counted || source->location.kind != Location::Kind::kShards;
    RouteInsert(write);
    if (action.keeps_order && action.partitioned_rows != nullptr && !HasAtMostOneRow(*source)) {
      return RestoreInputOrder(write);
    }
  } else if (ContainsTarget(*source, action, /*enters_steps=*/false)) {
    action.location.keys = source->location.keys;
  } else {
    // An earlier step has read and locked the rows. They are written by their identity.
    Gather(source);
    action.partitioned_rows = write->children[0];
    action.partition_variable =
        action.target_variables[GetColumnIndex(table, table.distribution_column_id())];
  }
  return {};
}

}  // namespace kintsugi::sql
