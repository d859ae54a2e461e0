#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"
#include "sql/parser.h"

// PREPARE, EXECUTE and DEALLOCATE. They share their name space with the protocol's Parse.
namespace kintsugi::coordinator {

Task<Result<CommandTag>> ExecutePrepare(SessionContext& session,
                                        const sql::ParsedStatement& parsed);
Task<Result<CommandTag>> ExecutePrepared(SessionContext& session,
                                         const sql::ParsedStatement& parsed, ResultWriter& writer);
Result<CommandTag> ExecuteDeallocate(SessionContext& session,
                                     const pg_query::DeallocateStmt& statement);

}  // namespace kintsugi::coordinator
