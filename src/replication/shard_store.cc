#include "replication/shard_store.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "common/shard_probe.h"
#include "common/shrinkable_limit.h"
#include "io/long_job_group.h"
#include "replication/paced_job.h"
#include "replication/replay.h"
#include "replication/replay_prefetcher.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::replication {
namespace {

// A commit copies every changed page, so the fewer the cheaper; it pauses the shard and a revert
// replays what it has not covered, so the smaller the smoother.
const ShrinkableLimit<uint64_t> kCommitSizeBytes("shard_store.commit_size_bytes", 8 << 20,
                                                 16 << 10);
const ShrinkableLimit<uint64_t> kMaxForegroundCommitBytes("shard_store.max_foreground_commit_bytes",
                                                          1 << 20, 8 << 10);
const ShrinkableLimit<uint64_t> kCommitEntryCount("shard_store.commit_entry_count", 2048, 4);
constexpr int64_t kMeanCommitIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kMinReplayIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kShardsPerDeferralFactor = 32;
constexpr int64_t kMaxDeferralFactor = 16;

const ShrinkableLimit<uint64_t> kReplayBatchBytes("shard_store.replay_batch_bytes", 1 << 20, 512);
constexpr uint64_t kTypicalEntryBytes = 1024;
constexpr int64_t kVerificationRetryIntervalUs = kMicrosecondsPerSecond;

// Storing a prepared bulk load in the state record would cost more than the commit saves.
bool HasLongPreparedTransaction(const ShardState& state) {
  return std::any_of(state.prepared().begin(), state.prepared().end(),
                     [](const auto& prepared) { return prepared.second.statements.is_long(); });
}

bool MayReplayMassWrite(const ShardState& state) {
  return state.has_fragments() || HasLongPreparedTransaction(state);
}

// After a failure the placement still serves its other pages.
Status RecoverPages(storage::ShardFile& file) {
  const Result<uint64_t> page_count = file.RecoverPages();
  if (!page_count.ok()) {
    LOG_ERROR("cannot recover unreadable pages", "shard_id", file.shard_id(), "reason",
              page_count.status().ToString());
  } else if (*page_count != 0) {
    LOG_WARNING("recovered unreadable pages", "shard_id", file.shard_id(), "page_count",
                *page_count);
  }
  return {};
}

}  // namespace

ShardStore::ShardStore(Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                       ShardId shard_id, bool has_file)
    : host_(host),
      shard_id_(shard_id),
      health_(directory->WasDamaged(shard_id)),
      connection_(host, std::move(directory), shard_id),
      log_(host, pool()->disk_budget(), shard_id, /*log_id=*/shard_id),
      checkpointer_(host, connection_, log_, file_lsn_,
                    [this](const Status& fault) { ReportFault(fault); }) {
  auto finish_load = [this](Status status) {
    AdoptFileState();
    needs_revert_ = !status.ok();
    const Status log_status = log_.Load(state().applied_epoch(), file_lsn_);
    if (status.ok()) status = log_status;
    if (!status.ok()) ReportRecoveryFault(status, /*failed_lsn=*/0);
    is_loaded_ = true;
  };
  if (has_file) {
    connection_.RunReloadJob({}, finish_load);
  } else {
    finish_load({});
  }
}

void ShardStore::ReportFault(const Status& fault) {
  if (health_.fault().ok()) {
    KINTSUGI_SHARD_PROBE("placement.fault", shard_id_);
    if (fault.HasCode(sqlstate::kDiskFull)) {
      LOG_ERROR("placement is out of disk space", "shard_id", shard_id_, "reason",
                fault.ToString());
    } else {
      LOG_ERROR("placement is faulty", "shard_id", shard_id_, "reason", fault.ToString());
    }
  }
  if (health_.RecordFault(fault, core().file.NeedsPageRecovery())) {
    auto mark = [file = connection_.ShareFile()] {
      if (const Status status = file->MarkDamaged(); !status.ok()) {
        LOG_WARNING("cannot mark a shard file as damaged", "error", status.ToString());
      }
    };
    host_.loop().RunInBackground(Lane::kBulk, std::move(mark), [] {});
  }
  needs_revert_ = true;
  host_.SchedulePoll(shard_id_);
}

