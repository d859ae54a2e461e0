#include <algorithm>

#include "sql/binder/binder.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using pg_query::Node;
namespace oid = types::oid;

// Puts each argument at its parameter's position. Returns nullopt if the overload does not apply.
std::optional<ExpressionList> MatchArguments(const SystemFunction& function, const NodeList& nodes,
                                             const ExpressionList& arguments, int* score) {
  const std::vector<SystemArgument>& parameters = function.arguments;
  ExpressionList matched(parameters.size());
  for (size_t i = 0; i < arguments.size(); ++i) {
    size_t position = i;
    if (const Node& node = nodes[static_cast<int>(i)]; node.has_named_arg_expr()) {
      const auto is_named = [&](const SystemArgument& parameter) {
        return parameter.name == node.named_arg_expr().name();
      };
      position = std::find_if(parameters.begin(), parameters.end(), is_named) - parameters.begin();
    }
    if (position >= parameters.size() || matched[position] != nullptr) return std::nullopt;
    const types::Oid source = arguments[i]->type.oid;
    const types::Oid target = parameters[position].type.oid;
    if (target != oid::kUnknown &&
        !types::CanCoerce(source, target, types::CoercionContext::kImplicit)) {
      return std::nullopt;
    }
    const bool is_string = types::GetTypeInfo(target).category == types::Category::kString;
    *score += source == target || (source == oid::kUnknown && is_string) ? 1 : 0;
    matched[position] = arguments[i];
  }
  for (size_t i = 0; i < parameters.size(); ++i) {
    if (matched[i] == nullptr && !parameters[i].default_expression) return std::nullopt;
  }
  return matched;
}

}  // namespace

Result<ExpressionList> Binder::BindArguments(const pg_query::FuncCall& node, const Clause& clause) {
  ExpressionList arguments;
  const std::string& name = node.funcname().rbegin()->string().sval();
  const bool builds_json = name.starts_with("json_build_") || name.starts_with("jsonb_build_");
  const SkippableClause skippable(clause.scope, node.has_agg_filter() ? "a call with FILTER" : "");
  bool has_named_argument = false;
  for (const Node& argument : node.args()) {
    if (has_named_argument && !argument.has_named_arg_expr()) {
      return MakeError(sqlstate::kSyntaxError, "positional argument cannot follow named argument");
    }
    has_named_argument = argument.has_named_arg_expr();
    ASSIGN_OR_RETURN(const WholeRow row, builds_json ? BindWholeRow(argument, clause) : WholeRow());
    if (row.text != nullptr) {
      arguments.push_back(MakeCast(row.text, oid::kJson, types::CoercionContext::kExplicit));
      continue;
    }
    ASSIGN_OR_RETURN(
        arguments.emplace_back(),
        BindExpression(has_named_argument ? argument.named_arg_expr().arg() : argument, clause));
    // JDBC passes the result of {? = call f(?)} as a parameter of type void.
    if (argument.has_param_ref() && arguments.back()->type.oid == oid::kVoid) arguments.pop_back();
  }
  return arguments;
}

Result<const SystemFunction*> Binder::ResolveSystemFunction(const pg_query::FuncCall& node,
                                                            ExpressionList* arguments) {
  const SystemFunction* best = nullptr;
  const std::vector<std::string> names = GetNames(node.funcname());
  if (options_.system_catalog == nullptr || names.size() > 2) return best;
  const std::string schema = names.size() == 1 ? "pg_catalog" : names[0];
  const auto overloads = options_.system_catalog->FindFunctions(schema, names.back());
  int best_score = -1;
  ExpressionList best_arguments;
  for (const SystemFunction* function : overloads) {
    int score = 0;
    std::optional<ExpressionList> matched =
        MatchArguments(*function, node.args(), *arguments, &score);
    if (!matched || score <= best_score) continue;
    if (function->is_volatile && is_in_single_row_conflict_) continue;
    best = function;
    best_score = score;
    best_arguments = *std::move(matched);
  }
  if (best == nullptr) {
    if (overloads.empty() || !types::FindFunctions(names.back()).empty()) return best;
    std::string signature;
    for (const ExpressionPtr& argument : *arguments) {
      signature += (signature.empty() ? "" : ", ") + types::FormatType(argument->type.oid);
    }
    return MakeError(sqlstate::kUndefinedFunction, "function {}({}) does not exist", names.back(),
                     signature);
  }
  for (size_t i = 0; i < best_arguments.size(); ++i) {
    const SystemArgument& parameter = best->arguments[i];
    ExpressionPtr& argument = best_arguments[i];
    if (argument == nullptr) {
      ASSIGN_OR_RETURN(argument,
                       BindSystemExpression(parameter.default_expression.value_or(""), {}));
    }
    const bool accepts_any_type = parameter.type.oid == oid::kUnknown;
    ASSIGN_OR_RETURN(argument, Coerce(argument, accepts_any_type ? oid::kText : parameter.type,
                                      types::CoercionContext::kExplicit));
  }
  *arguments = std::move(best_arguments);
  return best;
}

Result<ExpressionPtr> Binder::ApplySystemFunction(const SystemFunction& function,
                                                  std::string_view name, ExpressionList arguments,
                                                  const Clause& clause) {
  if (function.result_columns.size() != 1) {
    return MakeUnsupportedError(fmt::format("{} outside FROM", name));
  }
  const types::Type type = function.result_columns[0].type;
  if (!function.expression.empty()) {
    ASSIGN_OR_RETURN(ExpressionPtr body, BindSystemExpression(function.expression, arguments));
    if (!function.returns_set) return CoerceExplicitly(std::move(body), type);
    if (!clause.Allows(Clause::kSetCalls)) {
      return MakeUnsupportedError(fmt::format("{} in {}", name, clause.name));
    }
    ASSIGN_OR_RETURN(ExpressionPtr rows, ApplyFunction("unnest", {std::move(body)}));
    return DeferCall(std::move(rows), &clause.scope->set_calls);
  }
  if (!function.host_function.empty()) {
    ExpressionPtr call = MakeExpression({.kind = Kind::kHostCall,
                                         .type = type,
                                         .arguments = std::move(arguments),
                                         .text = function.host_function,
                                         .is_volatile = function.is_volatile});
    setting_order_.RecordHostCall(call,
                                  clause.scope == nullptr ? 0 : clause.scope->step_calls.size());
    return call;
  }
  ASSIGN_OR_RETURN(ExpressionPtr result, DeferRoutine(function, name, arguments, clause));
  if (name == "set_config") setting_order_.RecordChange(result->id, arguments[0]);
  return result;
}

}  // namespace kintsugi::sql
