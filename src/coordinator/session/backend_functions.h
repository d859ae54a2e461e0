#pragma once

#include <span>

#include "coordinator/session/session_context.h"

// What SQL can see of, and do to, the sessions of all coordinators, with PostgreSQL's privileges.
namespace kintsugi::coordinator {

inline constexpr std::string_view kWarningCode = "01000";

// Returns the rows of pg_stat_activity. Warns of each coordinator that does not answer.
Task<Result<RowBatch>> ReadActivity(SessionContext& session);
// Appends a row of pg_locks for each session that waits for a row or table lock, and warns
// likewise.
Task<Status> AppendLockWaits(SessionContext& session, RowBatch& locks);

// pg_cancel_backend(pid), or with two arguments pg_terminate_backend(pid, timeout).
Task<Result<types::Value>> SignalBackend(SessionContext& session,
                                         std::span<const types::ValueView> arguments);

}  // namespace kintsugi::coordinator
