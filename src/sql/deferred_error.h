#pragma once

#include <cstddef>
#include <set>

#include "common/status.h"
#include "sql/plan.h"

// PostgreSQL evaluates a subquery when a row first needs it, but its steps run in advance. So they
// keep their error, and the SQL that reads their rows gets it as parameters and raises it.
namespace kintsugi::sql {

// The SQLSTATE, the message and the detail.
inline constexpr size_t kDeferredErrorFieldCount = 3;

// Whether evaluating an expression may have raised the error `status`.
bool IsEvaluationError(const Status& status);
// Whether the plan continues after `step` failed with `status`.
bool DefersError(const Step& step, const Status& status);

// Returns NULL if `status` is OK. The result points into `status`.
types::ValueView GetErrorField(const Status& status, size_t field_index);

// The earlier steps whose results `step` uses without raising their errors. It fails with those.
std::set<size_t> ListRequiredSteps(const Step& step);

// Clears Step::defers_error for the steps that a step without it requires.
void RestrictDeferredErrors(Plan* plan);

}  // namespace kintsugi::sql
