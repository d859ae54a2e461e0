#include "coordinator/schema/schema_transaction.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "catalog/sequence_values.h"
#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/schema/plan_admitter.h"
#include "coordinator/schema/reference_commit.h"
#include "coordinator/schema/schema_editor.h"
#include "sql/ddl/global_indexes.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::coordinator {
namespace {

// A transaction loses its schema locks if it is idle this long while another waits for them.
constexpr int64_t kIdleLockTimeoutUs = 5 * kMicrosecondsPerSecond;

Status MakeLostLockError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "the transaction lost its schema locks because it was idle for {} s "
                   "while another waited for them",
                   kIdleLockTimeoutUs / kMicrosecondsPerSecond);
}

Status GetStatus(const Status& status) { return status; }

template <typename Value>
Status GetStatus(const Result<Value>& result) {
  return result.status();
}

// Bypasses SequenceCache, from whose block other sessions could draw without moving the published
// counter.
Task<Status> ReservePublishedValues(metadata::Client* metadata, metadata::SequenceCounter* known,
                                    uint64_t max_count, metadata::SequenceBlock* values) {
  const Result<metadata::SequenceBlock> block =
      co_await metadata->ReserveSequenceValues(known->id, max_count);
  CO_RETURN_IF_ERROR(ConvertStageError(block.status()));
  *values = *block;
  const catalog::Sequence* sequence = metadata->snapshot()->catalog->FindSequence(known->id);
  if (sequence == nullptr) co_return Status();
  const Result<int64_t> next =
      catalog::GetNextValue(*sequence, known->last_value, known->is_called);
  if (next.ok() && *next == block->first_value) {
    known->last_value = block->GetLastValue();
    known->is_called = true;
  }
  co_return Status();
}

// Requires counter.SetValue.
Task<Status> PublishAssignment(metadata::Client* metadata, catalog::Sequence sequence,
                               PrivateSequence counter) {
  metadata::SchemaChange change;
  *change.add_sequence_guards() = counter.MakeGuard(sequence);
  metadata::SequenceReset& reset = *change.add_sequence_resets();
  reset.set_sequence_id(sequence.id());
  reset.set_value(counter.last_value);
  reset.set_is_called(counter.is_called);
  CO_RETURN_IF_ERROR(co_await metadata->CommitSchemaChange(std::move(change)));
  counter.known_counter->last_value = counter.last_value;
  counter.known_counter->is_called = counter.is_called;
  co_return Status();
}

}  // namespace

// The components of one transaction, and the choice of its commit's driver.
class SchemaTransaction::Implementation {
 public:
  explicit Implementation(SchemaTransaction& owner)
      : context{owner.service_, *owner.shards_, owner.shard_use_},
        metadata(context, owner.state_),
        lock_timeout_ms_(owner.lock_timeout_ms_),
        idle_timer_(owner.service_.loop()) {}

  // RunCall for a call that precedes the commit. Once another coordinator has rolled the job back,
  // the shards lack its staged tables and columns, and a request that uses them gets XX000.
  template <typename Value>
  Task<Value> Run(Task<Value> task) {
    Task<Value> call = RunCall(std::move(task));
    Value result = co_await call;
    if (GetStatus(result).HasCode(sqlstate::kInternalError)) {
      const Status stage_status = context.stage.CheckIntact();
      if (!stage_status.ok()) co_return stage_status;
    }
    co_return result;
  }
  // Runs one call of the session, during which the transaction is not idle.
  template <typename Value>
  Task<Value> RunCall(Task<Value> task) {
    context.interruption.Clear();
    context.locks.set_timeout_us(lock_timeout_ms_ * kMicrosecondsPerMillisecond);
    idle_timer_.Cancel();
    const absl::Cleanup end_call = [this] { StartIdleTimer(kIdleLockTimeoutUs); };
    co_return co_await task;
  }
  Task<Status> RunInterruptibly(Task<Status> task) {
    return Run(context.interruption.Run(std::move(task)));
  }

  bool CommitsShards() const;
  Task<Status> Commit();
  Task<Result<PrivateSequence*>> UseSequence(catalog::ObjectId sequence_id);

  // Each uses only those above it.
  TransactionContext context;
  PrivateMetadata metadata;
  ReferenceWriter references{context, metadata};
  TableStager stager{context, metadata, references};
  KeyRemover remover{context, metadata, references, stager};
  TableCopier copier{context, metadata, references, stager, remover};
  PlanAdmitter admitter{context, metadata, stager, remover, copier};
  SchemaEditor editor{context, metadata, stager, remover, copier};

