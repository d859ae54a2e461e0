#include "coordinator/schema/plan_admitter.h"

#include <algorithm>
#include <utility>

#include "catalog/sequence_values.h"
#include "sql/ddl/global_indexes.h"
#include "sql/ddl/staged_tables.h"
#include "sql/index_maintenance.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

// Each request that may read uncommitted reference rows carries all of them.
constexpr size_t kMaxSentReferenceBytes = 4 << 20;

std::set<TableId> ListTables(const sql::Plan& plan) {
  std::set<TableId> table_ids;
  for (const sql::TableAccess& access : plan.tables) table_ids.insert(access.table_id);
  return table_ids;
}

std::set<TableId> ListWrittenTables(const sql::Plan& plan, bool on_shards) {
  std::set<TableId> table_ids;
  for (const sql::Step& step : plan.steps) {
    if (step.IsWrite() && step.RunsOnShards() == on_shards) table_ids.insert(step.written_table_id);
  }
  for (const auto& index : plan.index_maintenance) {
    if (on_shards) table_ids.insert(index->entry_table_id);
  }
  return table_ids;
}

bool IsCopy(const sql::Plan& plan) {
  return std::ranges::any_of(plan.steps, [](const sql::Step& step) {
    return std::ranges::count(step.inputs, sql::RowSource::Kind::kCopyRows,
                              &sql::RowSource::kind) != 0;
  });
}

bool HasUniquenessTrigger(const catalog::Catalog& catalog, TableId table_id) {
  for (const catalog::SchemaJob& job : catalog.data().schema_jobs()) {
    const auto table = std::ranges::find(job.staged_tables(), table_id, &catalog::Table::id);
    if (table == job.staged_tables().end()) continue;
    return std::ranges::any_of(table->indexes(), &catalog::Index::has_uniqueness_trigger);
  }
  return false;
}

// Whether the plan may use or show an object whose id another session's commit can still take.
bool UsesUnpinnedIds(const sql::Plan& plan, const EditedCatalog* edited) {
  if (edited == nullptr) return false;
  const auto is_unpinned = [edited](catalog::ObjectId id) {
    return id > edited->base->data().last_object_id();
  };
  return is_unpinned(edited->result->data().last_object_id()) &&
         (plan.user_code.is_run || plan.reads_object_ids ||
          std::ranges::any_of(plan.tables, is_unpinned, &sql::TableAccess::table_id) ||
          std::ranges::any_of(plan.checked_sequence_ids, is_unpinned) ||
          std::ranges::any_of(plan.steps, is_unpinned, &sql::Step::sequence_id));
}

}  // namespace

Task<Result<SchemaTransaction::Admission>> PlanAdmitter::Admit(
    const sql::Plan& plan, std::optional<uint64_t> catalog_version,
    bool uses_transaction_snapshot) {
  CO_RETURN_IF_ERROR(co_await context_.stage.FinishMigration());
  const auto is_stale = [&] {
    return catalog_version.has_value() && metadata_.GetCatalog()->version() != *catalog_version;
  };
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  SchemaTransaction::Admission admission{.needs_recompilation = true};
  if (is_stale()) co_return admission;
  if (catalog_version.has_value() && metadata_.GetState().edited_catalog != nullptr) {
    CO_RETURN_IF_ERROR(co_await AcquireLoadLock(plan));
    if (is_stale()) co_return admission;
    CO_RETURN_IF_ERROR(co_await stager_.ExcludeWriters(FindTablesToLock(plan)));
    if (!is_stale() && UsesTruncatedTable(plan)) {
      CO_RETURN_IF_ERROR(co_await copier_.RecreateTruncatedTables());
    }
    if (is_stale()) co_return admission;
  }
  if (const TableId table_id = catalog_version ? FindTableToCopy(plan) : 0) {
    CO_RETURN_IF_ERROR(co_await copier_.CopyTable(table_id));
    co_return admission;
  }
  if (UsesTruncatedTable(plan)) {
    admission.preceding_plans = ReplaceTruncations();
    co_return admission;
  }
  if (catalog_version.has_value() && metadata_.GetState().edited_catalog != nullptr) {
    if (const TableId table_id = FindTableWithPendingIndex(plan)) {
      CO_RETURN_IF_ERROR(co_await stager_.PinIds());
      if (is_stale()) co_return admission;
      CO_ASSIGN_OR_RETURN(admission.preceding_plans, co_await ActivateIndexes(table_id));
      co_return admission;
    }
    CO_RETURN_IF_ERROR(co_await ValidateChecksBeforeWrite(plan));
    if (is_stale()) co_return admission;
  }
  std::set<TableId> reference_ids;
  for (const TableId id : ListWrittenTables(plan, /*on_shards=*/false)) {
    if (metadata_.GetCatalog()->FindTable(id) == nullptr)
      co_return MakeConcurrentSchemaChangeError();
    reference_ids.merge(FindConnectedReferenceTables(*metadata_.GetCatalog(), id));
  }
  const std::set<TableId> written_ids = ListWrittenTables(plan, /*on_shards=*/true);
  if (!reference_ids.empty() && !written_ids.empty()) {
    co_return sql::MakeUnsupportedError(
        "a statement that writes both reference tables and distributed or plain tables");
  }
  CO_RETURN_IF_ERROR(co_await stager_.PrepareReferenceTables(reference_ids, /*needs_locks=*/true));
  if (metadata_.is_active()) {
    CO_RETURN_IF_ERROR(co_await PrepareShardTables(plan, uses_transaction_snapshot));
    CO_RETURN_IF_ERROR(metadata_.Rebase());
  }
  if (is_stale()) co_return admission;
  if (catalog_version.has_value() &&
      UsesUnpinnedIds(plan, metadata_.GetState().edited_catalog.get())) {
    CO_RETURN_IF_ERROR(co_await stager_.PinIds());
    if (is_stale()) co_return admission;
  }
  CO_RETURN_IF_ERROR(CheckPlan(plan));
  CO_RETURN_IF_ERROR(co_await context_.interruption.Run(PrepareShardWrites(written_ids)));
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  if (is_stale()) co_return admission;
  context_.shard_use.has_writes |= !written_ids.empty();
  if (metadata_.is_active() &&
      !std::ranges::includes(metadata_.GetState().written_shard_table_ids, written_ids)) {
    PrivateState state = metadata_.GetState();
    state.written_shard_table_ids.insert(written_ids.begin(), written_ids.end());
    metadata_.SetState(std::move(state));
  }
  admission.needs_recompilation = false;
  co_return admission;
}

