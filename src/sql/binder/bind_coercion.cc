#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/view_recorder.h"
#include "sql/tree/collation.h"
#include "sql/tree/constant.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using types::CoercionContext;
namespace oid = types::oid;

std::string FormatOid(types::Oid type) { return types::FormatType(type); }

}  // namespace

Result<ExpressionPtr> Binder::CoerceUnknown(ExpressionPtr value, types::Oid type) {
  if (IsCollateClause(*value)) {
    ASSIGN_OR_RETURN(ExpressionPtr operand, CoerceUnknown(value->arguments[0], type));
    return IsCollatable(type) ? MakeCollateClause(std::move(operand), value->text) : operand;
  }
  if (value->kind == Kind::kParameter) {
    types::Oid& parameter_type = parameter_types_[value->id];
    if (parameter_type != oid::kUnknown && parameter_type != type) {
      return Error{
          .sqlstate = std::string(sqlstate::kAmbiguousParameter),
          .message = fmt::format("inconsistent types deduced for parameter ${}", value->id + 1),
          .detail = fmt::format("{} versus {}", FormatOid(parameter_type), FormatOid(type))};
    }
    parameter_type = type;
    return MakeExpression({.kind = Kind::kParameter, .type = type, .id = value->id});
  }
  const bool is_constant = value->kind == Kind::kConstant;
  const ExpressionPtr cast = MakeCast(std::move(value), type, CoercionContext::kImplicit);
  if (!is_constant) return cast;
  if (type == oid::kRegtype && options_.catalog != nullptr) {
    const std::string_view text = context_->ReadConstant(*cast->arguments[0]).bytes();
    const Result<catalog::ObjectId> id = FindRelationId(text.substr(0, text.find('[')));
    const catalog::Table* table = id.ok() ? options_.catalog->FindTableOrView(*id) : nullptr;
    if (table != nullptr && !types::ParseTypeName(text).ok())
      return MakeRowTypeError(table->name());
  }
  ASSIGN_OR_RETURN(ExpressionPtr result, ConvertLiteral(cast));
  if (const auto location = string_locations_.find(cast->arguments[0]);
      location != string_locations_.end() && types::IsEnumOrEnumArray(type) &&
      result->kind == Kind::kConstant) {
    enum_literals_[location->second] = {type, result->value};
  }
  return result;
}

Result<ExpressionPtr> Binder::ConvertLiteral(const ExpressionPtr& cast) {
  ViewRecorder* const recorder = GetViewRecorder();
  if (IsHostNode(*cast)) {
    // A view would have to follow the renames of the object.
    const std::string_view name = cast->arguments[0]->value.bytes();
    if (recorder != nullptr && cast->type != oid::kRegnamespace && !name.empty() &&
        !name.starts_with("pg_")) {
      return MakeUnsupportedError(
          fmt::format("a {} constant in a view", FormatOid(cast->type.oid)));
    }
    return FoldLiteralCast(cast, context_);
  }
  if (options_.literal_context != nullptr) {
    ASSIGN_OR_RETURN(ExpressionPtr constant, FoldNode(cast, *options_.literal_context, context_));
    if (recorder != nullptr) {
      const Result<ExpressionPtr> portable = FoldLiteralCast(cast, context_);
      if (!portable.ok() || *portable == cast || types::IsEnumOrEnumArray(cast->type.oid))
        recorder->RecordLiteralValue(cast->arguments[0], *constant);
    }
    return constant;
  }
  ASSIGN_OR_RETURN(ExpressionPtr result, FoldLiteralCast(cast, context_));
  has_unconverted_literals_ |= result == cast;
  return result;
}

Result<ExpressionPtr> Binder::Coerce(ExpressionPtr value, types::Type type,
                                     CoercionContext coercion) {
  if (value->type.oid == oid::kUnknown && type.oid != oid::kUnknown) {
    // An interval's fields change how its literal is read: interval '1' day.
    if (type.oid == oid::kInterval && type.typmod >= 0 && value->kind == Kind::kConstant) {
      return ConvertLiteral(MakeCast(std::move(value), type, coercion));
    }
    ASSIGN_OR_RETURN(value, CoerceUnknown(std::move(value), type.oid));
  }
  if (value->type.oid == type.oid && (type.typmod < 0 || type.typmod == value->type.typmod)) {
    return value;
  }
  return MakeCast(std::move(value), type, coercion);
}

Result<ExpressionPtr> Binder::CoerceExplicitly(ExpressionPtr value, types::Type type) {
  if (!types::CanCoerce(value->type.oid, type.oid, CoercionContext::kExplicit)) {
    return MakeError(sqlstate::kCannotCoerce, "cannot cast type {} to {}",
                     FormatOid(value->type.oid), FormatOid(type.oid));
  }
  ASSIGN_OR_RETURN(value,
                   Coerce(std::move(value), {type.oid, type.typmod}, CoercionContext::kExplicit));
  if (value->type == type && value->type.domain == type.domain) return value;
  if (type.domain != oid::kInvalid) return CoerceToDomain(value, type);
  return MakeCast(std::move(value), type, CoercionContext::kExplicit);
}

