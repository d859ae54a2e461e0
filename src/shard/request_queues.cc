#include "shard/request_queues.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"

namespace kintsugi::shard {
namespace {

// Each wait repeats the statement, so one that needs more pages from the disk counts as long.
const ShrinkableLimit<int> kMaxPageWaitCount("leader.max_page_wait_count", 24, 2);

}  // namespace

size_t RequestQueues::GetRequestCount() const {
  return reads_.size() + writes_.size() + blocked_.size() + (running_ ? 1 : 0) +
         (batch_ ? batch_->items().size() : 0);
}

void RequestQueues::VisitWaitingRequests(
    absl::FunctionRef<void(const RequestPointer&)> visit) const {
  std::ranges::for_each(reads_, visit);
  std::ranges::for_each(writes_, visit);
  std::ranges::for_each(blocked_, visit);
}

void RequestQueues::EraseWaitingRequests(
    absl::FunctionRef<bool(const RequestPointer&)> should_erase) {
  std::erase_if(reads_, should_erase);
  std::erase_if(writes_, should_erase);
  std::erase_if(blocked_, should_erase);
}

void RequestQueues::WakeBlockedRequests() {
  needs_wake_ = false;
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
