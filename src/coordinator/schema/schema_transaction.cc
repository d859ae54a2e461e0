#include "coordinator/schema/schema_transaction.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/schema/reference_commit.h"
#include "coordinator/schema/schema_transaction_implementation.h"
#include "pgwire/scram.h"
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

// Maps the ids that the same edits drew in two runs, where they differ.
ObjectIdMap MapShiftedIds(std::span<const AllocatedIds> old_ids,
                          std::span<const AllocatedIds> new_ids) {
  ObjectIdMap result;
  for (size_t i = 0; i < new_ids.size(); ++i) {
    if (old_ids[i].previous_object_id == new_ids[i].previous_object_id) continue;
    for (size_t offset = 1; offset <= old_ids[i].object_count; ++offset) {
      result[old_ids[i].previous_object_id + offset] =
          offset <= new_ids[i].object_count ? new_ids[i].previous_object_id + offset : 0;
    }
  }
  return result;
}

}  // namespace

SchemaTransaction::Implementation::Call::Call(Implementation& implementation)
    : implementation_(implementation) {
  implementation_.interruption.Clear();
  implementation_.idle_timer_.Cancel();
  implementation_.locks_.set_timeout_us(implementation_.owner_.lock_timeout_ms_ *
                                        kMicrosecondsPerMillisecond);
}

SchemaTransaction::Implementation::Call::~Call() {
  implementation_.StartIdleTimer(kIdleLockTimeoutUs);
}

SchemaTransaction::Implementation::Implementation(SchemaTransaction& owner)
    : interruption(owner.service_.loop()),
      owner_(owner),
      service_(owner.service_),
      locks_(service_, *owner.shards_),
      load_lock_(service_, *owner.shards_),
      stage_(service_, locks_, *owner.shards_, interruption),
      idle_timer_(service_.loop()) {}

Task<Result<DdlResult>> SchemaTransaction::Implementation::ApplyEdit(SchemaEdit edit,
                                                                     DdlContext context) {
  const Call call(*this);
  CO_RETURN_IF_ERROR(co_await stage_.FinishMigration());
  CO_RETURN_IF_ERROR(Rebase());
  // The edit may drop the foreign key.
  if (HasRemoval(GetState().applied_effect_count,
                 std::bind_front(&Implementation::MayBeReferenced, this))) {
    CO_RETURN_IF_ERROR(co_await ApplyRemovals());
  }
  const catalog::CatalogPtr old_catalog = GetCatalog();
  if (edit.statement.has_value()) {
    CO_RETURN_IF_ERROR(owner_.shards_->AdmitSchemaChange(*edit.statement->node, *old_catalog));
  }
  CO_RETURN_IF_ERROR(edit_memory_.ReserveCopies(old_catalog->data()));
  edit.context = MakeEditContext(context);
  State state = GetState();
  EditedCatalog edited = state.edited_catalog != nullptr ? *state.edited_catalog : StartEditing();
  auto earlier_restarts = std::exchange(edited.draft.sequence_restarts, {});
  edited.draft.configured_sequences.clear();
  edited.draft.has_rewrite = false;
  DdlResult result;
  CO_ASSIGN_OR_RETURN(result.notices, edit.ApplyTo(&edited.draft, &edited.allocated_ids));
  if (edit.statement.has_value()) {
    result.command_tag = sql::GetDdlCommandTag(*edit.statement->node);
    if (edit.statement->node->has_vacuum_stmt()) co_return result;
  }
  CO_RETURN_IF_ERROR(CheckCatalogSize(edited.draft.catalog));
  CO_RETURN_IF_ERROR(edit_memory_.ReserveCopies(edited.draft.catalog));
  if (edit.statement.has_value()) edit_memory_.AddStatement(*edit.statement);
  CO_RETURN_IF_ERROR(edit_memory_.CheckLimits(state.edited_catalog.get()));
  CO_RETURN_IF_ERROR(StartCounters(edited.draft, &state.sequences, &result));
  edited.draft.sequence_restarts.merge(earlier_restarts);
  // SET ROLE and later edits keep the role's id.
  const bool needs_pinned_ids = edit.CreatesRole() && context.is_in_transaction_block;
  const bool needs_validation = edit.MayAddRules() && context.is_in_transaction_block;
  std::string altered_name;
  if (needs_validation)
    altered_name = edit.statement->node->alter_table_stmt().relation().relname();
  const bool has_rewrite = edited.draft.has_rewrite;
  if (has_rewrite) result.rewritten_table_name = altered_name;
  std::set<catalog::ObjectId> revalidated_ids;
  ObjectIdMap reset_ids;
  for (const catalog::ObjectId id : std::exchange(edited.draft.recreated_constraint_ids, {})) {
    reset_ids[id] = 0;
    if (has_rewrite) revalidated_ids.insert(id);
  }
  owner_.shards_->RenumberConstraintModes(reset_ids);
  const std::shared_ptr<const EditedCatalog> previous = state.edited_catalog;
  edited.edits.push_back(std::move(edit));
  state.edited_catalog = Seal(std::move(edited));
  SetState(std::move(state));
  if (needs_pinned_ids) CO_RETURN_IF_ERROR(co_await PinIds());
  const TableId table_id = FindUnmigratableTable();
  if ((has_rewrite || table_id != 0) && GetCatalog()->FindTable(altered_name) != nullptr) {
    Task<Status> validation = CopyAndValidateTable(altered_name, old_catalog, revalidated_ids);
    CO_RETURN_IF_ERROR(co_await validation);
  } else if (table_id != 0) {
    CO_RETURN_IF_ERROR(co_await CopyTable(table_id));
  } else if (needs_validation) {
    const std::shared_ptr<const EditedCatalog> current = GetState().edited_catalog;
    const Result<bool> validation = co_await ValidateLastEdit(
        service_, locks_, interruption, MakeCommitRequest(), previous.get(), *current);
    CO_RETURN_IF_ERROR(validation.status());
  }
  co_return result;
}