 private:
  bool HoldsRowLocks() const;
  // Whether it has only locked shard rows, and written reference rows without removing keys.
  bool CanPublishUnderRowLocks() const;
  Task<Status> PublishUnderRowLocks();
  void StartIdleTimer(int64_t delay_us);

  const int64_t& lock_timeout_ms_;
  Timer idle_timer_;
};

// Those of FOR UPDATE must protect the transaction's effects too, until these are published.
bool SchemaTransaction::Implementation::HoldsRowLocks() const {
  return context.stage.HasParticipants() &&
         (context.shard_use.has_writes || KINTSUGI_SAFETY_RULE("row_locks_outlast_publication"));
}

bool SchemaTransaction::Implementation::CanPublishUnderRowLocks() const {
  return HoldsRowLocks() && !context.shard_use.has_writes && !context.stage.has_begun() &&
         metadata.GetState().edited_catalog == nullptr &&
         !metadata.HasRemoval(0, [](const KeyRemoval&) { return true; });
}

Task<Status> SchemaTransaction::Implementation::PublishUnderRowLocks() {
  Task<Status> extension =
      context.interruption.Run(context.locks.ExtendRowLocks(metadata.GetState().written_table_ids));
  CO_RETURN_IF_ERROR(co_await extension);
  CO_RETURN_IF_ERROR(co_await CommitReferenceWrites(context.service, context.locks,
                                                    context.interruption, metadata.GetEffects()));
  context.locks.Release();
  // This only releases the row locks, which a failure does too.
  (void)co_await context.shards.CommitDurably();
  co_return Status();
}

bool SchemaTransaction::Implementation::CommitsShards() const {
  return context.stage.has_begun() || HoldsRowLocks() ||
         (metadata.GetState().edited_catalog != nullptr &&
          metadata.HasRemoval(0, std::bind_front(&PrivateMetadata::MayBeReferenced, &metadata)));
}

Task<Status> SchemaTransaction::Implementation::Commit() {
  CO_RETURN_IF_ERROR(co_await context.stage.FinishMigration());
  CO_RETURN_IF_ERROR(context.lock_loss);
  Task<Status> checks = references.RunWorkspaceChecks([](catalog::ObjectId) { return true; });
  CO_RETURN_IF_ERROR(co_await checks);
  if (CanPublishUnderRowLocks()) co_return co_await PublishUnderRowLocks();
  if (CommitsShards()) {
    CO_RETURN_IF_ERROR(co_await remover.ApplyRemovals());
    Task<Status> deferred_removals = remover.RunRemovals(0, &KeyRemoval::is_deferred);
    CO_RETURN_IF_ERROR(co_await deferred_removals);
    Task<Status> locking = context.stage.AcquireSchemaLocks({});
    CO_RETURN_IF_ERROR(co_await locking);
  }
  if (metadata.GetState().edited_catalog == nullptr) {
    co_return co_await CommitReferenceWrites(context.service, context.locks, context.interruption,
                                             metadata.GetEffects());
  }
  // The commit fills the entry tables within the shards' transaction, and so cannot start again
  // after a rebase has shifted their ids.
  if (context.stage.HasParticipants() &&
      std::ranges::any_of(metadata.GetCatalog()->definitions().tables, sql::ddl::HasPendingIndex)) {
    CO_RETURN_IF_ERROR(co_await stager.PinIds());
  }
  co_return co_await CommitSchemaEdits(context.service, context.locks, context.interruption,
                                       metadata.MakeCommitRequest());
}

Task<Result<PrivateSequence*>> SchemaTransaction::Implementation::UseSequence(
    catalog::ObjectId sequence_id) {
  const auto found = metadata.GetState().sequences.find(sequence_id);
  // A replay of the edits has restarted a sequence that another session created.
  if (found == metadata.GetState().sequences.end()) co_return MakeConcurrentSchemaChangeError();
  PrivateSequence* counter = found->second.get();
  if (counter->used_id != 0) co_return counter;
  counter->used_id = sequence_id;
  // The session's currval outlasts a rollback, so no other sequence may get this id.
  const Status status = co_await Run(stager.PinIds());
  if (status.ok()) co_return counter;
  counter->used_id = 0;
  co_return status;
}

void SchemaTransaction::Implementation::StartIdleTimer(int64_t delay_us) {
  if (context.locks.table_ids().empty() && context.load_lock.table_ids().empty()) return;
  idle_timer_.Start(delay_us, [this] {
    if (const std::optional<int64_t> idle_us = context.shards.GetStatementIdleUs();
        idle_us.has_value() && *idle_us < kIdleLockTimeoutUs) {
      return StartIdleTimer(kIdleLockTimeoutUs - *idle_us);
    }
    if (context.load_lock.HasWaiter()) context.load_lock.Release();
    if (!context.locks.HasWaiter()) return StartIdleTimer(kMicrosecondsPerSecond);
    context.locks.Release();
    context.lock_loss = MakeLostLockError();
  });
}

