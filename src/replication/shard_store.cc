#include "replication/shard_store.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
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
constexpr int64_t kShardsPerDeferralFactor = 32;
constexpr int64_t kMaxDeferralFactor = 16;
// Work that asked for a connection may wait for admission before it asks again.
constexpr int64_t kFirstUseTimeoutUs = 2 * kMicrosecondsPerSecond;
// While the process has no free descriptor. The waiting request may hold the others itself.
constexpr int kMaxOpenRetryCount = 50;
constexpr int64_t kOpenRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kDescriptorShortageDurationUs = 3 * kOpenRetryIntervalUs;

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

Status ShardStore::Core::Reload(Function<Status(storage::ShardFile&)> change) {
  file.Close();
  state = ShardState();
  if (change) RETURN_IF_ERROR(change(file));
  RETURN_IF_ERROR(file.Open());
  Result<ShardState> parsed = ShardState::Parse(file.state());
  const Status status =
      parsed.ok() ? parsed->ReadPreparedTables(file.database(), file.pool()) : parsed.status();
  file.Close();
  RETURN_IF_ERROR(status);
  state = *std::move(parsed);
  return {};
}

Status ShardStore::Core::Reopen(Lsn expected_lsn) {
  RETURN_IF_ERROR(file.Open());
  ASSIGN_OR_RETURN(const ShardState stored, ShardState::Parse(file.state()));
  if (stored.applied_lsn() == expected_lsn) return {};
  return MakeError(sqlstate::kDataCorrupted, "the file of shard {} ends at LSN {}, expected {}",
                   file.shard_id(), stored.applied_lsn(), expected_lsn);
}

Status ShardStore::Core::Commit() {
  RETURN_IF_ERROR(state.WritePreparedTables(file.database()));
  ASSIGN_OR_RETURN(std::string record, state.Serialize());
  return file.Commit(std::move(record));
}

ShardStore::ShardStore(Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                       ShardId shard_id, bool has_file)
    : host_(host),
      directory_(std::move(directory)),
      shard_id_(shard_id),
      core_(std::make_shared<Core>(directory_, shard_id)),
      is_damaged_(directory_->WasDamaged(shard_id)) {
  auto finish_load = [this](Status status) {
    AdoptFileState();
    checkpointed_lsn_ = file_lsn_;
    needs_revert_ = !status.ok();
    const Status log_status = AdoptLogRange();
    if (status.ok()) status = log_status;
    if (!status.ok()) ReportRecoveryFault(status, /*failed_lsn=*/0);
    is_loaded_ = true;
  };
  if (has_file) {
    RunReloadJob({}, finish_load);
  } else {
    finish_load({});
  }
}

void ShardStore::ReportFault(const Status& fault) {
  if (fault_.ok()) {
    KINTSUGI_PROBE("placement.fault");
    if (fault.HasCode(sqlstate::kDiskFull)) {
      LOG_ERROR("placement is out of disk space", "shard_id", shard_id_, "reason",
                fault.ToString());
    } else {
      LOG_ERROR("placement is faulty", "shard_id", shard_id_, "reason", fault.ToString());
    }
    fault_ = fault;
    page_fault_ = core_->file.NeedsPageRecovery() ? PageFault::kUnverified : PageFault::kNone;
  }
  if (fault.HasCode(sqlstate::kDataCorrupted) && !IsDivergence(fault) &&
      !std::exchange(is_damaged_, true)) {
    auto mark = [core = core_] {
      if (const Status status = core->file.MarkDamaged(); !status.ok()) {
        LOG_WARNING("cannot mark a shard file as damaged", "error", status.ToString());
      }
    };
    host_.loop().RunInBackground(Lane::kBulk, std::move(mark), [] {});
  }
  needs_revert_ = true;
  host_.SchedulePoll(shard_id_);
}

bool ShardStore::HasDiverged() const { return !is_damaged_ && IsDivergence(fault_); }

void ShardStore::ClearFault() {
  fault_ = {};
  if (core_->file.NeedsPageRecovery()) needs_revert_ = needs_page_recovery_ = true;
}

