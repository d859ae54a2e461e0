#include "shard/connection_scheduler.h"

#include "common/probe.h"
#include "common/shard_probe.h"
#include "replication/replay.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::shard {
namespace {

// Reads may evict a short transaction as soon as its writes are repeated, but not a long one.
constexpr int kMaxColdRepeatCount = 3;
// A resident that omits writes is evicted after this many more, so that its undo stays short.
constexpr size_t kMaxWriteCountAfterOmission = 64;

}  // namespace

storage::Database* ConnectionScheduler::Acquire(const std::shared_ptr<Transaction>& transaction,
                                                bool is_long, bool may_omit_writes) {
  storage::Database* database = store_.GetDatabase();
  if (database == nullptr) return nullptr;
  database->SetChangedRowFilter(changed_row_filter_);
  may_omit_writes &= !is_long;
  if (transaction && transaction->is_long && !may_omit_writes) is_long = true;
  if (is_long && store_.has_uncommitted_rows() && !CommitFile()) return nullptr;
  const bool is_usable =
      resident_ == transaction && !is_resident_stale_ &&
      (!omits_writes() ||
       (may_omit_writes &&
        resident_->writes.size() < omitted_write_count_ + kMaxWriteCountAfterOmission));
  if (resident_ && !is_usable && !Evict()) return nullptr;
  if (transaction && !resident_ && !Admit(*database, transaction, may_omit_writes)) return nullptr;
  has_blocking_undo_ |= is_long;
  return database;
}

std::optional<Status> ConnectionScheduler::TryReplay(storage::Database& database,
                                                     absl::FunctionRef<Status()> replay) {
  const storage::NonBlockingScope scope;
  Status status = database.PushSavepoint();
  if (status.HasCode(kNotCachedCode)) return std::nullopt;
  if (status.ok()) status = replay();
  if (!status.HasCode(kNotCachedCode)) return status;
  KINTSUGI_PROBE("transaction.replay_needs_disk");
  RETURN_IF_ERROR(database.RollBackSavepoint());
  return std::nullopt;
}

bool ConnectionScheduler::KeepResident() {
  KINTSUGI_CHECK(!omits_writes());
  resident_ = nullptr;
  storage::Database* database = store_.GetDatabase();
  return database != nullptr && CheckStatus(database->ReleaseSavepoint());
}

void ConnectionScheduler::Invalidate(const Transaction& transaction) {
  if (resident_.get() == &transaction) is_resident_stale_ = true;
}

void ConnectionScheduler::HandleFailure(const storage::ExecuteResult& result) {
  if (result.outcome == storage::ExecuteOutcome::kStorageFault) {
    store_.ReportFault(result.status);
  } else if (result.is_transaction_rolled_back) {
    Revert();
  } else if (result.has_reset_schema) {
    schema_reset_lsn_ = store_.file_lsn() + 1;
  }
}

bool ConnectionScheduler::CommitFile() {
  holds_writes_ = true;
  if (store_.is_busy() || replicator_.commit_lsn() < store_.applied_lsn()) return false;
  if (resident_ && !Evict()) return false;
  holds_writes_ = false;
  store_.Commit();
  return !store_.is_busy() && store_.file_lsn() == store_.applied_lsn();
}

void ConnectionScheduler::Poll(bool has_requests) {
  if (store_.is_busy()) return;
  if (resident_ &&
      (resident_->has_ended || (!has_requests && store_.connection().IsShortOfDescriptors())) &&
      !Evict()) {
    return;
  }
  if (!holds_writes_ && IsOccupied()) {
    // A transaction that has just become long must not keep reads from a current snapshot.
    if (store_.has_uncommitted_rows()) CommitFile();
    return;
  }
  // A commit needs a moment with no entry in flight. Writes wait for one only when it is overdue.
  const int needed_urgency = replicator_.commit_lsn() < store_.applied_lsn() ? 2 : 1;
  const bool is_requested = requested_commit_lsn_ > store_.file_lsn() ||
                            std::min(schema_reset_lsn_, store_.applied_lsn()) > store_.file_lsn();
  if (holds_writes_ || std::max<int>(store_.GetCommitUrgency(), is_requested) >= needed_urgency)
    CommitFile();
}

