#pragma once

#include <memory>

#include "common/ids.h"
#include "common/status.h"
#include "coordinator/execution/session_state.h"
#include "rpc/data.pb.h"

namespace kintsugi::coordinator {

// Lasts while a session awaits a commit. Unless that gets a definite outcome, it keeps the
// session's advisory locks until the commit can no longer take effect unseen. Otherwise their next
// holder could read the old rows, and overwrite it.
class AdvisoryLockGuard {
 public:
  // For a WRITE that commits by itself on `shard_id`, or for the `transaction` that it decides.
  AdvisoryLockGuard(SessionState& session, ShardId shard_id,
                    const rpc::TransactionId* transaction = nullptr);
  // For the commit of a schema transaction.
  explicit AdvisoryLockGuard(SessionState& session) : AdvisoryLockGuard(session, 0) {}
  AdvisoryLockGuard(const AdvisoryLockGuard&) = delete;
  ~AdvisoryLockGuard();

  void RecordOutcome(const Status& status);

 private:
  LoopContext& context_;
  std::shared_ptr<void> locks_;  // Null if there are none, or the outcome is known.
  ShardId shard_id_;
  std::unique_ptr<rpc::TransactionId> transaction_;
};

}  // namespace kintsugi::coordinator
