#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/function.h"
#include "replication/host.h"
#include "replication/pinned_commit.h"
#include "replication/shard_state.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {

// Who has a placement's SQLite connection. Every other owner takes it from kEventLoop, and returns
// it there. src/shard/README.md says what may run under each.
enum class ConnectionOwner {
  kEventLoop,
  kEntryWriter,  // The connection holds the changes of an entry that is only partly logged.
  // Background jobs:
  kStatementBatch,
  kLongStatement,
  kStoreJob,  // Load, replay, commit, revert or erasure. It owns the state and the file too.
};

// One placement's log records, file and replicated state, whatever its role.
//
//   checkpointed_lsn <= file_lsn <= applied_lsn <= last_lsn        durable_lsn <= last_lsn
//
// Entries up to applied_lsn have run in the file's open SQLite transaction, and those up to
// file_lsn are committed. Only entries that are durable on every active placement may be committed,
// so reverting the open transaction always removes an unacknowledged tail.
//
// The file's connection and the state belong to one job at a time: the event loop, or a background
// job while is_busy(). A job that ends schedules a poll of the placement.
class ShardStore {
 public:
  ShardStore(Host& host, std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id,
             bool has_file);

  ShardId shard_id() const { return shard_id_; }
  const std::shared_ptr<storage::PagePool>& pool() const { return directory_->pool(); }
  // False until the first background job has read the file's state.
  bool is_loaded() const { return is_loaded_; }
  ConnectionOwner connection_owner() const { return connection_owner_; }
  // Whether a background job has the connection.
  bool is_busy() const { return connection_owner_ > ConnectionOwner::kEntryWriter; }
  // Whether a step of a checkpoint is running.
  bool is_checkpointing() const { return is_checkpointing_; }
  // The first storage fault or divergence since ClearFault().
  const Status& fault() const { return fault_; }
  void ReportFault(const Status& fault);
  // For a placement without a healthy peer. It first recovers the unreadable pages that it can.
  void ClearFault();
  // Returns true once the fault is known to have cost no row: it was an unreadable page, and every
  // page has been read or rebuilt since. Until then, each call may start that in the background.
  bool VerifyPages();
  // Whether fault() satisfies IsDivergence(), and no known damage explains it.
  bool HasDiverged() const;
  // Whether another fault was XX001. That lasts through ClearFault() and restarts, until the file
  // is replaced.
  bool is_damaged() const { return is_damaged_; }
  // Whether a repair must replace the file, instead of continuing from it.
  bool NeedsCopy() const {
    return is_damaged_ || (!fault_.ok() && !fault_.HasCode(sqlstate::kDiskFull));
  }
  // The same for a new repair. After a shortage of space, either the log or a copy may be the one
  // that fits, so the results alternate.
  bool ChooseCopy();
  // Whether the placement is known to hold no row, or to have an unreadable file.
  bool HasNoCopy() const {
    return is_loaded_ && file_lsn_ == 0 && (last_lsn_ == 0 || !recovery_fault_.ok());
  }
  // Why the file cannot be loaded or the log cannot be replayed. Unlike fault(), it lasts through
  // the retries until one succeeds.
  const Status& recovery_fault() const { return recovery_fault_; }

  // Multiplies the intervals of work that each written shard repeats and no request waits for, so
  // that its rate on a worker does not grow with the number of shards. At least 1.
  int64_t GetDeferralFactor() const;

  // The log.

  Lsn last_lsn() const { return last_lsn_; }
  Epoch last_epoch() const { return last_epoch_; }
  Lsn GetDurableLsn();
  Lsn Append(Epoch epoch, std::string_view entry);
  // Keeps the records above `lsn` for a repair target. kNoPin releases them.
  void PinLog(Lsn lsn);
  static constexpr Lsn kNoPin = UINT64_MAX;
  // The size of the log, of all shards, that PinLog() keeps from being trimmed.
  uint64_t GetPinnedLogBytes() const { return host_.log().GetBytesAfter(shard_id_, pinned_lsn_); }
  // After an unreadable record: a target that is behind the file needs a copy instead of the log.
  void AvoidCommittedLogRecords() { min_catch_up_lsn_ = file_lsn_; }
  Lsn min_catch_up_lsn() const { return min_catch_up_lsn_; }

