#include "shard/lock_waits.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "shard/table_scope.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kIdleHolderTimeoutUs = 5 * kMicrosecondsPerSecond;
// While a request waits for the whole shard, new transactions wait this long even without a
// reservation.
constexpr int64_t kYieldDurationUs = 20 * kMicrosecondsPerMillisecond;
// For a request that a reservation has failed to serve, whose blockers may last longer each time.
constexpr int64_t kMinRepeatedReservationUs = 5 * kMicrosecondsPerSecond;
// After this, NOWAIT assumes that a running write of its table and key has locked its row.
constexpr int64_t kRunningWriteTimeoutUs = kMicrosecondsPerSecond;
constexpr int64_t kProbeIntervalUs = 20 * kMicrosecondsPerMillisecond;
// A request that nobody is known to wait for is rarely part of a cycle. In a long queue it repeats
// its probes at this interval for each unit of the queue's weight, up to kLongProbeIntervalUs.
constexpr int64_t kProbeIntervalPerWeightUs = 200;
// Behind this many others, a request reports its wait at once, so that its coordinator does not
// take it for load.
const ShrinkableLimit<size_t> kMinReportedQueueLength("lock_waits.min_reported_queue_length", 4, 0);
// Checking this many blockers or locks costs one unit of LockWait::weight.
constexpr int64_t kBlockersPerWeight = 8;
constexpr int64_t kLocksPerWeight = 32;
// A probe may circle in a cycle that its initiator is not part of, so its hops are limited. Only
// one probe each second has enough of them for a long cycle.
constexpr uint32_t kMaxHopCount = 1 << 15;
constexpr uint32_t kShortProbeHopCount = 128;
constexpr int64_t kLongProbeIntervalUs = kMicrosecondsPerSecond;

// A statement first asks all its shards for locks at once, with at most this timeout, and then
// waits in shard order. The cycles of such attempts end by themselves, and need no victim.
bool CanDeadlock(const PendingRequest& request) {
  constexpr uint32_t kMaxAttemptTimeoutMs = 100;
  const uint32_t timeout_ms = request.request.write().lock_timeout_ms();
  return timeout_ms == 0 || timeout_ms > kMaxAttemptTimeoutMs;
}

// NOWAIT and expiry have the shortest timeout.
bool FailsIfLocked(const PendingRequest& request) {
  return request.request.write().lock_timeout_ms() == 1;
}

bool MayLockSameRows(const PendingRequest& request, const PendingRequest& other) {
  storage::LockMap other_locks;
  for (const ShardLock lock : other.ListTableLocks()) other_locks[lock.tag] |= lock.modes;
  return std::ranges::any_of(request.ListTableLocks(), [&](ShardLock lock) {
    return storage::HasConflict(other_locks, lock);
  });
}

bool HasTimedOut(const PendingRequest& request, int64_t waited_us) {
  const int64_t timeout_us =
      request.request.write().lock_timeout_ms() * kMicrosecondsPerMillisecond;
  return timeout_us != 0 && waited_us >= timeout_us;
}

// Prefers the lock of a table or a row, because transactions of other tables may keep a key.
// Returns nothing if only such a key tells of the blockers.
std::optional<LockWait> MakeLockWait(PendingRequest& request, const Transaction* transaction,
                                     const LockTable& lock_table, int64_t blocker_count,
                                     bool has_passed_holder) {
  const auto has_conflict = [&](ShardLock needed) {
    return lock_table.HasConflict(transaction, needed);
  };
  std::vector<ShardLock> locks = ListTableAndRowLocks(request);
  if (!has_passed_holder) std::ranges::copy(request.GetLocks(), std::back_inserter(locks));
  const auto lock = std::ranges::find_if(locks, has_conflict);
  if (lock == locks.end()) return std::nullopt;
  const int64_t timeout_us =
      request.request.write().lock_timeout_ms() * kMicrosecondsPerMillisecond;
  return LockWait{
      .lock = *lock,
      .deadline_us = timeout_us != 0 ? request.blocked_since_us + timeout_us : INT64_MAX,
      .weight = 1 + blocker_count / kBlockersPerWeight +
                std::ssize(request.GetLocks()) / kLocksPerWeight};
}

