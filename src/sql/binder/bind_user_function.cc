// Calls of users' functions. A simple SQL function is inlined, and any other becomes a routine.

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "catalog/functions.h"
#include "common/work_meter.h"
#include "sql/binder/binder.h"
#include "sql/binder/literal_constraints.h"
#include "sql/binder/view_recorder.h"
#include "sql/function_result.h"
#include "sql/generator/deparse.h"
#include "sql/plpgsql/program_parser.h"
#include "sql/stored_names.h"
#include "types/overloads.h"

namespace kintsugi::sql {
namespace {

using catalog::Function;
using catalog::FunctionParameter;
using Kind = Expression::Kind;
namespace oid = types::oid;

constexpr size_t kMaxInliningDepth = 8;
constexpr size_t kMaxInlinedCallCount = 1000;
constexpr uint32_t kMaxInlinedWeight = 2000;
constexpr uint64_t kParseWorkPerByte = 32;

std::vector<const FunctionParameter*> ListInputs(const Function& function) {
  std::vector<const FunctionParameter*> inputs;
  for (const FunctionParameter& parameter : function.parameters()) {
    if (parameter.is_input()) inputs.push_back(&parameter);
  }
  return inputs;
}

// Returns the index of each argument's parameter, or nullopt if the call does not fit.
std::optional<std::vector<size_t>> MatchParameters(const Function& function,
                                                   const NodeList& nodes) {
  const std::vector<const FunctionParameter*> inputs = ListInputs(function);
  std::vector<size_t> indexes;
  for (const pg_query::Node& node : nodes) {
    const size_t index =
        node.has_named_arg_expr()
            ? std::ranges::find(inputs, node.named_arg_expr().name(), &FunctionParameter::name) -
                  inputs.begin()
            : indexes.size();
    if (index >= inputs.size() || std::ranges::count(indexes, index) > 0) return std::nullopt;
    indexes.push_back(index);
  }
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (std::ranges::count(indexes, i) == 0 && inputs[i]->default_source().empty()) {
      return std::nullopt;
    }
  }
  return indexes;
}

bool IsVolatile(const Function& function) {
  return function.volatility() == catalog::VOLATILITY_VOLATILE;
}

Scope MakeArgumentScope(const Function& function, const ExpressionList& arguments) {
  Scope scope{.macro_arguments = &arguments, .conflict_rule = NameConflictRule::kUseColumn};
  for (const FunctionParameter* parameter : ListInputs(function))
    scope.items.push_back(
        MakeScalarVariable(function.name(), parameter->name(), arguments[scope.items.size()]));
  return scope;
}

// A strict function runs only if these hold.
ExpressionList ListPresenceTests(const Function& function, const ExpressionList& arguments) {
  ExpressionList tests;
  for (const ExpressionPtr& argument : arguments) {
    if (function.is_strict()) tests.push_back(MakeNot(MakeIsNull(argument)));
  }
  return tests;
}

ExpressionPtr ApplyPresenceTests(const ExpressionList& tests, const ExpressionPtr& value) {
  if (tests.empty()) return value;
  return MakeExpression(Kind::kCase, value->type, {MakeAnd(tests), value, MakeNull(value->type)});
}

bool IsPlainBlock(const plpgsql::Statement& statement) {
  return statement.kind == plpgsql::Statement::Kind::kBlock && statement.declarations.empty() &&
         statement.handlers.empty();
}

// Whether it makes no difference if the inlined body does not evaluate the argument `value`.
bool IsErrorFree(const ExpressionPtr& value) {
  if (value->kind != Kind::kCast) {
    return value->kind == Kind::kVariable || value->kind == Kind::kConstant ||
           value->kind == Kind::kParameter;
  }
  const types::Oid source = value->arguments[0]->type.oid;
  const types::Oid target = value->type.oid;
  const bool is_widening =
      source == target || (source == oid::kVarchar && target == oid::kText) ||
      (IsIntegerType(source) && (target == oid::kInt8 || target == oid::kNumeric));
  return is_widening && value->type.typmod < 0 && IsErrorFree(value->arguments[0]);
}

const SystemFunction& GetRoutine(const Function& function) {
  static const SystemFunction kVolatile{.routine_id = user_routine::kVolatileFunction};
  static const SystemFunction kStable{.routine_id = user_routine::kStableFunction};
  return IsVolatile(function) ? kVolatile : kStable;
}

}  // namespace

