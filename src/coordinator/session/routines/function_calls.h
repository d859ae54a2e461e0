#pragma once

#include <span>
#include <vector>

#include "coordinator/session/routines/frame.h"

// Calls of users' functions. Each needs a running statement, and its arguments outlive the task.
namespace kintsugi::coordinator {

// `arguments` are the input parameters, or the variables of a trigger function.
Task<Result<RowBatch>> RunFunction(SessionContext& session, const catalog::Function& function,
                                   std::vector<Datum> arguments,
                                   std::span<const sql::ResultColumn> result_columns);

// StatementHost::CallRoutine for a sql::UserRoutine.
Task<Result<RowBatch>> CallUserRoutine(SessionContext& session, uint32_t routine_id,
                                       std::span<const types::ValueView> arguments);

// DO, which is a statement of its own.
Task<Result<CommandTag>> ExecuteDo(SessionContext& session, const pg_query::DoStmt& statement);

}  // namespace kintsugi::coordinator
