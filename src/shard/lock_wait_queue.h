#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "shard/request.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

// The requests that cannot run until one particular lock is free: see PendingRequest::lock_wait.
// A release offers the lock to one waiter at a time, in their order of arrival, and to no further
// one once it is taken. So its cost does not depend on the length of the queue.
//
// Each waiter is also checked periodically, for everything else that can end or concern its wait:
// timeouts, idle blockers, reservations, reports, probes and stale metadata. Those checks become
// rarer as the queue grows, and each tick limits their work. A long queue skips most of them while
// its lock keeps changing holders, since such a wait is part of no deadlock.
class LockWaitQueue {
 public:
  explicit LockWaitQueue(TransactionTable& transactions);
  ~LockWaitQueue();
  LockWaitQueue(const LockWaitQueue&) = delete;
  LockWaitQueue& operator=(const LockWaitQueue&) = delete;

  size_t size() const { return waiters_.size(); }
  // The sum of the waiters' LockWait::weight.
  int64_t total_weight() const { return total_weight_; }
  // Requires `request->lock_wait`.
  void AddWaiter(RequestPointer request, int64_t now_us);
  // Returns null if that transaction has no request here.
  PendingRequest* FindWaiter(TransactionKey key) const;

  // Lets TakeNextWaiter() return the waiters whose check is due at `now_us`.
  void StartChecks(int64_t now_us);
  // Returns the earliest waiter whose lock is free, unless its queue number exceeds `max_number`.
  // If no lock is free, returns one whose check is due. Otherwise returns null.
  RequestPointer TakeNextWaiter(uint64_t max_number);
  // Returns null if there is no such waiter.
  RequestPointer TakeWaiter(ConnectionId connection_id, uint64_t sequence);
  // Returns the waiters whose LockWait::deadline_us is at most `time_us`, in their order of
  // arrival.
  std::vector<RequestPointer> TakeWaitersByDeadline(int64_t time_us);

 private:
  using Number = uint64_t;  // A PendingRequest::queue_number.

  struct Waiter {
    RequestPointer request;
    LockWait wait;
    int64_t check_time_us = 0;
    // Until then, a check is skipped if its lock has passed from `blocker_number` to another
    // holder.
    int64_t max_check_time_us = 0;
    uint64_t blocker_number = 0;
  };

  // Returns the Transaction::number of the only blocker of `lock`, or zero.
  uint64_t FindSoleBlocker(ShardLock lock) const;
  void SetCheckTime(Number number, Waiter& waiter, int64_t time_us);
  // Returns whether it has done so.
  bool PostponeCheck(Number number, Waiter& waiter);

  void HandleRelease(const Transaction& transaction);
  // Returns zero if there is none.
  Number FindNumber(TransactionKey key) const;
  // Returns the earliest waiter for `tag` whose lock is free, or zero.
  Number FindUnblockedWaiter(uint64_t tag) const;
  RequestPointer RemoveWaiter(Number number);

  TransactionTable& transactions_;
  absl::btree_map<Number, Waiter> waiters_;
  absl::btree_set<std::tuple<uint64_t, LockModes, Number>> by_lock_;
  absl::btree_set<std::pair<int64_t, Number>> by_check_time_;
  absl::btree_set<std::pair<TransactionKey, Number>> by_transaction_;
  absl::btree_set<std::tuple<ConnectionId, uint64_t, Number>> by_sequence_;
  // The tags that may have a waiter whose lock is free, each after a lower bound of its number.
  std::set<std::pair<Number, uint64_t>> released_tags_;
  int64_t total_weight_ = 0;
  int64_t checks_start_time_us_ = 0;
  int64_t check_budget_ = 0;  // In units of LockWait::weight.
};

}  // namespace kintsugi::shard
