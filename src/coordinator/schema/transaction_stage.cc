#include "coordinator/schema/transaction_stage.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "coordinator/schema/dry_run.h"
#include "coordinator/schema/job_runner.h"
#include "coordinator/schema/migration_space.h"
#include "coordinator/schema/pending_commit.h"
#include "io/future.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

// An exclusive lock that takes longer may be waiting for statements that wait for this transaction.
constexpr int64_t kDrainDelayUs = 50 * kMicrosecondsPerMillisecond;

void AddGroupId(ColocationId group_id, catalog::SchemaJob& job) {
  if (group_id != 0 && !ddl::Contains(job.colocation_ids(), group_id)) {
    job.add_colocation_ids(group_id);
  }
}

// No other transaction chooses the group, since it is not a default one.
void AddNewGroup(const catalog::ColocationGroup& group, catalog::SchemaJob& job,
                 catalog::Definitions* data) {
  if (std::ranges::count(data->header.groups(), group.id(), &catalog::ColocationGroup::id) != 0)
    return;
  (*data->header.add_groups() = group).clear_is_default();
  AddGroupId(group.id(), job);
}

// Makes MakeSchemaChange raise the schema versions of the job's groups.
void RaiseSchemaVersions(catalog::SchemaJob& job) { job.set_attempt(job.attempt() + 1); }

Task<Status> AwaitStatus(Future<Status> future) { co_return co_await future; }

}  // namespace

TransactionStage::~TransactionStage() {
  if (job_id_ != 0 && !is_committing_) service_.RollBackInBackground(job_id_);
}

std::map<TableId, catalog::ColumnId> TransactionStage::GetLastColumnIds() const {
  std::map<TableId, catalog::ColumnId> column_ids;
  for (const auto& [id, table] : validated_tables_) {
    if (table.kind() != catalog::TABLE_REFERENCE) column_ids[id] = table.last_column_id();
  }
  return column_ids;
}

Status TransactionStage::CheckIntact() const {
  if (job_id_ == 0 ||
      catalog::FindJob(service_.metadata().snapshot()->catalog->data(), job_id_) != nullptr) {
    return failure_;
  }
  return MakeLostJobError();
}

bool TransactionStage::IsEmpty(TableId table_id, const std::set<TableId>& written_table_ids) const {
  const catalog::Table* table = service_.metadata().snapshot()->catalog->FindTable(table_id);
  return !written_table_ids.contains(table_id) &&
         (table == nullptr || unwritten_table_ids_.contains(table_id) ||
          (table->is_unwritten() && table->kind() != catalog::TABLE_REFERENCE));
}

catalog::CatalogPtr TransactionStage::MakeValidatedCatalog(
    const catalog::Catalog& new_catalog, const std::set<TableId>& written_table_ids) const {
  const catalog::CatalogPtr& published_catalog = service_.metadata().snapshot()->catalog;
  if (validated_tables_.empty()) return published_catalog;
  catalog::Definitions data = published_catalog->definitions();
  for (auto [id, table] : validated_tables_) {
    const catalog::Table* new_table = new_catalog.FindTable(id);
    // A rollback to a savepoint has undone create_reference_table.
    if (table.kind() == catalog::TABLE_REFERENCE && new_table != nullptr &&
        new_table->kind() != catalog::TABLE_REFERENCE) {
      table = *new_table;
    }
    table.set_is_unwritten(IsEmpty(id, written_table_ids));
    data.tables.Put(table);
  }
  return std::make_shared<const catalog::Catalog>(std::move(data));
}

Task<Status> TransactionStage::Begin(std::set<TableId> table_ids) {
  if (HasParticipants() || !shards_.ListLockedTables().empty()) table_ids.clear();
  // This lock shows that the job has a driver, even if all its tables are new.
  table_ids.insert(locks_.DrawPseudoTableId());
  CO_RETURN_IF_ERROR(co_await interruption_.Run(locks_.Acquire(std::move(table_ids))));
  has_begun_ = true;
  co_return Status();
}