bool ShardStore::VerifyPages() {
  if (page_fault_ != PageFault::kUnverified) return page_fault_ == PageFault::kVerified;
  if (is_busy() || host_.GetRunningTimeUs() < verification_retry_time_us_) return false;
  is_open_ = false;
  EndReclamation();
  RunJob(
      [](Core& core) {
        return core.Reload([](storage::ShardFile& file) {
          return file.RecoverPages(/*checks_all_pages=*/true).status();
        });
      },
      [this](const Status& status) {
        host_.NoteCommit(shard_id_);
        verification_retry_time_us_ = host_.GetRunningTimeUs() + kVerificationRetryIntervalUs;
        if (status.ok() && page_fault_ != PageFault::kNone) page_fault_ = PageFault::kVerified;
      },
      ConnectionOwner::kStoreJob, kReplayJobGroupId);
  return false;
}

bool ShardStore::ChooseCopy() {
  if (NeedsCopy() || fault_.ok()) return NeedsCopy();
  return std::exchange(has_tried_log_repair_, !has_tried_log_repair_);
}

void ShardStore::ReportRecoveryFault(const Status& fault, Lsn failed_lsn) {
  recovery_fault_ = fault;
  failed_lsn_ = failed_lsn;
  ReportFault(fault);
}

int64_t ShardStore::GetDeferralFactor() const {
  return std::clamp<int64_t>(directory_->GetOpenShardCount() / kShardsPerDeferralFactor, 1,
                             kMaxDeferralFactor);
}

Lsn ShardStore::GetDurableLsn() {
  if (pending_syncs_.empty()) return durable_lsn_;
  const storage::SyncSequence durable_sequence = host_.log().GetDurableSequence();
  auto sync = pending_syncs_.begin();
  for (; sync != pending_syncs_.end() && sync->first <= durable_sequence; ++sync) {
    durable_lsn_ = sync->second;
  }
  pending_syncs_.erase(pending_syncs_.begin(), sync);
  return durable_lsn_;
}

Lsn ShardStore::Append(Epoch epoch, std::string_view entry) {
  const storage::SyncSequence sequence = host_.log().Append(shard_id_, ++last_lsn_, epoch, entry);
  pool()->disk_budget().NoteLogWrite(std::ssize(entry));
  last_epoch_ = epoch;
  if (!pending_syncs_.empty() && pending_syncs_.back().first == sequence) {
    pending_syncs_.back().second = last_lsn_;
  } else {
    pending_syncs_.emplace_back(sequence, last_lsn_);
    host_.SchedulePollAfterSync(shard_id_);
  }
  return last_lsn_;
}

void ShardStore::PinLog(Lsn lsn) {
  pinned_lsn_ = lsn;
  UpdateTrimLsn();
}

storage::Database* ShardStore::GetDatabase() {
  if (is_busy() || !fault_.ok() || is_open_postponed_) return nullptr;
  if (needs_revert_) {
    StartRevert();
    return nullptr;
  }
  was_used_ = true;
  first_use_deadline_us_ = 0;
  if (is_open_ && core_->file.database().has_lost_transaction() &&
      KINTSUGI_SAFETY_RULE("revert_after_failed_read")) {
    ReportFault(MakeError(sqlstate::kInternalError, "a rolled back connection was not reverted"));
    return nullptr;
  }
  if (is_open_) return &core_->file.database();
  // The caller's poll may rely on the connection's owner to stay the same.
  if (!std::exchange(is_open_requested_, true)) {
    host_.loop().Defer(lifetime_.Guard([this] { StartOpen(); }));
  }
  return nullptr;
}

void ShardStore::StartOpen() {
  is_open_requested_ = false;
  if (is_busy() || needs_revert_) return;
  RunJob([lsn = file_lsn_](Core& core) { return core.Reopen(lsn); },
         [this](const Status& status) {
           if (PostponeOpen(status)) return;
           if (!status.ok()) return ReportFault(status);
           is_open_ = true;
           first_use_deadline_us_ = host_.GetRunningTimeUs() + kFirstUseTimeoutUs;
           PlanReclamation();
           host_.NoteFileOpened(shard_id_);
         });
}

