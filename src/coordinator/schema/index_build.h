#pragma once

#include "common/status.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "sql/ddl/change_plan.h"

namespace kintsugi::coordinator {

// Has every shard build a hidden index of a published schema job, and validates its
// uniqueness. It reports the progress on `locks`. Destroying the task starts no further shard, and
// the end of the job stops the others.
Task<Status> BuildIndex(SchemaService& service, SchemaLocks& locks, sql::ddl::IndexBuild build);

}  // namespace kintsugi::coordinator
