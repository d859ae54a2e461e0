#include "shard/transaction_participant.h"

#include <algorithm>

#include "common/memory_account.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "io/long_job_group.h"
#include "replication/replay.h"
#include "shard/commit_validator.h"
#include "shard/snapshot_errors.h"
#include "shard/table_scope.h"

namespace kintsugi::shard {
namespace {

// Writes spill to the disk, but a little of each stays in memory.
constexpr uint64_t kMemoryCheckIntervalBytes = 16 << 20;
// A statement that locks more values of one table escalates. Once its transaction has that many
// locks, the second limit applies.
const ShrinkableLimit<size_t> kMaxLockedValueCount("transaction.max_locked_value_count", 30'000, 3);
constexpr size_t kMaxFurtherValueCount = 32;
// For PendingRequest::postpones_escalation. One callback of the event loop adds all these locks.
const ShrinkableLimit<size_t> kMaxContendedValueCount("transaction.max_contended_value_count",
                                                      300'000, 9);
constexpr uint32_t kPreciseLockTimeoutMs = 50;
// A transaction that is busy on other shards sends a keep-alive only each second.
constexpr int64_t kMinIdleTimeoutMs = 2000;
constexpr int64_t kKeepAliveTimeoutUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kIdleCheckIntervalUs = 100 * kMicrosecondsPerMillisecond;
// A batch may have both an IDLE keep-alive and the request that followed it.
constexpr int64_t kMinIdleDurationUs = 300 * kMicrosecondsPerMillisecond;

rpc::LogEntry MakeEntry(rpc::LogEntry::Kind kind, const rpc::TransactionId& id) {
  rpc::LogEntry entry;
  entry.set_kind(kind);
  *entry.mutable_transaction() = id;
  return entry;
}

std::span<const uint64_t> GetLockedKeys(const Transaction& transaction) {
  return transaction.covers_shard ? std::span<const uint64_t>() : transaction.key_hashes;
}

}  // namespace

TransactionParticipant::TransactionParticipant(LeaderContext& context)
    : host_(context.host),
      store_(context.store),
      transactions_(context.transactions),
      scheduler_(context.scheduler),
      history_(context.history),
      writer_(context.writer),
      queues_(context.queues),
      responder_(context.responder),
      lock_waits_(host_, transactions_, queues_.lock_waiters()),
      resolver_(host_, store_, context.replicator, transactions_,
                [this](rpc::Request message) { SubmitOwnRequest(std::move(message)); }),
      wake_timer_(host_.loop()) {}

void TransactionParticipant::LoadPreparedTransactions() {
  for (const auto& [key, recovered] : store_.state().prepared()) {
    const rpc::PreparedTransaction& prepared = recovered.header;
    KINTSUGI_PROBE("transaction.recovered");
    const std::shared_ptr<Transaction> transaction = transactions_.Begin(prepared.id(), 0);
    transaction->is_long = recovered.statements.is_long();
    transaction->has_untracked_writes = true;
    MarkPrepared(*transaction, prepared.deciding_shard_id(), recovered.statements.size() != 0);
    transaction->last_active_time_us = host_.GetRunningTimeUs();
    transactions_.RestoreLocks(*transaction, prepared);
  }
}

std::optional<Step> TransactionParticipant::JoinTransaction(
    PendingRequest& request, std::shared_ptr<Transaction>& transaction) {
  rpc::Request& message = request.request;
  transaction = transactions_.Find(message.transaction());
  if (transaction ? transaction->is_prepared : !message.write().begins_transaction()) {
    return responder_.FailLostTransaction(request);
  }
  // Holding a transaction that another waits for could close a cycle that probes do not follow.
  if (!transaction && message.transaction().start_time_us() > max_start_time_us_ &&
      !request.is_awaited) {
    return Step::kBlocked;
  }
  if (!transaction) {
    transaction = transactions_.Begin(message.transaction(), request.connection_id);
    transaction->process_id = message.write().process_id();
    // Only messages count as activity later, so a paused coordinator's waiters expire together.
    transaction->last_active_time_us = host_.GetRunningTimeUs();
  }
  // An abort while this request waits must not look like a new beginning.
  if (message.has_write()) message.mutable_write()->set_begins_transaction(false);
  if (message.read().has_own_migration()) transaction->has_own_migration = true;
  return std::nullopt;
}

bool TransactionParticipant::NeedsRowLocks(const PendingRequest& request,
                                           const Transaction* transaction) const {
  if (!request.LocksRows() || request.request.statement().sql().empty()) return false;
  return transaction != nullptr || transactions_.HasKeyHolders(nullptr, request.GetReadKeys());
}

std::unique_ptr<storage::LockCollector> TransactionParticipant::MakeLockCollector(
    const PendingRequest& request, const Transaction* transaction) const {
  const rpc::Request& message = request.request;
  const bool skips_rows = message.write().skips_locked_rows() || message.read().skips_locked_rows();
  storage::ConflictPredicate is_locked;
  if (skips_rows && !transactions_.lock_table()->empty()) {
    is_locked = [lock_table = transactions_.lock_table(), transaction](ShardLock lock) {
      return lock_table->IsLockedByOthers(transaction, lock);
    };
  }
  const bool has_many_locks =
      transaction != nullptr && transaction->lock_tags.size() > kMaxLockedValueCount;
  // A wider lock would wait for the rows that it has skipped.
  const bool may_escalate = !skips_rows || !transactions_.HasKeyHolders(transaction, {});
  const size_t max_value_count = !may_escalate                  ? SIZE_MAX
                                 : request.postpones_escalation ? kMaxContendedValueCount.value()
                                 : has_many_locks               ? kMaxFurtherValueCount
                                                                : kMaxLockedValueCount.value();
  return std::make_unique<storage::LockCollector>(message, max_value_count, std::move(is_locked));
}

std::optional<Step> TransactionParticipant::AcquireLocks(PendingRequest& request,
                                                         Transaction* transaction) {
  if (const auto step = AwaitLocks(request, transaction)) return step;
  if (transaction == nullptr) return std::nullopt;
  transactions_.LockKeys(*transaction, request.key_hashes(), request.GetKeyLockMode());
  if (NeedsRowLocks(request, transaction)) transactions_.AddLocks(*transaction, request.GetLocks());
  return std::nullopt;
}

std::optional<Step> TransactionParticipant::AwaitLocks(PendingRequest& request,
                                                       Transaction* transaction) {
  const size_t transaction_count = transactions_.transactions().size();
  const LockWaits::Verdict verdict = lock_waits_.Check(request, transaction);
  if (transactions_.transactions().size() != transaction_count) queues_.RequestWake();
  if (verdict == LockWaits::Verdict::kTimedOut) {
    return responder_.Fail(request, MakeLockTimeoutError());
  }
  if (verdict == LockWaits::Verdict::kGranted) {
    if (request.blocked_since_us != 0) request.AdvanceClock(host_.loop().GetMonotonicTimeUs());
    if (transaction != nullptr) AnnounceTables(request, *transaction);
    // It must see what its blockers have seen.
    if (std::exchange(request.is_waiting_for_locks, false)) {
      request.arrival_event_number = transactions_.DrawEventNumber();
      request.request.mutable_write()->set_is_confirmed_by_sender(false);
    }
    return std::nullopt;
  }
  // Such a write locks its keys only to save a snapshot. It locks rows once it has restarted.
  if (request.request.write().is_last_write() && !request.LocksRows() && request.NamesItsTables() &&
      std::ranges::any_of(transactions_.FindBlockers(transaction, request.GetLocks()),
                          &Transaction::is_idle)) {
    return responder_.Answer(request,
                             MakeSnapshotLostResponse(request.request.sequence(), store_.shard_id(),
                                                      "an idle transaction has rows of its keys"));
  }
  request.is_waiting_for_locks = true;
  // Ticks are precise enough for longer timeouts.
  const uint32_t timeout_ms = request.request.write().lock_timeout_ms();
  if (timeout_ms != 0 && timeout_ms < kPreciseLockTimeoutMs && !wake_timer_.is_pending()) {
    wake_timer_.Start(timeout_ms * kMicrosecondsPerMillisecond, [this] {
      queues_.RequestWake();
      queues_.lock_waiters().StartChecks(host_.loop().GetMonotonicTimeUs());
      host_.SchedulePoll(store_.shard_id());
    });
  }
  return Step::kBlocked;
}

Status TransactionParticipant::AddWrite(Transaction& transaction, storage::LoggedWrite write,
                                        uint64_t request_bytes) {
  if (request_bytes != 0) transaction.entry_reservation = nullptr;
  const uint64_t earlier_bytes = transaction.GetLastWriteEnd().request_bytes;
  request_bytes += earlier_bytes;
  if (request_bytes / kMemoryCheckIntervalBytes != earlier_bytes / kMemoryCheckIntervalBytes) {
    RETURN_IF_ERROR(CheckProcessMemory(0));
  }
  RETURN_IF_ERROR(transaction.writes.AddWrite(std::move(write), store_.pool()));
  const replication::FollowerClaimPointer& claim = transaction.follower_claim;
  transaction.write_ends.push_back(
      {transaction.writes.size(), request_bytes, claim ? claim->size_bytes() : 0});
  transaction.is_long |= transaction.writes.is_long();
  return {};
}

void TransactionParticipant::EndTransaction(Transaction& transaction) {
  transactions_.End(transaction);
  queues_.RequestWake();
}

void TransactionParticipant::AbortTransaction(Transaction& transaction, std::string_view cause) {
  transactions_.Abort(transaction, cause);
  queues_.RequestWake();
}

std::optional<Step> TransactionParticipant::AdmitCommit(const PendingRequest& request,
                                                        Transaction& transaction) {
  const CommitVerdict verdict = ValidateCommit(request, transaction, transactions_, history_);
  if (verdict == CommitVerdict::kProceed) return std::nullopt;
  if (verdict == CommitVerdict::kWait) return Step::kBlocked;
  AbortTransaction(transaction, "its reads or writes conflict with those of another transaction");
  return responder_.Fail(
      request,
      MakeError(sqlstate::kSerializationFailure,
                "could not serialize access due to read/write dependencies among transactions"));
}

void TransactionParticipant::StampCommit(rpc::LogEntry& entry, LogicalTime timestamp,
                                         const Transaction& transaction) {
  history_.StampWrite(entry, timestamp, GetLockedKeys(transaction), [&] {
    return SelectWriteLocks(transactions_.ListLocks(transaction), transaction.has_untracked_writes);
  });
}

Step TransactionParticipant::RunCommit(PendingRequest& request) {
  if (const auto step = responder_.AnswerRepeatedRequest(request)) return *step;
  const std::shared_ptr<Transaction> transaction =
      FindCommittableTransaction(request, request.request.commit().write_count());
  if (!transaction) return responder_.FailLostTransaction(request);
  if (request.request.schema_version() < store_.state().schema_version()) {
    return responder_.Answer(request, MakeResponse(request.request.sequence(), rpc::STALE_SCHEMA));
  }
  if (const auto step = AdmitCommit(request, *transaction)) return *step;
  const LogicalTime timestamp = history_.AssignTimestamp(request.sender_clock);
  if (const uint64_t max_index = request.request.commit().max_metadata_index();
      max_index != 0 && timestamp.metadata_index > max_index) {
    return responder_.Fail(
        request, MakeError(sqlstate::kObjectInUse, "the metadata has advanced from index {} to {}",
                           max_index, timestamp.metadata_index));
  }
  if (!scheduler_.Acquire(transaction, /*is_long=*/false) || !scheduler_.KeepResident()) {
    return Step::kStalled;
  }
  const rpc::Request& message = request.request;
  request.is_long = transaction->is_long;
  rpc::LogEntry entry = MakeEntry(rpc::LogEntry::WRITE, transaction->id);
  entry.set_origin(request.origin);
  entry.set_sequence(request.GetFirstSequence());
  entry.set_sequence_floor(request.sequence_floor);
  StampCommit(entry, timestamp, *transaction);
  if (!message.commit().participant_shard_ids().empty()) {
    timestamp.CopyTo(entry.mutable_decision()->mutable_timestamp());
    *entry.mutable_decision()->mutable_id() = transaction->id;
    *entry.mutable_decision()->mutable_participant_shard_ids() =
        message.commit().participant_shard_ids();
  }
  writer_.WriteTransaction(std::move(entry), request, std::exchange(transaction->writes, {}));
  writer_.NoteChangedKeys(GetLockedKeys(*transaction));
  writer_.HoldUntilCommit(std::move(transaction->follower_claim));
  EndTransaction(*transaction);
  return Step::kDone;
}

Step TransactionParticipant::RunPrepare(const PendingRequest& request) {
  const std::shared_ptr<Transaction> known = transactions_.Find(request.request.transaction());
  if (known && known->is_prepared) {
    known->connection_id = request.connection_id;
    return responder_.Succeed(request);
  }
  if (!known && request.request.has_read_locks() && request.request.prepare().write_count() == 0) {
    transactions_.Begin(request.request.transaction(), request.connection_id);
    KeepAlive(request.request.transaction());
  }
  const std::shared_ptr<Transaction> transaction =
      FindCommittableTransaction(request, request.request.prepare().write_count());
  if (!transaction) return responder_.FailLostTransaction(request);
  if (request.request.schema_version() < store_.state().schema_version()) {
    return responder_.Answer(request, MakeResponse(request.request.sequence(), rpc::STALE_SCHEMA));
  }
  if (const auto step = AdmitCommit(request, *transaction)) return *step;
  // Running the writes under the current schema proves that they can commit.
  if (!scheduler_.Acquire(transaction, /*is_long=*/false)) return Step::kStalled;
  LockReads(request, *transaction, transactions_);
  return LogPrepare(request, *transaction, request.request.prepare().deciding_shard_id(), {});
}

void TransactionParticipant::MarkPrepared(Transaction& transaction, ShardId deciding_shard_id,
                                          bool has_writes) {
  transactions_.MarkPrepared(transaction);
  transaction.deciding_shard_id = deciding_shard_id;
  transaction.has_prepared_writes = has_writes;
  if (!has_writes) return;
  transaction.registration =
      host_.snapshots().RegisterPreparedWrite({store_.shard_id(), deciding_shard_id});
}

Step TransactionParticipant::LogPrepare(const PendingRequest& request, Transaction& transaction,
                                        ShardId deciding_shard_id, WriteResult result) {
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::PREPARE);
  rpc::PreparedTransaction& prepared = *entry.mutable_prepared();
  *prepared.mutable_id() = transaction.id;
  transactions_.SaveLocks(transaction, prepared);
  prepared.set_has_replay_safe_statements(true);
  prepared.set_deciding_shard_id(deciding_shard_id);
  MarkPrepared(transaction, prepared.deciding_shard_id(), transaction.writes.size() != 0);
  transaction.undecided_event_number = transactions_.DrawEventNumber();
  // The answer carries this clock to the coordinator, and its COMMIT to the deciding shard.
  transaction.min_commit_timestamp = host_.snapshots().clock();
  writer_.WriteTransaction(std::move(entry), request, std::exchange(transaction.writes, {}),
                           std::move(result));
  return Step::kDone;
}

Step TransactionParticipant::RunCommitPrepared(const RequestPointer& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request->request.transaction());
  if (!transaction || !transaction->is_prepared) return responder_.Succeed(*request);
  request->is_long = transaction->is_long;
  // The state keeps these statements until this request logs its entry.
  const auto* prepared = &store_.state().prepared().at(transaction->key());
  // Only a replay gives the effect digest under the new schema.
  if (scheduler_.IsResident(*transaction) && !prepared->header.is_migrated()) {
    return scheduler_.KeepResident() ? LogCommitPrepared(*request, *transaction, {})
                                     : Step::kStalled;
  }
  storage::Database* database = scheduler_.Acquire(nullptr, transaction->is_long);
  if (database == nullptr) return Step::kStalled;
  auto replay = [prepared, transaction,
                 shard_id = store_.shard_id()](storage::Database& connection) {
    return replication::ReplayPrepared(connection, shard_id, *prepared,
                                       &transaction->effect_digest);
  };
  if (!transaction->is_long) {
    const auto status =
        ConnectionScheduler::TryReplay(*database, [&] { return replay(*database); });
    if (status) {
      return LogCommitPrepared(*request, *transaction,
                               status->ok() ? database->ReleaseSavepoint() : *status);
    }
  }