std::set<TableId> PlanAdmitter::FindTablesToLock(const sql::Plan& plan) const {
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  std::set<TableId> reference_ids;
  for (const TableId id : ListWrittenTables(plan, /*on_shards=*/false)) {
    reference_ids.merge(FindConnectedReferenceTables(*edited.result, id));
  }
  std::set<TableId> table_ids = ListTables(plan);
  table_ids.insert(reference_ids.begin(), reference_ids.end());
  std::erase_if(table_ids, [&](TableId id) { return !edited.NeedsLock(id); });
  if (UsesTruncatedTable(plan)) {
    table_ids.insert(edited.draft.truncated_table_ids.begin(),
                     edited.draft.truncated_table_ids.end());
  }
  // A later request for these locks would have a deadlock timeout.
  if (!table_ids.empty()) table_ids.merge(reference_ids);
  return table_ids;
}

bool PlanAdmitter::UsesTruncatedTable(const sql::Plan& plan) const {
  const EditedCatalog* edited = metadata_.GetState().edited_catalog.get();
  if (edited == nullptr || edited->draft.truncated_table_ids.empty()) return false;
  std::set<TableId> table_ids = ListTables(plan);
  if (std::ranges::any_of(plan.steps, &sql::Step::IsWrite)) {
    table_ids = ddl::FindConnectedTables(*edited->base, *edited->result, std::move(table_ids));
  }
  return std::ranges::any_of(
      table_ids, [&](TableId id) { return edited->draft.truncated_table_ids.contains(id); });
}

Task<Status> PlanAdmitter::AcquireLoadLock(const sql::Plan& plan) {
  // A transaction that holds no table or row lock closes no cycle of those by waiting.
  if (!context_.load_lock.table_ids().empty() || !context_.locks.table_ids().empty() ||
      context_.stage.HasParticipants() || !context_.shards.ListLockedTables().empty() ||
      IsCopy(plan)) {
    co_return Status();
  }
  std::set<TableId> pseudo_table_ids;
  for (const TableId id : ListWrittenTables(plan, /*on_shards=*/true)) {
    const catalog::Table* table = metadata_.GetPublishedCatalog()->FindTable(id);
    if (table != nullptr && table->is_unwritten() &&
        metadata_.GetState().edited_catalog->draft.truncated_table_ids.contains(id)) {
      pseudo_table_ids.insert(kPseudoTableIdBit | table->colocation_id());
    }
  }
  if (pseudo_table_ids.empty()) co_return Status();
  context_.load_lock.set_timeout_us(context_.locks.timeout_us());
  CO_RETURN_IF_ERROR(
      co_await context_.interruption.Run(context_.load_lock.Acquire(std::move(pseudo_table_ids))));
  co_return metadata_.Rebase();
}

