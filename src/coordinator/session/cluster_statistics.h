#pragma once

#include "coordinator/session/session_context.h"
#include "coordinator/system/system_context.h"

// Sums the counters of all coordinators. Each function warns of a coordinator that does not answer.
namespace kintsugi::coordinator {

// The rows of pg_stat_statements.
Task<Result<RowBatch>> ReadStatementStatistics(SessionContext& session);
// The rows of kintsugi.shard_statistics.
Task<Result<RowBatch>> ReadShardStatistics(SessionContext& session);
// The rows of pg_stat_user_tables.
Task<Result<RowBatch>> ReadTableStatistics(SessionContext& session, SystemContext context);
// pg_stat_statements_reset() and pg_stat_reset().
Task<Status> ResetStatistics(SessionContext& session, bool of_statements);

}  // namespace kintsugi::coordinator
