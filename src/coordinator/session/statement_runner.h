#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "coordinator/session/result_writer.h"
#include "coordinator/session/session_context.h"

namespace kintsugi::coordinator {

// Drivers recognize this error, and prepare the statement again.
inline constexpr std::string_view kResultTypeChangedMessage =
    "cached plan must not change result type";

// Runs any statement. Requires session.PrepareForStatement() and that `statement` is current for
// `session.catalog`. After kCatalogChanged the caller recompiles the statement and calls again.
Task<Result<CommandTag>> RunStatement(SessionContext& session, const CompiledStatement& statement,
                                      std::span<const types::Value> parameters,
                                      ResultWriter& writer);

CommandTag MakePlanTag(sql::Command command, uint64_t row_count);

// Checks privileges and READ ONLY for a statement that has a plan.
Status AuthorizePlan(SessionContext& session, const CompiledStatement& statement);

// Recompiles `statement` if `session.catalog` has changed.
Status Revalidate(SessionContext& session, PreparedStatement& statement);

// Compiles `parsed` for the session, unless a failed transaction block forbids it.
Result<CompiledStatementPtr> CompileForSession(SessionContext& session,
                                               const sql::ParsedStatement& parsed,
                                               bool is_whole_query,
                                               std::span<const types::Oid> parameter_types);

// Fails with 42P02 if a statement that gets no parameters refers to some.
Status CheckNoParameters(const CompiledStatement& statement);

// Appends the statement's RowDescription, or NoData.
Status DescribeResult(SessionContext& session, const CompiledStatement& statement,
                      pgwire::FormatCodes formats);

// Compiles a statement that is not shared with other sessions. As in PostgreSQL, its literals keep
// the values that they have at the current time and in the current time zone.
Result<PreparedStatement> PrepareInSessionContext(SessionContext& session,
                                                  const sql::ParsedStatement& parsed,
                                                  std::span<const types::Oid> parameter_types);

}  // namespace kintsugi::coordinator
