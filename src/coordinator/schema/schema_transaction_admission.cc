// Prepares the tables of a plan, so that it sees and obeys its transaction's private state.

#include <algorithm>
#include <utility>

#include "catalog/sequence_values.h"
#include "coordinator/schema/schema_transaction_implementation.h"
#include "sql/ddl/staged_tables.h"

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

}  // namespace

Task<Result<SchemaTransaction::Admission>> SchemaTransaction::Implementation::Admit(
    const sql::Plan& plan, std::optional<uint64_t> catalog_version,
    bool uses_transaction_snapshot) {
  const Call call(*this);
  CO_RETURN_IF_ERROR(co_await stage_.FinishMigration());
  const auto is_stale = [&] {
    return catalog_version.has_value() && GetCatalog()->version() != *catalog_version;
  };
  CO_RETURN_IF_ERROR(Rebase());
  Admission admission{.needs_recompilation = true};
  if (is_stale()) co_return admission;
  if (catalog_version.has_value() && GetState().edited_catalog != nullptr) {
    CO_RETURN_IF_ERROR(co_await AcquireLoadLock(plan));
    if (is_stale()) co_return admission;
    CO_RETURN_IF_ERROR(co_await ExcludeWriters(FindTablesToLock(plan)));
    if (!is_stale() && UsesTruncatedTable(plan)) {
      CO_RETURN_IF_ERROR(co_await RecreateTruncatedTables());
    }
    if (is_stale()) co_return admission;
  }
  if (const TableId table_id = catalog_version ? FindTableToCopy(plan) : 0) {
    CO_RETURN_IF_ERROR(co_await CopyTable(table_id));
    co_return admission;
  }
  if (UsesTruncatedTable(plan)) {
    admission.preceding_plans = ReplaceTruncations();
    co_return admission;
  }
  if (catalog_version.has_value() && GetState().edited_catalog != nullptr) {
    CO_RETURN_IF_ERROR(co_await ValidateChecksBeforeWrite(plan));
    if (is_stale()) co_return admission;
  }
  std::set<TableId> reference_ids;
  for (const TableId id : ListWrittenTables(plan, /*on_shards=*/false)) {
    if (GetCatalog()->FindTable(id) == nullptr) co_return MakeConcurrentSchemaChangeError();
    reference_ids.merge(FindConnectedReferenceTables(*GetCatalog(), id));
  }
  const std::set<TableId> written_ids = ListWrittenTables(plan, /*on_shards=*/true);
  if (!reference_ids.empty() && !written_ids.empty()) {
    co_return sql::MakeUnsupportedError(
        "a statement that writes both reference tables and distributed or plain tables");
  }
  CO_RETURN_IF_ERROR(co_await PrepareReferenceTables(reference_ids, /*needs_locks=*/true));
  if (owner_.is_active()) {
    CO_RETURN_IF_ERROR(co_await PrepareShardTables(plan, uses_transaction_snapshot));
    CO_RETURN_IF_ERROR(Rebase());
  }
  if (is_stale()) co_return admission;
  CO_RETURN_IF_ERROR(CheckPlan(plan));
  CO_RETURN_IF_ERROR(co_await interruption.Run(PrepareShardWrites(written_ids)));
  CO_RETURN_IF_ERROR(Rebase());
  if (is_stale()) co_return admission;
  owner_.has_shard_writes_ |= !written_ids.empty();
  if (owner_.is_active() &&
      !std::ranges::includes(GetState().written_shard_table_ids, written_ids)) {
    State state = GetState();
    state.written_shard_table_ids.insert(written_ids.begin(), written_ids.end());
    SetState(std::move(state));
  }
  admission.needs_recompilation = false;
  co_return admission;
}

Task<Status> SchemaTransaction::Implementation::AcquireLoadLock(const sql::Plan& plan) {
  // A transaction that holds no table or row lock closes no cycle of those by waiting.
  if (!load_lock_.table_ids().empty() || !locks_.table_ids().empty() || stage_.HasParticipants() ||
      !owner_.shards_->ListLockedTables().empty() || IsCopy(plan)) {
    co_return Status();
  }
  std::set<TableId> pseudo_table_ids;
  for (const TableId id : ListWrittenTables(plan, /*on_shards=*/true)) {
    const catalog::Table* table = GetPublishedCatalog()->FindTable(id);
    if (table != nullptr && table->is_unwritten() &&
        GetState().edited_catalog->draft.truncated_table_ids.contains(id)) {
      pseudo_table_ids.insert(kPseudoTableIdBit | table->colocation_id());
    }
  }
  if (pseudo_table_ids.empty()) co_return Status();
  load_lock_.set_timeout_us(locks_.timeout_us());
  CO_RETURN_IF_ERROR(co_await interruption.Run(load_lock_.Acquire(std::move(pseudo_table_ids))));
  co_return Rebase();
}

