#include <algorithm>
#include <array>

#include "sql/binder/binder.h"
#include "sql/binder/regex_pattern.h"
#include "sql/binder/view_recorder.h"
#include "sql/citext_members.h"
#include "sql/syntax_tree.h"
#include "sql/tree/collation.h"
#include "types/io.h"
#include "types/postgres_names.h"
#include "types/user_types.h"

namespace kintsugi::sql {
namespace {

bool HasOuterColumns(const Scope& scope) {
  for (const Scope* outer = scope.parent; outer != nullptr; outer = outer->parent) {
    if (!outer->input_variables.empty()) return true;
  }
  return false;
}

// Whether an argument of `aggregate` calls a function, and one names a column.
bool NamesColumnInCall(const pg_query::FuncCall& aggregate) {
  bool has_call = false;
  bool has_column = false;
  VisitNodes(aggregate, [&](const pg_query::Node& node) {
    has_call |= node.has_func_call();
    has_column |= node.has_column_ref();
    return true;
  });
  return has_call && has_column;
}

using Kind = Expression::Kind;
using pg_query::Node;
using types::FunctionKind;
namespace oid = types::oid;

constexpr size_t kMaxArgumentCount = 100;
constexpr size_t kMaxSetCallCount = 64;
constexpr unsigned kAllFeatures = ~0U;

Clause GetAggregateArgumentClause(const Clause& clause) {
  return clause.Without(kAllFeatures, "aggregate function arguments");
}

// Whether `value` has the result of a call that runs for every row of the FROM clause.
bool UsesInputCall(const Expression& value, const Scope& scope) {
  const VariableSet variables = GetFreeVariables(value);
  return scope.input_calls != nullptr &&
         std::ranges::any_of(*scope.input_calls, [&](const StepCall& call) {
           return variables.contains(call.variable);
         });
}

Clause GetArgumentClause(const pg_query::FuncCall& node, std::string_view name,
                         const Clause& clause) {
  if (node.has_over()) return clause.GetWindowArgumentClause();
  const auto overloads = types::FindFunctions(name);
  if (overloads.empty()) return clause;
  if (overloads[0]->kind == FunctionKind::kAggregate) return GetAggregateArgumentClause(clause);
  if (overloads[0]->kind != FunctionKind::kSetReturning) return clause;
  return clause.Without(Clause::kStepCalls, "set-returning function arguments");
}

Status CheckNoAggregateSyntax(const pg_query::FuncCall& node, std::string_view name) {
  std::string syntax;
  if (node.has_over()) {
    return MakeError(sqlstate::kWrongObjectType,
                     "OVER specified, but {} is not a window function nor an aggregate function",
                     name);
  }
  if (node.has_agg_filter()) syntax = "FILTER";
  if (!node.agg_order().empty()) syntax = "ORDER BY";
  if (node.agg_distinct()) syntax = "DISTINCT";
  if (node.agg_star()) syntax = fmt::format("{}(*)", name);
  if (syntax.empty()) return {};
  return MakeError(sqlstate::kWrongObjectType, "{} specified, but {} is not an aggregate function",
                   syntax, name);
}

const Expression& StripImplicitCasts(const Expression& value) {
  const bool is_implicit =
      value.kind == Kind::kCast && value.coercion == types::CoercionContext::kImplicit;
  return is_implicit ? StripImplicitCasts(*value.arguments[0]) : value;
}

bool MatchesCitextFunction(std::string_view name, const ExpressionList& arguments) {
  size_t citext_count = 0;
  for (const ExpressionPtr& argument : arguments) {
    if (argument->type.oid == oid::kUnknown) continue;
    if (argument->type.oid != oid::kCitext) return false;
    ++citext_count;
  }
  return citext_count > 0 && IsCitextFunctionName(name);
}

// A date or timestamp can be compared with a value of a type whose range does not include it.
void ConvertComparedTimes(const types::ResolvedCall& call, ExpressionList* operands) {
  for (size_t i = 0; i < operands->size(); ++i) {
    ExpressionPtr& operand = (*operands)[i];
    const types::Oid source = operand->type.oid;
    const types::Oid target = call.argument_types[i];
    if (source == target || (source != oid::kDate && source != oid::kTimestamp)) continue;
    operand = MakeFunctionCall("comparable " + types::GetTypeInfo(target).name, {operand});
  }
}

// Returns the arguments of make_interval by position. Omitted ones are zero.
Result<ExpressionList> ArrangeIntervalFields(const pg_query::FuncCall& node,
                                             const ExpressionList& arguments) {
  constexpr std::array<std::string_view, 7> kNames = {"years", "months", "weeks", "days",
                                                      "hours", "mins",   "secs"};
  const ExpressionPtr zero = MakeInteger(oid::kInt4, 0);
  ExpressionList fields(kNames.size(), zero);
  for (int i = 0; i < node.args_size(); ++i) {
    size_t index = i;
    if (node.args(i).has_named_arg_expr()) {
      index = std::find(kNames.begin(), kNames.end(), node.args(i).named_arg_expr().name()) -
              kNames.begin();
    }
    if (index >= fields.size() || fields[index] != zero) {
      return MakeError(sqlstate::kUndefinedFunction,
                       "function make_interval with these argument names does not exist");
    }
    fields[index] = arguments[i];
  }
  return fields;
}

// PostgreSQL prints json_extract_path(j, 'a', 'b') and its relatives with VARIADIC ARRAY['a', 'b'].
std::optional<pg_query::FuncCall> ExpandVariadicPath(const pg_query::FuncCall& node) {
  if (!node.func_variadic() || node.args_size() != 2) return std::nullopt;
  const std::string& name = node.funcname().rbegin()->string().sval();
  const NodeList& path = node.args(1).a_array_expr().elements();
  if (path.empty() || std::ranges::any_of(path, &pg_query::Node::has_a_array_expr) ||
      !(name.starts_with("json_extract_path") || name.starts_with("jsonb_extract_path"))) {
    return std::nullopt;
  }
  pg_query::FuncCall call = node;
  call.clear_func_variadic();
  call.mutable_args()->RemoveLast();
  call.mutable_args()->MergeFrom(path);
  return call;
}

}  // namespace

Result<ExpressionPtr> Binder::BindOrderedSetCall(const pg_query::FuncCall& node,
                                                 const std::string& name, const Clause& clause) {
  const std::string registry_name = name + " within group";
  if (types::FindFunctions(registry_name).empty() || node.agg_order_size() != 1 ||
      node.has_over()) {
    return MakeUnsupportedError(fmt::format("this use of WITHIN GROUP with {}", name));
  }
  const Clause argument_clause = GetAggregateArgumentClause(clause);
  ASSIGN_OR_RETURN(ExpressionList arguments, BindArguments(node, argument_clause));
  for (const ExpressionPtr& argument : arguments) {
    if (!GetFreeVariables(*argument).empty() || IsVolatile(*argument)) {
      return MakeUnsupportedError(fmt::format("a varying direct argument of {}", name));
    }
  }
  ASSIGN_OR_RETURN(arguments.emplace_back(),
                   BindExpression(node.agg_order(0).sort_by().node(), argument_clause));
  return BindRegistryCall(node, registry_name, std::move(arguments), clause);
}

Result<ExpressionPtr> Binder::ApplyOverload(OverloadResolver resolve, std::string_view name,
                                            ExpressionList arguments) {
  std::vector<types::Oid> oids;
  for (const ExpressionPtr& argument : arguments) oids.push_back(argument->type.oid);
  ASSIGN_OR_RETURN(types::ResolvedCall call, resolve(name, oids));
  if (ViewRecorder* recorder = GetViewRecorder()) recorder->RecordCall(*call.function);
  if (!call.function->comparison.empty()) ConvertComparedTimes(call, &arguments);
  RETURN_IF_ERROR(CoerceArguments(call, &arguments));
  if (arguments.size() > 1) arguments[1] = NormalizeRegexArgument(*call.function, arguments[1]);
  SelectCollationVariant(arguments, *context_, &call);
  SupplyCatalogNames(&call, &arguments);
  return MakeCall(call, std::move(arguments));
}

Result<ExpressionPtr> Binder::ApplyFunction(std::string_view name, ExpressionList arguments) {
  return ApplyOverload(types::ResolveFunction, name, std::move(arguments));
}

Result<ExpressionPtr> Binder::BindFunction(const pg_query::FuncCall& node, const Clause& clause) {
  if (const std::optional<pg_query::FuncCall> call = ExpandVariadicPath(node)) {
    return BindFunction(*call, clause);
  }
  RETURN_IF_ERROR(
      CheckHandledFields(node, {"funcname", "args", "agg_order", "agg_filter", "over", "agg_star",
                                "agg_distinct", "agg_within_group", "funcformat"}));
  const std::vector<std::string> names = GetNames(node.funcname());
  const std::string& name = names.back();
  const bool is_builtin = names.size() == 1 || (names.size() == 2 && names[0] == "pg_catalog");
  if (static_cast<size_t>(node.args_size()) > kMaxArgumentCount) {
    return MakeError(sqlstate::kTooManyArguments,
                     "cannot pass more than {} arguments to a function", kMaxArgumentCount);
  }
  const Scope& scope = *clause.scope;
  RETURN_IF_ERROR(
      CheckListSize(scope.aggregates.size() + scope.windows.size() + scope.step_calls.size(),
                    "aggregate, window and sequence calls"));
  if (scope.set_calls.size() > kMaxSetCallCount) {
    return MakeError(sqlstate::kStatementTooComplex,
                     "a query can have at most {} set-returning calls", kMaxSetCallCount);
  }
  if (node.agg_within_group()) {
    if (!is_builtin) return MakeUnsupportedError("WITHIN GROUP for " + name);
    return BindOrderedSetCall(node, name, clause);
  }
  if (is_builtin && name == "nextval") {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
    return BindNextValue(node, clause);
  }
  if (is_builtin) {
    ASSIGN_OR_RETURN(ExpressionPtr call, BindWholeRowCall(node, name, clause));
    if (call != nullptr) return call;
  }
  ASSIGN_OR_RETURN(ExpressionList arguments,
                   BindArguments(node, GetArgumentClause(node, name, clause)));
  ASSIGN_OR_RETURN(const SystemFunction* function, ResolveSystemFunction(node, &arguments));
  if (function != nullptr) {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
    return ApplySystemFunction(*function, name, std::move(arguments), clause);
  }
  ASSIGN_OR_RETURN(const catalog::Function* user_function, ResolveUserFunction(node, &arguments));
  if (user_function != nullptr) {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
    return ApplyUserFunction(*user_function, std::move(arguments), clause);
  }
  if (types::FindFunctions(name).empty() && !FindUserFunctions(names).empty()) {
    return MakeError(sqlstate::kUndefinedFunction, "function {} does not exist for these arguments",
                     name);
  }
  if (names[0] == "information_schema" && names.size() == 2 && name.starts_with("_pg_")) {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
    if (name == "_pg_expandarray") return BindExpandedArray(arguments, clause);
    return MakeUnsupportedError("the function information_schema." + name);
  }
  if (const std::string member =
          is_builtin && !types::FindFunctions(name).empty() ? "" : FindExtensionFunction(node);
      !member.empty()) {
    if (std::ranges::any_of(node.args(), &Node::has_named_arg_expr))
      return MakeUnsupportedError("a named argument of " + name);
    return BindRegistryCall(node, member, std::move(arguments), clause);
  }
  if (names.size() == 2 && options_.names.ListSchemaIds(names[0]).empty()) {
    return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", names[0]);
  }
  if (MatchesCitextFunction(name, arguments)) {
    for (ExpressionPtr& argument : arguments) HideCitextMembers(node.funcname(), &argument);
    if (names.size() == 2 && options_.names.HasExtension(names[0], kCitextExtension)) {
      RecordSchemaUse(names[0]);
      if (ViewRecorder* recorder = GetViewRecorder())
        recorder->RecordName(node.location(), 2, name);
      return BindRegistryCall(node, name, std::move(arguments), clause);
    }
  }
  if (!is_builtin) {
    return MakeError(sqlstate::kUndefinedFunction, "function {}.{} does not exist", names[0], name);
  }
  if (std::any_of(node.args().begin(), node.args().end(),
                  [](const Node& argument) { return argument.has_named_arg_expr(); })) {
    if (name != "make_interval") return MakeUnsupportedError("a named argument of " + name);
    ASSIGN_OR_RETURN(arguments, ArrangeIntervalFields(node, arguments));
  }
  if (arguments.size() == 1 && types::FindFunctions(name).empty() &&
      CheckNoAggregateSyntax(node, name).ok()) {
    if (const types::Type type = arguments[0]->type; name == "pg_typeof")
      return MakeInteger(oid::kRegtype, type.domain != oid::kInvalid ? type.domain : type.oid);
    if (options_.names.FindType("", name) != nullptr)
      return MakeUnsupportedError("the function syntax for a cast to " + name);
    const types::TypeInfo* type = types::FindTypeByName(name);
    if (type == nullptr && !types::IsPostgresFunction(name) && types::IsPostgresType(name)) {
      return MakeUnsupportedError("type " + name);
    }
    if (type != nullptr && types::FindCast(arguments[0]->type.oid, type->oid)) {
      return CoerceExplicitly(arguments[0], type->oid);
    }
  }
  return BindRegistryCall(node, name, std::move(arguments), clause);
}

Result<ExpressionPtr> Binder::BindRegistryCall(const pg_query::FuncCall& node,
                                               std::string_view name, ExpressionList arguments,
                                               const Clause& clause) {
  ASSIGN_OR_RETURN(ExpressionPtr scalar, ApplyFunction(name, std::move(arguments)));
  const types::Function& function = *scalar->call.function;
  if (function.kind == FunctionKind::kScalar || function.kind == FunctionKind::kSetReturning) {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
    if (function.kind == FunctionKind::kScalar) return scalar;
    if (!clause.Allows(Clause::kSetCalls)) {
      return MakeError(sqlstate::kFeatureNotSupported,
                       "set-returning functions are not allowed in this position of {}",
                       clause.name);
    }
    if (function.output_columns.size() > 1) {
      return MakeUnsupportedError(fmt::format("{} outside FROM", name));
    }
    return DeferCall(std::move(scalar), &clause.scope->set_calls);
  }
  Expression call = *scalar;
  call.clauses.argument_count = call.arguments.size();
  if (function.kind == FunctionKind::kAggregate && call.arguments.empty() && !node.agg_star()) {
    return MakeError(sqlstate::kWrongObjectType,
                     "{}(*) must be used to call a parameterless aggregate function", name);
  }
  if (node.has_agg_filter()) {
    if (function.kind == FunctionKind::kWindow) {
      return MakeUnsupportedError("FILTER for a non-aggregate window function");
    }
    call.clauses.has_filter = true;
    for (const ExpressionPtr& argument : call.arguments) {
      if (!UsesInputCall(*argument, *clause.scope)) continue;
      return MakeUnsupportedError("FILTER for an aggregate of a function that is not inlined");
    }
    ASSIGN_OR_RETURN(call.arguments.emplace_back(),
                     BindCondition(node.agg_filter(), clause.Without(kAllFeatures, "FILTER")));
  }
  if (node.has_over()) return BindWindowCall(node, std::move(call), clause);
  if (function.kind == FunctionKind::kWindow) {
    return MakeError(sqlstate::kWrongObjectType, "window function {} requires an OVER clause",
                     name);
  }
  return BindAggregate(node, std::move(call), clause);
}

Result<OrderKey> Binder::BindOrderKey(const pg_query::SortBy& node, ExpressionPtr value) {
  OrderKey key;
  ASSIGN_OR_RETURN(key.expression, CoerceToComparable(std::move(value), "ordering"));
  key.order.is_descending = node.sortby_dir() == pg_query::SORTBY_DESC;
  if (node.sortby_dir() == pg_query::SORTBY_USING) {
    const std::string symbol = GetNames(node.use_op()).back();
    if (symbol != "<" && symbol != ">") return MakeUnsupportedError("ORDER BY USING " + symbol);
    key.order.is_descending = symbol == ">";
  }
  key.order.are_nulls_first = node.sortby_nulls() == pg_query::SORTBY_NULLS_DEFAULT
                                  ? key.order.is_descending
                                  : node.sortby_nulls() == pg_query::SORTBY_NULLS_FIRST;
  return key;
}

ExpressionPtr Binder::DeferCall(ExpressionPtr call, std::vector<Definition>* definitions) {
  for (const Definition& definition : *definitions) {
    if (context_->AreEqual(*definition.expression, *call)) {
      return context_->MakeReference(definition.variable);
    }
  }
  return context_->MakeReference(context_->AddDefinition(std::move(call), definitions));
}

Result<ExpressionPtr> Binder::BindAggregate(const pg_query::FuncCall& node, Expression call,
                                            const Clause& clause) {
  call.kind = Kind::kAggregate;
  call.clauses.is_distinct = node.agg_distinct();
  const ExpressionList arguments(call.arguments.begin(),
                                 call.arguments.begin() + call.clauses.argument_count);
  for (const Node& item : node.agg_order()) {
    ASSIGN_OR_RETURN(ExpressionPtr value,
                     BindExpression(item.sort_by().node(), GetAggregateArgumentClause(clause)));
    // The key of WITHIN GROUP is the last argument, also if it has a subquery.
    if (node.agg_within_group() && IsVolatile(*value)) value = arguments.back();
    // A volatile key that repeats an argument is the same evaluation.
    if (node.agg_distinct() || IsVolatile(*value)) {
      const auto argument =
          std::find_if(arguments.begin(), arguments.end(), [&](const ExpressionPtr& candidate) {
            return context_->AreEqual(*candidate, *value) ||
                   context_->AreEqual(StripImplicitCasts(*candidate), *value);
          });
      if (argument != arguments.end()) {
        // SupplyCatalogNames may have replaced an enum with its label, which has another order.
        if (!types::IsEnumOrEnumArray(value->type.oid) || value->type == (*argument)->type)
          value = *argument;
      } else if (node.agg_distinct()) {
        return MakeError(
            sqlstate::kInvalidColumnReference,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
    }
    ASSIGN_OR_RETURN(const OrderKey key, BindOrderKey(item.sort_by(), std::move(value)));
    call.arguments.push_back(key.expression);
    call.clauses.sort_orders.push_back(key.order);
  }
  // DISTINCT also sorts by the arguments.
  const auto is_label = [](const ExpressionPtr& value) {
    return value->kind == Kind::kCast && value->coercion == types::CoercionContext::kImplicit &&
           types::IsEnumOrEnumArray(value->arguments[0]->type.oid);
  };
  const bool sorts_by_enum = node.agg_distinct() && std::ranges::any_of(arguments, is_label);
  for (const ExpressionPtr& argument : arguments) {
    if (node.agg_distinct()) RETURN_IF_ERROR(CoerceToComparable(argument, "equality").status());
    if (!sorts_by_enum) continue;
    call.arguments.push_back(is_label(argument) ? argument->arguments[0] : argument);
    call.clauses.sort_orders.emplace_back();
  }
  ExpressionPtr aggregate = MakeExpression(std::move(call));
  // An aggregate belongs to the innermost query whose columns it reads.
  const VariableSet variables = GetFreeVariables(*aggregate);
  if (!variables.empty() && clause.scope->parent != nullptr &&
      !Intersects(variables, clause.scope->input_variables)) {
    return MakeUnsupportedError("an aggregate of only an outer query's columns");
  }
  // The columns that inlining has removed may be those of an outer query.
  if (variables.empty() && HasOuterColumns(*clause.scope) &&
      !context_->user_code.function_ids.empty() && !ContainsSubquery(*aggregate) &&
      NamesColumnInCall(node)) {
    return MakeUnsupportedError("a subquery's aggregate of a function that ignores its columns");
  }
  if (!clause.Allows(Clause::kAggregates)) {
    return MakeError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}",
                     clause.name);
  }
  // Equal volatile calls are separate, unless one is a key that refers to a target.
  if (IsVolatile(*aggregate) && clause.name != "ORDER BY" && clause.name != "DISTINCT ON") {
    return context_->MakeReference(context_->AddDefinition(aggregate, &clause.scope->aggregates));
  }
  return DeferCall(std::move(aggregate), &clause.scope->aggregates);
}

}  // namespace kintsugi::sql
