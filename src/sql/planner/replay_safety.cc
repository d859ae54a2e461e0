#include "sql/planner/replay_safety.h"

#include <algorithm>

#include "sql/planner/normalize.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

// Bounds the work for each row.
constexpr uint32_t kMaxExpressionWeight = 64;

bool IsExactNumberType(types::Oid type) {
  return IsIntegerType(type) || type == types::oid::kNumeric;
}

bool IsStringType(types::Oid type) {
  return types::GetTypeInfo(type).category == types::Category::kString;
}

bool IsExactCall(const types::ResolvedCall& call) {
  const std::string& name = call.function->name;
  const auto has_only = [&](auto is_allowed) {
    return std::ranges::all_of(call.argument_types, is_allowed);
  };
  if (name == "+" || name == "-") return has_only(IsExactNumberType);
  if (name == "*" || name == "/" || name == "%") return has_only(IsIntegerType);
  if (name == "||") return has_only(IsStringType);
  return name == "now" || name == "current_timestamp" || !call.function->comparison.empty();
}

bool IsExactCast(types::Oid source, types::Oid target) {
  return (IsExactNumberType(source) && IsExactNumberType(target)) ||
         (IsStringType(source) && IsStringType(target));
}

// The catalog has only the SQLite text of a default, in which every function of ours has the
// prefix.
bool IsExactDefault(const std::string& sql) {
  const auto is_call = [&](std::string_view name) {
    return sql == types::RenderCall(MakeFunctionCall(name, {})->call, {});
  };
  return sql.find("kintsugi_") == std::string::npos || is_call("now") ||
         is_call("current_timestamp");
}

// Whether the statement carries the value, as a literal or a parameter.
bool IsSuppliedValue(const Expression& expression) {
  return expression.kind == Kind::kConstant || expression.kind == Kind::kParameter ||
         expression.kind == Kind::kNextValue || expression.kind == Kind::kOnce;
}

bool IsLogicalNode(const Expression& node) {
  return node.kind == Kind::kAnd || node.kind == Kind::kOr || node.kind == Kind::kNot ||
         node.kind == Kind::kIsNull || node.kind == Kind::kNotDistinct;
}

bool IsExactExpression(const ExpressionPtr& expression) {
  if (IsSuppliedValue(*expression) || expression->kind == Kind::kVariable) return true;
  if (expression->weight > kMaxExpressionWeight ||
      !std::ranges::all_of(expression->arguments, IsExactExpression)) {
    return false;
  }
  switch (expression->kind) {
    case Kind::kCall:
      return IsExactCall(expression->call);
    case Kind::kCast:
      return IsExactCast(expression->arguments[0]->type.oid, expression->type.oid);
    case Kind::kStoredSql:
      return IsExactDefault(expression->text);
    case Kind::kCase:
    case Kind::kCoalesce:
      return true;
    default:
      return IsLogicalNode(*expression);
  }
}

bool IsRowIndependent(const ExpressionPtr& expression) {
  return IsExactExpression(expression) && GetFreeVariables(*expression).empty();
}

// SQLite may test a condition on any row, so it must not be able to fail on one.
bool IsTotalCondition(const ExpressionPtr& condition) {
  if (condition->kind == Kind::kVariable || IsRowIndependent(condition)) return true;
  const bool is_comparison =
      condition->kind == Kind::kCall && !condition->call.function->comparison.empty();
  return (is_comparison || IsLogicalNode(*condition)) &&
         std::ranges::all_of(condition->arguments, IsTotalCondition);
}

bool FixesVariable(const Expression& condition, VariableId variable) {
  const auto is_fixed = [&](const ExpressionPtr& column, const ExpressionPtr& value) {
    return column->kind == Kind::kVariable && column->id == variable && IsRowIndependent(value);
  };
  const ExpressionList& operands = condition.arguments;
  return IsNativeEquality(condition) &&
         (is_fixed(operands[0], operands[1]) || is_fixed(operands[1], operands[0]));
}

bool IsPrimaryKeyLookup(const Relation& source, const WriteAction& action) {
  if (source.kind != Relation::Kind::kFilter) return false;
  const Relation& scan = *source.children[0];
  if (scan.kind != Relation::Kind::kTable || scan.variables != action.target_variables)
    return false;
  const catalog::Index* primary_key = catalog::FindPrimaryKey(*scan.table);
  const auto is_fixed = [&](const catalog::IndexKey& key) {
    const VariableId variable = scan.variables[GetColumnIndex(*scan.table, key.column_id())];
    return std::ranges::any_of(source.conditions, [&](const ExpressionPtr& condition) {
      return FixesVariable(*condition, variable);
    });
  };
  return primary_key != nullptr && std::ranges::all_of(primary_key->keys(), is_fixed) &&
         std::ranges::all_of(source.conditions, IsTotalCondition);
}

bool HasOnlySuppliedRows(const Relation& source, const catalog::Table& table) {
  if (source.IsStep() || source.kind == Relation::Kind::kInput || IsDirectRowList(source)) {
    return true;
  }
  // SQLite draws the row id of a VALUES clause once more for a BEFORE trigger, which replay omits.
  if (catalog::FindClusteringKey(table) == nullptr) return false;
  return source.kind == Relation::Kind::kValues && source.rows.size() == 1 &&
         std::ranges::all_of(source.rows[0], IsExactExpression);
}

}  // namespace

bool IsReplaySafe(const Relation& write) {
  const WriteAction& action = *write.write;
  if (action.conflict) return false;
  const Relation* source = write.children[0].get();
  for (; source->kind == Relation::Kind::kCompute; source = source->children[0].get()) {
    if (!std::ranges::all_of(source->definitions, IsExactExpression, &Definition::expression)) {
      return false;
    }
  }
  return action.command == Command::kInsert ? HasOnlySuppliedRows(*source, *write.table)
                                            : IsPrimaryKeyLookup(*source, action);
}

}  // namespace kintsugi::sql
