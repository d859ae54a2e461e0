#include "coordinator/execution/executor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "coordinator/execution/deferred_constraints.h"
#include "coordinator/execution/index_changes.h"
#include "coordinator/execution/key_check_visibility.h"
#include "coordinator/execution/online_index_build.h"
#include "coordinator/execution/plan_run.h"
#include "coordinator/execution/read_set.h"
#include "coordinator/execution/repeated_notices.h"
#include "coordinator/execution/row_spool.h"
#include "coordinator/execution/sequence_cache.h"
#include "coordinator/execution/session_state.h"
#include "coordinator/execution/transaction_control.h"
#include "sql/ddl/unique_violation.h"
#include "sql/index_zones.h"

namespace kintsugi::coordinator {
namespace {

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
    session_.SetWaitingForClient(true);
    const Status status = co_await sink_.WaitUntilWritable(cancellation);
    session_.SetWaitingForClient(false);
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

Status ConvertErrorAfterCommit(const sql::Plan& plan, const Status& status) {
  if (status.ok() || std::ranges::none_of(plan.steps, &sql::Step::IsWrite)) return status;
  return MakeErrorAfterCommit(status);
}

}  // namespace

class Executor::Implementation {
 public:
  // The state before a statement that has triggers or global indexes, or is a COPY.
  struct StatementStart {
    size_t table_count = 0;
    uint64_t effect_count = 0;
  };

  struct Copy {
    Copy(Implementation& owner, const sql::Plan& copy_plan)
        : plan(copy_plan), statement(owner.control), run(owner.session, copy_plan, {}) {}

    const sql::Plan& plan;
    TransactionControl::StatementScope statement;
    PlanRun run;
    StatementStart start;
    uint64_t nested_plan_count = 0;  // Those of its triggers that use tables.
  };

  Implementation(LoopContext& context, StatementHost& host)
      : session(context, host), control(session) {}

  // A retry skips admission, so it needs the locks of the first attempt. Call this before the
  // commit, because that of a schema transaction releases them even if it fails.
  bool IsRetryable() const {
    return session.shard_transaction != nullptr && !session.schema_transaction.is_active();
  }

  StatementStart MarkStatement() {
    return {control.MarkStatement(), session.host.GetUnrepeatableEffectCount()};
  }

  // Whether a statement that has failed with `status` may be undone, to wait for a migration.
  bool CanRepeat(const Status& status, const StatementStart& start) const {
    return status.HasCode(kCatalogChanged) && !session.UsesTransactionSnapshot() &&
           !session.schema_transaction.is_active() &&
           start.effect_count == session.host.GetUnrepeatableEffectCount() && notices.is_complete();
  }

  // Call it after `run` has succeeded.
  void CountChanges(const sql::Plan& plan, const PlanRun& run) const {
    session.context.shard_client().traffic().CountChanges(plan, run.changed_row_count());
  }

  void QueueChecks(const sql::Plan& plan, const PlanRun& run, const catalog::Catalog& catalog) {
    const rpc::TransactionState* modes = session.constraint_modes.get();
    if (run.changed_row_count() > 0) session.queued_checks.RecordWrite(plan, catalog, modes);
    session.queued_checks.RecordEvents(session.TakeKeyEvents(), catalog, modes);
  }

  Status TranslateError(const Status& status, const catalog::Catalog& catalog) const {
    return ConvertMissingKeyError(session, sql::TranslateUniqueViolation(status, catalog));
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
      const bool is_retryable = IsRetryable();
      if (status.ok() && control.NeedsCommit()) status = co_await control.CommitTransaction();
      if (status.ok()) {
        CountChanges(plan, run);
        if (rows) {
          control.EndTransaction();
          // A cancellation now would say that the committed statement was not applied.
          status = co_await rows->SendTo(sink, nullptr);
          CO_RETURN_IF_ERROR(ConvertErrorAfterCommit(plan, status));
        }
        co_return plan.counted_step || !rows ? run.changed_row_count() : rows->row_count();
      }
      if (run.has_called_routine()) co_return ConvertCatalogChange(status);
      if (!is_retryable || !control.ShouldRetry(status, retry_count)) co_return status;
      co_await control.PrepareRetry(retry_count);
    }
  }

