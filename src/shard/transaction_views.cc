#include "shard/transaction_views.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "common/work_meter.h"
#include "io/long_job_group.h"
#include "replication/paced_job.h"
#include "shard/snapshot_reads.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<uint64_t> kReplayBatchBytes("transaction_view.replay_batch_bytes", 1 << 20,
                                                  512);
// A statement applies at most this many entries, and as many writes, while it holds the shard.
const ShrinkableLimit<uint64_t> kMaxShortBacklog("transaction_view.max_short_backlog", 64, 2);
// Unless the view has caught up this often, and others have kept adding more.
constexpr int kMaxRoundCount = 4;
constexpr int kMaxFailureCount = 2;
// A view takes a connection and, at times, a thread. So few transactions of a worker get one, and
// those that are cheaper to repeat leave half of the views to large ones.
constexpr size_t kMaxViewCount = 8;
// Another transaction may take the slot of a view that has been unused for this long, and for a
// multiple of the time that it took to build. So rebuilding never dominates its owner's time.
const ShrinkableLimit<int64_t> kMinIdleDurationUs("transaction_view.min_idle_duration_us",
                                                  kMicrosecondsPerSecond, 1000);
constexpr int64_t kIdleDurationPerBuildDuration = 2;
// A view keeps a copy of each page that others change. Beyond these sizes it is built again.
const ShrinkableLimit<uint64_t> kMaxSmallCopyBytes("transaction_view.max_small_copy_bytes", 4 << 20,
                                                   8 << 10);
constexpr uint64_t kLargeCopyFactor = 16;
// A view expires once others' entries have cost a few times as much as building it again. That
// bounds its memory, and the log that it pins.
const ShrinkableLimit<uint64_t> kMinLifetimeEntryCount("transaction_view.min_lifetime_entry_count",
                                                       8192, 8);
constexpr uint64_t kMaxLifetimeEntryCount = 1 << 20;
constexpr uint64_t kWrittenBytesPerLifetimeEntry = 64;
// A larger result is streamed from a private view of its own.
const ShrinkableLimit<uint64_t> kMaxSnapshotResultBytes(
    "transaction_view.max_snapshot_result_bytes", 4 << 20, 128);

using RecordReader = std::function<Result<std::vector<storage::LogRecord>>()>;

size_t GetViewLimit(const Transaction& transaction) {
  return transaction.writes.is_large() ? kMaxViewCount : kMaxViewCount / 2;
}

RecordReader PrepareRead(Host& host, ShardId shard_id, const TransactionView& view, Lsn last_lsn) {
  if (view.applied_lsn() >= last_lsn) return [] { return std::vector<storage::LogRecord>(); };
  return host.log().PrepareRead(shard_id, view.applied_lsn() + 1, kReplayBatchBytes);
}

// Blocking. Applies `writes`, which may be null, only if the records reach `last_lsn`.
Status CatchUp(TransactionView& view, const RecordReader& read_records, Lsn last_lsn,
               const StatementList* writes) {
  ASSIGN_OR_RETURN(const std::vector<storage::LogRecord> records, read_records());
  RETURN_IF_ERROR(view.ApplyEntries(records, last_lsn));
  return view.applied_lsn() == last_lsn && writes != nullptr ? view.ApplyWrites(*writes) : Status();
}

// A READ of a snapshot, which stays among the blocked requests while a job runs it.
struct SnapshotRead {
  // Blocking. Requires that `view` has the transaction's writes, and every entry of the snapshot.
  void Run(TransactionView& view, ShardId shard_id) {
    has_ended = true;
    if (view.max_timestamp() > timestamp) return;
    result =
        view.Execute(request->request.statement(), {.reference_snapshot = references.get(),
                                                    .is_read_only = true,
                                                    .max_result_bytes = kMaxSnapshotResultBytes,
                                                    .random_salt = shard_id});
  }

  RequestPointer request;
  LogicalTime timestamp;
  std::shared_ptr<const storage::ReferenceSnapshot> references;
  bool has_ended = false;
  std::optional<storage::ExecuteResult> result;
};

}  // namespace