void SchemaTransaction::Implementation::RollBackTo(Savepoint savepoint) {
  owner_.state_ = std::move(savepoint);
  writable_table_ids_.clear();
  if (!stage_.has_begun()) return;
  // Shards keep the staged columns. This also keeps the transaction active, so that later
  // statements stage the restored definitions.
  AdjustDraft([column_ids = stage_.GetLastColumnIds()](sql::ddl::Draft* draft) {
    for (const auto& [table_id, column_id] : column_ids) {
      sql::ddl::ReserveColumnIds(table_id, column_id, &draft->catalog);
    }
  });
}

// Those of FOR UPDATE must protect the transaction's effects too, until these are published.
bool SchemaTransaction::Implementation::HoldsRowLocks() const {
  return stage_.HasParticipants() &&
         (owner_.has_shard_writes_ || KINTSUGI_SAFETY_RULE("row_locks_outlast_publication"));
}

bool SchemaTransaction::Implementation::CanPublishUnderRowLocks() const {
  return HoldsRowLocks() && !owner_.has_shard_writes_ && !stage_.has_begun() &&
         GetState().edited_catalog == nullptr &&
         !HasRemoval(0, [](const KeyRemoval&) { return true; });
}

Task<Status> SchemaTransaction::Implementation::PublishUnderRowLocks() {
  Task<Status> extension = interruption.Run(locks_.ExtendRowLocks(GetState().written_table_ids));
  CO_RETURN_IF_ERROR(co_await extension);
  CO_RETURN_IF_ERROR(co_await CommitReferenceWrites(service_, locks_, interruption, GetEffects()));
  locks_.Release();
  // This only releases the row locks, which a failure does too.
  (void)co_await owner_.shards_->CommitDurably();
  co_return Status();
}

bool SchemaTransaction::Implementation::CommitsShards() const {
  return stage_.has_begun() || HoldsRowLocks() ||
         (GetState().edited_catalog != nullptr &&
          HasRemoval(0, std::bind_front(&Implementation::MayBeReferenced, this)));
}

Task<Status> SchemaTransaction::Implementation::Commit() {
  const Call call(*this);
  CO_RETURN_IF_ERROR(co_await stage_.FinishMigration());
  if (has_lost_locks_) co_return MakeLostLockError();
  Task<Status> checks = RunWorkspaceChecks([](catalog::ObjectId) { return true; });
  CO_RETURN_IF_ERROR(co_await checks);
  if (CanPublishUnderRowLocks()) co_return co_await PublishUnderRowLocks();
  if (CommitsShards()) {
    CO_RETURN_IF_ERROR(co_await ApplyRemovals());
    Task<Status> deferred_removals = RunRemovals(0, &KeyRemoval::is_deferred);
    CO_RETURN_IF_ERROR(co_await deferred_removals);
    Task<Status> locking = stage_.AcquireSchemaLocks({});
    CO_RETURN_IF_ERROR(co_await locking);
  }
  const Savepoint state = owner_.state_;
  if (state->edited_catalog == nullptr) {
    co_return co_await CommitReferenceWrites(service_, locks_, interruption, GetEffects());
  }
  co_return co_await CommitSchemaEdits(service_, locks_, interruption, MakeCommitRequest());
}

