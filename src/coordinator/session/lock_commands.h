#pragma once

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

Task<Result<CommandTag>> ExecuteLock(SessionContext& session,
                                     const sql::ParsedStatement& statement);

}  // namespace kintsugi::coordinator
