#pragma once

#include <string>

#include "catalog/catalog.h"
#include "coordinator/execution/session_state.h"
#include "io/task.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Writes the entries of global indexes for a statement's changed rows, in its transaction, and
// removes their records from `*captured_rows`. See rpc::CapturedTable. `precedes_commit` says that
// only the commit follows.
Task<Status> MaintainGlobalIndexes(SessionState& session, const sql::Plan& plan,
                                   bool precedes_commit, std::string* captured_rows);

}  // namespace kintsugi::coordinator
