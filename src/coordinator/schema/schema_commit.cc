#include "coordinator/schema/schema_commit.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/index_build.h"
#include "coordinator/schema/reference_commit.h"
#include "coordinator/schema/table_move.h"
#include "io/future.h"
#include "io/long_work.h"
#include "sql/ddl/change_plan.h"
#include "storage/execution/database.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

Status ValidateLocally(const std::string& sql, const storage::ReferenceSnapshot& references) {
  ASSIGN_OR_RETURN(const std::unique_ptr<storage::Database> database,
                   storage::Database::OpenLocal());
  rpc::Statement statement;
  statement.set_sql(sql);
  return database->Execute(statement, {.reference_snapshot = &references}).status;
}

Status ExecuteDryRuns(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                      const ddl::MigrationOptions& options) {
  for (const std::string& script : ddl::GenerateDryRuns(old_catalog, new_catalog, options)) {
    ASSIGN_OR_RETURN(const auto database, storage::Database::OpenLocal());
    const Status status = database->ExecuteScript(script).status;
    if (status.ok()) continue;
    if (!status.HasCode(sqlstate::kInternalError)) return status;
    return MakeError(sqlstate::kFeatureNotSupported,
                     "the definition is not supported by the storage engine: {}",
                     status.error().message);
  }
  return {};
}

Task<Status> ValidateShard(ShardRunner* runner, ShardId shard_id, rpc::Statement statement) {
  const Result<std::string> rows = co_await runner->Read(shard_id, std::move(statement));
  co_return rows.status();
}

class SchemaCommit {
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

  Task<Status> Run() {
    Status status;
    while (status.ok() && !is_published_) status = co_await RunStep();
    if (status.ok() || status.HasCode(sqlstate::kOutcomeUnknown)) co_return status;
    // Without its operation, a failure may be only an effect of the rollback by another
    // coordinator.
    if (operation_id_ != 0 && !OwnsOperation()) co_return MakeLostOperationError();
    // If this fails, recovery rolls the operation back.
    (void)co_await RollBack();
    co_return status;
  }

 private:
  // Replays the edits, and does the first thing that the result still needs.
  Task<Status> RunStep() {
    CO_RETURN_IF_ERROR(Replay());
    if (!locks_.Covers(lock_set_.schema_table_ids)) co_return co_await AcquireSchemaLocks();
    CO_RETURN_IF_ERROR(ddl::CheckForeignKeyDistribution(*new_catalog_));
    CO_RETURN_IF_ERROR(CheckReferenceWrites());
    plan_ = ddl::PlanChange(*snapshot_->catalog, *new_catalog_, draft_, written_table_ids_,
                            operation_id_ != 0 ? operation_id_ : snapshot_->catalog->version());
    // The staged objects change if a table that was unwritten is written.
    if (operation_id_ == 0 && dry_run_object_count_ != plan_.operation.objects_size()) {
      co_return co_await DryRun();
    }
    const bool has_work =
        !plan_.moves.empty() || !plan_.validations.empty() || !plan_.index_builds.empty();
    if (finished_plan_.has_value() ? !plan_.IsSameWork(*finished_plan_) : has_work) {
      if (finished_plan_.has_value()) co_return co_await RollBack();
      co_return co_await StageAndValidate();
    }
    if (!locks_.CoversExclusively(lock_set_.exclusive_table_ids)) {
      co_return co_await interruption_.Run(locks_.AcquireExclusive(lock_set_.exclusive_table_ids));
    }
    co_return co_await Publish();
  }

  Status Replay() {
    snapshot_ = service_.metadata().snapshot();
    if (operation_id_ != 0 && !OwnsOperation()) return MakeLostOperationError();
    draft_ = {.catalog = snapshot_->catalog->data(),
              .reserved_colocation_ids = reserved_group_ids_};
    RemoveOperation(operation_id_, &draft_.catalog);
    ddl::RemoveUnusedGroups(&draft_.catalog);
    RETURN_IF_ERROR(ReplayEdits(request_.edits, &draft_));
    ddl::RemoveUnusedGroups(&draft_.catalog);
    new_catalog_ = std::make_shared<const catalog::Catalog>(draft_.catalog);
    lock_set_ = ddl::GetLockSet(*snapshot_->catalog, *new_catalog_, draft_);
    return {};
  }

  Task<Status> AcquireSchemaLocks() {
    CO_RETURN_IF_ERROR(co_await RollBack());
    std::set<TableId> table_ids = lock_set_.schema_table_ids;
    // Reference writes were computed under the locks that are held, so those must stay.
    if (request_.effects.empty()) locks_.Release();
    co_return co_await interruption_.Run(locks_.Acquire(std::move(table_ids)));
  }

