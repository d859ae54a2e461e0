#include "shard/shard_executor.h"

#include "common/probe.h"
#include "io/long_job_group.h"
#include "shard/statement_results.h"
#include "storage/execution/violation_tracker.h"
#include "types/written_rows.h"

namespace kintsugi::shard {
namespace {

// Returns the resident for a write outside a transaction. It has ended, so the scheduler undoes the
// write unless KeepResident() follows at once.
std::shared_ptr<Transaction> MakeUndoScope() {
  auto scope = std::make_shared<Transaction>();
  scope->has_ended = true;
  return scope;
}

Status MakeConcurrentUpdateError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "could not serialize access due to concurrent update");
}

// For a write that has locked rows, but changed none.
std::vector<ShardLock> SelectUpdateLocks(std::vector<ShardLock> locks) {
  for (ShardLock& lock : locks)
    lock.modes &= (lock_mode::kUpdate | GetIntention(lock_mode::kUpdate));
  std::erase_if(locks, [](ShardLock lock) { return lock.modes == 0; });
  return locks;
}

// For a write outside a transaction.
std::vector<ShardLock> ListWriteLocks(const PendingRequest& request) {
  if (request.request.write().lock_rules().empty())
    return MakeKeyLocks(request.GetReadKeys(), lock_mode::kExclusive);
  std::vector<ShardLock> locks =
      request.has_collected_locks ? request.locks : request.ListTableLocks();
  return SelectWriteLocks(std::move(locks), /*has_untracked_writes=*/false);
}

// Precedes TransactionParticipant::AddWrite.
Status KeepViolatingRows(Transaction& transaction, std::vector<rpc::KeyEvent>& events) {
  if (std::ranges::none_of(events, &rpc::KeyEvent::lists_violations)) return {};
  if (!transaction.violating_rows)
    transaction.violating_rows = std::make_shared<storage::ViolatingRows>();
  return transaction.violating_rows->AddWrite(transaction.write_ends.size(), events);
}

}  // namespace

ShardExecutor::ShardExecutor(LeaderContext& context, SchemaUpgrader& schema_upgrader,
                             TransactionParticipant& participant,
                             SnapshotResolver& snapshot_resolver, ShardReader& reader)
    : host_(context.host),
      store_(context.store),
      replicator_(context.replicator),
      scheduler_(context.scheduler),
      writer_(context.writer),
      queues_(context.queues),
      responder_(context.responder),
      schema_upgrader_(schema_upgrader),
      participant_(participant),
      snapshot_resolver_(snapshot_resolver),
      reader_(reader),
      history_(context.history),
      transactions_(context.transactions),
      views_(context) {}

Step ShardExecutor::RunStatement(const RequestPointer& request) {
  const rpc::Request& message = request->request;
  std::shared_ptr<Transaction> transaction;
  if (!message.has_transaction()) {
    if (const auto step = responder_.AnswerRepeatedRequest(*request)) return *step;
  }
  if (message.write().has_write_count()) {
    if (const auto step = participant_.UndoEarlierAttempt(*request)) return *step;
  }
  if (request->is_cancelled) return responder_.FailCancelled(*request);
  if (request->is_waiting_for_page) return Step::kBlocked;
  if (message.has_transaction()) {
    if (const auto step = participant_.JoinTransaction(*request, transaction)) return *step;
  }
  if (const auto step = schema_upgrader_.CheckVersions(*request)) return *step;
  if (message.has_write()) {
    if (const auto step = AdmitWrite(*request, transaction.get())) return *step;
    if (request->needs_snapshot_outcome && !request->snapshot_outcome) {
      request->lock_collector = participant_.MakeLockCollector(*request, transaction.get());
      request->lock_collector->EnableDigest();
      if (const auto step = reader_.RunUnlessLatest(request, transaction.get())) return *step;
    }
  } else if (message.has_snapshot()) {
    const auto read_on_view = [&](const PinnedCommitPointer& commit) {
      return ReadSnapshotOnView(request, transaction, commit);
    };
    if (const auto step = reader_.RunUnlessLatest(request, transaction.get(), read_on_view))
      return *step;
  }
  return Execute(request, transaction);
}

