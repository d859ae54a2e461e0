#pragma once

#include "coordinator/session/session_context.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// BEGIN, COMMIT, ROLLBACK and the savepoint commands.
Task<Result<CommandTag>> ExecuteTransactionCommand(SessionContext& session,
                                                   const pg_query::TransactionStmt& statement);

Task<Result<CommandTag>> ExecuteSetConstraints(SessionContext& session,
                                               const pg_query::ConstraintsSetStmt& statement);

}  // namespace kintsugi::coordinator