bool ShardStore::PostponeOpen(const Status& status) {
  auto& shortage = directory_->descriptor_shortage();
  if (!status.HasCode(sqlstate::kInsufficientResources)) {
    if (std::exchange(open_retry_count_, 0) != 0) ++shortage.successful_retry_count;
    return false;
  }
  // While other shards get descriptors, this one waits for its turn.
  const uint64_t count = shortage.successful_retry_count;
  if (std::exchange(seen_successful_retry_count_, count) != count) open_retry_count_ = 0;
  ++open_retry_count_;
  shortage.end_time_us = host_.GetRunningTimeUs() + kDescriptorShortageDurationUs;
  is_open_postponed_ = true;
  open_timer_.Start(kOpenRetryIntervalUs, [this] {
    is_open_postponed_ = false;
    if (!postponed_reload_done_) return host_.SchedulePoll(shard_id_);
    ReleaseConnection(ConnectionOwner::kStoreJob);
    RunReloadJob({}, std::exchange(postponed_reload_done_, {}));
  });
  return true;
}

bool ShardStore::IsShortOfDescriptors() const {
  return host_.GetRunningTimeUs() < directory_->descriptor_shortage().end_time_us;
}

bool ShardStore::TakeOpenTimeout() {
  if (open_retry_count_ < kMaxOpenRetryCount) return false;
  open_retry_count_ = 0;
  return true;
}

std::atomic<int64_t>& ShardStore::GetRowIdCounter() {
  if (core_->last_row_id < core_->state.last_row_id()) {
    core_->last_row_id = core_->state.last_row_id();
  }
  return core_->last_row_id;
}

void ShardStore::Record(rpc::LogEntry entry, WriteResult result, StatementList statements) {
  if (applied_lsn_ == file_lsn_) StartCommitInterval();
  if (entry.kind() == rpc::LogEntry::WRITE || entry.kind() == rpc::LogEntry::SCHEMA_CHANGE ||
      entry.kind() == rpc::LogEntry::COMMIT_PREPARED) {
    changed_rows_lsn_ = last_lsn_;
  }
  core_->state.Record(last_lsn_, std::move(entry), std::move(result), std::move(statements));
  applied_lsn_ = last_lsn_;
}

void ShardStore::RunInBackground(Function<void(storage::Database&)> work, Callback done,
                                 ConnectionOwner owner, std::optional<uint64_t> long_job_group_id) {
  KINTSUGI_CHECK(is_open_);
  RunJob(
      [work = std::move(work)](Core& core) mutable {
        work(core.file.database());
        return Status();
      },
      [done = std::move(done)](const Status& /*status*/) mutable { done(); }, owner,
      long_job_group_id);
}

void ShardStore::AcquireConnection(ConnectionOwner owner) {
  KINTSUGI_CHECK(connection_owner_ == ConnectionOwner::kEventLoop);
  connection_owner_ = owner;
  schema_version_before_job_ = core_->state.schema_version();
}

void ShardStore::ReleaseConnection(ConnectionOwner owner) {
  KINTSUGI_CHECK(connection_owner_ == owner);
  connection_owner_ = ConnectionOwner::kEventLoop;
}

void ShardStore::Replay(Lsn lsn, Lsn commit_lsn, VerifyHandler on_verify) {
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
  const bool is_long = MayReplayMassWrite(core_->state);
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
  RunJob(
      std::move(work),
      [this, progress, on_verify = std::move(on_verify)](const Status& status) mutable {
        if (!status.ok()) return ReportRecoveryFault(status, core_->state.applied_lsn() + 1);
        applied_lsn_ = changed_rows_lsn_ = core_->state.applied_lsn();
        if (applied_lsn_ >= std::min(failed_lsn_, last_lsn_)) recovery_fault_ = {};
        if (progress->committed_lsn != 0) NoteCommitted();
        if (progress->verified_snapshot && on_verify) {
          on_verify(applied_lsn_, std::move(progress->verified_snapshot));
        }
      },
      ConnectionOwner::kStoreJob, is_long ? std::optional(kReplayJobGroupId) : std::nullopt);
}

void ShardStore::Revert() {
  if (!is_open_ && !is_busy()) return;
  needs_revert_ = true;
  if (!is_busy()) StartRevert();
}

bool ShardStore::HasLargeUncommittedChange() const {
  return is_open_ && core_->file.GetUncommittedBytes() >= kCommitSizeBytes;
}

