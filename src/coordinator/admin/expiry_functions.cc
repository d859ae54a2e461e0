// The functions that pause and resume the expiry of rows.
#include "coordinator/admin/support.h"
#include "coordinator/execution/expiry_lock.h"

namespace kintsugi::coordinator::admin {
namespace {

namespace oid = types::oid;

template <bool IsPaused>
Task<Result<RowBatch>> SetExpiryPaused(AdminCall call) {
  metadata::Command command;
  command.set_is_expiry_paused(IsPaused);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
  if (IsPaused) {
    const int64_t timeout_us =
        call.context.config().request_timeout_ms * kMicrosecondsPerMillisecond;
    const std::vector<TableId> table_ids{kExpiryLockId};
    const Result<metadata::LockHandle> lock = co_await call.context.metadata().AcquireLocks(
        metadata::LOCK_EXCLUSIVE, table_ids, timeout_us);
    CO_RETURN_IF_ERROR(lock.status());
  }
  co_return MakeVoidResult();
}

Task<Result<RowBatch>> IsExpiryPaused(AdminCall call) {
  RowBatch batch;
  AppendRow({types::ValueView::Integer(call.context.snapshot()->is_expiry_paused ? 1 : 0)}, batch);
  co_return batch;
}

}  // namespace

void AddExpiryFunctions(std::vector<AdminFunction>& functions) {
  functions.push_back(DeclareFunction("pause_expiry", {}, oid::kVoid, SetExpiryPaused<true>));
  functions.push_back(DeclareFunction("resume_expiry", {}, oid::kVoid, SetExpiryPaused<false>));
  functions.push_back(DeclareFunction("is_expiry_paused", {}, oid::kBool, IsExpiryPaused));
}

}  // namespace kintsugi::coordinator::admin
