#pragma once

#include "common/status.h"
#include "rpc/schema_steps.h"
#include "storage/execution/database.h"

namespace kintsugi::storage {

// This is the way to change a shard's schema. No limit applies, so an error is a fault, after which
// the earlier steps stay applied.
Status ApplySchemaSteps(Database& database, const rpc::SchemaSteps& steps);

}  // namespace kintsugi::storage