  // The state and the connection.

  Lsn applied_lsn() const { return applied_lsn_; }
  Lsn file_lsn() const { return file_lsn_; }
  // That of state(), or of the state before the job that owns it.
  uint64_t applied_schema_version() const {
    return connection_owner_ == ConnectionOwner::kStoreJob ? schema_version_before_job_
                                                           : core_->state.schema_version();
  }
  // Whether state() may be read, and reflects the whole log.
  bool is_state_current() const {
    return is_loaded_ && connection_owner_ != ConnectionOwner::kStoreJob && !needs_revert_ &&
           applied_lsn_ == last_lsn_;
  }
  const ShardState& state() const { return core_->state; }
  // Returns null while is_busy(), after a fault, and until a job that it requests has opened it.
  storage::Database* GetDatabase();
  // For ExecuteOptions::last_row_id. It is ahead of the state's by the row ids of open
  // transactions, and so survives a revert. It lives as long as any background job. Requires
  // is_state_current().
  std::atomic<int64_t>& GetRowIdCounter();
  // Records an entry that the leader has executed and appended.
  void Record(rpc::LogEntry entry, WriteResult result, StatementList statements);
  // Runs `work` on the connection in the background. It must not touch the state. Requires
  // GetDatabase(). Unbounded work needs a group for EventLoop::RunLongJob().
  void RunInBackground(Function<void(storage::Database&)> work, Callback done,
                       ConnectionOwner owner = ConnectionOwner::kLongStatement,
                       std::optional<uint64_t> long_job_group_id = {});
  // The group of all of a worker's jobs that replay or undo mass writes.
  static constexpr uint64_t kReplayJobGroupId = 0;
  // Jobs call these by themselves.
  void AcquireConnection(ConnectionOwner owner);
  void ReleaseConnection(ConnectionOwner owner);
  // Applies some entries up to `lsn` in the background, unless busy. It commits them if they are at
  // most `commit_lsn` and a commit is due. `on_verify` gets the file as of each VERIFY entry.
  using VerifyHandler = Function<void(Lsn, std::shared_ptr<const storage::ShardSnapshot>)>;
  void Replay(Lsn lsn, Lsn commit_lsn, VerifyHandler on_verify = {});
  // Returns to file_lsn, as soon as the store is not busy.
  void Revert();

  // The file.

  // Whether the tables differ from the last commit, a client's open transaction aside.
  bool has_uncommitted_rows() const { return changed_rows_lsn_ > file_lsn_; }
  // Whether committing takes longer than a short read should wait. Requires !is_busy().
  bool HasLargeUncommittedChange() const;
  // How urgent a commit is: 1 or more means due.
  int GetCommitUrgency();
  // Commits up to applied_lsn. Requires that there is no savepoint. Does nothing unless the event
  // loop has the connection.
  void Commit();
  // Makes a running compaction give the connection back soon.
  void NoteWaitingWork();
  // Returns the last commit, or null if it is not accessible now.
  std::shared_ptr<const storage::ShardSnapshot> CreateSnapshot();
  // The same, with the log that follows it.
  PinnedCommitPointer PinLastCommit();
  // What a leader's short reads use while a job of unbounded length owns the state and the file.
  struct FrozenCommit {
    std::shared_ptr<const storage::ShardSnapshot> image;
    Lsn lsn;
    uint64_t schema_version;
    // The later entry that nothing may reveal until the file has committed it, or zero.
    Lsn hidden_lsn;
  };
  // Returns false if the last commit is inaccessible, or lacks the rows of a recorded entry.
  bool FreezeLastCommit(Lsn hidden_lsn);
  void ReleaseFrozenCommit() { frozen_commit_ = nullptr; }
  const FrozenCommit* frozen_commit() const { return frozen_commit_.get(); }
  // The highest timestamp of a committed entry.
  LogicalTime file_timestamp() const { return file_timestamp_; }
  // Digests the rows of `snapshot` in the background. A failure is a fault, and skips `done`.
  // Neither happens after `owner` has expired.
  void ComputeDigest(std::shared_ptr<const storage::ShardSnapshot> snapshot, Lifetime& owner,
                     Function<void(uint64_t)> done);
  uint64_t GetSizeBytes() const { return core_->file.GetSizeBytes(); }
  // Reads a page from the disk in the background, without making the store busy.
  void PrefetchPage(uint32_t page_number, Callback done);
  // The commits that are not durable in the file.
  struct Backlog {
    bool IsEmpty() const {
      return entry_count == 0 && size_bytes == 0 && file_excess != storage::FileExcess::kReleasable;
    }