struct TransactionViews::Entry {
  std::shared_ptr<Transaction> transaction;
  std::shared_ptr<replication::ViewSlots::Slot> slot;
  int failure_count = 0;  // Since its last statement.
  bool has_overrun_budget = false;

  // The other fields describe `view`, which may be null. A job owns it while `is_busy`.
  std::shared_ptr<TransactionView> view;
  replication::PinnedCommitPointer commit;
  bool is_busy = false;
  std::shared_ptr<std::atomic<bool>> is_cancelled;
  std::weak_ptr<PendingRequest> waiter;
  std::shared_ptr<SnapshotRead> read;  // That of `waiter`, or null.
  // The transaction has not rolled back any of its first statements since the view's last job.
  size_t valid_write_count = 0;
  int round_count = 0;    // Since its last statement.
  Lsn round_end_lsn = 0;  // Zero between rounds.
  Lsn built_lsn = 0;      // The end of its first round, or zero before that.
  int64_t creation_time_us = 0;
  int64_t build_duration_us = 0;  // Until then.
};

void TransactionViews::BeginUse(Entry& entry) {
  entry.is_busy = true;
  entry.slot->idle_time_us = INT64_MAX;
}

void TransactionViews::EndUse(Entry& entry) {
  entry.is_busy = false;
  entry.slot->idle_time_us =
      host_.loop().GetMonotonicTimeUs() +
      std::max(kMinIdleDurationUs.value(), kIdleDurationPerBuildDuration * entry.build_duration_us);
}

TransactionViews::~TransactionViews() {
  for (const auto& [transaction, entry] : entries_) DiscardView(*entry);
}

const TransactionViews::Entry* TransactionViews::FindEntry(const Transaction& transaction) const {
  const auto found = entries_.find(&transaction);
  return found == entries_.end() ? nullptr : found->second.get();
}

void TransactionViews::NoteRollbacks(const Transaction& transaction) {
  const auto found = entries_.find(&transaction);
  if (found == entries_.end()) return;
  size_t& write_count = found->second->valid_write_count;
  write_count = std::min(write_count, transaction.writes.size());
}

bool TransactionViews::MayUseView(const Transaction& transaction) const {
  if (!transaction.is_long || transaction.writes.size() == 0 || transaction.has_own_migration ||
      context_.scheduler.IsResident(transaction)) {
    return false;
  }
  const Entry* entry = FindEntry(transaction);
  if (entry != nullptr && !entry->slot->is_revoked) return entry->failure_count < kMaxFailureCount;
  return host_.view_slots().CanAcquire(GetViewLimit(transaction),
                                       host_.loop().GetMonotonicTimeUs());
}

bool TransactionViews::ShouldUseView(const Transaction& transaction) const {
  if (!MayUseView(transaction)) return false;
  // On a view, the further writes run twice. One repetition is cheaper if no eviction follows.
  return FindEntry(transaction) != nullptr || transaction.was_repeated ||
         (!transaction.locks_shard && transaction.writes.tail() != nullptr);
}

bool TransactionViews::HasOverrunBudget(const Transaction& transaction) const {
  const Entry* entry = FindEntry(transaction);
  return entry != nullptr && entry->has_overrun_budget;
}

const TransactionViews::EntryPointer& TransactionViews::AddWaiter(
    const RequestPointer& request, const std::shared_ptr<Transaction>& transaction) {
  EntryPointer& entry = entries_[transaction.get()];
  if (!entry) entry = std::make_shared<Entry>(Entry{.transaction = transaction});
  if (!entry->slot || entry->slot->is_revoked) {
    const auto [slot, revoked_shard_id] = host_.view_slots().Acquire(
        store_.shard_id(), GetViewLimit(*transaction), host_.loop().GetMonotonicTimeUs());
    entry->slot = slot;
    if (revoked_shard_id != 0) host_.SchedulePoll(revoked_shard_id);
  }
  if (!entry->is_busy) EndUse(*entry);
  entry->waiter = request;
  if (entry->read && entry->read->request != request) entry->read = nullptr;
  return entry;
}

