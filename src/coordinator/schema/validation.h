#pragma once

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "sql/ddl/change_plan.h"

namespace kintsugi::coordinator {

// Fails with the error of a violating row. `catalog` and `references` include the schema change.
Task<Status> RunValidation(SchemaService& service, ShardRunner& shards,
                           const catalog::Catalog& catalog, ReferenceSnapshotPtr references,
                           const sql::ddl::Validation& validation);

}  // namespace kintsugi::coordinator
