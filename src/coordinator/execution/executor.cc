#include "coordinator/execution/executor.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/execution/session_state.h"
#include "coordinator/execution/table_locks.h"
#include "io/future.h"

namespace kintsugi::coordinator {
namespace {

// How often a statement outside a transaction block runs again after losing a leader or a deadlock.
constexpr int kMaxRetryCount = 10;
constexpr int64_t kRetryDelayUs = 2 * kMicrosecondsPerMillisecond;

// Counts the rows for the client. A transaction is not busy while it waits for the client.
class ClientSink final : public RowSink {
 public:
  ClientSink(SessionState& session, RowSink& sink) : session_(session), sink_(sink) {}

  Status AppendRows(RowBatchView batch) override {
    row_count_ += batch.row_count;
    return sink_.AppendRows(batch);
  }
  bool IsFull() const override { return sink_.IsFull(); }
  Task<Status> WaitUntilWritable(Cancellation* cancellation) override {
    if (session_.shard_transaction != nullptr) session_.shard_transaction->SetBusy(false);
    const Status status = co_await sink_.WaitUntilWritable(cancellation);
    if (session_.shard_transaction != nullptr) session_.shard_transaction->SetBusy(true);
    co_return status;
  }

  uint64_t row_count() const { return row_count_; }

 private:
  SessionState& session_;
  RowSink& sink_;
  uint64_t row_count_ = 0;
};

bool HasSideEffects(const sql::Plan& plan) {
  return std::any_of(plan.steps.begin(), plan.steps.end(), [](const sql::Step& step) {
    return step.IsWrite() || step.locks_rows || step.route == sql::Route::kRoutine;
  });
}

Status MakeCatalogChangedError() { return MakeError(kCatalogChanged, "the catalog has changed"); }

// For a statement that cannot be compiled and run again.
Status ConvertCatalogChange(Status status) {
  if (!status.HasCode(kCatalogChanged)) return status;
  return MakeError(sqlstate::kSerializationFailure,
                   "could not complete the statement because of a concurrent schema change");
}

}  // namespace

class Executor::Implementation {
 public:
  // A running statement or commit, which a cancel request or statement_timeout may end. Outside a
  // transaction block, its end rolls back whatever has not been committed.
  class StatementScope {
   public:
    explicit StatementScope(Implementation& owner) : owner_(owner) { owner_.BeginStatement(); }
    StatementScope(const StatementScope&) = delete;
    ~StatementScope() { owner_.EndStatement(); }

   private:
    Implementation& owner_;
  };

  struct Savepoint {
    ShardTransaction::Savepoint shards;
    SchemaTransaction::Savepoint schema;
    size_t table_count = 0;
  };

  struct Copy {
    Copy(Implementation& owner, const sql::Plan& plan)
        : statement(owner), run(owner.session, plan, {}) {}

    StatementScope statement;
    PlanRun run;
  };

  Implementation(LoopContext& context, StatementHost& host)
      : session(context, host), timeout_timer_(context.loop()) {}
  ~Implementation() {
    copy.reset();
    EndTransaction();
  }

  uint64_t GetCatalogVersion() const {
    if (session.schema_transaction.is_active()) {
      const catalog::CatalogPtr catalog = session.schema_transaction.GetPrivateCatalog();
      if (catalog != nullptr) return catalog->version();
    }
    return session.context.snapshot()->catalog->version();
  }

  // Takes the plan's table locks, unless that needs a wait or the schema transaction's admission.
  bool TryAdmit(const sql::Plan& plan, uint64_t catalog_version) {
    const catalog::Catalog& catalog = *session.context.snapshot()->catalog;
    return catalog.version() == catalog_version && session.context.is_serving() &&
           !session.schema_transaction.is_active() &&
           !session.schema_transaction.NeedsAdmission(plan, catalog) && TryLockTables(plan);
  }

