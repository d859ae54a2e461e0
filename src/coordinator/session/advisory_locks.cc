#include "coordinator/session/advisory_locks.h"

#include <algorithm>

#include "coordinator/schema/interruption.h"

namespace kintsugi::coordinator {
namespace {

// An operator can end a coordinator's metadata session before its lease expires.
constexpr int64_t kMaxLeaseCheckIntervalUs = 250 * kMicrosecondsPerMillisecond;
constexpr int64_t kCancellationPollIntervalUs = 50 * kMicrosecondsPerMillisecond;

}  // namespace

Status AdvisoryLocks::CheckLease() const {
  if (locks_.empty() || (metadata_.HasLease() && metadata_.session_id() == metadata_session_id_)) {
    return {};
  }
  return MakeError(sqlstate::kAdminShutdown,
                   "terminating connection because its advisory locks ended with the "
                   "coordinator's lease");
}

std::shared_ptr<void> AdvisoryLocks::ShareLocks() const {
  if (locks_.empty()) return nullptr;
  auto handles = std::make_shared<std::vector<std::shared_ptr<metadata::LockHandle>>>();
  for (const auto& [key, lock] : locks_) handles->push_back(lock.handle);
  return handles;
}

void AdvisoryLocks::StartLeaseTimer() {
  const int64_t remaining_us = metadata_.lease_expiry_us() - metadata_.loop().GetMonotonicTimeUs();
  lease_timer_.Start(std::clamp<int64_t>(remaining_us, 0, kMaxLeaseCheckIntervalUs), [this] {
    if (const Status status = CheckLease(); !status.ok()) {
      std::exchange(loss_handler_, nullptr)(status);
    } else if (!locks_.empty()) {
      StartLeaseTimer();
    }
  });
}

Task<Status> AdvisoryLocks::AcquireInCluster(Request request, metadata::LockHandle& handle) {
  metadata::AdvisoryLock lock;
  lock.set_key(request.key.value);
  lock.set_is_key_pair(request.key.is_pair);
  lock.set_is_shared(request.key.is_shared);
  lock.set_process_id(process_id_);
  lock.set_database_id(database_id_);
  CO_ASSIGN_OR_RETURN(
      handle, co_await metadata_.AcquireAdvisoryLock(lock, request.waits, request.timeout_us));
  co_return Status();
}

Task<Result<bool>> AdvisoryLocks::Acquire(Request request, Cancellation* cancellation) {
  if (!locks_.contains(request.key)) {
    metadata::LockHandle handle;
    const Promise<Status> outcome(metadata_.loop());
    const Promise<> finished(metadata_.loop());
    TaskScope scope;
    scope.Spawn(ForwardResult(ForwardResult(AcquireInCluster(request, handle), outcome), finished));
    CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, cancellation));
    const Future<Status> future = outcome.GetFuture();
    const Status status = co_await future;
    if (!request.waits && status.HasCode(sqlstate::kLockNotAvailable)) co_return false;
    CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(CheckLease());
    if (!metadata_.HasLease() || metadata_.snapshot()->FindLock(handle.id()) == nullptr) {
      co_return MakeError(sqlstate::kSerializationFailure,
                          "this coordinator's lease ended while it waited for an advisory lock");
    }
    locks_[request.key].handle = std::make_shared<metadata::LockHandle>(std::move(handle));
    metadata_session_id_ = metadata_.session_id();
    is_in_use_ = true;
    StartLeaseTimer();
  }
  HeldLock& lock = locks_.at(request.key);
  if (request.is_transaction_level) {
    lock.savepoint_count = std::min(lock.savepoint_count, request.savepoint_count);
  } else {
    ++lock.session_count;
  }
  co_return true;
}

bool AdvisoryLocks::ReleaseIfUnused(HeldLock& lock) {
  if (lock.session_count > 0 || lock.savepoint_count != kNotInTransaction) return false;
  // The client does not wait for a lock that ShareLocks() keeps.
  if (lock.handle.use_count() == 1) last_released_id_ = lock.handle->id();
  lock.handle = nullptr;
  return true;
}

void AdvisoryLocks::ReleaseUnusedLocks() {
  for (auto entry = locks_.begin(); entry != locks_.end();) {
    entry = ReleaseIfUnused(entry->second) ? locks_.erase(entry) : std::next(entry);
  }
}

bool AdvisoryLocks::ReleaseSessionLock(Key key) {
  const auto entry = locks_.find(key);
  if (entry == locks_.end() || entry->second.session_count == 0) return false;
  --entry->second.session_count;
  if (ReleaseIfUnused(entry->second)) locks_.erase(entry);
  return true;
}

void AdvisoryLocks::ReleaseSessionLocks() {
  for (auto& [key, lock] : locks_) lock.session_count = 0;
  ReleaseUnusedLocks();
}

void AdvisoryLocks::ReleaseTransactionLocks(size_t min_savepoint_count) {
  for (auto& [key, lock] : locks_) {
    if (lock.savepoint_count >= min_savepoint_count) lock.savepoint_count = kNotInTransaction;
  }
  ReleaseUnusedLocks();
}

void AdvisoryLocks::ReleaseSavepoint(size_t index) {
  for (auto& [key, lock] : locks_) {
    if (lock.savepoint_count != kNotInTransaction) {
      lock.savepoint_count = std::min(lock.savepoint_count, index);
    }
  }
}

// Releases are applied in order, so the last one stands for all.
Task<bool> AdvisoryLocks::WaitForReleases(Function<bool()> is_cancelled) {
  const metadata::LockId lock_id = std::exchange(last_released_id_, 0);
  is_in_use_ = !locks_.empty();
  int64_t deadline_us = INT64_MAX;
  while (metadata_.HasLease() && metadata_.snapshot()->FindLock(lock_id) != nullptr) {
    const int64_t now_us = metadata_.loop().GetMonotonicTimeUs();
    if (is_cancelled()) deadline_us = std::min(deadline_us, now_us + kCancellationGraceUs);
    if (now_us >= deadline_us) co_return false;
    co_await metadata_.WaitForChange(kCancellationPollIntervalUs);
  }
  co_return true;
}

}  // namespace kintsugi::coordinator
