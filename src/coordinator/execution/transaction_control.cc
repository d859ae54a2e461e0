#include "coordinator/execution/transaction_control.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/execution/advisory_lock_guard.h"
#include "coordinator/execution/deferred_constraints.h"
#include "coordinator/execution/key_check_visibility.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/read_set.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// How often a statement outside a transaction block runs again after losing a leader or a deadlock.
constexpr int kMaxRetryCount = 10;
constexpr int64_t kRetryDelayUs = 2 * kMicrosecondsPerMillisecond;
// A rollback cannot fail, so it does not wait long for an unreachable or busy shard. The latter
// runs the abort before any later write.
constexpr int64_t kAbortTimeoutUs = 500 * kMicrosecondsPerMillisecond;

Status MakeLocksLostError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "the transaction lost its locks when the coordinator's session expired");
}

Status MakeCatalogChangedError() { return MakeError(kCatalogChanged, "the catalog has changed"); }

}  // namespace

Status ConvertCatalogChange(Status status) {
  if (status.HasCode(kSnapshotLost))
    return MakeError(sqlstate::kSerializationFailure, "{}", status.error().message);
  if (!status.HasCode(kCatalogChanged)) return status;
  return MakeError(sqlstate::kSerializationFailure,
                   "could not complete the statement because of a concurrent schema change");
}

uint64_t TransactionControl::GetCatalogVersion() const {
  if (session_.schema_transaction.is_active()) {
    const catalog::CatalogPtr catalog = session_.schema_transaction.GetPrivateCatalog();
    if (catalog != nullptr) return catalog->version();
  }
  return session_.context.snapshot()->catalog->version();
}

bool TransactionControl::TryAdmit(const sql::Plan& plan, uint64_t catalog_version) {
  const catalog::Catalog& catalog = *session_.context.snapshot()->catalog;
  return catalog.version() == catalog_version && session_.context.is_serving() &&
         !session_.schema_transaction.is_active() &&
         !session_.schema_transaction.NeedsAdmission(plan, catalog) && TryLockTables(plan);
}

Task<Status> TransactionControl::Admit(const sql::Plan& plan, uint64_t catalog_version) {
  if (!session_.context.is_serving() && session_.host.RunsWithoutLease(plan)) co_return Status();
  CO_RETURN_IF_ERROR(co_await CheckCatalog(catalog_version));
  catalog::CatalogPtr catalog = session_.schema_transaction.GetPrivateCatalog();
  if (catalog == nullptr) catalog = session_.context.snapshot()->catalog;
  if (session_.schema_transaction.NeedsAdmission(plan, *catalog)) {
    CO_ASSIGN_OR_RETURN(const SchemaTransaction::Admission admission,
                        co_await session_.schema_transaction.AdmitPlan(
                            &plan, catalog_version, session_.UsesTransactionSnapshot()));
    for (const sql::Plan& preceding_plan : admission.preceding_plans) {
      const Status status = co_await RunPrecedingPlan(preceding_plan);
      if (!status.ok()) co_return ConvertCatalogChange(status);
    }
    if (admission.needs_recompilation) co_return MakeCatalogChangedError();
  }
  co_return co_await LockTables(plan, catalog_version);
}

Task<Status> TransactionControl::LockExplicitly(const sql::Plan& plan, uint64_t catalog_version,
                                                TableLockMode mode, bool waits) {
  int64_t& timeout_ms = session_.settings.lock_timeout_ms;
  const absl::Cleanup restore_timeout = [&, old_ms = timeout_ms] { timeout_ms = old_ms; };
  if (!waits) timeout_ms = 1;
  CO_RETURN_IF_ERROR(co_await CheckCatalog(catalog_version));
  if (mode > TableLockMode::kRowExclusive)
    CO_RETURN_IF_ERROR(co_await AcquireExplicitLock(plan, mode));
  // This keeps schema changes out. If it came first, two sessions would wait for each other's.
  CO_RETURN_IF_ERROR(co_await LockTables(plan, catalog_version));
  RetainTables();
  const auto is_held = [this](const metadata::LockHandle& handle) {
    return session_.context.snapshot()->FindLock(handle.id()) != nullptr;
  };
  co_return std::ranges::all_of(explicit_locks_, is_held) ? Status() : MakeLocksLostError();
}