Task<Status> TransactionStage::AcquireSchemaLocks(std::set<TableId> table_ids) {
  used_table_ids_.merge(shards_.ListLockedTables());
  table_ids.insert(used_table_ids_.begin(), used_table_ids_.end());
  if (!locks_.Covers(table_ids)) {
    CO_RETURN_IF_ERROR(co_await interruption_.Run(locks_.Acquire(std::move(table_ids))));
  }
  co_return shards_.ReleaseTableLocks();
}

bool TransactionStage::HasLocked(const std::set<TableId>& table_ids, LockPurpose purpose) const {
  return std::ranges::includes(
      purpose == LockPurpose::kDefinitions ? alterable_table_ids_ : locked_table_ids_, table_ids);
}

Task<Status> TransactionStage::LockTables(std::set<TableId> table_ids, LockPurpose purpose) {
  const catalog::CatalogPtr old_catalog = service_.metadata().snapshot()->catalog;
  std::erase_if(table_ids, [&](TableId id) {
    return HasLocked({id}, purpose) || old_catalog->FindTable(id) == nullptr;
  });
  if (table_ids.empty()) co_return Status();
  CO_RETURN_IF_ERROR(co_await AcquireSchemaLocks(table_ids));
  const Status drain_status = co_await DrainTables(table_ids, purpose);
  const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
  Task<Status> update = UpdateJob([&](catalog::SchemaJob& job) {
    job.clear_draining_table_ids();
    if (!drain_status.ok()) return;
    RaiseSchemaVersions(job);
    for (const TableId id : table_ids) {
      if (!locked_table_ids_.contains(id)) job.add_locked_table_ids(id);
      if (const auto* table = catalog->FindTable(id)) AddGroupId(table->colocation_id(), job);
    }
  });
  const Status status = co_await update;
  locks_.ReleaseExclusive();
  CO_RETURN_IF_ERROR(drain_status);
  CO_RETURN_IF_ERROR(status);
  for (const TableId id : table_ids) {
    if (IsEmpty(id, {})) unwritten_table_ids_.insert(id);
    if (purpose == LockPurpose::kDefinitions) alterable_table_ids_.insert(id);
    // A writer that an earlier lock for rows did not wait for may have prepared since.
    fenced_table_ids_.erase(id);
  }
  locked_table_ids_.merge(table_ids);
  co_return Status();
}

// The lock has raised the schema version, so a fenced shard refuses the delayed WRITE, PREPARE or
// COMMIT of a statement that has lost its locks. Only its prepared writes can still commit.
Task<Status> TransactionStage::LockAndFenceTables(std::set<TableId> table_ids,
                                                  LockPurpose purpose) {
  CO_RETURN_IF_ERROR(co_await LockTables(table_ids, purpose));
  const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
  std::map<ColocationId, std::set<TableId>> unfenced_ids;
  for (const TableId id : table_ids) {
    if (fenced_table_ids_.contains(id) || IsEmpty(id, {})) continue;
    const ColocationId group_id = catalog->FindTable(id)->colocation_id();
    if (group_id != 0) unfenced_ids[group_id].insert(id);
  }
  for (const auto& [group_id, ids] : unfenced_ids) {
    Task<Status> fence = interruption_.Run(locks_.FenceGroup(group_id, ids, FenceScope::kPrepared));
    CO_RETURN_IF_ERROR(ConvertStageError(co_await fence));
  }
  fenced_table_ids_.merge(table_ids);
  co_return Status();
}

bool TransactionStage::HasFenced(const std::set<TableId>& table_ids, LockPurpose purpose) const {
  // A table that is not published is fenced without a lock.
  return std::ranges::all_of(table_ids, [&](TableId id) {
    return fenced_table_ids_.contains(id) &&
           (!locked_table_ids_.contains(id) || HasLocked({id}, purpose));
  });
}