std::vector<const Function*> Binder::FindUserFunctions(const std::vector<std::string>& names) {
  const Function* stored = catalog::FindFunction(options_.names.definitions().header,
                                                 ParseStoredName(names.back()).GetFunctionId());
  if (stored != nullptr && options_.names.IsInDatabase(stored->schema_id())) {
    RecordSchemaUse(options_.names.GetSchemaName(stored->schema_id()));
    return {stored};
  }
  const std::string schema_name = names.size() > 1 ? names[names.size() - 2] : "";
  RecordSchemaUse(schema_name);
  return options_.names.FindFunctions(schema_name, names.back());
}

Result<const Function*> Binder::ResolveUserFunction(const pg_query::FuncCall& node,
                                                    ExpressionList* arguments) {
  const std::vector<std::string> names = GetNames(node.funcname());
  std::vector<const types::Function*> overloads;
  if (names.size() == 1) {
    const auto builtins = types::FindFunctions(names[0]);
    overloads.assign(builtins.begin(), builtins.end());
  }
  struct Candidate : types::Function {
    const catalog::Function* definition = nullptr;
    std::vector<size_t> indexes;
  };
  std::deque<Candidate> candidates;
  for (const Function* function : FindUserFunctions(names)) {
    std::optional<std::vector<size_t>> indexes = MatchParameters(*function, node.args());
    if (!indexes || indexes->size() != arguments->size()) continue;
    Candidate& candidate = candidates.emplace_back(Candidate{{}, function, *std::move(indexes)});
    const std::vector<types::Oid> types = catalog::ListInputTypes(*function);
    for (const size_t index : candidate.indexes) candidate.parameter_types.push_back(types[index]);
    const auto hides = [&](const types::Function* earlier) {
      return earlier->parameter_types == candidate.parameter_types;
    };
    if (std::ranges::none_of(overloads, hides)) overloads.push_back(&candidate);
  }
  if (candidates.empty()) return nullptr;
  std::vector<types::Oid> argument_types;
  for (const ExpressionPtr& argument : *arguments) argument_types.push_back(argument->type.oid);
  overloads = types::SelectOverloads(overloads, argument_types);
  const auto chosen = std::ranges::find_if(candidates, [&](const Candidate& candidate) {
    return std::ranges::count(overloads, &candidate) > 0;
  });
  if (chosen == candidates.end()) return nullptr;
  const Function& function = *chosen->definition;
  const auto is_rival = [&](const Candidate& other) {
    return other.parameter_types == chosen->parameter_types &&
           other.definition->schema_id() == function.schema_id();
  };
  if (overloads.size() > 1 || std::ranges::count_if(candidates, is_rival) > 1) {
    return MakeError(sqlstate::kAmbiguousFunction, "function {} is not unique", names.back());
  }
  if (function.result_type_oid() == catalog::kTriggerTypeOid) {
    return MakeError(sqlstate::kFeatureNotSupported,
                     "trigger functions can only be called as triggers");
  }
  const std::vector<const FunctionParameter*> inputs = ListInputs(function);
  ExpressionList values(inputs.size());
  for (size_t i = 0; i < arguments->size(); ++i) values[chosen->indexes[i]] = (*arguments)[i];
  for (size_t i = 0; i < inputs.size(); ++i) {
    if (values[i] == nullptr) {
      ASSIGN_OR_RETURN(values[i], BindSystemExpression(inputs[i]->default_source(), {}));
    }
    ASSIGN_OR_RETURN(values[i], CoerceToVariable(values[i], inputs[i]->type_oid()));
  }
  *arguments = std::move(values);
  context_->user_code.function_ids.insert(function.id());
  if (ViewRecorder* recorder = GetViewRecorder()) {
    context_->user_code.view_function_ids.insert(function.id());
    recorder->RecordName(
        node.location(), node.funcname_size(),
        StoredName{StoredName::Kind::kFunction, std::to_string(function.id())}.Format());
    // A dump has the function's name, for which a later overload may fit the arguments better.
    std::vector<std::string> type_names(argument_types.size());
    for (size_t i = 0; i < type_names.size(); ++i) {
      if (argument_types[i] != chosen->parameter_types[i])
        type_names[i] = FormatCastType(chosen->parameter_types[i]);
    }
    recorder->RecordArgumentCasts(node, type_names);
  }
  return &function;
}