bool IsReportDue(const PendingRequest& request, int64_t now_us, size_t queue_length) {
  const rpc::Write& write = request.request.write();
  const bool starts_long_wait = request.last_report_time_us == 0 && !write.is_lock_attempt() &&
                                queue_length >= kMinReportedQueueLength;
  return (starts_long_wait || request.IsReportDue(now_us)) && write.process_id() != 0;
}

rpc::BlockerReport MakeReport(const std::vector<Transaction*>& blockers) {
  rpc::BlockerReport report;
  for (const Transaction* blocker : blockers) {
    if (!blocker->is_prepared) report.add_process_ids(blocker->process_id);
    if (blocker->is_prepared && !blocker->is_known_committed) {
      report.add_deciding_shard_ids(blocker->deciding_shard_id);
    }
  }
  return report;
}

}  // namespace

LockWaits::Verdict LockWaits::Check(PendingRequest& request, const Transaction* transaction) {
  if (transactions_.transactions().empty()) return Verdict::kGranted;
  KINTSUGI_PROBE("transaction.locks_checked");
  std::vector<Transaction*> blockers =
      request.IsFence() ? FindFenceBlockers(request)
                        : transactions_.FindBlockers(transaction, request.GetLocks());
  const size_t holder_count = blockers.size();
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  if (PassOtherTables(request, transaction, transactions_, now_us, blockers) && blockers.empty()) {
    // This wait ends by itself, so probes do not follow it.
    const int64_t waited_us = request.MeasureWaitUs(now_us);
    const bool has_timed_out =
        waited_us >= kRunningWriteTimeoutUs && HasTimedOut(request, waited_us);
    return has_timed_out ? Verdict::kTimedOut : Verdict::kWait;
  }
  const bool has_passed_holder = blockers.size() != holder_count;
  const bool had_blockers = !blockers.empty();
  AbortIdleBlockers(request, blockers);
  const bool may_yield = blockers.empty() && transaction != nullptr;
  const bool must_yield =
      may_yield && transaction->lock_tags.empty() && HasEarlierShardWaiter(request);
  const auto reservation = may_yield ? FindReservation(request, transaction) : nullptr;
  const bool is_reserved = reservation != nullptr;
  if (!had_blockers && !must_yield && !is_reserved) return Verdict::kGranted;

  const int64_t waited_us = request.MeasureWaitUs(now_us);
  if (blockers.empty() && is_reserved) {
    if (IsReportDue(request, now_us, queue_.size()))
      SendReport(request, reservation->report, now_us);
    if (!HasTimedOut(request, waited_us)) return Verdict::kWait;
    // Only a lock that another transaction holds may fail a client's statement.
    return request.request.write().is_lock_attempt() ? Verdict::kTimedOut : Verdict::kGranted;
  }
  if (blockers.empty()) {
    return must_yield && waited_us < kYieldDurationUs ? Verdict::kWait : Verdict::kGranted;
  }
  if (HasTimedOut(request, waited_us)) return Verdict::kTimedOut;

  const bool is_exclusive = !request.LocksRows() && !request.IsFence();
  // New transactions do not yield to a request that waits for a client.
  if (is_exclusive && request.key_hashes().empty() && !request.NamesItsTables() &&
      std::ranges::none_of(blockers, &Transaction::is_idle)) {
    EraseEndedShardWaits();
    request.shard_wait = std::make_shared<bool>();
    shard_waits_[request.queue_number] = request.shard_wait;
  }
  if (is_exclusive || request.locks_several_rows) {
    UpdateReservation(request, transaction, blockers, now_us);
  }
  if (IsReportDue(request, now_us, queue_.size()))
    SendReport(request, MakeReport(blockers), now_us);
  if (transaction != nullptr && CanDeadlock(request))
    StartProbes(request, *transaction, blockers, now_us);
  if (!request.IsFence()) {
    request.lock_wait = MakeLockWait(request, transaction, *transactions_.lock_table(),
                                     std::ssize(blockers), has_passed_holder);
  }
  return Verdict::kWait;
}

void LockWaits::EraseEndedShardWaits() {
  while (!shard_waits_.empty() && shard_waits_.begin()->second.expired())
    shard_waits_.erase(shard_waits_.begin());
}

