#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "shard/connection_scheduler.h"
#include "shard/lock_wait_queue.h"
#include "shard/request.h"
#include "shard/statement_batch.h"

namespace kintsugi::shard {

// The requests of a leader that are queued, blocked, or running on its SQLite connection.
class RequestQueues {
 public:
  using Queue = std::deque<RequestPointer>;

  RequestQueues(Host& host, ShardStore& store, ConnectionScheduler& scheduler,
                TransactionTable& transactions)
      : host_(host),
        store_(store),
        scheduler_(scheduler),
        transactions_(transactions),
        lock_waiters_(transactions) {}

  // Numbers a new request, and appends it to its queue.
  void AddRequest(RequestPointer request);
  // Reads outside transactions, GET_DECISION and GET_UNRESOLVED.
  Queue& reads() { return reads_; }
  // All other requests, except those that lead to the release of a transaction's locks.
  Queue& writes() { return writes_; }
  // Returns the queue of the next request that needs the log. Commits and aborts come first, and
  // then statements in their order of arrival, including the waiters whose lock is free.
  Queue& SelectWriteQueue();
  // Records the result of an attempt to run `request`.
  void NoteStep(const RequestPointer& request, Step step);
  size_t GetRequestCount() const;
  // Those that are neither reads nor running.
  size_t GetWaitingWriteCount() const;
  // These cover the queued and the blocked requests, but not lock_waiters().
  void VisitWaitingRequests(absl::FunctionRef<void(const RequestPointer&)> visit) const;
  void EraseWaitingRequests(absl::FunctionRef<bool(const RequestPointer&)> should_erase);

  LockWaitQueue& lock_waiters() { return lock_waiters_; }
  // Moves the lock waiters whose deadline is at most `time_us` to blocked(), and requests a wake.
  void WakeLockWaiters(int64_t time_us = INT64_MAX);
  // The same for one request, if it is a lock waiter.
  void WakeLockWaiter(ConnectionId connection_id, uint64_t sequence);

  // The blocked requests without a PendingRequest::lock_wait.
  const std::vector<RequestPointer>& blocked() const { return blocked_; }
  void Block(RequestPointer request);
  // Notes that a request of blocked() may be able to run.
  void RequestWake() { needs_wake_ = true; }
  bool needs_wake() const { return needs_wake_; }
  // Returns the blocked requests to the front of their queues.
  void WakeBlockedRequests();
  // Reads the page that `result` lacked, and then wakes `request`.
  Step WaitForPage(const RequestPointer& request, const storage::ExecuteResult& result);

  // The long request that runs on the connection in the background, or null.
  RequestPointer& running() { return running_; }
  // Collects statements during Leader::Poll(), and runs in the background at any other time.
  std::shared_ptr<StatementBatch>& batch() { return batch_; }
  Step AddToBatch(const RequestPointer& request, const storage::ExecuteOptions& options);
  // Returns running() and the requests of batch().
  std::vector<RequestPointer> ListRunningRequests() const;

 private:
  Queue& GetQueue(const PendingRequest& request);

  Host& host_;
  ShardStore& store_;
  ConnectionScheduler& scheduler_;
  TransactionTable& transactions_;
  Queue reads_;
  Queue releases_;
  Queue writes_;
  // No release passes it, because that could evict the transaction that it is waiting to repeat.
  std::weak_ptr<PendingRequest> stalled_write_;
  LockWaitQueue lock_waiters_;
  std::vector<RequestPointer> blocked_;
  RequestPointer running_;
  std::shared_ptr<StatementBatch> batch_;
  bool needs_wake_ = false;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
