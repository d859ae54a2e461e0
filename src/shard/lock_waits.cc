#include "shard/lock_waits.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <tuple>

#include "common/probe.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kIdleHolderTimeoutUs = 5 * kMicrosecondsPerSecond;
// While a request waits for the whole shard, new transactions wait this long, so that it does not
// starve. The wait is bounded because probes do not see it.
constexpr int64_t kYieldDurationUs = 20 * kMicrosecondsPerMillisecond;
constexpr int64_t kProbeIntervalUs = 20 * kMicrosecondsPerMillisecond;
constexpr uint32_t kMaxHopCount = 128;

bool IsYounger(const rpc::TransactionId& left, const rpc::TransactionId& right) {
  return std::tuple(left.start_time_us(), left.origin(), left.sequence()) >
         std::tuple(right.start_time_us(), right.origin(), right.sequence());
}

// A statement first asks all its shards for locks at once, with at most this timeout, and then
// waits in shard order. The cycles of such attempts end by themselves, and need no victim.
bool CanDeadlock(const PendingRequest& request) {
  constexpr uint32_t kMaxAttemptTimeoutMs = 100;
  const uint32_t timeout_ms = request.request.lock_timeout_ms();
  return timeout_ms == 0 || timeout_ms > kMaxAttemptTimeoutMs;
}

bool HasTimedOut(const PendingRequest& request, int64_t waited_us) {
  const int64_t timeout_us = request.request.lock_timeout_ms() * kMicrosecondsPerMillisecond;
  return timeout_us != 0 && waited_us >= timeout_us;
}

}  // namespace

LockWaits::Verdict LockWaits::Check(PendingRequest& request, const Transaction* transaction) {
  std::vector<Transaction*> blockers =
      request.IsFence() ? FindFenceBlockers(request)
                        : transactions_.FindBlockers(transaction, request.key_hashes());
  const bool must_yield = has_shard_waiter_ && transaction != nullptr &&
                          transaction->key_hashes.empty() && !transaction->locks_shard;
  if (blockers.empty() && !must_yield) return Verdict::kGranted;

  std::erase_if(blockers, [this](Transaction* blocker) {
    const int64_t idle_us = host_.GetRunningTimeUs() - blocker->last_active_time_us;
    if (blocker->is_prepared || idle_us < kIdleHolderTimeoutUs) return false;
    KINTSUGI_PROBE("transaction.idle_holder_aborted");
    transactions_.Abort(*blocker, "it was idle for 5 s while another request waited for its locks");
    return true;
  });
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  const int64_t waited_us = request.MeasureWaitUs(now_us);
  if (blockers.empty()) {
    return must_yield && waited_us < kYieldDurationUs ? Verdict::kWait : Verdict::kGranted;
  }
  if (HasTimedOut(request, waited_us)) return Verdict::kTimedOut;

  if (request.key_hashes().empty() && !request.IsFence()) has_shard_waiter_ = true;
  if (transaction != nullptr && CanDeadlock(request) &&
      now_us - request.last_probe_time_us >= kProbeIntervalUs) {
    request.last_probe_time_us = now_us;
    request.last_probe_initiator = {};
    SendProbes(transaction->id, blockers, 0);
  }
  return Verdict::kWait;
}

bool LockWaits::ExpireWaitsBehind(const PendingRequest& running,
                                  const std::deque<RequestPointer>& queue) {
  if (queue.empty()) return false;
  const absl::flat_hash_set<uint64_t> running_keys(running.key_hashes().begin(),
                                                   running.key_hashes().end());
  const auto has_conflict = [&](const PendingRequest& request) {
    const auto transaction = transactions_.Find(request.request.transaction());
    if (!transactions_.FindBlockers(transaction.get(), request.key_hashes()).empty()) return true;
    // The locks of a write outside a transaction are not in the table.
    if (running.request.has_transaction()) return false;
    return running_keys.empty() || request.key_hashes().empty() ||
           std::ranges::any_of(request.key_hashes(),
                               [&](uint64_t key_hash) { return running_keys.contains(key_hash); });
  };
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  bool has_expired_wait = false;
  for (const RequestPointer& request : queue) {
    if (request->request.operation() != rpc::WRITE || request->is_cancelled) continue;
    if (!has_conflict(*request) || !HasTimedOut(*request, request->MeasureWaitUs(now_us))) continue;
    request->is_cancelled = request->has_lock_timed_out = has_expired_wait = true;
  }
  return has_expired_wait;
}

void LockWaits::ForwardProbe(const rpc::DeadlockProbe& probe, PendingRequest& request) {
  const std::shared_ptr<Transaction> target = transactions_.Find(probe.target());
  if (!target || request.blocked_since_us == 0 || probe.hop_count() >= kMaxHopCount) return;
  if (!CanDeadlock(request)) return;
  const rpc::TransactionId& initiator =
      IsYounger(target->id, probe.initiator()) ? target->id : probe.initiator();
  const std::vector<Transaction*> blockers =
      transactions_.FindBlockers(target.get(), request.key_hashes());
  // Passing each initiator's probe to several blockers more than once could multiply it without
  // end.
  const TransactionKey key = MakeTransactionKey(initiator);
  if (std::exchange(request.last_probe_initiator, key) == key && blockers.size() > 1) return;
  SendProbes(initiator, blockers, probe.hop_count() + 1);
}

std::vector<Transaction*> LockWaits::FindFenceBlockers(PendingRequest& request) const {
  if (!request.earlier_transactions) {
    request.earlier_transactions.emplace();
    for (const auto& [key, open] : transactions_.transactions()) {
      request.earlier_transactions->push_back(open);
    }
  }
  std::vector<Transaction*> blockers;
  for (const std::shared_ptr<Transaction>& earlier : *request.earlier_transactions) {
    if (!earlier->has_ended) blockers.push_back(earlier.get());
  }
  return blockers;
}

void LockWaits::SendProbes(const rpc::TransactionId& initiator,
                           const std::vector<Transaction*>& blockers, uint32_t hop_count) {
  for (const Transaction* blocker : blockers) {
    if (blocker->is_prepared) continue;
    if (blocker->key() == MakeTransactionKey(initiator)) {
      KINTSUGI_PROBE("transaction.deadlock");
      return host_.clients().SendDeadlockVictim(initiator);
    }
    rpc::DeadlockProbe probe;
    *probe.mutable_initiator() = initiator;
    *probe.mutable_target() = blocker->id;
    probe.set_hop_count(hop_count);
    host_.clients().SendDeadlockProbe(probe);
  }
}

}  // namespace kintsugi::shard