    uint64_t entry_count;
    uint64_t size_bytes;
    int64_t first_commit_time_us;
    int64_t last_commit_time_us;
    bool holds_descriptor;  // The connection is closed, but the file stays open for these commits.
    storage::FileExcess file_excess;
    storage::EvictionSizes eviction;
  };
  Backlog GetCheckpointBacklog() const;
  // Begins or continues to make them durable, by about `size_bytes` in the background. After the
  // last step the log may drop their entries. `done` also runs if the store is destroyed.
  void RunCheckpointStep(int64_t size_bytes, Function<void(bool is_finished)> done);
  // Runs PageStore::EvictPages in the background. `done` also runs if the store is destroyed.
  void EvictPages(Function<void(uint64_t size_bytes)> done);
  // Runs one step of ShardFile::BackfillChecksums. `done` also runs if the store is destroyed.
  void BackfillChecksums(Function<void(Status)> done);
  // Closes the connection unless it is in use, or was used since the last call. Otherwise its
  // commit is no longer deferred.
  bool TryClose();
  // Whether some shard of the worker has just failed to open its file for lack of a descriptor.
  bool IsShortOfDescriptors() const;
  // Returns true once for every few seconds in which this shard and all that wait have failed.
  bool TakeOpenTimeout();

  // These discard the log, and what the file has not committed. They require !is_busy(). All but
  // Erase() keep the log if they fail.

  // Makes the last commit durable, and continues from there. It keeps the later log entries that
  // are part of `history`.
  void ResetToCommonPrefix(const EpochHistory& history, Function<void(Status)> done);
  // A damaged file is kept under another name.
  void InstallImage(std::unique_ptr<storage::ImageWriter> image, Function<void(Status)> done);
  // Empties the shard. The file of a faulty placement is kept under another name.
  void Erase(Function<void(Status)> done);
  // Call it in each poll of the placement.
  void ContinueErasure();

  // After an operator has accepted a loss: applies what it can of the log, and discards it. It
  // skips each entry that fails, and stops at an unreadable one. Call it on every tick until it
  // returns true, while the placement has no role.
  bool Salvage(Epoch epoch);
  bool is_salvaging() const { return is_salvaging_; }

 private:
  // Shared with background jobs.
  struct Core {
    Core(std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id)
        : file(std::move(directory), shard_id) {}
    // Closes the connection, runs `change`, and reads the state of the file's last commit.
    Status Reload(Function<Status(storage::ShardFile&)> change);
    // Opens the connection. Fails with XX001 if the file was removed or replaced while closed.
    Status Reopen(Lsn expected_lsn);
    Status Commit();

    storage::ShardFile file;
    ShardState state;
    std::atomic<int64_t> last_row_id = 0;
  };

  // The progress of freeing dropped trees, or of a compaction.
  struct Reclamation;

  // An Erase() that waits for the reset of the log to be durable.
  struct Erasure {
    storage::SyncSequence reset_sequence;
    Function<void(Status)> done;
  };