void ShardStore::ClearFault() {
  health_.ClearFault();
  if (!core().file.NeedsPageRecovery() || needs_page_recovery_) return;
  const bool can_serve = health_.recovery_fault().ok() && !is_salvaging_;
  if (!can_serve || !StartDamageScan()) needs_revert_ = needs_page_recovery_ = true;
}

bool ShardStore::StartDamageScan() {
  if (is_scanning_damage_) return true;
  Function<Result<bool>()> scan = core().file.PrepareDamageScan();
  if (!scan) return false;
  is_scanning_damage_ = true;
  auto is_recoverable = std::make_shared<Result<bool>>(false);
  auto finish = [this, is_recoverable, file_token = file_lifetime_.GetToken()] {
    is_scanning_damage_ = false;
    host_.SchedulePoll(shard_id_);
    if (!is_recoverable->ok()) {
      LOG_ERROR("a table has lost pages", "shard_id", shard_id_, "reason",
                is_recoverable->status().ToString());
    } else if (**is_recoverable && !file_token.expired()) {
      // The fault ends the role that uses the connection.
      needs_page_recovery_ = true;
      ReportFault(MakeError(sqlstate::kIoError, "unreadable pages must be rebuilt"));
    }
  };
  RunPacedJob(
      host_, WorkClass::kRepair, long_job_group::kDamageScan,
      [is_recoverable, scan = std::move(scan), file = connection_.ShareFile()]() mutable {
        *is_recoverable = scan();
      },
      lifetime_.Guard(std::move(finish)));
  return true;
}

bool ShardStore::VerifyPages() {
  using PageFault = PlacementHealth::PageFault;
  if (health_.page_fault() != PageFault::kUnverified) {
    return health_.page_fault() == PageFault::kVerified;
  }
  if (is_busy() || host_.GetRunningTimeUs() < verification_retry_time_us_) return false;
  connection_.MarkClosed();
  EndReclamation();
  connection_.RunJob(
      [](Core& core) {
        return core.Reload([](storage::ShardFile& file) {
          return file.RecoverPages(/*checks_all_pages=*/true).status();
        });
      },
      [this](const Status& status) {
        host_.NoteCommit(shard_id_);
        verification_retry_time_us_ = host_.GetRunningTimeUs() + kVerificationRetryIntervalUs;
        if (status.ok()) health_.RecordVerifiedPages();
      },
      ConnectionOwner::kStoreJob, long_job_group::kPageRecovery);
  return false;
}

void ShardStore::ReportRecoveryFault(const Status& fault, Lsn failed_lsn) {
  health_.RecordRecoveryFault(fault, failed_lsn);
  ReportFault(fault);
}

int64_t ShardStore::GetDeferralFactor() const {
  return std::clamp<int64_t>(connection_.directory().GetOpenShardCount() / kShardsPerDeferralFactor,
                             1, kMaxDeferralFactor);
}

int64_t ShardStore::GetReplayIntervalUs(int64_t deferral_factor) {
  return kMinReplayIntervalUs + (deferral_factor - 1) * kMeanCommitIntervalUs / 2;
}

LogPosition ShardStore::GetPosition(Lsn lsn) const {
  KINTSUGI_CHECK(lsn >= file_lsn_ && lsn <= last_lsn());
  if (lsn == last_lsn()) return log_.GetEnd();
  // The log lacks the entry only if it does not continue the file, which is a recovery fault.
  return {lsn == file_lsn_ ? file_epoch_
                           : host_.log().GetEpoch(shard_id_, lsn).value_or(log_.last_epoch()),
          lsn};
}

