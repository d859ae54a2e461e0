#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/table_locks.h"
#include "io/task.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// The sequences from which a session's transaction draws. They count like tables in TableLocks.
//
// A setval after ALTER SEQUENCE commits only if it repeats no value that the transaction could not
// see. The commit tells that from the published counter, which a draw from a reserved block does
// not move, nor a row that is committed late. So ALTER SEQUENCE first rules both out.
class SequenceLocks {
 public:
  explicit SequenceLocks(LoopContext& context) : context_(context) {}
  SequenceLocks(const SequenceLocks&) = delete;
  SequenceLocks& operator=(const SequenceLocks&) = delete;
  ~SequenceLocks() { Release(); }

  // Never waits.
  void Acquire(const sql::Plan& plan);
  void Release() { context_.table_locks().Release(holder_, 0); }

  // Waits until the local metadata has the draws that other coordinators have finished.
  Task<Status> SyncCounters(Cancellation& cancellation);

  // For the published sequences `ids`, makes all coordinators drop their
  // blocks and waits for the other transactions that have drawn. Returns false if that takes long.
  Task<Result<bool>> DrainAlteredSequences(std::vector<catalog::ObjectId> ids,
                                           Cancellation& cancellation);

 private:
  LoopContext& context_;
  TableLocks::Holder holder_;
};

}  // namespace kintsugi::coordinator
