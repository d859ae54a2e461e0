#include "coordinator/schema/schema_commit.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/dry_run.h"
#include "coordinator/schema/index_build.h"
#include "coordinator/schema/job_runner.h"
#include "coordinator/schema/migration_space.h"
#include "coordinator/schema/pending_commit.h"
#include "coordinator/schema/referential_actions.h"
#include "coordinator/schema/schema_size.h"
#include "coordinator/schema/table_move.h"
#include "coordinator/schema/validation.h"
#include "sql/ddl/change_plan.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/global_indexes.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

bool IsDataError(const Status& status) {
  return status.error().sqlstate.starts_with("22") || status.error().sqlstate.starts_with("23");
}

class SchemaCommit final : public JobDriver {
 public:
  SchemaCommit(SchemaService& service, SchemaLocks& locks, Interruption& interruption,
               SchemaCommitRequest request)
      : service_(service),
        locks_(locks),
        interruption_(interruption),
        request_(std::move(request)),
        written_rows_(MergeEffects(request_.effects)) {
    for (const ReferenceEffect& effect : request_.effects) {
      written_table_ids_.insert(effect.table_ids.begin(), effect.table_ids.end());
    }
  }

  uint64_t job_id() const override { return job_id_; }

  Task<Result<JobProgress>> Prepare() override {
    is_prepared_ = false;
    CO_RETURN_IF_ERROR(co_await RunStep());
    if (!is_prepared_) co_return JobProgress::kUnprepared;
    KINTSUGI_PROBE("schema.locked");
    co_return stage_ != nullptr && stage_->has_record() ? JobProgress::kPreparedWithRecord
                                                        : JobProgress::kPrepared;
  }

  Result<metadata::SchemaChange> MakePublication() override {
    ASSIGN_OR_RETURN(const catalog::PendingCommit commit, MakeCommit());
    metadata::SchemaChange change =
        MakeSchemaChange(*snapshot_->catalog, draft_.catalog, MakeMigrationOptions());
    AddCommitEffects(commit, &change);
    change.MergeFrom(MakeConditions());
    KINTSUGI_PROBE("schema.commit_built");
    return change;
  }

  Task<Result<bool>> Announce() override {
    CO_ASSIGN_OR_RETURN(catalog::PendingCommit commit, MakeCommit());
    Task<Result<bool>> announcement = stage_->AnnounceCommit(
        snapshot_->catalog, draft_.catalog, std::move(commit), job_id_, MakeConditions());
    CO_ASSIGN_OR_RETURN(const bool is_announced, co_await announcement);
    if (is_announced) job_id_ = stage_->job_id();
    co_return is_announced;
  }

  Task<Status> CommitShards() override { return stage_->CommitShards(); }

  void Abandon() override { DiscardWork(); }

  Task<Result<bool>> ValidateLastEdit(const EditedCatalog* previous, const EditedCatalog& edited) {
    snapshot_ = service_.metadata().snapshot();
    ddl::ChangePlan previous_plan;
    if (previous != nullptr) previous_plan = PlanWithoutMoves(previous->draft);
    return RunValidations(ddl::ListNewValidations(previous_plan, PlanWithoutMoves(edited.draft)));
  }

  Task<Result<bool>> ValidateObjects(ddl::Draft draft, const std::set<catalog::ObjectId>& ids) {
    snapshot_ = service_.metadata().snapshot();
    std::vector<ddl::Validation> validations =
        ddl::ListNewValidations({}, PlanWithoutMoves(std::move(draft)));
    std::erase_if(validations, [&](const ddl::Validation& validation) {
      return !ids.contains(validation.rule_id.object_id);
    });
    return RunValidations(std::move(validations));
  }

 private:
  // Until the commit, a table that was distributed with rows has them on the plain shard.
  ddl::ChangePlan PlanWithoutMoves(ddl::Draft draft) {
    draft_ = std::move(draft);
    AnalyzeDraft();
    ddl::ChangePlan plan = MakePlan();
    std::erase_if(plan.moves, [this](const ddl::TableMove& move) {
      return new_catalog_->FindTable(move.table_id)->is_entry_table();
    });
    if (plan.moves.empty()) return plan;
    const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(snapshot_->catalog);
    for (const ddl::TableMove& move : plan.moves) {
      const catalog::Table* stored_table = stored_catalog->FindTable(move.table_id);
      if (stored_table == nullptr) continue;
      catalog::Table& table = *draft_.catalog.tables.Edit(move.table_id);
      table.set_kind(stored_table->kind());
      table.set_colocation_id(stored_table->colocation_id());
      table.clear_distribution_column_id();
    }
    AnalyzeDraft();
    plan = MakePlan();
    std::erase_if(plan.validations, [this](const ddl::Validation& validation) {
      const auto [table, key] = new_catalog_->FindConstraint(validation.rule_id.object_id);
      return table != nullptr && key->kind() == catalog::CONSTRAINT_FOREIGN_KEY &&
             ddl::ForeignKey(*new_catalog_, *table, *key).GetScope() ==
                 ddl::ForeignKey::Scope::kUnenforceable;
    });
    return plan;
  }