Result<ExpressionPtr> Binder::BindInlined(const Function& function,
                                          const std::function<Result<ExpressionPtr>()>& bind) {
  if (function.is_security_definer() || !function.settings().empty() ||
      inlined_functions_.size() >= kMaxInliningDepth ||
      std::ranges::count(inlined_functions_, &function) > 0 ||
      ++inlined_call_count_ > kMaxInlinedCallCount) {
    return ExpressionPtr();
  }
  RETURN_IF_ERROR(AdmitWork(function.body().size() * kParseWorkPerByte));
  // The body runs with the caller's privileges, also inside a view.
  const absl::Cleanup restore = [this, views = std::exchange(open_views_, {}),
                                 names = std::exchange(subquery_names_, {})] {
    open_views_ = views;
    subquery_names_ = names;
    inlined_functions_.pop_back();
    --system_text_depth_;
  };
  inlined_functions_.push_back(&function);
  ++system_text_depth_;
  // The routine reports an error of the body if, and only if, a call reaches it.
  const Result<ExpressionPtr> result = bind();
  return result.ok() || result.status().HasCode(kWorkBudgetExceededCode) ? result : ExpressionPtr();
}

// For a set or a row, the result is a subquery node with all the outputs.
Result<ExpressionPtr> Binder::InlineSqlBody(const Function& function,
                                            const ExpressionList& arguments) {
  ASSIGN_OR_RETURN(const std::vector<ParsedStatement> statements, ParseQuery(function.body()));
  const auto is_volatile = [](const ExpressionPtr& value) { return IsVolatile(*value); };
  if (statements.size() != 1 || !statements[0].node->has_select_stmt() ||
      function.result_type_oid() == oid::kVoid || std::ranges::any_of(arguments, is_volatile)) {
    return ExpressionPtr();
  }
  Scope root = MakeArgumentScope(function, arguments);
  ExpressionList presence_tests = ListPresenceTests(function, arguments);
  pg_query::SelectStmt select = statements[0].node->select_stmt();
  const bool is_scalar = !function.returns_set() && function.result_type_oid() != oid::kRecord;
  ExpressionPtr value;
  if (is_scalar && select.target_list_size() == 1 &&
      CheckHandledFields(select, {"target_list"}).ok()) {
    ASSIGN_OR_RETURN(value, BindExpression(select.target_list(0).res_target().val(),
                                           {&root, "function bodies"}));
    ASSIGN_OR_RETURN(value, CoerceToVariable(value, function.result_type_oid()));
  } else {
    if (options_.catalog == nullptr) return ExpressionPtr();
    std::vector<types::Type> types;
    for (const ResultColumn& column : ListResultColumns(function, *options_.catalog)) {
      types.push_back(column.type);
    }
    if (!function.returns_set()) {
      const bool has_other_limit =
          select.has_limit_count() && select.limit_count().a_const().ival().ival() != 1;
      if (!is_scalar || has_other_limit) return ExpressionPtr();
      select.mutable_limit_count()->mutable_a_const()->mutable_ival()->set_ival(1);
      select.set_limit_option(pg_query::LIMIT_OPTION_COUNT);
    }
    if (IsVolatile(function) || !select.locking_clause().empty()) return ExpressionPtr();
    ASSIGN_OR_RETURN(BoundQuery query, BindSelect(select, &root));
    RETURN_IF_ERROR(CoerceResult(types, &query));
    if (query.outputs.size() != types.size()) return ExpressionPtr();
    Expression rows{.kind = Kind::kScalarSubquery, .type = types[0], .relation = query.relation};
    for (const NamedValue& output : query.outputs) rows.outputs.push_back(output.value->id);
    if (!is_scalar) rows.relation = MakeFilter(rows.relation, std::exchange(presence_tests, {}));
    value = MakeExpression(std::move(rows));
  }
  // Each statement of a volatile function has its own snapshot.
  if (IsVolatile(function) && ContainsSubquery(*value)) return ExpressionPtr();
  return ApplyPresenceTests(presence_tests, value);
}

Result<ExpressionPtr> Binder::InlineStatements(std::span<const plpgsql::Statement> statements,
                                               ExpressionPtr next_value, types::Type type,
                                               Scope* scope) {
  using StatementKind = plpgsql::Statement::Kind;
  const Status failure = MakeUnsupportedError("inlining this function");
  ExpressionPtr value = std::move(next_value);
  for (auto statement = statements.rbegin(); statement != statements.rend(); ++statement) {
    if (statement->kind == StatementKind::kReturn && statement->values.size() == 1) {
      ASSIGN_OR_RETURN(value, BindInlinedValue(statement->values[0], type, scope));
    } else if (IsPlainBlock(*statement)) {
      ASSIGN_OR_RETURN(value, InlineStatements(statement->body, value, type, scope));
    } else if (statement->kind == StatementKind::kIf) {
      ExpressionList cases;
      for (const plpgsql::Branch& branch : statement->branches) {
        if (branch.condition) {
          ASSIGN_OR_RETURN(cases.emplace_back(),
                           BindInlinedValue(*branch.condition, oid::kBool, scope));
        }
        ASSIGN_OR_RETURN(cases.emplace_back(), InlineStatements(branch.body, value, type, scope));
      }
      if (cases.size() % 2 == 0) cases.push_back(value);
      if (cases.back() == nullptr) return failure;
      value = MakeExpression(Kind::kCase, type, std::move(cases));
    } else {
      return failure;
    }
    if (value->weight > kMaxInlinedWeight) return failure;
  }
  if (value == nullptr) return failure;
  return value;
}

