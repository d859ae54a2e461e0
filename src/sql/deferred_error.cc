#include "sql/deferred_error.h"

#include <algorithm>

namespace kintsugi::sql {

bool IsEvaluationError(const Status& status) {
  constexpr std::string_view kClasses[] = {"0A", "21", "22", "23", "3F", "42", "54000"};
  return std::ranges::any_of(kClasses, [&](std::string_view error_class) {
    return status.error().sqlstate.starts_with(error_class);
  });
}

bool DefersError(const Step& step, const Status& status) {
  return step.defers_error && IsEvaluationError(status);
}

types::ValueView GetErrorField(const Status& status, size_t field_index) {
  if (status.ok()) return {};
  KINTSUGI_CHECK(field_index < kDeferredErrorFieldCount);
  const Error& error = status.error();
  const std::string_view fields[] = {error.sqlstate, error.message, error.detail};
  return types::ValueView::Text(fields[field_index]);
}

std::set<size_t> ListRequiredSteps(const Step& step) {
  std::set<size_t> required;
  const auto require_value = [&](const ValueSource& value) {
    if (value.kind == ValueSource::Kind::kStepResult) required.insert(value.index);
  };
  const auto require_rows = [&](const RowSource& rows) {
    if (rows.kind == RowSource::Kind::kStepResult) required.insert(rows.index);
  };
  std::ranges::for_each(step.parameters, require_value);
  std::ranges::for_each(step.inputs, require_rows);
  for (const ValueSource& parameter : step.parameters) {
    if (parameter.kind == ValueSource::Kind::kStepError) required.erase(parameter.index);
  }
  // The executor reads these itself.
  for (const KeySource& key : step.keys) require_value(key.value);
  if (step.route == Route::kPartitionedInput) require_rows(step.inputs[0]);
  return required;
}

void RestrictDeferredErrors(Plan* plan) {
  for (auto step = plan->steps.rbegin(); step != plan->steps.rend(); ++step) {
    if (step->defers_error) continue;
    for (const size_t index : ListRequiredSteps(*step)) plan->steps[index].defers_error = false;
  }
}

}  // namespace kintsugi::sql
