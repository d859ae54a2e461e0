#include "coordinator/schema/table_stager.h"

#include <algorithm>
#include <utility>

#include "coordinator/reference/rows.h"
#include "sql/ddl/staged_tables.h"

namespace kintsugi::coordinator {

Task<Status> TableStager::BeginStage(std::set<TableId> table_ids) {
  if (context_.stage.has_begun()) co_return metadata_.Rebase();
  CO_RETURN_IF_ERROR(co_await context_.stage.Begin(std::move(table_ids)));
  // From now on the transaction has a private catalog, even without a schema change.
  metadata_.AdjustDraft([](sql::ddl::Draft*) {});
  co_return metadata_.Rebase();
}

Task<Status> TableStager::ExcludeWriters(std::set<TableId> table_ids, LockPurpose purpose) {
  while (true) {
    const catalog::CatalogPtr catalog = metadata_.GetPublishedCatalog();
    std::set<TableId> source_ids = sql::ddl::FindCascadeSources(*catalog, table_ids);
    if (source_ids.empty()) co_return Status();
    // Writers of a reference table take its schema lock.
    std::set<TableId> shard_table_ids = source_ids;
    std::erase_if(shard_table_ids, [&](TableId id) {
      return catalog->FindTable(id)->kind() == catalog::TABLE_REFERENCE;
    });
    if (context_.stage.has_begun() && context_.locks.Covers(source_ids) &&
        context_.stage.HasFenced(shard_table_ids, purpose)) {
      co_return Status();
    }
    CO_RETURN_IF_ERROR(co_await BeginStage(source_ids));
    CO_RETURN_IF_ERROR(co_await context_.stage.AcquireSchemaLocks(std::move(source_ids)));
    CO_RETURN_IF_ERROR(metadata_.Rebase());
    CO_RETURN_IF_ERROR(
        co_await context_.stage.LockAndFenceTables(std::move(shard_table_ids), purpose));
    CO_RETURN_IF_ERROR(metadata_.Rebase());
  }
}

Task<Status> TableStager::StageTables(std::set<TableId> table_ids,
                                      std::set<TableId> written_table_ids) {
  while (true) {
    CO_RETURN_IF_ERROR(metadata_.Rebase());
    // A rebase may have given a new table another id, and the caller then compiles again. The old
    // id may now be that of another transaction's staged table.
    std::erase_if(table_ids,
                  [this](TableId id) { return metadata_.GetCatalog()->FindTable(id) == nullptr; });
    const catalog::CatalogPtr stored_catalog =
        sql::ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
    const std::set<TableId> connected_ids =
        sql::ddl::FindConnectedTables(*stored_catalog, *metadata_.GetCatalog(), table_ids);
    for (const TableId id : connected_ids) CO_RETURN_IF_ERROR(co_await SkipWorkIfEmpty(id));
    CO_RETURN_IF_ERROR(co_await PrepareReferenceTables(connected_ids, /*needs_locks=*/false));
    if (stored_catalog->version() != metadata_.GetPublishedCatalog()->version()) continue;
    const std::shared_ptr<const EditedCatalog> edited = metadata_.GetState().edited_catalog;
    const sql::ddl::StagingRequest request{
        *stored_catalog, *edited->result,   edited->draft,
        table_ids,       written_table_ids, [this](TableId id) { return metadata_.IsEmpty(id); }};
    CO_ASSIGN_OR_RETURN(std::vector<catalog::Table> tables, sql::ddl::PlanStaging(request));
    if (tables.empty() && (!table_ids.empty() || edited->AreIdsPinned())) co_return Status();
    Task<Status> step =
        context_.stage.has_begun()
            ? context_.stage.AdvanceStaging(edited, std::move(tables),
                                            metadata_.GetState().written_shard_table_ids)
            : BeginStage();
    CO_RETURN_IF_ERROR(co_await step);
  }
}

Task<Status> TableStager::PrepareReferenceTables(std::set<TableId> table_ids, bool needs_locks) {
  if (needs_locks && !table_ids.empty())
    CO_RETURN_IF_ERROR(co_await references_.LockReferenceTables(table_ids));
  if (metadata_.GetState().edited_catalog == nullptr) co_return Status();
  for (const TableId id : table_ids) {
    const std::shared_ptr<const EditedCatalog> edited = metadata_.GetState().edited_catalog;
    const catalog::Table* table = edited->result->FindTable(id);
    if (table == nullptr || table->kind() != catalog::TABLE_REFERENCE) continue;
    const std::set<TableId> ids = {id};
    CO_RETURN_IF_ERROR(co_await SkipWorkIfEmpty(id));
    const catalog::Table* old_table = edited->base->FindTable(id);
    const bool is_moved = old_table != nullptr && !context_.stage.IsEmpty(id, {});
    if (metadata_.GetState().written_shard_table_ids.contains(id) ||
        !sql::ddl::HasSameStorage(is_moved ? *old_table : *table, *table,
                                  metadata_.GetState().edited_catalog->draft)) {
      co_return sql::ddl::MakeUnusableTableError(*table, edited->draft);
    }
    if (!references_.NeedsPadding(*table)) continue;
    CO_RETURN_IF_ERROR(co_await references_.LockReferenceTables(ids));
    const catalog::CatalogPtr catalog = metadata_.GetCatalog();
    if (catalog->FindTable(id) == nullptr) co_return MakeConcurrentSchemaChangeError();
    std::string change;
    CO_RETURN_IF_ERROR(
        AppendPaddedRows(*catalog->FindTable(id), *metadata_.GetReferences(), &change));
    CO_RETURN_IF_ERROR(references_.AddPaddedRows(*catalog->FindTable(id), std::move(change)));
  }
  co_return Status();
}

bool TableStager::IsReadable(TableId table_id, const catalog::Catalog& stored_catalog) const {
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  const catalog::Table* table = edited.result->FindTable(table_id);
  if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) return true;
  const catalog::Table* stored_table = stored_catalog.FindTable(table_id);
  return stored_table != nullptr && stored_table->last_column_id() == table->last_column_id() &&
         sql::ddl::HasSameStorage(*stored_table, *table, edited.draft);
}

Task<Status> TableStager::SkipWorkIfEmpty(TableId table_id) {
  const sql::ddl::Draft& draft = metadata_.GetState().edited_catalog->draft;
  if ((!draft.required_empty_tables.contains(table_id) && !draft.conversions.contains(table_id)) ||
      !metadata_.IsEmpty(table_id) || metadata_.GetCatalog()->FindTable(table_id) == nullptr) {
    co_return Status();
  }
  // The table must keep its id, and stay empty.
  const std::string name = catalog::GetFullName(*metadata_.GetCatalog()->FindTable(table_id));
  const std::set<TableId> table_ids = {table_id};
  CO_RETURN_IF_ERROR(co_await PinIds());
  const catalog::Table* table = metadata_.GetCatalog()->FindTable(name);
  if (table == nullptr || table->id() != table_id) co_return MakeConcurrentSchemaChangeError();
  CO_RETURN_IF_ERROR(co_await context_.stage.LockAndFenceTables(table_ids));
  if (metadata_.IsEmpty(table_id)) {
    metadata_.AdjustDraft([table_id](sql::ddl::Draft* adjusted) {
      adjusted->required_empty_tables.erase(table_id);
      adjusted->conversions.erase(table_id);
    });
  }
  co_return metadata_.Rebase();
}

}  // namespace kintsugi::coordinator