void TransactionViews::TruncateView(Entry& entry) {
  if (entry.view && !entry.view->TruncateWrites(entry.valid_write_count)) {
    KINTSUGI_PROBE("transaction_view.rolled_back");
    DiscardView(entry);
  }
  entry.valid_write_count = entry.transaction->writes.size();
}

void TransactionViews::DiscardOutdatedView(Entry& entry,
                                           const replication::PinnedCommitPointer& commit) {
  if (!entry.view || !commit || commit->file_lsn <= entry.view->applied_lsn()) return;
  const storage::ShardSnapshot& image = *entry.commit->image;
  const uint64_t added_bytes =
      std::max(commit->image->GetSizeBytes(), image.GetSizeBytes()) - image.GetSizeBytes();
  const uint64_t factor = entry.transaction->writes.is_large() ? kLargeCopyFactor : 1;
  if (image.GetRetainedBytes() + added_bytes <= factor * kMaxSmallCopyBytes) return;
  KINTSUGI_PROBE("transaction_view.outdated");
  DiscardView(entry);
}

void TransactionViews::CreateView(Entry& entry, replication::PinnedCommitPointer commit) {
  KINTSUGI_PROBE("transaction_view.created");
  entry.view =
      std::make_shared<TransactionView>(store_.shard_id(), commit->image, commit->file_lsn);
  entry.commit = std::move(commit);
  entry.creation_time_us = host_.loop().GetMonotonicTimeUs();
  entry.is_cancelled = std::make_shared<std::atomic<bool>>(false);
}

std::optional<Step> TransactionViews::ReadSnapshot(const RequestPointer& request,
                                                   const std::shared_ptr<Transaction>& transaction,
                                                   const replication::PinnedCommitPointer& commit,
                                                   std::optional<storage::ExecuteResult>& result) {
  const EntryPointer& entry = AddWaiter(request, transaction);
  if (entry->is_busy) return Step::kBlocked;
  if (entry->read && entry->read->has_ended) {
    result = std::move(std::exchange(entry->read, nullptr)->result);
    if (result && result->outcome == storage::ExecuteOutcome::kResultTooLarge) result.reset();
    if (result) KINTSUGI_PROBE("transaction_view.snapshot_read");
    return std::nullopt;
  }
  TruncateView(*entry);
  if (!entry->read) DiscardOutdatedView(*entry, commit);
  if (!entry->view) CreateView(*entry, commit);
  const LogicalTime timestamp = request->GetSnapshotTimestamp();
  entry->read = std::make_shared<SnapshotRead>(
      SnapshotRead{request, timestamp, request->GetReferences(host_.cluster())});
  entry->round_end_lsn =
      std::max(entry->view->applied_lsn(), context_.history.GetLastVisibleLsn(timestamp));
  StartCatchUp(*request, entry);
  return Step::kBlocked;
}

std::optional<Step> TransactionViews::PrepareView(const RequestPointer& request,
                                                  const std::shared_ptr<Transaction>& transaction) {
  const EntryPointer& entry = AddWaiter(request, transaction);
  if (entry->is_busy) return Step::kBlocked;
  entry->read = nullptr;
  TruncateView(*entry);
  // Once per statement, so that others cannot keep it from running.
  if (entry->view && entry->round_count == 0 && entry->round_end_lsn == 0 &&
      NeedsLongCatchUp(*entry)) {
    DiscardOutdatedView(*entry, store_.PinLastCommit());
  }
  if (!entry->view) {
    replication::PinnedCommitPointer commit = store_.PinLastCommit();
    if (!commit) return Step::kStalled;
    CreateView(*entry, std::move(commit));
  }
  if (entry->built_lsn == 0 || (entry->round_count < kMaxRoundCount && NeedsLongCatchUp(*entry))) {
    StartCatchUp(*request, entry);
    return Step::kBlocked;
  }
  // Reads need a current commit meanwhile.
  if (request->is_long && store_.has_uncommitted_rows() && !context_.scheduler.CommitFile())
    return Step::kStalled;
  return store_.GetDatabase() == nullptr ? std::optional(Step::kStalled) : std::nullopt;
}