  Task<Status> FireBeforeTriggers(const sql::Plan& plan) {
    const catalog::CatalogPtr catalog = session.statement.published_catalog();
    session.enclosing_calls.push_back({.plan = &plan});
    const absl::Cleanup end_call = [&] {
      session.enclosing_calls.pop_back();
      session.statement.set_published_catalog(catalog);
    };
    co_return co_await session.host.FireStatementTriggers(plan, /*is_before=*/true);
  }

  bool CommitsAfterEntryWrites(const sql::Plan& plan) const {
    return &plan == committing_plan && table_plan_count == 1 &&
           plan.user_code.trigger_events.empty() && plan.user_code.captured_table_ids.empty();
  }

  // `status` is the outcome of `run`. Fails with kCatalogChanged only before any trigger.
  Task<Status> FireAfterTriggers(const sql::Plan& plan, PlanRun& run, Status status) {
    CO_ASSIGN_OR_RETURN(std::string rows, run.TakeCapturedRows(status));
    MemoryAccount memory;
    if (!memory.SetUsage(std::ssize(rows))) co_return memory.failure();
    if (!plan.index_maintenance.empty()) {
      status = co_await MaintainGlobalIndexes(session, plan, CommitsAfterEntryWrites(plan), &rows);
      CO_RETURN_IF_ERROR(TranslateError(status, *session.GetCatalog()));
    }
    CO_RETURN_IF_ERROR(co_await session.host.FireRowTriggers(plan, rows));
    co_return co_await session.host.FireStatementTriggers(plan, /*is_before=*/false);
  }

  Task<Status> WriteAndCommitCopy() {
    for (int retry_count = 0;; ++retry_count) {
      Status status = co_await copy->run.WriteCopyRows();
      if (session.is_in_transaction) co_return status;
      const bool is_retryable = IsRetryable();
      if (status.ok() && control.NeedsCommit()) status = co_await control.CommitTransaction();
      if (!is_retryable || !control.ShouldRetry(status, retry_count)) co_return status;
      co_await control.PrepareRetry(retry_count);
    }
  }

  // Writes the spooled rows, their global indexes' entries, and what their AFTER triggers do.
  Task<Status> RunCopy() {
    Status status = co_await WaitForAnnouncedWrites(session, copy->plan.tables, copy->plan.steps);
    session.TakeKeyEvents();  // As in Execute.
    if (status.ok()) status = co_await WriteAndCommitCopy();
    failed_copy_row_index = co_await copy->run.FindFailedCopyRow(status);
    status = TranslateError(status, *session.GetCatalog());
    if (status.ok()) QueueChecks(copy->plan, copy->run, *session.GetCatalog());
    if (!copy->plan.user_code.is_run) co_return status;
    co_return co_await FireAfterTriggers(copy->plan, copy->run, status);
  }

  // Undoes the COPY's writes, and takes its tables again once a migration has released them.
  Task<Status> ReadmitCopy() {
    const catalog::CatalogPtr old_catalog = session.statement.published_catalog();
    CO_RETURN_IF_ERROR(co_await control.UndoStatement(copy->start.table_count));
    const auto is_unchanged = [&](const sql::TableAccess& access) {
      return PlanRun::HaveSameDefinition(old_catalog->FindTable(access.table_id),
                                         session.GetCatalog()->FindTable(access.table_id));
    };
    Status status = MakeError(kCatalogChanged, "a table changed during the statement");
    while (status.HasCode(kCatalogChanged) &&
           std::ranges::all_of(copy->plan.tables, is_unchanged)) {
      CO_RETURN_IF_ERROR(session.statement.cancellation().reason());
      status = co_await control.Admit(copy->plan, control.GetCatalogVersion());
    }
    control.RetainTables();
    co_return status;
  }