std::optional<Step> ShardExecutor::AdmitWrite(PendingRequest& request, Transaction* transaction) {
  const rpc::Request& message = request.request;
  if (participant_.HasUnsafePreparedTransaction()) return Step::kBlocked;
  if (message.write().locks_deferred_references() && transaction != nullptr) {
    return LockDeferredReferences(request, *transaction);
  }
  if (request.LocksRows() && message.write().lock_rules_version() != message.schema_version()) {
    KINTSUGI_PROBE("row_locks.stale_rules");
    request.RequireExclusiveLocks();
  }
  if (transaction != nullptr && !request.escalates_locks &&
      escalator_.MustEscalateKeys(request, *transaction)) {
    request.escalates_locks = true;
    request.request.clear_key_hashes();
    request.locks.clear();
  }
  const bool needs_row_locks = participant_.NeedsRowLocks(request, transaction);
  if (needs_row_locks) {
    if (const auto step = participant_.AwaitLocks(request, transaction)) return step;
    if (KINTSUGI_SAFETY_RULE("writes_wait_for_decided")) {
      if (const auto step = snapshot_resolver_.AwaitDecidedCommits(request)) return step;
    }
  } else if (const auto step = participant_.AcquireLocks(request, transaction)) {
    return step;
  }
  if (message.statement().sql().empty()) return FinishStatement(request, transaction, {});
  if (!message.has_snapshot()) return std::nullopt;
  // If it returned to the end of a long queue, its rows would have changed again by its turn.
  if (needs_row_locks && transaction != nullptr && message.snapshot().prefers_restart() &&
      request.last_report_time_us != 0 && request.has_collected_locks &&
      !message.write().is_lock_attempt() && snapshot_resolver_.MayScanLaterWrites(request)) {
    if (const auto step = participant_.AcquireLocks(request, transaction)) return step;
    return snapshot_resolver_.RefuseSnapshot(request);
  }
  if (!needs_row_locks && message.write().refuses_later_writes() &&
      (message.write().lock_rules().empty()
           ? history_.MayHaveLaterWrites(request.GetSnapshotTimestamp(), request.key_hashes())
           : history_.MayConflictWithLaterWrites(request.GetSnapshotTimestamp(),
                                                 request.ListTableLocks()))) {
    return responder_.Fail(request, MakeConcurrentUpdateError());
  }
  return snapshot_resolver_.ResolveWrite(
      request, needs_row_locks && transaction != nullptr && message.write().compares_outcomes());
}

Step ShardExecutor::LockDeferredReferences(PendingRequest& request, Transaction& transaction) {
  if (!request.is_waiting_for_locks)
    request.locks = SelectDeferredReferences(transactions_.ListLocks(transaction));
  if (!request.locks.empty()) {
    request.locks_several_rows = true;
    if (const auto step = participant_.AwaitLocks(request, &transaction)) return *step;
    transactions_.AddLocks(transaction, request.locks);
  }
  return FinishStatement(request, &transaction, {});
}

bool ShardExecutor::MayOmitOwnWrites(const PendingRequest& request,
                                     const Transaction* transaction) const {
  if (transaction == nullptr || !request.request.has_read_locks() || request.needs_own_writes ||
      transaction->has_exclusive_locks || (request.request.has_write() && !request.LocksRows()) ||
      scheduler_.IsResident(*transaction)) {
    return false;
  }
  return !transactions_.OverlapsOwnWrites(*transaction,
                                          storage::ParseLocks(request.request.read_locks())) ||
         !KINTSUGI_SAFETY_RULE("scans_see_own_writes");
}

void ShardExecutor::LockTables(const PendingRequest& request, Transaction& transaction,
                               const storage::ExecuteResult& result) {
  const rpc::Write& write = request.request.write();
  if (request.request.statement().sql().empty()) return;
  const bool has_changed_rows = result.effect_digest != 0;
  transaction.has_unlisted_tables |= !request.NamesItsTables();
  transaction.has_untracked_writes |= has_changed_rows && write.lock_rules().empty();
  if (has_changed_rows || write.lock_rules().empty()) {
    transactions_.AddLocks(transaction, request.ListTableLocks());
  } else if (result.has_locked_rows) {
    transactions_.AddLocks(transaction, SelectUpdateLocks(request.ListTableLocks()));
  }
}