  KINTSUGI_PROBE("transaction.long_commit_replayed");
  queues_.running() = request;
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [replay, status](auto& connection) { *status = replay(connection); },
      lifetime_.Guard([this, transaction, status] {
        // After a fault, Leader::Resign() answers the request.
        if (LogCommitPrepared(*queues_.running(), *transaction, *status) == Step::kDone)
          queues_.running() = nullptr;
      }),
      ConnectionOwner::kLongStatement,
      transaction->is_long
          ? std::optional(long_job_group::MakeConnectionOwnerId(request->GetJobGroupId()))
          : std::nullopt);
  return Step::kDone;
}

Step TransactionParticipant::LogCommitPrepared(const PendingRequest& request,
                                               Transaction& transaction,
                                               const Status& replay_status) {
  rpc::LogEntry entry = MakeEntry(rpc::LogEntry::COMMIT_PREPARED, transaction.id);
  const LogicalTime timestamp =
      KINTSUGI_SAFETY_RULE("commit_at_decision_timestamp")
          ? LogicalTime::FromMessage(request.request.commit_prepared().timestamp())
          : history_.AssignTimestamp(request.sender_clock);
  StampCommit(entry, timestamp, transaction);
  entry.set_commit_time_us(request.request.commit_prepared().timestamp().commit_time_us());
  if (!replay_status.ok()) {
    // The commit is decided, so it belongs in the log, where an operator can have it skipped.
    writer_.Write(std::move(entry), nullptr);
    store_.ReportFault(replay_status);
    return Step::kStalled;
  }
  if (store_.state().prepared().at(transaction.key()).header.is_migrated())
    entry.set_migrated_effect_digest(transaction.effect_digest);
  KINTSUGI_PROBE("transaction.prepared_commit_logged");
  writer_.Write(std::move(entry), &request);
  writer_.NoteChangedKeys(GetLockedKeys(transaction));
  writer_.HoldUntilCommit(std::move(transaction.follower_claim));
  EndTransaction(transaction);
  return Step::kDone;
}

