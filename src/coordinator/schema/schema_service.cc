#include "coordinator/schema/schema_service.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "coordinator/reference/workspace.h"
#include "coordinator/schema/pending_commit.h"
#include "coordinator/schema/request_memory.h"
#include "coordinator/schema/wait_graph.h"
#include "io/future.h"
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

Task<Status> FenceShard(ShardRunner* runner, ShardId shard_id, rpc::Statement statement = {}) {
  const Result<std::string> rows = co_await runner->Write(shard_id, std::move(statement));
  co_return rows.status();
}

Task<Status> FindAnyRow(ShardRunner* runner, ShardId shard_id, std::string sql, bool* is_found) {
  rpc::Statement statement;
  statement.set_sql(std::move(sql));
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await runner->Write(shard_id, std::move(statement)));
  *is_found |= !rows.empty();
  co_return Status();
}

bool IsConflict(const Status& status) { return status.HasCode(metadata::kCatalogVersionConflict); }

bool UsesAnyTable(const catalog::PendingOperation& operation, const std::set<TableId>& table_ids) {
  return std::any_of(operation.table_ids().begin(), operation.table_ids().end(),
                     [&](TableId id) { return table_ids.contains(id); });
}

metadata::SchemaChange MakeOperationEnd(const catalog::Catalog& catalog,
                                        const catalog::PendingOperation& operation, bool commits) {
  if (commits && operation.has_commit()) return MakeTransactionCommit(catalog, operation);
  if (!operation.staged_tables().empty()) return MakeTransactionRollback(catalog, operation);
  catalog::CatalogData data = catalog.data();
  RemoveOperation(operation.id(), &data);
  metadata::SchemaChange change = MakeSchemaChange(catalog, std::move(data));
  const std::string& rows = commits ? operation.commit_changes() : operation.rollback_changes();
  if (!rows.empty()) change.set_reference_change(rows);
  return change;
}

// Recovery repeats a rollback that fails.
Task<> RollBackOperation(SchemaService* service, uint64_t operation_id) {
  std::ignore = co_await service->EndOperation(operation_id, false);
}

// Returns a table of the operation whose schema lock its driver has lost, or 0.
TableId FindAbandonedTable(const metadata::Snapshot& snapshot,
                           const catalog::PendingOperation& operation) {
  for (TableId id : operation.table_ids()) {
    if (!snapshot.IsTableLocked(id, metadata::LOCK_SCHEMA)) return id;
  }
  return 0;
}

// Marks the groups of `old_catalog` that `data` does not use as dropped.
void MarkDroppedGroups(const catalog::Catalog& old_catalog, catalog::CatalogData* data) {
  sql::ddl::RemoveUnusedGroups(data);
  std::set<ColocationId> used_ids;
  for (catalog::ColocationGroup& group : *data->mutable_groups()) {
    // A commit that repeats its validation stages the same group again.
    group.clear_is_dropped();
    used_ids.insert(group.id());
  }
  for (const catalog::ColocationGroup& group : old_catalog.data().groups()) {
    if (!used_ids.contains(group.id())) (*data->add_groups() = group).set_is_dropped(true);
  }
  auto& groups = *data->mutable_groups();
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

Result<types::Value> SchemaService::EvaluateConstant(const std::string& sql,
                                                     const rpc::StatementContext& context) {
  if (constant_database_ == nullptr) {
    ASSIGN_OR_RETURN(constant_database_, storage::Database::OpenLocal());
  }
  rpc::Statement statement;
  statement.set_sql("SELECT " + sql);
  *statement.mutable_context() = context;
  const storage::ExecuteResult result = constant_database_->Execute(statement);
  RETURN_IF_ERROR(result.status);
  ASSIGN_OR_RETURN(std::vector<types::Value> values, types::DecodeValues(result.rows));
  return std::move(values.front());
}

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
    metadata::Command command;
    metadata::SchemaChange& change = *command.mutable_schema_change();
    change.set_expected_catalog_version(catalog->version());
    *change.mutable_catalog() = catalog->data();
    for (catalog::Table& table : *change.mutable_catalog()->mutable_tables()) {
      if (table.id() == table_id) table.clear_is_unwritten();
    }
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
  return group != nullptr ? group->ListShardIds() : std::vector<ShardId>();
}

Task<Status> SchemaService::FenceGroup(ShardRunner& runner, ColocationId group_id,
                                       const std::set<TableId>& table_ids, FenceScope scope) {
  rpc::Statement fence;
  if (scope == FenceScope::kPrepared)
    fence.mutable_transaction_state()->set_fences_only_prepared(true);
  for (const TableId id : table_ids) fence.mutable_transaction_state()->add_fenced_table_ids(id);
  return VisitShards(ListShards(group_id), [&runner, fence](ShardId shard_id) {
    return FenceShard(&runner, shard_id, fence);
  });
}

