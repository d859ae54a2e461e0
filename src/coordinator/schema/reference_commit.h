#pragma once

#include <span>

#include "common/status.h"
#include "coordinator/reference/key_removal.h"
#include "coordinator/schema/interruption.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"

namespace kintsugi::coordinator {

// Publishes a transaction's reference writes. `locks` covers their tables. That is one command,
// unless they remove keys that shards may reference:
//
// 1. A schema job marks the rows as retiring, which makes new references to them fail.
// 2. Every shard is fenced, and searched for references.
// 3. One transaction applies the referential actions on the shards that have some, and leaves a
//    record on each. Its commit is the decision, and snapshots wait from just before it.
// 4. The job ends with the row changes, or without the marks.
Task<Status> CommitReferenceWrites(SchemaService& service, SchemaLocks& locks,
                                   Interruption& interruption,
                                   std::span<const ReferenceEffect> effects);

}  // namespace kintsugi::coordinator
