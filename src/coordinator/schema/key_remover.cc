#include "coordinator/schema/key_remover.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"
#include "coordinator/schema/referential_actions.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::coordinator {
namespace {

// Each dry run repeats the actions of all earlier statements.
constexpr int kMaxDryRunCount = 16;

// Whether the removal's cascade may write a table on either side of a deferrable key that
// `is_checked` selects.
bool MayQueueCheck(const catalog::Catalog& catalog, const KeyRemoval& removal,
                   const std::function<bool(catalog::ObjectId)>& is_checked) {
  if (!IsCascading(catalog, removal)) return false;
  const TableId child_id = catalog.FindConstraint(removal.constraint_id).table->id();
  for (const TableId id : sql::ddl::FindConnectedTables(catalog, catalog, {child_id})) {
    const catalog::Table& table = *catalog.FindTable(id);
    if (table.kind() == catalog::TABLE_REFERENCE) continue;
    for (const catalog::Constraint& key : table.constraints()) {
      if (key.is_deferrable() && is_checked(key.id())) return true;
    }
  }
  return false;
}

// The other writers of the reference table wait for a removal, so it waits for no outage.
auto FailFast(SessionShards& shards) {
  return absl::Cleanup([&shards, removed_keys = shards.SetRemovesKeys(true)] {
    shards.SetRemovesKeys(removed_keys);
  });
}

Task<Status> RunRemovalOnShard(SessionShards* shards, const RemovalStatements* statements,
                               ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(const bool is_found, co_await SearchShard(*shards, shard_id, *statements));
  if (!is_found) co_return Status();
  Task<Result<std::string>> write = shards->WriteInTransaction(
      shard_id, statements->action, {.table_ids = statements->table_ids});
  const Result<std::string> result = co_await write;
  co_return result.status();
}

}  // namespace

Task<Status> KeyRemover::CheckRemovals() {
  PrivateState state = metadata_.GetState();
  const size_t first_index = std::max(std::exchange(state.checked_effect_count, state.effect_count),
                                      state.applied_effect_count);
  metadata_.SetState(std::move(state));
  const catalog::CatalogPtr catalog = metadata_.GetCatalog();
  const auto has_removal = [&](size_t index, auto predicate) {
    return metadata_.HasRemoval(index, [&](const KeyRemoval& removal) {
      return !removal.is_deferred && metadata_.MayBeReferenced(removal) &&
             predicate(*catalog, removal);
    });
  };
  if (!has_removal(first_index, MayViolateConstraint)) co_return Status();
  // Shards may lack the private definitions.
  if (metadata_.GetState().edited_catalog != nullptr) co_return co_await ApplyRemovals();

  constexpr auto kTiming = ReferentialActions::Timing::kStatementEnd;
  ReferentialActions new_actions(context_.service, context_.locks, *catalog,
                                 metadata_.GetEffects().subspan(first_index), kTiming);
  const Status status =
      co_await context_.interruption.Run(new_actions.SearchAllGroups(context_.shards));
  const bool is_found = status.ok() ? !new_actions.ListReferencingShards().empty()
                                    : status.HasCode(sqlstate::kForeignKeyViolation);
  // Pending cascades may remove the rows that were found, or give other rows a removed key.
  const bool depends_on_cascades =
      is_found ? has_removal(0, IsCascading)
               : status.ok() && first_index > 0 && has_removal(0, WritesNewKeys);
  if (!depends_on_cascades) co_return status;
  if (context_.stage.HasParticipants() || ++dry_run_count_ > kMaxDryRunCount)
    co_return co_await ApplyRemovals();
  ReferentialActions all_actions(context_.service, context_.locks, *catalog, metadata_.GetEffects(),
                                 kTiming);
  CO_RETURN_IF_ERROR(
      co_await context_.interruption.Run(all_actions.SearchAllGroups(context_.shards)));
  co_return ConvertStageError(co_await context_.interruption.Run(all_actions.DryRun()));
}

