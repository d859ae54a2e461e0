#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/function.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

class Client;
class Service;
struct SharedState;

// Outcomes of CommitSchemaChange that no SQL client may see. Nothing was applied.
inline constexpr std::string_view kCatalogVersionConflict = "KS002";
inline constexpr std::string_view kLockLost = "KS003";

// A granted lock set. It is released on destruction, and when the coordinator's session ends.
class LockHandle {
 public:
  LockHandle() = default;
  LockHandle(Client& client, LockId id) : client_(&client), id_(id) {}
  LockHandle(LockHandle&& other) noexcept
      : client_(other.client_), id_(std::exchange(other.id_, 0)) {}
  LockHandle& operator=(LockHandle&& other) noexcept {
    std::swap(client_, other.client_);
    std::swap(id_, other.id_);
    return *this;
  }
  ~LockHandle() { Release(); }

  LockId id() const { return id_; }  // 0 if empty.
  // Does not wait. Harmless if a SchemaChange has released the lock already.
  void Release();

 private:
  Client* client_ = nullptr;
  LockId id_ = 0;
};

// While it exists, its loop confirms no announcement that it had not applied before, so those
// reference writes cannot commit. Only progress depends on that.
class AnnouncementDelay {
 public:
  explicit AnnouncementDelay(Client& client);
  AnnouncementDelay(const AnnouncementDelay&) = delete;
  AnnouncementDelay& operator=(const AnnouncementDelay&) = delete;
  ~AnnouncementDelay();

 private:
  Client& client_;
  const std::multiset<LogIndex>::iterator entry_;
};

struct LockOwner {
  int32_t process_id = 0;
  bool is_acquired = false;  // Otherwise the process waits for the lock's grant or drain.
  bool can_yield = false;    // Until it is acquired, AcquireLocks() may release it and start again.
  bool must_yield = false;
};

// first_value, first_value + increment, ...: at least one value.
struct SequenceBlock {
  int64_t GetLastValue() const {
    return static_cast<int64_t>(first_value + __int128_t{increment} * (value_count - 1));
  }

  int64_t first_value = 0;
  int64_t increment = 1;
  uint64_t value_count = 0;
  uint64_t reset_count = 0;  // See SequenceCounter.
  uint64_t cycle_count = 0;
};

// The metadata as one SQL loop uses it. All calls are made on that loop. A task may be destroyed at
// any time; a command that it has submitted may still be applied.
//
// Commands are forwarded to the primary and applied exactly once, in the order in which this loop
// submitted them, across elections. They fail with their own error, with 40001 if they were not
// applied and never will be, or with 08007 if no majority answered within request_timeout_ms. When
// a command's task ends, snapshot() includes the command.
class Client {
 public:
  Client(Service& service, SharedState& shared_state, EventLoop& loop, size_t loop_index);

  EventLoop& loop() { return loop_; }
  // 0 until this coordinator has joined. It changes only between sessions.
  NodeId node_id() const { return node_id_; }

  // Never null. It changes only between callbacks of the loop, just before the listeners run, so
  // copy the pointer to keep using a snapshot across a suspension.
  const SnapshotPtr& snapshot() const { return snapshot_; }
  // snapshot() may skip entries. This returns the Changes::content_snapshots up to its index, in
  // order. Only one listener of a coordinator may call it.
  std::vector<SnapshotPtr> TakeContentSnapshots();
  // `listener` runs after each change of snapshot() or session_id(), and when the lease is renewed.
  void AddListener(Callback listener) { listeners_.push_back(std::move(listener)); }
  // Ends at the next such change, or after `timeout_us`.
  Task<> WaitForChange(int64_t timeout_us);

  // 0 while this coordinator has no session. A new id means that all earlier locks are gone.
  SessionId session_id() const { return session_id_; }
  // On the monotonic clock. Before that time, snapshot() includes every schema change that any
  // coordinator has acknowledged, and every committed reference write or its announcement. Without
  // a lease, no statement may start.
  int64_t lease_expiry_us() const { return lease_expiry_us_; }
  bool HasLease() { return loop_.GetMonotonicTimeUs() < lease_expiry_us_; }
  // Fails after `timeout_us` with 40001 and a message that says what the coordinator waits for.
  Task<Status> WaitForLease(int64_t timeout_us);

  // `source` returns the highest commit time that a worker has sent to this loop.
  void set_commit_time_source(Function<int64_t()> source) {
    commit_time_source_ = std::move(source);
  }
  Task<Result<CommandResult>> Propose(Command command);
  // Afterwards, snapshot() has every change that was committed before the call.
  Task<Result<CommandResult>> ProposeBarrier();
  // Ends when every SQL loop of every coordinator with a live session has applied `index`. Fails
  // with 08007 after request_timeout_ms.
  Task<Status> WaitUntilAppliedEverywhere(LogIndex index);
  LogIndex everywhere_applied_index() const { return everywhere_applied_index_; }
  // Takes a LOCK_ANNOUNCEMENT for the published tables of `reference_change`, if there are any.
  // Ends when every coordinator with a session has it.
  Task<Result<LockHandle>> AnnounceReferenceChange(const std::string& reference_change,
                                                   ColumnMask column_mask);
  // Announces any reference rows, unless `announcement_id` still does, and proposes the change.
  // Unless it has only such rows, it then waits until it is applied everywhere. Fails with
  // kCatalogVersionConflict, kLockLost, 53000 if a new group finds no worker, 40001 or 08007.
  Task<Status> CommitSchemaChange(SchemaChange change, LockId announcement_id = 0);

