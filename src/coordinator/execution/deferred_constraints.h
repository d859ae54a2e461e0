#pragma once

#include <memory>
#include <span>
#include <vector>

#include "coordinator/execution/session_state.h"

// An empty `constraint_ids` means all deferrable constraints.
namespace kintsugi::coordinator {

// Returns `modes`, which may be null, after SET CONSTRAINTS.
std::shared_ptr<const rpc::TransactionState> ChangeConstraintModes(
    const rpc::TransactionState* modes, std::span<const catalog::ObjectId> constraint_ids,
    bool is_deferred);

// Fails with 23503 if a violation that the transaction has deferred remains. Its locks keep the
// result valid until it commits.
Task<Status> CheckDeferredConstraints(SessionState& session,
                                      std::vector<catalog::ObjectId> constraint_ids);

// Makes `write`, which is `step`, defer the keys of sql::Step::postponed_constraint_ids.
void DeferPostponedKeys(const sql::Step& step, const catalog::Catalog& catalog,
                        rpc::Statement& write);
// Follows the last step. Fails with 23503 if a violation of such a key remains, unless the
// transaction defers the key.
Task<Status> CheckPostponedKeys(SessionState& session, const sql::Plan& plan);

// Fails with 23503 if a violation remains that a batch of the current statement has reported.
Task<Status> CheckStatementBatches(SessionState& session);

}  // namespace kintsugi::coordinator
