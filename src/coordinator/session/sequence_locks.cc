#include "coordinator/session/sequence_locks.h"

#include <utility>
#include <vector>

#include "coordinator/execution/metadata_barrier.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// The other transaction may be waiting for this one.
constexpr int64_t kDrainTimeoutUs = 3 * kMicrosecondsPerSecond;

Task<> DrainSequences(metadata::Client& metadata, std::vector<catalog::ObjectId> ids,
                      bool& is_drained) {
  Task<Result<metadata::LockHandle>> drain =
      metadata.AcquireLocks(metadata::LOCK_DRAIN, std::move(ids), kDrainTimeoutUs);
  const Result<metadata::LockHandle> handle = co_await drain;
  is_drained = handle.ok();
}

}  // namespace

void SequenceLocks::Acquire(const sql::Plan& plan) {
  for (const sql::Step& step : plan.steps) {
    if (step.route != sql::Route::kNextSequenceValue) continue;
    const sql::TableAccess access{.table_id = step.sequence_id};
    // Nothing takes an exclusive lock on a sequence.
    std::ignore = context_.table_locks().TryAcquire({&access, 1}, holder_, /*own_job_id=*/0,
                                                    /*uses_snapshot=*/false);
  }
}

Task<Status> SequenceLocks::SyncCounters(Cancellation& cancellation) {
  if (context_.snapshot()->catalog->data().sequences().empty()) co_return Status();
  co_return co_await PassBarrier(context_.metadata(), &cancellation);
}

Task<Result<bool>> SequenceLocks::DrainAlteredSequences(std::vector<catalog::ObjectId> ids,
                                                        Cancellation& cancellation) {
  if (ids.empty()) co_return true;
  // The transaction sees its own rows, so it does not wait for itself.
  std::vector<sql::TableAccess> own_accesses;
  for (const TableLocks::HeldTable held : holder_)
    own_accesses.push_back({.table_id = held.table_id});
  Release();
  bool is_drained = false;
  const Promise<> finished(context_.loop());
  TaskScope scope;
  scope.Spawn(
      ForwardResult(DrainSequences(context_.metadata(), std::move(ids), is_drained), finished));
  const Status wait_status = co_await WaitForSignal(finished, &cancellation);
  std::ignore = context_.table_locks().TryAcquire(own_accesses, holder_, /*own_job_id=*/0,
                                                  /*uses_snapshot=*/false);
  CO_RETURN_IF_ERROR(wait_status);
  co_return is_drained;
}

}  // namespace kintsugi::coordinator