int ShardStore::GetCommitUrgency() {
  if (is_reclamation_job_due_ && applied_lsn_ == file_lsn_ && !is_busy()) return 1;
  if (applied_lsn_ == file_lsn_ || is_busy() || !is_open_ || needs_revert_) return 0;
  if (core_->state.has_fragments() || HasLongPreparedTransaction(core_->state)) return 0;
  if (std::exchange(measured_lsn_, applied_lsn_) != applied_lsn_) {
    uncommitted_bytes_ = core_->file.GetUncommittedBytes();
  }
  const int64_t age_us = host_.GetRunningTimeUs() - first_uncommitted_time_us_;
  return static_cast<int>(std::max({uncommitted_bytes_ / kCommitSizeBytes.value(),
                                    (applied_lsn_ - file_lsn_) / kCommitEntryCount,
                                    static_cast<uint64_t>(age_us / commit_interval_us_)}));
}

void ShardStore::Commit() {
  // GetDatabase() also succeeds while the entry writer has the connection, but no job may start.
  if (connection_owner_ != ConnectionOwner::kEventLoop) return;
  if (is_reclamation_job_due_ && applied_lsn_ == file_lsn_ && GetDatabase() != nullptr) {
    return StartReclamationJob();
  }
  if (applied_lsn_ == file_lsn_ || GetDatabase() == nullptr || core_->state.has_fragments()) return;
  RetainLastCommit();
  auto work = [](Core& core) { return core.Commit(); };
  auto finish = [this](const Status& status) {
    status.ok() ? NoteCommitted() : ReportFault(status);
  };
  const bool is_short = core_->file.GetUncommittedBytes() <= kMaxForegroundCommitBytes &&
                        !HasLongPreparedTransaction(core_->state) &&
                        !core_->state.HasPendingTableChanges();
  if (is_short && pool()->HasFreeMemory(/*is_bulk=*/false)) {
    const Status status = [&] {
      const storage::NonBlockingScope scope;
      return work(*core_);
    }();
    if (!status.HasCode(kNotCachedCode)) return finish(status);
  }
  RunJob(work, finish, ConnectionOwner::kStoreJob, /*long_job_group_id=*/{}, is_short);
}

std::shared_ptr<const storage::ShardSnapshot> ShardStore::CreateSnapshot() {
  // A job that leaves the state alone neither commits nor closes the file.
  const bool is_accessible =
      is_busy() ? connection_owner_ != ConnectionOwner::kStoreJob : GetDatabase() != nullptr;
  return is_accessible ? core_->file.CreateSnapshot() : nullptr;
}

void ShardStore::ComputeDigest(std::shared_ptr<const storage::ShardSnapshot> snapshot,
                               Lifetime& owner, Function<void(uint64_t)> done) {
  auto digest = std::make_shared<Result<uint64_t>>(0);
  host_.loop().RunInBackground(
      Lane::kBulk,
      [snapshot = std::move(snapshot), digest] { *digest = snapshot->ComputeContentDigest(); },
      owner.Guard([this, digest, done = std::move(done)]() mutable {
        digest->ok() ? done(**digest) : ReportFault(digest->status());
      }));
}

void ShardStore::PrefetchPage(uint32_t page_number, Callback done) {
  host_.page_reads().AddRead({core_, &core_->file}, page_number, std::move(done));
}

ShardStore::Backlog ShardStore::GetCheckpointBacklog() const {
  return {file_lsn_ - checkpointed_lsn_,       core_->file.GetUncheckpointedBytes(),
          first_uncheckpointed_time_us_,       last_commit_time_us_,
          !is_open_ && checkpointed_lsn_ != 0, core_->file.GetFileExcess(),
          core_->file.GetEvictionSizes()};
}

void ShardStore::EvictPages(Function<void(uint64_t size_bytes)> done) {
  auto size_bytes = std::make_shared<uint64_t>();
  host_.loop().RunInBackground(
      Lane::kBulk, [size_bytes, core = core_] { *size_bytes = core->file.EvictPages(); },
      [size_bytes, done = std::move(done)]() mutable { done(*size_bytes); });
}

void ShardStore::BackfillChecksums(Function<void(Status)> done) {
  constexpr int64_t kStepSizeBytes = 1 << 20;
  auto status = std::make_shared<Status>();
  host_.resources().RunSlice(
      WorkClass::kMaintenance, {1, kStepSizeBytes},
      [status, core = core_] { *status = core->file.BackfillChecksums(kStepSizeBytes); },
      [status, done = std::move(done)]() mutable { done(*status); });
}

