#include "coordinator/execution/transaction_shards.h"

#include <utility>

#include "coordinator/execution/shard_requests.h"
#include "coordinator/execution/transaction_control.h"
#include "coordinator/schema/schema_service.h"

namespace kintsugi::coordinator {

// Unlike a schema change, a reference write is cheap to repeat, and other writers wait for it.
bool TransactionShards::FailsFast() const {
  const SchemaTransaction& transaction = session_.schema_transaction;
  return removes_keys_ || (transaction.is_active() && transaction.GetPrivateCatalog() == nullptr);
}

ShardRunner& TransactionShards::GetLoopRunner() const {
  const bool fails_fast = FailsFast();
  std::unique_ptr<ShardRunner>& runner = fails_fast ? fail_fast_runner_ : waiting_runner_;
  if (runner == nullptr) runner = MakeShardRunner(session_.context, GetProcessId(), fails_fast);
  return *runner;
}

int32_t TransactionShards::GetProcessId() const { return session_.host.GetProcessId(); }

size_t TransactionShards::GetConcurrency() const { return GetLoopRunner().GetConcurrency(); }

bool TransactionShards::IsParticipant(ShardId shard_id) const {
  return session_.shard_transaction != nullptr &&
         session_.shard_transaction->GetWriteCount(shard_id) > 0;
}

Task<Result<std::string>> TransactionShards::Read(ShardId shard_id, rpc::Statement statement) {
  if (!IsParticipant(shard_id)) return GetLoopRunner().Read(shard_id, std::move(statement));
  return ReadInTransaction(MakeRequest(rpc::Request::kRead, shard_id, std::move(statement)));
}

Task<Result<std::string>> TransactionShards::ReadInTransaction(rpc::Request request) {
  session_.shard_transaction->AttachRead(request);
  const bool fails_fast = FailsFast();
  Task<Result<rpc::Response>> read =
      CallShard(session_.context, std::move(request),
                fails_fast ? &session_.statement.cancellation() : nullptr, 0, fails_fast);
  CO_ASSIGN_OR_RETURN(rpc::Response response, co_await read);
  co_return std::move(*response.mutable_rows());
}

Task<Result<std::string>> TransactionShards::Write(ShardId shard_id, rpc::Statement statement,
                                                   WriteScope scope) {
  return IsParticipant(shard_id)
             ? WriteInTransaction(shard_id, std::move(statement), std::move(scope))
             : GetLoopRunner().Write(shard_id, std::move(statement), std::move(scope));
}

Task<Result<rpc::IndexBuildStatus>> TransactionShards::BuildIndex(ShardId shard_id,
                                                                  std::string index_name) {
  return GetLoopRunner().BuildIndex(shard_id, std::move(index_name));
}

std::unique_ptr<ShardRunner::Transaction> TransactionShards::BeginTransaction() {
  return GetLoopRunner().BeginTransaction();
}

std::vector<ShardId> TransactionShards::ListParticipants() const {
  std::vector<ShardId> shard_ids;
  if (session_.shard_transaction == nullptr) return shard_ids;
  for (const auto& [shard_id, write_count] : session_.shard_transaction->CreateSavepoint()) {
    if (write_count > 0) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

Task<Result<std::string>> TransactionShards::WriteInTransaction(ShardId shard_id,
                                                                rpc::Statement statement,
                                                                WriteScope scope) {
  if (session_.constraint_modes != nullptr && !statement.sql().empty()) {
    statement.mutable_transaction_state()->MergeFrom(*session_.constraint_modes);
  }
  rpc::Request request =
      MakeWriteRequest(session_.context, shard_id, std::move(statement), std::move(scope));
  request.mutable_write()->set_lock_timeout_ms(session_.GetLockTimeoutMs());
  return CallShardInTransaction(session_.context, session_.GetShardTransaction(),
                                std::move(request), GetProcessId(), FailsFast());
}

Task<Status> TransactionShards::MigrateParticipant(ShardId shard_id) {
  rpc::Request request = MakeRequest(rpc::Request::kRead, shard_id, {});
  request.mutable_statement()->set_sql("SELECT 1");
  request.mutable_read()->set_has_own_migration(true);
  const Result<std::string> rows = co_await ReadInTransaction(std::move(request));
  co_return rows.status();
}

void TransactionShards::RenumberConstraintModes(const ObjectIdMap& new_ids) {
  if (session_.constraint_modes == nullptr) return;
  auto modes = std::make_shared<rpc::TransactionState>(*session_.constraint_modes);
  for (auto* ids :
       {modes->mutable_deferred_constraint_ids(), modes->mutable_immediate_constraint_ids()}) {
    for (catalog::ObjectId& id : *ids) {
      if (new_ids.contains(id)) id = new_ids.at(id);
    }
  }
  session_.constraint_modes = std::move(modes);
}

std::set<catalog::ObjectId> TransactionShards::ListDeferredConstraints() const {
  std::set<catalog::ObjectId> ids;
  if (session_.shard_transaction == nullptr) return ids;
  for (const auto& pending : session_.shard_transaction->pending_checks()) {
    ids.insert(pending.check.constraint_id());
  }
  return ids;
}

void TransactionShards::RecordKeyEvents(std::span<const rpc::KeyEvent> events,
                                        const catalog::Catalog& catalog,
                                        const rpc::TransactionState& modes) {
  session_.queued_checks.RecordEvents(events, catalog, &modes);
}

void TransactionShards::TrackRows(const catalog::Table& child, const catalog::Catalog& catalog,
                                  rpc::Statement& cascade) const {
  QueuedChecks::TrackRows(child.id(), catalog, /*runs_on_all_shards=*/true, cascade);
}

std::vector<rpc::KeyEvent> TransactionShards::TakeKeyEvents() { return session_.TakeKeyEvents(); }

Status TransactionShards::AdmitSchemaChange(const pg_query::Node& statement,
                                            const catalog::Catalog& catalog,
                                            const catalog::SearchPath& path) {
  session_.schema_lock_mode = std::max(session_.schema_lock_mode, GetTableLockMode(statement));
  return session_.queued_checks.AdmitStatement(statement, catalog, path);
}

std::optional<int64_t> TransactionShards::GetStatementIdleUs() const {
  return session_.statement.GetIdleUs();
}

void TransactionShards::SetBusy(bool is_busy) {
  if (session_.shard_transaction != nullptr) session_.shard_transaction->SetBusy(is_busy);
}

Task<Status> TransactionShards::CommitDurably() {
  return ShardTransaction::Commit(std::move(session_.shard_transaction),
                                  &session_.statement.cancellation());
}

Status TransactionShards::ReleaseTableLocks() { return control_.ReleaseAllTables(); }

void TransactionShards::AdmitRowChanges() { control_.AdmitRowChanges(); }

std::set<TableId> TransactionShards::ListLockedTables() const {
  std::set<TableId> table_ids;
  for (const TableLocks::HeldTable held : control_.held_tables()) {
    if (!held.is_indirect) table_ids.insert(held.table_id);
  }
  return table_ids;
}

}  // namespace kintsugi::coordinator
