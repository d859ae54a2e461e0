#include <algorithm>
#include <array>

#include "sql/binder/binder.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

using Kind = Expression::Kind;
using pg_query::Node;
using types::FunctionKind;
namespace oid = types::oid;

constexpr size_t kMaxArgumentCount = 100;
constexpr unsigned kAllFeatures = ~0U;

Clause GetAggregateArgumentClause(const Clause& clause) {
  return clause.Without(kAllFeatures, "aggregate function arguments");
}

Clause GetWindowArgumentClause(const Clause& clause) {
  return clause.Without(~unsigned{Clause::kAggregates}, "window function calls");
}

Clause GetArgumentClause(const pg_query::FuncCall& node, std::string_view name,
                         const Clause& clause) {
  if (node.has_over()) return GetWindowArgumentClause(clause);
  const auto overloads = types::FindFunctions(name);
  if (overloads.empty()) return clause;
  if (overloads[0]->kind == FunctionKind::kAggregate) return GetAggregateArgumentClause(clause);
  if (overloads[0]->kind != FunctionKind::kSetReturning) return clause;
  return clause.Without(Clause::kSetCalls | Clause::kStepCalls, "set-returning function arguments");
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

// Returns the definition with the clauses that it inherits. Only the first `visible_count` named
// windows may be referenced.
Result<pg_query::WindowDef> ResolveWindow(const pg_query::WindowDef& node,
                                          const std::string& base_name, const NodeList* windows,
                                          int visible_count) {
  if (base_name.empty()) return node;
  int index = 0;
  while (index < visible_count && windows->Get(index).window_def().name() != base_name) ++index;
  if (index == visible_count) {
    return MakeError(sqlstate::kUndefinedObject, "window \"{}\" does not exist", base_name);
  }
  const pg_query::WindowDef& named = windows->Get(index).window_def();
  ASSIGN_OR_RETURN(const pg_query::WindowDef base,
                   ResolveWindow(named, named.refname(), windows, index));
  if (node.refname().empty()) return base;
  const auto make_error = [&](std::string_view action) {
    return MakeError(sqlstate::kWindowingError, "cannot {} window \"{}\"", action, base_name);
  };
  if (!node.partition_clause().empty()) return make_error("override PARTITION BY clause of");
  if (!node.order_clause().empty() && !base.order_clause().empty()) {
    return make_error("override ORDER BY clause of");
  }
  if ((base.frame_options() & frame_option::kNonDefault) != 0) {
    return make_error("copy the frame clause of");
  }
  pg_query::WindowDef result = node;
  *result.mutable_partition_clause() = base.partition_clause();
  if (node.order_clause().empty()) *result.mutable_order_clause() = base.order_clause();
  return result;
}

// The text of row_to_json for a row with these columns.
ExpressionPtr MakeRowJsonText(const std::vector<NamedValue>& columns) {
  const auto to_json_text = [](ExpressionPtr value) {
    return MakeCast(MakeFunctionCall("to_json", {std::move(value)}), oid::kText,
                    types::CoercionContext::kExplicit);
  };
  ExpressionList parts = {MakeText("{")};
  for (const NamedValue& column : columns) {
    if (parts.size() > 1) parts.push_back(MakeText(","));
    parts.push_back(to_json_text(MakeText(column.name)));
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

Result<ExpressionPtr> Binder::ApplyFunction(std::string_view name, ExpressionList arguments) {
  std::vector<types::Oid> oids;
  for (const ExpressionPtr& argument : arguments) oids.push_back(argument->type.oid);
  ASSIGN_OR_RETURN(const types::ResolvedCall call, types::ResolveFunction(name, oids));
  RETURN_IF_ERROR(CoerceArguments(call, &arguments));
  return MakeCall(call, std::move(arguments));
}

Result<ExpressionPtr> Binder::BindFunction(const pg_query::FuncCall& node, const Clause& clause) {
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
    if (name == "pg_typeof") return MakeInteger(oid::kRegtype, arguments[0]->type.oid);
    const types::TypeInfo* type = types::FindTypeByName(name);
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
    ASSIGN_OR_RETURN(const OrderKey key, BindOrderKey(item.sort_by(), std::move(value)));
    const auto is_key = [&](const ExpressionPtr& argument) {
      return context_->AreEqual(*argument, *key.expression);
    };
    if (node.agg_distinct() && std::none_of(arguments.begin(), arguments.end(), is_key)) {
      return MakeError(
          sqlstate::kInvalidColumnReference,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    call.arguments.push_back(key.expression);
    call.clauses.sort_orders.push_back(key.order);
  }
  for (const ExpressionPtr& argument : arguments) {
    if (node.agg_distinct()) RETURN_IF_ERROR(CoerceToComparable(argument, "equality").status());
  }
  ExpressionPtr aggregate = MakeExpression(std::move(call));
  // An aggregate belongs to the innermost query whose columns it reads.
  const VariableSet variables = GetFreeVariables(*aggregate);
  if (!variables.empty() && clause.scope->parent != nullptr &&
      !Intersects(variables, clause.scope->input_variables)) {
    return MakeUnsupportedError("an aggregate of only an outer query's columns");
  }
  if (!clause.Allows(Clause::kAggregates)) {
    return MakeError(sqlstate::kGroupingError, "aggregate functions are not allowed in {}",
                     clause.name);
  }
  return DeferCall(std::move(aggregate), &clause.scope->aggregates);
}

Result<ExpressionPtr> Binder::BindWindowCall(const pg_query::FuncCall& node, Expression call,
                                             const Clause& clause) {
  if (node.agg_distinct()) return MakeUnsupportedError("DISTINCT in a window function");
  if (!node.agg_order().empty()) return MakeUnsupportedError("ORDER BY in a window function call");
  if (!clause.Allows(Clause::kWindows)) {
    return MakeError(sqlstate::kWindowingError, "window functions are not allowed in {}",
                     clause.name);
  }
  call.kind = Kind::kWindow;
  const pg_query::WindowDef& over = node.over();
  const NodeList* windows = clause.scope->window_clause;
  ASSIGN_OR_RETURN(const pg_query::WindowDef window,
                   ResolveWindow(over, over.name().empty() ? over.refname() : over.name(), windows,
                                 windows == nullptr ? 0 : windows->size()));
  RETURN_IF_ERROR(BindWindow(window, GetWindowArgumentClause(clause), &call));
  return DeferCall(MakeExpression(std::move(call)), &clause.scope->windows);
}

Status Binder::BindWindow(const pg_query::WindowDef& node, const Clause& clause, Expression* call) {
  for (const Node& item : node.partition_clause()) {
    ASSIGN_OR_RETURN(ExpressionPtr key, BindExpression(item, clause));
    ASSIGN_OR_RETURN(call->arguments.emplace_back(),
                     CoerceToComparable(std::move(key), "equality"));
    ++call->clauses.partition_key_count;
  }
  for (const Node& item : node.order_clause()) {
    ASSIGN_OR_RETURN(ExpressionPtr value, BindExpression(item.sort_by().node(), clause));
    ASSIGN_OR_RETURN(const OrderKey key, BindOrderKey(item.sort_by(), std::move(value)));
    call->arguments.push_back(key.expression);
    call->clauses.sort_orders.push_back(key.order);
  }
  if ((node.frame_options() & frame_option::kNonDefault) == 0) return {};
  call->clauses.frame_options = node.frame_options();
  const bool is_groups = (node.frame_options() & (frame_option::kRange | frame_option::kRows)) == 0;
  if (is_groups && node.order_clause().empty()) {
    return MakeError(sqlstate::kWindowingError, "GROUPS mode requires an ORDER BY clause");
  }
  if (node.has_start_offset()) {
    ASSIGN_OR_RETURN(call->clauses.start_offset,
                     BindFrameOffset(node.start_offset(), *call, "starting", clause));
  }
  if (node.has_end_offset()) {
    ASSIGN_OR_RETURN(call->clauses.end_offset,
                     BindFrameOffset(node.end_offset(), *call, "ending", clause));
  }
  return {};
}

Result<int64_t> Binder::BindFrameOffset(const Node& node, const Expression& call,
                                        std::string_view bound_name, const Clause& clause) {
  if ((call.clauses.frame_options & frame_option::kRange) != 0) {
    if (call.clauses.sort_orders.size() != 1) {
      return MakeError(
          sqlstate::kWindowingError,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    if (!IsIntegerType(call.arguments.back()->type.oid)) {
      return MakeUnsupportedError("RANGE with an offset on a column that is not an integer");
    }
  }
  ASSIGN_OR_RETURN(const ExpressionPtr offset, BindExpression(node, clause));
  if (offset->kind != Kind::kConstant || !IsIntegerType(offset->type.oid)) {
    return MakeUnsupportedError("a frame offset that is not an integer constant");
  }
  const types::Value& value = context_->ReadConstant(*offset);
  if (value.is_null()) {
    return MakeError(sqlstate::kNullValueNotAllowed, "frame {} offset must not be null",
                     bound_name);
  }
  if (value.integer() < 0) {
    return MakeError(sqlstate::kInvalidPrecedingOrFollowingSize,
                     "frame {} offset must not be negative", bound_name);
  }
  return value.integer();
}

Result<ExpressionPtr> Binder::BindWholeRowCall(const pg_query::FuncCall& node,
                                               std::string_view name, const Clause& clause) {
  const bool is_jsonb = name == "to_jsonb" || name == "jsonb_agg";
  const bool is_json = name == "row_to_json" || name == "to_json" || name == "json_agg";
  if ((!is_json && !is_jsonb) || node.args_size() != 1 || !node.args(0).has_column_ref()) {
    return ExpressionPtr();
  }
  const pg_query::ColumnRef& reference = node.args(0).column_ref();
  const ScopeItem* item = nullptr;
  if (reference.fields_size() == 1) {
    const std::string& item_name = reference.fields(0).string().sval();
    ASSIGN_OR_RETURN(const ExpressionPtr column, FindVisibleColumn(*clause.scope, item_name));
    if (column == nullptr && !item_name.empty()) item = FindScopeItem(*clause.scope, item_name);
  } else if (reference.fields().rbegin()->has_a_star()) {
    ASSIGN_OR_RETURN(item, FindQualifiedItem(reference, *clause.scope));
  }
  if (item == nullptr || item->is_scalar) return ExpressionPtr();
  if (item->is_nullable || node.agg_distinct()) {
    return MakeUnsupportedError("a whole-row reference with DISTINCT or an outer join");
  }
  for (const NamedValue& column : item->columns) RecordColumnRead(*column.value);
  ExpressionPtr text = MakeRowJsonText(item->columns);
  if (name.ends_with("_agg")) {
    ASSIGN_OR_RETURN(text, BindRegistryCall(node, "string_agg", {text, MakeText(", \n ")}, clause));
    text = MakeOperatorCall("||", MakeOperatorCall("||", MakeText("["), text), MakeText("]"));
  } else {
    RETURN_IF_ERROR(CheckNoAggregateSyntax(node, name));
  }
  return MakeCast(text, is_jsonb ? oid::kJsonb : oid::kJson, types::CoercionContext::kExplicit);
}

}  // namespace kintsugi::sql