  Result<DdlContext> MakeDdlContext(catalog::RoleId role_id, catalog::RoleId session_role_id) {
    DdlContext ddl{.role_id = role_id,
                   .session_role_id = session_role_id,
                   .is_in_transaction_block = session.is_in_transaction,
                   .system_catalog = &session.host.GetSystemCatalog()};
    session.FillContext(ddl.statement);
    ddl.evaluation.transaction_timestamp = ddl.statement.transaction_timestamp_us();
    ddl.evaluation.statement_timestamp = ddl.statement.statement_timestamp_us();
    ddl.evaluation.random_state = ddl.statement.random_seed();
    ddl.evaluation.extra_float_digits = session.settings.extra_float_digits;
    ddl.evaluation.interval_style = session.settings.interval_style;
    if (session.settings.search_path != nullptr) ddl.search_path = *session.settings.search_path;
    ddl.evaluation.host_functions = session.host.GetHostFunctions();
    ASSIGN_OR_RETURN(ddl.evaluation.time_zone, types::FindTimeZone(session.settings.time_zone));
    return ddl;
  }

  SessionState session;
  TransactionControl control;
  std::unique_ptr<Copy> copy;
  std::optional<uint64_t> failed_copy_row_index;
  const sql::Plan* committing_plan = nullptr;  // That of ExecuteAndCommit().
  int table_plan_count = 0;                    // Running plans that use tables.
  RepeatedNotices notices;
};

Executor::Executor(LoopContext& context, StatementHost& host)
    : implementation_(std::make_unique<Implementation>(context, host)) {}

Executor::~Executor() = default;

void Executor::UseWorkingSet(WorkingSet& set) {
  set.AddObject(*implementation_);
  implementation_->control.AddToWorkingSet(set);
  implementation_->session.statement.call().UseWorkingSet(set);
}

ExecutionSettings& Executor::settings() { return implementation_->session.settings; }

catalog::CatalogPtr Executor::GetCatalog() const { return implementation_->session.GetCatalog(); }

Status Executor::RebaseCatalog() {
  return implementation_->session.schema_transaction.RebaseCatalog();
}

const catalog::Catalog* Executor::GetSnapshotCatalog() const {
  const auto& snapshot = implementation_->session.transaction_snapshot;
  return snapshot == nullptr ? nullptr : snapshot->metadata().catalog.get();
}

bool Executor::RetainsMetadata() const {
  const SessionState& session = implementation_->session;
  return session.transaction_snapshot != nullptr || session.schema_transaction.is_active();
}

void Executor::ReleaseStatementCatalog() {
  SessionState& session = implementation_->session;
  if (session.statement.is_running()) return;
  session.statement.set_published_catalog(session.context.snapshot()->catalog);
}

void Executor::ExpireSnapshot(const Status& reason) {
  SessionState& session = implementation_->session;
  if (session.statement.is_running() || session.transaction_snapshot == nullptr) return;
  session.transaction_snapshot.reset();
  session.read_set.reset();
  session.snapshot_expiry = reason;
}

uint64_t Executor::GetCatalogVersion() const {
  return implementation_->control.GetCatalogVersion();
}

