#include "coordinator/execution/advisory_lock_guard.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

constexpr int64_t kRetryDelayUs = 100 * kMicrosecondsPerMillisecond;

// A leader runs RESOLVE after the commits and the cancelled writes that it has received from this
// loop, and answers once those are durable. Reads of other shards then ask it for the decision.
Task<> AwaitShardOutcome(LoopContext& context, rpc::Request request,
                         [[maybe_unused]] std::shared_ptr<void> locks) {
  const metadata::SessionId session_id = context.metadata().session_id();
  while (session_id != 0 && context.metadata().session_id() == session_id &&
         context.snapshot()->FindShard(request.shard_id()) != nullptr) {
    const Result<rpc::Response> response = co_await CallShard(context, request);
    // Any other error says that no worker has kept the request.
    if (!response.status().HasCode(sqlstate::kSerializationFailure)) break;
    co_await Sleep(context.loop(), kRetryDelayUs);
  }
}

// The locks' release follows the commit's commands in the Raft log. But a commit that has been
// decided on shards may be published later, by its resolver.
Task<> AwaitPublication(LoopContext& context, [[maybe_unused]] std::shared_ptr<void> locks) {
  const catalog::CatalogPtr catalog = context.snapshot()->catalog;
  for (const catalog::SchemaJob& job : catalog->data().schema_jobs()) {
    if (!job.has_commit() && job.cascading_constraint_ids().empty()) continue;
    while (catalog::FindJob(context.snapshot()->catalog->data(), job.id()) != nullptr) {
      co_await context.metadata().WaitForChange(kMicrosecondsPerSecond);
    }
  }
}

}  // namespace

AdvisoryLockGuard::AdvisoryLockGuard(SessionState& session, ShardId shard_id,
                                     const rpc::TransactionId* transaction)
    : context_(session.context), locks_(session.host.ShareAdvisoryLocks()), shard_id_(shard_id) {
  if (locks_ != nullptr && transaction != nullptr) {
    transaction_ = std::make_unique<rpc::TransactionId>(*transaction);
  }
}

AdvisoryLockGuard::~AdvisoryLockGuard() {
  if (locks_ == nullptr) return;
  KINTSUGI_PROBE("coordinator.advisory_locks_outlast_commit");
  if (shard_id_ == 0) {
    context_.background_tasks().Spawn(AwaitPublication(context_, std::move(locks_)));
    return;
  }
  rpc::Request request;
  request.mutable_resolve();
  request.set_shard_id(shard_id_);
  if (transaction_ != nullptr) *request.mutable_transaction() = *transaction_;
  context_.background_tasks().Spawn(
      AwaitShardOutcome(context_, std::move(request), std::move(locks_)));
}

void AdvisoryLockGuard::RecordOutcome(const Status& status) {
  if (!status.HasCode(sqlstate::kOutcomeUnknown)) locks_ = nullptr;
}

}  // namespace kintsugi::coordinator
