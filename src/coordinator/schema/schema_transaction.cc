#include "coordinator/schema/schema_transaction.h"

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"
#include "coordinator/schema/private_state.h"
#include "coordinator/schema/reference_commit.h"
#include "coordinator/schema/schema_commit.h"
#include "coordinator/schema/schema_locks.h"
#include "coordinator/schema/schema_service.h"
#include "io/future.h"
#include "io/long_work.h"
#include "pgwire/scram.h"
#include "sql/ddl/unique_violation.h"

namespace kintsugi::coordinator {
namespace {

// A transaction loses its reference locks if it is idle this long while another waits for them.
constexpr int64_t kIdleLockTimeoutUs = 5 * kMicrosecondsPerSecond;

bool IsShardWrite(const sql::Step& step) {
  return step.IsWrite() && step.route != sql::Route::kReferenceWrite;
}

bool IsReferenceWrite(const sql::Step& step) { return step.route == sql::Route::kReferenceWrite; }

bool LocksRows(const sql::Step& step) { return step.locks_rows; }

bool RunsOnShards(const sql::Step& step) { return step.colocation_id != 0; }

bool HasStep(const sql::Plan& plan, bool (*predicate)(const sql::Step&)) {
  return std::any_of(plan.steps.begin(), plan.steps.end(), predicate);
}

bool IsCascading(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  const catalog::Constraint& constraint = *catalog.FindConstraint(removal.constraint_id).constraint;
  const catalog::ReferentialAction action =
      removal.is_update ? constraint.on_update() : constraint.on_delete();
  return action == catalog::ACTION_CASCADE || action == catalog::ACTION_SET_NULL;
}

Status MakeMixedTransactionError() {
  return sql::MakeUnsupportedError(
      "a transaction that writes distributed or plain tables and also changes the schema or writes "
      "reference tables");
}

Status MakeLostLockError() {
  return MakeError(sqlstate::kSerializationFailure,
                   "the transaction lost its reference table locks because it was idle for {} s "
                   "while another waited for them",
                   kIdleLockTimeoutUs / kMicrosecondsPerSecond);
}

}  // namespace

class SchemaTransaction::Implementation {
 public:
  explicit Implementation(SchemaTransaction& owner)
      : interruption(owner.service_.loop()),
        owner_(owner),
        service_(owner.service_),
        locks_(service_),
        idle_timer_(service_.loop()) {}

  Result<DdlResult> ApplyEdit(SchemaEdit edit, const DdlContext& context) {
    RETURN_IF_ERROR(Rebase());
    edit.context = MakeEditContext(context);
    State state = CopyState();
    EditedCatalog edited;
    if (state.edited_catalog != nullptr) {
      edited = *state.edited_catalog;
    } else {
      edited.base = service_.metadata().snapshot()->catalog;
      edited.draft.catalog = edited.base->data();
    }
    DdlResult result;
    ASSIGN_OR_RETURN(result.notices, edit.ApplyTo(&edited.draft));
    if (edit.statement.has_value()) {
      result.command_tag = sql::GetDdlCommandTag(*edit.statement->node);
      if (edit.statement->node->has_vacuum_stmt()) return result;
    }
    if (owner_.has_shard_writes_) return MakeMixedTransactionError();
    edited.edits.push_back(std::move(edit));
    edited.statement_context = context.statement;
    state.edited_catalog = Seal(std::move(edited));
    SetState(std::move(state));
    return result;
  }

  Task<Result<Admission>> Admit(const sql::Plan& plan, uint64_t catalog_version) {
    const Call call(*this);
    if (has_lost_locks_) co_return MakeLostLockError();
    const bool writes_shards = HasStep(plan, IsShardWrite);
    if (HasStep(plan, IsReferenceWrite) && (writes_shards || owner_.has_shard_writes_)) {
      co_return MakeMixedTransactionError();
    }
    CO_RETURN_IF_ERROR(Rebase());
    Admission admission;
    admission.needs_recompilation = true;
    if (GetCatalog()->version() != catalog_version) co_return admission;

    const std::shared_ptr<const EditedCatalog> edited =
        owner_.is_active() ? owner_.state_->edited_catalog : nullptr;
    const bool replaces_truncations =
        edited != nullptr && owner_.state_->effect_count == 0 && edited->HasOnlyTruncations() &&
        (writes_shards || HasStep(plan, IsReferenceWrite) || !edited->CheckAccess(plan).ok());
    if (replaces_truncations) {
      admission.preceding_plans = edited->MakeTruncationPlans();
    } else if (owner_.is_active()) {
      CO_RETURN_IF_ERROR(CheckAccess(plan));
    }
    CO_RETURN_IF_ERROR(co_await interruption.Run(PrepareWrites(plan, admission.preceding_plans)));
    CO_RETURN_IF_ERROR(Rebase());
    if (GetCatalog()->version() != catalog_version) {
      admission.preceding_plans.clear();
      co_return admission;
    }
    if (replaces_truncations) owner_.state_ = nullptr;
    owner_.has_shard_writes_ |= writes_shards;
    for (const sql::Plan& preceding_plan : admission.preceding_plans) {
      owner_.has_shard_writes_ |= HasStep(preceding_plan, IsShardWrite);
    }
    admission.needs_recompilation = false;
    co_return admission;
  }

