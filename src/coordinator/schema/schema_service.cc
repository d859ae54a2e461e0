#include "coordinator/schema/schema_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/job_runner.h"
#include "coordinator/schema/request_memory.h"
#include "coordinator/schema/wait_graph.h"
#include "io/future.h"
#include "sql/ddl/affected_names.h"
#include "sql/ddl/draft.h"
#include "sql/ddl/staged_tables.h"
#include "storage/execution/database.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxCachedWorkspaceCount = 4;
constexpr int64_t kRecoveryIntervalUs = 500 * kMicrosecondsPerMillisecond;

struct ShardVisit {
  std::vector<ShardId> shard_ids;
  std::function<Task<Status>(ShardId)> visit;
  Promise<Status> result;
  size_t started_count = 0;
  size_t finished_count = 0;
};

Task<> VisitRemainingShards(ShardVisit* state) {
  while (state->started_count < state->shard_ids.size() && !state->result.is_set()) {
    Task<Status> task = state->visit(state->shard_ids[state->started_count++]);
    const Status status = co_await task;
    if (!status.ok() || ++state->finished_count == state->shard_ids.size()) {
      state->result.Set(status);
    }
  }
}

Task<Status> FenceShard(ShardRunner* runner, ShardId shard_id, rpc::Statement statement) {
  Task<Result<std::string>> fence = runner->Write(shard_id, std::move(statement), WriteScope());
  const Result<std::string> rows = co_await fence;
  co_return rows.status();
}

bool IsConflict(const Status& status) { return status.HasCode(metadata::kCatalogVersionConflict); }

bool UsesAnyTable(const catalog::SchemaJob& job, const std::set<TableId>& table_ids) {
  return std::any_of(job.table_ids().begin(), job.table_ids().end(),
                     [&](TableId id) { return table_ids.contains(id); });
}

// Recovery repeats a rollback that fails.
Task<> TryRollBack(SchemaService* service, uint64_t job_id) {
  std::ignore = co_await RollBackJob(*service, job_id);
}

// Returns a table of the job whose schema lock its driver has lost, or 0.
TableId FindAbandonedTable(const metadata::Snapshot& snapshot, const catalog::SchemaJob& job) {
  for (TableId id : job.table_ids()) {
    if (!snapshot.IsTableLocked(id, metadata::LOCK_SCHEMA)) return id;
  }
  return 0;
}

