#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// Runs any statement. Requires session.PrepareForStatement() and that `statement` is current for
// `session.catalog`. After kCatalogChanged the caller recompiles the statement and calls again.
Task<Result<CommandTag>> RunStatement(SessionContext& session, const CompiledStatement& statement,
                                      std::span<const types::Value> parameters,
                                      ResultWriter& writer);

CommandTag MakePlanTag(sql::Command command, uint64_t row_count);

// Checks privileges and READ ONLY for a statement that has a plan.
Status AuthorizePlan(SessionContext& session, const CompiledStatement& statement);
// Waits while a unique index to which the statement adds entries has the former rules of a time
// zone, and then fails with kCatalogChanged, or after lock_timeout with 40001. See
// sql/index_zones.h.
Task<Status> WaitForIndexRebuild(SessionContext& session, const CompiledStatement& statement);

// Fails with 42P02 if a statement that gets no parameters refers to some.
Status CheckNoParameters(const CompiledStatement& statement);

// Appends the statement's RowDescription, or NoData.
Status DescribeResult(SessionContext& session, const CompiledStatement& statement,
                      pgwire::FormatCodes formats);

// Runs a statement that edits the catalog.
Task<Result<CommandTag>> RunDdl(SessionContext& session, const sql::ParsedStatement& statement);

// Must follow a RunStatement() that has succeeded and left rows queued in `writer`.
Task<Status> SendQueuedRows(SessionContext& session, ResultWriter& writer);

}  // namespace kintsugi::coordinator