SchemaCommitRequest SchemaTransaction::Implementation::MakeCommitRequest() {
  const State& state = GetState();
  return {.edits = state.edited_catalog->edits,
          .base_catalog = state.edited_catalog->base,
          .effects = GetEffects(),
          .private_catalog = state.edited_catalog->result,
          .sequences = state.sequences,
          .stage = stage_.has_begun() ? &stage_ : nullptr,
          .written_shard_table_ids = state.written_shard_table_ids};
}

void SchemaTransaction::Implementation::StartIdleTimer(int64_t delay_us) {
  if (locks_.table_ids().empty() && load_lock_.table_ids().empty()) return;
  idle_timer_.Start(delay_us, [this] {
    if (const std::optional<int64_t> idle_us = owner_.shards_->GetStatementIdleUs();
        idle_us.has_value() && *idle_us < kIdleLockTimeoutUs) {
      return StartIdleTimer(kIdleLockTimeoutUs - *idle_us);
    }
    if (load_lock_.HasWaiter()) load_lock_.Release();
    if (!locks_.HasWaiter()) return StartIdleTimer(kMicrosecondsPerSecond);
    locks_.Release();
    has_lost_locks_ = true;
  });
}

const SchemaTransaction::State& SchemaTransaction::Implementation::GetState() const {
  static const State kEmptyState;
  return owner_.is_active() ? *owner_.state_ : kEmptyState;
}

const catalog::CatalogPtr& SchemaTransaction::Implementation::GetPublishedCatalog() const {
  return service_.metadata().snapshot()->catalog;
}

catalog::CatalogPtr SchemaTransaction::Implementation::GetCatalog() const {
  catalog::CatalogPtr catalog = owner_.GetPrivateCatalog();
  return catalog != nullptr ? catalog : GetPublishedCatalog();
}

bool SchemaTransaction::Implementation::IsEmpty(TableId table_id) const {
  return !GetState().written_table_ids.contains(table_id) &&
         stage_.IsEmpty(table_id, GetState().written_shard_table_ids);
}

sql::ddl::EditContext SchemaTransaction::Implementation::MakeEditContext(
    const DdlContext& context) const {
  std::string salt(pgwire::kScramSaltBytes, '\0');
  service_.loop().FillSecureRandom(salt);
  sql::ddl::EditContext edit_context{.role_id = context.role_id,
                                     .session_role_id = context.session_role_id,
                                     .backend_pid = owner_.shards_->GetProcessId(),
                                     .evaluation = context.evaluation,
                                     .statement = context.statement,
                                     .is_in_transaction_block = context.is_in_transaction_block,
                                     .default_shard_count = service_.config().default_shard_count,
                                     .system_catalog = context.system_catalog};
  // An edit has one password, which replays need not hash again.
  const auto verifier = std::make_shared<std::string>();
  edit_context.make_password_verifier = [salt, verifier](std::string_view password) {
    if (pgwire::ParseScramVerifier(password).has_value()) return std::string(password);
    if (verifier->empty()) {
      *verifier = pgwire::FormatScramVerifier(pgwire::ComputeScramVerifier(password, salt));
    }
    return *verifier;
  };
  edit_context.evaluate_constant = [service = &service_,
                                    statement = context.statement](const std::string& sql) {
    return service->EvaluateConstant(sql, statement);
  };
  return edit_context;
}

EditedCatalog SchemaTransaction::Implementation::StartEditing() const {
  EditedCatalog edited{.base = GetPublishedCatalog()};
  edited.draft.catalog = MakeEditBase(*edited.base, stage_.job_id());
  return edited;
}