  void RunJob(Function<Status(Core&)> work, Function<void(Status)> done,
              ConnectionOwner owner = ConnectionOwner::kStoreJob,
              std::optional<uint64_t> long_job_group_id = {}, bool is_short = false);
  // Returns the last entry of the log that `history` contains too, or zero.
  Lsn FindCommonLsn(const EpochHistory& history) const;
  // Keeps the log up to `kept_lsn` if that is after the file's LSN.
  void ReplaceFile(Function<Status(storage::ShardFile&)> change, Function<void(Status)> done,
                   Lsn kept_lsn = 0);
  void ReportRecoveryFault(const Status& fault, Lsn failed_lsn);
  void AdoptFileState();
  Status AdoptLogRange();
  // Whether the file is a copy whose installation ended before it had reset the log.
  bool IsLogBehindFile() const;
  void ResetLog();
  void TruncateLog(Lsn lsn);
  // Notes that the log ends at (`epoch`, `lsn`), durably once the sync `sequence` is.
  void SetLogEnd(Epoch epoch, Lsn lsn, storage::SyncSequence sequence);
  // Runs Core::Reload. The store stays busy while the file waits for a descriptor after `change`.
  void RunReloadJob(Function<Status(storage::ShardFile&)> change, Function<void(Status)> done);
  void StartOpen();
  // Returns whether `status` is a shortage of descriptors, which is no fault. The store is then
  // polled again after a delay.
  bool PostponeOpen(const Status& status);
  void StartRevert();
  void StartCommitInterval();
  // Pins it for the snapshots that were opened since the last call. Call it before any commit.
  void RetainLastCommit();
  void NoteCommitted();
  // shard_store_compaction.cc.
  void PlanReclamation();
  void EndReclamation();
  void ScanDroppedTrees();
  void ScheduleReclamationJob(int64_t delay_us);
  void StartReclamationJob();
  void StartCompactionRound();
  void UpdateTrimLsn();

  Host& host_;
  const std::shared_ptr<storage::ShardDirectory> directory_;
  const ShardId shard_id_;
  const std::shared_ptr<Core> core_;
  Status fault_;
  Status recovery_fault_;
  Lsn failed_lsn_ = 0;   // The entry that caused recovery_fault_, or zero if the file did.
  Lsn skipped_lsn_ = 0;  // The entry whose statements a salvage omits.
  Epoch salvaged_epoch_ = 0;
  bool is_salvaging_ = false;
  int64_t salvage_retry_time_us_ = 0;
  bool is_damaged_ = false;
  bool has_tried_log_repair_ = false;
  enum class PageFault { kNone, kUnverified, kVerified };
  PageFault page_fault_ = PageFault::kNone;
  int64_t verification_retry_time_us_ = 0;
  std::optional<Erasure> erasure_;

  bool is_loaded_ = false;
  ConnectionOwner connection_owner_ = ConnectionOwner::kEventLoop;
  bool is_open_ = false;
  bool is_open_requested_ = false;
  bool was_used_ = false;
  bool needs_revert_ = false;
  bool needs_page_recovery_ = false;  // It is part of the next revert.
  bool is_checkpointing_ = false;
  bool is_reclamation_job_due_ = false;  // It starts with the next Commit().
  std::unique_ptr<FrozenCommit> frozen_commit_;
  std::shared_ptr<Reclamation> reclamation_;

  Lsn last_lsn_ = 0;
  Epoch last_epoch_ = 0;
  Lsn durable_lsn_ = 0;
  Lsn applied_lsn_ = 0;
  uint64_t schema_version_before_job_ = 0;
  Lsn changed_rows_lsn_ = 0;
  Lsn file_lsn_ = 0;
  Lsn checkpointed_lsn_ = 0;
  Lsn checkpointing_lsn_ = 0;  // What the unfinished checkpoint covers, or zero.
  // The size of the uncommitted pages, which is slow to read, as of an applied LSN.
  Lsn measured_lsn_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  Lsn pinned_lsn_ = kNoPin;
  std::multiset<Lsn> pinned_commit_lsns_;
  uint64_t retained_snapshot_number_ = 0;
  LogicalTime file_timestamp_;
  Lsn min_catch_up_lsn_ = 0;
  // The last LSN of each sync that is in progress.
  std::vector<std::pair<storage::SyncSequence, Lsn>> pending_syncs_;

  int64_t first_use_deadline_us_ = 0;  // Until then, a new and unused connection stays open.
  int64_t first_uncommitted_time_us_ = 0;
  int64_t commit_interval_us_ = kMicrosecondsPerSecond;
  int64_t first_uncheckpointed_time_us_ = 0;
  int64_t last_commit_time_us_ = 0;
  int open_retry_count_ = 0;
  uint64_t seen_successful_retry_count_ = 0;
  bool is_open_postponed_ = false;
  Function<void(Status)> postponed_reload_done_;
  Timer open_timer_{host_.loop()};
  Lifetime lifetime_;
  // Expires when the file is replaced, which makes a running checkpoint meaningless.
  Lifetime file_lifetime_;
};

}  // namespace kintsugi::replication