void ShardStore::RunCheckpointStep(int64_t size_bytes, Function<void(bool is_finished)> done) {
  is_checkpointing_ = true;
  const bool is_first = checkpointing_lsn_ == 0;
  if (is_first) checkpointing_lsn_ = file_lsn_;
  auto is_finished = std::make_shared<Result<bool>>(false);
  auto finish_step = [this, is_finished, file = file_lifetime_.GetToken()] {
    is_checkpointing_ = false;
    host_.SchedulePoll(shard_id_);
    if (file.expired()) return true;
    if (is_finished->ok() && !**is_finished) return false;
    first_uncheckpointed_time_us_ = host_.GetRunningTimeUs();
    if (is_finished->ok()) {
      checkpointed_lsn_ = checkpointing_lsn_;
      UpdateTrimLsn();
    } else if (!is_finished->status().HasCode(storage::kCheckpointPostponedCode) &&
               !is_finished->status().HasCode(sqlstate::kInsufficientResources)) {
      ReportFault(is_finished->status());
    }
    checkpointing_lsn_ = 0;
    return true;
  };
  host_.loop().RunInBackground(
      Lane::kBulk,
      [=, core = core_] { *is_finished = core->file.RunCheckpointStep(size_bytes, is_first); },
      [finish_step, store = lifetime_.GetToken(), done = std::move(done)]() mutable {
        done(store.expired() || finish_step());
      });
}

bool ShardStore::TryClose() {
  if (!is_open_) return true;
  commit_interval_us_ = std::min(commit_interval_us_, kMeanCommitIntervalUs);
  if (host_.GetRunningTimeUs() < first_use_deadline_us_) return false;
  if (std::exchange(was_used_, false) || is_busy() || applied_lsn_ != file_lsn_) return false;
  core_->file.Close();
  is_open_ = false;
  return true;
}

void ShardStore::ResetToCommonPrefix(const EpochHistory& history, Function<void(Status)> done) {
  const Lsn common_lsn = FindCommonLsn(history);
  // If no dropped entry is applied, the connection stays open and keeps its cache.
  if (common_lsn != 0 && common_lsn >= applied_lsn_ && !needs_revert_ && recovery_fault_.ok() &&
      !is_salvaging_) {
    KINTSUGI_PROBE("placement.keeps_connection");
    TruncateLog(common_lsn);
    return done({});
  }
  ReplaceFile([](storage::ShardFile& file) { return file.Checkpoint(); }, std::move(done),
              common_lsn);
}

// One leader writes all entries of an epoch, so logs that share an (epoch, LSN) agree up to it.
Lsn ShardStore::FindCommonLsn(const EpochHistory& history) const {
  for (const rpc::EpochRange& range : history) {
    const Lsn lsn = std::min<Lsn>(range.last_lsn(), last_lsn_);
    if (lsn >= range.first_lsn() && host_.log().GetEpoch(shard_id_, lsn) == range.epoch())
      return lsn;
  }
  return 0;
}

void ShardStore::InstallImage(std::unique_ptr<storage::ImageWriter> image,
                              Function<void(Status)> done) {
  ReplaceFile(
      [image = std::move(image), quarantines = is_damaged_ || HasDiverged()](
          storage::ShardFile& file) mutable { return file.Install(std::move(image), quarantines); },
      [this, done = std::move(done)](const Status& status) mutable {
        if (status.ok()) is_damaged_ = false;
        done(status);
      });
}

// The log goes first: after a crash, a trimmed log without its file would count as damage.
void ShardStore::Erase(Function<void(Status)> done) {
  AcquireConnection(ConnectionOwner::kStoreJob);
  erasure_ = {host_.log().Reset(shard_id_, /*lsn=*/0, /*epoch=*/0), std::move(done)};
  host_.SchedulePollAfterSync(shard_id_);
}

void ShardStore::ContinueErasure() {
  if (!erasure_ || host_.log().GetDurableSequence() < erasure_->reset_sequence) return;
  ReleaseConnection(ConnectionOwner::kStoreJob);
  checkpointed_lsn_ = 0;
  SetLogEnd(/*epoch=*/0, /*lsn=*/0, erasure_->reset_sequence);
  ReplaceFile(
      [is_faulty = NeedsCopy()](storage::ShardFile& file) {
        return is_faulty ? file.Quarantine() : file.Delete();
      },
      [this, done = std::move(erasure_->done)](const Status& status) mutable {
        if (status.ok()) is_damaged_ = false;
        done(status);
      });
  erasure_.reset();
}