std::shared_ptr<const EditedCatalog> SchemaTransaction::Implementation::Seal(EditedCatalog edited) {
  catalog::CatalogData data = edited.draft.catalog;
  data.set_version(service_.AllocatePrivateCatalogVersion());
  edited.result = std::make_shared<const catalog::Catalog>(std::move(data));
  auto sealed = std::make_shared<const EditedCatalog>(std::move(edited));
  edit_memory_.AddCatalog(sealed);
  return sealed;
}

void SchemaTransaction::Implementation::AdjustDraft(
    std::function<void(sql::ddl::Draft*)> adjustment) {
  State state = GetState();
  EditedCatalog edited = state.edited_catalog != nullptr ? *state.edited_catalog : StartEditing();
  edited.edits.push_back({.adjustment = std::move(adjustment)});
  KINTSUGI_CHECK(edited.edits.back().ApplyTo(&edited.draft, &edited.allocated_ids).ok());
  state.edited_catalog = Seal(std::move(edited));
  SetState(std::move(state));
}

Task<Status> SchemaTransaction::Implementation::BeginStage(std::set<TableId> table_ids) {
  if (stage_.has_begun()) co_return Rebase();
  CO_RETURN_IF_ERROR(co_await stage_.Begin(std::move(table_ids)));
  // From now on the transaction has a private catalog, even without a schema change.
  AdjustDraft([](sql::ddl::Draft*) {});
  co_return Rebase();
}

Task<Status> SchemaTransaction::Implementation::ExcludeWriters(std::set<TableId> table_ids,
                                                               LockPurpose purpose) {
  while (true) {
    const catalog::CatalogPtr catalog = GetPublishedCatalog();
    std::set<TableId> source_ids = sql::ddl::FindCascadeSources(*catalog, table_ids);
    if (source_ids.empty()) co_return Status();
    // Writers of a reference table take its schema lock.
    std::set<TableId> shard_table_ids = source_ids;
    std::erase_if(shard_table_ids, [&](TableId id) {
      return catalog->FindTable(id)->kind() == catalog::TABLE_REFERENCE;
    });
    if (stage_.has_begun() && locks_.Covers(source_ids) &&
        stage_.HasFenced(shard_table_ids, purpose)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await BeginStage(source_ids));
    CO_RETURN_IF_ERROR(co_await stage_.AcquireSchemaLocks(std::move(source_ids)));
    CO_RETURN_IF_ERROR(Rebase());
    CO_RETURN_IF_ERROR(co_await stage_.LockAndFenceTables(std::move(shard_table_ids), purpose));
    CO_RETURN_IF_ERROR(Rebase());
  }
}

Status SchemaTransaction::Implementation::Rebase() {
  if (has_lost_locks_) return MakeLostLockError();
  RETURN_IF_ERROR(stage_.CheckIntact());
  RebaseReferences();
  if (owner_.IsCatalogCurrent()) return {};
  const EditedCatalog& previous = *GetState().edited_catalog;
  EditedCatalog edited = StartEditing();
  edited.edits = previous.edits;
  ASSIGN_OR_RETURN(
      edited.allocated_ids,
      ReplayEdits(edited.edits, MakeEditBase(*previous.base, stage_.job_id()), &edited.draft));
  edited.draft.recreated_constraint_ids.clear();
  const ObjectIdMap new_ids = MapShiftedIds(previous.allocated_ids, edited.allocated_ids);
  if (UsesShiftedIds(new_ids)) return MakeConcurrentSchemaChangeError();
  State state = GetState();
  for (const auto& [id, counter] : std::exchange(state.sequences, {})) {
    const catalog::ObjectId new_id = new_ids.contains(id) ? new_ids.at(id) : id;
    if (counter->used_id != 0 && counter->used_id != new_id) {
      return MakeConcurrentSchemaChangeError();
    }
    state.sequences[new_id] = counter;
  }
  state.edited_catalog = Seal(std::move(edited));
  SetState(std::move(state));
  owner_.shards_->RenumberConstraintModes(new_ids);
  return {};
}

bool SchemaTransaction::Implementation::UsesShiftedIds(const ObjectIdMap& new_ids) const {
  if (new_ids.empty()) return false;
  const auto is_shifted = [&](catalog::ObjectId id) { return new_ids.contains(id); };
  const auto has_shifted_check = [&](const ReferenceEffect& effect) {
    return std::ranges::any_of(effect.deferred_checks, is_shifted,
                               &rpc::DeferredCheck::constraint_id);
  };
  return std::ranges::any_of(GetState().written_table_ids, is_shifted) ||
         std::ranges::any_of(GetEffects(), has_shifted_check) ||
         HasRemoval(0, [&](const auto& removal) { return is_shifted(removal.constraint_id); });
}