Step TransactionParticipant::RunAbort(const PendingRequest& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request.request.transaction());
  if (!transaction) return responder_.Succeed(request);
  if (transaction->is_prepared && store_.GetDatabase() == nullptr) return Step::kStalled;
  EndTransaction(*transaction);
  if (transaction->is_prepared) {
    writer_.Write(MakeEntry(rpc::LogEntry::ABORT_PREPARED, transaction->id), &request);
    return Step::kDone;
  }
  host_.clients().Respond(request.connection_id, MakeResponse(request.request.sequence()));
  return Step::kDone;
}

Step TransactionParticipant::RunResolve(const PendingRequest& request) {
  const rpc::TransactionId& id = request.request.transaction();
  const std::shared_ptr<Transaction> transaction = transactions_.Find(id);
  if (transaction && !transaction->is_prepared) {
    AbortTransaction(*transaction,
                     "a shard that had prepared it lost contact with its coordinator");
  }
  rpc::Response response = MakeResponse(request.request.sequence());
  responder_.AddDecision(request, response);
  return responder_.Answer(request, std::move(response));
}

Step TransactionParticipant::RunGetUnresolved(const PendingRequest& request) {
  // The entry that is being written may be a decision.
  if (writer_.IsWritingRows()) return Step::kBlocked;
  rpc::Response response = MakeResponse(request.request.sequence());
  response.set_may_decide(!store_.state().decisions().empty() || HasOpenTransactions());
  for (const auto& [key, transaction] : transactions_.transactions()) {
    if (transaction->is_prepared) {
      response.add_deciding_shard_ids(transaction->deciding_shard_id);
    } else {
      *response.add_open_transactions() = transaction->id;
    }
  }
  return responder_.Answer(request, std::move(response));
}