void ShardStore::RunJob(Function<Status(Core&)> work, Function<void(Status)> done,
                        ConnectionOwner owner, std::optional<uint64_t> long_job_group_id,
                        bool is_short) {
  AcquireConnection(owner);
  auto status = std::make_shared<Status>();
  auto run = [core = core_, status, work = std::move(work)]() mutable { *status = work(*core); };
  auto finish = lifetime_.Guard([this, owner, status, done = std::move(done)]() mutable {
    ReleaseConnection(owner);
    host_.SchedulePoll(shard_id_);
    done(*status);
  });
  if (long_job_group_id) {
    return host_.loop().RunLongJob(*long_job_group_id, std::move(run), std::move(finish));
  }
  // Followers' replay can occupy every thread of Lane::kGeneral on an overloaded worker.
  const Lane lane =
      is_short || owner != ConnectionOwner::kStoreJob ? Lane::kStatements : Lane::kGeneral;
  host_.loop().RunInBackground(lane, std::move(run), std::move(finish));
}

void ShardStore::RunReloadJob(Function<Status(storage::ShardFile&)> change,
                              Function<void(Status)> done) {
  auto change_status = std::make_shared<Status>();
  auto reload = [change_status, change = std::move(change)](Core& core) mutable {
    return core.Reload([&](storage::ShardFile& file) {
      if (change) *change_status = change(file);
      return *change_status;
    });
  };
  RunJob(std::move(reload),
         [this, change_status, done = std::move(done)](const Status& status) mutable {
           if (!change_status->ok() || !PostponeOpen(status)) return done(status);
           AcquireConnection(ConnectionOwner::kStoreJob);
           postponed_reload_done_ = std::move(done);
         });
}

void ShardStore::ReplaceFile(Function<Status(storage::ShardFile&)> change,
                             Function<void(Status)> done, Lsn kept_lsn) {
  file_lifetime_.Reset();
  EndReclamation();
  pinned_commit_lsns_.clear();
  is_open_ = false;
  // A failed change may drop the commits that are not durable. A revert then finds what is left.
  applied_lsn_ = changed_rows_lsn_ = file_lsn_ = checkpointed_lsn_;
  checkpointing_lsn_ = 0;
  RunReloadJob(std::move(change),
               [this, kept_lsn, done = std::move(done)](const Status& status) mutable {
                 // A checkpoint may have started during the job.
                 file_lifetime_.Reset();
                 checkpointing_lsn_ = 0;
                 if (!status.ok()) {
                   ReportRecoveryFault(status, /*failed_lsn=*/0);
                   return done(status);
                 }
                 AdoptFileState();
                 checkpointed_lsn_ = file_lsn_;
                 needs_revert_ = false;
                 fault_ = recovery_fault_ = {};
                 is_salvaging_ = false;
                 kept_lsn > file_lsn_ ? TruncateLog(kept_lsn) : ResetLog();
                 done(status);
               });
}

void ShardStore::AdoptFileState() {
  applied_lsn_ = file_lsn_ = changed_rows_lsn_ = core_->state.applied_lsn();
  file_timestamp_ = core_->state.max_timestamp();
}

Status ShardStore::AdoptLogRange() {
  last_lsn_ = durable_lsn_ = file_lsn_;
  last_epoch_ = core_->state.applied_epoch();
  const std::optional<storage::LogRange> range = host_.log().GetRange(shard_id_);
  if (!range) {
    // Versions before 0.5 trimmed a shard's last LSN too, so their files are trusted once.
    if (file_lsn_ != 0) host_.log().Reset(shard_id_, file_lsn_, last_epoch_);
    return {};
  }
  if (IsLogBehindFile()) {
    KINTSUGI_PROBE("placement.log_behind_file");
    ResetLog();
    return {};
  }
  last_lsn_ = durable_lsn_ = range->last_lsn;
  if (last_lsn_ > file_lsn_) last_epoch_ = range->last_epoch;
  if (range->first_lsn > file_lsn_ + 1) {
    return MakeError(sqlstate::kDataCorrupted, "the file ends at LSN {}, but the log starts at {}",
                     file_lsn_, range->first_lsn);
  }
  host_.log().SetTrimLsn(shard_id_, file_lsn_);
  return {};
}