Task<Status> SchemaService::EndOperation(uint64_t operation_id, bool commits) {
  while (true) {
    const catalog::CatalogPtr catalog = metadata_.snapshot()->catalog;
    const catalog::PendingOperation* operation = FindOperation(catalog->data(), operation_id);
    if (operation == nullptr) {
      if (!commits) co_return Status();
      co_return co_await metadata_.WaitUntilAppliedEverywhere(metadata_.snapshot()->index);
    }
    metadata::SchemaChange change = MakeOperationEnd(*catalog, *operation, commits);
    const Status status = co_await metadata_.CommitSchemaChange(std::move(change));
    if (!IsConflict(status)) co_return status;
  }
}

void SchemaService::RollBackInBackground(uint64_t operation_id) {
  tasks_.Spawn(RollBackOperation(this, operation_id));
}

Task<Result<bool>> SchemaService::ResolveOperation(ShardRunner& runner, uint64_t operation_id) {
  KINTSUGI_PROBE("schema.operation_resolved");
  bool is_committed = false;
  while (true) {
    const catalog::CatalogPtr catalog = metadata_.snapshot()->catalog;
    const catalog::PendingOperation* operation = FindOperation(catalog->data(), operation_id);
    if (operation != nullptr && operation->has_commit()) {
      const Result<bool> record = co_await FindCommitRecord(runner, *operation);
      if (FindOperation(metadata_.snapshot()->catalog->data(), operation_id) == nullptr) break;
      CO_RETURN_IF_ERROR(record.status());
      is_committed = *record && KINTSUGI_SAFETY_RULE("recovery_publishes_commit");
      break;
    }
    if (operation == nullptr || operation->cascading_constraint_ids().empty()) break;
    // The driver commits a cascade only if it sees no later attempt while it holds the shards'
    // locks.
    catalog::CatalogData data = catalog->data();
    for (catalog::PendingOperation& candidate : *data.mutable_pending_operations()) {
      if (candidate.id() == operation_id) candidate.set_attempt(candidate.attempt() + 1);
    }
    metadata::SchemaChange change = MakeSchemaChange(*catalog, std::move(data));
    const Status status = co_await metadata_.CommitSchemaChange(std::move(change));
    if (IsConflict(status)) continue;
    CO_RETURN_IF_ERROR(status);
    const Result<bool> cascade = co_await FindCommittedCascade(runner, *operation);
    // Another resolver may have ended the operation, and dropped its tables.
    if (FindOperation(metadata_.snapshot()->catalog->data(), operation_id) == nullptr) break;
    CO_RETURN_IF_ERROR(cascade.status());
    is_committed = *cascade;
    break;
  }
  LOG_INFO("resolving pending operation", "operation_id", operation_id, "is_committed",
           is_committed);
  CO_RETURN_IF_ERROR(co_await EndOperation(operation_id, is_committed));
  co_return is_committed;
}

Task<Result<bool>> SchemaService::FindCommittedCascade(ShardRunner& runner,
                                                       catalog::PendingOperation operation) {
  const std::string sql = "SELECT 1 FROM " + sql::ddl::GetCascadeTableName(operation.id());
  bool is_found = false;
  const auto visit = [&](ShardId id) { return FindAnyRow(&runner, id, sql, &is_found); };
  for (ColocationId group_id : operation.colocation_ids()) {
    Task<Status> search = VisitShards(ListShards(group_id), visit);
    CO_RETURN_IF_ERROR(co_await search);
  }
  co_return is_found;
}

Task<Result<bool>> SchemaService::FindCommitRecord(ShardRunner& runner,
                                                   catalog::PendingOperation operation) {
  KINTSUGI_PROBE("schema.commit_resolved");
  const auto& shard_ids = operation.commit().shard_ids();
  rpc::Statement search;
  search.set_sql("SELECT 1 FROM " + GetRecordTableName(operation.id()));
  // The record's transaction has locked the operation's id. A lock on the whole shard would starve
  // behind overlapping transactions, which may themselves be waiting for the operation's tables.
  CO_ASSIGN_OR_RETURN(const std::string rows,
                      co_await runner.WriteKey(shard_ids.at(0), std::move(search), operation.id()));
  const bool is_found = !rows.empty();
  if (!is_found || !KINTSUGI_SAFETY_RULE("migration_follows_own_commit")) co_return is_found;
  // The migration was validated with the transaction's writes, so it must not pass them while they
  // are only prepared.
  Task<Status> fence = VisitShards({shard_ids.begin() + 1, shard_ids.end()},
                                   [&runner](ShardId id) { return FenceShard(&runner, id); });
  CO_RETURN_IF_ERROR(co_await fence);
  co_return true;
}