Task<Status> TransactionStage::DrainTables(std::set<TableId> table_ids, LockPurpose purpose) {
  // The lock would wait too, but the tables are blocked once it takes longer than kDrainDelayUs.
  CO_RETURN_IF_ERROR(co_await interruption_.Run(locks_.WaitForCoordinators()));
  const Promise<Status> result(service_.loop());
  TaskScope scope;
  scope.Spawn(ForwardResult(locks_.AcquireExclusive(table_ids, purpose), result));
  const Future<Status> future = result.GetFuture();
  const std::optional<Status> early_status = co_await future.WaitFor(kDrainDelayUs);
  if (early_status) co_return *early_status;
  if (HasParticipants() || !locked_table_ids_.empty()) {
    // The new schema version returns the writes that wait for this transaction's row locks to their
    // coordinators, where they release these tables.
    KINTSUGI_PROBE("schema.tables_draining");
    Task<Status> update = UpdateJob([&](catalog::SchemaJob& job) {
      job.mutable_draining_table_ids()->Assign(table_ids.begin(), table_ids.end());
      RaiseSchemaVersions(job);
      for (const ShardId id : shards_.ListParticipants()) {
        const metadata::Shard* shard = service_.metadata().snapshot()->FindShard(id);
        if (shard != nullptr) AddGroupId(shard->colocation_id, job);
      }
    });
    CO_RETURN_IF_ERROR(co_await update);
    CO_RETURN_IF_ERROR(co_await MigrateParticipants());
  }
  // Workers end any other deadlock, by aborting this transaction.
  shards_.SetBusy(false);
  const Status status = co_await interruption_.Run(AwaitStatus(future));
  shards_.SetBusy(true);
  co_return status;
}

Task<Status> TransactionStage::AdvanceStaging(std::shared_ptr<const EditedCatalog> edited,
                                              std::vector<catalog::Table> tables,
                                              std::set<TableId> written_table_ids) {
  const catalog::CatalogPtr catalog = edited->base;
  std::set<TableId> staged_ids;
  for (const catalog::Table& table : tables) staged_ids.insert(table.id());
  std::set<TableId> table_ids = ddl::FindInteractingTables(*catalog, staged_ids);
  table_ids.merge(ddl::FindInteractingTables(*edited->result, staged_ids));
  std::erase_if(table_ids, [&](TableId id) { return catalog->FindTable(id) == nullptr; });
  if (!locks_.Covers(table_ids)) co_return co_await AcquireSchemaLocks(table_ids);
  std::erase_if(table_ids, [&](TableId id) {
    return catalog->FindTable(id)->kind() == catalog::TABLE_REFERENCE;
  });
  if (!HasFenced(table_ids) && KINTSUGI_SAFETY_RULE("staged_tables_locked")) {
    co_return co_await LockAndFenceTables(table_ids);
  }
  if (HasPendingCommit(*catalog)) co_return co_await interruption_.Run(locks_.WaitForCommits());
  std::vector<ddl::SizeEstimate> estimates = EstimateStaging(catalog, tables, written_table_ids);
  if (!estimates.empty() && estimates != checked_estimates_) {
    Task<Status> check =
        CheckMigrationSpace(service_, locks_.shard_runner(), estimates, &space_reservation_);
    CO_RETURN_IF_ERROR(ConvertStageError(co_await interruption_.Run(std::move(check))));
    checked_estimates_ = std::move(estimates);
    co_return Status();
  }

  catalog::Definitions data = catalog->definitions();
  data.header.set_last_object_id(edited->draft.catalog.header.last_object_id());
  data.header.set_last_colocation_id(edited->draft.catalog.header.last_colocation_id());
  catalog::SchemaJob& job = EditJob(&data);
  std::map<TableId, catalog::Table> validated_tables = validated_tables_;
  for (const catalog::Table& table : tables) {
    ddl::PutTable(table, job.mutable_staged_tables());
    AddGroupId(table.colocation_id(), job);
    if (const auto* group = edited->result->FindGroup(table.colocation_id())) {
      AddNewGroup(*group, job, &data);
    }
    if (const catalog::Table* published_table = catalog->FindTable(table.id())) {
      validated_tables.try_emplace(table.id(), *published_table);
    }
    catalog::Table& validated_table = validated_tables[table.id()];
    validated_table =
        table.kind() != catalog::TABLE_REFERENCE && IsEmpty(table.id(), written_table_ids)
            ? table
            : ddl::RemoveUnvalidatedRules(table, validated_table);
  }
  const auto staged_catalog = std::make_shared<const catalog::Catalog>(data);
  Task<Status> dry_run = DryRunMigration(service_, catalog, staged_catalog, {});
  CO_RETURN_IF_ERROR(co_await dry_run);
  if (estimates.empty()) space_reservation_.Clear();
  CO_ASSIGN_OR_RETURN(
      const rpc::SpaceReservation reservation,
      CheckSpaceWithRootPages(service_, space_reservation_, catalog, staged_catalog, {}));
  CO_ASSIGN_OR_RETURN(
      const bool is_published,
      co_await TryPublish(catalog, std::move(data), metadata::SchemaChange(), &reservation));
  if (!is_published) co_return Status();
  KINTSUGI_PROBE("schema.tables_staged");
  edited->PinIds();
  checked_estimates_.clear();
  validated_tables_ = std::move(validated_tables);
  if (tables.empty()) co_return Status();
  co_return co_await MigrateParticipants();
}