storage::ExecuteOptions ShardExecutor::PrepareExecution(PendingRequest& request,
                                                        Transaction* transaction,
                                                        bool needs_row_locks) {
  const bool is_write = request.request.has_write();
  request.takes_collected_locks = needs_row_locks;
  request.has_collected_locks = false;
  if (is_write) request.lock_collector = nullptr;
  if (needs_row_locks ||
      (transaction == nullptr && request.LocksRows() && host_.snapshots().IsTrackingWrites())) {
    request.lock_collector = participant_.MakeLockCollector(request, transaction);
    if (snapshot_resolver_.MayScanLaterWrites(request)) request.lock_collector->EnableDigest();
  }
  if (transaction != nullptr)
    transaction->last_statement_time_us = host_.loop().GetMonotonicTimeUs();
  storage::ExecuteOptions options = {
      .reference_snapshot = request.GetReferences(host_.cluster()).get(),
      .latest_reference_snapshot = host_.cluster().references.get(),
      .records_reference_rows = !KINTSUGI_SAFETY_RULE("resolve_unsafe_writes"),
      .is_logged = is_write,
      .defers_constraints = transaction != nullptr,
      .lock_collector = request.lock_collector.get(),
      .last_row_id = &store_.GetRowIdCounter(),
      .is_read_only = !is_write,
      .max_result_bytes = kMaxResultBytes,
      .random_salt = store_.shard_id()};
  options.follower_available_disk_bytes = replicator_.GetFollowerAvailableDiskBytes();
  if (transaction != nullptr && transaction->writes.tail() != nullptr) {
    options.earlier_logged_bytes =
        static_cast<int64_t>(transaction->writes.tail()->bytes.size_bytes());
  }
  if (transaction != nullptr && is_write) {
    std::shared_ptr<types::UpsertedRows>& rows = transaction->upserted_rows;
    const auto batch = request.request.statement().transaction_state().upsert_batch();
    if (batch == rpc::TransactionState::NO_UPSERT) {
      rows = nullptr;
    } else if (batch == rpc::TransactionState::FIRST_BATCH) {
      rows = std::make_shared<types::UpsertedRows>();
    }
    options.upserted_rows = rows;
    options.write_index = transaction->write_ends.size();
    if (transaction->violating_rows) transaction->violating_rows->RollBack(options.write_index);
    options.violating_rows = transaction->violating_rows;
  }
  if (!request.is_long) options.work_budget = is_write ? kWriteWorkBudget : kReadWorkBudget;
  return options;
}

Step ShardExecutor::Execute(const RequestPointer& request,
                            const std::shared_ptr<Transaction>& transaction) {
  const bool is_write = request->request.has_write();
  // On the event loop, neither changed pages nor their old versions can spill to the disk.
  const bool must_spill = is_write && transaction && scheduler_.resident() == transaction.get() &&
                          !store_.is_busy() && store_.HasLargeUncommittedChange();
  // A later batch of an upsert first indexes the rows of the previous one.
  request->is_long |= request->HasLargeInput() || must_spill ||
                      request->request.statement().transaction_state().upsert_batch() ==
                          rpc::TransactionState::LATER_BATCH;
  const bool may_omit_writes = !request->is_long && MayOmitOwnWrites(*request, transaction.get());
  if (transaction && transaction->is_long) {
    views_.NoteRollbacks(*transaction);
    const bool uses_view = !may_omit_writes && views_.ShouldUseView(*transaction);
    // A statement that exceeds its budget may undo all writes of its connection.
    request->is_long |=
        !request->request.statement().is_replay_safe() &&
        (uses_view ? views_.HasOverrunBudget(*transaction) : is_write && !may_omit_writes);
    if (uses_view) return ExecuteOnView(request, transaction);
  }
  const bool is_long = request->is_long;
  if (is_long && !is_write && !transaction->is_long) {
    return reader_.RunOnReplayedLog(request, transaction.get());
  }
  const bool needs_row_locks = participant_.NeedsRowLocks(*request, transaction.get());
  storage::Database* database = scheduler_.Acquire(
      needs_row_locks && !transaction ? MakeUndoScope() : transaction, is_long, may_omit_writes);
  if (database == nullptr) return Step::kStalled;
  request->omits_own_writes = scheduler_.omits_writes();
  storage::ExecuteOptions options = PrepareExecution(*request, transaction.get(), needs_row_locks);
  if (!is_long) {
    options.avoids_disk_reads = KINTSUGI_SAFETY_RULE("loop_avoids_disk");
    if (queues_.batch()) return queues_.AddToBatch(request, options);
    return FinishShortStatement(request, transaction.get(),
                                database->Execute(request->request.statement(), options));
  }

  queues_.running() = request;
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
        const RequestPointer finished = std::move(queues_.running());
        if (transaction) NoteBackgroundStatementEnd(*transaction);
        if (skips_undo && !result->ok()) return RepeatWithUndo(finished, *transaction);
        // Reads of the next holder of its table locks may have run meanwhile.
        if (!transaction && result->ok() && finished->HasStaleFencingToken(host_)) {
          scheduler_.Revert();
          return queues_.writes().push_front(finished);
        }
        if (FinishStatement(*finished, transaction.get(), std::move(*result)) != Step::kDone) {
          queues_.writes().push_front(finished);
        }
      }),
      ConnectionOwner::kLongStatement,
      long_job_group::MakeConnectionOwnerId(request->GetJobGroupId()));
  return Step::kDone;
}

