#pragma once

#include <deque>
#include <vector>

#include "shard/request.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

// Decides whether a WRITE must wait for locks, and finds deadlocks among those that do.
//
// A waiter sends a probe to each of its blockers. A blocker that waits too passes it on, under the
// name of the younger of the two, so that only the youngest transaction of a cycle gets its own
// probe back. That one is the victim, and so the oldest always makes progress.
class LockWaits {
 public:
  enum class Verdict { kGranted, kWait, kTimedOut };

  LockWaits(Host& host, TransactionTable& transactions)
      : host_(host), transactions_(transactions) {}

  // Call it before the waiting requests are checked again, in their order of arrival.
  void StartPass() { has_shard_waiter_ = false; }
  // `transaction` is null for a request outside one. It also aborts blockers that are idle too
  // long.
  Verdict Check(PendingRequest& request, const Transaction* transaction);
  // Check() does not run while a long statement has the connection. This cancels the WRITEs of
  // `queue` that have waited too long for a transaction or for `running`, and returns whether there
  // is one.
  bool ExpireWaitsBehind(const PendingRequest& running, const std::deque<RequestPointer>& queue);
  // Handles a probe whose target is the transaction of the waiting `request`.
  void ForwardProbe(const rpc::DeadlockProbe& probe, PendingRequest& request);

 private:
  std::vector<Transaction*> FindFenceBlockers(PendingRequest& request) const;
  void SendProbes(const rpc::TransactionId& initiator, const std::vector<Transaction*>& blockers,
                  uint32_t hop_count);

  Host& host_;
  TransactionTable& transactions_;
  bool has_shard_waiter_ = false;
};

}  // namespace kintsugi::shard