Task<Result<uint64_t>> Executor::ExecuteAndCommit(const sql::Plan& plan, uint64_t catalog_version,
                                                  std::span<const types::Value> parameters,
                                                  RowSink& sink) {
  Implementation& self = *implementation_;
  const uint64_t effect_count = self.session.host.GetIrreversibleEffectCount();
  for (int retry_count = 0;; ++retry_count) {
    RowSpool rows(self.session.context);
    self.session.is_in_transaction = true;
    self.committing_plan = &plan;
    const absl::Cleanup end_transaction = [&self] {
      self.committing_plan = nullptr;
      self.control.EndTransaction();
    };
    const Result<uint64_t> count = co_await Execute(plan, catalog_version, parameters, rows);
    const bool is_retryable = !self.session.schema_transaction.is_active() &&
                              effect_count == self.session.host.GetIrreversibleEffectCount();
    Status status = count.status();
    if (status.ok()) status = co_await Commit();
    if (status.ok()) {
      self.control.EndTransaction();
      status = co_await rows.SendTo(sink, nullptr);
      if (!status.ok()) CO_RETURN_IF_ERROR(MakeErrorAfterCommit(status));
      co_return count;
    }
    if (!is_retryable || !self.control.ShouldRetry(status, retry_count)) co_return status;
    co_await self.control.PrepareRetry(retry_count);
  }
}

bool Executor::AddNotice(const Error& notice) { return implementation_->notices.AddNotice(notice); }

bool Executor::HasEnclosingTables() const {
  return implementation_->table_plan_count > 0 || implementation_->copy != nullptr;
}

Task<Result<uint64_t>> Executor::Execute(const sql::Plan& plan, uint64_t catalog_version,
                                         std::span<const types::Value> parameters, RowSink& sink) {
  Implementation& self = *implementation_;
  const TransactionControl::StatementScope statement(self.control);
  if (plan.user_code.is_run && !self.session.is_in_transaction) {
    co_return co_await ExecuteAndCommit(plan, catalog_version, parameters, sink);
  }
  self.session.is_validated_statement =
      self.session.settings.is_serializable && !self.session.is_in_transaction &&
      std::ranges::any_of(plan.steps, &sql::Step::IsWrite) && !IsTriviallySerializable(plan);
  if (!self.control.TryAdmit(plan, catalog_version)) {
    const Status status = co_await self.control.Admit(plan, catalog_version);
    if (!status.ok()) co_return self.control.FailStatement(status);
  }
  if (HasAnnouncedWrites(self.session)) {
    Status status = co_await WaitForAnnouncedWrites(self.session, plan.tables, plan.steps);
    if (status.ok()) status = self.control.CheckTableLocks();
    if (!status.ok()) co_return self.control.FailStatement(status);
  }
  if (self.session.enclosing_calls.empty()) {
    self.session.host.ClearCatalogRead();
  } else if (!plan.tables.empty()) {
    CO_RETURN_IF_ERROR(CheckCallOrder(self.session.enclosing_calls, plan, *GetCatalog()));
    if (!self.session.UsesTransactionSnapshot()) {
      CO_RETURN_IF_ERROR(RecordStableRead(self.session.enclosing_calls));
    }
  }
  if (!plan.index_zones.empty()) {
    const Status status = sql::CheckIndexZones(plan);
    if (!status.ok()) co_return self.control.FailStatement(status);
  }
  if (!self.session.is_in_transaction && HasSideEffects(plan)) {
    const Result<uint64_t> count = co_await self.RunAndCommit(plan, parameters, sink);
    co_return count.ok() ? count : self.TranslateError(count.status(), *GetCatalog());
  }

  const int table_plan_count = plan.tables.empty() ? 0 : 1;
  if (self.copy != nullptr) self.copy->nested_plan_count += table_plan_count;
  std::optional<Implementation::StatementStart> start;
  if (plan.user_code.is_run && !plan.tables.empty() && !HasEnclosingTables()) {
    start = self.MarkStatement();
    self.notices.BeginAttempt(self.session.settings.statement_start_us);
  }
  self.table_plan_count += table_plan_count;
  bool is_undone = false;
  const absl::Cleanup end_plan = [&] {
    self.table_plan_count -= table_plan_count;
    if (start) self.notices.EndAttempt(is_undone);
  };
  if (plan.user_code.is_run) {
    const Status status = co_await self.FireBeforeTriggers(plan);
    if (!status.ok()) co_return self.control.FailStatement(status);
  }
  ClientSink client_sink(self.session, sink);
  RowSink* const rows_sink = plan.returns_rows ? &client_sink : nullptr;
  PlanRun run(self.session, plan, parameters);
  if (plan.steps.size() == 1 && self.CommitsAfterEntryWrites(plan)) run.set_precedes_entry_writes();
  if (self.session.UsesTransactionSnapshot()) self.control.RetainTables();
  // This discards earlier key events: the writes of a schema change queue none in PostgreSQL.
  if (self.session.shard_transaction != nullptr) self.session.shard_transaction->BeginStatement();
  Status status = co_await run.RunAllSteps(rows_sink);
  if (run.has_written()) self.control.RetainTables();
  if (status.ok() && plan.command == sql::Command::kMerge)
    status = co_await CheckPostponedKeys(self.session, plan);
  if (status.ok() && (run.has_written() || run.changed_row_count() > 0)) {
    self.QueueChecks(plan, run, *GetCatalog());
  }
  if (status.ok() && run.has_written() && self.session.schema_transaction.is_active()) {
    status = co_await self.session.schema_transaction.CheckRemovals();
  }
  if (plan.user_code.is_run) status = co_await self.FireAfterTriggers(plan, run, status);
  if (status.ok()) self.CountChanges(plan, run);
  if (status.ok()) co_return plan.counted_step ? run.changed_row_count() : client_sink.row_count();
  if (start && client_sink.row_count() == 0 && self.CanRepeat(status, *start)) {
    const Status undo_status = co_await self.control.UndoStatement(start->table_count);
    is_undone = undo_status.ok();
    if (!is_undone) status = undo_status;
  } else if (plan.user_code.is_run || run.has_written() || run.has_called_routine() ||
             client_sink.row_count() > 0) {
    status = ConvertCatalogChange(status);
  }
  co_return self.control.FailStatement(self.TranslateError(status, *GetCatalog()));
}