Task<Status> TransactionControl::AcquireExplicitLock(const sql::Plan& plan, TableLockMode mode) {
  // It takes a metadata commit and every coordinator's answer even if nothing conflicts.
  constexpr int64_t kMinTimeoutMs = 1000;
  // No other session can use a table that this transaction has created.
  std::vector<TableId> table_ids;
  for (const sql::TableAccess& access : plan.tables) {
    if (session_.context.snapshot()->catalog->FindTable(access.table_id) != nullptr)
      table_ids.push_back(access.table_id);
  }
  if (table_ids.empty()) co_return Status();
  explicit_owner_id_ = session_.host.GetProcessId();
  session_.context.table_locks().SetExplicitOwner(*explicit_owner_id_, &tables_);
  metadata::ExplicitLock lock;
  lock.set_mode(static_cast<uint32_t>(mode));
  lock.set_process_id(*explicit_owner_id_);
  const int64_t timeout_ms = session_.settings.lock_timeout_ms;
  const int64_t timeout_us =
      timeout_ms == 0 ? 0 : std::max(timeout_ms, kMinTimeoutMs) * kMicrosecondsPerMillisecond;
  const Promise<Result<metadata::LockHandle>> result(session_.context.loop());
  const Promise<> finished(session_.context.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(ForwardResult(session_.context.metadata().AcquireExplicitLock(
                                              lock, std::move(table_ids), timeout_us),
                                          result),
                            finished));
  CO_RETURN_IF_ERROR(co_await WaitForSignal(finished, &session_.statement.cancellation()));
  const Future<Result<metadata::LockHandle>> future = result.GetFuture();
  CO_ASSIGN_OR_RETURN(metadata::LockHandle handle, co_await future);
  explicit_locks_.push_back(std::move(handle));
  co_return Status();
}

void TransactionControl::ReleaseExplicitLocks(size_t retained_count) {
  if (!explicit_owner_id_) return;
  explicit_locks_.resize(std::min(retained_count, explicit_locks_.size()));
  if (!explicit_locks_.empty()) return;
  session_.context.table_locks().SetExplicitOwner(*std::exchange(explicit_owner_id_, std::nullopt),
                                                  nullptr);
}

bool TransactionControl::NeedsCommit() const {
  return session_.shard_transaction != nullptr || session_.schema_transaction.is_active();
}

Task<Status> TransactionControl::CommitTransaction() {
  if (session_.shard_transaction != nullptr) {
    // Without a lease, the session may have expired unnoticed.
    if (!session_.context.is_serving()) {
      CO_RETURN_IF_ERROR(
          co_await session_.context.WaitUntilServing(&session_.statement.cancellation()));
    }
    if (session_.read_set != nullptr)
      CO_RETURN_IF_ERROR(co_await WaitForAllAnnouncedWrites(session_));
    CO_RETURN_IF_ERROR(CheckTableLocks());
    CO_RETURN_IF_ERROR(session_.snapshot_expiry);
    session_.shard_transaction->RequireValidation(session_.read_set);
  }
  const bool is_joint_commit = session_.schema_transaction.CommitsShards();
  if (is_joint_commit ||
      (session_.shard_transaction != nullptr && session_.shard_transaction->HasDeferredWork() &&
       KINTSUGI_SAFETY_RULE("deferred_constraints_checked"))) {
    Task<Status> checks = SetConstraints({}, /*is_deferred=*/false);
    CO_RETURN_IF_ERROR(co_await checks);
  }
  if (session_.shard_transaction != nullptr && !is_joint_commit) {
    AdvisoryLockGuard guard(session_, session_.shard_transaction->ChooseDecidingShard(),
                            &session_.shard_transaction->id());
    Task<Status> commit = ShardTransaction::Commit(std::move(session_.shard_transaction),
                                                   &session_.statement.cancellation());
    const Status status = co_await commit;
    guard.RecordOutcome(status);
    CO_RETURN_IF_ERROR(status);
  }
  if (!session_.schema_transaction.is_active()) co_return Status();
  CO_RETURN_IF_ERROR(session_.statement.cancellation().reason());
  if (!is_joint_commit) ReleaseDirectTables();
  AdvisoryLockGuard guard(session_);
  session_.sequences.DiscardStaleBlocks();
  Task<Status> commit = session_.statement.RunMetadataCommit(session_.schema_transaction.Commit());
  const Status status = co_await commit;
  guard.RecordOutcome(status);
  if (status.ok()) session_.sequences.AdoptCommittedCounters();
  co_return status;
}

Task<Status> TransactionControl::SetConstraints(std::vector<catalog::ObjectId> constraint_ids,
                                                bool is_deferred) {
  // This also runs the pending cascades of reference writes, which need the former modes.
  if (!is_deferred) {
    Task<Status> checks = CheckDeferredConstraints(session_, constraint_ids);
    CO_RETURN_IF_ERROR(co_await checks);
  }
  session_.constraint_modes =
      ChangeConstraintModes(session_.constraint_modes.get(), constraint_ids, is_deferred);
  co_return Status();
}

