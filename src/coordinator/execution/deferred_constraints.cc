#include "coordinator/execution/deferred_constraints.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "coordinator/execution/key_check_visibility.h"
#include "coordinator/execution/shard_requests.h"
#include "coordinator/schema/schema_service.h"
#include "rpc/deferred_checks.h"
#include "sql/ddl/triggers.h"

namespace kintsugi::coordinator {
namespace {

constexpr size_t kMaxMergedKeyBytes = 1 << 20;

void MergeCheck(const rpc::DeferredCheck& check, std::vector<rpc::DeferredCheck>* checks) {
  const auto match = std::ranges::find_if(*checks, [&](const rpc::DeferredCheck& other) {
    return other.keys().rows().size() < kMaxMergedKeyBytes && other.sql() == check.sql();
  });
  if (match == checks->end()) return checks->push_back(check);
  match->mutable_keys()->mutable_rows()->append(check.keys().rows());
  match->mutable_keys()->set_row_count(match->keys().row_count() + check.keys().row_count());
}

Task<Status> CheckShard(SessionState& session, ShardId shard_id,
                        const std::vector<rpc::DeferredCheck>& checks) {
  for (const rpc::DeferredCheck& check : checks) {
    rpc::Request request =
        MakeRequest(rpc::Request::kRead, shard_id, rpc::MakeCheckStatement(check));
    session.schema_transaction.AttachReferenceChange(*request.mutable_statement());
    session.shard_transaction->AttachRead(request);
    const Result<rpc::Response> response =
        co_await CallShard(session.context, std::move(request), &session.statement.cancellation());
    CO_RETURN_IF_ERROR(response.status());
  }
  co_return Status();
}

Task<Status> LockDeferredReferences(SessionState& session, ShardId shard_id) {
  rpc::Request request;
  request.set_shard_id(shard_id);
  request.mutable_write()->set_locks_deferred_references(true);
  request.mutable_write()->set_lock_timeout_ms(session.GetLockTimeoutMs());
  ShardCall call(session.context.shard_client());
  call.request() = std::move(request);
  CO_RETURN_IF_ERROR(session.shard_transaction->AttachWrite(call.request()));
  call.Start({.cancellation = &session.statement.cancellation(),
              .lock_timeout_ms = session.settings.lock_timeout_ms,
              .process_id = session.host.GetProcessId()});
  const Status status = co_await call.Wait();
  session.shard_transaction->RecordWrite(call);
  co_return status;
}

}  // namespace

std::shared_ptr<const rpc::TransactionState> ChangeConstraintModes(
    const rpc::TransactionState* modes, std::span<const catalog::ObjectId> constraint_ids,
    bool is_deferred) {
  auto result = std::make_shared<rpc::TransactionState>();
  if (constraint_ids.empty()) {
    result->set_defers_all(is_deferred);
    return result;
  }
  if (modes != nullptr) *result = *modes;
  const auto is_named = [&](catalog::ObjectId id) {
    return absl::c_linear_search(constraint_ids, id);
  };
  auto* const deferred_ids = result->mutable_deferred_constraint_ids();
  auto* const immediate_ids = result->mutable_immediate_constraint_ids();
  for (auto* ids : {deferred_ids, immediate_ids}) {
    ids->erase(std::remove_if(ids->begin(), ids->end(), is_named), ids->end());
  }
  (is_deferred ? deferred_ids : immediate_ids)->Add(constraint_ids.begin(), constraint_ids.end());
  return result;
}

Task<Status> CheckDeferredConstraints(SessionState& session,
                                      std::vector<catalog::ObjectId> constraint_ids) {
  const auto is_checked = [&](catalog::ObjectId id) {
    return constraint_ids.empty() || absl::c_linear_search(constraint_ids, id);
  };
  if (session.schema_transaction.is_active()) {
    Task<Status> reference_checks = session.schema_transaction.CheckConstraints(is_checked);
    CO_RETURN_IF_ERROR(co_await reference_checks);
  }
  if (session.shard_transaction == nullptr) co_return Status();
  // One shard after another, because a write that is abandoned would end the transaction.
  for (const ShardId shard_id : session.shard_transaction->ListShardsWithDeferredLocks()) {
    CO_RETURN_IF_ERROR(co_await LockDeferredReferences(session, shard_id));
  }
  const catalog::CatalogPtr private_catalog = session.schema_transaction.GetPrivateCatalog();
  std::map<ShardId, std::vector<rpc::DeferredCheck>> checks;
  std::vector<ShardId> shard_ids;
  std::set<TableId> table_ids;
  for (const auto& pending : session.shard_transaction->pending_checks()) {
    const rpc::DeferredCheck check = session.schema_transaction.RenumberCheck(pending.check);
    const catalog::ObjectId id = check.constraint_id();
    const bool is_dropped = private_catalog && private_catalog->FindConstraint(id).table == nullptr;
    if (is_dropped || !is_checked(id) || session.schema_transaction.IsChildTruncated(id)) continue;
    if (!checks.contains(pending.shard_id)) shard_ids.push_back(pending.shard_id);
    const catalog::Catalog& catalog =
        private_catalog ? *private_catalog : *session.context.snapshot()->catalog;
    if (const auto* table = catalog.FindConstraint(id).table) table_ids.insert(table->id());
    MergeCheck(check, &checks[pending.shard_id]);
  }
  std::vector<sql::TableAccess> tables;
  tables.reserve(table_ids.size());
  for (const TableId id : table_ids) tables.push_back({.table_id = id, .needs_insert = true});
  const std::span<const sql::Step> no_steps;
  CO_RETURN_IF_ERROR(co_await WaitForAnnouncedWrites(session, tables, no_steps));
  Task<Status> visit = session.context.schema_service().VisitShards(
      std::move(shard_ids), [&](ShardId id) { return CheckShard(session, id, checks[id]); });
  co_return co_await visit;
}

void DeferPostponedKeys(const sql::Step& step, const catalog::Catalog& catalog,
                        rpc::Statement& write) {
  rpc::TransactionState* const state = write.mutable_transaction_state();
  for (const catalog::ObjectId id : step.postponed_constraint_ids) {
    const auto [child, key] = catalog.FindConstraint(id);
    if (key == nullptr) continue;
    state->add_deferred_constraint_ids(id);
    if (!key->is_deferrable())
      sql::ddl::DeferForeignKey(catalog, {catalog, *child, *key}, /*is_parent_write=*/true, state);
  }
}

Task<Status> CheckPostponedKeys(SessionState& session, const sql::Plan& plan) {
  const catalog::CatalogPtr catalog = session.GetCatalog();
  const rpc::TransactionState& modes = session.constraint_modes != nullptr
                                           ? *session.constraint_modes
                                           : rpc::TransactionState::default_instance();
  std::vector<catalog::ObjectId> ids;
  for (const sql::Step& step : plan.steps) {
    for (const catalog::ObjectId id : step.postponed_constraint_ids) {
      const catalog::Constraint* key = catalog->FindConstraint(id).constraint;
      if (key == nullptr || !key->is_deferrable() ||
          !rpc::IsDeferred(modes, id, key->is_initially_deferred())) {
        ids.push_back(id);
      }
    }
  }
  if (ids.empty()) co_return Status();
  co_return co_await CheckDeferredConstraints(session, std::move(ids));
}

Task<Status> CheckStatementBatches(SessionState& session) {
  if (session.shard_transaction == nullptr) co_return Status();
  std::map<ShardId, std::vector<rpc::DeferredCheck>> checks;
  std::vector<ShardId> shard_ids;
  for (auto& pending : session.shard_transaction->TakeStatementChecks()) {
    if (!checks.contains(pending.shard_id)) shard_ids.push_back(pending.shard_id);
    checks[pending.shard_id].push_back(std::move(pending.check));
  }
  Task<Status> visit = session.context.schema_service().VisitShards(
      std::move(shard_ids), [&](ShardId id) { return CheckShard(session, id, checks[id]); },
      kMaxMergedKeyBytes);
  co_return co_await visit;
}

}  // namespace kintsugi::coordinator