  Status CheckReferenceWrites() const {
    if (RemovesReferencedKeys(*snapshot_->catalog, request_.effects)) {
      return sql::MakeUnsupportedError(
          "a transaction with both a schema change and a removal of referenced keys");
    }
    for (TableId id : written_table_ids_) {
      const catalog::Table* expected = request_.private_catalog->FindTable(id);
      const catalog::Table* actual = new_catalog_->FindTable(id);
      if ((expected == nullptr) != (actual == nullptr) ||
          (actual != nullptr && actual->SerializeAsString() != expected->SerializeAsString())) {
        return MakeError(sqlstate::kSerializationFailure,
                         "could not serialize access due to a concurrent schema change");
      }
    }
    return {};
  }

  Task<Status> DryRun() {
    const catalog::CatalogPtr old_catalog = snapshot_->catalog;
    const catalog::CatalogPtr staged_catalog =
        plan_.is_staged() ? std::make_shared<const catalog::Catalog>(MakeStagedCatalog()) : nullptr;
    auto work = [old_catalog, staged_catalog, new_catalog = new_catalog_,
                 options = MakeMigrationOptions()]() -> Status {
      if (staged_catalog == nullptr) return ExecuteDryRuns(*old_catalog, *new_catalog, options);
      RETURN_IF_ERROR(ExecuteDryRuns(*old_catalog, *staged_catalog, {}));
      return ExecuteDryRuns(*staged_catalog, *new_catalog, options);
    };
    const Future<Status> result = RunInBackground(service_.loop(), Lane::kGeneral, std::move(work));
    CO_RETURN_IF_ERROR(co_await result);
    dry_run_object_count_ = plan_.operation.objects_size();
    co_return Status();
  }

  Task<Status> StageAndValidate() {
    locks_.ReleaseExclusive();
    if (plan_.is_staged()) {
      metadata::SchemaChange change = MakeSchemaChange(*snapshot_->catalog, MakeStagedCatalog());
      locks_.AddTo(&change, false);
      const Status status = co_await service_.metadata().CommitSchemaChange(std::move(change));
      if (status.HasCode(metadata::kCatalogVersionConflict)) co_return Status();
      CO_RETURN_IF_ERROR(ConvertStageError(status));
      operation_id_ = plan_.operation.id();
      reserved_group_ids_ = draft_.created_colocation_ids;
      KINTSUGI_PROBE("schema.staged");
    }
    CO_RETURN_IF_ERROR(ConvertStageError(co_await interruption_.Run(MoveAndValidate())));
    KINTSUGI_PROBE("schema.validated");
    finished_plan_ = plan_;
    co_return Status();
  }

  catalog::CatalogData MakeStagedCatalog() const {
    catalog::CatalogData data = snapshot_->catalog->data();
    catalog::PendingOperation& operation = *data.add_pending_operations();
    operation = plan_.operation;
    operation.mutable_table_ids()->Add(locks_.table_ids().begin(), locks_.table_ids().end());
    data.set_last_colocation_id(draft_.catalog.last_colocation_id());
    for (ColocationId id : operation.colocation_ids()) {
      if (snapshot_->catalog->FindGroup(id) != nullptr) continue;
      catalog::ColocationGroup& group = *data.add_groups();
      group = *new_catalog_->FindGroup(id);
      group.clear_is_default();
    }
    return data;
  }

  Task<Status> MoveAndValidate() {
    for (ColocationId group_id : plan_.operation.colocation_ids()) {
      // An open transaction maintains a hidden index by itself, when its writes are repeated.
      if (plan_.moves.empty() && plan_.validations.empty()) break;
      CO_RETURN_IF_ERROR(co_await locks_.FenceGroup(group_id));
    }
    for (const ddl::TableMove& move : plan_.moves) {
      CO_RETURN_IF_ERROR(co_await MoveTable(service_, move, &moved_rows_));
    }
    const ReferenceSnapshotPtr references = snapshot_->references->Apply(MakeReferenceChange());
    for (const ddl::Validation& validation : plan_.validations) {
      CO_RETURN_IF_ERROR(co_await Validate(validation, references));
    }
    for (const ddl::IndexBuild& build : plan_.index_builds) {
      CO_RETURN_IF_ERROR(co_await BuildIndex(service_, locks_, build));
    }
    co_return Status();
  }