Task<Status> SchemaService::ResolveOperations(ShardRunner& runner, std::set<TableId> table_ids,
                                              uint64_t own_operation_id) {
  const catalog::CatalogPtr catalog = metadata_.snapshot()->catalog;
  for (const catalog::PendingOperation& operation : catalog->data().pending_operations()) {
    if (operation.id() == own_operation_id || !UsesAnyTable(operation, table_ids)) continue;
    const Result<bool> result = co_await ResolveOperation(runner, operation.id());
    CO_RETURN_IF_ERROR(ConvertStageError(result.status()));
  }
  co_return Status();
}

Task<> SchemaService::RunRecovery() {
  while (true) {
    // The jitter lets one loop of one coordinator take the lock before the others look.
    co_await Sleep(loop_, kRecoveryIntervalUs + loop_.GetRandom() % kRecoveryIntervalUs);
    if (!metadata_.HasLease()) continue;
    // An operation that waits for an unavailable shard must not delay the others.
    const metadata::SnapshotPtr snapshot = metadata_.snapshot();
    for (const catalog::PendingOperation& operation :
         snapshot->catalog->data().pending_operations()) {
      const TableId table_id = FindAbandonedTable(*snapshot, operation);
      if (table_id != 0 && recovering_operation_ids_.insert(operation.id()).second) {
        tasks_.Spawn(RecoverOperation(operation.id(), table_id));
      }
    }
  }
}

Task<> SchemaService::RecoverOperation(uint64_t operation_id, TableId table_id) {
  const std::vector<TableId> lock_ids = {table_id};
  const Result<metadata::LockHandle> lock = co_await metadata_.AcquireLocks(
      metadata::LOCK_SCHEMA, lock_ids, kRecoveryIntervalUs, kRecoveryProcessId);
  if (lock.ok()) {
    const std::set<TableId> table_ids = {table_id};
    const Status status = co_await ResolveOperations(shard_runner_, table_ids);
    if (!status.ok()) LOG_WARNING("pending operation not resolved", "reason", status.ToString());
  }
  recovering_operation_ids_.erase(operation_id);
}

metadata::SchemaChange MakeSchemaChange(const catalog::Catalog& old_catalog,
                                        catalog::CatalogData new_data,
                                        const sql::ddl::MigrationOptions& options) {
  MarkDroppedGroups(old_catalog, &new_data);
  const catalog::Catalog new_catalog(std::move(new_data));
  const catalog::CatalogPtr old_overlay = sql::ddl::OverlayStagedTables(old_catalog);
  const catalog::CatalogPtr new_overlay = sql::ddl::OverlayStagedTables(new_catalog);
  auto migrations = sql::ddl::GenerateMigrations(old_overlay ? *old_overlay : old_catalog,
                                                 new_overlay ? *new_overlay : new_catalog, options);
  for (const catalog::PendingOperation& operation : new_catalog.data().pending_operations()) {
    const catalog::PendingOperation* previous = FindOperation(old_catalog.data(), operation.id());
    if (previous != nullptr && previous->attempt() == operation.attempt()) continue;
    for (ColocationId group_id : operation.colocation_ids()) migrations.try_emplace(group_id);
  }
  metadata::SchemaChange change;
  change.set_expected_catalog_version(old_catalog.version());
  *change.mutable_catalog() = new_catalog.data();
  const auto added_columns = sql::ddl::FindDeferrableColumns(old_catalog, new_catalog, options);
  for (auto& [group_id, steps] : migrations) {
    metadata::GroupChange* group_change = change.add_group_changes();
    group_change->set_colocation_id(group_id);
    // A group that loses its last table is never used again, so freeing its pages would be wasted.
    const catalog::ColocationGroup* group = new_catalog.FindGroup(group_id);
    if (group != nullptr && group->is_dropped() && !old_catalog.GetGroupTables(group_id).empty()) {
      continue;
    }
    group_change->mutable_steps()->Swap(&steps);
    if (!added_columns) continue;
    group_change->mutable_deferrable()->mutable_added_column_names()->Add(added_columns->begin(),
                                                                          added_columns->end());
  }
  return change;
}

const catalog::PendingOperation* FindOperation(const catalog::CatalogData& data, uint64_t id) {
  for (const catalog::PendingOperation& operation : data.pending_operations()) {
    if (operation.id() == id) return &operation;
  }
  return nullptr;
}

void RemoveOperation(uint64_t id, catalog::CatalogData* data) {
  auto& operations = *data->mutable_pending_operations();
  operations.erase(std::remove_if(operations.begin(), operations.end(),
                                  [id](const auto& operation) { return operation.id() == id; }),
                   operations.end());
}

std::vector<metadata::LockId> ListOperationLocks(const metadata::Snapshot& snapshot,
                                                 const OperationFilter& filter) {
  std::set<TableId> table_ids;
  for (const catalog::PendingOperation& operation : snapshot.catalog->data().pending_operations()) {
    if (filter(operation))
      table_ids.insert(operation.table_ids().begin(), operation.table_ids().end());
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