TableId PlanAdmitter::FindTableToCopy(const sql::Plan& plan) const {
  if (metadata_.GetState().edited_catalog == nullptr) return 0;
  std::set<TableId> table_ids;
  for (const sql::TableAccess& access : plan.tables) {
    if (!IsKnownWritable(access.table_id)) table_ids.insert(access.table_id);
  }
  if (table_ids.empty()) return 0;
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
  const auto is_ready = [&](TableId id) {
    return stager_.IsReadable(id, *stored_catalog) && !copier_.NeedsCopy(id, *stored_catalog);
  };
  if (UsesTruncatedTable(plan)) {
    table_ids.insert(edited.draft.truncated_table_ids.begin(),
                     edited.draft.truncated_table_ids.end());
  } else if (std::ranges::none_of(plan.steps, &sql::Step::IsWrite) &&
             std::ranges::all_of(table_ids, is_ready)) {
    return 0;
  }
  for (const TableId id : ddl::FindConnectedTables(*stored_catalog, *edited.result, table_ids)) {
    if (copier_.NeedsCopy(id, *stored_catalog)) return id;
  }
  return 0;
}

std::vector<sql::Plan> PlanAdmitter::ReplaceTruncations() {
  std::vector<sql::Plan> plans = metadata_.GetState().edited_catalog->MakeTruncationPlans();
  std::erase_if(
      plans, [this](const sql::Plan& plan) { return metadata_.IsEmpty(plan.tables[0].table_id); });
  metadata_.AdjustDraft([](ddl::Draft* draft) { draft->truncated_table_ids.clear(); });
  return plans;
}

TableId PlanAdmitter::FindTableWithPendingIndex(const sql::Plan& plan) const {
  for (const sql::Step& step : plan.steps) {
    if (!step.IsWrite() || !step.RunsOnShards()) continue;
    std::vector<TableId> table_ids = step.cascade_table_ids;
    table_ids.push_back(step.written_table_id);
    for (const TableId id : table_ids) {
      if (ddl::HasPendingIndex(*metadata_.GetCatalog()->FindTable(id))) return id;
    }
  }
  return 0;
}

Task<Result<std::vector<sql::Plan>>> PlanAdmitter::ActivateIndexes(TableId table_id) {
  const catalog::CatalogPtr old_catalog = metadata_.GetCatalog();
  metadata_.AdjustDraft(std::bind_front(ddl::ActivatePendingIndexes, table_id));
  std::vector<sql::Plan> plans;
  if (metadata_.IsEmpty(table_id)) co_return plans;
  // The plans name the entry tables by their new ids, which a rebase must not shift.
  CO_RETURN_IF_ERROR(co_await stager_.PinIds());
  const catalog::CatalogPtr catalog = metadata_.GetCatalog();
  if (catalog->FindTable(table_id) == nullptr) co_return MakeConcurrentSchemaChangeError();
  const catalog::Table& table = *catalog->FindTable(table_id);
  for (const catalog::Index& index : table.indexes()) {
    if (index.has_global() && old_catalog->FindTable(index.global().entry_table_id()) == nullptr) {
      plans.push_back(sql::MakeEntryLoadPlan(*catalog, table, index));
    }
  }
  co_return plans;
}

Task<Status> PlanAdmitter::ValidateChecksBeforeWrite(const sql::Plan& plan) {
  const std::shared_ptr<const EditedCatalog> edited = metadata_.GetState().edited_catalog;
  // The names of tables and constraints, since a replay may shift their ids.
  std::set<std::pair<std::string, std::string>> names;
  for (const auto& entry : edited->draft.check_contexts) {
    const auto [table, check] = edited->result->FindConstraint(entry.first);
    if (table != nullptr && !check->is_not_valid() && !metadata_.IsEmpty(table->id()) &&
        std::ranges::count(plan.steps, table->id(), &sql::Step::written_table_id) != 0) {
      names.emplace(catalog::GetFullName(*table), check->name());
    }
  }
  if (names.empty() ||
      metadata_.HasRemoval(metadata_.GetState().applied_effect_count, [this](const auto& removal) {
        return IsCascading(*metadata_.GetCatalog(), removal) && metadata_.MayBeReferenced(removal);
      })) {
    co_return Status();
  }
  const auto mark_validated = [names](ddl::Draft* draft) {
    for (const catalog::Table& table : draft->catalog.tables) {
      for (const catalog::Constraint& check : table.constraints()) {
        if (names.contains({catalog::GetFullName(table), check.name()}))
          draft->check_contexts.erase(check.id());
      }
    }
  };
  EditedCatalog without_checks = *edited;
  mark_validated(&without_checks.draft);
  CO_ASSIGN_OR_RETURN(
      const bool is_validated,
      co_await ValidateLastEdit(context_.service, context_.locks, context_.interruption,
                                metadata_.MakeCommitRequest(), &without_checks, *edited));
  if (is_validated) metadata_.AdjustDraft(mark_validated);
  co_return metadata_.Rebase();
}