storage::Database* ShardStore::GetDatabase() {
  if (is_busy() || !health_.fault().ok() || connection_.is_open_postponed()) return nullptr;
  if (needs_revert_) {
    StartRevert();
    return nullptr;
  }
  connection_.MarkUsed();
  if (connection_.is_open() && core().file.database().has_lost_transaction() &&
      KINTSUGI_SAFETY_RULE("revert_after_failed_read")) {
    ReportFault(MakeError(sqlstate::kInternalError, "a rolled back connection was not reverted"));
    return nullptr;
  }
  if (connection_.is_open()) return &core().file.database();
  // The caller's poll may rely on the connection's owner to stay the same.
  if (!std::exchange(is_open_requested_, true)) {
    host_.loop().Defer(lifetime_.Guard([this] { StartOpen(); }));
  }
  return nullptr;
}

void ShardStore::StartOpen() {
  is_open_requested_ = false;
  if (is_busy() || needs_revert_) return;
  connection_.StartOpen(file_lsn_, [this](const Status& status) {
    if (!status.ok()) return ReportFault(status);
    PlanReclamation();
    host_.NoteFileOpened(shard_id_);
  });
}

std::atomic<int64_t>& ShardStore::GetRowIdCounter() {
  if (core().last_row_id < core().state.last_row_id()) {
    core().last_row_id = core().state.last_row_id();
  }
  return core().last_row_id;
}

void ShardStore::Record(rpc::LogEntry entry, WriteResult result, StatementList statements) {
  if (applied_lsn_ == file_lsn_) StartCommitInterval();
  if (entry.kind() == rpc::LogEntry::WRITE || entry.kind() == rpc::LogEntry::SCHEMA_CHANGE ||
      entry.kind() == rpc::LogEntry::COMMIT_PREPARED) {
    changed_rows_lsn_ = last_lsn();
  }
  core().state.Record(last_lsn(), std::move(entry), std::move(result), std::move(statements));
  applied_lsn_ = last_lsn();
}

void ShardStore::RunInBackground(Function<void(storage::Database&)> work, Callback done,
                                 ConnectionOwner owner, std::optional<uint64_t> long_job_group_id) {
  KINTSUGI_CHECK(connection_.is_open());
  connection_.RunJob(
      [work = std::move(work)](Core& core) mutable {
        work(core.file.database());
        return Status();
      },
      [done = std::move(done)](const Status& /*status*/) mutable { done(); }, owner,
      long_job_group_id);
}

void ShardStore::Replay(Lsn lsn, Lsn commit_lsn, VerifyHandler on_verify, bool has_low_priority) {
  if (GetDatabase() == nullptr || applied_lsn_ >= lsn) return;
  RetainLastCommit();
  if (applied_lsn_ == file_lsn_) StartCommitInterval();
  struct Progress {
    Lsn committed_lsn = 0;
    std::shared_ptr<const storage::ShardSnapshot> verified_snapshot;
  };
  auto progress = std::make_shared<Progress>();
  // A salvage must know exactly which record is unreadable.
  uint64_t batch_bytes = is_salvaging_ ? 1 : kReplayBatchBytes;
  // Each slice of a catch-up would otherwise read its whole backlog.
  if (lsn < commit_lsn) {
    batch_bytes = std::min(batch_bytes, (lsn - applied_lsn_) * kTypicalEntryBytes);
  }
  const bool is_skipped = is_salvaging_ && applied_lsn_ + 1 == skipped_lsn_;
  const bool is_long = MayReplayMassWrite(core().state);
  auto work = [read = host_.log().PrepareRead(shard_id_, applied_lsn_ + 1, batch_bytes), lsn,
               commit_lsn, is_skipped, is_long, progress](Core& core) -> Status {
    ASSIGN_OR_RETURN(const std::vector<storage::LogRecord> records, read());
    rpc::LogEntry::Kind kind = rpc::LogEntry::NO_OPERATION;
    ReplayPrefetcher prefetcher(core.file);
    for (std::span remaining(records); !remaining.empty(); remaining = remaining.subspan(1)) {
      const storage::LogRecord& record = remaining.front();
      if (record.lsn > lsn || kind == rpc::LogEntry::VERIFY) break;
      if (!is_long && MayReplayMassWrite(core.state)) break;
      RETURN_IF_ERROR(prefetcher.PrepareNextRecord(remaining));
      ASSIGN_OR_RETURN(kind,
                       ReplayEntry(core.file, core.state, record.lsn, record.payload, is_skipped));
    }
    if (core.state.applied_lsn() > commit_lsn || core.state.has_fragments()) return {};
    if (kind != rpc::LogEntry::VERIFY && !is_skipped &&
        (core.file.GetUncommittedBytes() < kCommitSizeBytes ||
         HasLongPreparedTransaction(core.state))) {
      return {};
    }
    RETURN_IF_ERROR(core.Commit());
    progress->committed_lsn = core.state.applied_lsn();
    if (kind == rpc::LogEntry::VERIFY) progress->verified_snapshot = core.file.CreateSnapshot();
    return {};
  };
  connection_.RunJob(
      std::move(work),
      [this, progress, on_verify = std::move(on_verify)](const Status& status) mutable {
        if (!status.ok()) return ReportRecoveryFault(status, core().state.applied_lsn() + 1);
        applied_lsn_ = changed_rows_lsn_ = core().state.applied_lsn();
        if (applied_lsn_ >= std::min(health_.failed_lsn(), last_lsn()))
          health_.ClearRecoveryFault();
        if (progress->committed_lsn != 0) NoteCommitted();
        if (progress->verified_snapshot && on_verify) {
          on_verify(applied_lsn_, std::move(progress->verified_snapshot));
        }
      },
      ConnectionOwner::kStoreJob,
      has_low_priority ? long_job_group::kCatchUp
      : is_long        ? std::optional(long_job_group::kReplay)
                       : std::nullopt);
}

