#pragma once

#include <functional>

#include "common/status.h"
#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {

// Returns whether the later steps may run although `step` has failed with `status`.
using StepErrorFilter = std::function<bool(const rpc::SchemaStep& step, const Status& status)>;

// This is the way to change a shard's schema. No limit applies, so an error is a fault, after which
// the earlier steps stay applied.
Status ApplySchemaSteps(Database& database, const rpc::SchemaSteps& steps,
                        const StepErrorFilter& ignores_error = nullptr);

}  // namespace kintsugi::storage