Step ShardExecutor::ExecuteOnView(const RequestPointer& request,
                                  const std::shared_ptr<Transaction>& transaction) {
  if (const auto step = views_.PrepareView(request, transaction)) return *step;
  request->omits_own_writes = false;
  storage::ExecuteOptions options = PrepareExecution(
      *request, transaction.get(), participant_.NeedsRowLocks(*request, transaction.get()));
  options.is_cancelled = &request->is_cancelled;
  queues_.running() = request;
  views_.Execute(request, *transaction, options,
                 [this, transaction](std::optional<storage::ExecuteResult> result) {
                   const RequestPointer finished = std::move(queues_.running());
                   NoteBackgroundStatementEnd(*transaction);
                   if (!result || FinishShortStatement(finished, transaction.get(),
                                                       *std::move(result)) != Step::kDone) {
                     queues_.writes().push_front(finished);
                   }
                 });
  return Step::kDone;
}

std::optional<Step> ShardExecutor::ReadSnapshotOnView(
    const RequestPointer& request, const std::shared_ptr<Transaction>& transaction,
    const PinnedCommitPointer& commit) {
  // Each attempt replaces the collector, which a job might be using.
  if (request->lock_collector || !views_.MayUseView(*transaction)) return std::nullopt;
  views_.NoteRollbacks(*transaction);
  std::optional<storage::ExecuteResult> result;
  if (const auto step = views_.ReadSnapshot(request, transaction, commit, result)) return step;
  if (!result) return std::nullopt;
  NoteBackgroundStatementEnd(*transaction);
  return FinishStatement(*request, transaction.get(), *std::move(result));
}

void ShardExecutor::NoteBackgroundStatementEnd(Transaction& transaction) {
  transaction.last_active_time_us = host_.GetRunningTimeUs();
  transaction.last_statement_time_us = host_.loop().GetMonotonicTimeUs();
}

