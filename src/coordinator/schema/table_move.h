#pragma once

#include "common/status.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "rpc/data.pb.h"
#include "sql/ddl/change_plan.h"

namespace kintsugi::coordinator {

// Copies a plain table, whose writes are blocked, to its staged tables or, for a reference table,
// to the upserted rows of `*reference_rows`.
Task<Status> MoveTable(SchemaService& service, SchemaLocks& locks, const sql::ddl::TableMove& move,
                       std::string* reference_rows);

}  // namespace kintsugi::coordinator
