#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "replication/replicator.h"
#include "replication/shard_store.h"
#include "shard/transaction_table.h"

namespace kintsugi::shard {

// Shares a leader's one SQLite connection among its transactions. At most one is resident: its
// writes are in the connection, under a savepoint. It is evicted when another request needs the
// connection, and its writes are repeated when it returns. TransactionViews keeps a long one from
// returning often.
//
// Long work starts only when all logged rows are committed, so that reads can use a snapshot of the
// file in the meantime.
class ConnectionScheduler {
 public:
  ConnectionScheduler(ShardStore& store, const Replicator& replicator,
                      TransactionTable& transactions)
      : store_(store), replicator_(replicator), transactions_(transactions) {}

  // Returns the connection with the writes of `transaction`, which may be null, and of no other.
  // Returns null if the caller must try again in a later poll; by then `transaction` may have
  // ended, because its writes had another effect when they were repeated.
  // With `may_omit_writes`, the transaction's writes are not repeated: see omits_writes().
  storage::Database* Acquire(const std::shared_ptr<Transaction>& transaction, bool is_long,
                             bool may_omit_writes = false);
  // Whether the connection lacks the writes that the resident made before it returned.
  bool omits_writes() const { return resident_ != nullptr && omits_writes_; }

  // Acquire() gives `filter` the changes of all later writes. Null ends that.
  void set_changed_row_filter(std::shared_ptr<storage::ChangedRowFilter> filter) {
    changed_row_filter_ = std::move(filter);
  }

  bool IsResident(const Transaction& transaction) const {
    return resident_.get() == &transaction && !is_resident_stale_ && !omits_writes_;
  }
  const Transaction* resident() const { return resident_.get(); }
  bool has_resident() const { return resident_ != nullptr; }
  // Whether a read outside a transaction should leave the connection alone.
  bool IsOccupied() const { return store_.is_busy() || HasLongResident(); }

  // Runs `replay` on the event loop, under a new savepoint.
  // Returns nothing, and changes nothing, if it needs the disk.
  static std::optional<Status> TryReplay(storage::Database& database,
                                         absl::FunctionRef<Status()> replay);

  // Keeps the resident's writes. The caller logs them next. Returns false after a fault.
  bool KeepResident();
  // Notes that the writes of `transaction` no longer match the connection.
  void Invalidate(const Transaction& transaction);
  // Notes that the resident's savepoint cannot be rolled back: see ExecuteOptions::skips_undo.
  void NoteSkippedUndo() { has_skipped_undo_ = true; }
  // Drops the resident's writes, by returning to the file's last commit and replaying the log.
  void Revert();
  // Reserves the disk space for the log entry of `transaction`, whose writes leave a connection.
  void ReserveEntrySpace(Transaction& transaction) const;
  // Recovers the connection from a failed statement.
  void HandleFailure(const storage::ExecuteResult& result);

  // Commits the file now and returns true, or else holds writes until it has.
  bool CommitFile();
  // Makes a commit due, but not overdue, so that it holds no write.
  void RequestCommit() { requested_commit_lsn_ = store_.applied_lsn(); }
  bool holds_writes() const { return holds_writes_; }
  // Evicts a transaction that has ended, and commits the file when that is due. Without
  // `has_requests`, a shortage of descriptors evicts any transaction, so that the file can close.
  void Poll(bool has_requests);

 private:
  bool HasLongResident() const { return resident_ && resident_->is_long && !omits_writes_; }
  bool Evict();
  bool Admit(storage::Database& database, const std::shared_ptr<Transaction>& transaction,
             bool may_omit_writes);
  void AdmitMigrated(const std::shared_ptr<Transaction>& transaction);
  bool FinishRepeat(Transaction& transaction, const Status& status);
  bool CheckStatus(const Status& status);

  ShardStore& store_;
  const Replicator& replicator_;
  TransactionTable& transactions_;
  std::shared_ptr<Transaction> resident_;
  std::shared_ptr<storage::ChangedRowFilter> changed_row_filter_;
  bool is_resident_stale_ = false;
  bool omits_writes_ = false;
  size_t omitted_write_count_ = 0;
  // Whether a statement of the resident ran in the background, so that its undo may read the disk.
  bool has_blocking_undo_ = false;
  bool has_skipped_undo_ = false;
  Lsn schema_reset_lsn_ = 0;  // Commit it once it is applied: see ExecuteResult::has_reset_schema.
  bool holds_writes_ = false;
  Lsn requested_commit_lsn_ = 0;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
