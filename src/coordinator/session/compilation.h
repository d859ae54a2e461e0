#pragma once

#include <string_view>
#include <vector>

#include "coordinator/session/session_context.h"

// Parses and compiles a session's statements: on the event loop within a budget, and else in the
// background, where a cancel request or statement_timeout stops the work.
namespace kintsugi::coordinator {

// Drivers recognize this error, and prepare the statement again.
inline constexpr std::string_view kResultTypeChangedMessage =
    "cached plan must not change result type";

// Returns one statement without a tree for an empty query.
Task<Result<std::vector<sql::ParsedStatement>>> ParseStatements(SessionContext& session,
                                                                std::string_view query);

// Compiles `parsed` for the session, unless a failed transaction block forbids it.
Task<Result<CompiledStatementPtr>> CompileForSession(SessionContext& session,
                                                     sql::ParsedStatement parsed,
                                                     bool is_whole_query,
                                                     std::vector<types::Oid> parameter_types);

// Compiles a statement that is not shared with other sessions. As in PostgreSQL, its literals keep
// the values that they have at the current time and in the current time zone.
Task<Result<PreparedStatement>> PrepareInSessionContext(SessionContext& session,
                                                        sql::ParsedStatement parsed,
                                                        std::vector<types::Oid> parameter_types);

// Recompiles `statement` if `session.catalog` has changed.
Task<Status> Revalidate(SessionContext& session, PreparedStatement& statement);

}  // namespace kintsugi::coordinator
