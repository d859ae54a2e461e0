// How a Leader runs READ and WRITE requests.

#include "common/probe.h"
#include "replication/empty_shard_cache.h"
#include "replication/leader.h"
#include "replication/migration_script.h"
#include "replication/responses.h"

namespace kintsugi::replication {
namespace {

// About 1 ms for a read. A write that overruns costs a replay, so it gets more.
constexpr uint64_t kReadWorkBudget = 50'000;
constexpr uint64_t kWriteWorkBudget = 150'000;
constexpr uint64_t kMaxShortResultBytes = 256 << 10;
// For results that cannot stream: those of writes, and of reads that see a transaction's writes.
constexpr uint64_t kMaxResultBytes = 256 << 20;
constexpr uint64_t kMaxTransactionBytes = 900 << 20;
// Repeating more writes than this after each eviction would take quadratic time.
constexpr size_t kLockEscalationWriteCount = 512;
// Each wait repeats the statement, so one that needs more pages from the disk counts as long.
constexpr int kMaxPageWaitCount = 24;
constexpr size_t kMaxSnapshotReadCount = 256;
constexpr uint32_t kPreciseLockTimeoutMs = 50;

bool NeedsBackground(const storage::ExecuteResult& result) {
  return result.outcome == storage::ExecuteOutcome::kBudgetExceeded ||
         result.outcome == storage::ExecuteOutcome::kResultTooLarge;
}

bool NeedsPage(const storage::ExecuteResult& result) {
  return result.outcome == storage::ExecuteOutcome::kPageNotInMemory;
}

WriteResult TakeResult(storage::ExecuteResult& result) {
  return {std::move(result.rows), result.row_count, result.changed_row_count};
}

Status MakeCancelledError() {
  return MakeError(sqlstate::kQueryCanceled, "canceling statement due to user request");
}

}  // namespace

Leader::Step Leader::RunRead(const RequestPointer& request) {
  if (request->is_cancelled) return Fail(*request, MakeCancelledError());
  if (storage::Database* empty_shard = FindEmptyShard(*request)) {
    return ExecuteRead(request, *empty_shard, /*visible_lsn=*/0);
  }
  if (request->is_waiting_for_page) return Step::kBlocked;
  if (const std::optional<Step> step = CheckVersions(*request)) return *step;
  if (request->is_long) return RunSnapshotRead(request);

  storage::Database* database = nullptr;
  Lsn visible_lsn = 0;
  if (!scheduler_.IsOccupied() && !writer_.is_busy()) {
    database = scheduler_.Acquire(nullptr, /*is_long=*/false);
    visible_lsn = writer_.GetVisibleLsn(request->key_hashes());
  } else if (!store_.has_uncommitted_rows()) {
    if (!reader_ || reader_lsn_ != store_.file_lsn()) {
      const auto snapshot = store_.CreateSnapshot();
      if (!snapshot) return Step::kStalled;
      auto reader = snapshot->OpenReader();
      if (!reader.ok()) return RunSnapshotRead(request);
      reader_ = *std::move(reader);
      reader_lsn_ = store_.file_lsn();
    }
    database = reader_.get();
  }
  return database == nullptr ? Step::kStalled : ExecuteRead(request, *database, visible_lsn);
}

storage::Database* Leader::FindEmptyShard(const PendingRequest& request) {
  // A write logs the schema first, so a shard at version 0 has no rows.
  if (store_.state().schema_version() != 0 || request.is_long ||
      request.request.reference_version() > host_.cluster().reference_version) {
    return nullptr;
  }
  return host_.empty_shards().GetDatabase(colocation_id_, request.request.schema_version());
}

Leader::Step Leader::ExecuteRead(const RequestPointer& request, storage::Database& database,
                                 Lsn visible_lsn) {
  const storage::ExecuteOptions options = {.reference_snapshot = host_.cluster().references.get(),
                                           .is_read_only = true,
                                           .work_budget = kReadWorkBudget,
                                           .max_result_bytes = kMaxShortResultBytes,
                                           .avoids_disk_reads = true,
                                           .random_salt = store_.shard_id()};
  if (batch_) return AddToBatch(request, options);
  return FinishRead(request, database.Execute(request->request.statement(), options), visible_lsn);
}

Leader::Step Leader::FinishRead(const RequestPointer& request, storage::ExecuteResult result,
                                Lsn visible_lsn) {
  if (NeedsPage(result)) return WaitForPage(request, result);
  if (NeedsBackground(result)) {
    request->is_long = true;
    host_.SchedulePoll(store_.shard_id());
    return Step::kStalled;
  }
  if (!result.ok()) return FailStatement(*request, result);
  // The sender's confirmation stands for the proof only if the follower is the one replica that
  // counts.
  const bool is_confirmed_by_sender =
      request->request.is_confirmed_by_sender() && request->request.epoch() == epoch_ &&
      replicator_.HasFollower() && replicator_.replicas().size() == 1;
  rpc::Response response = MakeResultResponse(request->request.sequence(), TakeResult(result));
  response.set_needs_confirmation(is_confirmed_by_sender);
  replicator_.Respond(request->connection_id, std::move(response), visible_lsn,
                      !is_confirmed_by_sender);
  return Step::kDone;
}

Leader::Step Leader::RunSnapshotRead(const RequestPointer& request) {
  if (snapshot_reads_.size() >= kMaxSnapshotReadCount) return Step::kBlocked;
  if (store_.has_uncommitted_rows() && (writer_.is_busy() || !scheduler_.CommitFile())) {
    return Step::kStalled;
  }
  auto snapshot = store_.CreateSnapshot();
  if (!snapshot) return Step::kStalled;
  snapshot_reads_.Start(request, std::move(snapshot));
  return Step::kDone;
}

Leader::Step Leader::RunStatement(const RequestPointer& request) {
  const rpc::Request& message = request->request;
  std::shared_ptr<Transaction> transaction;
  if (!message.has_transaction()) {
    if (const std::optional<Step> step = AnswerRepeatedRequest(*request)) return *step;
  }
  if (request->is_cancelled) return Fail(*request, MakeCancelledError());
  if (request->is_waiting_for_page) return Step::kBlocked;
  if (message.has_transaction()) {
    transaction = transactions_.Find(message.transaction());
    if (transaction ? transaction->is_prepared : !message.begins_transaction()) {
      return FailLostTransaction(*request);
    }
    if (!transaction && drain_deadline_us_ != 0) return Step::kBlocked;
    if (!transaction) {
      transaction = transactions_.Begin(message.transaction(), request->connection_id);
      // Only messages count as activity later, so a paused coordinator's waiters expire together.
      transaction->last_active_time_us = host_.GetRunningTimeUs();
    }
    // An abort while this request waits must not look like a new beginning.
    request->request.set_begins_transaction(false);
  }
  if (const std::optional<Step> step = CheckVersions(*request)) return *step;
  if (message.operation() == rpc::WRITE) {
    if (const std::optional<Step> step = AcquireLocks(*request, transaction.get())) return *step;
    if (message.statement().sql().empty()) return FinishStatement(*request, transaction.get(), {});
  }
  return Execute(request, transaction);
}

Leader::Step Leader::Execute(const RequestPointer& request,
                             const std::shared_ptr<Transaction>& transaction) {
  const bool is_long = request->is_long |= request->HasLargeInput();
  const bool is_write = request->request.operation() == rpc::WRITE;
  storage::Database* database = scheduler_.Acquire(transaction, is_long);
  if (database == nullptr) return Step::kStalled;
  storage::ExecuteOptions options = {.reference_snapshot = host_.cluster().references.get(),
                                     .records_reference_rows = is_write,
                                     .is_read_only = !is_write,
                                     .max_result_bytes = kMaxResultBytes,
                                     .random_salt = store_.shard_id()};
  if (!is_long) {
    options.work_budget = is_write ? kWriteWorkBudget : kReadWorkBudget;
    // A transaction that waited would be evicted, and its earlier writes repeated.
    options.avoids_disk_reads = !transaction;
    if (batch_) return AddToBatch(request, options);
    return FinishShortStatement(request, transaction.get(),
                                database->Execute(request->request.statement(), options));
  }

  running_ = request;
  options.is_cancelled = &request->is_cancelled;
  // Each batch of a bulk load would copy most pages of an index, for a failure that is rare.
  options.skips_undo = is_write && transaction && transaction->is_long &&
                       transaction->locks_shard && !transaction->needs_undo;
  if (options.skips_undo) scheduler_.NoteSkippedUndo();
  auto result = std::make_shared<storage::ExecuteResult>();
  store_.RunInBackground(
      [request, options, result, references = host_.cluster().references](auto& connection) {
        *result = connection.Execute(request->request.statement(), options);
      },
      lifetime_.Guard([this, transaction, result, skips_undo = options.skips_undo] {
        const RequestPointer finished = std::move(running_);
        if (transaction) transaction->last_active_time_us = host_.GetRunningTimeUs();
        if (skips_undo && !result->ok()) return RepeatWithUndo(finished, *transaction);
        FinishStatement(*finished, transaction.get(), std::move(*result));
      }));
  return Step::kDone;
}

Leader::Step Leader::FinishShortStatement(const RequestPointer& request, Transaction* transaction,
                                          storage::ExecuteResult result) {
  if (NeedsPage(result)) return WaitForPage(request, result);
  if (result.outcome == storage::ExecuteOutcome::kUserError &&
      request->request.schema_version() > store_.state().schema_version()) {
    scheduler_.HandleFailure(result);
    request->needs_migration = true;
    host_.SchedulePoll(store_.shard_id());
    return Step::kStalled;
  }
  if (result.outcome != storage::ExecuteOutcome::kBudgetExceeded) {
    return FinishStatement(*request, transaction, std::move(result));
  }
  KINTSUGI_PROBE("leader.work_budget_exceeded");
  scheduler_.HandleFailure(result);
  request->is_long = true;
  host_.SchedulePoll(store_.shard_id());
  return Step::kStalled;
}

void Leader::RepeatWithUndo(const RequestPointer& request, Transaction& transaction) {
  transaction.needs_undo = true;
  scheduler_.Revert();
  writes_.push_front(request);
}

Leader::Step Leader::WaitForPage(const RequestPointer& request,
                                 const storage::ExecuteResult& result) {
  KINTSUGI_PROBE("leader.page_wait");
  scheduler_.HandleFailure(result);
  request->is_long = ++request->page_wait_count == kMaxPageWaitCount;
  request->is_waiting_for_page = true;
  store_.PrefetchPage(result.missing_page_number, lifetime_.Guard([this, request] {
    request->is_waiting_for_page = false;
    needs_wake_ = true;
    host_.SchedulePoll(store_.shard_id());
  }));
  return Step::kBlocked;
}

Leader::Step Leader::FinishStatement(PendingRequest& request, Transaction* transaction,
                                     storage::ExecuteResult result) {
  if (!result.ok()) return FailStatement(request, result);
  rpc::Request& message = request.request;
  rpc::LoggedStatement logged;
  if (result.effect_digest != 0) {
    logged.set_allocated_statement(message.release_statement());
    logged.mutable_reference_rows()->Swap(&result.reference_rows);
    logged.set_effect_digest(result.effect_digest);
    logged.set_is_long(request.is_long);
    logged.set_may_skip_triggers(result.may_skip_triggers);
  }

  if (transaction == nullptr && result.effect_digest != 0) {
    rpc::LogEntry entry;
    entry.set_kind(rpc::LogEntry::WRITE);
    entry.set_origin(request.origin);
    entry.set_sequence(message.sequence());
    entry.set_sequence_floor(request.sequence_floor);
    *entry.add_statements() = std::move(logged);
    writer_.Write(std::move(entry), &request, TakeResult(result));
    writer_.NoteChangedKeys(request.key_hashes());
    return Step::kDone;
  }
  if (transaction != nullptr && message.operation() == rpc::WRITE) {
    transaction->is_long |= logged.is_long();
    if (transaction->has_ended) return FailLostTransaction(request);
    if (const Status status = AddWrite(*transaction, std::move(logged)); !status.ok()) {
      EndTransaction(*transaction);
      return Fail(request, status);
    }
  }
  // A change that reveals no rows needs no proof, because a deposed leader cannot commit it.
  const bool needs_proof = result.effect_digest == 0 || result.row_count != 0;
  replicator_.Respond(request.connection_id,
                      MakeResultResponse(message.sequence(), TakeResult(result)),
                      writer_.GetVisibleLsn(request.key_hashes()), needs_proof);
  return Step::kDone;
}

Leader::Step Leader::FailStatement(PendingRequest& request, const storage::ExecuteResult& result) {
  scheduler_.HandleFailure(result);
  if (result.outcome != storage::ExecuteOutcome::kStorageFault) return Fail(request, result.status);
  // The fault ends this leadership. The client retries on the follower, if there is one.
  const uint64_t sequence = request.request.sequence();
  host_.clients().Respond(request.connection_id, replicator_.HasFollower()
                                                     ? MakeResponse(sequence, rpc::WRONG_LEADER)
                                                     : MakeErrorResponse(sequence, result.status));
  return Step::kDone;
}

Status Leader::AddWrite(Transaction& transaction, rpc::LoggedStatement logged) {
  transaction.size_bytes += logged.ByteSizeLong();
  if (transaction.size_bytes > kMaxTransactionBytes) {
    return MakeError(sqlstate::kProgramLimitExceeded,
                     "the transaction exceeds the limit of {} MiB on shard {}",
                     kMaxTransactionBytes >> 20, store_.shard_id());
  }
  RETURN_IF_ERROR(transaction.writes.Add(std::move(logged), store_.pool()));
  transaction.is_long |= transaction.writes.is_long();
  if (transaction.writes.size() > kLockEscalationWriteCount && !transaction.locks_shard &&
      transactions_.FindBlockers(&transaction, {}).empty()) {
    transactions_.Lock(transaction, {});
  }
  return {};
}

std::optional<Leader::Step> Leader::AnswerRepeatedRequest(const PendingRequest& request) {
  const uint64_t sequence = request.request.sequence();
  const WriteResult* result = store_.state().FindResult(request.origin, sequence);
  if (result != nullptr && !result->has_lost_rows) {
    KINTSUGI_PROBE("leader.repeated_request");
    return Answer(request, MakeResultResponse(sequence, *result));
  }
  if (result == nullptr && !store_.state().IsBelowFloor(request.origin, sequence))
    return std::nullopt;
  return Fail(request, MakeError(sqlstate::kOutcomeUnknown,
                                 "the result of request {} is no longer stored", sequence));
}

std::optional<Leader::Step> Leader::CheckVersions(PendingRequest& request) {
  const rpc::Request& message = request.request;
  const uint64_t schema_version = store_.state().schema_version();
  if (message.schema_version() < schema_version) {
    return Answer(request, MakeResponse(message.sequence(), rpc::STALE_SCHEMA));
  }
  if (message.reference_version() > host_.cluster().reference_version) return Step::kBlocked;
  if (message.schema_version() == schema_version) return std::nullopt;
  if (CanRunOnOldSchema(request) && !host_.AdmitDeferredMigration()) {
    KINTSUGI_PROBE("leader.migration_deferred");
    return std::nullopt;
  }
  request.needs_migration = true;
  return UpgradeSchema(message.schema_version());
}

bool Leader::CanRunOnOldSchema(const PendingRequest& request) const {
  const rpc::Request& message = request.request;
  // A migration would change the effect digests of a transaction's earlier writes.
  if (request.needs_migration || message.has_transaction() || message.statement().sql().empty())
    return false;
  // Only a write on the event loop is repeated after a failure.
  if (message.operation() == rpc::WRITE && (request.is_long || request.HasLargeInput()))
    return false;
  return CanDeferMigration(host_.cluster(), colocation_id_, store_.state().schema_version(),
                           message.schema_version(), message.statement().sql());
}

std::optional<Leader::Step> Leader::AcquireLocks(PendingRequest& request,
                                                 Transaction* transaction) {
  const size_t transaction_count = transactions_.transactions().size();
  const LockWaits::Verdict verdict = lock_waits_.Check(request, transaction);
  needs_wake_ |= transactions_.transactions().size() != transaction_count;
  if (verdict == LockWaits::Verdict::kTimedOut) {
    return Fail(request, MakeLockTimeoutError());
  }
  if (verdict == LockWaits::Verdict::kGranted) {
    if (transaction != nullptr) transactions_.Lock(*transaction, request.key_hashes());
    return std::nullopt;
  }
  // Ticks are precise enough for longer timeouts.
  const uint32_t timeout_ms = request.request.lock_timeout_ms();
  if (timeout_ms != 0 && timeout_ms < kPreciseLockTimeoutMs && !wake_timer_.is_pending()) {
    wake_timer_.Start(timeout_ms * kMicrosecondsPerMillisecond, [this] {
      needs_wake_ = true;
      host_.SchedulePoll(store_.shard_id());
    });
  }
  return Step::kBlocked;
}

Leader::Step Leader::UpgradeSchema(uint64_t version) {
  // A prepared transaction must be able to commit as it was prepared.
  if (!store_.state().prepared().empty()) return Step::kBlocked;
  if (!MayLog() || store_.is_busy()) return Step::kStalled;
  std::optional<MigrationScript> script = BuildMigrationScript(
      host_.cluster(), colocation_id_, store_.state().schema_version(), version);
  if (!script) return Step::kBlocked;
  if (scheduler_.Acquire(nullptr, /*is_long=*/true) == nullptr) return Step::kStalled;
  auto entry = std::make_shared<rpc::LogEntry>();
  entry->set_kind(rpc::LogEntry::SCHEMA_CHANGE);
  entry->set_schema_version(script->final_version);
  entry->add_statements()->mutable_statement()->set_sql(std::move(script->sql));
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [entry, status](auto& connection) {
        *status = ReplaySchemaChange(connection, entry->statements(0));
      },
      lifetime_.Guard([this, entry, status] {
        if (!status->ok()) return store_.ReportFault(*status);
        writer_.Write(std::move(*entry), nullptr);
        writer_.NoteChangedKeys({});
      }));
  return Step::kStalled;
}

}  // namespace kintsugi::replication