Status TransactionControl::ReleaseAllTables() {
  RETURN_IF_ERROR(CheckTableLocks());
  ReleaseDirectTables();
  return {};
}

// The others must keep LOCK TABLE waiting until the cascades of reference writes have committed.
void TransactionControl::ReleaseDirectTables() {
  session_.context.table_locks().ReleaseDirectTables(tables_);
  RetainTables();
  for (Savepoint& savepoint : savepoints_) savepoint.table_count = tables_.size();
}

void TransactionControl::DescribeWaits(rpc::WaitGraph& graph) const {
  const int32_t process_id = session_.host.GetProcessId();
  const TableLocks& locks = session_.context.table_locks();
  for (const metadata::LockId id : locks.ListWaitingDrains(tables_)) {
    AddWaitEdge(static_cast<WaitVertex>(id), process_id, graph);
  }
  // An idle holder waits for nothing, so it is in no cycle.
  if (!session_.statement.is_running() || session_.statement.cancellation().is_cancelled()) return;
  const uint64_t job_id = session_.schema_transaction.job_id();
  rpc::WaitGraph::Statement& statement = *graph.add_statements();
  statement.set_process_id(process_id);
  statement.set_start_time_us(session_.statement.start_time_us());
  statement.set_transaction_start_time_us(session_.transaction_start_time_us);
  statement.set_has_metadata_changes(session_.schema_transaction.is_active());
  statement.set_is_repeatable_read(session_.UsesTransactionSnapshot());
  std::vector<metadata::LockId> blocking_ids;
  TableLockMode lock_mode = session_.schema_lock_mode;
  if (waiting_plan_ != nullptr) {
    for (const sql::TableAccess& access : waiting_plan_->tables) {
      if (locks.ListBlockingLocks({&access, 1}, tables_, job_id, waiting_plan_).empty()) continue;
      lock_mode = GetTableLockMode(*waiting_plan_, access);
    }
    blocking_ids = locks.ListBlockingLocks(waiting_plan_->tables, tables_, job_id, waiting_plan_);
  } else if (shards_.awaited_jobs()) {
    blocking_ids = ListJobLocks(*session_.context.snapshot(), shards_.awaited_jobs());
  }
  statement.set_table_lock_mode(FormatTableLockMode(lock_mode));
  for (const metadata::LockId id : blocking_ids) {
    AddWaitEdge(process_id, static_cast<WaitVertex>(id), graph);
  }
}

void TransactionControl::EndTransaction() {
  session_.is_in_transaction = false;
  AbortShardTransaction();
  session_.transaction_snapshot.reset();
  session_.read_set.reset();
  session_.is_validated_statement = false;
  session_.snapshot_expiry = Status();
  session_.schema_transaction.Reset();
  session_.constraint_modes = nullptr;
  session_.queued_checks = {};
  session_.schema_lock_mode = TableLockMode::kRowExclusive;
  savepoints_.clear();
  ReleaseTables(0);
  ReleaseExplicitLocks(0);
}

void TransactionControl::AbortShardTransaction() {
  if (session_.shard_transaction == nullptr) return;
  last_abort_ = ShardTransaction::Abort(std::move(session_.shard_transaction));
}

Task<> TransactionControl::WaitForAbort() {
  if (!last_abort_) co_return;
  const Future<> abort = *std::exchange(last_abort_, std::nullopt);
  co_await abort.WaitFor(kAbortTimeoutUs);
}

size_t TransactionControl::MarkStatement() {
  if (session_.shard_transaction != nullptr) session_.shard_transaction->BeginOuterStatement();
  return retained_table_count_;
}

Task<Status> TransactionControl::UndoStatement(size_t table_count) {
  KINTSUGI_PROBE("coordinator.statement_undone");
  session_.TakeKeyEvents();
  if (session_.shard_transaction != nullptr) {
    CO_RETURN_IF_ERROR(co_await session_.shard_transaction->RollBackOuterStatement(
        &session_.statement.cancellation()));
  }
  ReleaseTables(table_count);
  co_return Status();
}

Status TransactionControl::FailStatement(Status status) {
  if (savepoints_.empty() && statement_depth_ <= 1 && !status.HasCode(kCatalogChanged)) {
    AbortShardTransaction();
    session_.schema_transaction.Reset();
    ReleaseTables(0);
    ReleaseExplicitLocks(0);
  }
  return status;
}

