// Enums, domains and the functions of extensions.

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/binder/view_recorder.h"
#include "sql/catalog_types.h"
#include "sql/stored_names.h"
#include "types/extensions.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
namespace oid = types::oid;

// Whether the function uses the text form of its polymorphic arguments.
bool PrintsArguments(const types::Function& function) {
  return function.result_type == oid::kText || function.result_type == oid::kJson ||
         function.result_type == oid::kJsonb;
}

// Whether the text form of `value` needs the catalog.
bool IsPrintedByName(const Expression& value) {
  const bool is_builtin_type = value.kind == Kind::kConstant && !value.DependsOnLiteral() &&
                               value.type.oid == oid::kRegtype &&
                               (value.value.is_null() || !types::IsUserType(value.value.integer()));
  return types::IsEnumOrEnumArray(value.type.oid) ||
         (NamesCatalogObject(value.type.oid) && !is_builtin_type);
}

}  // namespace

void SupplyCatalogNames(types::ResolvedCall* call, ExpressionList* arguments) {
  if (call->function->name.starts_with("enum_") &&
      std::ranges::any_of(call->argument_types, types::IsEnumOrEnumArray)) {
    const std::string_view labels = types::FindEnumLabels(call->argument_types[0]).value_or("");
    arguments->push_back(MakeConstant(oid::kBytea, types::Value::Blob(std::string(labels))));
    *call = MakeFunctionCall(call->function->name + " with labels", *arguments)->call;
    return;
  }
  for (size_t i = 0; i < arguments->size() && PrintsArguments(*call->function); ++i) {
    if (!IsPrintedByName(*(*arguments)[i])) continue;
    types::Oid& type = call->argument_types[i];
    type = types::GetElementType(type) == oid::kInvalid ? oid::kText : oid::kTextArray;
    (*arguments)[i] = MakeCast((*arguments)[i], type, types::CoercionContext::kImplicit);
  }
}

Result<types::Type> Binder::BindTypeName(const pg_query::TypeName& node) {
  ASSIGN_OR_RETURN(const types::Type type,
                   AddLocation(ResolveTypeName(node, options_.names), node.location()));
  if (!HasStoredName(type)) return type;
  if (node.names_size() == 2) RecordSchemaUse(node.names(0).string().sval());
  ViewRecorder* recorder = GetViewRecorder();
  if (recorder != nullptr &&
      ParseStoredName(GetNames(node.names()).back()).kind == StoredName::Kind::kNone) {
    recorder->RecordName(
        node.location(), node.names_size(),
        FormatStoredType(node.array_bounds().empty() ? type : types::GetElementType(type.oid)));
  }
  return type;
}

Result<ExpressionPtr> Binder::CoerceToDomain(const ExpressionPtr& value, types::Type type) {
  const catalog::UserType& domain = *FindUserType(options_.names.definitions(), type.domain);
  ExpressionList cases;
  if (domain.domain().value().is_not_null()) {
    cases = {MakeIsNull(value), MakeRaise(type, sqlstate::kNotNullViolation,
                                          DescribeDomainViolation(domain.name(), ""))};
  }
  Scope scope;
  scope.items.emplace_back().columns.push_back({"value", value});
  for (const catalog::Constraint& check : domain.domain().checks()) {
    ASSIGN_OR_RETURN(const auto node, ParseExpression(check.check().source()));
    ++system_text_depth_;
    const Result<ExpressionPtr> condition = BindCondition(*node, {&scope, "check constraints"});
    --system_text_depth_;
    RETURN_IF_ERROR(condition.status());
    cases.push_back(MakeNot(*condition));
    cases.push_back(MakeRaise(type, sqlstate::kCheckViolation,
                              DescribeDomainViolation(domain.name(), check.name())));
  }
  if (!cases.empty() && IsVolatile(*value))
    return MakeUnsupportedError("a cast of a volatile value to a domain with constraints");
  cases.push_back(value);
  const bool has_constraints = cases.size() > 1;
  Expression cast =
      *MakeCast(has_constraints ? MakeExpression(Kind::kCase, type, std::move(cases)) : value, type,
                types::CoercionContext::kExplicit);
  cast.id = has_constraints ? 1 : 0;
  return MakeExpression(std::move(cast));
}

std::string Binder::FindExtensionFunction(const pg_query::FuncCall& node) {
  const std::vector<std::string> names = GetNames(node.funcname());
  if (StoredName stored = ParseStoredName(names.back());
      stored.kind == StoredName::Kind::kMember &&
      options_.names.FindExtension(stored.GetExtensionName()) != nullptr) {
    return std::move(stored.argument);
  }
  const std::string schema = names.size() > 1 ? names[names.size() - 2] : "";
  for (const types::ExtensionInfo& extension : types::kExtensions) {
    if (!options_.names.HasExtension(schema, extension.name)) continue;
    std::string name = extension.GetMemberName(names.back());
    if (types::FindFunctions(name).empty()) continue;
    RecordSchemaUse(schema);
    if (ViewRecorder* recorder = GetViewRecorder()) {
      recorder->RecordName(node.location(), node.funcname_size(),
                           StoredName{StoredName::Kind::kMember, name}.Format());
    }
    return name;
  }
  return {};
}

}  // namespace kintsugi::sql
