#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <vector>

#include "shard/connection_scheduler.h"
#include "shard/request.h"
#include "shard/statement_batch.h"

namespace kintsugi::shard {

// The requests of a leader that are queued, blocked, or running on its SQLite connection.
class RequestQueues {
 public:
  using Queue = std::deque<RequestPointer>;

  RequestQueues(Host& host, ShardStore& store, ConnectionScheduler& scheduler)
      : host_(host), store_(store), scheduler_(scheduler) {}

  // Reads outside transactions, GET_DECISION and GET_UNRESOLVED.
  Queue& reads() { return reads_; }
  // All other requests.
  Queue& writes() { return writes_; }
  Queue& GetQueue(const PendingRequest& request) {
    const bool is_read = request.IsPlainRead() || request.request.has_get_decision() ||
                         request.request.has_get_unresolved();
    return is_read ? reads_ : writes_;
  }
  size_t GetRequestCount() const;
  // These cover the queued and the blocked requests.
  void VisitWaitingRequests(absl::FunctionRef<void(const RequestPointer&)> visit) const;
  void EraseWaitingRequests(absl::FunctionRef<bool(const RequestPointer&)> should_erase);

  const std::vector<RequestPointer>& blocked() const { return blocked_; }
  void Block(RequestPointer request) { blocked_.push_back(std::move(request)); }
  // Notes that a blocked request may be able to run.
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
  Host& host_;
  ShardStore& store_;
  ConnectionScheduler& scheduler_;
  Queue reads_;
  Queue writes_;
  std::vector<RequestPointer> blocked_;
  RequestPointer running_;
  std::shared_ptr<StatementBatch> batch_;
  bool needs_wake_ = false;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