  Task<Result<ReferenceWriteResult>> WriteReferenceTable(TableId table_id,
                                                         rpc::Statement statement) {
    const Call call(*this);
    if (has_lost_locks_) co_return MakeLostLockError();
    RebaseReferences();
    const catalog::CatalogPtr catalog = GetCatalog();
    KINTSUGI_CHECK(catalog->FindTable(table_id) != nullptr);
    const TableId workspace_id = *FindConnectedReferenceTables(*catalog, table_id).begin();
    State state = CopyState();
    if (state.references == nullptr) {
      state.references = state.base_references = service_.metadata().snapshot()->references;
    }
    std::shared_ptr<ReferenceWorkspace> workspace = service_.TakeWorkspace(workspace_id);
    const auto shared_outcome =
        std::make_shared<Result<ReferenceWorkspace::Outcome>>(ReferenceWorkspace::Outcome());
    auto work = [workspace, catalog, table_id, references = state.references,
                 statement = std::move(statement), shared_outcome] {
      *shared_outcome = workspace->Execute(*catalog, table_id, references, statement);
      return Status();
    };
    Task<Status> execution = interruption.Run(RunLongWork(service_.loop(), std::move(work)));
    // After an interruption the job may still use the workspace, so that is not returned.
    CO_RETURN_IF_ERROR(co_await execution);
    Result<ReferenceWorkspace::Outcome>& outcome = *shared_outcome;
    service_.ReturnWorkspace(workspace_id, std::move(workspace));
    if (!outcome.ok()) co_return sql::TranslateUniqueViolation(outcome.status(), *catalog);
    state.references = outcome->references;
    CO_RETURN_IF_ERROR(AddEffect(*catalog, std::move(outcome->effect), std::move(state)));
    co_return ReferenceWriteResult{std::move(outcome->result.rows), outcome->result.row_count,
                                   outcome->result.changed_row_count};
  }

  Task<Status> Commit() {
    const Call call(*this);
    if (has_lost_locks_) co_return MakeLostLockError();
    const Savepoint state = owner_.state_;
    const std::span<const ReferenceEffect> effects(effects_.data(), state->effect_count);
    if (state->edited_catalog == nullptr) {
      co_return co_await CommitReferenceWrites(service_, locks_, interruption, effects);
    }
    SchemaCommitRequest request{state->edited_catalog->edits, effects,
                                state->edited_catalog->result,
                                state->edited_catalog->statement_context};
    co_return co_await CommitSchemaEdits(service_, locks_, interruption, std::move(request));
  }

  Interruption interruption;

 private:
  // Marks the transaction as busy for the duration of one call.
  class Call {
   public:
    explicit Call(Implementation& implementation) : implementation_(implementation) {
      implementation_.interruption.Clear();
      implementation_.idle_timer_.Cancel();
      implementation_.locks_.set_timeout_us(implementation_.owner_.lock_timeout_ms_ *
                                            kMicrosecondsPerMillisecond);
    }
    ~Call() { implementation_.StartIdleTimer(kIdleLockTimeoutUs); }

   private:
    Implementation& implementation_;
  };

  void StartIdleTimer(int64_t delay_us) {
    if (locks_.table_ids().empty()) return;
    idle_timer_.Start(delay_us, [this] {
      if (!locks_.HasWaiter()) return StartIdleTimer(kMicrosecondsPerSecond);
      locks_.Release();
      has_lost_locks_ = true;
    });
  }

  State CopyState() const { return owner_.is_active() ? *owner_.state_ : State(); }
  void SetState(State state) { owner_.state_ = std::make_shared<const State>(std::move(state)); }