bool LockWaits::HasEarlierShardWaiter(const PendingRequest& request) {
  EraseEndedShardWaits();
  return !shard_waits_.empty() && shard_waits_.begin()->first < request.queue_number;
}

void LockWaits::StartProbes(PendingRequest& request, const Transaction& transaction,
                            const std::vector<Transaction*>& blockers, int64_t now_us) {
  const int64_t interval_us = request.is_awaited
                                  ? kProbeIntervalUs
                                  : std::clamp(queue_.total_weight() * kProbeIntervalPerWeightUs,
                                               kProbeIntervalUs, kLongProbeIntervalUs);
  if (request.last_probe_time_us != 0 && now_us - request.last_probe_time_us < interval_us) return;
  const int64_t waited_us = now_us - request.blocked_since_us;
  const int64_t earlier_wait_us = std::max<int64_t>(
      std::exchange(request.last_probe_time_us, now_us) - request.blocked_since_us, 0);
  request.last_probe_initiator = {};
  rpc::DeadlockProbe probe;
  if (waited_us / kLongProbeIntervalUs == earlier_wait_us / kLongProbeIntervalUs)
    probe.set_hop_count(kMaxHopCount - kShortProbeHopCount);
  *probe.mutable_initiator() = transaction.id;
  SendProbes(std::move(probe), blockers);
}

void LockWaits::SendReport(PendingRequest& request, rpc::BlockerReport report, int64_t now_us) {
  request.last_report_time_us = now_us;
  report.set_sequence(request.request.sequence());
  host_.clients().SendBlockerReport(request.connection_id, std::move(report));
}

void LockWaits::AbortIdleBlockers(const PendingRequest& request,
                                  std::vector<Transaction*>& blockers) {
  const bool may_wait = !FailsIfLocked(request) && !request.request.write().is_lock_attempt();
  std::erase_if(blockers, [&](Transaction* blocker) {
    // A conflict of row or table locks is the application's. Any other may stall unrelated
    // transactions.
    const bool aborts_idle_client =
        may_wait && (!blocker->is_idle || request.request.write().aborts_idle_blockers()) &&
        (!request.LocksRows() || blocker->has_exclusive_locks);
    if (!aborts_idle_client || blocker->is_prepared ||
        host_.GetRunningTimeUs() - blocker->last_active_time_us < kIdleHolderTimeoutUs) {
      return false;
    }
    KINTSUGI_PROBE("transaction.idle_holder_aborted");
    transactions_.Abort(*blocker, "it was idle for 5 s while another request waited for its locks");
    return true;
  });
}

void LockWaits::UpdateReservation(PendingRequest& request, const Transaction* transaction,
                                  const std::vector<Transaction*>& blockers, int64_t now_us) {
  auto& round = request.earlier_transactions;
  const auto has_ended = [](const auto& transaction) { return transaction->has_ended; };
  if (!round || std::ranges::all_of(*round, has_ended)) {
    if (round) {
      const int64_t duration_us = kYieldDurationUs + 2 * (now_us - request.round_start_us);
      const int64_t min_duration_us =
          request.reservation_end_us != 0 ? kMinRepeatedReservationUs : 0;
      request.reservation_end_us = now_us + std::max(duration_us, min_duration_us);
    }
    request.round_start_us = now_us;
    round.emplace();
    for (const Transaction* blocker : blockers) round->push_back(transactions_.Find(blocker->id));
  }
  // It would yield to the earlier reservation anyway, and each one costs every request a search.
  if (now_us >= request.reservation_end_us || FindReservation(request, transaction)) return;
  KINTSUGI_PROBE("transaction.locks_reserved");
  request.reservation = std::make_shared<LockReservation>();
  reservations_[request.queue_number] = request.reservation;
  LockReservation& reservation = *request.reservation;
  reservation.end_time_us = request.reservation_end_us;
  for (const ShardLock lock : ListScopedLocks(request)) reservation.locks[lock.tag] |= lock.modes;
  for (const Transaction* blocker : blockers) reservation.blocker_keys.push_back(blocker->key());
  reservation.report = MakeReport(blockers);
  reservation.report.set_is_yielding(true);
}