Result<ExpressionPtr> Binder::InlineReturn(const Function& function,
                                           const ExpressionList& arguments, bool allows_branches) {
  ASSIGN_OR_RETURN(const auto program, plpgsql::ParseFunction(function));
  const plpgsql::Statement* block = &program.block;
  while (IsPlainBlock(*block) && block->body.size() == 1) block = block->body.data();
  const auto is_volatile = [](const ExpressionPtr& value) { return IsVolatile(*value); };
  if ((block->kind != plpgsql::Statement::Kind::kReturn && !allows_branches) ||
      std::ranges::any_of(arguments, is_volatile))
    return ExpressionPtr();
  Scope scope = MakeArgumentScope(function, arguments);
  ASSIGN_OR_RETURN(const ExpressionPtr value,
                   InlineStatements({block, 1}, nullptr, function.result_type_oid(), &scope));
  return ApplyPresenceTests(ListPresenceTests(function, arguments), value);
}

Result<ExpressionPtr> Binder::InlineForRows(const Function& function,
                                            const ExpressionList& arguments) {
  const auto reads_column = [](const ExpressionPtr& value) {
    return !GetFreeVariables(*value).empty();
  };
  if (IsVolatile(function) || !std::ranges::all_of(arguments, IsErrorFree) ||
      std::ranges::none_of(arguments, reads_column)) {
    return ExpressionPtr();
  }
  ASSIGN_OR_RETURN(ExpressionPtr value, BindInlined(function, [&] {
                     return InlineReturn(function, arguments, /*allows_branches=*/true);
                   }));
  if (value == nullptr || ContainsSubquery(*value)) return ExpressionPtr();
  // With other literals, a constant expression could fail in a branch that no row reaches.
  for (const ExpressionPtr& argument : arguments) ReadConstants(*argument, context_);
  return value;
}

Result<ExpressionPtr> Binder::InlineForShard(const Function& function,
                                             const ExpressionList& arguments) {
  if (function.is_sql()) return InlineFunction(function, arguments);
  return BindInlined(function,
                     [&] { return InlineReturn(function, arguments, /*allows_branches=*/false); });
}

Result<ExpressionPtr> Binder::InlineFunction(const Function& function,
                                             const ExpressionList& arguments) {
  // The planner rewrites a subquery in place, so it must occur only once.
  const auto has_subquery = [](const ExpressionPtr& value) { return ContainsSubquery(*value); };
  if (!function.is_sql() || std::ranges::any_of(arguments, has_subquery)) return ExpressionPtr();
  return BindInlined(function, [&] { return InlineSqlBody(function, arguments); });
}

Status Binder::PrepareRoutineCall(const Function& function, const Scope& scope,
                                  ExpressionList* arguments) {
  if (!inlined_functions_.empty()) return MakeUnsupportedError("a call in an inlined function");
  RETURN_IF_ERROR(RefuseConditionalSubquery(scope, function.name(), IsVolatile(function)));
  for (const Scope* outer = scope.parent; outer != nullptr; outer = outer->parent) {
    if (outer->filter_conditions.empty() || !IsVolatile(function)) continue;
    return MakeUnsupportedError(function.name() + " in a subquery of a conditional expression");
  }
  ExpressionList conditions = scope.branch_conditions;
  if (IsVolatile(function)) {
    conditions.insert(conditions.end(), scope.filter_conditions.begin(),
                      scope.filter_conditions.end());
  }
  const ExpressionPtr guard = conditions.empty() ? MakeBoolean(true) : MakeAnd(conditions);
  if (IsVolatile(*guard))
    return MakeUnsupportedError(function.name() + " under a volatile condition");
  bound_node_count_ += guard->weight;
  arguments->insert(arguments->begin(), {MakeInteger(oid::kOid, function.id()), guard});
  context_->user_code.is_run = true;
  return {};
}