SchemaTransaction::SchemaTransaction(SchemaService& service) : service_(service) {}

SchemaTransaction::~SchemaTransaction() = default;

SchemaTransaction::Implementation& SchemaTransaction::GetImplementation() {
  if (implementation_ == nullptr) implementation_ = std::make_unique<Implementation>(*this);
  return *implementation_;
}

catalog::CatalogPtr SchemaTransaction::GetPrivateCatalog() const {
  return is_active() ? state_->GetPrivateCatalog() : nullptr;
}

ReferenceSnapshotPtr SchemaTransaction::AddPrivateReferences(ReferenceSnapshotPtr base) const {
  if (!is_active()) return base;
  return implementation_->metadata.AddPrivateReferences(std::move(base));
}

bool SchemaTransaction::IsCatalogCurrent() const {
  return !is_active() || state_->IsBasedOn(*service_.metadata().snapshot()->catalog);
}

Status SchemaTransaction::RebaseCatalog() {
  return IsCatalogCurrent() ? Status() : implementation_->metadata.Rebase();
}

bool SchemaTransaction::IsChildTruncated(catalog::ObjectId constraint_id) const {
  return is_active() && implementation_->metadata.IsChildTruncated(constraint_id);
}

uint64_t SchemaTransaction::GetJobId() const { return implementation_->context.stage.job_id(); }

Task<Result<DdlResult>> SchemaTransaction::ExecuteDdl(sql::ParsedStatement statement,
                                                      DdlContext context) {
  Implementation& self = GetImplementation();
  return self.Run(self.editor.ApplyEdit({.statement = std::move(statement)}, std::move(context)));
}

Task<Result<DdlResult>> SchemaTransaction::DistributeTable(sql::DistributionRequest request,
                                                           DdlContext context) {
  Implementation& self = GetImplementation();
  return self.Run(self.editor.ApplyEdit({.distribution = std::move(request)}, std::move(context)));
}

void SchemaTransaction::AdjustDraft(std::function<void(sql::ddl::Draft*)> adjustment) {
  GetImplementation().metadata.AdjustDraft(std::move(adjustment));
}

Task<Result<uint64_t>> SchemaTransaction::LockAndFenceTable(TableId table_id) {
  Implementation& self = GetImplementation();
  const std::set<TableId> table_ids = {table_id};
  CO_RETURN_IF_ERROR(co_await self.RunInterruptibly(self.context.locks.Acquire(table_ids)));
  const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
  if (const catalog::Table* table = catalog->FindTable(table_id)) {
    Task<Status> fence =
        self.context.locks.FenceGroup(table->colocation_id(), table_ids, FenceScope::kPrepared);
    CO_RETURN_IF_ERROR(co_await self.RunInterruptibly(std::move(fence)));
  }
  co_return self.context.locks.GetSchemaLockId();
}

bool SchemaTransaction::NeedsAdmission(const sql::Plan& plan, const catalog::Catalog& catalog) {
  bool needs_admission = is_active();
  bool writes_shards = false;
  bool locks_rows = false;
  for (const sql::Step& step : plan.steps) {
    locks_rows |= step.locks_rows;
    if (!step.IsWrite()) continue;
    writes_shards |= step.RunsOnShards();
    needs_admission = needs_admission || !step.RunsOnShards() ||
                      catalog.FindTable(step.written_table_id)->is_unwritten() ||
                      AreWritesBlocked(catalog, step.written_table_id);
  }
  shard_use_.has_locks |= locks_rows && !writes_shards;
  shard_use_.has_writes |= writes_shards && !needs_admission;
  return needs_admission;
}

Task<Result<SchemaTransaction::Admission>> SchemaTransaction::AdmitPlan(
    const sql::Plan* plan, std::optional<uint64_t> catalog_version,
    bool uses_transaction_snapshot) {
  Implementation& self = GetImplementation();
  return self.Run(self.admitter.Admit(*plan, catalog_version, uses_transaction_snapshot));
}

bool SchemaTransaction::ReadsPrivateReferences(const sql::Step& step) const {
  return is_active() && implementation_->metadata.ReadsPrivateReferences(step);
}