void ShardStore::Revert() {
  if (!connection_.is_open() && !is_busy()) return;
  needs_revert_ = true;
  if (!is_busy()) StartRevert();
}

bool ShardStore::HasLargeUncommittedChange() const {
  return connection_.is_open() && core().file.GetUncommittedBytes() >= kCommitSizeBytes;
}

int ShardStore::GetCommitUrgency() {
  if (is_reclamation_job_due_ && applied_lsn_ == file_lsn_ && !is_busy()) return 1;
  if (applied_lsn_ == file_lsn_ || is_busy() || !connection_.is_open() || needs_revert_) return 0;
  if (core().state.has_fragments() || HasLongPreparedTransaction(core().state)) return 0;
  if (std::exchange(measured_lsn_, applied_lsn_) != applied_lsn_) {
    uncommitted_bytes_ = core().file.GetUncommittedBytes();
  }
  const int64_t age_us = host_.GetRunningTimeUs() - first_uncommitted_time_us_;
  return static_cast<int>(
      std::max({uncommitted_bytes_ / kCommitSizeBytes.value(),
                (applied_lsn_ - file_lsn_) / kCommitEntryCount,
                static_cast<uint64_t>(age_us / commit_interval_us_),
                static_cast<uint64_t>(pool()->disk_budget().ShouldAwaitTrim())}));
}

void ShardStore::Commit() {
  // GetDatabase() also succeeds while the entry writer has the connection, but no job may start.
  if (connection_.owner() != ConnectionOwner::kEventLoop) return;
  if (is_reclamation_job_due_ && applied_lsn_ == file_lsn_ && GetDatabase() != nullptr) {
    return StartReclamationJob();
  }
  if (applied_lsn_ == file_lsn_ || GetDatabase() == nullptr || core().state.has_fragments()) return;
  RetainLastCommit();
  auto work = [](Core& core) { return core.Commit(); };
  auto finish = [this](const Status& status) {
    status.ok() ? NoteCommitted() : ReportFault(status);
  };
  const bool is_short = core().file.GetUncommittedBytes() <= kMaxForegroundCommitBytes &&
                        !HasLongPreparedTransaction(core().state) &&
                        !core().state.HasPendingTableChanges();
  if (is_short && pool()->HasFreeMemory(/*is_bulk=*/false)) {
    const Status status = [&] {
      const storage::NonBlockingScope scope;
      return work(core());
    }();
    if (!status.HasCode(kNotCachedCode)) return finish(status);
  }
  connection_.RunJob(work, finish, ConnectionOwner::kStoreJob, /*long_job_group_id=*/{}, is_short);
}

