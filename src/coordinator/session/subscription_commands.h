#pragma once

#include "coordinator/session/session_context.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// CREATE, ALTER and DROP SUBSCRIPTION.
Task<Result<CommandTag>> ExecuteSubscriptionCommand(SessionContext& session,
                                                    const sql::ParsedStatement& statement);

}  // namespace kintsugi::coordinator
