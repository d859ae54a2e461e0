#include <algorithm>

#include "sql/binder/binder.h"

// There are no composite values. A whole-row reference is supported where it becomes JSON at once.
namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

constexpr size_t kMaxArgumentCount = 100;

// The text of row_to_json for a row of `item`.
ExpressionPtr MakeRowJsonText(const ScopeItem& item) {
  const auto to_json_text = [](ExpressionPtr value) {
    Expression call = *MakeFunctionCall("to_json", {std::move(value)});
    SupplyCatalogNames(&call.call, &call.arguments);
    return MakeCast(MakeExpression(std::move(call)), oid::kText, types::CoercionContext::kExplicit);
  };
  ExpressionList parts = {MakeText("{")};
  for (size_t i = 0; i < item.columns.size(); ++i) {
    const NamedValue& column = item.columns[i];
    if (parts.size() > 1) parts.push_back(MakeText(","));
    parts.push_back(
        to_json_text(MakeText(item.field_names.empty() ? column.name : item.field_names[i])));
    parts.push_back(MakeText(":"));
    parts.push_back(MakeExpression(Kind::kCoalesce, oid::kText,
                                   {to_json_text(column.value), MakeText("null")}));
  }
  parts.push_back(MakeText("}"));
  while (parts.size() > 1) {
    ExpressionList groups;
    for (size_t start = 0; start < parts.size(); start += kMaxArgumentCount) {
      const size_t end = std::min(parts.size(), start + kMaxArgumentCount);
      groups.push_back(MakeFunctionCall("concat", {parts.begin() + start, parts.begin() + end}));
    }
    parts = std::move(groups);
  }
  return parts[0];
}

ExpressionPtr MakeChoice(ExpressionPtr condition, ExpressionPtr value, ExpressionPtr alternative) {
  if (condition == nullptr) return value;
  return MakeExpression(Kind::kCase, oid::kText,
                        {std::move(condition), std::move(value), std::move(alternative)});
}

}  // namespace

Result<ExpressionPtr> Binder::BindRowPresence(const ScopeItem& item, Scope* scope) {
  if (!item.is_nullable) return item.presence;
  Relation* relation = item.relation.get();
  if (relation == nullptr) return MakeUnsupportedError("a whole-row reference to a nullable join");
  for (size_t i = 0; relation->table != nullptr && i < item.columns.size(); ++i) {
    if (relation->table->columns(static_cast<int>(i)).is_not_null()) {
      return MakeNot(MakeIsNull(item.columns[i].value));
    }
  }
  // The outer join makes this constant NULL.
  InsertParent(Relation::Kind::kCompute, relation);
  const VariableId marker = context_->AddDefinition(MakeBoolean(true), &relation->definitions);
  const auto is_item = [&](const ScopeItem& other) { return &other == &item; };
  while (std::none_of(scope->items.begin(), scope->items.end(), is_item)) scope = scope->parent;
  scope->input_variables.insert(marker);
  return MakeNot(MakeIsNull(context_->MakeReference(marker)));
}

Result<Binder::WholeRow> Binder::BindWholeRow(const pg_query::Node& node, const Clause& clause) {
  const NodeList& fields = node.column_ref().fields();
  const ScopeItem* item = nullptr;
  if (fields.size() == 1 && fields[0].has_string()) {
    const std::string& name = fields[0].string().sval();
    ASSIGN_OR_RETURN(const ExpressionPtr column, FindVisibleColumn(*clause.scope, name));
    if (column == nullptr) item = FindScopeItem(*clause.scope, name);
    RETURN_IF_ERROR(CheckUnambiguous(item));
  } else if (fields.size() > 1 && fields.rbegin()->has_a_star()) {
    ASSIGN_OR_RETURN(item, FindQualifiedItem(node.column_ref(), *clause.scope));
  }
  WholeRow row;
  if (item == nullptr || item->is_scalar) return row;
  if (options_.catalog == nullptr)
    return MakeUnsupportedError("a whole-row reference in a table definition");
  if (GetViewRecorder() != nullptr && (item->definition != nullptr || item->relation == nullptr)) {
    return MakeUnsupportedError("a whole-row reference to anything but a subquery in a view");
  }
  for (const NamedValue& column : item->columns) RETURN_IF_ERROR(RecordColumnRead(*column.value));
  ASSIGN_OR_RETURN(row.presence, BindRowPresence(*item, clause.scope));
  row.text = MakeChoice(row.presence, MakeRowJsonText(*item), MakeNull(oid::kText));
  return row;
}

Result<ExpressionPtr> Binder::BindWholeRowCall(const pg_query::FuncCall& node,
                                               std::string_view name, const Clause& clause) {
  const bool is_jsonb = name == "to_jsonb" || name == "jsonb_agg";
  const bool is_json = name == "row_to_json" || name == "to_json" || name == "json_agg";
  if ((!is_json && !is_jsonb && name != "count") || node.args_size() != 1) return ExpressionPtr();
  ASSIGN_OR_RETURN(const WholeRow row, BindWholeRow(node.args(0), clause));
  if (row.text == nullptr) return ExpressionPtr();
  if (node.agg_distinct()) return MakeUnsupportedError("a whole-row reference with DISTINCT");
  if (name == "count") return BindRegistryCall(node, name, {row.text}, clause);
  ExpressionPtr text = row.text;
  if (name.ends_with("_agg")) {
    const ExpressionPtr element =
        MakeExpression(Kind::kCoalesce, oid::kText, {text, MakeText("null")});
    const ExpressionPtr separator = MakeChoice(row.presence, MakeText(", \n "), MakeText(", "));
    ASSIGN_OR_RETURN(text, BindRegistryCall(node, "string_agg", {element, separator}, clause));
    text = MakeOperatorCall("||", MakeOperatorCall("||", MakeText("["), text), MakeText("]"));
  } else if (!CheckHandledFields(node, {"funcname", "args", "funcformat"}).ok()) {
    return MakeError(sqlstate::kWrongObjectType, "{} is not an aggregate function", name);
  }
  return MakeCast(text, is_jsonb ? oid::kJsonb : oid::kJson, types::CoercionContext::kExplicit);
}

}  // namespace kintsugi::sql
