#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "common/table_lock_mode.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/execution/row_sink.h"
#include "coordinator/execution/statement_host.h"
#include "coordinator/schema/schema_transaction.h"
#include "io/task.h"
#include "io/working_set.h"
#include "rpc/sessions.pb.h"
#include "sql/plan.h"
#include "types/value.h"

namespace kintsugi::coordinator {

// The SQLSTATE of an internal outcome that no client may see: the plan's catalog is out of date.
// The statement had no effect, sent no row and left its transaction usable. Compile it against
// Executor::GetCatalog(), which is already newer, and execute it again.
inline constexpr std::string_view kCatalogChanged = "KS001";

// The session's settings that affect execution. Zero means no timeout.
struct ExecutionSettings {
  // What is left of a statement_timeout of `timeout_ms`: at least 1, unless that is zero.
  int64_t GetRemainingTimeMs(int64_t timeout_ms, EventLoop& loop) const {
    if (timeout_ms == 0 || !statement_start_us) return timeout_ms;
    const int64_t elapsed_us = loop.GetMonotonicTimeUs() - *statement_start_us;
    return std::max<int64_t>(timeout_ms - elapsed_us / kMicrosecondsPerMillisecond, 1);
  }

  std::string time_zone;  // Empty means UTC.
  int extra_float_digits = 1;
  types::IntervalStyle interval_style = types::IntervalStyle::kPostgres;
  catalog::SearchPathPtr search_path;  // Null means the default.
  int64_t statement_timeout_ms = 0;
  // The monotonic time at which the client's statement began. All its steps and attempts share
  // one statement_timeout.
  std::optional<int64_t> statement_start_us;
  int64_t lock_timeout_ms = 0;
  bool is_repeatable_read = false;  // Also true for SERIALIZABLE.
  bool is_serializable = false;
  bool is_read_only = false;
  bool is_long_reader = false;    // The transaction is DEFERRABLE, or the client is pg_dump.
  uint64_t zone_database_id = 0;  // Of the current statement.
};

// The values of currval and lastval.
struct SequenceValues {
  std::map<catalog::ObjectId, int64_t> current_values;
  catalog::ObjectId last_sequence_id = 0;
};

// Runs one session's plans and transaction, one task at a time. Arguments stay valid until the task
// ends. A task may be destroyed at any time, and the Executor after it: an open transaction is then
// rolled back, and a commit that has begun completes in the background.
//
// The session tracks PostgreSQL's failed-transaction state: after an error inside a transaction it
// calls only Rollback() or RollbackToSavepoint(). It also checks privileges and READ ONLY.
class Executor {
 public:
  Executor(LoopContext& context, StatementHost& host);
  ~Executor();

  // Adds the memory of a single-shard statement to `set`, which must outlive the executor. The set
  // is prefetched when a worker answers such a statement.
  void UseWorkingSet(WorkingSet& set);

  // Change them only between statements.
  ExecutionSettings& settings();

  // The catalog to compile against: the open transaction's private one, or else the loop's.
  // Requires that LoopContext::WaitUntilServing() has succeeded once.
  catalog::CatalogPtr GetCatalog() const;
  // See SchemaTransaction::RebaseCatalog.
  Status RebaseCatalog();
  // GetCatalog()->version(), without touching a reference count.
  uint64_t GetCatalogVersion() const;
  // The catalog of a REPEATABLE READ transaction's snapshot, or null. Valid for one statement.
  const catalog::Catalog* GetSnapshotCatalog() const;
  // Whether the transaction keeps a version of the metadata between its statements.
  bool RetainsMetadata() const;
  // These have no effect while a statement runs. The first releases the catalog of the last one.
  // The second releases the transaction's snapshot, whose later queries fail with `reason`.
  void ReleaseStatementCatalog();
  void ExpireSnapshot(const Status& reason);

  // Runs `plan`, compiled against the catalog whose version is `catalog_version`, and returns the
  // count for the command tag. Outside a transaction the statement commits by itself, which for a
  // single-shard write takes one round trip instead of two. May fail with kCatalogChanged. While
  // the host runs users' code for a plan, it may call this, ExecuteDdl() and the savepoint methods.
  Task<Result<uint64_t>> Execute(const sql::Plan& plan, uint64_t catalog_version,
                                 std::span<const types::Value> parameters, RowSink& sink);

  // LOCK TABLE, for the `tables` of `plan`, from which GetTableLockMode() must derive `mode` if a
  // statement can have that. Requires is_in_transaction(). May fail with kCatalogChanged.
  Task<Status> LockTables(const sql::Plan& plan, uint64_t catalog_version, TableLockMode mode,
                          bool waits);

