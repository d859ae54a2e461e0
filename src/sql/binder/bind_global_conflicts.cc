// ON CONFLICT for global indexes. A shard finds only the conflicts within one distribution value,
// so the source first looks up the value that owns each proposed key. DO NOTHING drops a row whose
// key has another owner. DO UPDATE gives it the owner's distribution value, and so must be certain
// that it conflicts there.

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

// Returns whether a row of `*rows`, which keep their order, is the first with its `keys`.
ExpressionPtr MarkFirstRows(RelationPtr* rows, const ExpressionList& keys,
                            StatementContext* context) {
  VariableId position = 0;
  VariableId number = 0;
  *rows = MakeRanking("row_number", *rows, {}, {}, context, &position);
  const std::vector<OrderKey> order = {{context->MakeReference(position)}};
  *rows = MakeRanking("row_number", *rows, keys, order, context, &number);
  *rows = MakeRelation({.kind = Kind::kOrder, .children = {*rows}, .order_keys = order});
  return MakeOperatorCall("=", context->MakeReference(number), MakeInteger(types::oid::kInt8, 1));
}

// Whether the predicate or an expression of `index` reads the column.
bool IsEvaluated(const catalog::Index& index, catalog::ColumnId column_id) {
  const auto reads = [&](const catalog::Expression& expression) {
    return std::ranges::count(expression.column_ids(), column_id) > 0;
  };
  return reads(index.predicate()) ||
         std::ranges::any_of(index.keys(), reads, &catalog::IndexKey::expression);
}

// Whether DO UPDATE may take the conflicting key from the existing row.
bool MayFreeKey(const catalog::Table& table, const catalog::Index& index,
                const ConflictClause& conflict) {
  return std::ranges::any_of(conflict.assignments, [&](const auto& assignment) {
    const auto& [column_id, value] = assignment;
    const bool is_proposed_value =
        value->kind == Expression::Kind::kVariable &&
        value->id == conflict.excluded_variables[GetColumnIndex(table, column_id)];
    return column_id != table.distribution_column_id() &&
           (IsEvaluated(index, column_id) ||
            (!is_proposed_value &&
             std::ranges::count(index.keys(), column_id, &catalog::IndexKey::column_id) > 0));
  });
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
  for (const catalog::Column& column : table.columns())
    row.variables.push_back(action.values.at(column.id()));
  // Returns whether the row violates NOT NULL or CHECK if it has `distribution_value`.
  const auto bind_violation = [&](const ExpressionPtr& distribution_value) -> ExpressionPtr {
    ExpressionList violations = {MakeBoolean(false)};
    Scope scope;
    ScopeItem& item = scope.items.emplace_back(ScopeItem{.name = table.name()});
    for (const catalog::Column& column : table.columns()) {
      const ExpressionPtr value = column.id() == column_id
                                      ? distribution_value
                                      : context_->MakeReference(row.variables[item.columns.size()]);
      item.columns.push_back({column.name(), value});
      if (column.is_not_null()) violations.push_back(MakeIsNull(value));
    }
    for (const catalog::Constraint& constraint : table.constraints()) {
      if (!constraint.has_check()) continue;
      const auto node = ParseExpression(constraint.check().source());
      if (!node.ok()) return nullptr;
      ++system_text_depth_;
      const Result<ExpressionPtr> holds = BindCondition(**node, {&scope, "check constraints"});
      --system_text_depth_;
      if (!holds.ok()) return nullptr;
      violations.push_back(MakeNot(*holds));
    }
    return MakeOr(std::move(violations));
  };
  const ExpressionPtr proposed_owner = context_->MakeReference(action.values.at(column_id));
  // NOT NULL and CHECK precede conflicts, so a row that violates one goes on to its own shard,
  // which raises the error.
  const ExpressionPtr is_invalid = bind_violation(proposed_owner);
  if (is_invalid == nullptr) return;
  BindIndexExpressions(row);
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
      ExpressionList tests = {is_invalid, MarkFirstRows(&rows, keys, context_)};
      for (const ExpressionPtr& key : keys) tests.push_back(MakeIsNull(key));
      rows = MakeFilter(std::move(rows), {MakeOr(std::move(tests))});
    }
    const ExpressionPtr may_miss_owner = has_several_rows && MayFreeKey(table, index, conflict)
                                             ? MakeNot(MarkFirstRows(&rows, keys, context_))
                                             : MakeBoolean(false);
    const ScopeItem entry =
        MakeTableItem(*options_.catalog->FindTable(index.global().entry_table_id()), Kind::kTable);
    // The lock waits for a pending removal of the key, and keeps the key until the write meets it.
    entry.relation->is_locked = true;
    entry.relation->lock_modes = lock_mode::kKeyShare;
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
      ExpressionList cases;
      const auto refuse = [&](ExpressionPtr condition, std::string_view description) {
        cases.push_back(std::move(condition));
        cases.push_back(MakeRaise(
            owner->type, sqlstate::kFeatureNotSupported,
            fmt::format("ON CONFLICT DO UPDATE of a row {} is not supported", description)));
      };
      cases = {is_unaffected, proposed_owner};
      refuse(MakeIsNull(owner), "whose distribution value is NULL");
      cases.insert(cases.end(), {MakeNotDistinct(owner, proposed_owner), owner});
      refuse(may_miss_owner,
             "with another distribution value, whose key the statement proposes twice and may "
             "change,");
      refuse(MakeBoolean(IsEvaluated(index, column_id)),
             "with another distribution value, which the index's predicate or expression reads,");
      if (const ExpressionPtr violates = bind_violation(owner))
        refuse(violates,
               "with another distribution value, with which the proposed row fails a check,");
      cases.push_back(owner);
      definitions = {};
      action.values[column_id] = context_->AddDefinition(
          MakeExpression(Expression::Kind::kCase, owner->type, std::move(cases)), &definitions);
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