Step TransactionParticipant::RunForget(const PendingRequest& request) {
  const rpc::TransactionId& id = request.request.transaction();
  if (!store_.state().decisions().contains(MakeTransactionKey(id)))
    return responder_.Succeed(request);
  if (store_.GetDatabase() == nullptr) return Step::kStalled;
  writer_.Write(MakeEntry(rpc::LogEntry::FORGET_DECISION, id), &request);
  return Step::kDone;
}

Status TransactionParticipant::RollBackWrites(Transaction& transaction, size_t write_count) {
  if (write_count >= transaction.write_ends.size()) return {};
  transaction.write_ends.resize(write_count);
  if (transaction.follower_claim)
    transaction.follower_claim->Resize(transaction.GetLastWriteEnd().claimed_bytes);
  const size_t statement_count = transaction.GetLastWriteEnd().statement_count;
  if (statement_count < transaction.writes.size()) scheduler_.Invalidate(transaction);
  Status status = transaction.writes.Truncate(statement_count);
  if (!status.ok()) AbortTransaction(transaction, "a rollback to a savepoint failed");
  return status;
}

std::optional<Step> TransactionParticipant::UndoEarlierAttempt(const PendingRequest& request) {
  const rpc::Write& write = request.request.write();
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request.request.transaction());
  if (!transaction || transaction->is_prepared ||
      transaction->connection_id != request.connection_id ||
      write.write_count() >= transaction->write_ends.size()) {
    return std::nullopt;
  }
  // A background job may be repeating the writes.
  if (store_.is_busy()) {
    AbortTransaction(*transaction, "a write was cancelled before its result was confirmed");
    return responder_.FailLostTransaction(request);
  }
  KINTSUGI_PROBE("transaction.unconfirmed_write_undone");
  const Status status = RollBackWrites(*transaction, write.write_count());
  return status.ok() ? std::nullopt : std::optional(responder_.Fail(request, status));
}

