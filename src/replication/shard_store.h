#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "common/function.h"
#include "replication/checkpointer.h"
#include "replication/host.h"
#include "replication/pinned_commit.h"
#include "replication/placement_health.h"
#include "replication/shard_connection.h"
#include "replication/shard_log.h"
#include "replication/shard_state.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {

// Keeps one placement's file in step with its log, whatever its role: it replays, commits and
// reverts entries, and replaces the file.
//
//   checkpointed_lsn <= file_lsn <= applied_lsn <= last_lsn        durable_lsn <= last_lsn
//
// Entries up to applied_lsn have run in the file's open SQLite transaction, and those up to
// file_lsn are committed. Only entries that are durable on every active placement may be committed,
// so reverting the open transaction always removes an unacknowledged tail.
class ShardStore {
 public:
  ShardStore(Host& host, std::shared_ptr<storage::ShardDirectory> directory, ShardId shard_id,
             bool has_file);

  ShardId shard_id() const { return shard_id_; }
  const std::shared_ptr<storage::PagePool>& pool() const { return connection_.directory().pool(); }
  ShardLog& log() { return log_; }
  const ShardLog& log() const { return log_; }
  ShardConnection& connection() { return connection_; }
  const ShardConnection& connection() const { return connection_; }
  Checkpointer& checkpointer() { return checkpointer_; }
  const Checkpointer& checkpointer() const { return checkpointer_; }
  PlacementHealth& health() { return health_; }
  const PlacementHealth& health() const { return health_; }
  Lsn last_lsn() const { return log_.last_lsn(); }
  bool is_busy() const { return connection_.is_busy(); }
  const Status& fault() const { return health_.fault(); }

  // False until the first background job has read the file's state.
  bool is_loaded() const { return is_loaded_; }
  void ReportFault(const Status& fault);
  // For a placement without a healthy peer. It recovers the unreadable pages that it can.
  void ClearFault();
  // Whether ClearFault() has started a search for those pages, during which the placement serves.
  bool is_scanning_damage() const { return is_scanning_damage_; }
  // Returns true once the fault is known to have cost no row: it was an unreadable page, and every
  // page has been read or rebuilt since. Until then, each call may start that in the background.
  bool VerifyPages();
  // Whether the placement is known to hold no row, or to have an unreadable file.
  bool HasNoCopy() const {
    return is_loaded_ && file_lsn_ == 0 && (last_lsn() == 0 || !health_.recovery_fault().ok());
  }

  // Multiplies the intervals of work that each written shard repeats and no request waits for, so
  // that its rate on a worker does not grow with the number of shards. At least 1.
  int64_t GetDeferralFactor() const;
  // How long a follower collects entries before it replays them. It learns the commit LSN with the
  // next entry, or after this time without one: an earlier notice would only cost a packet.
  static int64_t GetReplayIntervalUs(int64_t deferral_factor);

  // The state and the connection.

  Lsn applied_lsn() const { return applied_lsn_; }
  Lsn file_lsn() const { return file_lsn_; }
  // Requires file_lsn() <= lsn <= last_lsn().
  LogPosition GetPosition(Lsn lsn) const;
  // Whether state() may be read, and reflects the whole log.
  bool is_state_current() const {
    return is_loaded_ && connection_.owner() != ConnectionOwner::kStoreJob && !needs_revert_ &&
           applied_lsn_ == last_lsn();
  }
  const ShardState& state() const { return core().state; }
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
  // Applies some entries up to `lsn` in the background, unless busy. It commits them if they are at
  // most `commit_lsn` and a commit is due. `on_verify` gets the file as of each VERIFY entry.
  using VerifyHandler = Function<void(Lsn, std::shared_ptr<const storage::ShardSnapshot>)>;
  void Replay(Lsn lsn, Lsn commit_lsn, VerifyHandler on_verify = {}, bool has_low_priority = false);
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
  // For a worker that is stopping, and does not lead the shard. Returns the file to the commit that
  // exports need, so that the next process retains it before it replays the log. The store stays
  // busy for good. Call it until it returns true.
  bool RewindForExports();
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
  // Digests the rows of `snapshot` in the background. A failure other than a lost page is a fault,
  // and skips `done`. Neither happens after `owner` has expired.
  void ComputeDigest(std::shared_ptr<const storage::ShardSnapshot> snapshot, Lifetime& owner,
                     Function<void(Result<uint64_t>)> done);
  // See storage::ShardDirectory::IsUnverified.
  void MarkVerified();
  uint64_t GetSizeBytes() const { return core().file.GetSizeBytes(); }
  // Reads a page from the disk in the background, without making the store busy.
  void PrefetchPage(uint32_t page_number, Callback done);
  // Closes the connection unless it is in use, or was used since the last call. Otherwise its
  // commit is no longer deferred.
  bool TryClose();
  // Makes the commit due that must precede that.
  void ShortenCommitInterval() { commit_interval_us_ = kMicrosecondsPerMillisecond; }

