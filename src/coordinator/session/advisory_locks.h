#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <tuple>
#include <vector>

#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// The advisory locks of one session. Each key and mode that it holds is one lock of the cluster's
// metadata, however often the session has taken it. Destruction releases them.
class AdvisoryLocks {
 public:
  struct Key {
    bool operator<(const Key& other) const {
      return std::tie(value, is_pair, is_shared) <
             std::tie(other.value, other.is_pair, other.is_shared);
    }

    int64_t value = 0;
    bool is_pair = false;  // Two integers name another lock than the bigint with the same bits.
    bool is_shared = false;
  };
  struct Request {
    Key key;
    bool is_transaction_level = false;
    bool waits = true;
    int64_t timeout_us = 0;      // 0 means no limit.
    size_t savepoint_count = 0;  // Of the open transaction.
  };

  AdvisoryLocks(metadata::Client& metadata, int32_t process_id, uint32_t database_id)
      : metadata_(metadata),
        process_id_(process_id),
        database_id_(database_id),
        lease_timer_(metadata.loop()) {}

  // `handler` runs when the coordinator's lease ends while locks are held, which is before another
  // session can get them. It must end the session, and may destroy this object.
  void SetLossHandler(Function<void(Status)> handler) { loss_handler_ = std::move(handler); }

  // Whether a lock is held, or WaitForReleases() has work to do.
  bool is_in_use() const { return is_in_use_; }
  // The locks that are held now outlive the result, which is null if there are none.
  std::shared_ptr<void> ShareLocks() const;
  // Fails if the loss handler is due.
  Status CheckLease() const;

  // Returns false if the lock is unavailable and `request.waits` is not set.
  Task<Result<bool>> Acquire(Request request, Cancellation* cancellation);
  // Undoes one session-level acquisition. Returns false if there is none.
  bool ReleaseSessionLock(Key key);
  void ReleaseSessionLocks();
  // Releases the transaction-level locks that were taken with at least this many savepoints.
  void ReleaseTransactionLocks(size_t min_savepoint_count = 0);
  // Leaves the locks of the savepoint `index`, and of later ones, to the enclosing level.
  void ReleaseSavepoint(size_t index);
  // Ends when other coordinators can take the released locks, or when the lease ends. Returns false
  // if it gives up instead, kCancellationGraceUs after `is_cancelled` has first returned true.
  Task<bool> WaitForReleases(Function<bool()> is_cancelled);

 private:
  static constexpr size_t kNotInTransaction = SIZE_MAX;
  struct HeldLock {
    std::shared_ptr<metadata::LockHandle> handle;
    uint64_t session_count = 0;
    // Of the earliest transaction-level acquisition.
    size_t savepoint_count = kNotInTransaction;
  };

  Task<Status> AcquireInCluster(Request request, metadata::LockHandle& handle);
  // Returns whether it released the lock.
  bool ReleaseIfUnused(HeldLock& lock);
  void ReleaseUnusedLocks();
  void StartLeaseTimer();

  bool is_in_use_ = false;
  metadata::Client& metadata_;
  const int32_t process_id_;
  const uint32_t database_id_;
  std::map<Key, HeldLock> locks_;
  metadata::SessionId metadata_session_id_ = 0;  // The one that holds `locks_`.
  metadata::LockId last_released_id_ = 0;
  Timer lease_timer_;
  Function<void(Status)> loss_handler_;
};

}  // namespace kintsugi::coordinator
