#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_state.h"
#include "sql/parser.h"

// PREPARE, EXECUTE and DEALLOCATE. They share their name space with the protocol's Parse.
namespace kintsugi::coordinator {

Result<CommandTag> ExecutePrepare(SessionState& session, const sql::ParsedStatement& parsed);
Task<Result<CommandTag>> ExecutePrepared(SessionState& session, const sql::ParsedStatement& parsed,
                                         ResultWriter& writer);
Result<CommandTag> ExecuteDeallocate(SessionState& session,
                                     const pg_query::DeallocateStmt& statement);

}  // namespace kintsugi::coordinator