std::shared_ptr<const storage::ShardSnapshot> ShardStore::CreateSnapshot() {
  // A job that leaves the state alone neither commits nor closes the file.
  const bool is_accessible =
      is_busy() ? connection_.owner() != ConnectionOwner::kStoreJob : GetDatabase() != nullptr;
  return is_accessible ? core().file.CreateSnapshot() : nullptr;
}

void ShardStore::ComputeDigest(std::shared_ptr<const storage::ShardSnapshot> snapshot,
                               Lifetime& owner, Function<void(Result<uint64_t>)> done) {
  auto digest = std::make_shared<Result<uint64_t>>(0);
  host_.loop().RunInBackground(
      Lane::kBulk,
      [snapshot = std::move(snapshot), digest] { *digest = snapshot->ComputeContentDigest(); },
      owner.Guard([this, digest, done = std::move(done)]() mutable {
        const bool is_fault = !digest->ok() && !storage::IsLostPageError(digest->status());
        is_fault ? ReportFault(digest->status()) : done(*digest);
      }));
}

void ShardStore::MarkVerified() {
  if (!connection_.directory().IsUnverified(shard_id_)) return;
  host_.loop().RunInBackground(
      Lane::kBulk, [file = connection_.ShareFile()] { file->MarkVerified(); }, [] {});
}

void ShardStore::PrefetchPage(uint32_t page_number, Callback done) {
  host_.page_reads().AddRead(connection_.ShareFile(), page_number, std::move(done));
}

bool ShardStore::TryClose() {
  if (!connection_.is_open()) return true;
  commit_interval_us_ = std::min(commit_interval_us_, kMeanCommitIntervalUs);
  return connection_.TryClose(/*has_uncommitted_entries=*/applied_lsn_ != file_lsn_);
}

void ShardStore::ResetToCommonPrefix(const EpochHistory& history, Function<void(Status)> done) {
  const Lsn common_lsn = log_.FindCommonLsn(history);
  // If no dropped entry is applied, the connection stays open and keeps its cache.
  if (common_lsn != 0 && common_lsn >= applied_lsn_ && !needs_revert_ &&
      health_.recovery_fault().ok() && !is_salvaging_) {
    KINTSUGI_PROBE("placement.keeps_connection");
    log_.Truncate(common_lsn);
    return done({});
  }
  ReplaceFile([](storage::ShardFile& file) { return file.Checkpoint(); }, std::move(done),
              common_lsn);
}

void ShardStore::InstallImage(std::unique_ptr<storage::ImageWriter> image,
                              Function<void(Status)> done) {
  ReplaceFile(
      [image = std::move(image),
       quarantines = health_.is_damaged() || health_.HasDiverged() ||
                     health_.is_disputed()](storage::ShardFile& file) mutable {
        if (!quarantines) file.KeepReplacedFile();
        return file.Install(std::move(image), quarantines);
      },
      [this, done = std::move(done)](const Status& status) mutable {
        if (status.ok()) health_.ClearDamage();
        done(status);
      });
}

// The log goes first: after a crash, a trimmed log without its file would count as damage.
void ShardStore::Erase(bool is_replaced, Function<void(Status)> done) {
  connection_.Acquire(ConnectionOwner::kStoreJob);
  erasure_ = {host_.log().Reset(shard_id_, /*lsn=*/0, /*epoch=*/0), is_replaced, std::move(done)};
  host_.SchedulePollAfterSync(shard_id_);
}

void ShardStore::ContinueErasure() {
  if (!erasure_ || host_.log().GetDurableSequence() < erasure_->reset_sequence) return;
  connection_.Release(ConnectionOwner::kStoreJob);
  log_.set_checkpointed_lsn(0);
  log_.SetEnd(/*epoch=*/0, /*lsn=*/0, erasure_->reset_sequence);
  ReplaceFile(
      [quarantines = health_.NeedsCopy() || health_.is_disputed(),
       is_replaced = erasure_->is_replaced](storage::ShardFile& file) {
        if (quarantines) return file.Quarantine();
        if (is_replaced) file.KeepReplacedFile();
        return file.Delete();
      },
      [this, done = std::move(erasure_->done)](const Status& status) mutable {
        if (status.ok()) health_.ClearDamage();
        done(status);
      });
  erasure_.reset();
}