  Task<Status> Validate(ddl::Validation validation, ReferenceSnapshotPtr references) {
    if (validation.colocation_id == 0) {
      auto work = [sql = validation.sql, references] { return ValidateLocally(sql, *references); };
      Task<Status> result = RunLongWork(service_.loop(), std::move(work));
      co_return co_await result;
    }
    rpc::Statement statement;
    statement.set_sql(validation.sql);
    *statement.mutable_context() = request_.statement_context;
    if (validation.input_table_id != 0) {
      *statement.add_inputs() =
          ExportRows(*new_catalog_->FindTable(validation.input_table_id), *references);
    }
    Task<Status> visit = service_.VisitShards(
        service_.ListShards(validation.colocation_id),
        [&](ShardId id) { return ValidateShard(&service_.shard_runner(), id, statement); });
    co_return co_await visit;
  }

  // The transaction's writes, and what its edits do to reference rows.
  std::string MakeReferenceChange() const {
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
      snapshot_->references->Apply(written_rows_)->VisitRows(id, [&](const storage::RowView& row) {
        std::string values(row.values);
        PadRow(*new_table, &values);
        storage::AppendUpsertedRow({row.row_id, values, id, row.is_retiring}, &change);
      });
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

  ddl::MigrationOptions MakeMigrationOptions() const {
    ddl::MigrationOptions options{.truncated_table_ids = draft_.truncated_table_ids};
    for (const ddl::TableMove& move : plan_.moves) {
      if (move.colocation_id != 0)
        options.staged_table_names[move.table_id] = move.staged_table_name;
    }
    for (const ddl::IndexBuild& build : plan_.index_builds) {
      options.hidden_index_names[catalog::GetPhysicalIndexName(build.index_id)] = build.hidden_name;
    }
    return options;
  }

  Task<Status> Publish() {
    KINTSUGI_PROBE("schema.locked");
    metadata::SchemaChange change =
        MakeSchemaChange(*snapshot_->catalog, draft_.catalog, MakeMigrationOptions());
    std::string reference_change = MakeReferenceChange();
    if (const size_t size_bytes = reference_change.size(); size_bytes > 0) {
      CO_RETURN_IF_ERROR(CheckReferenceChangeSize(size_bytes));
      *change.mutable_reference_change() = std::move(reference_change);
    }
    for (const auto& entry : draft_.sequence_restarts) {
      metadata::SequenceReset& reset = *change.add_sequence_resets();
      reset.set_sequence_id(entry.first);
      reset.set_value(entry.second);
    }
    locks_.AddTo(&change, true);
    const Status status = co_await service_.metadata().CommitSchemaChange(std::move(change));
    is_published_ = status.ok();
    if (status.HasCode(metadata::kCatalogVersionConflict)) co_return Status();
    co_return status.HasCode(metadata::kLockLost) ? ConvertStageError(status) : status;
  }

  // Discards the work of step 2.
  Task<Status> RollBack() {
    locks_.ReleaseExclusive();
    dry_run_object_count_.reset();
    finished_plan_.reset();
    reserved_group_ids_.clear();
    moved_rows_.clear();
    if (operation_id_ == 0) co_return Status();
    KINTSUGI_PROBE("schema.rolled_back");
    const uint64_t operation_id = std::exchange(operation_id_, 0);
    co_return ConvertStageError(co_await service_.EndOperation(operation_id, false));
  }

  bool OwnsOperation() const {
    return FindOperation(service_.metadata().snapshot()->catalog->data(), operation_id_) != nullptr;
  }

  static Status MakeLostOperationError() {
    return MakeError(sqlstate::kSerializationFailure,
                     "the schema change was rolled back after its coordinator lost its session");
  }

  SchemaService& service_;
  SchemaLocks& locks_;
  Interruption& interruption_;
  const SchemaCommitRequest request_;
  const std::string written_rows_;
  std::set<TableId> written_table_ids_;

  // The latest replay.
  metadata::SnapshotPtr snapshot_;
  ddl::Draft draft_;
  catalog::CatalogPtr new_catalog_;
  ddl::LockSet lock_set_;
  ddl::ChangePlan plan_;

  // The work of step 2.
  uint64_t operation_id_ = 0;
  std::vector<ColocationId> reserved_group_ids_;
  std::optional<ddl::ChangePlan> finished_plan_;
  std::string moved_rows_;

  std::optional<int> dry_run_object_count_;  // The staged objects of the last dry run.
  bool is_published_ = false;
};

}  // namespace

Task<Status> CommitSchemaEdits(SchemaService& service, SchemaLocks& locks,
                               Interruption& interruption, SchemaCommitRequest request) {
  SchemaCommit commit(service, locks, interruption, std::move(request));
  co_return co_await commit.Run();
}

}  // namespace kintsugi::coordinator
