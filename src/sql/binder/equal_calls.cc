#include "sql/binder/equal_calls.h"

#include <algorithm>

namespace kintsugi::sql {
namespace {

constexpr size_t kGuardIndex = 1;  // Among the arguments: see user_routine.

bool IsUserCall(const StepCall& call) {
  return call.routine != nullptr && call.routine->routine_id >= user_routine::kStableFunction;
}

// Whether `first` has the result of `second` wherever a row reaches that.
bool IsRepetition(const StepCall& first, const StepCall& second, const VariableMap& replacements,
                  StatementContext* context) {
  if (first.routine != second.routine || first.sequence_id != second.sequence_id ||
      first.arguments.size() != second.arguments.size()) {
    return false;
  }
  for (size_t i = 0; i < first.arguments.size(); ++i) {
    const Expression& argument = *first.arguments[i];
    if (IsUserCall(first) && i == kGuardIndex && argument.kind == Expression::Kind::kConstant &&
        argument.value == types::Value::Integer(1)) {
      continue;
    }
    if (!context->AreEqual(*ReplaceVariables(first.arguments[i], replacements),
                           *ReplaceVariables(second.arguments[i], replacements))) {
      return false;
    }
  }
  return true;
}

Status CheckKeyCall(const StepCall& call, const Scope& scope) {
  if (!IsUserCall(call))
    return MakeUnsupportedError("grouping by nextval or an administrative function");
  for (const ExpressionPtr& argument : call.arguments) {
    if (ReadsAny(*argument, scope.aggregates) || ReadsAny(*argument, scope.windows))
      return MakeError(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    if (ReadsAny(*argument, scope.set_calls))
      return MakeUnsupportedError("grouping by a function of a set-returning call");
  }
  return {};
}

}  // namespace

ExpressionPtr ReplaceVariables(const ExpressionPtr& value, const VariableMap& replacements) {
  if (replacements.empty()) return value;
  if (value->kind != Expression::Kind::kVariable) {
    return MapArguments(value, [&](const ExpressionPtr& argument) {
      return ReplaceVariables(argument, replacements);
    });
  }
  const auto entry = replacements.find(value->id);
  return entry == replacements.end() ? value : entry->second;
}

VariableMap FindRepeatedCalls(const std::vector<StepCall>& calls, StatementContext* context) {
  VariableMap replacements;
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    const auto first = std::find_if(calls.begin(), call, [&](const StepCall& other) {
      return IsRepetition(other, *call, replacements, context);
    });
    if (first != call) replacements[call->variable] = context->MakeReference(first->variable);
  }
  return replacements;
}

Result<VariableMap> MoveKeyCalls(const ExpressionList& keys, Scope* scope,
                                 StatementContext* context) {
  std::vector<StepCall>& calls = scope->step_calls;
  VariableSet key_inputs;
  for (const ExpressionPtr& key : keys) key_inputs.merge(GetFreeVariables(*key));
  std::vector<StepCall> key_calls;
  for (size_t i = calls.size(); i-- > 0;) {
    if (!key_inputs.contains(calls[i].variable)) continue;
    RETURN_IF_ERROR(CheckKeyCall(calls[i], *scope));
    for (const ExpressionPtr& argument : calls[i].arguments)
      key_inputs.merge(GetFreeVariables(*argument));
    scope->input_variables.insert(calls[i].variable);
    key_calls.insert(key_calls.begin(), std::move(calls[i]));
    calls.erase(calls.begin() + static_cast<ptrdiff_t>(i));
  }
  VariableMap replacements;
  std::vector<StepCall> remaining;
  for (StepCall& call : calls) {
    const auto key_call = std::ranges::find_if(key_calls, [&](const StepCall& other) {
      return IsRepetition(other, call, replacements, context);
    });
    if (key_call == key_calls.end()) {
      remaining.push_back(std::move(call));
    } else {
      replacements[call.variable] = context->MakeReference(key_call->variable);
    }
  }
  calls = std::move(remaining);
  scope->input_calls->insert(scope->input_calls->end(), key_calls.begin(), key_calls.end());
  return replacements;
}

}  // namespace kintsugi::sql
