#pragma once

#include <optional>

#include "common/status.h"
#include "sql/plan.h"

// A cursor reads its tables when it is opened, and calls nextval and routines when it is fetched.
namespace kintsugi::sql {

struct SplitPlan {
  // Returns the input rows of the first call step. Absent if that step's input is no other step.
  std::optional<Plan> reads;
  // Reads no table. With `reads`, inputs[0] of the step `first_call_index` is an empty list of
  // values, which the caller fills.
  Plan calls;
  size_t first_call_index = 0;
};

bool HasCallStep(const Plan& plan);

// Requires a plan with a call step and no write. Fails with 0A000 if a read does not precede the
// first call.
Result<SplitPlan> SplitAtFirstCall(const Plan& plan);

}  // namespace kintsugi::sql