bool ShardStore::IsLogBehindFile() const {
  const Epoch epoch = core_->state.applied_epoch();
  return host_.log().GetRange(shard_id_).value_or(storage::LogRange()).last_lsn < file_lsn_ ||
         host_.log().GetEpoch(shard_id_, file_lsn_).value_or(epoch) != epoch;
}

void ShardStore::ResetLog() {
  const Epoch epoch = core_->state.applied_epoch();
  SetLogEnd(epoch, file_lsn_, host_.log().Reset(shard_id_, file_lsn_, epoch));
}

void ShardStore::TruncateLog(Lsn lsn) {
  KINTSUGI_PROBE("placement.keeps_log_prefix");
  host_.log().Truncate(shard_id_, lsn);
  SetLogEnd(host_.log().GetEpoch(shard_id_, lsn).value_or(0), lsn, host_.log().RequestSync());
}

void ShardStore::SetLogEnd(Epoch epoch, Lsn lsn, storage::SyncSequence sequence) {
  last_lsn_ = lsn;
  last_epoch_ = epoch;
  // The position counts as durable only after this sync, which also raises the durable position.
  durable_lsn_ = 0;
  pending_syncs_ = {{sequence, lsn}};
  host_.SchedulePollAfterSync(shard_id_);
  UpdateTrimLsn();
}

void ShardStore::StartRevert() {
  KINTSUGI_PROBE("placement.revert");
  is_open_ = false;
  const bool recovers_pages = std::exchange(needs_page_recovery_, false);
  // The recovery frees the dropped trees, so their scan must not continue.
  if (recovers_pages) EndReclamation();
  RunJob(
      [recovers_pages](Core& core) {
        return recovers_pages ? core.Reload(RecoverPages) : core.Reload({});
      },
      [this, recovers_pages](const Status& status) {
        if (recovers_pages) host_.NoteCommit(shard_id_);
        if (PostponeOpen(status)) return;
        if (!status.ok()) return ReportRecoveryFault(status, /*failed_lsn=*/0);
        needs_revert_ = needs_page_recovery_;
        if (failed_lsn_ == 0) recovery_fault_ = {};
        AdoptFileState();
        // The file was replaced by an older one, so it needs more of the log.
        if (checkpointed_lsn_ > file_lsn_) {
          checkpointed_lsn_ = file_lsn_;
          UpdateTrimLsn();
        }
        // The file was unreadable when the placement was loaded, or a change of it has failed.
        if (IsLogBehindFile()) ResetLog();
        if (checkpointed_lsn_ < file_lsn_) host_.NoteCommit(shard_id_);
      },
      ConnectionOwner::kStoreJob, recovers_pages ? std::optional(kReplayJobGroupId) : std::nullopt);
}

// With equal intervals, all shards would commit at the same moment, and take every core.
void ShardStore::StartCommitInterval() {
  first_uncommitted_time_us_ = host_.GetRunningTimeUs();
  commit_interval_us_ =
      kMeanCommitIntervalUs / 2 + host_.loop().GetRandom() % kMeanCommitIntervalUs;
  commit_interval_us_ *= GetDeferralFactor();
}

void ShardStore::NoteCommitted() {
  last_commit_time_us_ = host_.GetRunningTimeUs();
  if (checkpointed_lsn_ == file_lsn_) first_uncheckpointed_time_us_ = last_commit_time_us_;
  file_lsn_ = applied_lsn_;
  file_timestamp_ = core_->state.max_timestamp();
  PlanReclamation();
  if (is_reclamation_job_due_) StartReclamationJob();
  host_.NoteCommit(shard_id_);
}

void ShardStore::UpdateTrimLsn() {
  const Lsn pinned_commit_lsn = pinned_commit_lsns_.empty() ? kNoPin : *pinned_commit_lsns_.begin();
  host_.log().SetTrimLsn(shard_id_, std::min({checkpointed_lsn_, pinned_lsn_, pinned_commit_lsn}));
}

}  // namespace kintsugi::replication
