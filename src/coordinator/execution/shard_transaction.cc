#include "coordinator/execution/shard_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/call_group.h"
#include "coordinator/execution/concurrency_limits.h"
#include "coordinator/execution/read_set.h"
#include "io/future.h"
#include "rpc/deferred_checks.h"
#include "rpc/operations.h"

namespace kintsugi::coordinator {
namespace {

using Reference = rpc::TransactionReference;

constexpr int64_t kKeepAliveIntervalUs = kMicrosecondsPerSecond;
constexpr int64_t kAlignmentUs = 100 * kMicrosecondsPerMillisecond;

// Table locks end with the coordinator's session, after which a TRUNCATE may commit. Shards apply
// it lazily, so a commit under a later schema version would survive on some shards and not on
// others.
class SessionGuard final : public SchemaGuard {
 public:
  SessionGuard(const ShardClient& client, uint64_t session_id)
      : client_(client), session_id_(session_id) {}

  Status CheckSchema() override {
    if (session_id_ != 0 && client_.session_id() == session_id_) return {};
    return MakeError(sqlstate::kSerializationFailure,
                     "the coordinator's session expired during the commit");
  }

 private:
  const ShardClient& client_;
  const uint64_t session_id_;
};

void SetWriteCount(rpc::Request& request, uint32_t write_count) {
  if (request.has_prepare()) request.mutable_prepare()->set_write_count(write_count);
  if (request.has_rollback_to()) request.mutable_rollback_to()->set_write_count(write_count);
}

// Sends `request` to each shard of `write_counts`, with that shard's count. Returns the first
// error: at once for PREPARE, and after calling every shard for other operations.
Task<Status> SendToParticipants(ShardClient& client, rpc::Request request,
                                ShardTransaction::Savepoint write_counts, CallOptions options,
                                const ReadSet* read_set = nullptr) {
  const size_t concurrency = GetRowlessConcurrency(client.GetNodeCount());
  CallGroup group(client);
  Status status;
  auto next = write_counts.begin();
  while (next != write_counts.end() || group.active_count() > 0) {
    for (; next != write_counts.end() && group.active_count() < concurrency; ++next) {
      ShardCall& call = group.Acquire();
      call.request() = request;
      call.request().set_shard_id(next->first);
      SetWriteCount(call.request(), next->second);
      if (read_set != nullptr) read_set->AttachRequest(call.request());
      call.Start(options);
    }
    ShardCall* call = co_await group.WaitForReadyCall();
    if (status.ok()) status = call->status();
    if (!status.ok() && request.has_prepare()) break;
    group.Release(*call);
  }
  co_return status;
}

// For messages whose loss only delays the release of a worker's resources.
Task<> NotifyParticipants(ShardClient& client, rpc::Request request,
                          ShardTransaction::Savepoint write_counts) {
  const CallOptions options;
  std::ignore =
      co_await SendToParticipants(client, std::move(request), std::move(write_counts), options);
}

// No client waits for keep-alives, or for the requests that follow a commit's acknowledgment. Those
// of all transactions are sent at the same instants, so that they share packets and syncs. Returns
// the longest delay of at most `max_delay_us` that ends at one.
int64_t GetAlignedDelayUs(EventLoop& loop, int64_t max_delay_us = kAlignmentUs) {
  return max_delay_us - loop.GetMonotonicTimeUs() % kAlignmentUs;
}

Status MakeUnknownOutcomeError(const Status& cause) {
  return Error{.sqlstate = std::string(sqlstate::kOutcomeUnknown),
               .message = "the outcome of the commit is unknown",
               .detail = cause.error().message};
}

}  // namespace

struct ShardTransaction::CommitState {
  explicit CommitState(EventLoop& loop) : finished(loop), interrupted(loop) {}

  void Finish(Status result) {
    status = std::move(result);
    finished.Set();
    interrupted.Set();
  }

