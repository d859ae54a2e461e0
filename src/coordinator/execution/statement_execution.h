#pragma once

#include <cstdint>
#include <optional>

#include "catalog/catalog.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/outage_tracker.h"
#include "coordinator/execution/shard_call.h"
#include "io/event_loop.h"

namespace kintsugi::coordinator {

// The state of a running statement or commit, through all its plans and retries. A session reuses
// one object, so that a single-shard statement allocates no message buffer.
class StatementExecution {
 public:
  // `on_cancelled` ends the waits that do not observe cancellation().
  StatementExecution(LoopContext& context, Function<void(Status)> on_cancelled);
  ~StatementExecution();

  // Requires !is_running(). The statement is cancelled after `timeout_ms`, unless that is zero.
  void Begin(int64_t timeout_ms);
  void End();
  bool is_running() const { return is_running_; }

  // Has no effect between statements. The first `reason` wins.
  void Cancel(Status reason);
  Cancellation& cancellation() { return cancellation_; }

  // Since the Unix epoch.
  int64_t start_time_us() const { return start_time_us_; }
  int64_t GetElapsedUs() const { return loop_.GetMonotonicTimeUs() - monotonic_start_time_us_; }

  // Each call with `is_waiting` starts a new wait.
  void SetWaitingForClient(bool is_waiting);
  // How long the statement has been waiting for its client, or nullopt if none is running.
  std::optional<int64_t> GetIdleUs() const;

  // Runs a metadata commit. Once the statement is cancelled, that has kCancellationGraceUs to end,
  // and is then destroyed with 08007.
  Task<Status> RunMetadataCommit(Task<Status> commit);

  // A published catalog under which the admitted plan is valid.
  const catalog::CatalogPtr& published_catalog() const { return published_catalog_; }
  void set_published_catalog(const catalog::CatalogPtr& catalog) {
    // The comparison avoids a reference count that all loops share.
    if (published_catalog_ != catalog) published_catalog_ = catalog;
  }

  // For single-shard steps. End() abandons it.
  ShardCall& call() { return call_; }

 private:
  EventLoop& loop_;
  Function<void(Status)> on_cancelled_;
  bool is_running_ = false;
  int64_t start_time_us_ = 0;
  int64_t monotonic_start_time_us_ = 0;
  std::optional<int64_t> client_wait_start_us_;
  Timer timeout_timer_;
  Cancellation cancellation_;
  catalog::CatalogPtr published_catalog_;
  ShardCall call_;
  OutageTracker& outages_;
};

}  // namespace kintsugi::coordinator