Status PlanAdmitter::CheckPlan(const sql::Plan& plan) const {
  if (!metadata_.is_active()) return {};
  const catalog::Catalog& published_catalog = *metadata_.GetPublishedCatalog();
  for (const sql::Step& step : plan.steps) {
    if (step.route == sql::Route::kNextSequenceValue &&
        !metadata_.GetState().IsPrivateSequence(step.sequence_id)) {
      const catalog::Sequence* published = published_catalog.FindSequence(step.sequence_id);
      const catalog::Sequence* edited = metadata_.GetCatalog()->FindSequence(step.sequence_id);
      // A cursor's plan can be older than both catalogs.
      if (published == nullptr || edited == nullptr) {
        return MakeError(sqlstate::kUndefinedTable, "sequence with OID {} does not exist",
                         step.sequence_id);
      }
      if (catalog::HaveSameValues(*published, *edited)) continue;
      return sql::MakeUnsupportedError(
          "using a sequence in the transaction that changes its range or increment without "
          "RESTART");
    }
    if (HasUniquenessTrigger(published_catalog, step.written_table_id) &&
        step.sql.find(" ON CONFLICT") != std::string::npos) {
      return sql::MakeUnsupportedError(
          "ON CONFLICT in the transaction that adds a unique index to a table with rows");
    }
    if (metadata_.GetState().effect_bytes > kMaxSentReferenceBytes &&
        metadata_.ReadsPrivateReferences(step)) {
      return sql::MakeUnsupportedError(fmt::format(
          "a query on shards that depends on over {} MiB of uncommitted writes to reference tables",
          kMaxSentReferenceBytes >> 20));
    }
  }
  return {};
}

Task<Status> PlanAdmitter::PrepareShardTables(const sql::Plan& plan,
                                              bool uses_transaction_snapshot) {
  const std::set<TableId> written_ids = ListWrittenTables(plan, /*on_shards=*/true);
  std::set<TableId> table_ids = ListTables(plan);
  CO_RETURN_IF_ERROR(co_await stager_.PrepareReferenceTables(table_ids, /*needs_locks=*/false));
  if (std::ranges::none_of(plan.steps, &sql::Step::RunsOnShards)) co_return Status();
  const bool needs_removals = metadata_.HasRemoval(
      metadata_.GetState().applied_effect_count, [&](const KeyRemoval& removal) {
        return !removal.is_deferred &&
               (!written_ids.empty() || IsCascading(*metadata_.GetCatalog(), removal));
      });
  if (needs_removals) CO_RETURN_IF_ERROR(co_await remover_.ApplyRemovals());
  if (metadata_.GetState().edited_catalog == nullptr) co_return Status();

  const uint64_t version = metadata_.GetState().edited_catalog->result->version();
  if (std::exchange(writable_version_, version) != version) writable_table_ids_.clear();
  std::erase_if(table_ids, [this](TableId id) { return IsKnownWritable(id); });
  if (table_ids.empty()) co_return Status();
  const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
  std::erase_if(table_ids, [&](TableId id) {
    return !written_ids.contains(id) && stager_.IsReadable(id, *stored_catalog);
  });
  if (table_ids.empty()) co_return Status();
  if (uses_transaction_snapshot) {
    co_return sql::MakeUnsupportedError(
        "reading a table in the REPEATABLE READ transaction that creates or changes it");
  }
  CO_RETURN_IF_ERROR(co_await stager_.StageTables(table_ids, written_ids));
  writable_table_ids_.insert(written_ids.begin(), written_ids.end());
  co_return Status();
}

bool PlanAdmitter::IsKnownWritable(TableId table_id) const {
  return writable_version_ == metadata_.GetState().edited_catalog->result->version() &&
         writable_table_ids_.contains(table_id);
}

Task<Status> PlanAdmitter::PrepareShardWrites(std::set<TableId> table_ids) {
  for (const TableId id : table_ids) {
    CO_RETURN_IF_ERROR(co_await context_.service.MarkTableWritten(id));
    // The job waits for open transactions, so the guard triggers refuse those instead.
    if (context_.shard_use.has_writes || context_.shard_use.has_locks || context_.stage.has_begun())
      continue;
    CO_RETURN_IF_ERROR(co_await context_.locks.WaitUntilWritable(id));
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