bool TransactionControl::ShouldRetry(const Status& status, int retry_count) const {
  const int64_t elapsed_us = session_.statement.GetElapsedUs();
  return (status.HasCode(sqlstate::kSerializationFailure) ||
          status.HasCode(sqlstate::kDeadlockDetected)) &&
         retry_count < kMaxRetryCount && !session_.statement.cancellation().is_cancelled() &&
         !session_.schema_transaction.is_active() && CheckTableLocks().ok() &&
         elapsed_us < session_.context.config().request_timeout_ms * kMicrosecondsPerMillisecond;
}

Task<> TransactionControl::PrepareRetry(int retry_count) {
  KINTSUGI_PROBE("coordinator.statement_retried");
  session_.read_set.reset();
  session_.transaction_snapshot.reset();
  session_.shard_transaction.reset();
  co_await Sleep(session_.context.loop(), kRetryDelayUs * (retry_count + 1));
}

size_t TransactionControl::CreateSavepoint() {
  Savepoint& savepoint = savepoints_.emplace_back();
  if (session_.shard_transaction != nullptr) {
    savepoint.shards = session_.shard_transaction->CreateSavepoint();
  }
  savepoint.schema = session_.schema_transaction.CreateSavepoint();
  savepoint.constraint_modes = session_.constraint_modes;
  savepoint.queued_checks = session_.queued_checks;
  savepoint.table_count = retained_table_count_;
  savepoint.explicit_lock_count = explicit_locks_.size();
  if (session_.read_set != nullptr) savepoint.check_count = session_.read_set->check_count();
  return savepoints_.size() - 1;
}

void TransactionControl::ReleaseSavepoint(size_t index) {
  KINTSUGI_CHECK(index < savepoints_.size());
  savepoints_.resize(index);
}

Task<Status> TransactionControl::RollbackToSavepoint(size_t index) {
  KINTSUGI_CHECK(index < savepoints_.size());
  // A timeout here would end the transaction, and the setting may be one that this rolls back.
  const int64_t timeout_ms = std::exchange(session_.settings.statement_timeout_ms, 0);
  const StatementScope scope(*this);
  session_.settings.statement_timeout_ms = timeout_ms;
  savepoints_.resize(index + 1);
  const Savepoint& savepoint = savepoints_.back();
  if (session_.read_set != nullptr) session_.read_set->RollBackChecks(savepoint.check_count);
  if (savepoint.shards.empty()) {
    AbortShardTransaction();
    co_await WaitForAbort();
  } else {
    CO_RETURN_IF_ERROR(co_await session_.shard_transaction->RollBackTo(
        savepoint.shards, &session_.statement.cancellation()));
  }
  session_.schema_transaction.RollBackTo(savepoint.schema);
  session_.constraint_modes = savepoint.constraint_modes;
  session_.queued_checks = savepoint.queued_checks;
  // The commit validates the reads since the savepoint too, but only against writes of rows.
  if (session_.read_set == nullptr) ReleaseTables(savepoint.table_count);
  ReleaseExplicitLocks(savepoint.explicit_lock_count);
  co_return Status();
}

void TransactionControl::BeginStatement() {
  if (statement_depth_++ > 0) return RetainTables();
  const ExecutionSettings& settings = session_.settings;
  session_.statement.Begin(
      settings.GetRemainingTimeMs(settings.statement_timeout_ms, session_.context.loop()));
  session_.schema_transaction.set_lock_timeout_ms(session_.settings.lock_timeout_ms);
  if (!session_.is_in_transaction) {
    session_.transaction_start_time_us = session_.statement.start_time_us();
  }
  if (session_.shard_transaction != nullptr) session_.shard_transaction->SetBusy(true);
}

void TransactionControl::EndStatement() {
  if (--statement_depth_ > 0) {
    session_.statement.call().Abandon();
    return ReleaseTables(retained_table_count_);
  }
  session_.statement.End();
  if (!session_.is_in_transaction) return EndTransaction();
  if (session_.shard_transaction != nullptr) {
    // An idle migration keeps whole tables from other sessions, so its waiters may abort it.
    session_.schema_transaction.is_active() ? session_.shard_transaction->SetBusy(false)
                                            : session_.shard_transaction->SetIdle();
  }
  ReleaseTables(retained_table_count_);
}

Task<Status> TransactionControl::CheckCatalog(std::optional<uint64_t> catalog_version) {
  if (!session_.context.is_serving()) {
    CO_RETURN_IF_ERROR(
        co_await session_.context.WaitUntilServing(&session_.statement.cancellation()));
  }
  if (catalog_version && *catalog_version != GetCatalogVersion()) {
    co_return MakeCatalogChangedError();
  }
  co_return CheckTableLocks();
}