  catalog::CatalogPtr GetCatalog() const {
    catalog::CatalogPtr catalog = owner_.GetPrivateCatalog();
    return catalog != nullptr ? catalog : service_.metadata().snapshot()->catalog;
  }

  sql::ddl::EditContext MakeEditContext(const DdlContext& context) const {
    std::string salt(pgwire::kScramSaltBytes, '\0');
    service_.loop().FillSecureRandom(salt);
    sql::ddl::EditContext edit_context{
        .role_id = context.role_id,
        .session_role_id = context.session_role_id,
        .evaluation = context.evaluation,
        .is_in_transaction_block = context.is_in_transaction_block,
        .default_shard_count = service_.config().default_shard_count};
    edit_context.make_password_verifier = [salt](std::string_view password) {
      if (pgwire::ParseScramVerifier(password).has_value()) return std::string(password);
      return pgwire::FormatScramVerifier(pgwire::ComputeScramVerifier(password, salt));
    };
    edit_context.evaluate_constant = [service = &service_,
                                      statement = context.statement](const std::string& sql) {
      return service->EvaluateConstant(sql, statement);
    };
    return edit_context;
  }

  std::shared_ptr<const EditedCatalog> Seal(EditedCatalog edited) const {
    catalog::CatalogData data = edited.draft.catalog;
    data.set_version(service_.AllocatePrivateCatalogVersion());
    edited.result = std::make_shared<const catalog::Catalog>(std::move(data));
    return std::make_shared<const EditedCatalog>(std::move(edited));
  }

  // Moves the private state onto the published one, as READ COMMITTED requires.
  Status Rebase() {
    RebaseReferences();
    if (!owner_.is_active() || owner_.state_->edited_catalog == nullptr) return {};
    const EditedCatalog& previous = *owner_.state_->edited_catalog;
    const catalog::CatalogPtr base = service_.metadata().snapshot()->catalog;
    if (previous.base->version() == base->version()) return {};
    EditedCatalog edited{
        previous.edits, previous.statement_context, base, {.catalog = base->data()}};
    RETURN_IF_ERROR(ReplayEdits(edited.edits, &edited.draft));
    // The replay may give a new table another id than its written rows have.
    if (base->data().last_object_id() != previous.base->data().last_object_id()) {
      for (TableId id : owner_.state_->written_table_ids) {
        if (previous.base->FindTable(id) != nullptr) continue;
        return MakeError(sqlstate::kSerializationFailure,
                         "could not serialize access due to a concurrent schema change");
      }
    }
    State state = CopyState();
    state.edited_catalog = Seal(std::move(edited));
    SetState(std::move(state));
    return {};
  }

  void RebaseReferences() {
    const ReferenceSnapshotPtr& base = service_.metadata().snapshot()->references;
    if (!owner_.is_active() || owner_.state_->references == nullptr ||
        owner_.state_->base_references == base) {
      return;
    }
    State state = CopyState();
    state.base_references = base;
    state.references = base->Apply(MergeEffects({effects_.data(), state.effect_count}));
    SetState(std::move(state));
  }

  Status CheckAccess(const sql::Plan& plan) const {
    const State& state = *owner_.state_;
    if (HasStep(plan, IsShardWrite)) return MakeMixedTransactionError();
    for (const sql::Step& step : plan.steps) {
      if (!RunsOnShards(step)) continue;
      const bool reads_private_rows =
          std::any_of(step.reference_table_ids.begin(), step.reference_table_ids.end(),
                      [&](TableId id) { return state.written_table_ids.contains(id); });
      if (reads_private_rows || state.has_cascades) {
        return sql::MakeUnsupportedError(
            "a query on shards that depends on an uncommitted write to a reference table");
      }
    }
    return state.edited_catalog != nullptr ? state.edited_catalog->CheckAccess(plan) : Status();
  }

