#include "coordinator/schema/referential_actions.h"

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"

namespace kintsugi::coordinator {

// A removal's constraint is absent if the same transaction has added it.
bool IsReferenced(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  const catalog::Table* child = catalog.FindConstraint(removal.constraint_id).table;
  return child != nullptr && !child->is_unwritten();
}

bool RemovesReferencedKeys(const catalog::Catalog& catalog,
                           std::span<const ReferenceEffect> effects) {
  for (const ReferenceEffect& effect : effects) {
    for (const KeyRemoval& removal : effect.removals) {
      if (IsReferenced(catalog, removal)) return true;
    }
  }
  return false;
}

bool MayViolateConstraint(const catalog::Catalog& catalog, const KeyRemoval& removal) {
  if (removal.is_update) return true;
  std::set<TableId> visited_ids;
  for (std::vector keys = {catalog.FindConstraint(removal.constraint_id)}; !keys.empty();) {
    const auto [child, key] = keys.back();
    keys.pop_back();
    if (key->on_delete() != catalog::ACTION_CASCADE) return true;
    if (!visited_ids.insert(child->id()).second) continue;
    const auto next_keys = catalog.GetReferencingConstraints(child->id());
    keys.insert(keys.end(), next_keys.begin(), next_keys.end());
  }
  return false;
}

Task<Result<bool>> SearchShard(ShardRunner& runner, ShardId shard_id,
                               const RemovalStatements& statements) {
  for (const rpc::Statement& search : statements.searches) {
    CO_ASSIGN_OR_RETURN(const std::string rows, co_await runner.Read(shard_id, search));
    if (!rows.empty()) co_return true;
  }
  co_return false;
}

ReferentialActions::ReferentialActions(SchemaService& service, SchemaLocks& locks,
                                       const catalog::Catalog& catalog,
                                       std::span<const ReferenceEffect> effects, Timing timing,
                                       const std::string& unmarked_rows)
    : service_(service), locks_(locks), timing_(timing), change_(MergeEffects(effects)) {
  const auto add_statements = [&](std::span<const KeyRemoval> removals, const std::string& change,
                                  const ReferenceEffect& effect) {
    for (auto& [group_id, statements] :
         CompileRemovals(catalog, removals, change, effect.context)) {
      statements.action.mutable_transaction_state()->MergeFrom(effect.constraint_modes);
      statements_[group_id].push_back(std::move(statements));
    }
  };
  std::vector<ReferenceEffect> changes = {{.change = unmarked_rows}};
  std::vector<KeyRemoval> deferred_removals;
  for (const ReferenceEffect& effect : effects) {
    changes.push_back({.change = effect.change});
    std::vector<KeyRemoval> removals;
    for (const KeyRemoval& removal : effect.removals) {
      if (!IsReferenced(catalog, removal)) continue;
      (removal.is_deferred ? deferred_removals : removals).push_back(removal);
    }
    const bool writes_new_keys = std::ranges::any_of(
        removals, [&](const KeyRemoval& removal) { return WritesNewKeys(catalog, removal); });
    add_statements(removals, writes_new_keys ? MergeEffects(changes) : "", effect);
  }
  if (timing == Timing::kCommit) add_statements(deferred_removals, change_, effects.back());
}

std::vector<ColocationId> ReferentialActions::ListGroups() const {
  std::vector<ColocationId> group_ids;
  group_ids.reserve(statements_.size());
  for (const auto& entry : statements_) group_ids.push_back(entry.first);
  return group_ids;
}

Task<Status> ReferentialActions::SearchGroup(ShardRunner& runner, ColocationId group_id) {
  return service_.VisitShards(
      service_.ListShards(group_id),
      [this, &runner, group_id](ShardId id) { return Search(runner, group_id, id); },
      MeasureLargestAction());
}

Task<Status> ReferentialActions::SearchAllGroups(ShardRunner& runner) {
  for (const auto& entry : statements_)
    CO_RETURN_IF_ERROR(co_await SearchGroup(runner, entry.first));
  co_return Status();
}

std::vector<ShardId> ReferentialActions::ListReferencingShards() const {
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(referencing_shards_.size());
  for (const auto& entry : referencing_shards_) shard_ids.push_back(entry.first);
  return shard_ids;
}

Task<Status> ReferentialActions::Apply(ShardRunner::Transaction& transaction,
                                       std::vector<ShardId> shard_ids) {
  const int64_t timeout_ms = locks_.timeout_us() != 0
                                 ? locks_.timeout_us() / kMicrosecondsPerMillisecond
                                 : service_.config().request_timeout_ms;
  std::map<ColocationId, std::vector<ShardId>> shard_ids_by_group;
  for (const ShardId id : shard_ids) shard_ids_by_group[referencing_shards_.at(id)].push_back(id);
  for (const auto& entry : shard_ids_by_group) {
    for (const RemovalStatements& statements : statements_.at(entry.first)) {
      const rpc::Statement& action = statements.action;
      CO_RETURN_IF_ERROR(
          co_await RunDeferredChecks(transaction, entry.second, action.transaction_state()));
      CO_RETURN_IF_ERROR(
          co_await transaction.WriteRows(entry.second, action, statements.table_ids, timeout_ms));
    }
  }
  if (timing_ == Timing::kStatementEnd) co_return Status();
  rpc::TransactionState commit_modes;
  commit_modes.set_defers_all(false);
  co_return co_await RunDeferredChecks(transaction, std::move(shard_ids), commit_modes);
}

Task<Status> ReferentialActions::DryRun() {
  return service_.VisitShards(ListReferencingShards(),
                              std::bind_front(&ReferentialActions::DryRunShard, this),
                              MeasureLargestAction());
}

size_t ReferentialActions::MeasureLargestAction() const {
  size_t size_bytes = 0;
  for (const auto& entry : statements_) {
    for (const RemovalStatements& statements : entry.second) {
      size_bytes = std::max(size_bytes, statements.action.ByteSizeLong());
    }
  }
  return size_bytes;
}

Task<Status> ReferentialActions::Search(ShardRunner& runner, ColocationId group_id,
                                        ShardId shard_id) {
  for (const RemovalStatements& statements : statements_.at(group_id)) {
    // After the first cascade with rows, the later statements run only in its transaction, because
    // it may remove the rows that would refuse them.
    CO_ASSIGN_OR_RETURN(const bool is_found, co_await SearchShard(runner, shard_id, statements));
    if (!is_found) continue;
    referencing_shards_[shard_id] = group_id;
    break;
  }
  co_return Status();
}

Task<Status> ReferentialActions::RunDeferredChecks(ShardRunner::Transaction& transaction,
                                                   std::vector<ShardId> shard_ids,
                                                   const rpc::TransactionState& modes) {
  return service_.VisitShards(
      std::move(shard_ids),
      [this, &transaction, &modes](ShardId id) {
        return transaction.RunDeferredChecks(id, modes, change_);
      },
      change_.size());
}

// A transaction on one shard waits for no other while it holds rows.
Task<Status> ReferentialActions::DryRunShard(ShardId shard_id) {
  const std::unique_ptr<ShardRunner::Transaction> transaction =
      locks_.loop_runner().BeginTransaction();
  Task<Status> application = Apply(*transaction, std::vector(1, shard_id));
  co_return co_await application;
}

}  // namespace kintsugi::coordinator
