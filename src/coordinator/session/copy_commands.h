#pragma once

#include "coordinator/session/session_context.h"
#include "sql/parser.h"

namespace kintsugi::coordinator {

// COPY FROM STDIN and COPY TO STDOUT. After an error the client may still send the rest of its
// data, which the session ignores.
Task<Result<CommandTag>> ExecuteCopy(SessionContext& session, const sql::ParsedStatement& parsed);

}  // namespace kintsugi::coordinator
