#include "coordinator/session/sequence_locks.h"

#include <utility>
#include <vector>

#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// The other transaction may be waiting for this one.
constexpr int64_t kDrainTimeoutUs = 3 * kMicrosecondsPerSecond;

Task<> DrainSequences(metadata::Client& metadata, std::vector<catalog::ObjectId> ids,
                      Status& status) {
  Task<Result<metadata::LockHandle>> drain =
      metadata.AcquireLocks(metadata::LOCK_DRAIN, ids, kDrainTimeoutUs);
  if (const Result<metadata::LockHandle> handle = co_await drain; handle.ok()) co_return;
  for (const catalog::ObjectId id : ids) {
    const Result<metadata::SequenceBlock> block = co_await metadata.ReserveSequenceValues(id, 1);
    if (block.ok()) continue;
    status = MakeError(sqlstate::kSerializationFailure,
                       "could not serialize the change of a sequence that is in use: {}",
                       block.status().error().message);
    break;
  }
}

Task<> PassBarrier(metadata::Client& metadata, Status& status) {
  const Result<metadata::CommandResult> result = co_await metadata.ProposeBarrier();
  status = ConvertStageError(result.status());
}

}  // namespace

void SequenceLocks::Acquire(const sql::Plan& plan) {
  for (const sql::Step& step : plan.steps) {
    if (step.route != sql::Route::kNextSequenceValue) continue;
    const sql::TableAccess access{.table_id = step.sequence_id};
    // Nothing takes an exclusive lock on a sequence.
    std::ignore = context_.table_locks().TryAcquire({&access, 1}, holder_, /*own_operation_id=*/0,
                                                    /*uses_snapshot=*/false);
  }
}

Task<Status> SequenceLocks::SyncCounters(Cancellation& cancellation) {
  if (context_.snapshot()->catalog->data().sequences().empty()) co_return Status();
  Status status;
  const Promise<> finished(context_.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(PassBarrier(context_.metadata(), status), finished));
  CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, &cancellation));
  co_return status;
}

Task<Status> SequenceLocks::DrainAlteredSequences(std::vector<catalog::ObjectId> ids,
                                                  Cancellation& cancellation) {
  if (ids.empty()) co_return Status();
  // The transaction sees its own rows, so it does not wait for itself.
  std::vector<sql::TableAccess> own_accesses;
  for (const TableLocks::HeldTable held : holder_)
    own_accesses.push_back({.table_id = held.table_id});
  Release();
  Status status;
  const Promise<> finished(context_.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(DrainSequences(context_.metadata(), std::move(ids), status), finished));
  const Status wait_status = co_await WaitForSignal(finished, &cancellation);
  std::ignore = context_.table_locks().TryAcquire(own_accesses, holder_, /*own_operation_id=*/0,
                                                  /*uses_snapshot=*/false);
  co_return wait_status.ok() ? status : wait_status;
}

}  // namespace kintsugi::coordinator