std::set<TableId> SchemaTransaction::Implementation::FindTablesToLock(const sql::Plan& plan) const {
  const EditedCatalog& edited = *GetState().edited_catalog;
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

bool SchemaTransaction::Implementation::UsesTruncatedTable(const sql::Plan& plan) const {
  const EditedCatalog* edited = GetState().edited_catalog.get();
  if (edited == nullptr || edited->draft.truncated_table_ids.empty()) return false;
  std::set<TableId> table_ids = ListTables(plan);
  if (std::ranges::any_of(plan.steps, &sql::Step::IsWrite)) {
    table_ids = ddl::FindConnectedTables(*edited->base, *edited->result, std::move(table_ids));
  }
  return std::ranges::any_of(
      table_ids, [&](TableId id) { return edited->draft.truncated_table_ids.contains(id); });
}

std::vector<sql::Plan> SchemaTransaction::Implementation::ReplaceTruncations() {
  std::vector<sql::Plan> plans = GetState().edited_catalog->MakeTruncationPlans();
  std::erase_if(plans, [this](const sql::Plan& plan) { return IsEmpty(plan.tables[0].table_id); });
  AdjustDraft([](ddl::Draft* draft) { draft->truncated_table_ids.clear(); });
  return plans;
}

Task<Status> SchemaTransaction::Implementation::ValidateChecksBeforeWrite(const sql::Plan& plan) {
  const std::shared_ptr<const EditedCatalog> edited = GetState().edited_catalog;
  // The names of tables and constraints, since a replay may shift their ids.
  std::set<std::pair<std::string, std::string>> names;
  for (const auto& entry : edited->draft.check_contexts) {
    const auto [table, check] = edited->result->FindConstraint(entry.first);
    if (table != nullptr && !check->is_not_valid() && !IsEmpty(table->id()) &&
        std::ranges::count(plan.steps, table->id(), &sql::Step::written_table_id) != 0) {
      names.emplace(table->name(), check->name());
    }
  }
  if (names.empty() || HasRemoval(GetState().applied_effect_count, [this](const auto& removal) {
        return IsCascading(*GetCatalog(), removal) && MayBeReferenced(removal);
      })) {
    co_return Status();
  }
  const auto mark_validated = [names](ddl::Draft* draft) {
    for (const catalog::Table& table : draft->catalog.tables()) {
      for (const catalog::Constraint& check : table.constraints()) {
        if (names.contains({table.name(), check.name()})) draft->check_contexts.erase(check.id());
      }
    }
  };
  EditedCatalog without_checks = *edited;
  mark_validated(&without_checks.draft);
  CO_ASSIGN_OR_RETURN(const bool is_validated,
                      co_await ValidateLastEdit(service_, locks_, interruption, MakeCommitRequest(),
                                                &without_checks, *edited));
  if (is_validated) AdjustDraft(mark_validated);
  co_return Rebase();
}

Status SchemaTransaction::Implementation::CheckPlan(const sql::Plan& plan) const {
  if (!owner_.is_active()) return {};
  const catalog::Catalog& published_catalog = *GetPublishedCatalog();
  for (const sql::Step& step : plan.steps) {
    if (step.route == sql::Route::kNextSequenceValue &&
        !owner_.IsPrivateSequence(step.sequence_id)) {
      const catalog::Sequence* published = published_catalog.FindSequence(step.sequence_id);
      const catalog::Sequence* edited = GetCatalog()->FindSequence(step.sequence_id);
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
    if (GetState().effect_bytes > kMaxSentReferenceBytes && ReadsPrivateReferences(step)) {
      return sql::MakeUnsupportedError(fmt::format(
          "a query on shards that depends on over {} MiB of uncommitted writes to reference tables",
          kMaxSentReferenceBytes >> 20));
    }
  }
  return {};
}

bool SchemaTransaction::Implementation::IsReadable(TableId table_id,
                                                   const catalog::Catalog& stored_catalog) const {
  const EditedCatalog& edited = *GetState().edited_catalog;
  const catalog::Table* table = edited.result->FindTable(table_id);
  if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) return true;
  const catalog::Table* stored_table = stored_catalog.FindTable(table_id);
  return stored_table != nullptr && stored_table->last_column_id() == table->last_column_id() &&
         ddl::HasSameStorage(*stored_table, *table, edited.draft);
}

Task<Status> SchemaTransaction::Implementation::PrepareShardTables(const sql::Plan& plan,
                                                                   bool uses_transaction_snapshot) {
  const std::set<TableId> written_ids = ListWrittenTables(plan, /*on_shards=*/true);
  std::set<TableId> table_ids = ListTables(plan);
  CO_RETURN_IF_ERROR(co_await PrepareReferenceTables(table_ids, /*needs_locks=*/false));
  if (std::ranges::none_of(plan.steps, &sql::Step::RunsOnShards)) co_return Status();
  const bool needs_removals =
      HasRemoval(GetState().applied_effect_count, [&](const KeyRemoval& removal) {
        return !removal.is_deferred &&
               (!written_ids.empty() || IsCascading(*GetCatalog(), removal));
      });
  if (needs_removals) CO_RETURN_IF_ERROR(co_await ApplyRemovals());
  if (GetState().edited_catalog == nullptr) co_return Status();

  const uint64_t version = GetState().edited_catalog->result->version();
  if (std::exchange(writable_version_, version) != version) writable_table_ids_.clear();
  std::erase_if(table_ids, [this](TableId id) { return IsKnownWritable(id); });
  if (table_ids.empty()) co_return Status();
  const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(GetPublishedCatalog());
  std::erase_if(table_ids, [&](TableId id) {
    return !written_ids.contains(id) && IsReadable(id, *stored_catalog);
  });
  if (table_ids.empty()) co_return Status();
  if (uses_transaction_snapshot) {
    co_return sql::MakeUnsupportedError(
        "reading a table in the REPEATABLE READ transaction that creates or changes it");
  }
  CO_RETURN_IF_ERROR(co_await StageTables(table_ids, written_ids));
  writable_table_ids_.insert(written_ids.begin(), written_ids.end());
  co_return Status();
}

bool SchemaTransaction::Implementation::IsKnownWritable(TableId table_id) const {
  return writable_version_ == GetState().edited_catalog->result->version() &&
         writable_table_ids_.contains(table_id);
}

Task<Status> SchemaTransaction::Implementation::StageTables(std::set<TableId> table_ids,
                                                            std::set<TableId> written_table_ids) {
  while (true) {
    CO_RETURN_IF_ERROR(Rebase());
    const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(GetPublishedCatalog());
    const std::set<TableId> connected_ids =
        ddl::FindConnectedTables(*stored_catalog, *GetCatalog(), table_ids);
    for (const TableId id : connected_ids) CO_RETURN_IF_ERROR(co_await SkipWorkIfEmpty(id));
    CO_RETURN_IF_ERROR(co_await PrepareReferenceTables(connected_ids, /*needs_locks=*/false));
    if (stored_catalog->version() != GetPublishedCatalog()->version()) continue;
    const std::shared_ptr<const EditedCatalog> edited = GetState().edited_catalog;
    const ddl::StagingRequest request{
        *stored_catalog, *edited->result,   edited->draft,
        table_ids,       written_table_ids, [this](TableId id) { return IsEmpty(id); }};
    CO_ASSIGN_OR_RETURN(std::vector<catalog::Table> tables, ddl::PlanStaging(request));
    if (tables.empty() && (!table_ids.empty() || edited->AreIdsPinned())) co_return Status();
    Task<Status> step =
        stage_.has_begun()
            ? stage_.AdvanceStaging(edited, std::move(tables), GetState().written_shard_table_ids)
            : BeginStage();
    CO_RETURN_IF_ERROR(co_await step);
  }
}

Task<Status> SchemaTransaction::Implementation::SkipWorkIfEmpty(TableId table_id) {
  const ddl::Draft& draft = GetState().edited_catalog->draft;
  if ((!draft.required_empty_tables.contains(table_id) && !draft.conversions.contains(table_id)) ||
      !IsEmpty(table_id) || GetCatalog()->FindTable(table_id) == nullptr) {
    co_return Status();
  }
  // The table must keep its id, and stay empty.
  const std::string name = GetCatalog()->FindTable(table_id)->name();
  const std::set<TableId> table_ids = {table_id};
  CO_RETURN_IF_ERROR(co_await PinIds());
  const catalog::Table* table = GetCatalog()->FindTable(name);
  if (table == nullptr || table->id() != table_id) co_return MakeConcurrentSchemaChangeError();
  CO_RETURN_IF_ERROR(co_await stage_.LockAndFenceTables(table_ids));
  if (IsEmpty(table_id)) {
    AdjustDraft([table_id](ddl::Draft* adjusted) {
      adjusted->required_empty_tables.erase(table_id);
      adjusted->conversions.erase(table_id);
    });
  }
  co_return Rebase();
}

Task<Status> SchemaTransaction::Implementation::PrepareShardWrites(std::set<TableId> table_ids) {
  for (const TableId id : table_ids) {
    CO_RETURN_IF_ERROR(co_await service_.MarkTableWritten(id));
    // The job waits for open transactions, so the guard triggers refuse those instead.
    if (owner_.has_shard_writes_ || owner_.has_shard_locks_ || stage_.has_begun()) continue;
    CO_RETURN_IF_ERROR(co_await locks_.WaitUntilWritable(id));
  }
  co_return Status();
}

}  // namespace kintsugi::coordinator
