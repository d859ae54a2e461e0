#include "coordinator/execution/statement_execution.h"

#include <utility>

#include "coordinator/execution/shard_client.h"
#include "io/future.h"

namespace kintsugi::coordinator {

StatementExecution::StatementExecution(LoopContext& context, Function<void(Status)> on_cancelled)
    : loop_(context.loop()),
      on_cancelled_(std::move(on_cancelled)),
      timeout_timer_(loop_),
      call_(context.shard_client()),
      outages_(context.shard_client().outages()) {
  outages_.AdjustSessionCount(1);
}

StatementExecution::~StatementExecution() { outages_.AdjustSessionCount(-1); }

void StatementExecution::Begin(int64_t timeout_ms) {
  KINTSUGI_CHECK(!is_running_);
  is_running_ = true;
  cancellation_.Reset();
  start_time_us_ = loop_.GetWallTimeUs();
  monotonic_start_time_us_ = loop_.GetMonotonicTimeUs();
  client_wait_start_us_.reset();
  if (timeout_ms <= 0) return;
  timeout_timer_.Start(timeout_ms * kMicrosecondsPerMillisecond, [this] {
    Cancel(MakeError(sqlstate::kQueryCanceled, "canceling statement due to statement timeout"));
  });
}

void StatementExecution::End() {
  is_running_ = false;
  timeout_timer_.Cancel();
  call_.Abandon();
}

void StatementExecution::SetWaitingForClient(bool is_waiting) {
  client_wait_start_us_.reset();
  if (is_waiting) client_wait_start_us_ = loop_.GetMonotonicTimeUs();
}

std::optional<int64_t> StatementExecution::GetIdleUs() const {
  if (!is_running_) return std::nullopt;
  return client_wait_start_us_ ? loop_.GetMonotonicTimeUs() - *client_wait_start_us_ : 0;
}

Task<Status> StatementExecution::RunMetadataCommit(Task<Status> commit) {
  const Promise<Status> result(loop_);
  const Promise<> interrupted(loop_);  // Also set by the cancellation.
  TaskScope scope;
  scope.Spawn(ForwardResult(ForwardResult(std::move(commit), result), interrupted));
  const Status reason = co_await WaitForSignal(interrupted, &cancellation_);
  const Future<Status> future = result.GetFuture();
  if (result.is_set()) co_return co_await future;
  // The margin lets the commit on shards report its own outcome first.
  const std::optional<Status> status =
      co_await future.WaitFor(kCancellationGraceUs + 100 * kMicrosecondsPerMillisecond);
  if (status.has_value()) co_return *status;
  co_return Error{.sqlstate = std::string(sqlstate::kOutcomeUnknown),
                  .message = "the outcome of the commit is unknown",
                  .detail = reason.error().message};
}

void StatementExecution::Cancel(Status reason) {
  if (!is_running_ || cancellation_.is_cancelled()) return;
  cancellation_.Cancel(reason);
  on_cancelled_(std::move(reason));
}

}  // namespace kintsugi::coordinator
