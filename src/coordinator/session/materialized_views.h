#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// A materialized view is a plain table. Both statements fill it with an INSERT, in one transaction
// with any change of its definition.
Task<Result<CommandTag>> ExecuteCreateMaterializedView(SessionContext& session,
                                                       const sql::ParsedStatement& parsed,
                                                       ResultWriter& writer);
Task<Result<CommandTag>> ExecuteRefresh(SessionContext& session, const sql::ParsedStatement& parsed,
                                        ResultWriter& writer);

}  // namespace kintsugi::coordinator