Task<Status> Executor::LockTables(const sql::Plan& plan, uint64_t catalog_version,
                                  TableLockMode mode, bool waits) {
  Implementation& self = *implementation_;
  const TransactionControl::StatementScope scope(self.control);
  Status status = co_await self.control.LockExplicitly(plan, catalog_version, mode, waits);
  // A dump learns here that a table has changed since its snapshot.
  if (status.ok() && self.session.transaction_snapshot != nullptr) {
    PlanRun run(self.session, plan, {});
    status = co_await run.UseTransactionSnapshot();
  }
  co_return status.ok() ? status : self.control.FailStatement(status);
}

Task<Result<DdlResult>> Executor::ExecuteDdl(sql::ParsedStatement statement,
                                             catalog::RoleId role_id,
                                             catalog::RoleId session_role_id) {
  Implementation& self = *implementation_;
  const TransactionControl::StatementScope scope(self.control);
  CO_RETURN_IF_ERROR(
      co_await self.session.context.WaitUntilServing(&self.session.statement.cancellation()));
  // A transaction's new constraints are validated before it takes any lock.
  if (const Status status = co_await WaitForAllAnnouncedWrites(self.session); !status.ok()) {
    co_return self.control.FailStatement(status);
  }
  CO_ASSIGN_OR_RETURN(DdlContext context, self.MakeDdlContext(role_id, session_role_id));
  Result<DdlResult> result =
      co_await self.session.schema_transaction.ExecuteDdl(statement, std::move(context));
  if (!result.ok()) co_return self.control.FailStatement(result.status());
  for (const catalog::ObjectId id : result->uncached_sequence_ids) {
    self.session.sequences.DiscardCachedValues(id);
  }
  if (!result->rewritten_table_name.empty()) {
    self.session.queued_checks.RecordRewrite(result->rewritten_table_name);
  }
  if (!self.session.is_in_transaction) {
    CO_RETURN_IF_ERROR(co_await CommitSchemaStatement(self.session, self.control, *statement.node));
  }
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
  Status status = co_await self.control.Admit(plan, catalog_version);
  if (!status.ok()) co_return self.control.FailStatement(status);
  copy->start = self.MarkStatement();
  self.control.RetainTables();
  self.copy = std::move(copy);
  if (self.session.UsesTransactionSnapshot())
    status = co_await self.copy->run.UseTransactionSnapshot();
  if (status.ok() && plan.user_code.is_run) status = co_await self.FireBeforeTriggers(plan);
  self.session.SetWaitingForClient(true);
  if (status.ok()) co_return status;
  self.copy.reset();
  co_return self.control.FailStatement(status);
}

