// ON CONFLICT for global indexes. A shard finds only the conflicts within one distribution value,
// so the source first looks up the value that owns each proposed key. DO NOTHING drops a row whose
// key has another owner, and DO UPDATE sends it to that owner, where it conflicts.

#include <algorithm>

#include "catalog/global_indexes.h"
#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"

namespace kintsugi::sql {
namespace {

using Kind = Relation::Kind;

ExpressionPtr MakeIf(ExpressionPtr condition, const ExpressionPtr& value, ExpressionPtr otherwise) {
  return MakeExpression(Expression::Kind::kCase, value->type,
                        {std::move(condition), value, std::move(otherwise)});
}

bool ReadsVariable(const ConflictClause& conflict, VariableId variable) {
  const auto reads = [&](const ExpressionPtr& value) {
    return value != nullptr && GetFreeVariables(*value).contains(variable);
  };
  return reads(conflict.condition) ||
         std::ranges::any_of(conflict.assignments,
                             [&](const auto& item) { return reads(item.second); });
}

// Returns the declared keys of the row that has the variables of `row`, which are NULL outside the
// predicate, or nothing if an expression is not bound.
ExpressionList ListKeys(const Relation& row, const catalog::Index& index,
                        const StatementContext& context) {
  const auto find = [&](const catalog::Expression& stored) {
    const auto entry = context.index_expressions.find({row.variables[0], &stored});
    return entry != context.index_expressions.end() ? entry->second : nullptr;
  };
  const ExpressionPtr predicate = find(index.predicate());
  ExpressionList keys;
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    const ExpressionPtr value =
        key->column_id() != 0
            ? context.MakeReference(row.variables[GetColumnIndex(*row.table, key->column_id())])
            : find(key->expression());
    if (value == nullptr || (index.has_predicate() && predicate == nullptr)) return {};
    keys.push_back(predicate != nullptr ? MakeIf(predicate, value, MakeNull(value->type)) : value);
  }
  return keys;
}

// Keeps the first row of each key, the invalid rows, and the order.
RelationPtr RemoveDuplicates(RelationPtr rows, const ExpressionList& keys,
                             const ExpressionPtr& is_invalid, StatementContext* context) {
  VariableId position = 0;
  VariableId number = 0;
  rows = MakeRanking("row_number", std::move(rows), {}, {}, context, &position);
  const std::vector<OrderKey> order = {{context->MakeReference(position)}};
  rows = MakeRanking("row_number", std::move(rows), keys, order, context, &number);
  ExpressionList tests = {is_invalid, MakeOperatorCall("=", context->MakeReference(number),
                                                       MakeInteger(types::oid::kInt8, 1))};
  for (const ExpressionPtr& key : keys) tests.push_back(MakeIsNull(key));
  return MakeRelation({.kind = Kind::kOrder,
                       .children = {MakeFilter(std::move(rows), {MakeOr(std::move(tests))})},
                       .order_keys = order});
}

}  // namespace

void Binder::ResolveGlobalConflicts(WriteTarget* target) {
  const catalog::Table& table = *target->table;
  WriteAction& action = target->action;
  ConflictClause& conflict = *action.conflict;
  const bool updates = !conflict.assignments.empty();
  const catalog::ColumnId column_id = table.distribution_column_id();
  // The proposed distribution value would be lost.
  if (!catalog::HasGlobalIndex(table) ||
      (updates &&
       ReadsVariable(conflict, conflict.excluded_variables[GetColumnIndex(table, column_id)]))) {
    return;
  }
  Relation row{.table = &table};
  // NOT NULL and CHECK precede conflicts, so a row that violates one goes on to its own shard,
  // which raises the error.
  ExpressionList violations = {MakeBoolean(false)};
  Scope scope;
  ScopeItem& item = scope.items.emplace_back(ScopeItem{.name = table.name()});
  for (const catalog::Column& column : table.columns()) {
    row.variables.push_back(action.values.at(column.id()));
    item.columns.push_back({column.name(), context_->MakeReference(row.variables.back())});
    if (column.is_not_null()) violations.push_back(MakeIsNull(item.columns.back().value));
  }
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (!constraint.has_check()) continue;
    const auto node = ParseExpression(constraint.check().source());
    if (!node.ok()) return;
    ++system_text_depth_;
    const Result<ExpressionPtr> holds = BindCondition(**node, {&scope, "check constraints"});
    --system_text_depth_;
    if (!holds.ok()) return;
    violations.push_back(MakeNot(*holds));
  }
  const ExpressionPtr is_invalid = MakeOr(std::move(violations));
  BindIndexExpressions(row);
  const ExpressionPtr proposed_owner = context_->MakeReference(action.values.at(column_id));
  const bool has_several_rows = !HasAtMostOneRow(*target->source);
  for (const catalog::Index& index : table.indexes()) {
    if (!index.global().has_appended_key() ||
        index.global().state() != catalog::GlobalIndex::VALID ||
        (conflict.index_id != 0 && conflict.index_id != index.id())) {
      continue;
    }
    ExpressionList keys = ListKeys(row, index, *context_);
    if (keys.empty()) continue;
    std::vector<Definition> definitions;
    for (ExpressionPtr& key : keys)
      key = context_->MakeReference(context_->AddDefinition(key, &definitions));
    RelationPtr rows = MakeCompute(target->source, std::move(definitions));
    // With several arbiters, another one may skip the first row.
    if (has_several_rows && !updates && conflict.index_id != 0) {
      rows = RemoveDuplicates(std::move(rows), keys, is_invalid, context_);
    }
    const ScopeItem entry =
        MakeTableItem(*options_.catalog->FindTable(index.global().entry_table_id()), Kind::kTable);
    // The conflicting row must keep its key until the write meets it.
    entry.relation->is_locked = updates;
    entry.relation->lock_modes = updates ? lock_mode::kKeyShare : 0;
    ExpressionList equalities;
    for (const ExpressionPtr& key : keys) {
      equalities.push_back(MakeOperatorCall("=", entry.columns[equalities.size()].value, key));
    }
    rows = MakeRelation({.kind = Kind::kGather, .children = {std::move(rows)}});
    rows = MakeJoin(Kind::kLeftJoin, std::move(rows), entry.relation, std::move(equalities));
    const ExpressionPtr is_unaffected = MakeOr({MakeIsNull(entry.columns[0].value), is_invalid});
    // A shard's unique index finds no conflict with a NULL distribution value.
    const ExpressionPtr& owner = entry.columns.back().value;
    if (updates) {
      const ExpressionPtr failure = MakeRaise(
          owner->type, sqlstate::kFeatureNotSupported,
          "ON CONFLICT DO UPDATE of a row whose distribution value is NULL is not supported");
      definitions = {};
      action.values[column_id] = context_->AddDefinition(
          MakeIf(is_unaffected, proposed_owner, MakeIf(MakeNot(MakeIsNull(owner)), owner, failure)),
          &definitions);
      target->source = MakeCompute(std::move(rows), std::move(definitions));
    } else {
      // With its own distribution value, the row meets the latest state of that shard.
      const ExpressionPtr is_owner =
          MakeAnd({MakeNot(MakeIsNull(owner)), MakeNotDistinct(owner, proposed_owner)});
      target->source = MakeFilter(std::move(rows), {MakeOr({is_unaffected, is_owner})});
    }
    conflict.resolved_index_ids.push_back(index.id());
  }
}

}  // namespace kintsugi::sql
