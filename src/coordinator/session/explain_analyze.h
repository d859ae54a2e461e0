#pragma once

#include <span>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// Runs the plan of statement.plan().analysis, and sends the measurements instead of its rows.
Task<Result<CommandTag>> ExecuteExplainAnalyze(SessionContext& session,
                                               const CompiledStatement& statement,
                                               std::span<const types::Value> parameters,
                                               ResultWriter& writer);

}  // namespace kintsugi::coordinator
