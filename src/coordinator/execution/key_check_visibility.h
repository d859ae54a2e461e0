#pragma once

#include <span>

#include "common/status.h"
#include "coordinator/execution/session_state.h"
#include "io/task.h"
#include "sql/plan.h"

// A shard checks foreign keys against its worker's latest reference rows. So the outcome of a write
// may show a reference write, and must wait as a read does. See ReferenceVisibility.
namespace kintsugi::coordinator {

// Whether the finished writes of `tables` may have checked a key that some coordinator lacks.
bool MayHaveCheckedUnconfirmedKeys(const SessionState& session,
                                   std::span<const sql::TableAccess> tables);
// Waits until every coordinator has the keys that those writes may have checked.
Task<Status> ConfirmCheckedKeys(SessionState& session, std::span<const sql::TableAccess> tables);

// A cascade's new keys are on shards before workers have their reference rows. So this turns the
// running statement's 23503 into 40001 if the key may have been missing only for that reason.
Status ConvertMissingKeyError(const SessionState& session, Status status);

}  // namespace kintsugi::coordinator
