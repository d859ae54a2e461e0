#pragma once

#include <span>

#include "common/status.h"
#include "coordinator/execution/session_state.h"
#include "io/task.h"
#include "sql/plan.h"

// Finds the announced reference writes that a statement could see, also through its foreign key
// checks, and waits for them. See ReferenceVisibility.
namespace kintsugi::coordinator {

inline bool HasAnnouncedWrites(const SessionState& session) {
  return !session.context.snapshot()->announcements.empty();
}

// For a statement that uses `tables` in `steps`. Call it after the statement's admission.
Task<Status> WaitForAnnouncedWrites(SessionState& session, std::span<const sql::TableAccess> tables,
                                    std::span<const sql::Step> steps);
// For work that may read any table, such as a transaction's validation.
Task<Status> WaitForAllAnnouncedWrites(SessionState& session);

// A cascade's new keys are on shards before workers have their reference rows. So this turns the
// running statement's 23503 into 40001 if the key may have been missing only for that reason.
Status ConvertMissingKeyError(const SessionState& session, Status status);

}  // namespace kintsugi::coordinator