bool ConnectionScheduler::Evict() {
  KINTSUGI_PROBE("transaction.evicted");
  storage::Database* database = store_.GetDatabase();
  if (database == nullptr) return false;
  if (has_skipped_undo_) {
    Revert();
    return false;
  }
  ReserveEntrySpace(*resident_);
  const bool is_long = HasLongResident();
  resident_ = nullptr;
  if (!is_long && !has_blocking_undo_) {
    const storage::NonBlockingScope scope;
    return CheckStatus(database->RollBackSavepoint());
  }
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [status](storage::Database& connection) { *status = connection.RollBackSavepoint(); },
      lifetime_.Guard([this, status] { CheckStatus(*status); }));
  return false;
}

bool ConnectionScheduler::Admit(storage::Database& database,
                                const std::shared_ptr<Transaction>& transaction,
                                bool may_omit_writes) {
  resident_ = transaction;
  is_resident_stale_ = omits_writes_ = has_skipped_undo_ = has_blocking_undo_ = false;

  if (std::exchange(transaction->has_own_migration, false)) {
    AdmitMigrated(transaction);
    return false;
  }
  if (may_omit_writes && transaction->writes.size() != 0) {
    if (const auto status = TryReplay(database, [] { return Status(); })) {
      KINTSUGI_PROBE("transaction.writes_omitted");
      omits_writes_ = true;
      omitted_write_count_ = transaction->writes.size();
      return CheckStatus(*status);
    }
  }
  auto repeat = [transaction, shard_id = store_.shard_id()](storage::Database& connection) {
    return replication::ReplayStatements(connection, shard_id, transaction->writes).status();
  };
  if (!transaction->is_long || transaction->writes.size() == 0) {
    const auto status = TryReplay(database, [&] { return repeat(database); });
    if (status) return FinishRepeat(*transaction, *status);
    transaction->is_long |= ++transaction->cold_repeat_count == kMaxColdRepeatCount;
  }
  has_blocking_undo_ = true;
  transaction->was_repeated |= transaction->is_long;
  auto status = std::make_shared<Status>();
  store_.RunInBackground(
      [=](auto& connection) {
        *status = connection.PushSavepoint();
        if (status->ok()) *status = repeat(connection);
      },
      lifetime_.Guard([this, transaction, status] { FinishRepeat(*transaction, *status); }));
  return false;
}

void ConnectionScheduler::AdmitMigrated(const std::shared_ptr<Transaction>& transaction) {
  KINTSUGI_PROBE("transaction.digests_renewed");
  has_blocking_undo_ = true;
  auto writes = std::make_shared<Result<StatementList>>(StatementList());
  store_.RunInBackground(
      [transaction, writes, shard_id = store_.shard_id(), pool = store_.pool()](auto& connection) {
        if (const Status status = connection.PushSavepoint(); !status.ok()) {
          *writes = status;
          return;
        }
        *writes =
            replication::ReplayWithNewDigests(connection, shard_id, transaction->writes, pool);
      },
      lifetime_.Guard([this, transaction, writes] {
        if (writes->ok()) transaction->writes = std::move(**writes);
        FinishRepeat(*transaction, writes->status());
      }));
}

bool ConnectionScheduler::FinishRepeat(Transaction& transaction, const Status& status) {
  if (status.ok() || transaction.writes.size() == 0) return CheckStatus(status);
  // Only a schema change can get past the transaction's locks.
  KINTSUGI_SHARD_PROBE("transaction.repeat_failed", store_.shard_id());
  transactions_.Abort(transaction, status.HasCode(sqlstate::kDiskFull)
                                       ? "the disk became full while its writes were repeated"
                                       : "its writes could not be repeated after a schema change");
  Revert();
  return false;
}

void ConnectionScheduler::ReserveEntrySpace(Transaction& transaction) const {
  const replication::PooledStatements* tail = transaction.writes.tail();
  if (tail == nullptr || transaction.has_ended) return;
  transaction.reservation_pool = store_.pool();
  transaction.entry_reservation =
      std::make_unique<storage::DiskReservation>(store_.pool()->disk_budget());
  // For the log, and for the table of a prepared transaction.
  transaction.entry_reservation->Resize(2 * static_cast<int64_t>(tail->bytes.size_bytes()));
}

bool ConnectionScheduler::CheckStatus(const Status& status) {
  if (!status.ok()) store_.ReportFault(status);
  return status.ok();
}

void ConnectionScheduler::Revert() {
  if (resident_) ReserveEntrySpace(*resident_);
  resident_ = nullptr;
  store_.FreezeLastCommit(/*hidden_lsn=*/0);
  store_.Revert();
}

}  // namespace kintsugi::shard