  Task<Status> Admit(const sql::Plan& plan, uint64_t catalog_version) {
    if (!session.context.is_serving() && RunsWithoutLease(plan)) co_return Status();
    CO_RETURN_IF_ERROR(co_await CheckCatalog(catalog_version));
    catalog::CatalogPtr catalog = session.schema_transaction.GetPrivateCatalog();
    if (catalog == nullptr) catalog = session.context.snapshot()->catalog;
    if (session.schema_transaction.NeedsAdmission(plan, *catalog)) {
      CO_ASSIGN_OR_RETURN(const SchemaTransaction::Admission admission,
                          co_await session.schema_transaction.AdmitPlan(&plan, catalog_version));
      for (const sql::Plan& preceding_plan : admission.preceding_plans) {
        const Status status = co_await RunPrecedingPlan(preceding_plan);
        if (!status.ok()) co_return ConvertCatalogChange(status);
      }
      if (admission.needs_recompilation) co_return MakeCatalogChangedError();
    }
    co_return co_await LockTables(plan, catalog_version);
  }

  // Runs a plan that writes, or calls a routine, outside a transaction block, and commits it.
  Task<Result<uint64_t>> RunAndCommit(const sql::Plan& plan,
                                      std::span<const types::Value> parameters, RowSink& sink) {
    for (int retry_count = 0;; ++retry_count) {
      // The client gets rows only after the commit, so it cannot delay the release of locks.
      std::optional<RowSpool> rows;
      if (plan.returns_rows) rows.emplace(session.context);
      RowSink* const rows_sink = rows ? &*rows : nullptr;
      PlanRun run(session, plan, parameters);
      Status status = co_await run.RunAllSteps(rows_sink);
      const bool has_shard_transaction = session.shard_transaction != nullptr;
      if (status.ok() && NeedsCommit()) status = co_await CommitTransaction();
      if (status.ok()) {
        if (rows) {
          // An error now would say that the committed statement was not applied.
          timeout_timer_.Cancel();
          EndTransaction();
          CO_RETURN_IF_ERROR(co_await rows->SendTo(sink, nullptr));
        }
        co_return plan.counted_step || !rows ? run.changed_row_count() : rows->row_count();
      }
      if (run.has_called_routine()) co_return ConvertCatalogChange(status);
      if (!has_shard_transaction || !ShouldRetry(status, retry_count)) co_return status;
      co_await PrepareRetry(retry_count);
    }
  }

  Task<Status> WriteAndCommitCopy() {
    for (int retry_count = 0;; ++retry_count) {
      Status status = co_await copy->run.WriteCopyRows();
      if (session.is_in_transaction) co_return status;
      const bool has_shard_transaction = session.shard_transaction != nullptr;
      if (status.ok() && NeedsCommit()) status = co_await CommitTransaction();
      if (!has_shard_transaction || !ShouldRetry(status, retry_count)) co_return status;
      co_await PrepareRetry(retry_count);
    }
  }

  bool NeedsCommit() const {
    return session.shard_transaction != nullptr || session.schema_transaction.is_active();
  }

  Task<Status> CommitTransaction() {
    if (session.shard_transaction != nullptr) {
      CO_RETURN_IF_ERROR(CheckTableLocks());
      Task<Status> commit =
          ShardTransaction::Commit(std::move(session.shard_transaction), &session.cancellation);
      CO_RETURN_IF_ERROR(co_await commit);
    }
    if (!session.schema_transaction.is_active()) co_return Status();
    CO_RETURN_IF_ERROR(session.cancellation.reason());
    ReleaseTables(0);
    co_return co_await session.schema_transaction.Commit();
  }

  void EndTransaction() {
    session.is_in_transaction = false;
    session.shard_transaction.reset();
    session.schema_transaction.Reset();
    savepoints.clear();
    ReleaseTables(0);
  }

  // Keeps the running statement's table locks until the transaction ends.
  void RetainTables() { retained_table_count_ = tables_.size(); }
  size_t GetRetainedTableCount() const { return retained_table_count_; }
  void ReleaseTables(size_t retained_count) {
    retained_table_count_ = std::min(retained_table_count_, retained_count);
    session.context.table_locks().Release(tables_, retained_count);
  }