  Cancellation cancellation;
  Status status;
  Promise<> finished;
  Promise<> interrupted;  // Also set by the caller's cancellation.
};

ShardTransaction::ShardTransaction(ShardClient& client, TaskScope& background_tasks,
                                   int64_t start_time_us)
    : client_(client),
      background_tasks_(background_tasks),
      id_(client.MakeTransactionId(start_time_us)),
      keep_alive_timer_(client.loop()) {
  keep_alive_timer_.Start(kKeepAliveIntervalUs, [this] { SendKeepAlives(); });
}

ShardTransaction::~ShardTransaction() { AbortInBackground(CreateSavepoint()); }

Future<> ShardTransaction::Abort(std::unique_ptr<ShardTransaction> transaction) {
  const Future<> future =
      transaction->abort_promise_.emplace(transaction->client_.loop()).GetFuture();
  transaction.reset();
  return future;
}

void ShardTransaction::SetBusy(bool is_busy) {
  activity_ = is_busy ? Reference::BUSY : Reference::STALLED;
  was_busy_ = true;
}

void ShardTransaction::SetIdle() {
  activity_ = Reference::IDLE;
  was_busy_ = true;
}

void ShardTransaction::SendKeepAlives() {
  const bool is_idle = !std::exchange(was_busy_, activity_ == Reference::BUSY);
  for (const auto& entry : participants_)
    client_.SendKeepAlive(entry.first, id_, is_idle ? activity_ : Reference::BUSY);
  if (committing_shard_id_ != 0) client_.SendKeepAlive(committing_shard_id_, id_, Reference::BUSY);
  if (is_idle && !participants_.empty()) KINTSUGI_PROBE("coordinator.idle_lock_holder");
  keep_alive_timer_.Start(GetAlignedDelayUs(client_.loop(), kKeepAliveIntervalUs),
                          [this] { SendKeepAlives(); });
}

uint32_t ShardTransaction::CountWritesBeforeStatement(const Participant& participant) const {
  return participant.statement_number == statement_number_ ? participant.earlier_write_count
                                                           : participant.write_count;
}

Task<Status> ShardTransaction::RollBackStatement(Cancellation* cancellation) {
  Savepoint savepoint;
  for (const auto& entry : participants_) {
    savepoint.emplace_hint(savepoint.end(), entry.first, CountWritesBeforeStatement(entry.second));
  }
  const bool keeps_locks = std::exchange(keeps_statement_locks_, false);
  if (keeps_locks) KINTSUGI_PROBE("coordinator.restart_keeps_locks");
  co_return co_await RollBackTo(savepoint, cancellation, keeps_locks);
}

uint32_t ShardTransaction::CountWritesBeforeOuterStatement(const Participant& participant) const {
  return participant.statement_number >= outer_statement_number_ ? participant.outer_write_count
                                                                 : participant.write_count;
}

Task<Status> ShardTransaction::RollBackOuterStatement(Cancellation* cancellation) {
  Savepoint savepoint;
  for (const auto& [shard_id, participant] : participants_) {
    savepoint.emplace_hint(savepoint.end(), shard_id, CountWritesBeforeOuterStatement(participant));
  }
  co_return co_await RollBackTo(savepoint, cancellation);
}

void ShardTransaction::AttachRead(rpc::Request& request) const {
  const auto entry = participants_.find(request.shard_id());
  if (entry == participants_.end()) return;
  request.mutable_read()->set_write_count(request.has_snapshot()
                                              ? CountWritesBeforeStatement(entry->second)
                                              : entry->second.write_count);
  // SKIP LOCKED must not take the locks of the current statement for another transaction's.
  const bool needs_own_locks = request.read().skips_locked_rows() && entry->second.write_count > 0;
  if (request.read().write_count() > 0 || needs_own_locks) *request.mutable_transaction() = id_;
}

Status ShardTransaction::AttachWrite(rpc::Request& request) {
  RETURN_IF_ERROR(failure_);
  if (participants_.empty()) session_id_ = client_.session_id();
  Participant& participant = participants_[request.shard_id()];
  if (participant.has_pending_write) return CheckIntact();
  // The checks are copied when they run.
  if (!check_memory_.SetUsage(2 * static_cast<int64_t>(pending_check_bytes_))) {
    return check_memory_.failure();
  }
  participant.size_bytes += request.statement().ByteSizeLong();
  participant.has_pending_write = true;
  participant.earlier_write_count = CountWritesBeforeStatement(participant);
  participant.outer_write_count = CountWritesBeforeOuterStatement(participant);
  participant.statement_number = statement_number_;
  ++pending_write_count_;
  if (const TableId table_id = request.statement().transaction_state().written_table_id()) {
    written_tables_[table_id] |=
        request.key_hashes().empty() && request.write().lock_rules_version() == 0;
  }
  *request.mutable_transaction() = id_;
  request.mutable_write()->set_begins_transaction(participant.write_count == 0);
  request.mutable_write()->set_write_count(participant.write_count);
  return {};
}

void ShardTransaction::RecordWrite(ShardCall& call) {
  Participant& participant = participants_.at(call.request().shard_id());
  participant.has_pending_write = false;
  --pending_write_count_;
  participant.was_contacted |= call.was_sent();
  if (!participant.was_contacted || (call.has_met_split() && participant.write_count == 0)) {
    // An ABORT would wait for the unavailable shard.
    participants_.erase(call.request().shard_id());
  } else if (call.status().ok()) {
    ++participant.write_count;
    participant.is_prepared = call.response().is_prepared();
    if (call.request().write().locks_deferred_references()) participant.has_deferred_locks = false;
    participant.has_deferred_locks |= call.response().has_deferred_locks();
    for (const rpc::KeyEvent& event : call.response().key_events()) {
      rpc::AddKeyEvent(event, &key_events_);
    }
    // Unlike Clear(), this frees the hashes while the statement's other shards still run.
    call.response().mutable_key_events()->DeleteSubrange(0, call.response().key_events_size());
    if (!call.response().captured_rows().empty()) {
      std::string rows = std::exchange(*call.response().mutable_captured_rows(), {});
      if (captured_memory_.SetUsage(captured_bytes_ + std::ssize(rows))) {
        captured_bytes_ += std::ssize(rows);
        captured_rows_.push_back(
            {call.request().shard_id(), participant.write_count, std::move(rows)});
      } else {
        failure_ = captured_memory_.failure();
      }
    }
    for (rpc::DeferredCheck& check : *call.response().mutable_deferred_checks()) {
      participant.size_bytes += check.ByteSizeLong();
      pending_check_bytes_ += sizeof(PendingCheck) + check.ByteSizeLong();
      pending_checks_.push_back(
          {call.request().shard_id(), participant.write_count, std::move(check)});
    }
  } else if (call.status().HasCode(kSnapshotLost) && !call.may_be_applied()) {
    keeps_statement_locks_ = call.was_blocked() && call.request().snapshot().prefers_restart() &&
                             !call.request().write().is_lock_attempt();
  } else if (call.may_be_applied() && !call.status().HasCode(kSnapshotRequired) && failure_.ok()) {
    failure_ = MakeError(sqlstate::kSerializationFailure, "the transaction was aborted: {}",
                         call.status().error().message);
    // Others wait for these locks, and no savepoint can save them.
    AbortInBackground(CreateSavepoint());
  }
}

Status ShardTransaction::CheckShardsAreRouted(const metadata::Snapshot& snapshot) {
  if (routed_catalog_version_ == snapshot.catalog->version()) return {};
  for (const auto& [shard_id, participant] : participants_) {
    const metadata::Shard* shard = snapshot.FindShard(shard_id);
    if (participant.write_count == 0 || (shard != nullptr && shard->IsRouted())) continue;
    return MakeError(sqlstate::kSerializationFailure,
                     "the transaction was aborted on shard {}, which has since been split",
                     shard_id);
  }
  routed_catalog_version_ = snapshot.catalog->version();  // Each split raises it.
  return {};
}

uint32_t ShardTransaction::GetWriteCount(ShardId shard_id) const {
  const auto entry = participants_.find(shard_id);
  return entry == participants_.end() ? 0 : entry->second.write_count;
}

bool ShardTransaction::HasOnlyNarrowWrites(TableId table_id) const {
  const auto entry = written_tables_.find(table_id);
  return entry != written_tables_.end() && !entry->second;
}

void ShardTransaction::SetDecidingShard(ShardId shard_id) {
  // A last write that meets a split is sent again.
  KINTSUGI_CHECK(fixed_deciding_shard_id_ == 0 || fixed_deciding_shard_id_ == shard_id);
  KINTSUGI_CHECK(GetWriteCount(shard_id) > 0);
  fixed_deciding_shard_id_ = shard_id;
}

// The decision is written after the others' prepare records, so the smallest participant decides.
ShardId ShardTransaction::ChooseDecidingShard() const {
  if (fixed_deciding_shard_id_ != 0) return fixed_deciding_shard_id_;
  ShardId deciding_shard_id = 0;
  uint64_t min_size_bytes = UINT64_MAX;
  for (const auto& [shard_id, participant] : participants_) {
    if (participant.write_count == 0 || participant.size_bytes >= min_size_bytes) continue;
    deciding_shard_id = shard_id;
    min_size_bytes = participant.size_bytes;
  }
  return deciding_shard_id;
}

Task<Status> ShardTransaction::AbortParticipants(std::vector<ShardId> shard_ids,
                                                 Cancellation* cancellation) {
  Savepoint shards;
  for (const ShardId shard_id : shard_ids) shards[shard_id] = 0;
  rpc::Request request = MakeRequest(rpc::Request::kAbort);
  const CallOptions options{.cancellation = cancellation};
  Status status =
      co_await SendToParticipants(client_, std::move(request), std::move(shards), options);
  if (status.ok()) {
    for (const ShardId shard_id : shard_ids) participants_.erase(shard_id);
    if (fixed_deciding_shard_id_ != 0 && !participants_.contains(fixed_deciding_shard_id_)) {
      // A shard that was prepared may still get the answer that the transaction has aborted.
      KINTSUGI_CHECK(participants_.empty());
      id_ = client_.MakeTransactionId(id_.start_time_us());
      fixed_deciding_shard_id_ = 0;
    }
    DropUndoneChecks();
  } else if (failure_.ok()) {
    failure_ = MakeError(sqlstate::kSerializationFailure, "the transaction was aborted: {}",
                         status.error().message);
  }
  co_return status;
}

ShardTransaction::Savepoint ShardTransaction::CreateSavepoint() const {
  Savepoint savepoint;
  for (const auto& entry : participants_) {
    savepoint.emplace_hint(savepoint.end(), entry.first, entry.second.write_count);
  }
  return savepoint;
}

Task<Status> ShardTransaction::RollBackTo(const Savepoint& savepoint, Cancellation* cancellation,
                                          bool keeps_locks) {
  while (!spawned_writes_.empty()) {
    CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
    co_await Sleep(client_.loop(), kMicrosecondsPerMillisecond);
  }
  CO_RETURN_IF_ERROR(CheckIntact());
  std::vector<ShardId> aborted_shard_ids;
  Savepoint shortened;
  for (const auto& entry : participants_) {
    const auto saved = savepoint.find(entry.first);
    if (saved == savepoint.end() || (saved->second == 0 && !keeps_locks)) {
      aborted_shard_ids.push_back(entry.first);
    } else if (saved->second < entry.second.write_count) {
      shortened.insert(*saved);
    }
  }
  CO_RETURN_IF_ERROR(co_await AbortParticipants(std::move(aborted_shard_ids), cancellation));
  rpc::Request request = MakeRequest(rpc::Request::kRollbackTo);
  const CallOptions options{.cancellation = cancellation};
  Status status = co_await SendToParticipants(client_, std::move(request), shortened, options);
  if (!status.ok()) {
    failure_ = MakeError(sqlstate::kSerializationFailure, "the transaction was aborted: {}",
                         status.error().message);
    co_return status;
  }
  for (const auto& entry : shortened) participants_.at(entry.first).write_count = entry.second;
  DropUndoneChecks();
  co_return Status();
}

void ShardTransaction::DropChecks(absl::FunctionRef<bool(const PendingCheck&)> is_dropped) {
  std::erase_if(pending_checks_, [&](const PendingCheck& pending) {
    if (!is_dropped(pending)) return false;
    pending_check_bytes_ -= sizeof(PendingCheck) + pending.check.ByteSizeLong();
    return true;
  });
}

std::vector<ShardId> ShardTransaction::ListShardsWithDeferredLocks() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, participant] : participants_) {
    if (participant.has_deferred_locks) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

bool ShardTransaction::HasDeferredWork() const {
  return !pending_checks_.empty() || !ListShardsWithDeferredLocks().empty();
}

std::vector<ShardTransaction::PendingCheck> ShardTransaction::TakeStatementChecks() {
  const auto is_due = [](const PendingCheck& pending) {
    return pending.check.constraint_id() == 0;
  };
  std::vector<PendingCheck> due_checks;
  std::ranges::copy_if(pending_checks_, std::back_inserter(due_checks), is_due);
  DropChecks(is_due);
  return due_checks;
}

Status ShardTransaction::TakeCapturedRows(size_t kept_count, std::string* rows) {
  kept_count = std::min(kept_count, captured_rows_.size());
  const std::span<CapturedRows> taken = std::span(captured_rows_).subspan(kept_count);
  size_t size_bytes = 0;
  for (const CapturedRows& captured : taken) size_bytes += captured.rows.size();
  // RecordWrite() has dropped the rows that exceeded the limit.
  Status status = captured_memory_.failure();
  if (rows != nullptr && status.ok()) status = CheckRowsInTransit(size_bytes);
  if (rows != nullptr && status.ok()) status = ReserveCapacity(*rows, rows->size() + size_bytes);
  if (rows != nullptr && status.ok()) {
    for (CapturedRows& captured : taken) rows->append(std::exchange(captured.rows, {}));
  }
  captured_rows_.resize(kept_count);
  captured_memory_.SetUsage(captured_bytes_ -= static_cast<int64_t>(size_bytes));
  return status;
}

void ShardTransaction::DropUndoneChecks() {
  std::erase_if(captured_rows_, [this](const CapturedRows& captured) {
    if (captured.write_count <= GetWriteCount(captured.shard_id)) return false;
    captured_bytes_ -= std::ssize(captured.rows);
    return true;
  });
  DropChecks([this](const PendingCheck& pending) {
    return pending.write_count > GetWriteCount(pending.shard_id);
  });
}

void ShardTransaction::RequireValidation(std::shared_ptr<const ReadSet> read_set) {
  if (read_set == nullptr || written_tables_.empty() || ChooseDecidingShard() == 0) return;
  read_set_ = std::move(read_set);
  for (const auto& entry : read_set_->shards()) participants_.try_emplace(entry.first);
}

Task<Status> ShardTransaction::Commit(std::unique_ptr<ShardTransaction> transaction,
                                      Cancellation* cancellation) {
  CO_RETURN_IF_ERROR(transaction->CheckIntact());
  CO_RETURN_IF_ERROR(GetCancellationStatus(cancellation));
  const auto state = std::make_shared<CommitState>(transaction->client_.loop());
  TaskScope& background_tasks = transaction->background_tasks_;
  transaction->statement_cancellation_ = cancellation;
  background_tasks.Spawn(RunCommit(std::move(transaction), state));
  // A destroyed session releases its table locks, so no request may follow under a later schema.
  const absl::Cleanup abandon = [&state] {
    if (state->finished.is_set()) return;
    state->cancellation.Cancel(MakeError(sqlstate::kQueryCanceled, "the commit was abandoned"));
  };

  const Status reason = co_await WaitForSignal(state->interrupted, cancellation);
  if (!state->finished.is_set()) {
    state->cancellation.Cancel(reason);
    const Future<> finished = state->finished.GetFuture();
    co_await finished.WaitFor(kCancellationGraceUs + 50 * kMicrosecondsPerMillisecond);
  }
  co_return state->finished.is_set() ? state->status : MakeUnknownOutcomeError(reason);
}

Task<> ShardTransaction::RunCommit(std::unique_ptr<ShardTransaction> transaction,
                                   std::shared_ptr<CommitState> state) {
  transaction->SetBusy(true);
  const ShardId deciding_shard_id = transaction->ChooseDecidingShard();
  // Participants without writes or reads hold nothing that matters, and the destructor aborts them.
  Savepoint prepared = transaction->CreateSavepoint();
  std::erase_if(prepared, [read_set = transaction->read_set_.get()](const auto& entry) {
    return entry.second == 0 && (read_set == nullptr || !read_set->shards().contains(entry.first));
  });
  Status status;
  if (prepared.erase(deciding_shard_id) > 0) {
    status = co_await transaction->Decide(deciding_shard_id, prepared, &state->cancellation);
  }
  transaction->read_set_ = nullptr;
  if (!status.ok() || prepared.empty()) co_return state->Finish(status);

  KINTSUGI_PROBE("coordinator.two_phase_commit_decided");
  ShardClient& client = transaction->client_;
  rpc::Request request = transaction->MakeRequest(rpc::Request::kCommitPrepared);
  *request.mutable_commit_prepared()->mutable_timestamp() = transaction->commit_timestamp_;
  // With a cancellation, the calls fail early on an unavailable shard, which later gets the
  // decision from the deciding one.
  Cancellation unused_cancellation;
  const CallOptions options{.cancellation = &unused_cancellation,
                            .statement_cancellation = transaction->statement_cancellation_};
  status = co_await SendToParticipants(client, request, prepared, options);
  // Until every participant has committed durably, a later read could miss the writes, and the loss
  // of the deciding shard's disks could abort them.
  if (!status.ok()) co_return state->Finish(MakeUnknownOutcomeError(status));
  state->Finish(Status());
  co_await Sleep(client.loop(), GetAlignedDelayUs(client.loop()));
  transaction->background_tasks_.Spawn(NotifyParticipants(
      client, transaction->MakeRequest(rpc::Request::kForget), {{deciding_shard_id, 0}}));
}

Task<Status> ShardTransaction::Decide(ShardId deciding_shard_id, Savepoint prepared,
                                      Cancellation* cancellation) {
  SessionGuard guard(client_, session_id_);
  const CallOptions options{.cancellation = cancellation,
                            .schema_guard = &guard,
                            .statement_cancellation = statement_cancellation_};
  if (!prepared.empty()) {
    rpc::Request request = MakeRequest(rpc::Request::kPrepare);
    request.mutable_prepare()->set_deciding_shard_id(deciding_shard_id);
    Savepoint unprepared = prepared;
    std::erase_if(unprepared,
                  [this](const auto& entry) { return participants_.at(entry.first).is_prepared; });
    if (!unprepared.empty()) {
      // Only the deciding shard can end a prepared transaction whose COMMIT is unanswered, so none
      // prepares if that shard has failed since its last write. This request undoes nothing.
      const Savepoint deciding = {{deciding_shard_id, GetWriteCount(deciding_shard_id)}};
      const CallOptions check_options{.cancellation = cancellation,
                                      .statement_cancellation = statement_cancellation_};
      Task<Status> check = SendToParticipants(client_, MakeRequest(rpc::Request::kRollbackTo),
                                              deciding, check_options);
      CO_RETURN_IF_ERROR(co_await check);
    }
    CO_RETURN_IF_ERROR(co_await SendToParticipants(
        client_, std::move(request), std::move(unprepared), options, read_set_.get()));
    KINTSUGI_PROBE("coordinator.two_phase_commit_prepared");
  }

  rpc::Request request = MakeRequest(rpc::Request::kCommit);
  request.set_shard_id(deciding_shard_id);
  request.mutable_commit()->set_write_count(GetWriteCount(deciding_shard_id));
  for (const auto& entry : prepared)
    request.mutable_commit()->add_participant_shard_ids(entry.first);
  if (read_set_ != nullptr) read_set_->AttachRequest(request);
  // From here on only a definite failure of COMMIT allows an ABORT.
  std::map<ShardId, Participant> undecided;
  undecided.insert(participants_.extract(deciding_shard_id));
  for (const auto& entry : prepared) undecided.insert(participants_.extract(entry.first));
  committing_shard_id_ = deciding_shard_id;
  const Status status = co_await SendCommit(request, options);
  committing_shard_id_ = 0;
  if (!status.ok() && !status.HasCode(sqlstate::kOutcomeUnknown)) participants_.merge(undecided);
  co_return status;
}

Task<Status> ShardTransaction::SendCommit(const rpc::Request& request, const CallOptions& options) {
  constexpr int kMaxAttemptCount = 100;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    ShardCall call(client_);
    call.request() = request;
    if (read_set_ != nullptr) {
      CO_ASSIGN_OR_RETURN(const metadata::LogIndex index,
                          co_await read_set_->ValidateReferenceTables(options.cancellation));
      call.request().mutable_commit()->set_max_metadata_index(index);
    }
    call.Start(options);
    const Status status = co_await call.Wait();
    commit_timestamp_ = call.response().timestamp();
    if (!status.HasCode(sqlstate::kObjectInUse)) co_return status;
  }
  co_return MakeError(sqlstate::kSerializationFailure,
                      "the metadata changed during each of {} attempts to commit",
                      kMaxAttemptCount);
}

Status ShardTransaction::CheckIntact() const {
  if (!failure_.ok() || pending_write_count_ == 0) return failure_;
  return MakeError(sqlstate::kSerializationFailure,
                   "the transaction was aborted: one of its writes was interrupted");
}

rpc::Request ShardTransaction::MakeRequest(rpc::Operation operation) const {
  rpc::Request request;
  rpc::SetOperation(request, operation);
  *request.mutable_transaction() = id_;
  return request;
}

void ShardTransaction::AbortInBackground(Savepoint shards) {
  if (shards.empty() && !abort_promise_) return;
  Task<> abort = NotifyParticipants(client_, MakeRequest(rpc::Request::kAbort), std::move(shards));
  background_tasks_.Spawn(abort_promise_ ? ForwardResult(std::move(abort), *abort_promise_)
                                         : std::move(abort));
}

}  // namespace kintsugi::coordinator
