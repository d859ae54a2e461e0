#pragma once

#include <span>
#include <string>

#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// sql::user_routine::kBeforeTriggers.
Task<Result<RowBatch>> FireBeforeRow(SessionContext& session,
                                     std::span<const types::ValueView> arguments);
// See StatementHost.
Task<Status> FireStatementTriggers(SessionContext& session, const sql::Plan& plan, bool is_before);
Task<Status> FireAfterRows(SessionContext& session, const sql::Plan& plan,
                           std::string_view captured_rows);

}  // namespace kintsugi::coordinator
