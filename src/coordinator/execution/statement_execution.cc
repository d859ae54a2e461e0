#include "coordinator/execution/statement_execution.h"

#include <utility>

namespace kintsugi::coordinator {

StatementExecution::StatementExecution(LoopContext& context, Function<void(Status)> on_cancelled)
    : loop_(context.loop()),
      on_cancelled_(std::move(on_cancelled)),
      timeout_timer_(loop_),
      call_(context.shard_client()) {}

void StatementExecution::Begin(int64_t timeout_ms) {
  KINTSUGI_CHECK(!is_running_);
  is_running_ = true;
  cancellation_.Reset();
  start_time_us_ = loop_.GetWallTimeUs();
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

void StatementExecution::Cancel(Status reason) {
  if (!is_running_ || cancellation_.is_cancelled()) return;
  cancellation_.Cancel(reason);
  on_cancelled_(std::move(reason));
}

}  // namespace kintsugi::coordinator