std::vector<ddl::SizeEstimate> TransactionStage::EstimateStaging(
    const catalog::CatalogPtr& catalog, const std::vector<catalog::Table>& tables,
    const std::set<TableId>& written_table_ids) const {
  std::vector<ddl::SizeEstimate> estimates;
  catalog::CatalogPtr stored_catalog;
  for (const catalog::Table& table : tables) {
    if (table.kind() == catalog::TABLE_REFERENCE || IsEmpty(table.id(), written_table_ids))
      continue;
    if (stored_catalog == nullptr) stored_catalog = ddl::GetStoredCatalog(catalog);
    const catalog::Table* stored_table = stored_catalog->FindTable(table.id());
    if (stored_table == nullptr) continue;
    const bool are_rows_stored = !written_table_ids.contains(table.id());
    if (auto estimate = ddl::EstimateStagedIndexes(*stored_table, table, are_rows_stored))
      estimates.push_back(std::move(*estimate));
  }
  return estimates;
}

Task<Status> TransactionStage::WriteRecord() {
  record_shard_id_ = shards_.ListParticipants().at(0);
  const metadata::Shard* shard = service_.metadata().snapshot()->FindShard(record_shard_id_);
  if (shard == nullptr) {
    co_return MakeError(sqlstate::kSerializationFailure, "shard {} was dropped", record_shard_id_);
  }
  Task<Status> update = UpdateJob([group_id = shard->colocation_id](catalog::SchemaJob& job) {
    AddGroupId(group_id, job);
    catalog::AddRecordTable(group_id, job);
  });
  CO_RETURN_IF_ERROR(co_await update);
  rpc::Statement insert;
  insert.set_sql(catalog::RenderRecordInsert(job_id_));
  Task<Result<std::string>> write =
      shards_.WriteInTransaction(record_shard_id_, std::move(insert), MakeRecordScope(job_id_));
  const Result<std::string> rows = co_await write;
  has_record_ = rows.ok();
  co_return rows.status();
}

Task<Result<bool>> TransactionStage::AnnounceCommit(catalog::CatalogPtr catalog,
                                                    catalog::Definitions new_data,
                                                    catalog::PendingCommit commit,
                                                    uint64_t validation_id,
                                                    metadata::SchemaChange conditions) {
  // The record precedes this command, so a resolver's search waits for the transaction's end.
  KINTSUGI_CHECK(has_record_);
  catalog::Definitions data = catalog->definitions();
  RemoveJob(validation_id, &data);
  catalog::SchemaJob& job = EditJob(&data);
  if (const auto* validation = catalog::FindJob(catalog->data(), validation_id)) {
    job.mutable_objects()->MergeFrom(validation->objects());
    for (const ColocationId id : validation->colocation_ids()) AddGroupId(id, job);
  }
  for (const auto& group : new_data.header.groups()) AddNewGroup(group, job, &data);
  catalog::BeginDecision(shards_.ListParticipants(), job);
  KINTSUGI_CHECK(job.decision_record().shard_ids(0) == record_shard_id_);
  new_data.header.clear_schema_jobs();
  commit.set_catalog(new_data.ToData().SerializeAsString());
  *job.mutable_commit() = std::move(commit);
  co_return co_await TryPublish(std::move(catalog), std::move(data), std::move(conditions));
}

