#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// LOCK TABLE ... IN ACCESS SHARE MODE under REPEATABLE READ. Other forms fail with 0A000.
Task<Result<CommandTag>> ExecuteLock(SessionContext& session, const sql::ParsedStatement& statement,
                                     ResultWriter& writer);

}  // namespace kintsugi::coordinator