std::shared_ptr<const LockReservation> LockWaits::FindReservation(PendingRequest& request,
                                                                  const Transaction* transaction) {
  if (request.is_awaited || reservations_.empty()) return nullptr;
  const std::vector<ShardLock> locks = ListScopedLocks(request);
  auto entry = reservations_.begin();
  while (entry != reservations_.end() && entry->first < request.queue_number) {
    std::shared_ptr<const LockReservation> reservation = entry->second.lock();
    if (!reservation || host_.loop().GetMonotonicTimeUs() >= reservation->end_time_us) {
      entry = reservations_.erase(entry);
      continue;
    }
    const auto is_reserved = [&](ShardLock lock) {
      return storage::HasConflict(reservation->locks, lock);
    };
    if (std::ranges::any_of(locks, is_reserved) &&
        (transaction == nullptr ||
         std::ranges::count(reservation->blocker_keys, transaction->key()) == 0)) {
      return reservation;
    }
    ++entry;
  }
  return nullptr;
}

bool LockWaits::ExpireWaitsBehind(const PendingRequest& running,
                                  const std::deque<RequestPointer>& queue) {
  if (queue.empty()) return false;
  const absl::flat_hash_set<uint64_t> running_keys(running.key_hashes().begin(),
                                                   running.key_hashes().end());
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  const auto running_transaction = transactions_.Find(running.request.transaction());
  const auto has_conflict = [&](PendingRequest& request) {
    const auto transaction = transactions_.Find(request.request.transaction());
    std::vector<Transaction*> blockers =
        transactions_.FindBlockers(transaction.get(), request.GetLocks());
    PassOtherTables(request, transaction.get(), transactions_, now_us, blockers,
                    running_transaction.get());
    if (!blockers.empty()) return true;
    // The table lacks the locks of a write outside a transaction, and the rows that one may yet
    // lock.
    if (running.request.has_transaction() && !running.lock_collector) return false;
    // Only its execution tells whether it needs one of those rows.
    if (FailsIfLocked(request) && request.LocksRows() && running.LocksRows()) {
      return MayLockSameRows(request, running) &&
             request.MeasureWaitUs(now_us) >= kRunningWriteTimeoutUs;
    }
    return running_keys.empty() || request.key_hashes().empty() ||
           std::ranges::any_of(request.key_hashes(),
                               [&](uint64_t key_hash) { return running_keys.contains(key_hash); });
  };
  bool has_expired_wait = false;
  for (const RequestPointer& request : queue) {
    if (!request->request.has_write() || request->is_cancelled) continue;
    if (request->blocked_since_us != 0 && !HasTimedOut(*request, request->MeasureWaitUs(now_us)))
      continue;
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
  std::vector<Transaction*> blockers = transactions_.FindBlockers(target.get(), request.GetLocks());
  PassOtherTables(request, target.get(), transactions_, host_.loop().GetMonotonicTimeUs(),
                  blockers);
  // Passing each initiator's probe to several blockers more than once could multiply it without
  // end.
  const TransactionKey key = MakeTransactionKey(initiator);
  if (std::exchange(request.last_probe_initiator, key) == key && blockers.size() > 1) return;
  rpc::DeadlockProbe next_probe = probe;
  *next_probe.mutable_initiator() = initiator;
  next_probe.set_hop_count(probe.hop_count() + 1);
  SendProbes(std::move(next_probe), blockers);
}

std::vector<Transaction*> LockWaits::FindFenceBlockers(PendingRequest& request) const {
  if (!request.earlier_transactions) {
    request.earlier_transactions =
        ListFencedTransactions(request.request.statement().transaction_state(), transactions_);
  }
  std::vector<Transaction*> blockers;
  for (const std::shared_ptr<Transaction>& earlier : *request.earlier_transactions) {
    if (!earlier->has_ended) blockers.push_back(earlier.get());
  }
  return blockers;
}

void LockWaits::SendProbes(rpc::DeadlockProbe probe, const std::vector<Transaction*>& blockers) {
  for (const Transaction* blocker : blockers) {
    if (blocker->is_prepared) continue;
    if (blocker->key() == MakeTransactionKey(probe.initiator())) {
      KINTSUGI_PROBE("transaction.deadlock");
      return host_.clients().SendDeadlockVictim(probe.initiator());
    }
    *probe.mutable_target() = blocker->id;
    host_.clients().SendDeadlockProbe(probe);
  }
}

}  // namespace kintsugi::shard
