#include "shard/lock_wait_queue.h"

#include <algorithm>

#include "common/shrinkable_limit.h"

namespace kintsugi::shard {
namespace {

// A short queue is checked on each tick, and a longer one at this total rate.
const ShrinkableLimit<int64_t> kWeightPerSecond("lock_wait_queue.weight_per_second", 5000, 50);
// A coordinator keeps an rpc::BlockerReport for 400 ms.
constexpr int64_t kMaxCheckIntervalUs = 250 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxPostponementUs = 2 * kMicrosecondsPerSecond;
// About 3 ms of work.
constexpr int64_t kMaxWeightPerTick = 1000;

TransactionKey GetTransactionKey(const PendingRequest& request) {
  return MakeTransactionKey(request.request.transaction());
}

}  // namespace

LockWaitQueue::LockWaitQueue(TransactionTable& transactions) : transactions_(transactions) {
  transactions_.set_release_handler(
      [this](const Transaction& transaction) { HandleRelease(transaction); });
}

LockWaitQueue::~LockWaitQueue() { transactions_.set_release_handler(nullptr); }

void LockWaitQueue::AddWaiter(RequestPointer request, int64_t now_us) {
  KINTSUGI_CHECK(request->lock_wait.has_value());
  const LockWait wait = *request->lock_wait;
  const Number number = request->queue_number;
  total_weight_ += wait.weight;
  const int64_t interval_us =
      std::min(total_weight_ * kMicrosecondsPerSecond / kWeightPerSecond, kMaxCheckIntervalUs);
  Waiter waiter = {.wait = wait, .check_time_us = std::min(now_us + interval_us, wait.deadline_us)};
  if (interval_us == kMaxCheckIntervalUs) {
    waiter.max_check_time_us = std::min(now_us + kMaxPostponementUs, wait.deadline_us);
    waiter.blocker_number = FindSoleBlocker(wait.lock);
  }
  by_lock_.emplace(wait.lock.tag, wait.lock.modes, number);
  by_check_time_.emplace(waiter.check_time_us, number);
  if (request->request.has_transaction())
    by_transaction_.emplace(GetTransactionKey(*request), number);
  by_sequence_.emplace(request->connection_id, request->request.sequence(), number);
  waiter.request = std::move(request);
  KINTSUGI_CHECK(waiters_.emplace(number, std::move(waiter)).second);
}

uint64_t LockWaitQueue::FindSoleBlocker(ShardLock lock) const {
  uint64_t number = 0;
  transactions_.lock_table()->VisitBlockers(lock, [&number](const Transaction* blocker) {
    number = number == 0 ? blocker->number : 0;
    return number != 0;
  });
  return number;
}

void LockWaitQueue::SetCheckTime(Number number, Waiter& waiter, int64_t time_us) {
  by_check_time_.erase({std::exchange(waiter.check_time_us, time_us), number});
  by_check_time_.emplace(time_us, number);
}

bool LockWaitQueue::PostponeCheck(Number number, Waiter& waiter) {
  if (waiter.blocker_number == 0 || waiter.max_check_time_us <= checks_start_time_us_) return false;
  const uint64_t blocker_number = FindSoleBlocker(waiter.wait.lock);
  if (blocker_number == 0 || blocker_number == waiter.blocker_number) return false;
  waiter.blocker_number = blocker_number;
  SetCheckTime(number, waiter,
               std::min(checks_start_time_us_ + kMaxCheckIntervalUs, waiter.max_check_time_us));
  return true;
}

LockWaitQueue::Number LockWaitQueue::FindNumber(TransactionKey key) const {
  const auto entry = by_transaction_.lower_bound({key, 0});
  return entry != by_transaction_.end() && entry->first == key ? entry->second : 0;
}

PendingRequest* LockWaitQueue::FindWaiter(TransactionKey key) const {
  const Number number = FindNumber(key);
  return number != 0 ? waiters_.at(number).request.get() : nullptr;
}

void LockWaitQueue::HandleRelease(const Transaction& transaction) {
  if (waiters_.empty()) return;
  for (const uint64_t tag : transaction.lock_tags) {
    const auto entry = by_lock_.lower_bound({tag, 0, 0});
    if (entry != by_lock_.end() && std::get<0>(*entry) == tag) released_tags_.emplace(0, tag);
  }
  // The request of an aborted transaction fails at the next tick.
  if (const Number number = FindNumber(transaction.key()); number != 0) {
    Waiter& waiter = waiters_.at(number);
    waiter.max_check_time_us = 0;
    SetCheckTime(number, waiter, 0);
  }
}

LockWaitQueue::Number LockWaitQueue::FindUnblockedWaiter(uint64_t tag) const {
  Number earliest_number = 0;
  auto entry = by_lock_.lower_bound({tag, 0, 0});
  while (entry != by_lock_.end() && std::get<0>(*entry) == tag) {
    const ShardLock lock = {tag, std::get<1>(*entry)};
    Number number = std::get<2>(*entry);
    int blocker_count = 0;
    transactions_.lock_table()->VisitBlockers(lock, [&](const Transaction* blocker) {
      // The only blocker may itself wait for these modes.
      number = ++blocker_count == 1 ? FindNumber(blocker->key()) : 0;
      if (!by_lock_.contains({tag, lock.modes, number})) number = 0;
      return number != 0;
    });
    if (number != 0 && (earliest_number == 0 || number < earliest_number)) earliest_number = number;
    entry = by_lock_.upper_bound({tag, lock.modes, UINT64_MAX});
  }
  return earliest_number;
}

void LockWaitQueue::StartChecks(int64_t now_us) {
  checks_start_time_us_ = now_us;
  check_budget_ = std::min(check_budget_ + kMaxWeightPerTick, kMaxWeightPerTick);
}

RequestPointer LockWaitQueue::TakeNextWaiter(uint64_t max_number) {
  while (!released_tags_.empty()) {
    const auto [min_number, tag] = *released_tags_.begin();
    const Number number = FindUnblockedWaiter(tag);
    if (number != 0 && number <= min_number) {
      return number <= max_number ? RemoveWaiter(number) : nullptr;
    }
    released_tags_.erase(released_tags_.begin());
    if (number != 0) released_tags_.emplace(number, tag);
  }
  while (!by_check_time_.empty() && check_budget_ > 0) {
    const auto [check_time_us, number] = *by_check_time_.begin();
    if (check_time_us > checks_start_time_us_) break;
    Waiter& waiter = waiters_.at(number);
    if (PostponeCheck(number, waiter)) continue;
    check_budget_ -= waiter.wait.weight;
    return RemoveWaiter(number);
  }
  return nullptr;
}

RequestPointer LockWaitQueue::TakeWaiter(ConnectionId connection_id, uint64_t sequence) {
  const auto entry = by_sequence_.lower_bound({connection_id, sequence, 0});
  if (entry == by_sequence_.end()) return nullptr;
  const auto [found_connection_id, found_sequence, number] = *entry;
  if (found_connection_id != connection_id || found_sequence != sequence) return nullptr;
  return RemoveWaiter(number);
}

std::vector<RequestPointer> LockWaitQueue::TakeWaitersByDeadline(int64_t time_us) {
  std::vector<Number> numbers;
  for (const auto& [number, waiter] : waiters_) {
    if (waiter.wait.deadline_us <= time_us) numbers.push_back(number);
  }
  std::vector<RequestPointer> requests;
  requests.reserve(numbers.size());
  for (const Number number : numbers) requests.push_back(RemoveWaiter(number));
  return requests;
}

RequestPointer LockWaitQueue::RemoveWaiter(Number number) {
  const auto entry = waiters_.find(number);
  Waiter waiter = std::move(entry->second);
  waiters_.erase(entry);
  const PendingRequest& request = *waiter.request;
  by_lock_.erase({waiter.wait.lock.tag, waiter.wait.lock.modes, number});
  by_check_time_.erase({waiter.check_time_us, number});
  by_transaction_.erase({GetTransactionKey(request), number});
  by_sequence_.erase({request.connection_id, request.request.sequence(), number});
  total_weight_ -= waiter.wait.weight;
  return std::move(waiter.request);
}

}  // namespace kintsugi::shard