void ShardStore::ReplaceFile(Function<Status(storage::ShardFile&)> change,
                             Function<void(Status)> done, Lsn kept_lsn) {
  file_lifetime_.Reset();
  EndReclamation();
  log_.UnpinAllCommits();
  connection_.MarkClosed();
  // A failed change may drop the commits that are not durable. A revert then finds what is left.
  applied_lsn_ = changed_rows_lsn_ = file_lsn_ = log_.checkpointed_lsn();
  checkpointer_.Abandon();
  connection_.RunReloadJob(std::move(change),
                           [this, kept_lsn, done = std::move(done)](const Status& status) mutable {
                             // A checkpoint may have started during the job.
                             file_lifetime_.Reset();
                             retained_snapshot_number_ = 0;
                             checkpointer_.Abandon();
                             if (!status.ok()) {
                               ReportRecoveryFault(status, /*failed_lsn=*/0);
                               return done(status);
                             }
                             AdoptFileState();
                             log_.set_checkpointed_lsn(file_lsn_);
                             needs_revert_ = false;
                             health_.ClearFault();
                             health_.ClearRecoveryFault();
                             is_salvaging_ = false;
                             kept_lsn > file_lsn_ ? log_.Truncate(kept_lsn) : ResetLog();
                             done(status);
                           });
}

void ShardStore::AdoptFileState() {
  applied_lsn_ = file_lsn_ = changed_rows_lsn_ = core().state.applied_lsn();
  file_epoch_ = core().state.applied_epoch();
  file_timestamp_ = core().state.max_timestamp();
}

void ShardStore::StartRevert() {
  KINTSUGI_PROBE("placement.revert");
  connection_.MarkClosed();
  const bool recovers_pages = std::exchange(needs_page_recovery_, false);
  // The recovery frees the dropped trees, so their scan must not continue.
  if (recovers_pages) EndReclamation();
  connection_.RunJob(
      [recovers_pages](Core& core) {
        return recovers_pages ? core.Reload(RecoverPages) : core.Reload({});
      },
      [this, recovers_pages](const Status& status) {
        if (recovers_pages) host_.NoteCommit(shard_id_);
        if (connection_.PostponeOpen(status)) return;
        if (!status.ok()) return ReportRecoveryFault(status, /*failed_lsn=*/0);
        needs_revert_ = needs_page_recovery_;
        if (health_.failed_lsn() == 0) health_.ClearRecoveryFault();
        AdoptFileState();
        // The file was replaced by an older one, so it needs more of the log.
        if (log_.checkpointed_lsn() > file_lsn_) {
          log_.set_checkpointed_lsn(file_lsn_);
          log_.UpdateTrimLsn();
        }
        // The file was unreadable when the placement was loaded, or a change of it has failed.
        if (log_.IsBehindFile(state().applied_epoch(), file_lsn_)) ResetLog();
        if (log_.checkpointed_lsn() < file_lsn_) host_.NoteCommit(shard_id_);
      },
      ConnectionOwner::kStoreJob,
      recovers_pages ? std::optional(long_job_group::kPageRecovery) : std::nullopt);
}

// With equal intervals, all shards would commit at the same moment, and take every core.
void ShardStore::StartCommitInterval() {
  if (file_lsn_ == 0) core().state.set_creator_node_id(host_.cluster().own_node_id);
  first_uncommitted_time_us_ = host_.GetRunningTimeUs();
  commit_interval_us_ =
      kMeanCommitIntervalUs / 2 + host_.loop().GetRandom() % kMeanCommitIntervalUs;
  commit_interval_us_ *= GetDeferralFactor();
}

void ShardStore::NoteCommitted() {
  checkpointer_.NoteCommit();
  file_lsn_ = applied_lsn_;
  file_epoch_ = core().state.applied_epoch();
  file_timestamp_ = core().state.max_timestamp();
  PlanReclamation();
  if (is_reclamation_job_due_) StartReclamationJob();
  host_.NoteCommit(shard_id_);
}

}  // namespace kintsugi::replication