void Executor::RecordCopyActivity() { implementation_->session.SetWaitingForClient(true); }

Task<Status> Executor::AppendCopyRows(RowBatchView batch) {
  Implementation& self = *implementation_;
  RecordCopyActivity();
  Status status = self.session.statement.cancellation().reason();
  if (status.ok()) status = co_await self.copy->run.SpoolCopyRows(batch);
  if (status.ok()) co_return status;
  status = self.TranslateError(ConvertCatalogChange(status), *GetCatalog());
  self.copy.reset();
  co_return self.control.FailStatement(status);
}

Task<Result<uint64_t>> Executor::FinishCopy() {
  Implementation& self = *implementation_;
  self.session.SetWaitingForClient(false);
  Status status = self.session.statement.cancellation().reason();
  if (status.ok()) status = sql::CheckIndexZones(self.copy->plan);
  // The rows of BEFORE triggers would be undone with the COPY's.
  const bool has_nested_plans = self.copy->nested_plan_count != 0;
  self.copy->start.effect_count = self.session.host.GetUnrepeatableEffectCount();
  self.failed_copy_row_index.reset();
  while (status.ok()) {
    self.notices.BeginAttempt(self.session.settings.statement_start_us);
    status = co_await self.RunCopy();
    const bool is_undone = !has_nested_plans && self.CanRepeat(status, self.copy->start);
    self.notices.EndAttempt(is_undone);
    if (!is_undone) break;
    status = co_await self.ReadmitCopy();
  }
  status = ConvertCatalogChange(status);
  const uint64_t row_count = self.copy->run.changed_row_count();
  if (status.ok()) self.CountChanges(self.copy->plan, self.copy->run);
  self.copy.reset();
  if (!status.ok()) co_return self.control.FailStatement(status);
  co_return row_count;
}

std::optional<uint64_t> Executor::GetFailedCopyRowIndex() const {
  return implementation_->failed_copy_row_index;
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
  const TransactionControl::StatementScope scope(self.control);
  self.session.is_in_transaction = false;
  if (!self.control.NeedsCommit()) co_return Status();
  const Status status = co_await self.control.CommitTransaction();
  co_return ConvertMissingKeyError(self.session, status);
}

Task<Status> Executor::SetConstraints(std::vector<catalog::ObjectId> constraint_ids,
                                      bool is_deferred) {
  TransactionControl& control = implementation_->control;
  const TransactionControl::StatementScope scope(control);
  if (const auto& read_set = implementation_->session.read_set; read_set && !is_deferred)
    read_set->RepeatDeferrableChecks();
  const Status status = co_await control.SetConstraints(constraint_ids, is_deferred);
  // That may have run cascades, which queue checks.
  if (!is_deferred) implementation_->session.queued_checks.Remove(constraint_ids, *GetCatalog());
  co_return status.ok()
      ? status
      : control.FailStatement(ConvertMissingKeyError(implementation_->session, status));
}

void Executor::Rollback() {
  implementation_->copy.reset();
  implementation_->control.EndTransaction();
}

Task<> Executor::WaitForRollback() { return implementation_->control.WaitForAbort(); }

