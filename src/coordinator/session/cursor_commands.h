#pragma once

#include <span>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/parser.h"

// Forward-only cursors. DECLARE runs the query into a spool, up to its first call of nextval or of
// a routine.
namespace kintsugi::coordinator {

// Runs the query of a cursor or portal, which writes nothing. If `is_lazy`, which requires a
// transaction, it is as in PostgreSQL a fetch that makes the calls and reports an error in the
// data.
Task<Result<std::shared_ptr<PendingRows>>> SpoolQuery(SessionContext& session,
                                                      const CompiledStatement& statement,
                                                      std::span<const types::Value> parameters,
                                                      bool is_lazy);
// Makes `portal` hold `rows`, which `plan` has computed under the current settings.
void SuspendPortal(SessionContext& session, const sql::Plan& plan,
                   std::shared_ptr<PendingRows> rows, Portal& portal);
// Spills `rows` if their spool is full, and charges the session for the rest.
Task<Status> RetainRows(SessionContext& session, PendingRows& rows);
// ResultWriter::SendPendingRows for a suspended portal, as a statement that a cancel request or
// statement_timeout ends.
Task<Result<uint64_t>> FetchRows(SessionContext& session, const Portal& portal,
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