  // These discard the log, and what the file has not committed. They require !is_busy(). All but
  // Erase() keep the log if they fail.

  // Makes the last commit durable, and continues from there. It keeps the later log entries that
  // are part of `history`.
  void ResetToCommonPrefix(const EpochHistory& history, Function<void(Status)> done);
  // A damaged or disputed file is quarantined. Another joins storage::ReplacedFiles.
  void InstallImage(std::unique_ptr<storage::ImageWriter> image, Function<void(Status)> done);
  // Empties the shard. It keeps the file likewise, but an intact one only if `is_replaced`.
  void Erase(bool is_replaced, Function<void(Status)> done);
  // Call it in each poll of the placement.
  void ContinueErasure();

  // After an operator has accepted a loss: applies what it can of the log, and discards it. It
  // skips each entry that fails, and stops at an unreadable one. Call it on every tick until it
  // returns true, while the placement has no role.
  bool Salvage(Epoch epoch);
  bool is_salvaging() const { return is_salvaging_; }

 private:
  // The progress of freeing dropped trees, or of a compaction.
  struct Reclamation;

  // An Erase() that waits for the reset of the log to be durable.
  struct Erasure {
    storage::SyncSequence reset_sequence;
    bool is_replaced;
    Function<void(Status)> done;
  };

  using Core = ShardConnection::Core;
  Core& core() const { return connection_.core(); }
  // Keeps the log up to `kept_lsn` if that is after the file's LSN.
  void ReplaceFile(Function<Status(storage::ShardFile&)> change, Function<void(Status)> done,
                   Lsn kept_lsn = 0);
  void ReportRecoveryFault(const Status& fault, Lsn failed_lsn);
  void AdoptFileState();
  void ResetLog() { log_.Reset(state().applied_epoch(), file_lsn_); }
  void StartOpen();
  void StartRevert();
  // Returns false if the file is not open.
  bool StartDamageScan();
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

  Host& host_;
  const ShardId shard_id_;
  PlacementHealth health_;
  ShardConnection connection_;
  ShardLog log_;
  Lsn applied_lsn_ = 0;
  Lsn changed_rows_lsn_ = 0;
  Lsn file_lsn_ = 0;
  Epoch file_epoch_ = 0;
  LogicalTime file_timestamp_;
  Checkpointer checkpointer_;

  bool is_loaded_ = false;
  bool is_open_requested_ = false;
  bool needs_revert_ = false;
  bool needs_page_recovery_ = false;  // It is part of the next revert.
  bool is_scanning_damage_ = false;
  int64_t verification_retry_time_us_ = 0;
  std::optional<Erasure> erasure_;

  // The size of the uncommitted pages, which is slow to read, as of an applied LSN.
  Lsn measured_lsn_ = 0;
  uint64_t uncommitted_bytes_ = 0;
  int64_t first_uncommitted_time_us_ = 0;
  int64_t commit_interval_us_ = kMicrosecondsPerSecond;

  // shard_store_salvage.cc.
  Lsn skipped_lsn_ = 0;  // The entry whose statements a salvage omits.
  Epoch salvaged_epoch_ = 0;
  bool is_salvaging_ = false;
  int64_t salvage_retry_time_us_ = 0;

  // shard_store_compaction.cc.
  bool is_reclamation_job_due_ = false;  // It starts with the next Commit().
  std::shared_ptr<Reclamation> reclamation_;

  // shard_store_pins.cc.
  std::unique_ptr<FrozenCommit> frozen_commit_;
  uint64_t retained_snapshot_number_ = 0;
  PinnedCommitPointer rewound_commit_;  // It keeps the log from being trimmed.
  bool is_rewound_ = false;

  Lifetime lifetime_;
  Lifetime file_lifetime_;  // Expires when the file is replaced.
};

}  // namespace kintsugi::replication