  Task<Result<bool>> RunValidations(std::vector<ddl::Validation> validations) {
    if (validations.empty()) co_return false;
    CO_ASSIGN_OR_RETURN(const ReferenceSnapshotPtr references, MakeChangedReferences());
    for (const ddl::Validation& validation : validations) {
      const Status status = co_await interruption_.Run(
          RunValidation(service_, locks_.shard_runner(), *new_catalog_, references, validation));
      if (status.ok()) continue;
      // No lock keeps the tables' definitions, so the commit decides about every other failure.
      const bool is_violation = IsDataError(status) && AreInvolvedTablesUnchanged();
      if (is_violation || interruption_.is_raised()) co_return status;
      co_return false;
    }
    co_return true;
  }

  bool AreInvolvedTablesUnchanged() const {
    const catalog::Catalog& current = *service_.metadata().snapshot()->catalog;
    return std::ranges::all_of(lock_set_.schema_table_ids, [&](TableId id) {
      const catalog::Table* before = snapshot_->catalog->FindTable(id);
      const catalog::Table* after = current.FindTable(id);
      if (before == nullptr || after == nullptr) return before == after;
      return catalog::IsSameDefinition(*before, *after);
    });
  }

  // Rebases the edits, and does the first thing that the result still needs.
  Task<Status> RunStep() {
    CO_RETURN_IF_ERROR(Rebase());
    if (!locks_.Covers(lock_set_.schema_table_ids)) co_return co_await AcquireSchemaLocks();
    if (HasPendingCommit(*snapshot_->catalog) &&
        KINTSUGI_SAFETY_RULE("ddl_awaits_pending_commit") && !PassPendingCommit()) {
      co_return co_await interruption_.Run(locks_.WaitForCommits());
    }
    CO_RETURN_IF_ERROR(ddl::CheckForeignKeyDistribution(*new_catalog_));
    CO_RETURN_IF_ERROR(CheckReferenceWrites());
    plan_ = MakePlan();
    // The staged objects change if a table that was unwritten is written.
    if (job_id_ == 0 && dry_run_object_count_ != plan_.job.objects_size()) {
      co_return co_await DryRun();
    }
    // Concurrent changes may each fit, and together exceed the limit.
    if (snapshot_->catalog->version() != dry_run_catalog_version_) {
      CO_RETURN_IF_ERROR(CheckShardSchemaGrowth(
          *snapshot_, *ddl::GetStoredCatalog(snapshot_->catalog),
          *ddl::GetStoredCatalog(new_catalog_), {}, service_.config().max_open_shard_count));
    }
    if (job_id_ == 0 && checked_staging_estimates_ != plan_.staging_size_estimates) {
      co_return co_await CheckStagingSpace();
    }
    if (finished_plan_.has_value() ? !plan_.IsSameWork(*finished_plan_) : plan_.HasWork()) {
      if (finished_plan_.has_value()) co_return co_await RollBack();
      co_return co_await StageAndValidate();
    }
    if (stage_ != nullptr) {
      if (!stage_->HasLocked(lock_set_.exclusive_table_ids, lock_purpose_)) {
        co_return co_await stage_->LockTables(lock_set_.exclusive_table_ids, lock_purpose_);
      }
      if (stage_->HasParticipants() && !stage_->has_record())
        co_return co_await stage_->WriteRecord();
    } else if (!locks_.CoversExclusively(lock_set_.exclusive_table_ids)) {
      co_return co_await interruption_.Run(locks_.AcquireExclusive(lock_set_.exclusive_table_ids));
    }
    is_prepared_ = true;
    co_return Status();
  }

