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

std::set<ColocationId> ReferentialActions::ListReferencingGroups() const {
  std::set<ColocationId> group_ids;
  for (const auto& entry : referencing_shards_) group_ids.insert(entry.second);
  return group_ids;
}

Task<Status> ReferentialActions::Apply(ShardRunner::Transaction& transaction,
                                       std::vector<ShardId> shard_ids) {
  const int64_t timeout_ms = locks_.timeout_us() != 0
                                 ? locks_.timeout_us() / kMicrosecondsPerMillisecond
                                 : service_.config().request_timeout_ms;
  Task<Status> locking = transaction.Lock(shard_ids, timeout_ms);
  CO_RETURN_IF_ERROR(co_await locking);
  Task<Status> visit = service_.VisitShards(
      std::move(shard_ids), [&](ShardId id) { return ApplyToShard(transaction, id); },
      MeasureLargestAction());
  co_return co_await visit;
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

Task<Status> ReferentialActions::ApplyToShard(ShardRunner::Transaction& transaction,
                                              ShardId shard_id) {
  for (const RemovalStatements& statements : statements_.at(referencing_shards_.at(shard_id))) {
    const rpc::Statement& write = statements.action;
    CO_RETURN_IF_ERROR(
        co_await transaction.RunDeferredChecks(shard_id, write.transaction_state(), change_));
    const Result<std::string> rows = co_await transaction.Write(shard_id, write);
    CO_RETURN_IF_ERROR(rows.status());
  }
  if (timing_ == Timing::kStatementEnd) co_return Status();
  rpc::TransactionState commit_modes;
  commit_modes.set_defers_all(false);
  co_return co_await transaction.RunDeferredChecks(shard_id, commit_modes, change_);
}

// A transaction that locks one shard waits for no other while it blocks writers.
Task<Status> ReferentialActions::DryRunShard(ShardId shard_id) {
  const std::unique_ptr<ShardRunner::Transaction> transaction =
      locks_.loop_runner().BeginTransaction();
  Task<Status> application = Apply(*transaction, std::vector(1, shard_id));
  co_return co_await application;
}

}  // namespace kintsugi::coordinator