Step ShardExecutor::FinishShortStatement(const RequestPointer& request, Transaction* transaction,
                                         storage::ExecuteResult result) {
  if (NeedsPage(result)) return queues_.WaitForPage(request, result);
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

void ShardExecutor::RepeatWithUndo(const RequestPointer& request, Transaction& transaction) {
  transaction.needs_undo = true;
  scheduler_.Revert();
  queues_.writes().push_front(request);
}

std::optional<Step> ShardExecutor::CheckLaterWrites(PendingRequest& request,
                                                    const storage::LockCollector& collector,
                                                    const storage::ExecuteResult& result) {
  const rpc::Write& write = request.request.write();
  if (write.refuses_later_writes() && KINTSUGI_SAFETY_RULE("writes_conflict_with_later_writes") &&
      (write.is_serializable() || !result.status.HasCode(sqlstate::kUniqueViolation))) {
    const LogicalTime timestamp = request.GetSnapshotTimestamp();
    if (history_.MayConflictWithLaterWrites(timestamp, request.locks) ||
        history_.MayConflictWithLaterWrites(timestamp, SelectDuplicateReads(request.locks)) ||
        history_.MayConflictWithLaterWrites(timestamp, SelectDeferredReferences(request.locks))) {
      return responder_.Fail(request, MakeConcurrentUpdateError());
    }
  }
  if (!collector.has_digest()) return std::nullopt;
  if (!request.snapshot_outcome) {
    request.needs_snapshot_outcome = true;
    queues_.RequestWake();
    return Step::kBlocked;
  }
  if (*request.snapshot_outcome == collector.HashOutcome(result.status, result.rows))
    return std::nullopt;
  return write.refuses_later_writes() ? responder_.Fail(request, MakeConcurrentUpdateError())
                                      : snapshot_resolver_.RefuseSnapshot(request);
}

std::optional<Step> ShardExecutor::LockRows(PendingRequest& request, Transaction* transaction,
                                            const storage::ExecuteResult& result) {
  const std::unique_ptr<storage::LockCollector> collector = std::move(request.lock_collector);
  if (transaction != nullptr && transaction->has_ended) return std::nullopt;
  // An error in the data may not occur once the blockers have ended.
  if (!result.ok() && result.outcome != storage::ExecuteOutcome::kUserError) return std::nullopt;
  std::vector<ShardLock> table_locks;
  const bool has_escalated = collector->HasEscalated();
  if (collector->is_complete()) {
    request.locks = MakeKeyLocks(request.key_hashes(), request.GetKeyLockMode());
    collector->AppendLocks(&request.locks);
    if (transaction != nullptr)
      table_locks = escalator_.EscalateTables(request, *transaction, *collector);
    request.locks_several_rows = collector->HasSeveralRows();
    request.has_collected_locks = true;
  }
  if (!request.takes_collected_locks) return std::nullopt;
  std::optional<Step> step = Step::kBlocked;
  if (collector->is_complete() && request.omits_own_writes &&
      (!result.ok() || !result.deferred_checks.empty() ||
       (transactions_.OverlapsOwnWrites(*transaction, request.locks) &&
        KINTSUGI_SAFETY_RULE("writes_see_own_writes")))) {
    KINTSUGI_PROBE("transaction.omitted_writes_needed");
    request.needs_own_writes = true;
    request.locks.clear();
    queues_.RequestWake();
  } else if (collector->is_complete() && has_escalated && transaction != nullptr &&
             !request.postpones_escalation &&
             !transactions_.FindBlockers(transaction, request.locks).empty()) {
    // The blockers may have only other rows, and may escalate too, which would be a deadlock.
    KINTSUGI_PROBE("row_locks.escalation_postponed");
    request.postpones_escalation = true;
    request.locks.clear();
    queues_.RequestWake();
  } else if (collector->is_complete()) {
    step = CheckLaterWrites(request, *collector, result);
    if (!step) {
      const size_t earlier_lock_count = transaction != nullptr ? transaction->lock_tags.size() : 0;
      step = result.ok() ? participant_.AcquireLocks(request, transaction)
                         : participant_.AwaitLocks(request, transaction);
      if (!step && transaction != nullptr)
        escalator_.CountRowLocks(request, *transaction, table_locks, earlier_lock_count);
    }
  } else {
    request.RequireExclusiveLocks();
    queues_.RequestWake();
  }
  if (!step) {
    const bool has_failed = result.ok() && transaction == nullptr && !scheduler_.KeepResident();
    return has_failed ? std::optional(Step::kStalled) : std::nullopt;
  }
  KINTSUGI_PROBE("row_locks.statement_undone");
  if (transaction != nullptr && result.effect_digest != 0) scheduler_.Invalidate(*transaction);
  scheduler_.HandleFailure(result);
  return step;
}

std::optional<Step> ShardExecutor::ClaimFollowerSpace(PendingRequest& request,
                                                      Transaction* transaction,
                                                      const storage::ExecuteResult& result,
                                                      replication::FollowerClaimPointer& claim) {
  // A short write outside a transaction reaches the follower within a round trip.
  if (!result.ok() || result.added_page_bytes == 0 ||
      (transaction != nullptr ? transaction->has_ended : !request.is_long)) {
    return std::nullopt;
  }
  constexpr int64_t kCopyCount = 2;  // The log and the file.
  const Status status =
      replicator_.ClaimFollowerSpace(transaction != nullptr ? transaction->follower_claim : claim,
                                     kCopyCount * result.added_page_bytes);
  if (status.ok()) return std::nullopt;
  transaction != nullptr ? scheduler_.Invalidate(*transaction) : scheduler_.Revert();
  return responder_.Fail(request, status);
}

Step ShardExecutor::FinishStatement(PendingRequest& request, Transaction* transaction,
                                    storage::ExecuteResult result) {
  if (request.lock_collector && request.request.has_write()) {
    if (const auto step = LockRows(request, transaction, result)) return *step;
  }
  replication::FollowerClaimPointer claim;
  if (const auto step = ClaimFollowerSpace(request, transaction, result, claim)) return *step;
  // The missing key may be in a later version of the reference table.
  if (result.status.HasCode(sqlstate::kForeignKeyViolation) && request.references &&
      request.request.reference_version() != 0 &&
      request.references != host_.cluster().references) {
    scheduler_.HandleFailure(result);
    return snapshot_resolver_.RefuseSnapshot(request);
  }
  if (!result.ok()) return responder_.FailStatement(request, result);
  rpc::Request& message = request.request;
  const uint64_t request_bytes =
      transaction != nullptr && result.effect_digest != 0 ? message.statement().ByteSizeLong() : 0;
  if (transaction != nullptr && message.has_write() && !transaction->has_ended &&
      !request.has_collected_locks) {
    LockTables(request, *transaction, result);
  }
  storage::LoggedWrite write = storage::TakeLoggedWrite(message, result, request.is_long);

  if (transaction == nullptr && result.effect_digest != 0) {
    rpc::LogEntry entry;
    entry.set_kind(rpc::LogEntry::WRITE);
    entry.set_origin(request.origin);
    entry.set_sequence(request.GetFirstSequence());
    entry.set_sequence_floor(request.sequence_floor);
    history_.StampWrite(entry, history_.AssignTimestamp(request.sender_clock), request.key_hashes(),
                        [&request] { return ListWriteLocks(request); });
    writer_.WriteTransaction(std::move(entry), request, StatementList(std::move(write)),
                             TakeResult(result));
    writer_.NoteChangedKeys(request.key_hashes());
    writer_.HoldUntilCommit(std::move(claim));
    return Step::kDone;
  }
  if (transaction != nullptr && message.has_write()) {
    transaction->is_long |= request.is_long && result.effect_digest != 0;
    transaction->changed_row_count += result.changed_row_count;
    if (transaction->has_ended) return responder_.FailLostTransaction(request);
    escalator_.CountKeys(request, *transaction);
    Status status = host_.lock_totals().ChargeLocks(transaction->id, transaction->lock_tags.size(),
                                                    transaction->lock_share);
    if (status.ok()) status = KeepViolatingRows(*transaction, result.key_events);
    if (status.ok()) status = participant_.AddWrite(*transaction, std::move(write), request_bytes);
    if (!status.ok()) {
      participant_.AbortTransaction(*transaction, "one of its writes could not be stored");
      return responder_.Fail(request, status);
    }
  }
  // A deposed leader cannot commit a transaction's write, but the write's row count or success
  // would reveal its stale rows.
  const bool needs_proof =
      result.effect_digest == 0 || result.row_count != 0 || KINTSUGI_SAFETY_RULE("row_count_proof");
  rpc::Response response = MakeResultResponse(message.sequence(), TakeResult(result));
  for (rpc::DeferredCheck& check : result.deferred_checks) {
    *response.add_deferred_checks() = std::move(check);
  }
  for (const rpc::KeyEvent& event : result.key_events) *response.add_key_events() = event;
  if (transaction != nullptr && request.takes_collected_locks && request.has_collected_locks) {
    response.set_has_deferred_locks(transactions_.HasDeferredLocks(*transaction, request.locks));
  }
  response.set_has_tracked_upsert(transaction != nullptr && transaction->upserted_rows != nullptr);
  if (!result.captured_rows.empty()) response.set_captured_rows(std::move(result.captured_rows));
  if (message.has_snapshot() && result.effect_digest == 0) {
    response.set_has_later_changes(snapshot_resolver_.MayHaveLaterWrites(request));
  }
  const bool is_proven_by_commit = message.write().is_last_write() && result.effect_digest != 0;
  if (is_proven_by_commit && message.write().deciding_shard_id() != 0 && !request.is_long &&
      response.deferred_checks().empty()) {
    KINTSUGI_PROBE("transaction.prepared_by_write");
    return participant_.LogPrepare(
        request, *transaction, message.write().deciding_shard_id(),
        {std::move(*response.mutable_rows()), response.row_count(), response.changed_row_count()});
  }
  responder_.MakeAnswerFinal(request, response);
  const bool is_unproven =
      needs_proof && !is_proven_by_commit && !message.write().locks_deferred_references();
  response.set_needs_confirmation(is_unproven && reader_.IsConfirmedBySender(request));
  const bool needs_leader_proof = is_unproven && !response.needs_confirmation();
  replicator_.Respond(request.connection_id, std::move(response),
                      writer_.GetVisibleLsn(request.key_hashes()), needs_leader_proof);
  return Step::kDone;
}

}  // namespace kintsugi::shard
