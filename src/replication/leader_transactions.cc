// How a Leader ends transactions, takes part in two-phase commit, and verifies its follower.

#include <algorithm>

#include "common/probe.h"
#include "replication/leader.h"
#include "replication/responses.h"

namespace kintsugi::replication {
namespace {

rpc::LogEntry MakeEntry(rpc::LogEntry::Kind kind, const rpc::TransactionId& id) {
  rpc::LogEntry entry;
  entry.set_kind(kind);
  *entry.mutable_transaction() = id;
  return entry;
}

std::span<const uint64_t> GetLockedKeys(const Transaction& transaction) {
  return transaction.locks_shard ? std::span<const uint64_t>() : transaction.key_hashes;
}

}  // namespace

Leader::Step Leader::RunCommit(const PendingRequest& request) {
  if (const std::optional<Step> step = AnswerRepeatedRequest(request)) return *step;
  const std::shared_ptr<Transaction> transaction = FindCommittableTransaction(request);
  if (!transaction) return FailLostTransaction(request);
  if (request.request.schema_version() < store_.state().schema_version()) {
    return Answer(request, MakeResponse(request.request.sequence(), rpc::STALE_SCHEMA));
  }
  if (!scheduler_.Acquire(transaction, /*is_long=*/false) || !scheduler_.KeepResident()) {
    return Step::kStalled;
  }
  const rpc::Request& message = request.request;
  rpc::LogEntry entry = MakeEntry(rpc::LogEntry::WRITE, transaction->id);
  entry.set_origin(request.origin);
  entry.set_sequence(message.sequence());
  entry.set_sequence_floor(request.sequence_floor);
  if (!message.participant_shard_ids().empty()) {
    *entry.mutable_decision()->mutable_id() = transaction->id;
    *entry.mutable_decision()->mutable_participant_shard_ids() = message.participant_shard_ids();
  }
  writer_.WriteTransaction(std::move(entry), request, std::exchange(transaction->writes, {}));
  writer_.NoteChangedKeys(GetLockedKeys(*transaction));
  EndTransaction(*transaction);
  return Step::kDone;
}

Leader::Step Leader::RunPrepare(const PendingRequest& request) {
  const std::shared_ptr<Transaction> known = transactions_.Find(request.request.transaction());
  if (known && known->is_prepared) {
    known->connection_id = request.connection_id;
    return Succeed(request);
  }
  const std::shared_ptr<Transaction> transaction = FindCommittableTransaction(request);
  if (!transaction) return FailLostTransaction(request);
  if (request.request.schema_version() < store_.state().schema_version()) {
    return Answer(request, MakeResponse(request.request.sequence(), rpc::STALE_SCHEMA));
  }
  // Running the writes under the current schema proves that they can commit.
  if (!scheduler_.Acquire(transaction, /*is_long=*/false)) return Step::kStalled;
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::PREPARE);
  rpc::PreparedTransaction& prepared = *entry.mutable_prepared();
  *prepared.mutable_id() = transaction->id;
  prepared.mutable_key_hashes()->Add(transaction->key_hashes.begin(),
                                     transaction->key_hashes.end());
  prepared.set_locks_shard(transaction->locks_shard);
  prepared.set_deciding_shard_id(request.request.deciding_shard_id());
  transaction->is_prepared = true;
  writer_.WriteTransaction(std::move(entry), request, std::exchange(transaction->writes, {}));
  return Step::kDone;
}

Leader::Step Leader::RunCommitPrepared(const RequestPointer& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request->request.transaction());
  if (!transaction || !transaction->is_prepared) return Succeed(*request);
  if (scheduler_.IsResident(*transaction)) {
    return scheduler_.KeepResident() ? LogCommitPrepared(*request, *transaction, {})
                                     : Step::kStalled;
  }
  storage::Database* database = scheduler_.Acquire(nullptr, transaction->is_long);
  if (database == nullptr) return Step::kStalled;
  // The state keeps these statements until this request logs its entry.
  auto replay = [statements = &store_.state().prepared().at(transaction->key()).statements,
                 shard_id = store_.shard_id()](storage::Database& connection) {
    return ReplayStatements(connection, shard_id, *statements).status();
  };
  if (!transaction->is_long) return LogCommitPrepared(*request, *transaction, replay(*database));

  KINTSUGI_PROBE("transaction.long_commit_replayed");
  running_ = request;
  auto status = std::make_shared<Status>();
  store_.RunInBackground([replay, status](auto& connection) { *status = replay(connection); },
                         lifetime_.Guard([this, transaction, status] {
                           // After a fault, the destructor answers the request.
                           if (LogCommitPrepared(*running_, *transaction, *status) == Step::kDone)
                             running_ = nullptr;
                         }));
  return Step::kDone;
}