Task<Status> TransactionStage::CommitShards() {
  KINTSUGI_PROBE("schema.commit_announced");
  is_committing_ = true;
  const Status status = co_await shards_.CommitDurably();
  KINTSUGI_PROBE("schema.commit_decided");
  co_return status;
}

catalog::SchemaJob& TransactionStage::EditJob(catalog::Definitions* data) const {
  auto& jobs = *data->header.mutable_schema_jobs();
  const auto found = std::ranges::find(jobs, job_id_, &catalog::SchemaJob::id);
  catalog::SchemaJob& job = found != jobs.end() ? *found : *jobs.Add();
  if (job.id() == 0) {
    job.set_id(data->header.version());
    job.set_phase(catalog::JOB_PREPARING);
  }
  job.mutable_table_ids()->Assign(locks_.table_ids().begin(), locks_.table_ids().end());
  return job;
}

Task<Result<bool>> TransactionStage::TryPublish(catalog::CatalogPtr catalog,
                                                catalog::Definitions data,
                                                metadata::SchemaChange conditions,
                                                const rpc::SpaceReservation* reservation) {
  CO_RETURN_IF_ERROR(CheckIntact());
  metadata::SchemaChange change = MakeSchemaChange(*catalog, std::move(data));
  change.MergeFrom(conditions);
  if (reservation != nullptr) AddSpaceReservation(*reservation, &change);
  locks_.AddTo(&change, false);
  Task<std::optional<Status>> commit = interruption_.RunWithGracePeriod(
      service_.metadata().CommitSchemaChange(std::move(change)), kCancellationGraceUs);
  const std::optional<Status> outcome = co_await commit;
  // The change may still be applied. Recovery removes a job whose id is not known here.
  if (!outcome.has_value()) co_return Fail(interruption_.reason());
  const Status& status = *outcome;
  if (status.HasCode(metadata::kCatalogVersionConflict)) co_return false;
  if (!status.ok()) co_return Fail(ConvertStageError(status));
  if (job_id_ == 0) locks_.set_own_job_id(job_id_ = catalog->version());
  co_return true;
}

Task<Status> TransactionStage::UpdateJob(std::function<void(catalog::SchemaJob&)> update) {
  while (true) {
    const catalog::CatalogPtr catalog = service_.metadata().snapshot()->catalog;
    catalog::Definitions data = catalog->definitions();
    update(EditJob(&data));
    CO_ASSIGN_OR_RETURN(const bool is_published,
                        co_await TryPublish(catalog, std::move(data), metadata::SchemaChange()));
    if (is_published) co_return Status();
  }
}

Task<Status> TransactionStage::MigrateParticipants() {
  Task<Status> visit = service_.VisitShards(
      shards_.ListParticipants(), [this](ShardId id) { return shards_.MigrateParticipant(id); });
  const Status status = co_await interruption_.Run(std::move(visit));
  has_interrupted_migration_ = !status.ok() && interruption_.is_raised();
  co_return status.ok() || has_interrupted_migration_ ? status : Fail(status);
}

Task<Status> TransactionStage::FinishMigration() {
  if (!has_interrupted_migration_) co_return Status();
  co_return co_await MigrateParticipants();
}

Status TransactionStage::Fail(const Status& status) {
  failure_ = MakeError(sqlstate::kSerializationFailure, "the transaction was aborted: {}",
                       status.error().message);
  return status;
}

}  // namespace kintsugi::coordinator
