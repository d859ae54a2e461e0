#pragma once

#include <span>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/parser.h"

// Forward-only cursors. DECLARE runs the whole query into a spool.
namespace kintsugi::coordinator {

Task<Result<CommandTag>> ExecuteDeclareCursor(SessionContext& session,
                                              const CompiledStatement& statement,
                                              std::span<const types::Value> parameters);
// FETCH and MOVE.
Task<Result<CommandTag>> ExecuteFetch(SessionContext& session, const pg_query::FetchStmt& statement,
                                      ResultWriter& writer);
Result<CommandTag> ExecuteCloseCursor(SessionContext& session,
                                      const pg_query::ClosePortalStmt& statement);

}  // namespace kintsugi::coordinator