  // Without a savepoint, a failed transaction can only be rolled back, so its locks go at once.
  Status FailStatement(Status status) {
    if (savepoints.empty() && !status.HasCode(kCatalogChanged)) {
      session.shard_transaction.reset();
      ReleaseTables(0);
    }
    return status;
  }

  void Cancel(Status reason) {
    if (!is_running_ || session.cancellation.is_cancelled()) return;
    session.cancellation.Cancel(reason);
    session.schema_transaction.Interrupt(std::move(reason));
  }

  Result<DdlContext> MakeDdlContext(catalog::RoleId role_id, catalog::RoleId session_role_id) {
    DdlContext ddl{.role_id = role_id,
                   .session_role_id = session_role_id,
                   .is_in_transaction_block = session.is_in_transaction};
    session.FillContext(ddl.statement);
    ddl.evaluation.transaction_timestamp = ddl.statement.transaction_timestamp_us();
    ddl.evaluation.statement_timestamp = ddl.statement.statement_timestamp_us();
    ddl.evaluation.random_state = ddl.statement.random_seed();
    ddl.evaluation.extra_float_digits = session.settings.extra_float_digits;
    ddl.evaluation.host_functions = session.host.GetHostFunctions();
    ASSIGN_OR_RETURN(ddl.evaluation.time_zone, types::FindTimeZone(session.settings.time_zone));
    return ddl;
  }

  SessionState session;
  std::vector<Savepoint> savepoints;
  std::unique_ptr<Copy> copy;

 private:
  void BeginStatement() {
    KINTSUGI_CHECK(!is_running_);
    is_running_ = true;
    session.cancellation.Reset();
    session.statement_start_time_us = session.context.loop().GetWallTimeUs();
    if (!session.is_in_transaction) {
      session.transaction_start_time_us = session.statement_start_time_us;
    }
    if (session.shard_transaction != nullptr) session.shard_transaction->SetBusy(true);
    if (session.settings.statement_timeout_ms > 0) {
      timeout_timer_.Start(session.settings.statement_timeout_ms * kMicrosecondsPerMillisecond,
                           [this] {
                             Cancel(MakeError(sqlstate::kQueryCanceled,
                                              "canceling statement due to statement timeout"));
                           });
    }
  }

  void EndStatement() {
    is_running_ = false;
    timeout_timer_.Cancel();
    session.call.Abandon();
    if (!session.is_in_transaction) return EndTransaction();
    if (session.shard_transaction != nullptr) session.shard_transaction->SetBusy(false);
    ReleaseTables(retained_table_count_);
  }

  bool RunsWithoutLease(const sql::Plan& plan) const {
    const auto is_exempt = [this](const sql::Step& step) {
      return step.route == sql::Route::kRoutine && session.host.RunsWithoutLease(step.routine_id);
    };
    return plan.tables.empty() && std::any_of(plan.steps.begin(), plan.steps.end(), is_exempt);
  }

  // Succeeds with a live lease, and with `catalog_version`, if given, current.
  Task<Status> CheckCatalog(std::optional<uint64_t> catalog_version) {
    if (!session.context.is_serving()) {
      CO_RETURN_IF_ERROR(co_await session.context.WaitUntilServing(&session.cancellation));
    }
    if (catalog_version && *catalog_version != GetCatalogVersion()) {
      co_return MakeCatalogChangedError();
    }
    co_return CheckTableLocks();
  }

  Status CheckTableLocks() const {
    if (tables_.empty() || session.lock_session_id == session.context.metadata().session_id()) {
      return {};
    }
    return MakeError(sqlstate::kSerializationFailure,
                     "the transaction lost its locks when the coordinator's session expired");
  }

