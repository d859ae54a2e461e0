#include "sql/tree/collation.h"

#include <algorithm>

#include "sql/tree/statement_context.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;

// In increasing order of precedence.
enum class Collation { kDefault, kImplicitC, kExplicitDefault, kExplicitC };

bool IsCCollation(std::string_view name) {
  return name == "C" || name == "POSIX" || name == "ucs_basic";
}

types::Oid GetScalarType(types::Oid type) {
  const types::Oid element_type = types::GetElementType(type);
  return element_type == types::oid::kInvalid ? type : element_type;
}

Collation DeriveCollation(const Expression& expression, const StatementContext& context) {
  if (IsCollateClause(expression)) {
    return IsCCollation(expression.text) ? Collation::kExplicitC : Collation::kExplicitDefault;
  }
  if (!IsCollatable(expression.type.oid)) return Collation::kDefault;
  VariableId variable = expression.kind == Kind::kVariable ? expression.id : 0;
  if (expression.kind == Kind::kScalarSubquery) variable = expression.outputs[0];
  std::optional<Collation> collation;
  const bool has_clauses = expression.kind == Kind::kAggregate || expression.kind == Kind::kWindow;
  const size_t input_count =
      has_clauses ? expression.clauses.argument_count : expression.arguments.size();
  for (size_t i = 0; i < input_count; ++i) {
    const Expression& input = *expression.arguments[i];
    if (!IsCollatable(input.type.oid)) continue;
    collation = std::max(collation.value_or(Collation::kDefault), DeriveCollation(input, context));
  }
  const bool is_c = context.GetVariable(variable).has_c_collation.value_or(
      GetScalarType(expression.type.oid) == types::oid::kName);
  return collation.value_or(is_c ? Collation::kImplicitC : Collation::kDefault);
}

}  // namespace

bool IsSupportedCollation(std::string_view name) {
  return IsCCollation(name) || name == "default" || name == "C.UTF-8" || name == "C.utf8";
}

bool IsCollatable(types::Oid type) {
  return type == types::oid::kUnknown ||
         types::GetTypeInfo(GetScalarType(type)).category == types::Category::kString;
}

ExpressionPtr MakeCollateClause(ExpressionPtr value, std::string name) {
  const types::Type type = value->type;
  return MakeExpression({.kind = Kind::kCast,
                         .type = type,
                         .arguments = {std::move(value)},
                         .text = std::move(name),
                         .coercion = types::CoercionContext::kExplicit});
}

bool IsCollateClause(const Expression& expression) {
  return expression.kind == Kind::kCast && !expression.text.empty();
}

bool HasCCollation(std::span<const ExpressionPtr> inputs, const StatementContext& context) {
  Collation collation = Collation::kDefault;
  for (const ExpressionPtr& input : inputs) {
    collation = std::max(collation, DeriveCollation(*input, context));
  }
  return collation == Collation::kImplicitC || collation == Collation::kExplicitC;
}

void SelectCollationVariant(std::span<const ExpressionPtr> arguments,
                            const StatementContext& context, types::ResolvedCall* call) {
  const types::Function* variant = call->function->c_collation_variant;
  if (variant != nullptr && HasCCollation(arguments, context)) call->function = variant;
}

}  // namespace kintsugi::sql