// Marks the groups of `old_catalog` that `data` does not use as dropped.
void MarkDroppedGroups(const catalog::Catalog& old_catalog, catalog::Definitions* data) {
  sql::ddl::RemoveUnusedGroups(data);
  std::set<ColocationId> used_ids;
  for (catalog::ColocationGroup& group : *data->header.mutable_groups()) {
    // A commit that repeats its validation stages the same group again.
    group.clear_is_dropped();
    used_ids.insert(group.id());
  }
  for (const catalog::ColocationGroup& group : old_catalog.data().groups()) {
    if (!used_ids.contains(group.id())) (*data->header.add_groups() = group).set_is_dropped(true);
  }
  auto& groups = *data->header.mutable_groups();
  std::sort(groups.pointer_begin(), groups.pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

}  // namespace

SchemaService::SchemaService(EventLoop& loop, metadata::Client& metadata, ShardRunner& shard_runner,
                             const NodeConfig& config)
    : loop_(loop), metadata_(metadata), shard_runner_(shard_runner), config_(config) {
  tasks_.Spawn(RunRecovery());
}

SchemaService::~SchemaService() = default;

std::shared_ptr<ReferenceWorkspace> SchemaService::TakeWorkspace(TableId table_id) {
  auto entry = workspaces_.extract(table_id);
  return entry.empty() ? std::make_shared<ReferenceWorkspace>() : std::move(entry.mapped());
}

void SchemaService::ReturnWorkspace(TableId table_id,
                                    std::shared_ptr<ReferenceWorkspace> workspace) {
  if (workspaces_.size() >= kMaxCachedWorkspaceCount) workspaces_.erase(workspaces_.begin());
  if (CacheMemoryCharge::IsLimitExceeded()) workspaces_.clear();
  if (CacheMemoryCharge::IsLimitExceeded()) return;
  workspaces_[table_id] = std::move(workspace);
}

Task<Status> SchemaService::MarkTableWritten(TableId table_id) {
  // One session of this loop proposes the change, and the others wait for it.
  while (marking_table_ids_.contains(table_id)) {
    co_await metadata_.WaitForChange(10 * kMicrosecondsPerMillisecond);
  }
  marking_table_ids_.insert(table_id);
  const auto unmark = [table_id](std::set<TableId>* ids) { ids->erase(table_id); };
  const std::unique_ptr<std::set<TableId>, decltype(unmark)> guard(&marking_table_ids_, unmark);
  co_return ConvertStageError(co_await ClearUnwrittenFlag(table_id));
}

Task<Status> SchemaService::ClearUnwrittenFlag(TableId table_id) {
  while (true) {
    const catalog::CatalogPtr catalog = metadata_.snapshot()->catalog;
    const catalog::Table* current_table = catalog->FindTable(table_id);
    if (current_table == nullptr || !current_table->is_unwritten()) co_return Status();
    catalog::Definitions data = catalog->definitions();
    data.tables.Edit(table_id)->clear_is_unwritten();
    metadata::Command command;
    *command.mutable_schema_change() = MakeCatalogChange(*catalog, data);
    // Other coordinators need not have applied it: a schema change that relied on the flag fails
    // its compare-and-swap.
    const Result<metadata::CommandResult> result = co_await metadata_.Propose(std::move(command));
    if (!IsConflict(result.status())) co_return result.status();
  }
}

Task<Status> SchemaService::VisitShards(std::vector<ShardId> shard_ids,
                                        std::function<Task<Status>(ShardId)> visit,
                                        size_t request_bytes) {
  if (shard_ids.empty()) co_return Status();
  ShardVisit state{std::move(shard_ids), std::move(visit), Promise<Status>(loop_)};
  NodeMemoryCharge charge;
  const size_t max_count = std::min(state.shard_ids.size(), shard_runner_.GetConcurrency());
  CO_ASSIGN_OR_RETURN(const size_t concurrency,
                      ReserveConcurrentRequests(request_bytes, max_count, charge));
  TaskScope scope;
  for (size_t i = 0; i < concurrency; ++i) scope.Spawn(VisitRemainingShards(&state));
  const Future<Status> future = state.result.GetFuture();
  co_return co_await future;
}

std::vector<ShardId> SchemaService::ListShards(ColocationId group_id) const {
  const metadata::Group* group = metadata_.snapshot()->FindGroup(group_id);
  return group != nullptr ? group->shard_map.ListShardIds() : std::vector<ShardId>();
}

Task<Status> SchemaService::FenceGroup(ShardRunner& runner, ColocationId group_id,
                                       const std::set<TableId>& table_ids, FenceScope scope,
                                       const rpc::LockList* locks) {
  rpc::Statement fence;
  if (locks != nullptr) *fence.mutable_transaction_state()->mutable_fenced_locks() = *locks;
  if (scope == FenceScope::kPrepared)
    fence.mutable_transaction_state()->set_fences_only_prepared(true);
  for (const TableId id : table_ids) fence.mutable_transaction_state()->add_fenced_table_ids(id);
  return FenceShards(runner, ListShards(group_id), fence);
}

Task<Status> SchemaService::FenceShards(ShardRunner& runner, std::vector<ShardId> shard_ids,
                                        const rpc::Statement& fence) {
  return VisitShards(std::move(shard_ids), [&runner, fence](ShardId shard_id) {
    return FenceShard(&runner, shard_id, fence);
  });
}

void SchemaService::RollBackInBackground(uint64_t job_id) {
  tasks_.Spawn(TryRollBack(this, job_id));
}

Task<Status> SchemaService::ResolveJobs(ShardRunner& runner, std::set<TableId> table_ids,
                                        uint64_t own_job_id) {
  const catalog::CatalogPtr catalog = metadata_.snapshot()->catalog;
  for (const catalog::SchemaJob& job : catalog->data().schema_jobs()) {
    if (job.id() == own_job_id || !UsesAnyTable(job, table_ids)) continue;
    CO_RETURN_IF_ERROR(ConvertStageError(co_await ResolveJob(*this, runner, job.id())));
  }
  co_return Status();
}

Task<> SchemaService::RunRecovery() {
  while (true) {
    // The jitter lets one loop of one coordinator take the lock before the others look.
    co_await Sleep(loop_, kRecoveryIntervalUs + loop_.GetRandom() % kRecoveryIntervalUs);
    if (!metadata_.HasLease()) continue;
    // A job that waits for an unavailable shard must not delay the others.
    const metadata::SnapshotPtr snapshot = metadata_.snapshot();
    for (const catalog::SchemaJob& job : snapshot->catalog->data().schema_jobs()) {
      const TableId table_id = FindAbandonedTable(*snapshot, job);
      if (table_id != 0 && recovering_job_ids_.insert(job.id()).second) {
        tasks_.Spawn(RecoverJob(job.id(), table_id));
      }
    }
  }
}

Task<> SchemaService::RecoverJob(uint64_t job_id, TableId table_id) {
  const std::vector<TableId> lock_ids = {table_id};
  const Result<metadata::LockHandle> lock = co_await metadata_.AcquireLocks(
      metadata::LOCK_SCHEMA, lock_ids, kRecoveryIntervalUs, kRecoveryProcessId);
  if (lock.ok()) {
    const std::set<TableId> table_ids = {table_id};
    const Status status = co_await ResolveJobs(shard_runner_, table_ids);
    if (!status.ok()) LOG_WARNING("schema job not resolved", "reason", status.ToString());
  }
  recovering_job_ids_.erase(job_id);
}

metadata::SchemaChange MakeCatalogChange(const catalog::Catalog& old_catalog,
                                         const catalog::Definitions& new_data) {
  metadata::SchemaChange change;
  change.set_expected_catalog_version(old_catalog.version());
  *change.mutable_catalog_delta() =
      new_data.MakeDelta(old_catalog.definitions(), change.mutable_catalog());
  return change;
}

metadata::SchemaChange MakeSchemaChange(const catalog::Catalog& old_catalog,
                                        catalog::Definitions new_data,
                                        const sql::ddl::MigrationOptions& options) {
  MarkDroppedGroups(old_catalog, &new_data);
  const catalog::Catalog new_catalog(std::move(new_data));
  const catalog::CatalogPtr old_overlay = sql::ddl::OverlayStagedTables(old_catalog);
  const catalog::CatalogPtr new_overlay = sql::ddl::OverlayStagedTables(new_catalog);
  const catalog::Catalog& old_stored = old_overlay ? *old_overlay : old_catalog;
  const catalog::Catalog& new_stored = new_overlay ? *new_overlay : new_catalog;
  auto migrations = sql::ddl::GenerateMigrations(old_stored, new_stored, options);
  for (const catalog::SchemaJob& job : new_catalog.data().schema_jobs()) {
    const catalog::SchemaJob* previous = catalog::FindJob(old_catalog.data(), job.id());
    if (previous != nullptr && previous->attempt() == job.attempt()) continue;
    for (ColocationId group_id : job.colocation_ids()) migrations.try_emplace(group_id);
  }
  metadata::SchemaChange change = MakeCatalogChange(old_catalog, new_catalog.definitions());
  const auto added_columns = sql::ddl::FindDeferrableColumns(old_catalog, new_catalog, options);
  for (auto& [group_id, steps] : migrations) {
    metadata::GroupChange* group_change = change.add_group_changes();
    group_change->set_colocation_id(group_id);
    // A group that loses its last table is never used again, so freeing its pages would be wasted.
    const catalog::ColocationGroup* group = new_catalog.FindGroup(group_id);
    if (group != nullptr && group->is_dropped() && !old_catalog.GetGroupTables(group_id).empty()) {
      continue;
    }
    const auto names = added_columns
                           ? added_columns
                           : sql::ddl::FindAffectedNames(old_stored, new_stored, options, steps);
    group_change->mutable_steps()->Swap(&steps);
    if (!names) continue;
    group_change->mutable_deferrable()->mutable_added_column_names()->Add(names->begin(),
                                                                          names->end());
  }
  return change;
}

std::vector<ShardId> ListJobParticipants(const metadata::Snapshot& snapshot,
                                         const catalog::SchemaJob& job) {
  const catalog::DecisionRecord record = catalog::GetDecisionRecord(job);
  std::vector<ShardId> shard_ids(record.shard_ids().begin(), record.shard_ids().end());
  if (!shard_ids.empty()) return shard_ids;
  for (const ColocationId id : job.colocation_ids()) {
    if (const metadata::Group* group = snapshot.FindGroup(id)) {
      std::ranges::copy(group->shard_map.ListShardIds(), std::back_inserter(shard_ids));
    }
  }
  return shard_ids;
}

void RemoveJob(uint64_t id, catalog::Definitions* data) {
  auto& jobs = *data->header.mutable_schema_jobs();
  jobs.erase(
      std::remove_if(jobs.begin(), jobs.end(), [id](const auto& job) { return job.id() == id; }),
      jobs.end());
}

std::vector<metadata::LockId> ListJobLocks(const metadata::Snapshot& snapshot,
                                           const JobFilter& filter) {
  std::set<TableId> table_ids;
  for (const catalog::SchemaJob& job : snapshot.catalog->data().schema_jobs()) {
    if (filter(job)) table_ids.insert(job.table_ids().begin(), job.table_ids().end());
  }
  std::vector<metadata::LockId> lock_ids;
  for (const auto& lock : snapshot.locks) {
    if (lock->mode == metadata::LOCK_SCHEMA && lock->grant_index != 0 &&
        std::ranges::any_of(lock->table_ids, [&](TableId id) { return table_ids.contains(id); })) {
      lock_ids.push_back(lock->id);
    }
  }
  return lock_ids;
}

Status ConvertStageError(const Status& status) {
  if (!status.HasCode(sqlstate::kOutcomeUnknown) && !status.HasCode(metadata::kLockLost)) {
    return status;
  }
  return MakeError(sqlstate::kSerializationFailure, "the transaction was not applied: {}",
                   status.error().message);
}

}  // namespace kintsugi::coordinator
