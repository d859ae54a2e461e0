// A transaction's reference writes, and their effects on the shards that it also writes.

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"
#include "coordinator/schema/referential_actions.h"
#include "coordinator/schema/schema_transaction_implementation.h"
#include "io/future.h"
#include "io/long_work.h"
#include "rpc/deferred_checks.h"
#include "sql/ddl/change_plan.h"
#include "sql/ddl/staged_tables.h"
#include "sql/ddl/unique_violation.h"

namespace kintsugi::coordinator {
namespace {

// Each dry run repeats the actions of all earlier statements.
constexpr int kMaxDryRunCount = 16;

bool IsDeferred(const catalog::Catalog& catalog, const rpc::TransactionState& modes,
                const KeyRemoval& removal) {
  const catalog::Constraint& constraint = *catalog.FindConstraint(removal.constraint_id).constraint;
  return constraint.is_deferrable() && GetAction(catalog, removal) == catalog::ACTION_NO_ACTION &&
         rpc::IsDeferred(modes, constraint.id(), constraint.is_initially_deferred());
}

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

Task<Status> RunRemovalOnShard(SessionShards* shards, const RemovalStatements* statements,
                               ShardId shard_id) {
  CO_ASSIGN_OR_RETURN(const bool is_found, co_await SearchShard(*shards, shard_id, *statements));
  if (!is_found) co_return Status();
  const Result<std::string> result =
      co_await shards->WriteInTransaction(shard_id, statements->action, std::nullopt);
  co_return result.status();
}

}  // namespace

Task<Result<ReferenceWriteResult>> SchemaTransaction::Implementation::WriteReferenceTable(
    TableId table_id, rpc::Statement statement, ReferenceSnapshotPtr base) {
  const Call call(*this);
  const catalog::CatalogPtr catalog = GetCatalog();
  const rpc::TransactionState modes = statement.transaction_state();
  ReferenceSnapshotPtr references = owner_.AddPrivateReferences(base);
  CO_ASSIGN_OR_RETURN(
      ReferenceWorkspace::Outcome outcome,
      co_await RunInWorkspace(table_id, std::move(statement), std::move(references)));
  for (KeyRemoval& removal : outcome.effect.removals) {
    removal.is_deferred = IsDeferred(*catalog, modes, removal);
  }
  State state = GetState();
  state.base_references = std::move(base);
  state.references = outcome.references;
  CO_RETURN_IF_ERROR(AddEffect(std::move(outcome.effect), std::move(state)));
  owner_.shards_->RecordKeyEvents(outcome.result.key_events, *catalog, modes);
  co_return ReferenceWriteResult{std::move(outcome.result.rows), outcome.result.row_count,
                                 outcome.result.changed_row_count};
}

bool SchemaTransaction::Implementation::ReadsPrivateReferences(const sql::Step& step) const {
  if (!step.RunsOnShards() || GetState().effect_count == 0) return false;
  const auto is_written = [this](TableId id) { return GetState().written_table_ids.contains(id); };
  return std::ranges::any_of(step.reference_table_ids, is_written) ||
         (step.IsWrite() &&
          std::ranges::any_of(GetCatalog()->GetReferencedReferenceTables(step.colocation_id),
                              is_written));
}

std::span<const ReferenceEffect> SchemaTransaction::Implementation::GetEffects() const {
  return {effects_.data(), GetState().effect_count};
}

Task<Status> SchemaTransaction::Implementation::CheckRemovals() {
  const Call call(*this);
  State state = GetState();
  const size_t first_index = std::max(std::exchange(state.checked_effect_count, state.effect_count),
                                      state.applied_effect_count);
  SetState(std::move(state));
  const catalog::CatalogPtr catalog = GetCatalog();
  const auto has_removal = [&](size_t index, auto predicate) {
    return HasRemoval(index, [&](const KeyRemoval& removal) {
      return !removal.is_deferred && MayBeReferenced(removal) && predicate(*catalog, removal);
    });
  };
  if (!has_removal(first_index, MayViolateConstraint)) co_return Status();
  // Shards may lack the private definitions.
  if (GetState().edited_catalog != nullptr) co_return co_await ApplyRemovals();

  constexpr auto kTiming = ReferentialActions::Timing::kStatementEnd;
  ReferentialActions new_actions(service_, locks_, *catalog, GetEffects().subspan(first_index),
                                 kTiming);
  const Status status = co_await interruption.Run(new_actions.SearchAllGroups(*owner_.shards_));
  const bool is_found = status.ok() ? !new_actions.ListReferencingShards().empty()
                                    : status.HasCode(sqlstate::kForeignKeyViolation);
  // Pending cascades may remove the rows that were found, or give other rows a removed key.
  const bool depends_on_cascades =
      is_found ? has_removal(0, IsCascading)
               : status.ok() && first_index > 0 && has_removal(0, WritesNewKeys);
  if (!depends_on_cascades) co_return status;
  if (stage_.HasParticipants() || ++dry_run_count_ > kMaxDryRunCount)
    co_return co_await ApplyRemovals();
  ReferentialActions all_actions(service_, locks_, *catalog, GetEffects(), kTiming);
  CO_RETURN_IF_ERROR(co_await interruption.Run(all_actions.SearchAllGroups(*owner_.shards_)));
  co_return ConvertStageError(co_await interruption.Run(all_actions.DryRun()));
}

Task<Status> SchemaTransaction::Implementation::CheckConstraints(ConstraintFilter is_checked) {
  const Call call(*this);
  CO_RETURN_IF_ERROR(co_await stage_.FinishMigration());
  CO_RETURN_IF_ERROR(Rebase());
  CO_RETURN_IF_ERROR(co_await RunWorkspaceChecks(is_checked));
  const RemovalFilter is_due = [&](const KeyRemoval& removal) {
    return removal.is_deferred && is_checked(removal.constraint_id) && MayBeReferenced(removal);
  };
  // A pending cascade may remove the rows that a check would refuse.
  const bool has_cascade = HasRemoval(GetState().applied_effect_count, [this](const auto& removal) {
    return IsCascading(*GetCatalog(), removal);
  });
  const bool may_queue_check =
      HasRemoval(GetState().applied_effect_count, [&](const auto& removal) {
        return MayBeReferenced(removal) && MayQueueCheck(*GetCatalog(), removal, is_checked);
      });
  if (!HasRemoval(0, is_due) && !may_queue_check && !(has_cascade && stage_.HasParticipants())) {
    co_return Status();
  }
  CO_RETURN_IF_ERROR(co_await ApplyRemovals());
  co_return co_await RunRemovals(0, is_due);
}

void SchemaTransaction::Implementation::RebaseReferences() {
  const ReferenceSnapshotPtr& base = service_.metadata().snapshot()->references;
  if (GetState().references == nullptr || GetState().base_references == base) return;
  State state = GetState();
  state.base_references = base;
  state.references = base->Apply(MergeEffects(GetEffects()));
  SetState(std::move(state));
}

Task<Status> SchemaTransaction::Implementation::PrepareReferenceTables(std::set<TableId> table_ids,
                                                                       bool needs_locks) {
  if (needs_locks && !table_ids.empty())
    CO_RETURN_IF_ERROR(co_await LockReferenceTables(table_ids));
  if (GetState().edited_catalog == nullptr) co_return Status();
  for (const TableId id : table_ids) {
    const std::shared_ptr<const EditedCatalog> edited = GetState().edited_catalog;
    const catalog::Table* table = edited->result->FindTable(id);
    if (table == nullptr || table->kind() != catalog::TABLE_REFERENCE) continue;
    const std::set<TableId> ids = {id};
    CO_RETURN_IF_ERROR(co_await SkipWorkIfEmpty(id));
    const catalog::Table* old_table = edited->base->FindTable(id);
    const bool is_moved = old_table != nullptr && !stage_.IsEmpty(id, {});
    if (GetState().written_shard_table_ids.contains(id) ||
        !sql::ddl::HasSameStorage(is_moved ? *old_table : *table, *table,
                                  GetState().edited_catalog->draft)) {
      co_return sql::ddl::MakeUnusableTableError(*table, edited->draft);
    }
    if (!NeedsPadding(*table)) continue;
    CO_RETURN_IF_ERROR(co_await LockReferenceTables(ids));
    const catalog::CatalogPtr catalog = GetCatalog();
    if (catalog->FindTable(id) == nullptr) co_return MakeConcurrentSchemaChangeError();
    std::string change;
    CO_RETURN_IF_ERROR(AppendPaddedRows(*catalog->FindTable(id), *GetReferences(), &change));
    CO_RETURN_IF_ERROR(AddPaddedRows(*catalog->FindTable(id), std::move(change)));
  }
  co_return Status();
}

Task<Status> SchemaTransaction::Implementation::LockReferenceTables(std::set<TableId> table_ids) {
  std::erase_if(table_ids,
                [this](TableId id) { return GetPublishedCatalog()->FindTable(id) == nullptr; });
  if (GetState().effect_count == 0 && !stage_.has_begun() && !locks_.Covers(table_ids)) {
    locks_.Release();
  }
  CO_RETURN_IF_ERROR(co_await interruption.Run(locks_.Acquire(std::move(table_ids))));
  co_return Rebase();
}

bool SchemaTransaction::Implementation::NeedsPadding(const catalog::Table& table) const {
  catalog::Table padded_table;
  if (const auto found = GetState().padded_column_ids.find(table.id());
      found != GetState().padded_column_ids.end()) {
    padded_table.set_last_column_id(found->second);
  } else if (const catalog::Table* old_table = GetPublishedCatalog()->FindTable(table.id())) {
    padded_table.set_last_column_id(old_table->last_column_id());
  }
  return sql::ddl::HasNewInitialValues(padded_table, table);
}

ReferenceSnapshotPtr SchemaTransaction::Implementation::GetReferences() {
  RebaseReferences();
  return GetState().references != nullptr ? GetState().references
                                          : service_.metadata().snapshot()->references;
}

Status SchemaTransaction::Implementation::AddPaddedRows(const catalog::Table& table,
                                                        std::string change) {
  const ReferenceSnapshotPtr references = GetReferences();
  State state = GetState();
  state.base_references = service_.metadata().snapshot()->references;
  ReferenceEffect effect{.change = std::move(change), .table_ids = {table.id()}};
  state.references = references->Apply(effect.change);
  state.padded_column_ids[table.id()] = table.last_column_id();
  return AddEffect(std::move(effect), std::move(state));
}

Task<Result<ReferenceWorkspace::Outcome>> SchemaTransaction::Implementation::RunInWorkspace(
    TableId table_id, rpc::Statement statement, ReferenceSnapshotPtr references) {
  const catalog::CatalogPtr catalog = GetCatalog();
  KINTSUGI_CHECK(catalog->FindTable(table_id) != nullptr);
  const TableId workspace_id = *FindConnectedReferenceTables(*catalog, table_id).begin();
  std::shared_ptr<ReferenceWorkspace> workspace = service_.TakeWorkspace(workspace_id);
  const auto outcome =
      std::make_shared<Result<ReferenceWorkspace::Outcome>>(ReferenceWorkspace::Outcome());
  auto work = [workspace, catalog, table_id, references, statement = std::move(statement),
               outcome] {
    *outcome = workspace->Execute(*catalog, table_id, references, statement);
    return Status();
  };
  Task<Status> execution = interruption.Run(RunLongWork(service_.loop(), std::move(work)));
  // After an interruption the job may still use the workspace, so that is not returned.
  CO_RETURN_IF_ERROR(co_await execution);
  service_.ReturnWorkspace(workspace_id, std::move(workspace));
  if (!outcome->ok()) co_return sql::TranslateUniqueViolation(outcome->status(), *catalog);
  co_return std::move(*outcome);
}

Status SchemaTransaction::Implementation::AddEffect(ReferenceEffect effect, State state) {
  state.effect_bytes += effect.change.size();
  RETURN_IF_ERROR(CheckReferenceChangeSize(state.effect_bytes));
  if (state.references != nullptr)
    RETURN_IF_ERROR(edit_memory_.ReplaceReferences(GetState(), *state.references));
  state.written_table_ids.insert(effect.table_ids.begin(), effect.table_ids.end());
  effects_.resize(state.effect_count++);
  effects_.push_back(std::move(effect));
  SetState(std::move(state));
  return {};
}

bool SchemaTransaction::Implementation::HasRemoval(size_t first_index,
                                                   const RemovalFilter& filter) const {
  const catalog::CatalogPtr catalog = GetCatalog();
  for (const ReferenceEffect& effect : GetEffects().subspan(first_index)) {
    for (const KeyRemoval& removal : effect.removals) {
      if (catalog->FindConstraint(removal.constraint_id).table != nullptr && filter(removal)) {
        return true;
      }
    }
  }
  return false;
}

std::set<catalog::ObjectId> SchemaTransaction::Implementation::ListDeferredReferenceConstraints()
    const {
  std::set<catalog::ObjectId> ids;
  for (const ReferenceEffect& effect : GetEffects()) {
    for (const rpc::DeferredCheck& check : effect.deferred_checks)
      ids.insert(check.constraint_id());
    for (const KeyRemoval& removal : effect.removals) {
      if (removal.is_deferred) ids.insert(removal.constraint_id);
    }
  }
  return ids;
}

bool SchemaTransaction::Implementation::MayBeReferenced(const KeyRemoval& removal) const {
  return !IsEmpty(GetCatalog()->FindConstraint(removal.constraint_id).table->id());
}

Task<Status> SchemaTransaction::Implementation::ApplyRemovals() {
  CO_RETURN_IF_ERROR(co_await BeginStage());
  Task<Status> removals =
      RunRemovals(GetState().applied_effect_count, std::not_fn(&KeyRemoval::is_deferred));
  CO_RETURN_IF_ERROR(co_await removals);
  State state = GetState();
  state.applied_effect_count = state.effect_count;
  SetState(std::move(state));
  co_return Rebase();
}

Task<Status> SchemaTransaction::Implementation::RunRemovals(size_t first_index,
                                                            RemovalFilter filter) {
  const size_t effect_count = GetState().effect_count;
  for (size_t index = first_index; index < effect_count; ++index) {
    std::vector<KeyRemoval> removals;
    for (const KeyRemoval& removal : effects_[index].removals) {
      if (GetCatalog()->FindConstraint(removal.constraint_id).table == nullptr ||
          !filter(removal)) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(const bool has_rows, co_await PrepareRemoval(removal.constraint_id));
      if (has_rows) removals.push_back(removal);
    }
    const catalog::CatalogPtr catalog = GetCatalog();
    std::erase_if(removals, [&](const KeyRemoval& removal) {
      return catalog->FindConstraint(removal.constraint_id).table == nullptr;
    });
    if (removals.empty()) continue;
    const size_t visible_count = removals.front().is_deferred ? effect_count : index + 1;
    std::map<ColocationId, RemovalStatements> statements =
        CompileRemovals(*catalog, removals, MergeEffects(GetEffects().first(visible_count)),
                        effects_[index].context);
    for (const KeyRemoval& removal : removals) {
      const catalog::Table& child = *catalog->FindConstraint(removal.constraint_id).table;
      owner_.shards_->TrackRows(child, *catalog, statements.at(child.colocation_id()).action);
    }
    // Any earlier events are those of a schema change's writes, which queue none in PostgreSQL.
    owner_.shards_->TakeKeyEvents();
    for (const auto& entry : statements) {
      CO_RETURN_IF_ERROR(co_await RunRemovalsInGroup(entry.first, entry.second));
    }
    owner_.shards_->RecordKeyEvents(owner_.shards_->TakeKeyEvents(), *catalog,
                                    effects_[index].constraint_modes);
  }
  co_return Status();
}

// The locks replace the retiring marks of a reference write that commits by itself.
Task<Result<bool>> SchemaTransaction::Implementation::PrepareRemoval(
    catalog::ObjectId constraint_id) {
  const TableId child_id = GetCatalog()->FindConstraint(constraint_id).table->id();
  const std::set<TableId> child_ids = {child_id};
  CO_RETURN_IF_ERROR(co_await ExcludeWriters(child_ids, LockPurpose::kRows));
  if (IsEmpty(child_id)) co_return false;
  CO_RETURN_IF_ERROR(co_await StageTables(child_ids, child_ids));
  stage_.AddUsedTable(child_id);
  co_return true;
}

Task<Status> SchemaTransaction::Implementation::RunRemovalsInGroup(
    ColocationId group_id, const RemovalStatements& statements) {
  CO_RETURN_IF_ERROR(ConvertStageError(co_await interruption.Run(locks_.FenceGroup(group_id))));
  Task<Status> visit = service_.VisitShards(
      service_.ListShards(group_id),
      [&](ShardId id) { return RunRemovalOnShard(owner_.shards_, &statements, id); },
      statements.action.ByteSizeLong());
  co_return co_await interruption.Run(std::move(visit));
}

Task<Status> SchemaTransaction::Implementation::RunWorkspaceChecks(ConstraintFilter is_checked) {
  for (const ReferenceEffect& effect : GetEffects()) {
    for (const rpc::DeferredCheck& check : effect.deferred_checks) {
      const catalog::Table* table = GetCatalog()->FindConstraint(check.constraint_id()).table;
      if (table == nullptr || !is_checked(check.constraint_id())) continue;
      const Result<ReferenceWorkspace::Outcome> outcome =
          co_await RunInWorkspace(table->id(), rpc::MakeCheckStatement(check), GetReferences());
      CO_RETURN_IF_ERROR(outcome.status());
    }
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