  Status Rebase() {
    snapshot_ = service_.metadata().snapshot();
    if (job_id_ != 0 && !OwnsJob()) return MakeLostJobError();
    if (stage_ != nullptr) RETURN_IF_ERROR(stage_->CheckIntact());
    // The statements have resolved their names in this catalog.
    if (snapshot_->catalog->version() == request_.edited->base->version()) {
      draft_ = request_.edited->draft;
      AnalyzeDraft();
      return {};
    }
    const uint64_t stage_id = stage_ != nullptr ? stage_->job_id() : 0;
    draft_ = {.catalog = MakeEditBase(*snapshot_->catalog, stage_id),
              .reserved_colocation_ids = reserved_group_ids_};
    RemoveJob(job_id_, &draft_.catalog);
    ddl::RemoveUnusedGroups(&draft_.catalog);
    RETURN_IF_ERROR(
        ReplayEdits(request_.edited->edits, MakeEditBase(*request_.edited->base, stage_id), &draft_)
            .status());
    AnalyzeDraft();
    return {};
  }

  // A pending commit may wait for an unavailable shard, and will replace the whole catalog. A
  // change that needs no job of its own, and does not depend on that outcome, goes into both
  // catalogs. Returns false if this one must wait instead.
  bool PassPendingCommit() {
    if (stage_ != nullptr || job_id_ != 0) return false;
    const auto find_commit = [](auto& jobs) {
      return std::ranges::find_if(jobs, &catalog::SchemaJob::has_commit);
    };
    const catalog::Catalog& catalog = *snapshot_->catalog;
    std::optional<CommutingEdits> result = ApplyCommutingEdits(
        request_.edited->edits, catalog.definitions(),
        MakeCommittedCatalog(catalog, *find_commit(catalog.data().schema_jobs())));
    if (!result.has_value() ||
        std::ranges::any_of(result->successor.tables, ddl::HasPendingIndex)) {
      return false;
    }
    draft_ = std::move(result->draft);
    result->successor.header.clear_schema_jobs();
    find_commit(*draft_.catalog.header.mutable_schema_jobs())
        ->mutable_commit()
        ->set_catalog(result->successor.ToData().SerializeAsString());
    AnalyzeDraft();
    const ddl::ChangePlan plan = MakePlan();
    if (plan.is_staged() || plan.HasWork() || !locks_.Covers(lock_set_.schema_table_ids))
      return false;
    KINTSUGI_PROBE("schema.pending_commit_passed");
    return true;
  }

  void AnalyzeDraft() {
    ddl::RemoveUnusedGroups(&draft_.catalog);
    ddl::MarkPendingIndexesValid(&draft_.catalog);
    const auto is_affected = [&](const catalog::Table& table) {
      return table.is_unwritten() && request_.written_shard_table_ids.contains(table.id());
    };
    for (catalog::Table* table : draft_.catalog.tables.EditIf(is_affected)) {
      table->clear_is_unwritten();
    }
    new_catalog_ = std::make_shared<const catalog::Catalog>(draft_.catalog);
    lock_set_ = ddl::GetLockSet(*snapshot_->catalog, *new_catalog_, draft_);
    changed_row_table_ids_ = written_table_ids_;
    lock_purpose_ = stage_ != nullptr && stage_->HasLocked(lock_set_.exclusive_table_ids,
                                                           LockPurpose::kDefinitions)
                        ? LockPurpose::kRows
                        : LockPurpose::kDefinitions;
    if (stage_ != nullptr && stage_->HasParticipants()) AddShardWrites();
  }

  ddl::ChangePlan MakePlan() const {
    const catalog::CatalogPtr validated_catalog =
        stage_ != nullptr
            ? stage_->MakeValidatedCatalog(*new_catalog_, request_.written_shard_table_ids)
            : snapshot_->catalog;
    return ddl::PlanChange(*validated_catalog, *new_catalog_, draft_, changed_row_table_ids_,
                           job_id_ != 0 ? job_id_ : snapshot_->catalog->version());
  }