size_t Executor::CreateSavepoint() { return implementation_->control.CreateSavepoint(); }

void Executor::ReleaseSavepoint(size_t index) { implementation_->control.ReleaseSavepoint(index); }

Task<Status> Executor::RollbackToSavepoint(size_t index) {
  return implementation_->control.RollbackToSavepoint(index);
}

void Executor::DescribeWaits(rpc::WaitGraph& graph) const {
  implementation_->control.DescribeWaits(graph);
}

void Executor::EndDeadlock(int64_t start_time_us) {
  if (implementation_->session.statement.start_time_us() != start_time_us) return;
  Cancel(MakeError(sqlstate::kDeadlockDetected, "deadlock detected"));
}

bool Executor::HasWrites() const { return implementation_->control.NeedsCommit(); }

bool Executor::is_in_transaction() const { return implementation_->session.is_in_transaction; }

int64_t Executor::transaction_timestamp() const {
  return types::ConvertUnixToTimestamp(implementation_->session.transaction_start_time_us);
}

void Executor::Cancel(Status reason) {
  implementation_->session.statement.Cancel(std::move(reason));
}

Cancellation& Executor::cancellation() { return implementation_->session.statement.cancellation(); }

Result<int64_t> Executor::GetCurrentSequenceValue(catalog::ObjectId sequence_id) const {
  const auto& values = implementation_->session.sequences.values().current_values;
  if (const auto entry = values.find(sequence_id); entry != values.end()) return entry->second;
  const catalog::CatalogPtr catalog = GetCatalog();
  const catalog::Sequence* sequence = catalog->FindSequence(sequence_id);
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "currval of sequence \"{}\" is not yet defined in this session",
                   sequence == nullptr ? std::to_string(sequence_id) : sequence->name());
}

Result<int64_t> Executor::GetLastSequenceValue() const {
  const catalog::ObjectId sequence_id =
      implementation_->session.sequences.values().last_sequence_id;
  if (GetCatalog()->FindSequence(sequence_id) != nullptr) {
    return GetCurrentSequenceValue(sequence_id);
  }
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "lastval is not yet defined in this session");
}

Task<Status> Executor::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                        bool is_called) {
  SessionState& session = implementation_->session;
  Task<Status> assignment =
      session.schema_transaction.HasSequenceCounter(sequence_id)
          ? session.schema_transaction.SetSequenceValue(sequence_id, value, is_called)
          : session.statement.RunMetadataCommit(
                session.context.metadata().SetSequenceValue(sequence_id, value, is_called));
  CO_RETURN_IF_ERROR(co_await assignment);
  session.sequences.DiscardCachedValues(sequence_id);
  if (is_called) session.sequences.values().current_values[sequence_id] = value;
  co_return Status();
}

bool Executor::HasPrivateSequence() const {
  const catalog::CatalogPtr catalog = GetCatalog();
  const auto& sequences = catalog->data().sequences();
  return std::any_of(sequences.begin(), sequences.end(), [this](const catalog::Sequence& sequence) {
    return implementation_->session.schema_transaction.IsPrivateSequence(sequence.id());
  });
}

void Executor::DiscardSequenceValues() { implementation_->session.sequences.DiscardAll(); }

void Executor::RecordUnfinishedDraws(std::span<const catalog::ObjectId> sequence_ids) {
  for (const catalog::ObjectId id : sequence_ids) {
    implementation_->session.schema_transaction.RecordUnfinishedDraws(id);
  }
}

const SequenceValues& Executor::sequence_values() const {
  return implementation_->session.sequences.values();
}

void Executor::ImportSequenceValues(SequenceValues values) {
  SessionState& session = implementation_->session;
  session.sequences.values() = std::move(values);
  for (const auto& entry : session.sequences.values().current_values) {
    session.context.sequence_cache().DiscardReservedValues(entry.first);
  }
}

}  // namespace kintsugi::coordinator