Leader::Step Leader::LogCommitPrepared(const PendingRequest& request, Transaction& transaction,
                                       const Status& replay_status) {
  if (!replay_status.ok()) {
    store_.ReportFault(replay_status);
    return Step::kStalled;
  }
  // A later leader that lacks the entry holds reads instead: see MayMissCommit().
  const bool skips_sync = request.request.skips_sync() && !transaction.is_long;
  writer_.Write(MakeEntry(rpc::LogEntry::COMMIT_PREPARED, transaction.id),
                skips_sync ? nullptr : &request);
  if (skips_sync) {
    KINTSUGI_PROBE("transaction.answered_before_sync");
    host_.clients().Respond(request.connection_id, MakeResponse(request.request.sequence()));
  }
  writer_.NoteChangedKeys(GetLockedKeys(transaction));
  EndTransaction(transaction);
  return Step::kDone;
}

Leader::Step Leader::RunAbort(const PendingRequest& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request.request.transaction());
  if (!transaction) return Succeed(request);
  if (transaction->is_prepared && store_.GetDatabase() == nullptr) return Step::kStalled;
  EndTransaction(*transaction);
  if (transaction->is_prepared) {
    writer_.Write(MakeEntry(rpc::LogEntry::ABORT_PREPARED, transaction->id), &request);
    return Step::kDone;
  }
  host_.clients().Respond(request.connection_id, MakeResponse(request.request.sequence()));
  return Step::kDone;
}

Leader::Step Leader::RunResolve(const PendingRequest& request) {
  const rpc::TransactionId& id = request.request.transaction();
  const std::shared_ptr<Transaction> transaction = transactions_.Find(id);
  if (transaction && !transaction->is_prepared) EndTransaction(*transaction);
  rpc::Response response = MakeResponse(request.request.sequence());
  response.set_is_committed(store_.state().decisions().contains(MakeTransactionKey(id)));
  return Answer(request, std::move(response));
}

Leader::Step Leader::RunForget(const PendingRequest& request) {
  const rpc::TransactionId& id = request.request.transaction();
  if (!store_.state().decisions().contains(MakeTransactionKey(id))) return Succeed(request);
  if (store_.GetDatabase() == nullptr) return Step::kStalled;
  writer_.Write(MakeEntry(rpc::LogEntry::FORGET_DECISION, id), &request);
  return Step::kDone;
}

Leader::Step Leader::RunRollbackTo(const PendingRequest& request) {
  const std::shared_ptr<Transaction> transaction =
      transactions_.Find(request.request.transaction());
  if (!transaction || transaction->is_prepared) return FailLostTransaction(request);
  while (transaction->writes.size() > request.request.write_count()) {
    const Result<rpc::LoggedStatement> last = transaction->writes.RemoveLast();
    if (!last.ok()) {
      EndTransaction(*transaction);
      return Fail(request, last.status());
    }
    if (last->effect_digest() != 0) scheduler_.Invalidate(*transaction);
    transaction->size_bytes -= last->ByteSizeLong();
  }
  host_.clients().Respond(request.connection_id, MakeResponse(request.request.sequence()));
  return Step::kDone;
}

Leader::Step Leader::RunVerify(const RequestPointer& request) {
  if (store_.last_lsn() == 0 || !replicator_.HasFollower()) {
    rpc::Response response = MakeResponse(request->request.sequence());
    response.set_is_consistent(true);
    return Answer(*request, std::move(response));
  }
  if (verifier_) return Step::kBlocked;
  if (store_.has_uncommitted_rows() && !scheduler_.CommitFile()) return Step::kStalled;
  auto snapshot = store_.CreateSnapshot();
  if (!snapshot) return Step::kStalled;
  rpc::LogEntry entry;
  entry.set_kind(rpc::LogEntry::VERIFY);
  writer_.Write(std::move(entry), nullptr);
  replicator_.AwaitReplay();
  verifier_ = std::make_unique<Verifier>(host_, store_, replicator_, request, store_.last_lsn(),
                                         std::move(snapshot));
  return Step::kDone;
}

std::shared_ptr<Transaction> Leader::FindCommittableTransaction(const PendingRequest& request) {
  std::shared_ptr<Transaction> transaction = transactions_.Find(request.request.transaction());
  if (!transaction || transaction->is_prepared) return nullptr;
  if (transaction->writes.size() == request.request.write_count()) {
    return transaction;
  }
  EndTransaction(*transaction);
  return nullptr;
}

bool Leader::MayMissCommit(const PendingRequest& request) const {
  if (transactions_.transactions().empty()) return false;
  const std::vector<Transaction*> holders =
      transactions_.FindBlockers(nullptr, request.key_hashes());
  return std::any_of(holders.begin(), holders.end(), [](const Transaction* holder) {
    return holder->is_recovered && !holder->is_long &&
           KINTSUGI_SAFETY_RULE("reads_wait_for_recovered");
  });
}

void Leader::EndTransaction(Transaction& transaction) {
  transactions_.End(transaction);
  needs_wake_ = true;
}

}  // namespace kintsugi::replication
