// A generated column is stored like any other. Each write assigns it the value of its expression.

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/write_target.h"

namespace kintsugi::sql {

Result<ExpressionPtr> Binder::BindGeneratedValue(const catalog::Table& table,
                                                 const catalog::Column& column,
                                                 const ExpressionList& row) {
  Scope scope;
  ScopeItem& item = scope.items.emplace_back();
  for (const catalog::ColumnId id : column.generation().column_ids()) {
    const ExpressionPtr& value = row[GetColumnIndex(table, id)];
    if (IsVolatile(*value) || ContainsSubquery(*value)) {
      return MakeUnsupportedError(
          "ON CONFLICT DO UPDATE that assigns a subquery, a default or a volatile value to the "
          "source of a generated column");
    }
    item.columns.push_back({catalog::FindColumn(table, id)->name(), value});
  }
  ASSIGN_OR_RETURN(const auto node, ParseExpression(column.generation().source()));
  ++system_text_depth_;
  is_in_generation_ = true;
  const Result<ExpressionPtr> value =
      BindExpression(*node, {&scope, "column generation expressions"});
  is_in_generation_ = false;
  --system_text_depth_;
  RETURN_IF_ERROR(value.status());
  return CoerceToColumn(*value, column.name(), GetColumnType(column), "default expression");
}

Status Binder::AssignGeneratedColumns(
    const catalog::Table& table, std::span<const VariableId> old_variables,
    std::vector<std::pair<uint32_t, ExpressionPtr>>* assignments) {
  ExpressionList row(table.columns_size());
  for (size_t i = 0; i < row.size() && !old_variables.empty(); ++i)
    row[i] = context_->MakeReference(old_variables[i]);
  std::set<catalog::ColumnId> assigned_ids;
  for (const auto& [id, value] : *assignments) {
    row[GetColumnIndex(table, id)] = value;
    assigned_ids.insert(id);
  }
  const auto is_assigned = [&](catalog::ColumnId id) { return assigned_ids.contains(id); };
  for (const catalog::Column& column : table.columns()) {
    if (!column.has_generation()) continue;
    if (!is_assigned(column.id()) &&
        std::ranges::none_of(column.generation().column_ids(), is_assigned))
      continue;
    ASSIGN_OR_RETURN(ExpressionPtr value, BindGeneratedValue(table, column, row));
    if (!old_variables.empty()) {
      value = GuardDistributionColumn(
          table, column, value,
          context_->MakeReference(old_variables[GetColumnIndex(table, column.id())]));
    }
    std::erase_if(*assignments, [&](const auto& item) { return item.first == column.id(); });
    assignments->emplace_back(column.id(), std::move(value));
  }
  return {};
}

Status Binder::ApplyGeneratedColumns(WriteTarget* target) {
  const catalog::Table& table = *target->table;
  WriteAction& action = target->action;
  if (std::ranges::none_of(table.columns(), &catalog::Column::has_generation)) return {};
  std::vector<std::pair<uint32_t, ExpressionPtr>> assignments;
  for (const auto& [id, variable] : action.values)
    assignments.emplace_back(id, context_->MakeReference(variable));
  RETURN_IF_ERROR(AssignGeneratedColumns(table, action.target_variables, &assignments));
  std::vector<Definition> definitions;
  for (const auto& [id, value] : assignments) {
    if (catalog::FindColumn(table, id)->has_generation())
      action.values[id] = context_->AddDefinition(value, &definitions);
  }
  target->source = MakeCompute(target->source, std::move(definitions));
  if (!action.conflict || action.conflict->assignments.empty()) return {};
  return AssignGeneratedColumns(table, action.conflict->existing_variables,
                                &action.conflict->assignments);
}

}  // namespace kintsugi::sql
