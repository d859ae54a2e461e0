#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/status.h"
#include "coordinator/execution/session_state.h"
#include "coordinator/execution/table_locks.h"
#include "coordinator/execution/transaction_shards.h"
#include "coordinator/schema/wait_graph.h"
#include "io/event_loop.h"
#include "io/task.h"
#include "sql/plan.h"

namespace kintsugi::coordinator {

// Turns kCatalogChanged and kSnapshotLost into 40001, for a statement that cannot run again.
Status ConvertCatalogChange(Status status);

// The boundaries of one session's statements and transactions: admission, table locks, timeouts,
// savepoints, and the commit of the shard and schema transactions.
class TransactionControl {
 public:
  // A running statement or commit, which a cancel request or statement_timeout may end. Outside a
  // transaction block, its end rolls back whatever has not been committed. A function's statements
  // are nested in the calling one, whose start time, timeout and cancellation they share.
  class StatementScope {
   public:
    explicit StatementScope(TransactionControl& control) : control_(control) {
      control_.BeginStatement();
    }
    StatementScope(const StatementScope&) = delete;
    ~StatementScope() { control_.EndStatement(); }

   private:
    TransactionControl& control_;
  };

  explicit TransactionControl(SessionState& session) : session_(session), shards_(session, *this) {
    session.schema_transaction.set_shards(shards_);
  }
  ~TransactionControl() { EndTransaction(); }

  uint64_t GetCatalogVersion() const;
  // Takes the plan's table locks, unless that needs a wait or the schema transaction's admission.
  bool TryAdmit(const sql::Plan& plan, uint64_t catalog_version);
  // The general form of TryAdmit(). May fail with kCatalogChanged.
  Task<Status> Admit(const sql::Plan& plan, uint64_t catalog_version);
  // See Executor::LockTables().
  Task<Status> LockExplicitly(const sql::Plan& plan, uint64_t catalog_version, TableLockMode mode,
                              bool waits);
  // Keeps the running statement's table locks until the transaction ends.
  void RetainTables() { retained_table_count_ = tables_.size(); }
  const TableLocks::Holder& held_tables() const { return tables_; }
  // Fails if the locks were lost before.
  Status ReleaseAllTables();
  // See SessionShards.
  void AdmitRowChanges() {
    session_.context.table_locks().AdmitRowChanges(tables_, retained_table_count_);
  }
  // See Executor.
  void DescribeWaits(rpc::WaitGraph& graph) const;
  // Marks the point that UndoStatement() returns to. Returns the number of retained tables.
  size_t MarkStatement();
  // Undoes the writes on shards since then, and releases the other tables.
  Task<Status> UndoStatement(size_t table_count);
  // Without a savepoint, a failed transaction can only be rolled back, so its locks go at once.
  Status FailStatement(Status status);

  // SET CONSTRAINTS, for all deferrable constraints if `constraint_ids` is empty.
  Task<Status> SetConstraints(std::vector<catalog::ObjectId> constraint_ids, bool is_deferred);

  bool NeedsCommit() const;
  Task<Status> CommitTransaction();
  void EndTransaction();
  // Waits, with a timeout, until the shards have released the last aborted transaction's locks.
  Task<> WaitForAbort();
  // Whether a statement outside a transaction block that failed with `status` should run again.
  bool ShouldRetry(const Status& status, int retry_count) const;
  // The next transaction keeps the start time, and with it the priority in deadlocks.
  Task<> PrepareRetry(int retry_count);

  // See Executor.
  size_t CreateSavepoint();
  void ReleaseSavepoint(size_t index);
  Task<Status> RollbackToSavepoint(size_t index);

  // Fails with 40001 if the session under which the tables were locked has ended.
  Status CheckTableLocks() const;

  void AddToWorkingSet(WorkingSet& set) const { set.AddBuffer(tables_); }

 private:
  struct Savepoint {
    ShardTransaction::Savepoint shards;
    SchemaTransaction::Savepoint schema;
    size_t table_count = 0;
    size_t explicit_lock_count = 0;
    uint64_t check_count = 0;  // See ReadSet::RollBackChecks.
    std::shared_ptr<const rpc::TransactionState> constraint_modes;
    QueuedChecks queued_checks;
  };

  void ReleaseDirectTables();
  void BeginStatement();
  void EndStatement();
  void AbortShardTransaction();
  // Succeeds with a live lease, and with `catalog_version`, if given, current.
  Task<Status> CheckCatalog(std::optional<uint64_t> catalog_version);
  bool TryLockTables(const sql::Plan& plan);
  Task<Status> LockTables(const sql::Plan& plan, std::optional<uint64_t> catalog_version);
  bool IsReserved(const sql::Plan& plan) const;
  Task<Status> WaitWhileReserved(const sql::Plan& plan);
  Task<Status> RunPrecedingPlan(const sql::Plan& plan);
  void ReleaseTables(size_t retained_count);
  Task<Status> AcquireExplicitLock(const sql::Plan& plan, TableLockMode mode);
  void ReleaseExplicitLocks(size_t retained_count);

  SessionState& session_;
  std::vector<Savepoint> savepoints_;
  TableLocks::Holder tables_;
  size_t retained_table_count_ = 0;  // Of `tables_`: those that outlast the running statement.
  std::vector<metadata::LockHandle> explicit_locks_;
  std::optional<int32_t> explicit_owner_id_;  // See TableLocks::SetExplicitOwner().
  std::optional<Future<>> last_abort_;
  int statement_depth_ = 0;
  const sql::Plan* waiting_plan_ = nullptr;  // While LockTables() runs.
  TransactionShards shards_;
};

}  // namespace kintsugi::coordinator
