#include "sql/plan_split.h"

#include <algorithm>
#include <functional>
#include <map>

#include "sql/parser.h"

namespace kintsugi::sql {
namespace {

bool IsCallStep(const Step& step) {
  return step.route == Route::kRoutine || step.route == Route::kNextSequenceValue;
}

// Visits the index of each earlier step that `step` reads.
void VisitStepIndexes(Step& step, const std::function<void(size_t&)>& visit) {
  const auto visit_value = [&](ValueSource& value) {
    if (value.kind == ValueSource::Kind::kStepResult || value.kind == ValueSource::Kind::kStepError)
      visit(value.index);
  };
  std::ranges::for_each(step.parameters, visit_value);
  for (RowSource& input : step.inputs) {
    if (input.kind == RowSource::Kind::kStepResult) visit(input.index);
    std::ranges::for_each(input.values, visit_value);
  }
  for (KeySource& key : step.keys) visit_value(key.value);
  if (step.row_key) visit_value(*step.row_key);
}

// Removes the steps on which the step `last_index` does not depend.
Plan EndWithStep(Plan plan, size_t last_index) {
  std::map<size_t, size_t> new_indexes = {{last_index, 0}};
  for (size_t index = last_index + 1; index-- > 0;) {
    if (!new_indexes.contains(index)) continue;
    VisitStepIndexes(plan.steps[index], [&](size_t& read_index) { new_indexes[read_index] = 0; });
  }
  std::vector<Step> steps;
  for (auto& [old_index, new_index] : new_indexes) {
    new_index = steps.size();
    VisitStepIndexes(steps.emplace_back(std::move(plan.steps[old_index])),
                     [&](size_t& read_index) { read_index = new_indexes.at(read_index); });
  }
  plan.steps = std::move(steps);
  plan.fallback = nullptr;
  return plan;
}

}  // namespace

bool HasCallStep(const Plan& plan) { return std::ranges::any_of(plan.steps, IsCallStep); }

Result<SplitPlan> SplitAtFirstCall(const Plan& plan) {
  SplitPlan split{.calls = plan};
  std::vector<RowSource>& inputs = std::ranges::find_if(split.calls.steps, IsCallStep)->inputs;
  if (!inputs.empty() && inputs[0].kind == RowSource::Kind::kStepResult) {
    split.reads = EndWithStep(plan, inputs[0].index);
    inputs[0] = {.kind = RowSource::Kind::kValues, .column_count = inputs[0].column_count};
  }
  split.calls = EndWithStep(std::move(split.calls), plan.steps.size() - 1);
  const std::vector<Step>& steps = split.calls.steps;
  if (std::ranges::any_of(steps, [](const Step& step) {
        return step.RunsOnShards() || !step.reference_table_ids.empty();
      })) {
    return MakeUnsupportedError(
        "a cursor whose query reads a table after it calls a function with side effects");
  }
  split.calls.tables.clear();
  split.first_call_index = std::ranges::find_if(steps, IsCallStep) - steps.begin();
  return split;
}

}  // namespace kintsugi::sql
