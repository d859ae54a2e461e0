#pragma once

#include <span>

#include "coordinator/session/session_context.h"
#include "rpc/sessions.pb.h"
#include "sql/parser.h"

// What SQL can see of, and do to, the sessions of all coordinators, with PostgreSQL's privileges.
namespace kintsugi::coordinator {

inline constexpr std::string_view kWarningCode = "01000";

// Returns the rows of pg_stat_activity. Warns of each coordinator that does not answer.
Task<Result<RowBatch>> ReadActivity(SessionContext& session);
// Appends a row of pg_locks for each session that waits for a row or table lock, and warns
// likewise.
Task<Status> AppendLockWaits(SessionContext& session, RowBatch& locks);

// Returns the merged responses, and warns likewise.
Task<Result<rpc::SessionResponse>> AskAllCoordinators(SessionContext& session,
                                                      rpc::SessionRequest::Action action);
// pg_blocking_pids(pid): the sessions whose row or table locks it waits for.
Task<Result<types::Value>> ListBlockingPids(SessionContext& session, types::ValueView pid);

// pg_cancel_backend(pid), or with two arguments pg_terminate_backend(pid, timeout).
Task<Result<types::Value>> SignalBackend(SessionContext& session,
                                         std::span<const types::ValueView> arguments);

// Precedes DROP DATABASE. Fails with 55006 if other sessions still use the database after a few
// seconds. With the option FORCE it terminates them. It leaves all other errors to the statement.
Task<Status> WaitUntilDatabaseIsUnused(SessionContext& session,
                                       const pg_query::DropdbStmt& statement);

}  // namespace kintsugi::coordinator