Step TransactionParticipant::RunRollbackTo(const PendingRequest& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request.request.transaction());
  if (!transaction || transaction->is_prepared) return responder_.FailLostTransaction(request);
  if (const Status status =
          RollBackWrites(*transaction, request.request.rollback_to().write_count());
      !status.ok()) {
    return responder_.Fail(request, status);
  }
  host_.clients().Respond(request.connection_id, MakeResponse(request.request.sequence()));
  return Step::kDone;
}

std::shared_ptr<Transaction> TransactionParticipant::FindCommittableTransaction(
    const PendingRequest& request, uint32_t write_count) {
  std::shared_ptr<Transaction> transaction = transactions_.Find(request.request.transaction());
  if (!transaction || transaction->is_prepared) return nullptr;
  if (transaction->write_ends.size() == write_count) {
    return transaction;
  }
  AbortTransaction(*transaction,
                   "the shard has a different number of its writes than the coordinator");
  return nullptr;
}

bool TransactionParticipant::HasUnsafePreparedTransaction() {
  if (may_have_unsafe_prepared_)
    may_have_unsafe_prepared_ = store_.state().HasUnsafePreparedTransaction();
  return may_have_unsafe_prepared_;
}

bool TransactionParticipant::HasOpenTransactions() const {
  return transactions_.transactions().size() > transactions_.prepared_count();
}