  // Runs a statement for which sql::IsDdlStatement holds. Outside a transaction it commits by
  // itself.
  Task<Result<DdlResult>> ExecuteDdl(sql::ParsedStatement statement, catalog::RoleId role_id,
                                     catalog::RoleId session_role_id);
  // For StatementHost::CallRoutine. The change commits with the calling statement or transaction.
  Task<Result<DdlResult>> DistributeTable(sql::DistributionRequest request, catalog::RoleId role_id,
                                          catalog::RoleId session_role_id);

  // COPY FROM, for a plan of sql::CompileCopyFrom that stays valid until the copy ends. Only
  // BeginCopy() may fail with kCatalogChanged, so call it before CopyInResponse. Rows are spooled,
  // and no shard is locked, until FinishCopy(), which returns the row count. Any error ends the
  // copy.
  Task<Status> BeginCopy(const sql::Plan& plan, uint64_t catalog_version);
  // Batches of 64 KiB to 1 MiB are best.
  Task<Status> AppendCopyRows(RowBatchView batch);
  // Restarts the idle time, after which a waiter may take the transaction's locks.
  void RecordCopyActivity();
  Task<Result<uint64_t>> FinishCopy();
  // After FinishCopy() failed on a constraint: the 0-based index of a violating row, if known.
  std::optional<uint64_t> GetFailedCopyRowIndex() const;
  // Has no effect if no copy is in progress.
  void AbortCopy();

  // Costs no message. Requires !is_in_transaction().
  void Begin();
  // Ends the transaction whatever the result, which is 08007 if the outcome is unknown.
  Task<Status> Commit();
  // SET CONSTRAINTS, for all deferrable constraints if `constraint_ids` is empty.
  Task<Status> SetConstraints(std::vector<catalog::ObjectId> constraint_ids, bool is_deferred);
  // Returns at once; workers release the locks shortly afterwards. No effect outside a transaction.
  void Rollback();
  // Waits for that release, with a short timeout.
  Task<> WaitForRollback();
  // Savepoints form a stack. The session maps names to the returned 0-based indexes.
  size_t CreateSavepoint();
  // Destroys the savepoint `index` and all later ones.
  void ReleaseSavepoint(size_t index);
  // Keeps the savepoint `index` and destroys later ones. After an error, only Rollback() helps.
  Task<Status> RollbackToSavepoint(size_t index);
  // Call it for each notice of users' code. Returns false if the client has it from an attempt that
  // was undone to wait for a migration.
  bool AddNotice(const Error& notice);
  // Whether a statement that uses tables is running users' code.
  bool HasEnclosingTables() const;
  bool is_in_transaction() const;
  // Whether the transaction has written or locked rows, or changed the schema.
  bool HasWrites() const;
  // Adds the running statement, with its waits for table locks and those for its own.
  void DescribeWaits(rpc::WaitGraph& graph) const;
  // Cancels the running statement with 40P01 if it began at `start_time_us`.
  void EndDeadlock(int64_t start_time_us);
  // The value of now() in the open transaction or running statement, as a timestamptz.
  int64_t transaction_timestamp() const;

  // Ends the running statement, copy or commit with `reason`, such as 57014, within a second even
  // if a worker is frozen. A write whose outcome cannot be learnt by then gets 08007. No effect
  // when idle.
  void Cancel(Status reason);
  // For the host's own waits inside a statement. Reset at the start of each statement.
  Cancellation& cancellation();

  // currval, lastval and setval. The caller checks privileges.
  Result<int64_t> GetCurrentSequenceValue(catalog::ObjectId sequence_id) const;
  Result<int64_t> GetLastSequenceValue() const;
  Task<Status> SetSequenceValue(catalog::ObjectId sequence_id, int64_t value, bool is_called);
  // Whether the open transaction has created or restarted a sequence.
  bool HasPrivateSequence() const;
  // DISCARD SEQUENCES.
  void DiscardSequenceValues();
  // See SchemaTransaction::RecordUnfinishedDraws.
  void RecordUnfinishedDraws(std::span<const catalog::ObjectId> sequence_ids);
  const SequenceValues& sequence_values() const;
  // Continues with the values of a session from another loop. Later values are drawn after them.
  void ImportSequenceValues(SequenceValues values);

 private:
  // Gives a statement that runs users' code outside a transaction block a transaction of its own.
  Task<Result<uint64_t>> ExecuteAndCommit(const sql::Plan& plan, uint64_t catalog_version,
                                          std::span<const types::Value> parameters, RowSink& sink);

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace kintsugi::coordinator