Status TransactionControl::CheckTableLocks() const {
  if (tables_.empty() || session_.lock_session_id == session_.context.metadata().session_id()) {
    return {};
  }
  return MakeLocksLostError();
}

bool TransactionControl::TryLockTables(const sql::Plan& plan) {
  const bool reads_only_snapshot = session_.UsesTransactionSnapshot() &&
                                   std::ranges::none_of(plan.steps, &sql::Step::TakesLocks);
  if (!CheckTableLocks().ok() ||
      !session_.context.table_locks().TryAcquire(
          plan.tables, tables_, session_.schema_transaction.job_id(), reads_only_snapshot, &plan)) {
    return false;
  }
  session_.lock_session_id = session_.context.metadata().session_id();
  session_.statement.set_published_catalog(session_.context.snapshot()->catalog);
  return true;
}

Task<Status> TransactionControl::LockTables(const sql::Plan& plan,
                                            std::optional<uint64_t> catalog_version) {
  EventLoop& loop = session_.context.loop();
  const int64_t start_us = loop.GetMonotonicTimeUs();
  const int64_t timeout_us = session_.settings.lock_timeout_ms * kMicrosecondsPerMillisecond;
  waiting_plan_ = &plan;
  const absl::Cleanup end_wait = [this] { waiting_plan_ = nullptr; };
  while (true) {
    if (IsReserved(plan)) CO_RETURN_IF_ERROR(co_await WaitWhileReserved(plan));
    CO_RETURN_IF_ERROR(co_await CheckCatalog(catalog_version));
    if (catalog_version && !session_.schema_transaction.IsCatalogCurrent()) {
      co_return MakeCatalogChangedError();
    }
    if (TryLockTables(plan)) co_return Status();
    KINTSUGI_PROBE("coordinator.table_lock_wait");
    if (timeout_us > 0 && loop.GetMonotonicTimeUs() - start_us >= timeout_us) {
      co_return MakeLockTimeoutError();
    }
    CO_RETURN_IF_ERROR(
        co_await session_.context.WaitForMetadataChange(&session_.statement.cancellation()));
  }
}

bool TransactionControl::IsReserved(const sql::Plan& plan) const {
  return session_.context.table_locks().IsReserved(plan.tables, tables_,
                                                   session_.schema_transaction.job_id());
}

Task<Status> TransactionControl::WaitWhileReserved(const sql::Plan& plan) {
  KINTSUGI_PROBE("coordinator.staged_table_wait");
  EventLoop& loop = session_.context.loop();
  const int64_t start_us = loop.GetMonotonicTimeUs();
  const int64_t timeout_us = session_.settings.lock_timeout_ms * kMicrosecondsPerMillisecond;
  // The other transaction may be a migration of any duration, so waiters get this one's row locks.
  shards_.SetBusy(false);
  while (IsReserved(plan)) {
    const int64_t elapsed_us = loop.GetMonotonicTimeUs() - start_us;
    if (timeout_us > 0 && elapsed_us >= timeout_us) co_return MakeLockTimeoutError();
    const std::optional<uint64_t> any_catalog_version;
    CO_RETURN_IF_ERROR(co_await CheckCatalog(any_catalog_version));
    CO_RETURN_IF_ERROR(
        co_await session_.context.WaitForMetadataChange(&session_.statement.cancellation()));
  }
  shards_.SetBusy(true);
  co_return Status();
}

Task<Status> TransactionControl::RunPrecedingPlan(const sql::Plan& plan) {
  const std::optional<uint64_t> any_catalog_version;
  const Result<SchemaTransaction::Admission> admission =
      co_await session_.schema_transaction.AdmitPlan(&plan, any_catalog_version,
                                                     session_.UsesTransactionSnapshot());
  CO_RETURN_IF_ERROR(admission.status());
  CO_RETURN_IF_ERROR(co_await LockTables(plan, any_catalog_version));
  RetainTables();
  session_.GetShardTransaction();
  const std::span<const types::Value> no_parameters;
  PlanRun run(session_, plan, no_parameters);
  // The plan stands for a schema change, which queues no check in PostgreSQL.
  QueuedChecks queued_checks = session_.queued_checks;
  const Status status = co_await run.RunAllSteps(nullptr);
  session_.queued_checks = std::move(queued_checks);
  co_return status;
}

void TransactionControl::ReleaseTables(size_t retained_count) {
  retained_table_count_ = std::min(retained_table_count_, retained_count);
  session_.context.table_locks().Release(tables_, retained_count);
}

}  // namespace kintsugi::coordinator
