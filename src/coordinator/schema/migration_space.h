#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "sql/ddl/size_query.h"

namespace kintsugi::coordinator {

enum class ShardScope : uint8_t { kAll, kParticipants };

// Fails with 53100 if the migration would leave a worker with an active placement less than
// min_free_disk_bytes, by its latest report. Runs the estimates on shards unless their bounds fit.
Task<Status> CheckMigrationSpace(SchemaService& service, ShardRunner& runner,
                                 std::span<const sql::ddl::SizeEstimate> estimates,
                                 ShardScope scope = ShardScope::kAll);

}  // namespace kintsugi::coordinator