void SchemaTransaction::AttachReferenceChange(rpc::Statement& statement) const {
  if (!is_active() || state_->effect_count == 0) return;
  statement.mutable_transaction_state()->set_reference_change(
      MergeEffects(implementation_->metadata.GetEffects()));
}

Task<Status> SchemaTransaction::CheckConstraints(
    std::function<bool(catalog::ObjectId)> is_checked) {
  Implementation& self = GetImplementation();
  return self.Run(self.remover.CheckConstraints(std::move(is_checked)));
}

Task<Result<ReferenceWriteResult>> SchemaTransaction::WriteReferenceTable(
    TableId table_id, rpc::Statement statement, ReferenceSnapshotPtr base) {
  Implementation& self = GetImplementation();
  return self.Run(
      self.references.WriteReferenceTable(table_id, std::move(statement), std::move(base)));
}

Task<Status> SchemaTransaction::CheckRemovals() {
  Implementation& self = GetImplementation();
  return self.Run(self.remover.CheckRemovals());
}

void SchemaTransaction::RollBackTo(Savepoint savepoint) {
  if (implementation_ == nullptr) return;
  implementation_->metadata.RollBackTo(std::move(savepoint));
  implementation_->admitter.ForgetWritableTables();
}

bool SchemaTransaction::CommitsShards() const {
  return is_active() && implementation_->CommitsShards();
}

Task<Status> SchemaTransaction::Commit() {
  Status status;
  if (is_active()) status = co_await implementation_->RunCall(implementation_->Commit());
  Reset();
  co_return status;
}

void SchemaTransaction::Reset() {
  state_ = nullptr;
  shard_use_ = {};
  implementation_ = nullptr;
}

void SchemaTransaction::Interrupt(Status reason) {
  if (implementation_ != nullptr) implementation_->context.interruption.Raise(std::move(reason));
}

bool SchemaTransaction::HasSequenceCounter(catalog::ObjectId sequence_id) const {
  return IsPrivateSequence(sequence_id) || FindSequenceCounter(sequence_id) != nullptr;
}

void SchemaTransaction::RecordUnfinishedDraws(catalog::ObjectId sequence_id) {
  state_->sequences.at(sequence_id)->has_unfinished_draws = true;
}

bool SchemaTransaction::IsPrivateSequence(catalog::ObjectId sequence_id) const {
  return is_active() && state_->IsPrivateSequence(sequence_id);
}

std::shared_ptr<const PrivateSequence> SchemaTransaction::FindSequenceCounter(
    catalog::ObjectId sequence_id) const {
  if (!is_active()) return nullptr;
  const auto found = state_->sequences.find(sequence_id);
  return found != state_->sequences.end() ? found->second : nullptr;
}

Task<Result<metadata::SequenceBlock>> SchemaTransaction::ReserveSequenceValues(
    catalog::ObjectId sequence_id, uint64_t max_count) {
  if (!IsPrivateSequence(sequence_id)) {
    const auto known = state_->sequences.at(sequence_id)->known_counter;
    if (known == nullptr) co_return MakeConcurrentSchemaChangeError();
    metadata::SequenceBlock values;
    Task<Status> draw =
        ReservePublishedValues(&service_.metadata(), known.get(), max_count, &values);
    CO_RETURN_IF_ERROR(co_await implementation_->RunInterruptibly(std::move(draw)));
    co_return values;
  }
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->ReserveValues(*catalog->FindSequence(sequence_id), max_count);
}

Task<Status> SchemaTransaction::SetSequenceValue(catalog::ObjectId sequence_id, int64_t value,
                                                 bool is_called) {
  const catalog::CatalogPtr catalog = GetPrivateCatalog();
  if (const auto found = state_->sequences.find(sequence_id);
      found != state_->sequences.end() && found->second->is_published) {
    const catalog::Sequence& sequence = *catalog->FindSequence(sequence_id);
    CO_RETURN_IF_ERROR(found->second->SetValue(sequence, value, is_called));
    Task<Status> publication = PublishAssignment(&service_.metadata(), sequence, *found->second);
    found->second->assigned_bounds.reset();
    co_return co_await implementation_->RunInterruptibly(std::move(publication));
  }
  CO_ASSIGN_OR_RETURN(PrivateSequence * counter,
                      co_await implementation_->UseSequence(sequence_id));
  co_return counter->SetValue(*catalog->FindSequence(sequence_id), value, is_called);
}

rpc::DeferredCheck SchemaTransaction::RenumberCheck(rpc::DeferredCheck check) const {
  if (!is_active()) return check;
  return RenumberDeferredCheck(state_->replaced_ids, std::move(check));
}

}  // namespace kintsugi::coordinator