bool TransactionViews::NeedsLongCatchUp(const Entry& entry) const {
  const TransactionView& view = *entry.view;
  return store_.applied_lsn() - view.applied_lsn() > kMaxShortBacklog ||
         context_.writer.last_large_lsn() > view.applied_lsn() ||
         entry.transaction->writes.size() > view.write_count() + kMaxShortBacklog ||
         view.NeedsLongUndo();
}

void TransactionViews::StartCatchUp(const PendingRequest& request, const EntryPointer& entry) {
  if (entry->round_end_lsn == 0) entry->round_end_lsn = store_.applied_lsn();
  const Lsn last_lsn = entry->round_end_lsn;
  const StatementList& writes = entry->transaction->writes;
  // A rollback may change the list during the job. Copying takes time in proportion to its size.
  std::shared_ptr<const StatementList> copied_writes;
  if (entry->built_lsn == 0 || entry->read ||
      writes.size() > entry->view->write_count() + kMaxShortBacklog)
    copied_writes = std::make_shared<StatementList>(writes.CopyPrefix(writes.size()));
  auto status = std::make_shared<Status>();
  auto work = [view = entry->view, is_cancelled = entry->is_cancelled, last_lsn, copied_writes,
               read_records = PrepareRead(host_, store_.shard_id(), *entry->view, last_lsn), status,
               read = entry->read, shard_id = store_.shard_id()] {
    WorkMeter meter(/*budget=*/0, is_cancelled.get());
    meter.Attach();
    *status = CatchUp(*view, read_records, last_lsn, copied_writes.get());
    if (read && status->ok() && view->applied_lsn() == last_lsn) read->Run(*view, shard_id);
  };
  // `view` lets a discarded one be freed in the background.
  auto finish = [this, entry, view = entry->view, last_lsn, status, read = entry->read]() mutable {
    EndUse(*entry);
    context_.queues.RequestWake();
    host_.SchedulePoll(store_.shard_id());
    if (!entry->view) {
      if (read) read->result.reset();
      entry->view = std::move(view);
      return DiscardView(*entry);
    }
    view = nullptr;
    if (read) CheckResult(*entry, read->result);
    if (!entry->view) return;
    if (!status->ok()) {
      ++entry->failure_count;
      DiscardView(*entry);
    } else if (entry->view->applied_lsn() == last_lsn) {
      if (!read) ++entry->round_count;
      entry->round_end_lsn = 0;
      if (entry->built_lsn != 0) return;
      entry->built_lsn = last_lsn;
      entry->build_duration_us = host_.loop().GetMonotonicTimeUs() - entry->creation_time_us;
    }
  };
  BeginUse(*entry);
  const uint64_t group_id = long_job_group::MakeStatementId(request.GetJobGroupId(),
                                                            !entry->read || ServesWrite(request));
  Callback done = lifetime_.Guard(std::move(finish));
  if (!entry->read) return host_.loop().RunLongJob(group_id, std::move(work), std::move(done));
  replication::RunPacedJob(host_, WorkClass::kLong, group_id, std::move(work), std::move(done));
}

