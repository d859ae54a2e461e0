#pragma once

#include <span>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/parser.h"

// Forward-only cursors. DECLARE runs the whole query into a spool.
namespace kintsugi::coordinator {

// Runs the query of a cursor or portal. As in PostgreSQL, only a fetch then reports an error in the
// data if `defers_errors`, which requires a transaction.
Task<Result<std::shared_ptr<PendingRows>>> SpoolQuery(SessionContext& session,
                                                      const CompiledStatement& statement,
                                                      std::span<const types::Value> parameters,
                                                      bool defers_errors);
// Spills `rows` if their spool is full, and charges the session for the rest.
Task<Status> RetainRows(SessionContext& session, PendingRows& rows);
// ResultWriter::SendPendingRows as a statement, which a cancel request or statement_timeout ends.
Task<Result<uint64_t>> FetchRows(SessionContext& session, std::shared_ptr<PendingRows> rows,
                                 uint64_t max_row_count, bool skips_rows, ResultWriter& writer);

Task<Result<CommandTag>> ExecuteDeclareCursor(SessionContext& session,
                                              const CompiledStatement& statement,
                                              std::span<const types::Value> parameters);
// FETCH and MOVE.
Task<Result<CommandTag>> ExecuteFetch(SessionContext& session, const pg_query::FetchStmt& statement,
                                      ResultWriter& writer);
Result<CommandTag> ExecuteCloseCursor(SessionContext& session,
                                      const pg_query::ClosePortalStmt& statement);

}  // namespace kintsugi::coordinator