  Task<Status> PrepareWrites(const sql::Plan& plan, const std::vector<sql::Plan>& preceding_plans) {
    std::vector<const sql::Step*> steps;
    for (const sql::Step& step : plan.steps) steps.push_back(&step);
    for (const sql::Plan& other : preceding_plans) steps.push_back(&other.steps.front());
    std::set<TableId> reference_table_ids;
    std::set<TableId> shard_table_ids;
    for (const sql::Step* step : steps) {
      if (IsShardWrite(*step)) shard_table_ids.insert(step->written_table_id);
      if (!IsReferenceWrite(*step)) continue;
      reference_table_ids.merge(
          FindConnectedReferenceTables(*GetCatalog(), step->written_table_id));
    }
    if (!reference_table_ids.empty() && !shard_table_ids.empty()) {
      co_return MakeMixedTransactionError();
    }
    for (TableId id : shard_table_ids) {
      CO_RETURN_IF_ERROR(co_await service_.MarkTableWritten(id));
      // The operation waits for open transactions, so the guard triggers refuse those instead.
      if (owner_.has_shard_writes_ || owner_.has_shard_locks_) continue;
      CO_RETURN_IF_ERROR(co_await locks_.WaitUntilWritable(id));
    }
    if (reference_table_ids.empty()) co_return Status();
    co_return co_await LockReferenceTables(std::move(reference_table_ids));
  }

  Task<Status> LockReferenceTables(std::set<TableId> table_ids) {
    if (owner_.is_active() && owner_.state_->edited_catalog != nullptr) {
      const EditedCatalog& edited = *owner_.state_->edited_catalog;
      if (!edited.HasOnlyTruncations() || owner_.state_->effect_count > 0) {
        for (TableId id : table_ids) CO_RETURN_IF_ERROR(edited.CheckTableAccess(id));
      }
      std::erase_if(table_ids, [&](TableId id) { return edited.base->FindTable(id) == nullptr; });
    }
    const bool has_effects = owner_.is_active() && owner_.state_->effect_count > 0;
    if (!has_effects && !locks_.Covers(table_ids)) locks_.Release();
    co_return co_await locks_.Acquire(std::move(table_ids));
  }

  Status AddEffect(const catalog::Catalog& catalog, ReferenceEffect effect, State state) {
    state.effect_bytes += effect.change.size();
    RETURN_IF_ERROR(CheckReferenceChangeSize(state.effect_bytes));
    state.written_table_ids.insert(effect.table_ids.begin(), effect.table_ids.end());
    for (const KeyRemoval& removal : effect.removals) {
      state.has_cascades |= IsCascading(catalog, removal);
    }
    effects_.resize(state.effect_count++);
    effects_.push_back(std::move(effect));
    SetState(std::move(state));
    return {};
  }

  SchemaTransaction& owner_;
  SchemaService& service_;
  SchemaLocks locks_;
  // Those beyond State::effect_count were rolled back.
  std::vector<ReferenceEffect> effects_;
  bool has_lost_locks_ = false;
  Timer idle_timer_;
};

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

std::shared_ptr<const storage::ReferenceSnapshot> SchemaTransaction::GetPrivateReferences() const {
  return is_active() ? state_->references : nullptr;
}

Task<Result<DdlResult>> SchemaTransaction::ExecuteDdl(sql::ParsedStatement statement,
                                                      DdlContext context) {
  co_return GetImplementation().ApplyEdit({.statement = std::move(statement)}, context);
}

Task<Result<DdlResult>> SchemaTransaction::DistributeTable(sql::DistributionRequest request,
                                                           DdlContext context) {
  co_return GetImplementation().ApplyEdit({.distribution = std::move(request)}, context);
}

bool SchemaTransaction::NeedsAdmission(const sql::Plan& plan, const catalog::Catalog& catalog) {
  has_shard_locks_ |= HasStep(plan, LocksRows) && !HasStep(plan, IsShardWrite);
  if (is_active()) return true;
  bool writes_shards = false;
  for (const sql::Step& step : plan.steps) {
    if (!step.IsWrite()) continue;
    if (IsReferenceWrite(step) || catalog.FindTable(step.written_table_id)->is_unwritten() ||
        AreWritesBlocked(catalog, step.written_table_id)) {
      return true;
    }
    writes_shards = true;
  }
  has_shard_writes_ |= writes_shards;
  return false;
}

Task<Result<SchemaTransaction::Admission>> SchemaTransaction::AdmitPlan(const sql::Plan* plan,
                                                                        uint64_t catalog_version) {
  return GetImplementation().Admit(*plan, catalog_version);
}

Task<Result<ReferenceWriteResult>> SchemaTransaction::WriteReferenceTable(
    TableId table_id, rpc::Statement statement) {
  return GetImplementation().WriteReferenceTable(table_id, std::move(statement));
}

void SchemaTransaction::RollBackTo(Savepoint savepoint) {
  state_ = std::move(savepoint);
  // An active savepoint precedes every shard write.
  if (is_active()) has_shard_locks_ |= std::exchange(has_shard_writes_, false);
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