Result<ExpressionPtr> Binder::CoerceArgument(ExpressionPtr value, types::Oid type,
                                             std::string_view construct) {
  if (!types::CanCoerce(value->type.oid, type, CoercionContext::kAssignment)) {
    return MakeError(sqlstate::kDatatypeMismatch, "argument of {} must be type {}, not type {}",
                     construct, FormatOid(type), FormatOid(value->type.oid));
  }
  return Coerce(std::move(value), type, CoercionContext::kAssignment);
}

Result<ExpressionPtr> Binder::CoerceToColumn(ExpressionPtr value, std::string_view column_name,
                                             types::Type type, std::string_view description) {
  if (!types::CanCoerce(value->type.oid, type.oid, CoercionContext::kAssignment)) {
    return Error{
        .sqlstate = std::string(sqlstate::kDatatypeMismatch),
        .message = fmt::format("column \"{}\" is of type {} but {} is of type {}", column_name,
                               FormatOid(type.oid), description, FormatOid(value->type.oid)),
        .hint = "You will need to rewrite or cast the expression."};
  }
  // The table checks the constraints of a domain.
  return Coerce(std::move(value), {type.oid, type.typmod}, CoercionContext::kAssignment);
}

Result<ExpressionPtr> Binder::ResolveUnknown(ExpressionPtr value) {
  if (value->type.oid != oid::kUnknown) return value;
  return Coerce(std::move(value), oid::kText);
}

Result<types::Type> Binder::CoerceToCommonType(const std::vector<ExpressionPtr*>& values,
                                               std::string_view construct) {
  std::vector<types::Oid> oids;
  oids.reserve(values.size());
  for (const ExpressionPtr* value : values) oids.push_back((*value)->type.oid);
  ASSIGN_OR_RETURN(const types::Oid common, types::SelectCommonType(oids, construct));
  types::Type type(common, (*values[0])->type.typmod);
  for (ExpressionPtr* value : values) {
    if (!types::CanCoerce((*value)->type.oid, common, CoercionContext::kImplicit)) {
      return MakeError(sqlstate::kCannotCoerce, "{} could not convert type {} to {}", construct,
                       FormatOid((*value)->type.oid), FormatOid(common));
    }
    ASSIGN_OR_RETURN(*value, Coerce(*value, common));
    if ((*value)->type != type) type.typmod = -1;
  }
  return type;
}

Result<types::Type> Binder::CoerceToCommonType(ExpressionList* values, std::string_view construct) {
  std::vector<ExpressionPtr*> slots;
  for (ExpressionPtr& value : *values) slots.push_back(&value);
  return CoerceToCommonType(slots, construct);
}

Status Binder::CoerceArguments(const types::ResolvedCall& call, ExpressionList* arguments) {
  for (size_t i = 0; i < arguments->size(); ++i) {
    ASSIGN_OR_RETURN((*arguments)[i], Coerce((*arguments)[i], call.argument_types[i]));
  }
  return {};
}

Result<ExpressionPtr> Binder::CoerceToComparable(ExpressionPtr value,
                                                 std::string_view operator_kind) {
  ASSIGN_OR_RETURN(value, ResolveUnknown(std::move(value)));
  if (types::IsComparable(value->type.oid)) return value;
  return MakeError(sqlstate::kUndefinedFunction, "could not identify an {} operator for type {}",
                   operator_kind, FormatOid(value->type.oid));
}

void Binder::MaterializeValues(const std::vector<ExpressionPtr*>& values, RelationPtr* relation) {
  const VariableSet available = GetOutputVariables(**relation);
  std::vector<Definition> definitions;
  for (ExpressionPtr* value : values) {
    if ((*value)->kind == Kind::kVariable && available.contains((*value)->id)) continue;
    // One node in several slots, such as a target that ORDER BY names, is evaluated once.
    const auto same =
        std::find_if(definitions.begin(), definitions.end(),
                     [&](const Definition& other) { return other.expression == *value; });
    *value = context_->MakeReference(
        same != definitions.end() ? same->variable : context_->AddDefinition(*value, &definitions));
  }
  *relation = MakeCompute(*relation, std::move(definitions));
}

Result<BoundQuery> Binder::ResolveOutputs(Result<BoundQuery> query) {
  if (!query.ok()) return query;
  std::vector<ExpressionPtr*> values;
  for (NamedValue& output : query->outputs) {
    ASSIGN_OR_RETURN(output.value, ResolveUnknown(output.value));
    values.push_back(&output.value);
  }
  MaterializeValues(values, &query->relation);
  return query;
}

}  // namespace kintsugi::sql