Result<ExpressionPtr> Binder::ApplyUserFunction(const Function& function, ExpressionList arguments,
                                                const Clause& clause) {
  if (function.returns_set() || function.result_type_oid() == oid::kRecord) {
    return MakeUnsupportedError(function.name() + ", which returns a set or a row, outside FROM");
  }
  const bool is_for_shard = options_.catalog == nullptr || is_in_generation_;
  ASSIGN_OR_RETURN(ExpressionPtr inlined, is_for_shard        ? InlineForShard(function, arguments)
                                          : function.is_sql() ? InlineFunction(function, arguments)
                                                              : InlineForRows(function, arguments));
  if (options_.catalog == nullptr) {
    return MakeExpression(
        {.kind = Kind::kHostCall,
         .type = function.result_type_oid(),
         .arguments = std::move(arguments),
         .text = StoredName{StoredName::Kind::kFunction, std::to_string(function.id())}.Format(),
         .guard = inlined,
         .is_volatile = IsVolatile(function)});
  }
  if (inlined != nullptr) {
    if (ContainsSubquery(*inlined)) RecordInlinedSubquery(function, arguments, inlined);
    return inlined;
  }
  Scope& scope = *clause.scope;
  RETURN_IF_ERROR(PrepareRoutineCall(function, scope, &arguments));
  StepCall call{.variable = context_->AddVariable(function.result_type_oid()),
                .routine = &GetRoutine(function),
                .arguments = std::move(arguments)};
  const ExpressionPtr result = context_->MakeReference(call.variable);
  const bool is_same_for_all_rows =
      !IsVolatile(function) && std::ranges::none_of(call.arguments, [](const ExpressionPtr& value) {
        return IsVolatile(*value) || !GetFreeVariables(*value).empty();
      });
  if (clause.Allows(Clause::kStepCalls)) {
    scope.step_calls.push_back(std::move(call));
  } else if (is_same_for_all_rows || clause.Allows(Clause::kSingleNextValue)) {
    const RelationPtr step =
        MakeRoutine(MakeEmptyRow(), *call.routine, call.arguments, {result->id});
    return MakeExpression(
        {.kind = Kind::kScalarSubquery,
         .type = result->type,
         .relation = MakeRelation({.kind = Relation::Kind::kGather, .children = {step}}),
         .outputs = {result->id}});
  } else if (scope.input_calls != nullptr &&
             (clause.name == "WHERE" || clause.name == "aggregate function arguments")) {
    scope.input_variables.insert(result->id);
    scope.input_calls->push_back(std::move(call));
  } else {
    return MakeUnsupportedError(
        fmt::format("calling {} for each row in {}", function.name(), clause.name));
  }
  return result;
}

Result<ScopeItem> Binder::BindUserTableFunction(const Function& function, ExpressionList arguments,
                                                const Scope& scope) {
  const std::vector<ResultColumn> columns = ListResultColumns(function, *options_.catalog);
  if (columns.empty()) return MakeUnsupportedError("a function that returns no columns");
  ScopeItem item{.name = function.name(), .is_scalar = function.result_type_oid() != oid::kRecord};
  std::vector<VariableId> results;
  ExpressionPtr rows;
  if (function.returns_set()) {
    ASSIGN_OR_RETURN(rows, InlineFunction(function, arguments));
  }
  if (rows != nullptr) {
    item.relation = MakeRelation({.kind = Relation::Kind::kCompute, .children = {rows->relation}});
    results = rows->outputs;
  } else {
    RETURN_IF_ERROR(PrepareRoutineCall(function, scope, &arguments));
    for (const ResultColumn& column : columns)
      results.push_back(context_->AddVariable(column.type));
    item.relation = MakeRoutine(MakeEmptyRow(), GetRoutine(function), arguments, results);
  }
  for (size_t i = 0; i < columns.size(); ++i) {
    item.columns.push_back({columns[i].name, context_->MakeReference(results[i])});
  }
  return item;
}

Result<RelationPtr> Binder::BindWhere(const pg_query::Node& node, RelationPtr relation,
                                      Scope* scope) {
  std::vector<StepCall> calls;
  std::vector<StepCall>* const outer_calls = std::exchange(scope->input_calls, &calls);
  Result<ExpressionPtr> condition = BindCondition(node, {scope, "WHERE"});
  scope->input_calls = outer_calls;
  RETURN_IF_ERROR(condition.status());
  return MakeFilter(ApplyStepCalls(std::move(relation), calls), {*std::move(condition)});
}

}  // namespace kintsugi::sql