void TransactionParticipant::MarkTransactions() {
  for (const auto& [key, transaction] : transactions_.transactions()) transaction->is_marked = true;
}

bool TransactionParticipant::HasMarkedTransactions() const {
  return std::ranges::any_of(transactions_.transactions(), [](const auto& entry) {
    return entry.second->is_marked && !entry.second->is_prepared;
  });
}

void TransactionParticipant::SetAdmission(Handover::Admission admission) {
  if (admission == Handover::Admission::kOlder) {
    max_start_time_us_ = std::min(max_start_time_us_, host_.loop().GetWallTimeUs());
  } else {
    max_start_time_us_ = admission == Handover::Admission::kAll ? INT64_MAX : INT64_MIN;
  }
}

void TransactionParticipant::KeepAlive(const rpc::TransactionId& id,
                                       rpc::TransactionReference::Activity activity) {
  const std::shared_ptr<Transaction> transaction = transactions_.Find(id);
  if (!transaction) return;
  const int64_t now_us = host_.GetRunningTimeUs();
  (activity == rpc::TransactionReference::BUSY ? transaction->last_active_time_us
                                               : transaction->last_idle_notice_time_us) = now_us;
  transaction->is_idle = activity == rpc::TransactionReference::IDLE &&
                         now_us - transaction->last_active_time_us >= kMinIdleDurationUs;
  if (transaction->is_idle && transaction->has_exclusive_locks &&
      !transaction->has_unlisted_tables && !transaction->is_prepared) {
    KINTSUGI_PROBE("transaction.keys_shared");
    transactions_.ShareKeys(*transaction);
  }
}

