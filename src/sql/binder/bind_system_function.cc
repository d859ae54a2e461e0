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

std::optional<std::string> GetSequenceArgument(const pg_query::FuncCall& node) {
  if (GetNames(node.funcname()).back() != "nextval" || node.args_size() != 1) return std::nullopt;
  const Node* argument = &node.args(0);
  while (argument->has_type_cast()) {
    const std::string type = GetNames(argument->type_cast().type_name().names()).back();
    if (type != "regclass" && type != "text") return std::nullopt;
    argument = &argument->type_cast().arg();
  }
  if (!argument->a_const().has_sval()) return std::nullopt;
  return argument->a_const().sval().sval();
}

Result<ExpressionList> Binder::BindArguments(const pg_query::FuncCall& node, const Clause& clause) {
  ExpressionList arguments;
  const std::string& name = node.funcname().rbegin()->string().sval();
  const bool builds_json = name.starts_with("json_build_") || name.starts_with("jsonb_build_");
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
    return MakeExpression({.kind = Kind::kHostCall,
                           .type = type,
                           .arguments = std::move(arguments),
                           .text = function.host_function});
  }
  if (!clause.Allows(Clause::kStepCalls) || !clause.Allows(Clause::kRoutines)) {
    return MakeUnsupportedError(
        fmt::format("{} in a conditional expression, or outside FROM and the select list,", name));
  }
  const VariableId variable = context_->AddVariable(type);
  clause.scope->step_calls.push_back(
      {.variable = variable, .routine = &function, .arguments = std::move(arguments)});
  return context_->MakeReference(variable);
}

Result<ExpressionPtr> Binder::BindNextValue(const pg_query::FuncCall& node, const Clause& clause) {
  const std::optional<std::string> argument = GetSequenceArgument(node);
  if (options_.catalog == nullptr) {
    return MakeUnsupportedError(fmt::format("nextval as a part of {}", clause.name));
  }
  if (!argument) return MakeUnsupportedError("nextval of anything but a string constant");
  // The grammar of a column reference is that of a relation's name.
  const auto parsed = ParseExpression(*argument);
  if (!parsed.ok() || !(*parsed)->has_column_ref()) {
    return MakeError(sqlstate::kInvalidName, "invalid name syntax");
  }
  const std::vector<std::string> names = GetNames((*parsed)->column_ref().fields());
  if (names.size() == 1 || (names.size() == 2 && names[0] == catalog::kSchemaName)) {
    if (const catalog::Sequence* sequence = options_.catalog->FindSequence(names.back())) {
      return DeferNextValue(sequence->id(), clause);
    }
    if (options_.catalog->FindTable(names.back()) != nullptr) {
      return MakeError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", names.back());
    }
  }
  return MakeError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", names.back());
}

Result<ExpressionPtr> Binder::DeferNextValue(uint32_t sequence_id, const Clause& clause) {
  if (clause.Allows(Clause::kSingleNextValue)) {
    return MakeExpression({.kind = Kind::kNextValue, .type = oid::kInt8, .id = sequence_id});
  }
  if (!clause.Allows(Clause::kStepCalls)) {
    return MakeUnsupportedError(fmt::format("nextval in {}", clause.name));
  }
  const VariableId variable = context_->AddVariable(oid::kInt8);
  clause.scope->step_calls.push_back({.variable = variable, .sequence_id = sequence_id});
  return context_->MakeReference(variable);
}

RelationPtr Binder::MakeRoutine(RelationPtr child, const SystemFunction& routine,
                                ExpressionList arguments, std::vector<VariableId> results) {
  std::vector<Definition> definitions;
  std::vector<VariableId> argument_variables;
  for (ExpressionPtr& argument : arguments) {
    argument_variables.push_back(context_->AddDefinition(std::move(argument), &definitions));
  }
  return MakeRelation({.kind = Relation::Kind::kRoutine,
                       .children = {MakeCompute(std::move(child), std::move(definitions))},
                       .variables = std::move(results),
                       .child_outputs = {std::move(argument_variables)},
                       .object_id = routine.routine_id});
}

RelationPtr Binder::ApplyStepCalls(RelationPtr relation, const std::vector<StepCall>& calls) {
  for (const StepCall& call : calls) {
    if (call.routine != nullptr) {
      relation = MakeRoutine(std::move(relation), *call.routine, call.arguments, {call.variable});
    } else {
      relation = MakeRelation({.kind = Relation::Kind::kSequence,
                               .children = {std::move(relation)},
                               .variables = {call.variable},
                               .object_id = call.sequence_id});
    }
  }
  return relation;
}

}  // namespace kintsugi::sql
