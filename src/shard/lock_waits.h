#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "shard/lock_wait_queue.h"
#include "shard/request.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

struct LockReservation {
  storage::LockMap locks;
  int64_t end_time_us = 0;
  std::vector<TransactionKey> blocker_keys;
  rpc::BlockerReport report;  // For the requests that yield.
};

// Decides whether a WRITE must wait for locks, and finds deadlocks among those that do.
//
// A waiter sends a probe to each of its blockers. A blocker that waits too passes it on, under the
// name of the younger of the two, so that only the youngest transaction of a cycle gets its own
// probe back. That one is the victim, and so the oldest always makes progress. A longer wait is
// also reported to the waiter's coordinator, for the cycles that pass through locks of the
// metadata.
//
// A request for keys, the shard or several rows takes them all at once, so overlapping transactions
// could pass it forever. It waits in rounds, each until its blockers of that time have ended. If
// others block it by then, it reserves its locks against later transactions, for twice that round's
// duration, and from the second time on for at least 5 s. Probes do not follow a wait for a
// reservation, so it is bounded, and ends as soon as another request waits for the yielding
// transaction, or the coordinators find it in a cycle.
class LockWaits {
 public:
  enum class Verdict { kGranted, kWait, kTimedOut };

  LockWaits(Host& host, TransactionTable& transactions, const LockWaitQueue& queue)
      : host_(host), transactions_(transactions), queue_(queue) {}

  // `transaction` is null for a request outside one. It also aborts blockers that are idle too
  // long. With kWait it sets `request.lock_wait`, unless something else than a release may soon end
  // the wait.
  Verdict Check(PendingRequest& request, const Transaction* transaction);
  // Check() does not run while a long statement has the connection. This cancels the WRITEs of
  // `queue` that have waited too long for a transaction or for `running`, and returns whether there
  // is one.
  bool ExpireWaitsBehind(const PendingRequest& running, const std::deque<RequestPointer>& queue);
  // Handles a probe whose target is the transaction of the waiting `request`.
  void ForwardProbe(const rpc::DeadlockProbe& probe, PendingRequest& request);

 private:
  // By the queue number of the request that owns the value.
  template <typename Value>
  using RequestMap = std::map<uint64_t, std::weak_ptr<Value>>;

  // Erases them up to the first that has not ended.
  void EraseEndedShardWaits();
  // Whether an earlier request waits for the whole shard.
  bool HasEarlierShardWaiter(const PendingRequest& request);
  void StartProbes(PendingRequest& request, const Transaction& transaction,
                   const std::vector<Transaction*>& blockers, int64_t now_us);
  void SendReport(PendingRequest& request, rpc::BlockerReport report, int64_t now_us);
  void AbortIdleBlockers(const PendingRequest& request, std::vector<Transaction*>& blockers);
  void UpdateReservation(PendingRequest& request, const Transaction* transaction,
                         const std::vector<Transaction*>& blockers, int64_t now_us);
  // Returns the reservation of an earlier request to which this one must yield, or null.
  std::shared_ptr<const LockReservation> FindReservation(PendingRequest& request,
                                                         const Transaction* transaction);
  std::vector<Transaction*> FindFenceBlockers(PendingRequest& request) const;
  // Sets the target of `probe` to each blocker in turn.
  void SendProbes(rpc::DeadlockProbe probe, const std::vector<Transaction*>& blockers);

  Host& host_;
  TransactionTable& transactions_;
  const LockWaitQueue& queue_;
  RequestMap<const void> shard_waits_;
  RequestMap<const LockReservation> reservations_;
};

}  // namespace kintsugi::shard