  bool TryLockTables(const sql::Plan& plan) {
    if (!CheckTableLocks().ok() ||
        !session.context.table_locks().TryAcquire(plan.tables, tables_)) {
      return false;
    }
    session.lock_session_id = session.context.metadata().session_id();
    const catalog::CatalogPtr& catalog = session.context.snapshot()->catalog;
    // The comparison avoids a reference count that all loops share.
    if (session.published_catalog != catalog) session.published_catalog = catalog;
    return true;
  }

  Task<Status> LockTables(const sql::Plan& plan, std::optional<uint64_t> catalog_version) {
    EventLoop& loop = session.context.loop();
    const int64_t start_us = loop.GetMonotonicTimeUs();
    const int64_t timeout_us = session.settings.lock_timeout_ms * kMicrosecondsPerMillisecond;
    while (true) {
      CO_RETURN_IF_ERROR(co_await CheckCatalog(catalog_version));
      if (TryLockTables(plan)) co_return Status();
      KINTSUGI_PROBE("coordinator.table_lock_wait");
      if (timeout_us > 0 && loop.GetMonotonicTimeUs() - start_us >= timeout_us) {
        co_return MakeError(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
      }
      CO_RETURN_IF_ERROR(co_await session.context.WaitForMetadataChange(&session.cancellation));
    }
  }

  Task<Status> RunPrecedingPlan(const sql::Plan& plan) {
    const std::optional<uint64_t> any_catalog_version;
    CO_RETURN_IF_ERROR(co_await LockTables(plan, any_catalog_version));
    RetainTables();
    session.GetShardTransaction();
    const std::span<const types::Value> no_parameters;
    PlanRun run(session, plan, no_parameters);
    co_return co_await run.RunAllSteps(nullptr);
  }

  bool ShouldRetry(const Status& status, int retry_count) const {
    const int64_t elapsed_us =
        session.context.loop().GetWallTimeUs() - session.statement_start_time_us;
    return (status.HasCode(sqlstate::kSerializationFailure) ||
            status.HasCode(sqlstate::kDeadlockDetected)) &&
           retry_count < kMaxRetryCount && !session.cancellation.is_cancelled() &&
           !session.schema_transaction.is_active() && CheckTableLocks().ok() &&
           elapsed_us < session.context.config().request_timeout_ms * kMicrosecondsPerMillisecond;
  }

  // The next transaction keeps the start time, and with it the priority in deadlocks.
  Task<> PrepareRetry(int retry_count) {
    KINTSUGI_PROBE("coordinator.statement_retried");
    session.shard_transaction.reset();
    co_await Sleep(session.context.loop(), kRetryDelayUs * (retry_count + 1));
  }

  bool is_running_ = false;
  Timer timeout_timer_;
  TableLocks::Holder tables_;
  size_t retained_table_count_ = 0;  // Of `tables_`: those that outlast the running statement.
};

Executor::Executor(LoopContext& context, StatementHost& host)
    : implementation_(std::make_unique<Implementation>(context, host)) {}

Executor::~Executor() = default;

ExecutionSettings& Executor::settings() { return implementation_->session.settings; }

catalog::CatalogPtr Executor::GetCatalog() const {
  const SessionState& session = implementation_->session;
  catalog::CatalogPtr catalog = session.schema_transaction.GetPrivateCatalog();
  return catalog != nullptr ? catalog : session.context.snapshot()->catalog;
}

uint64_t Executor::GetCatalogVersion() const { return implementation_->GetCatalogVersion(); }

Task<Result<uint64_t>> Executor::Execute(const sql::Plan& plan, uint64_t catalog_version,
                                         std::span<const types::Value> parameters, RowSink& sink) {
  Implementation& self = *implementation_;
  const Implementation::StatementScope statement(self);
  if (!self.TryAdmit(plan, catalog_version)) {
    const Status status = co_await self.Admit(plan, catalog_version);
    if (!status.ok()) co_return self.FailStatement(status);
  }
  if (!self.session.is_in_transaction && HasSideEffects(plan)) {
    const Result<uint64_t> count = co_await self.RunAndCommit(plan, parameters, sink);
    co_return count.ok() ? count : sql::TranslateUniqueViolation(count.status(), *GetCatalog());
  }

  ClientSink client_sink(self.session, sink);
  RowSink* const rows_sink = plan.returns_rows ? &client_sink : nullptr;
  PlanRun run(self.session, plan, parameters);
  Status status = co_await run.RunAllSteps(rows_sink);
  if (run.has_written()) self.RetainTables();
  if (status.ok()) co_return plan.counted_step ? run.changed_row_count() : client_sink.row_count();
  if (run.has_written() || run.has_called_routine() || client_sink.row_count() > 0) {
    status = ConvertCatalogChange(status);
  }
  co_return self.FailStatement(sql::TranslateUniqueViolation(status, *GetCatalog()));
}

Task<Result<DdlResult>> Executor::ExecuteDdl(sql::ParsedStatement statement,
                                             catalog::RoleId role_id,
                                             catalog::RoleId session_role_id) {
  Implementation& self = *implementation_;
  const Implementation::StatementScope scope(self);
  CO_RETURN_IF_ERROR(co_await self.session.context.WaitUntilServing(&self.session.cancellation));
  CO_ASSIGN_OR_RETURN(DdlContext context, self.MakeDdlContext(role_id, session_role_id));
  Result<DdlResult> result =
      co_await self.session.schema_transaction.ExecuteDdl(std::move(statement), std::move(context));
  if (!result.ok()) co_return self.FailStatement(result.status());
  if (!self.session.is_in_transaction) CO_RETURN_IF_ERROR(co_await self.CommitTransaction());
  co_return result;
}

Task<Result<DdlResult>> Executor::DistributeTable(sql::DistributionRequest request,
                                                  catalog::RoleId role_id,
                                                  catalog::RoleId session_role_id) {
  Implementation& self = *implementation_;
  CO_ASSIGN_OR_RETURN(DdlContext context, self.MakeDdlContext(role_id, session_role_id));
  co_return co_await self.session.schema_transaction.DistributeTable(std::move(request),
                                                                     std::move(context));
}

Task<Status> Executor::BeginCopy(const sql::Plan& plan, uint64_t catalog_version) {
  Implementation& self = *implementation_;
  auto copy = std::make_unique<Implementation::Copy>(self, plan);
  const Status status = co_await self.Admit(plan, catalog_version);
  if (!status.ok()) co_return self.FailStatement(status);
  self.RetainTables();
  if (self.session.shard_transaction != nullptr) self.session.shard_transaction->SetBusy(false);
  self.copy = std::move(copy);
  co_return Status();
}

Task<Status> Executor::AppendCopyRows(RowBatchView batch) {
  Implementation& self = *implementation_;
  // Every batch counts as activity of the transaction, but the wait for the next does not.
  if (self.session.shard_transaction != nullptr) self.session.shard_transaction->SetBusy(false);
  Status status = self.session.cancellation.reason();
  if (status.ok()) status = co_await self.copy->run.SpoolCopyRows(batch);
  if (status.ok()) co_return status;
  status = sql::TranslateUniqueViolation(ConvertCatalogChange(status), *GetCatalog());
  self.copy.reset();
  co_return self.FailStatement(status);
}

Task<Result<uint64_t>> Executor::FinishCopy() {
  Implementation& self = *implementation_;
  if (self.session.shard_transaction != nullptr) self.session.shard_transaction->SetBusy(true);
  Status status = self.session.cancellation.reason();
  if (status.ok()) status = co_await self.WriteAndCommitCopy();
  status = sql::TranslateUniqueViolation(ConvertCatalogChange(status), *GetCatalog());
  const uint64_t row_count = self.copy->run.changed_row_count();
  self.copy.reset();
  if (!status.ok()) co_return self.FailStatement(status);
  co_return row_count;
}

void Executor::AbortCopy() { implementation_->copy.reset(); }

void Executor::Begin() {
  SessionState& session = implementation_->session;
  KINTSUGI_CHECK(!session.is_in_transaction);
  session.is_in_transaction = true;
  session.transaction_start_time_us = session.context.loop().GetWallTimeUs();
}

Task<Status> Executor::Commit() {
  Implementation& self = *implementation_;
  const Implementation::StatementScope scope(self);
  self.session.is_in_transaction = false;
  if (!self.NeedsCommit()) co_return Status();
  co_return co_await self.CommitTransaction();
}

void Executor::Rollback() {
  implementation_->copy.reset();
  implementation_->EndTransaction();
}

size_t Executor::CreateSavepoint() {
  Implementation& self = *implementation_;
  Implementation::Savepoint& savepoint = self.savepoints.emplace_back();
  if (self.session.shard_transaction != nullptr) {
    savepoint.shards = self.session.shard_transaction->CreateSavepoint();
  }
  savepoint.schema = self.session.schema_transaction.CreateSavepoint();
  savepoint.table_count = self.GetRetainedTableCount();
  return self.savepoints.size() - 1;
}

void Executor::ReleaseSavepoint(size_t index) {
  KINTSUGI_CHECK(index < implementation_->savepoints.size());
  implementation_->savepoints.resize(index);
}

Task<Status> Executor::RollbackToSavepoint(size_t index) {
  Implementation& self = *implementation_;
  KINTSUGI_CHECK(index < self.savepoints.size());
  const Implementation::StatementScope scope(self);
  self.savepoints.resize(index + 1);
  const Implementation::Savepoint& savepoint = self.savepoints.back();
  if (savepoint.shards.empty()) {
    self.session.shard_transaction.reset();
  } else {
    CO_RETURN_IF_ERROR(co_await self.session.shard_transaction->RollBackTo(
        savepoint.shards, &self.session.cancellation));
  }
  self.session.schema_transaction.RollBackTo(savepoint.schema);
  self.ReleaseTables(savepoint.table_count);
  co_return Status();
}

bool Executor::is_in_transaction() const { return implementation_->session.is_in_transaction; }

bool Executor::has_shard_writes() const {
  return implementation_->session.shard_transaction != nullptr;
}

int64_t Executor::transaction_timestamp() const {
  return types::ConvertUnixToTimestamp(implementation_->session.transaction_start_time_us);
}

void Executor::Cancel(Status reason) { implementation_->Cancel(std::move(reason)); }

Cancellation& Executor::cancellation() { return implementation_->session.cancellation; }

Task<Result<int64_t>> Executor::DrawSequenceValue(catalog::ObjectId sequence_id) {
  CO_ASSIGN_OR_RETURN(const std::vector<int64_t> values,
                      co_await implementation_->session.DrawSequenceValues(sequence_id, 1));
  co_return values[0];
}

Result<int64_t> Executor::GetCurrentSequenceValue(catalog::ObjectId sequence_id) const {
  const auto& values = implementation_->session.current_sequence_values;
  if (const auto entry = values.find(sequence_id); entry != values.end()) return entry->second;
  const catalog::CatalogPtr catalog = GetCatalog();
  const catalog::Sequence* sequence = catalog->FindSequence(sequence_id);
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session",
                   sequence == nullptr ? std::to_string(sequence_id) : sequence->name());
}

Result<int64_t> Executor::GetLastSequenceValue() const {
  const catalog::ObjectId sequence_id = implementation_->session.last_sequence_id;
  if (GetCatalog()->FindSequence(sequence_id) != nullptr) {
    return GetCurrentSequenceValue(sequence_id);
  }
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "lastval is not yet defined in this session");
}

Task<Status> Executor::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                        bool is_called) {
  SessionState& session = implementation_->session;
  CO_RETURN_IF_ERROR(
      co_await session.context.metadata().SetSequenceValue(sequence_id, value, is_called));
  if (is_called) session.current_sequence_values[sequence_id] = value;
  co_return Status();
}

void Executor::DiscardSequenceValues() {
  implementation_->session.current_sequence_values.clear();
  implementation_->session.last_sequence_id = 0;
}

}  // namespace kintsugi::coordinator