Task<Status> KeyRemover::CheckConstraints(ConstraintFilter is_checked) {
  CO_RETURN_IF_ERROR(co_await context_.stage.FinishMigration());
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  CO_RETURN_IF_ERROR(co_await references_.RunWorkspaceChecks(is_checked));
  const RemovalFilter is_due = [&](const KeyRemoval& removal) {
    return removal.is_deferred && is_checked(removal.constraint_id) &&
           metadata_.MayBeReferenced(removal);
  };
  // A pending cascade may remove the rows that a check would refuse.
  const bool has_cascade = metadata_.HasRemoval(
      metadata_.GetState().applied_effect_count,
      [this](const auto& removal) { return IsCascading(*metadata_.GetCatalog(), removal); });
  const bool may_queue_check =
      metadata_.HasRemoval(metadata_.GetState().applied_effect_count, [&](const auto& removal) {
        return metadata_.MayBeReferenced(removal) &&
               MayQueueCheck(*metadata_.GetCatalog(), removal, is_checked);
      });
  if (!metadata_.HasRemoval(0, is_due) && !may_queue_check &&
      !(has_cascade && context_.stage.HasParticipants())) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await ApplyRemovals());
  co_return co_await RunRemovals(0, is_due);
}

Task<Status> KeyRemover::ApplyRemovals() {
  CO_RETURN_IF_ERROR(co_await stager_.BeginStage());
  Task<Status> removals =
      RunRemovals(metadata_.GetState().applied_effect_count, std::not_fn(&KeyRemoval::is_deferred));
  CO_RETURN_IF_ERROR(co_await removals);
  PrivateState state = metadata_.GetState();
  state.applied_effect_count = state.effect_count;
  metadata_.SetState(std::move(state));
  co_return metadata_.Rebase();
}

Task<Status> KeyRemover::RunRemovals(size_t first_index, RemovalFilter filter) {
  const auto scope = FailFast(context_.shards);
  const size_t effect_count = metadata_.GetState().effect_count;
  for (size_t index = first_index; index < effect_count; ++index) {
    std::vector<KeyRemoval> removals;
    for (const KeyRemoval& removal : metadata_.GetEffects()[index].removals) {
      if (metadata_.GetCatalog()->FindConstraint(removal.constraint_id).table == nullptr ||
          !filter(removal) ||
          (removal.is_deferred && metadata_.IsChildTruncated(removal.constraint_id))) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool has_rows, co_await PrepareRemoval(removal.constraint_id));
      if (has_rows) removals.push_back(removal);
    }
    const catalog::CatalogPtr catalog = metadata_.GetCatalog();
    std::erase_if(removals, [&](const KeyRemoval& removal) {
      return catalog->FindConstraint(removal.constraint_id).table == nullptr;
    });
    if (removals.empty()) continue;
    const size_t visible_count = removals.front().is_deferred ? effect_count : index + 1;
    std::map<ColocationId, RemovalStatements> statements = CompileRemovals(
        *catalog, removals, MergeEffects(metadata_.GetEffects().first(visible_count)),
        metadata_.GetEffects()[index].context);
    for (const KeyRemoval& removal : removals) {
      const catalog::Table& child = *catalog->FindConstraint(removal.constraint_id).table;
      context_.shards.TrackRows(child, *catalog, statements.at(child.colocation_id()).action);
    }
    // Any earlier events are those of a schema change's writes, which queue none in PostgreSQL.
    context_.shards.TakeKeyEvents();
    for (const auto& entry : statements) {
      CO_RETURN_IF_ERROR(co_await RunRemovalsInGroup(entry.first, entry.second));
    }
    context_.shards.RecordKeyEvents(context_.shards.TakeKeyEvents(), *catalog,
                                    metadata_.GetEffects()[index].constraint_modes);
  }
  co_return Status();
}

// The locks replace the retiring marks of a reference write that commits by itself.
Task<Result<bool>> KeyRemover::PrepareRemoval(catalog::ObjectId constraint_id) {
  const TableId child_id = metadata_.GetCatalog()->FindConstraint(constraint_id).table->id();
  const std::set<TableId> child_ids = {child_id};
  CO_RETURN_IF_ERROR(co_await stager_.ExcludeWriters(child_ids, LockPurpose::kRows));
  if (metadata_.IsEmpty(child_id)) co_return false;
  CO_RETURN_IF_ERROR(co_await stager_.StageTables(child_ids, child_ids));
  context_.stage.AddUsedTable(child_id);
  co_return true;
}

Task<Status> KeyRemover::RunRemovalsInGroup(ColocationId group_id,
                                            const RemovalStatements& statements) {
  CO_RETURN_IF_ERROR(ConvertStageError(co_await context_.interruption.Run(
      context_.locks.FenceGroup(group_id, statements.table_ids))));
  Task<Status> visit = context_.service.VisitShards(
      context_.service.ListShards(group_id),
      [&](ShardId id) { return RunRemovalOnShard(&context_.shards, &statements, id); },
      statements.action.ByteSizeLong());
  co_return co_await context_.interruption.Run(std::move(visit));
}

}  // namespace kintsugi::coordinator