SchemaTransaction::SchemaTransaction(SchemaService& service) : service_(service) {}

SchemaTransaction::~SchemaTransaction() = default;

SchemaTransaction::Implementation& SchemaTransaction::GetImplementation() {
  if (implementation_ == nullptr) implementation_ = std::make_unique<Implementation>(*this);
  return *implementation_;
}

catalog::CatalogPtr SchemaTransaction::GetPrivateCatalog() const {
  if (!is_active() || state_->edited_catalog == nullptr) return nullptr;
  return state_->edited_catalog->HasOnlyTruncations() ? nullptr : state_->edited_catalog->result;
}

ReferenceSnapshotPtr SchemaTransaction::AddPrivateReferences(ReferenceSnapshotPtr base) const {
  if (!is_active() || state_->references == nullptr) return base;
  if (base == state_->base_references) return state_->references;
  return base->Apply(MergeEffects(implementation_->GetEffects()));
}

bool SchemaTransaction::IsCatalogCurrent() const {
  return !is_active() || state_->edited_catalog == nullptr ||
         state_->edited_catalog->base->version() ==
             service_.metadata().snapshot()->catalog->version();
}

uint64_t SchemaTransaction::GetJobId() const { return implementation_->stage().job_id(); }

Task<Result<DdlResult>> SchemaTransaction::ExecuteDdl(sql::ParsedStatement statement,
                                                      DdlContext context) {
  return GetImplementation().ApplyEdit({.statement = std::move(statement)}, std::move(context));
}

Task<Result<DdlResult>> SchemaTransaction::DistributeTable(sql::DistributionRequest request,
                                                           DdlContext context) {
  return GetImplementation().ApplyEdit({.distribution = std::move(request)}, std::move(context));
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
  has_shard_locks_ |= locks_rows && !writes_shards;
  has_shard_writes_ |= writes_shards && !needs_admission;
  return needs_admission;
}

Task<Result<SchemaTransaction::Admission>> SchemaTransaction::AdmitPlan(
    const sql::Plan* plan, std::optional<uint64_t> catalog_version,
    bool uses_transaction_snapshot) {
  return GetImplementation().Admit(*plan, catalog_version, uses_transaction_snapshot);
}

bool SchemaTransaction::ReadsPrivateReferences(const sql::Step& step) const {
  return is_active() && implementation_->ReadsPrivateReferences(step);
}

void SchemaTransaction::AttachReferenceChange(rpc::Statement& statement) const {
  if (!is_active() || state_->effect_count == 0) return;
  statement.mutable_transaction_state()->set_reference_change(
      MergeEffects(implementation_->GetEffects()));
}

Task<Status> SchemaTransaction::CheckConstraints(
    std::function<bool(catalog::ObjectId)> is_checked) {
  return GetImplementation().CheckConstraints(std::move(is_checked));
}

Task<Result<ReferenceWriteResult>> SchemaTransaction::WriteReferenceTable(
    TableId table_id, rpc::Statement statement, ReferenceSnapshotPtr base) {
  return GetImplementation().WriteReferenceTable(table_id, std::move(statement), std::move(base));
}

Task<Status> SchemaTransaction::CheckRemovals() { return GetImplementation().CheckRemovals(); }

void SchemaTransaction::RollBackTo(Savepoint savepoint) {
  if (implementation_ != nullptr) implementation_->RollBackTo(std::move(savepoint));
}

bool SchemaTransaction::CommitsShards() const {
  return is_active() && implementation_->CommitsShards();
}

Task<Status> SchemaTransaction::Commit() {
  Status status;
  if (is_active()) status = co_await GetImplementation().Commit();
  Reset();
  co_return status;
}

void SchemaTransaction::Reset() {
  state_ = nullptr;
  has_shard_writes_ = false;
  has_shard_locks_ = false;
  implementation_ = nullptr;
}

void SchemaTransaction::Interrupt(Status reason) {
  if (implementation_ != nullptr) implementation_->interruption.Raise(std::move(reason));
}

}  // namespace kintsugi::coordinator