void TransactionViews::Execute(const RequestPointer& request, const Transaction& transaction,
                               const storage::ExecuteOptions& options,
                               ResultHandler handle_result) {
  KINTSUGI_PROBE("transaction_view.statement");
  const EntryPointer entry = entries_.at(&transaction);
  const Lsn last_lsn = store_.applied_lsn();
  struct Outcome {
    Status status;
    std::optional<storage::ExecuteResult> result;
  };
  auto outcome = std::make_shared<Outcome>();
  // No request changes the transaction's writes while a job has the shard's connection.
  auto work = [view = entry->view, owner = entry->transaction, request, options, last_lsn, outcome,
               read_records = PrepareRead(host_, store_.shard_id(), *entry->view, last_lsn),
               references = host_.cluster().references](storage::Database& /*shard*/) {
    outcome->status = CatchUp(*view, read_records, last_lsn, &owner->writes);
    if (outcome->status.ok() && view->applied_lsn() == last_lsn)
      outcome->result = view->Execute(request->request.statement(), options);
  };
  auto finish = [this, entry, outcome, handle_result = std::move(handle_result)]() mutable {
    EndUse(*entry);
    std::optional<storage::ExecuteResult>& result = outcome->result;
    if (!outcome->status.ok()) {
      ++entry->failure_count;
      DiscardView(*entry);
    }
    CheckResult(*entry, result);
    if (!result) return handle_result(std::nullopt);
    const StatementList& writes = entry->transaction->writes;
    const size_t earlier_write_count = writes.size();
    handle_result(std::move(result));
    if (!entry->view) return;
    // A rollback of the view's savepoint ends the reservation that its last write has made.
    if (writes.size() <= earlier_write_count)
      return context_.scheduler.ReserveEntrySpace(*entry->transaction);
    entry->valid_write_count = writes.size();
    entry->view->KeepWrite(writes.size());
  };
  const bool is_long = request->is_long || NeedsLongCatchUp(*entry);
  BeginUse(*entry);
  store_.RunInBackground(
      std::move(work), lifetime_.Guard(std::move(finish)), ConnectionOwner::kLongStatement,
      is_long ? std::optional(long_job_group::MakeConnectionOwnerId(request->GetJobGroupId()))
              : std::nullopt);
}

void TransactionViews::CheckResult(Entry& entry, std::optional<storage::ExecuteResult>& result) {
  if (!result) return;
  if (result->outcome == storage::ExecuteOutcome::kStorageFault) {
    ++entry.failure_count;
    result.reset();
    return DiscardView(entry);
  }
  entry.failure_count = entry.round_count = 0;
  entry.round_end_lsn = 0;
  // Neither flag concerns the shard's connection.
  result->has_reset_schema = false;
  if (!std::exchange(result->is_transaction_rolled_back, false)) return;
  KINTSUGI_PROBE("transaction_view.lost");
  entry.has_overrun_budget |= result->outcome == storage::ExecuteOutcome::kBudgetExceeded;
  DiscardView(entry);
}

void TransactionViews::Poll() {
  std::erase_if(entries_, [this](const auto& item) {
    Entry& entry = *item.second;
    const Transaction& transaction = *entry.transaction;
    const bool is_obsolete = transaction.has_ended || transaction.is_prepared ||
                             context_.scheduler.IsResident(transaction) || entry.slot->is_revoked;
    if (is_obsolete || IsExpired(entry)) DiscardView(entry);
    return is_obsolete;
  });
}

bool TransactionViews::IsExpired(const Entry& entry) const {
  // Discarding the view stops its job.
  if (entry.is_busy && entry.read && entry.read->request->is_cancelled) return true;
  const bool has_waiter = entry.waiter.use_count() > (entry.read ? 1 : 0);
  if (!entry.view || entry.is_busy || has_waiter) return false;
  const replication::PooledStatements* tail = entry.transaction->writes.tail();
  const uint64_t written_bytes = tail != nullptr ? tail->bytes.size_bytes() : 0;
  const uint64_t lifetime_entry_count =
      std::min(kMinLifetimeEntryCount + written_bytes / kWrittenBytesPerLifetimeEntry,
               kMaxLifetimeEntryCount);
  return store_.applied_lsn() - entry.built_lsn > lifetime_entry_count ||
         entry.commit->image->GetRetainedBytes() > host_.snapshots().GetLimitBytes() ||
         store_.connection().IsShortOfDescriptors();
}

void TransactionViews::DiscardView(Entry& entry) {
  if (!entry.view) return;
  *entry.is_cancelled = true;
  entry.commit = nullptr;
  entry.round_count = 0;
  entry.round_end_lsn = entry.built_lsn = 0;
  context_.scheduler.ReserveEntrySpace(*entry.transaction);
  // Freeing the private connection's pages takes too long for the event loop.
  host_.loop().RunInBackground(
      Lane::kBulk, [view = std::move(entry.view)]() mutable { view.reset(); }, [] {});
}

}  // namespace kintsugi::shard
