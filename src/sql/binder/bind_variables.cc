// The variables of a function's body. They are the items of a statement's outermost scope.

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

// Returns the innermost scalar variable or record field with this name, or null.
ExpressionPtr FindVariable(const Scope& scope, const std::vector<std::string>& names) {
  for (const ScopeItem& item : scope.items) {
    const bool matches = names.size() == 1 ? item.has_visible_columns : item.name == names[0];
    const auto column = std::ranges::find(item.columns, names.back(), &NamedValue::name);
    if (matches && names.size() < 3 && column != item.columns.end()) return column->value;
  }
  return nullptr;
}

}  // namespace

ScopeItem MakeScalarVariable(std::string label, std::string name, ExpressionPtr value) {
  return {.name = std::move(label),
          .columns = {{std::move(name), std::move(value)}},
          .is_variable = true};
}

ScopeItem MakeRecordVariable(std::string name, std::vector<NamedValue> fields,
                             ExpressionPtr presence) {
  return {.name = std::move(name),
          .columns = std::move(fields),
          .has_visible_columns = false,
          .is_variable = true,
          .presence = std::move(presence)};
}

void Binder::DeclareVariables(Scope* scope) {
  const auto add_parameter = [this](types::Type type) {
    parameter_types_.push_back(type.oid);
    return MakeExpression({.kind = Expression::Kind::kParameter,
                           .type = type,
                           .id = static_cast<uint32_t>(parameter_types_.size() - 1)});
  };
  std::set<std::string_view> names;
  for (const RoutineVariable& variable : options_.routine_scope->variables) {
    const bool is_shadowed = !names.insert(variable.name).second;
    std::vector<NamedValue> fields;
    for (size_t i = 0; variable.fields != nullptr && i < variable.fields->size(); ++i) {
      fields.push_back({(*variable.fields)[i].name, add_parameter((*variable.fields)[i].type)});
    }
    scope->items.push_back(
        variable.is_record
            ? MakeRecordVariable(variable.name, std::move(fields), add_parameter(types::oid::kBool))
            : MakeScalarVariable(variable.label, variable.name, fields[0].value));
    scope->items.back().has_visible_columns &= !is_shadowed;
  }
  scope->conflict_rule = options_.routine_scope->conflict_rule;
}

Result<ExpressionPtr> Binder::BindVariable(const pg_query::ColumnRef& node, const Scope& scope) {
  const Scope* root = &scope;
  while (root->parent != nullptr) root = root->parent;
  if (root->items.empty() || !root->items[0].is_variable) return ExpressionPtr();
  const std::vector<std::string> names = GetNames(node.fields());
  const ExpressionPtr variable = FindVariable(*root, names);
  if (variable == nullptr || root->conflict_rule == NameConflictRule::kUseVariable) return variable;
  ExpressionPtr column;
  if (names.size() == 1) {
    ASSIGN_OR_RETURN(column, FindVisibleColumn(scope, names[0]));
  } else {
    ASSIGN_OR_RETURN(column, FindItemColumn(*FindScopeItem(scope, names[0]), names[1]));
  }
  if (column == nullptr || column == variable) return variable;
  if (root->conflict_rule == NameConflictRule::kUseColumn) return ExpressionPtr();
  return Error{.sqlstate = std::string(sqlstate::kAmbiguousColumn),
               .message = fmt::format("column reference \"{}\" is ambiguous", names.back()),
               .detail = "It could refer to either a PL/pgSQL variable or a table column."};
}

const ScopeItem* FindRecordVariable(const pg_query::Node& node, const Scope& scope) {
  const NodeList& fields = node.column_ref().fields();
  if (fields.size() != (IsStar(node) ? 2 : 1)) return nullptr;
  const ScopeItem* item = FindScopeItem(scope, fields[0].string().sval());
  return item != nullptr && item->presence != nullptr ? item : nullptr;
}

Result<ExpressionPtr> Binder::CoerceToVariable(ExpressionPtr value, types::Type type) {
  constexpr auto kAssignment = types::CoercionContext::kAssignment;
  if (!types::CanCoerce(value->type.oid, type.oid, kAssignment)) {
    // The cast of a boolean gives "true", but its output function "t".
    const bool is_boolean = value->type.oid == types::oid::kBool;
    ASSIGN_OR_RETURN(value, CoerceExplicitly(value, types::oid::kText));
    if (is_boolean) value = MakeFunctionCall("left", {value, MakeInteger(types::oid::kInt4, 1)});
    ASSIGN_OR_RETURN(value, CoerceExplicitly(value, type.oid));
  }
  return Coerce(std::move(value), type, kAssignment);
}

Status Binder::CoerceResult(std::span<const types::Type> types, BoundQuery* query) {
  if (types.size() != query->outputs.size()) return {};
  std::vector<ExpressionPtr*> values;
  for (NamedValue& output : query->outputs) {
    ASSIGN_OR_RETURN(output.value, CoerceToVariable(output.value, types[values.size()]));
    values.push_back(&output.value);
  }
  MaterializeValues(values, &query->relation);
  return {};
}

}  // namespace kintsugi::sql
