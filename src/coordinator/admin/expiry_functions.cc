// The functions that pause and resume the expiry of rows.
#include "coordinator/admin/support.h"

namespace kintsugi::coordinator::admin {
namespace {

namespace oid = types::oid;

template <bool IsPaused>
Task<Result<RowBatch>> SetExpiryPaused(AdminCall call) {
  metadata::Command command;
  command.set_is_expiry_paused(IsPaused);
  CO_RETURN_IF_ERROR(co_await CommitCommand(call, std::move(command)));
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