  // Nobody may see the writes on shards between their commit and that of the catalog.
  void AddShardWrites() {
    const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(snapshot_->catalog);
    for (TableId id : ddl::FindInteractingTables(*stored_catalog, stage_->used_table_ids())) {
      const catalog::Table* table = stored_catalog->FindTable(id);
      if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) continue;
      changed_row_table_ids_.insert(id);
      if (snapshot_->catalog->FindTable(id) == nullptr) continue;
      lock_set_.schema_table_ids.insert(id);
      if (KINTSUGI_SAFETY_RULE("written_tables_locked")) lock_set_.exclusive_table_ids.insert(id);
    }
  }

  Task<Status> AcquireSchemaLocks() {
    CO_RETURN_IF_ERROR(co_await RollBack());
    std::set<TableId> table_ids = lock_set_.schema_table_ids;
    // Writes were computed under the locks that are held, so those must stay.
    if (request_.effects.empty() && stage_ == nullptr) locks_.Release();
    co_return co_await interruption_.Run(locks_.Acquire(std::move(table_ids)));
  }

  Status CheckReferenceWrites() const {
    // Another transaction has since written a referencing table for the first time.
    if (stage_ == nullptr && RemovesReferencedKeys(*snapshot_->catalog, request_.effects)) {
      return MakeConcurrentSchemaChangeError();
    }
    for (TableId id : written_table_ids_) {
      const catalog::Table* expected = request_.edited->result->FindTable(id);
      const catalog::Table* actual = new_catalog_->FindTable(id);
      if ((expected == nullptr) != (actual == nullptr) ||
          (actual != nullptr && !catalog::IsSameDefinition(*actual, *expected))) {
        return MakeConcurrentSchemaChangeError();
      }
    }
    return {};
  }

  Task<Status> DryRun() {
    catalog::CatalogPtr catalog = snapshot_->catalog;
    if (plan_.is_staged()) {
      const auto staged_catalog = std::make_shared<const catalog::Catalog>(MakeStagedCatalog());
      Task<Status> staging =
          DryRunMigration(service_, std::exchange(catalog, staged_catalog), staged_catalog, {});
      CO_RETURN_IF_ERROR(co_await staging);
    }
    Task<Status> migration =
        DryRunMigration(service_, catalog, new_catalog_, MakeMigrationOptions());
    CO_RETURN_IF_ERROR(co_await migration);
    dry_run_catalog_version_ = snapshot_->catalog->version();
    dry_run_object_count_ = plan_.job.objects_size();
    co_return Status();
  }

  // The other shards check their space while they build the hidden indexes.
  Task<Status> CheckStagingSpace() {
    checked_staging_estimates_ = plan_.staging_size_estimates;
    rpc::SpaceReservation reservation;  // The transaction's own writes take this space at once.
    Task<Status> check =
        CheckMigrationSpace(service_, locks_.shard_runner(), checked_staging_estimates_,
                            &reservation, ShardScope::kParticipants);
    co_return ConvertStageError(co_await interruption_.Run(std::move(check)));
  }

  Task<Status> StageAndValidate() {
    locks_.ReleaseExclusive();
    if (plan_.is_staged()) {
      metadata::SchemaChange change = MakeSchemaChange(*snapshot_->catalog, MakeStagedCatalog());
      locks_.AddTo(&change, false);
      const Status status = co_await service_.metadata().CommitSchemaChange(std::move(change));
      if (status.HasCode(metadata::kCatalogVersionConflict)) co_return Status();
      CO_RETURN_IF_ERROR(ConvertStageError(status));
      job_id_ = plan_.job.id();
      reserved_group_ids_ = draft_.created_colocation_ids;
      KINTSUGI_PROBE("schema.staged");
    }
    CO_RETURN_IF_ERROR(ConvertStageError(co_await interruption_.Run(MoveAndValidate())));
    KINTSUGI_PROBE("schema.validated");
    finished_plan_ = plan_;
    co_return Status();
  }

  catalog::Definitions MakeStagedCatalog() const {
    catalog::Definitions data = snapshot_->catalog->definitions();
    catalog::SchemaJob& job = *data.header.add_schema_jobs();
    job = plan_.job;
    job.mutable_table_ids()->Add(locks_.table_ids().begin(), locks_.table_ids().end());
    data.header.set_last_colocation_id(draft_.catalog.header.last_colocation_id());
    for (ColocationId id : job.colocation_ids()) {
      if (snapshot_->catalog->FindGroup(id) != nullptr) continue;
      catalog::ColocationGroup& group = *data.header.add_groups();
      group = *new_catalog_->FindGroup(id);
      group.clear_is_default();
    }
    return data;
  }

  Task<Status> MoveAndValidate() {
    for (ColocationId group_id : plan_.job.colocation_ids()) {
      // An open transaction maintains a hidden index by itself, when its writes are repeated.
      if (plan_.moves.empty() && plan_.validations.empty()) break;
      CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(group_id, plan_.fenced_table_ids));
    }
    for (const ddl::TableMove& move : plan_.moves) {
      CO_RETURN_IF_ERROR(co_await MoveTable(service_, locks_, move, &moved_rows_));
    }
    CO_ASSIGN_OR_RETURN(const ReferenceSnapshotPtr references, MakeChangedReferences());
    for (const ddl::Validation& validation : plan_.validations) {
      CO_RETURN_IF_ERROR(co_await RunValidation(service_, locks_.shard_runner(), *new_catalog_,
                                                references, validation));
    }
    for (const ddl::IndexBuild& build : plan_.index_builds) {
      CO_RETURN_IF_ERROR(co_await BuildIndex(service_, locks_, build));
    }
    co_return co_await CheckMigrationSpace(service_, locks_.shard_runner(), plan_.size_estimates,
                                           &space_reservation_);
  }

  // The transaction's writes, and what its edits do to reference rows.
  Result<std::string> MakeReferenceChange() const {
    const catalog::Catalog& old_catalog = *snapshot_->catalog;
    std::string change;
    std::set<TableId> replaced_ids;
    std::set<TableId> table_ids = written_table_ids_;
    table_ids.insert(lock_set_.exclusive_table_ids.begin(), lock_set_.exclusive_table_ids.end());
    for (TableId id : table_ids) {
      const catalog::Table* old_table = old_catalog.FindTable(id);
      const catalog::Table* new_table = new_catalog_->FindTable(id);
      const bool was_reference =
          old_table != nullptr && old_table->kind() == catalog::TABLE_REFERENCE;
      if (!was_reference && !written_table_ids_.contains(id)) continue;
      const bool is_cleared = new_table == nullptr || draft_.truncated_table_ids.contains(id);
      if (!is_cleared && old_table != nullptr &&
          !ddl::HasNewInitialValues(*old_table, *new_table)) {
        continue;
      }
      // Replaces the table's whole content.
      storage::AppendClearedTable(id, &change);
      replaced_ids.insert(id);
      if (is_cleared) continue;
      RETURN_IF_ERROR(
          AppendPaddedRows(*new_table, *snapshot_->references->Apply(written_rows_), &change));
    }
    std::string writes = written_rows_ + moved_rows_;
    if (replaced_ids.empty()) return writes;
    const storage::ReferenceChangeView view(writes);
    for (const storage::RowView& row : view.deleted_rows) {
      if (!replaced_ids.contains(row.table_id)) storage::AppendDeletedRow(row, &change);
    }
    for (const storage::RowView& row : view.upserted_rows) {
      if (!replaced_ids.contains(row.table_id)) storage::AppendUpsertedRow(row, &change);
    }
    return change;
  }

  Result<ReferenceSnapshotPtr> MakeChangedReferences() const {
    ASSIGN_OR_RETURN(const std::string change, MakeReferenceChange());
    return snapshot_->references->Apply(change);
  }

  ddl::MigrationOptions MakeMigrationOptions() const {
    ddl::MigrationOptions options{.truncated_table_ids = draft_.truncated_table_ids,
                                  .conversions = draft_.conversions};
    for (const ddl::TableMove& move : plan_.moves) {
      if (move.colocation_id != 0)
        options.staged_table_names[move.table_id] = move.staged_table_name;
    }
    for (const ddl::IndexBuild& build : plan_.index_builds) {
      options.hidden_index_names[catalog::GetPhysicalIndexName(build.index_id)] = build.hidden_name;
    }
    return options;
  }

  // Returns it without its shards and its catalog.
  Result<catalog::PendingCommit> MakeCommit() const {
    ASSIGN_OR_RETURN(const rpc::SpaceReservation reservation,
                     CheckSpaceWithRootPages(service_, space_reservation_, snapshot_->catalog,
                                             new_catalog_, MakeMigrationOptions()));
    catalog::PendingCommit commit;
    commit.set_space_reservation(reservation.SerializeAsString());
    ASSIGN_OR_RETURN(*commit.mutable_reference_change(), MakeReferenceChange());
    RETURN_IF_ERROR(CheckReferenceChangeSize(commit.reference_change().size()));
    if (!commit.reference_change().empty()) {
      RETURN_IF_ERROR(
          CheckReferenceGrowth(*new_catalog_, *snapshot_->references,
                               *snapshot_->references->Apply(commit.reference_change())));
    }
    const bool changes_reference_table =
        std::ranges::any_of(lock_set_.exclusive_table_ids, [this](TableId id) {
          return snapshot_->catalog->FindTable(id)->kind() == catalog::TABLE_REFERENCE;
        });
    if (changes_reference_table) storage::MarkSchemaChange(commit.mutable_reference_change());
    *commit.mutable_row_migration() = SerializeMigrationOptions(MakeMigrationOptions());
    std::map<catalog::ObjectId, PrivateSequence> counters;
    for (const auto& [id, value] : draft_.sequence_restarts) counters[id] = {value};
    for (const auto& [id, counter] : request_.sequences) {
      const catalog::Sequence* sequence = new_catalog_->FindSequence(id);
      if (counter->used_id == 0 || sequence == nullptr) continue;
      counters[id] = *counter;
    }
    for (const auto& [id, counter] : counters) {
      catalog::PendingCommit::SequenceValue& value = *commit.add_sequence_values();
      value.set_sequence_id(id);
      value.set_value(counter.last_value);
      value.set_is_called(counter.is_called);
    }
    return commit;
  }

  // Returns the conditions of the command that publishes or announces the commit.
  metadata::SchemaChange MakeConditions() const {
    metadata::SchemaChange conditions;
    for (const auto& [id, counter] : request_.sequences) {
      const catalog::Sequence* sequence = new_catalog_->FindSequence(id);
      if (sequence == nullptr || !counter->known_counter || !counter->assigned_bounds) continue;
      *conditions.add_sequence_guards() = counter->MakeGuard(*sequence);
    }
    return conditions;
  }

  // Discards the work of step 2.
  void DiscardWork() {
    locks_.ReleaseExclusive();
    dry_run_object_count_.reset();
    finished_plan_.reset();
    reserved_group_ids_.clear();
    moved_rows_.clear();
    space_reservation_.Clear();
    if (job_id_ != 0) KINTSUGI_PROBE("schema.rolled_back");
  }

  Task<Status> RollBack() {
    DiscardWork();
    co_return ConvertStageError(co_await RollBackJob(service_, std::exchange(job_id_, 0)));
  }

  bool OwnsJob() const {
    return catalog::FindJob(service_.metadata().snapshot()->catalog->data(), job_id_) != nullptr;
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  Interruption& interruption_;
  const SchemaCommitRequest request_;
  TransactionStage* const stage_ = request_.stage;
  const std::string written_rows_;
  std::set<TableId> written_table_ids_;

  // The result of the last Rebase.
  metadata::SnapshotPtr snapshot_;
  uint64_t dry_run_catalog_version_ = 0;
  ddl::Draft draft_;
  catalog::CatalogPtr new_catalog_;
  ddl::LockSet lock_set_;
  LockPurpose lock_purpose_ = LockPurpose::kDefinitions;  // Of the exclusive locks still missing.
  std::set<TableId> changed_row_table_ids_;
  ddl::ChangePlan plan_;

  // The work of step 2.
  uint64_t job_id_ = 0;
  std::vector<ColocationId> reserved_group_ids_;
  std::optional<ddl::ChangePlan> finished_plan_;
  std::string moved_rows_;
  rpc::SpaceReservation space_reservation_;

  std::optional<int> dry_run_object_count_;  // The staged objects of the last dry run.
  std::vector<ddl::SizeEstimate> checked_staging_estimates_;
  bool is_prepared_ = false;
};

}  // namespace

Task<Result<bool>> ValidateLastEdit(SchemaService& service, SchemaLocks& locks,
                                    Interruption& interruption, SchemaCommitRequest request,
                                    const EditedCatalog* previous, const EditedCatalog& edited) {
  SchemaCommit commit(service, locks, interruption, std::move(request));
  co_return co_await commit.ValidateLastEdit(previous, edited);
}

Task<Result<bool>> ValidateObjects(SchemaService& service, SchemaLocks& locks,
                                   Interruption& interruption, SchemaCommitRequest request,
                                   ddl::Draft draft, std::set<catalog::ObjectId> object_ids) {
  SchemaCommit commit(service, locks, interruption, std::move(request));
  co_return co_await commit.ValidateObjects(std::move(draft), object_ids);
}

Task<Status> CommitSchemaEdits(SchemaService& service, SchemaLocks& locks,
                               Interruption& interruption, SchemaCommitRequest request) {
  SchemaCommit commit(service, locks, interruption, std::move(request));
  co_return co_await RunJob(service, locks, interruption, commit);
}

}  // namespace kintsugi::coordinator