  // Takes all the locks or none, first come first served; snapshot() then includes everything
  // before the grant. LOCK_EXCLUSIVE also waits until every SQL loop of every live coordinator has
  // acknowledged it. So that traffic does not queue behind a slow transaction, it waits for those
  // under LOCK_DRAIN first, and starts again if another one delays the acknowledgement. Fails with
  // 55P03 after `timeout_us`, unless that is 0, and with 40001 if the session ends. To cancel,
  // destroy the task.
  Task<Result<LockHandle>> AcquireLocks(LockMode mode, std::vector<TableId> table_ids,
                                        int64_t timeout_us, int32_t process_id = 0);
  // Likewise. Also fails with 55P03 if the lock is unavailable and `waits` is false, and with
  // 40P01.
  Task<Result<LockHandle>> AcquireAdvisoryLock(const AdvisoryLock& lock, bool waits,
                                               int64_t timeout_us);
  // Requests a LOCK_TABLE, and waits for its acknowledgements. Fails as AcquireLocks() does.
  Task<Result<LockHandle>> AcquireExplicitLock(ExplicitLock lock, std::vector<TableId> table_ids,
                                               int64_t timeout_us);
  // Of the locks that AcquireLocks() has requested with a `process_id`, until their release.
  const std::map<LockId, LockOwner>& lock_owners() const { return lock_owners_; }
  // Makes AcquireLocks() start again, if an exclusive lock of `process_id` waits for its drain.
  void EndLockAttempt(int32_t process_id);
  // Says that this loop has ended the statements that an element of
  // snapshot()->draining_locks waits for. Idempotent.
  void AcknowledgeLock(LockId lock_id);

  // Reserves up to `value_count` values. Fails with 2200H at the sequence's limit, and with 42P01
  // if it was dropped.
  Task<Result<SequenceBlock>> ReserveSequenceValues(catalog::ObjectId sequence_id,
                                                    uint64_t value_count);
  // setval. Ends when every live coordinator has applied it. Fails with 22003 if out of bounds.
  Task<Status> SetSequenceValue(catalog::ObjectId sequence_id, int64_t value, bool is_called);

  // Call it for each ResponseBatch, before using the responses; it costs an uncontended mutex.
  void ReportDurablePosition(NodeId node_id, Incarnation incarnation, uint64_t position);

  // The workers that this loop must keep pinging. The listeners also run when these change.
  const std::vector<NodeId>& probed_worker_ids() const { return probed_worker_ids_; }
  // Tells the primary which workers have just answered, and which have not. Both must be ascending.
  void ReportReachableWorkers(std::vector<NodeId> worker_ids, std::vector<NodeId> silent_ids);

  // Tells the primary why this coordinator cannot write that backup. An empty `error` ends that.
  void ReportBackupError(uint64_t backup_id, const std::string& error);

  // Lets this coordinator, if it is restarting, go on without hearing from `node_id`.
  void WaiveCoordinator(NodeId node_id);
  // Undoes one call of WaiveCoordinator.
  void WithdrawWaiver(NodeId node_id);

 private:
  friend class AnnouncementDelay;
  friend class LockHandle;
  friend class Service;

  void Refresh();
  Task<Result<CommandResult>> Submit(Command command, int64_t deadline_us);
  void ReportApplied();
  void PostReport();
  // Whether `block` ends beyond what a generation would skip. See kSkippedSequenceValueCount.
  bool NeedsHistorySync(catalog::ObjectId sequence_id, const SequenceBlock& block) const;
  // Waits until a worker has stored a position with a sync_id that the entry at `index` has set, if
  // `has_new_sync_id`, or else a later one.
  Task<Status> SyncHistory(LogIndex index, bool has_new_sync_id, int64_t deadline_us);
  // For the entry at `index`, which has set a sequence's value. Fails with 08007.
  Task<Status> WaitUntilAssignmentStored(LogIndex index);
  Task<Result<LockHandle>> RequestLocks(LockMode mode, std::vector<TableId> table_ids,
                                        int64_t deadline_us, int32_t process_id);
  Task<Result<LockHandle>> RequestLock(LockRequest request, int64_t deadline_us,
                                       int32_t process_id = 0);
  LockHandle MarkAcquired(LockHandle handle);
  Task<Status> WaitForRunningStatements(std::vector<TableId> table_ids, int64_t deadline_us,
                                        int32_t process_id);
  // Returns false if `deadline_us` passes first.
  Task<Result<bool>> WaitUntilDrained(LockId lock_id, int64_t deadline_us);

  Service& service_;
  SharedState& shared_state_;
  EventLoop& loop_;
  const size_t loop_index_;

  SnapshotPtr snapshot_;
  NodeId node_id_ = 0;
  SessionId session_id_ = 0;
  int64_t lease_expiry_us_ = 0;
  std::string unavailability_reason_;
  LogIndex everywhere_applied_index_ = 0;
  std::vector<LockId> undrained_lock_ids_;  // On any coordinator, as of the index above.
  std::vector<LockId> acknowledged_lock_ids_;
  std::multiset<LogIndex> delay_indexes_;  // At which each AnnouncementDelay began.
  std::vector<NodeId> probed_worker_ids_;
  std::map<catalog::ObjectId, SequenceBlock> synced_blocks_;

  Function<int64_t()> commit_time_source_;
  std::vector<Callback> listeners_;
  std::map<uint64_t, Promise<>> change_waiters_;
  uint32_t lock_count_ = 0;
  std::map<LockId, LockOwner> lock_owners_;
  std::set<LockId> held_lock_ids_;  // Those that their handles still have to release.
  uint64_t request_count_ = 0;
  std::map<uint64_t, Promise<Result<CommandResult>>> pending_results_;
};

}  // namespace kintsugi::metadata
