#include "shard/request_queues.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::shard {
namespace {

// Each wait repeats the statement, so one that needs more pages from the disk counts as long.
const ShrinkableLimit<int> kMaxPageWaitCount("leader.max_page_wait_count", 24, 2);

}  // namespace

RequestQueues::Queue& RequestQueues::GetQueue(const PendingRequest& request) {
  const rpc::Request& message = request.request;
  if (request.IsPlainRead() || message.has_get_decision() || message.has_get_unresolved())
    return reads_;
  if (message.has_abort()) {
    // It must not pass the WRITE that begins its transaction.
    const std::shared_ptr<Transaction> transaction = transactions_.Find(message.transaction());
    const bool has_writes =
        transaction && (transaction->is_prepared || !transaction->write_ends.empty());
    return has_writes ? releases_ : writes_;
  }
  // ROLLBACK_TO is also the first step of two-phase commit.
  const bool is_release = message.has_commit() || message.has_prepare() ||
                          message.has_commit_prepared() || message.has_rollback_to();
  return is_release ? releases_ : writes_;
}

void RequestQueues::AddRequest(RequestPointer request) {
  request->queue_number = transactions_.DrawEventNumber();
  Queue& queue = GetQueue(*request);
  queue.push_back(std::move(request));
}

RequestQueues::Queue& RequestQueues::SelectWriteQueue() {
  if (!releases_.empty() && (writes_.empty() || stalled_write_.expired())) return releases_;
  const uint64_t max_number = writes_.empty() ? UINT64_MAX : writes_.front()->queue_number;
  if (RequestPointer waiter = lock_waiters_.TakeNextWaiter(max_number))
    writes_.push_front(std::move(waiter));
  return writes_;
}

void RequestQueues::NoteStep(const RequestPointer& request, Step step) {
  if (step != Step::kStalled) {
    if (!stalled_write_.expired() && stalled_write_.lock() == request) stalled_write_.reset();
  } else if (!writes_.empty() && writes_.front() == request) {
    stalled_write_ = request;
  }
}

size_t RequestQueues::GetRequestCount() const {
  return reads_.size() + GetWaitingWriteCount() + (running_ ? 1 : 0) +
         (batch_ ? batch_->items().size() : 0);
}

size_t RequestQueues::GetWaitingWriteCount() const {
  return releases_.size() + writes_.size() + blocked_.size() + lock_waiters_.size();
}

void RequestQueues::VisitWaitingRequests(
    absl::FunctionRef<void(const RequestPointer&)> visit) const {
  std::ranges::for_each(reads_, visit);
  std::ranges::for_each(releases_, visit);
  std::ranges::for_each(writes_, visit);
  std::ranges::for_each(blocked_, visit);
}

void RequestQueues::EraseWaitingRequests(
    absl::FunctionRef<bool(const RequestPointer&)> should_erase) {
  std::erase_if(reads_, should_erase);
  std::erase_if(releases_, should_erase);
  std::erase_if(writes_, should_erase);
  std::erase_if(blocked_, should_erase);
}

void RequestQueues::WakeLockWaiters(int64_t time_us) {
  for (RequestPointer& waiter : lock_waiters_.TakeWaitersByDeadline(time_us)) {
    blocked_.push_back(std::move(waiter));
    needs_wake_ = true;
  }
}

void RequestQueues::WakeLockWaiter(ConnectionId connection_id, uint64_t sequence) {
  if (RequestPointer waiter = lock_waiters_.TakeWaiter(connection_id, sequence)) {
    blocked_.push_back(std::move(waiter));
    needs_wake_ = true;
  }
}

void RequestQueues::Block(RequestPointer request) {
  if (request->lock_wait) {
    lock_waiters_.AddWaiter(std::move(request), host_.loop().GetMonotonicTimeUs());
  } else {
    blocked_.push_back(std::move(request));
  }
}

void RequestQueues::WakeBlockedRequests() {
  needs_wake_ = false;
  std::ranges::sort(blocked_, {}, &PendingRequest::queue_number);
  for (auto request = blocked_.rbegin(); request != blocked_.rend(); ++request) {
    Queue& queue = GetQueue(**request);
    queue.push_front(std::move(*request));
  }
  blocked_.clear();
}

Step RequestQueues::WaitForPage(const RequestPointer& request,
                                const storage::ExecuteResult& result) {
  KINTSUGI_PROBE("leader.page_wait");
  scheduler_.HandleFailure(result);
  request->is_waiting_for_page = true;
  auto wake = lifetime_.Guard([this, request] {
    request->is_waiting_for_page = false;
    needs_wake_ = true;
    host_.SchedulePoll(store_.shard_id());
  });
  request->is_long = ++request->page_wait_count == kMaxPageWaitCount;
  store_.PrefetchPage(result.missing_page_number, std::move(wake));
  return Step::kBlocked;
}

Step RequestQueues::AddToBatch(const RequestPointer& request,
                               const storage::ExecuteOptions& options) {
  batch_->items().push_back({request, options});
  return Step::kDone;
}

std::vector<RequestPointer> RequestQueues::ListRunningRequests() const {
  std::vector<RequestPointer> requests;
  if (running_) requests.push_back(running_);
  if (!batch_) return requests;
  for (const StatementBatch::Item& item : batch_->items()) requests.push_back(item.request);
  return requests;
}

}  // namespace kintsugi::shard