void TransactionParticipant::HandleProbe(const rpc::DeadlockProbe& probe) {
  const TransactionKey key = MakeTransactionKey(probe.target());
  PendingRequest* request = queues_.lock_waiters().FindWaiter(key);
  if (request == nullptr) {
    const auto blocked = std::ranges::find(queues_.blocked(), key, [](const RequestPointer& other) {
      return MakeTransactionKey(other->request.transaction());
    });
    if (blocked == queues_.blocked().end()) return;
    request = blocked->get();
  }
  request->is_awaited = true;
  lock_waits_.ForwardProbe(probe, *request);
}

void TransactionParticipant::AbortIdleTransactions() {
  const int64_t timeout_us =
      std::max(host_.config().idle_transaction_timeout_ms, kMinIdleTimeoutMs) *
      kMicrosecondsPerMillisecond;
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < next_idle_check_time_us_) return;
  next_idle_check_time_us_ = now_us + kIdleCheckIntervalUs;
  std::vector<std::pair<std::shared_ptr<Transaction>, std::string_view>> aborts;
  for (const auto& [key, transaction] : transactions_.transactions()) {
    if (transaction->is_prepared) continue;
    const int64_t idle_us = now_us - transaction->last_active_time_us;
    if (idle_us >= kMicrosecondsPerSecond && host_.clients().HasBacklog(transaction->connection_id))
      transaction->last_idle_notice_time_us = now_us;
    if (std::min(idle_us, now_us - transaction->last_idle_notice_time_us) >= kKeepAliveTimeoutUs) {
      KINTSUGI_PROBE("transaction.keep_alive_timeout");
      aborts.emplace_back(transaction, "its coordinator was silent for 5 s");
    } else if (idle_us >= timeout_us && !queues_.running()) {
      aborts.emplace_back(transaction, "it was idle for idle_transaction_timeout_ms");
    }
  }
  for (const auto& [transaction, cause] : aborts) AbortTransaction(*transaction, cause);
}

bool TransactionParticipant::ExpireStalledLockWaits() {
  if (!queues_.running()) return false;
  return lock_waits_.ExpireWaitsBehind(*queues_.running(), queues_.writes());
}

void TransactionParticipant::DropConnection(ConnectionId connection_id) {
  const TransactionTable::Map transactions = transactions_.transactions();
  for (const auto& [key, transaction] : transactions) {
    if (transaction->connection_id != connection_id) continue;
    transaction->connection_id = 0;
    if (!transaction->is_prepared) {
      AbortTransaction(*transaction, "the connection from its coordinator was closed");
    }
  }
}

void TransactionParticipant::SubmitOwnRequest(rpc::Request message) {
  KeepAlive(message.transaction());
  auto request = std::make_shared<PendingRequest>();
  request->request = std::move(message);
  queues_.AddRequest(std::move(request));
  host_.SchedulePoll(store_.shard_id());
}

}  // namespace kintsugi::shard
