#include "coordinator/schema/table_copier.h"

#include <algorithm>
#include <utility>

#include "common/memory_account.h"
#include "common/probe.h"
#include "coordinator/reference/rows.h"
#include "io/long_work.h"
#include "metadata/splits.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/ddl/staged_tables.h"
#include "sql/ddl/table_copy.h"
#include "sql/ddl/unique_violation.h"
#include "types/hash.h"

namespace kintsugi::coordinator {
namespace {

namespace ddl = sql::ddl;

Task<Status> WriteShard(SessionShards* shards, ShardId shard_id, rpc::Statement statement,
                        TableId table_id) {
  Task<Result<std::string>> write =
      shards->WriteInTransaction(shard_id, std::move(statement), {.table_ids = {table_id}});
  const Result<std::string> rows = co_await write;
  co_return rows.status();
}

// `query` has the columns of `table`.
std::string RenderInsert(const catalog::Table& table, const std::string& query) {
  const bool has_row_id = catalog::FindClusteringKey(table) == nullptr;
  return fmt::format("INSERT INTO {0} ({1}{2}) SELECT {1}{3} FROM ({4})",
                     catalog::GetPhysicalTableName(table.id()),
                     ddl::Join(ddl::RenderColumns(ddl::GetColumnIds(table))),
                     has_row_id ? ", rowid" : "", has_row_id ? ", kintsugi_next_row_id()" : "",
                     query);
}

// `rows` have a value for each column id.
Result<std::map<ShardId, rpc::Statement>> PartitionRows(const catalog::Table& table,
                                                        const metadata::Group& group,
                                                        std::string_view rows) {
  const size_t column_count = table.last_column_id();
  const catalog::Column& key = *catalog::FindColumn(table, table.distribution_column_id());
  rpc::Statement insert;
  insert.set_sql(RenderInsert(table, "SELECT * FROM " + sql::RenderRowSet(-1, column_count)));
  insert.add_inputs()->set_column_count(column_count);
  std::map<ShardId, rpc::Statement> inserts;
  for (types::RowReader reader(rows); !reader.at_end();) {
    ASSIGN_OR_RETURN(const std::string_view values, ReadEncodedValues(reader, column_count));
    const ShardId id = group.shard_map.GetShardIdForHash(
        types::HashValue(key.type_oid(), GetColumn(values, key.id())));
    rpc::RowSet& input = *inserts.try_emplace(id, insert).first->second.mutable_inputs(0);
    input.mutable_rows()->append(values);
    input.set_row_count(input.row_count() + 1);
  }
  return inserts;
}

Task<Result<std::string>> ConvertReferenceRows(EventLoop& loop, const catalog::Table& table,
                                               ReferenceSnapshotPtr references,
                                               const ddl::Draft& draft,
                                               const ddl::Conversions& conversions) {
  const std::string sql = ddl::RenderAllColumnIds(
      table, fmt::format("SELECT {} FROM {}", ddl::RenderConvertedColumns(table, conversions),
                         sql::RenderRowSet(-1, table.last_column_id())));
  const auto rows = std::make_shared<std::string>();
  auto work = [table = ddl::AddDroppedColumns(table, draft), references, sql, rows]() -> Status {
    rpc::Statement statement;
    statement.set_sql(sql);
    statement.mutable_context();  // Applies the limits on memory.
    RETURN_IF_ERROR(RunWithMemoryLimit([&] {
      *statement.add_inputs() = ExportRows(table, *references);
      return Status();
    }));
    ASSIGN_OR_RETURN(const auto database, storage::Database::OpenLocal());
    storage::ExecuteResult result = ReadReferenceRows(*database, statement);
    *rows = std::move(result.rows);
    return result.status;
  };
  Task<Status> conversion = RunLongWork(loop, std::move(work));
  CO_RETURN_IF_ERROR(co_await conversion);
  co_return std::move(*rows);
}

// Requires catalogs that differ only in ids.
ObjectIdMap MapConstraintIds(const catalog::Catalog& old_catalog,
                             const catalog::Catalog& new_catalog) {
  ObjectIdMap new_ids;
  for (const catalog::Table& table : old_catalog.data().tables()) {
    const auto& constraints = new_catalog.FindTable(catalog::GetFullName(table))->constraints();
    for (const catalog::Constraint& constraint : table.constraints()) {
      new_ids[constraint.id()] =
          std::ranges::find(constraints, constraint.name(), &catalog::Constraint::name)->id();
    }
  }
  return new_ids;
}

// Whether one query cannot both convert the table's rows and validate its checks.
bool NeedsTwoTimeZones(const catalog::Table& table, const ddl::Draft& draft) {
  return draft.utc_conversion_table_ids.contains(table.id()) &&
         std::ranges::any_of(table.constraints(), [&](const catalog::Constraint& constraint) {
           const auto context = draft.check_contexts.find(constraint.id());
           return context != draft.check_contexts.end() && !ddl::IsTimeZoneUtc(context->second);
         });
}

// Returns the foreign keys from and to the table.
std::vector<catalog::TableConstraint> ListForeignKeys(const catalog::Catalog& catalog,
                                                      TableId table_id) {
  const std::span<const catalog::TableConstraint> referencing_keys =
      catalog.GetReferencingConstraints(table_id);
  std::vector<catalog::TableConstraint> keys(referencing_keys.begin(), referencing_keys.end());
  const catalog::Table* table = catalog.FindTable(table_id);
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY) keys.push_back({table, &constraint});
  }
  return keys;
}

// Whether the copy of the table has the values of the key's columns on the same shards.
bool KeepsKeyValues(const EditedCatalog& edited, const catalog::Catalog& stored_catalog,
                    TableId table_id, const catalog::TableConstraint& key) {
  const catalog::Table& table = *edited.result->FindTable(table_id);
  const catalog::Table* stored_table = stored_catalog.FindTable(table_id);
  const auto is_converted = [&](catalog::ColumnId id) {
    return ddl::IsConverted(edited.draft.conversions, table_id, id);
  };
  return stored_table != nullptr && table.kind() != catalog::TABLE_REFERENCE &&
         stored_table->colocation_id() == table.colocation_id() &&
         !edited.draft.truncated_table_ids.contains(table_id) &&
         (key.table->id() != table_id ||
          std::ranges::none_of(key.constraint->column_ids(), is_converted)) &&
         (key.constraint->referenced_table_id() != table_id ||
          std::ranges::none_of(key.constraint->referenced_column_ids(), is_converted));
}

// The copy renumbers the foreign keys to the table, so the commit needs their tables too. Asking
// for those later would deadlock with a writer that has requested them together with this one.
std::set<TableId> ListSchemaLocksOfCopy(const catalog::Catalog& catalog, TableId table_id) {
  const catalog::Table* table = catalog.FindTable(table_id);
  if (table == nullptr || table->kind() != catalog::TABLE_REFERENCE) return {};
  std::set<TableId> table_ids = ddl::FindInteractingTables(catalog, {table_id});
  ddl::AddRelatedTables(catalog, *table, &table_ids);
  return table_ids;
}

catalog::ObjectId GetCurrentId(const ObjectIdMap& replaced_ids, catalog::ObjectId id) {
  while (replaced_ids.contains(id)) id = replaced_ids.at(id);
  return id;
}

}  // namespace

bool TableCopier::NeedsCopy(TableId table_id, const catalog::Catalog& stored_catalog) const {
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  const catalog::Table* table = edited.result->FindTable(table_id);
  const catalog::Table* stored_table = stored_catalog.FindTable(table_id);
  if (table == nullptr || metadata_.IsEmpty(table_id)) return false;
  return !ddl::HasSameStorage(stored_table != nullptr ? *stored_table : *table, *table,
                              edited.draft) ||
         (edited.draft.truncated_table_ids.contains(table_id) &&
          !edited.CanTruncateByDelete(table_id));
}

TableId TableCopier::FindUnmigratableTable() const {
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  for (const auto& [id, columns] : edited.draft.conversions) {
    const catalog::CatalogPtr stored_catalog =
        ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
    if (!NeedsCopy(id, *stored_catalog)) continue;
    const catalog::Table& table = *edited.result->FindTable(id);
    if (table.kind() == catalog::TABLE_REFERENCE || NeedsTwoTimeZones(table, edited.draft))
      return id;
    const catalog::Table& stored_table = *stored_catalog->FindTable(id);
    // A conversion may read a column that has been added and dropped since.
    const catalog::ColumnId stored_id = stored_table.last_column_id();
    const auto added_count = std::ranges::count_if(
        table.columns(), [&](const auto& column) { return column.id() > stored_id; });
    if (table.kind() != stored_table.kind() || columns.rbegin()->first > stored_id ||
        stored_id + added_count != table.last_column_id()) {
      return id;
    }
  }
  return 0;
}

Task<Status> TableCopier::RecreateTruncatedTables() {
  while (true) {
    const catalog::CatalogPtr stored_catalog =
        ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
    const std::set<TableId> table_ids =
        metadata_.GetState().edited_catalog->draft.truncated_table_ids;
    const auto id = std::ranges::find_if(
        table_ids, [&](TableId table_id) { return NeedsCopy(table_id, *stored_catalog); });
    if (id == table_ids.end()) co_return Status();
    CO_RETURN_IF_ERROR(co_await CopyTable(*id));
  }
}

Task<Status> TableCopier::CopyTable(TableId table_id) {
  KINTSUGI_PROBE("schema.table_copied");
  // The copy's foreign keys have other ids than the removals.
  CO_RETURN_IF_ERROR(co_await remover_.ApplyRemovals());
  const catalog::CatalogPtr old_catalog = ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
  const std::set<TableId> table_ids = {table_id};
  const std::set<TableId> related_ids =
      ListSchemaLocksOfCopy(*metadata_.GetPublishedCatalog(), table_id);
  if (!related_ids.empty())
    CO_RETURN_IF_ERROR(co_await context_.stage.AcquireSchemaLocks(related_ids));
  CO_RETURN_IF_ERROR(co_await context_.stage.LockAndFenceTables(
      ddl::FindInteractingTables(*old_catalog, table_ids)));
  CO_RETURN_IF_ERROR(co_await stager_.PinIds());
  const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
  if (!NeedsCopy(table_id, *stored_catalog)) co_return Status();
  CO_RETURN_IF_ERROR(CheckDeferredChecksSurvive(table_id));
  const std::shared_ptr<const EditedCatalog> edited = metadata_.GetState().edited_catalog;
  const catalog::Table& table = *edited->result->FindTable(table_id);
  const bool is_truncated = edited->draft.truncated_table_ids.contains(table_id);
  ddl::Conversions conversions = edited->draft.conversions;
  if (edited->draft.required_empty_tables.contains(table_id)) {
    conversions[table_id][table.columns(0).id()] =
        ddl::RenderRaise(ddl::MakeUnusableTableError(table, edited->draft).error());
  }
  metadata_.AdjustDraft(std::bind_front(ddl::RenumberTable, table_id));
  context_.shards.RenumberConstraintModes(
      MapConstraintIds(*edited->result, *metadata_.GetCatalog()));
  if (is_truncated) co_return Status();
  CO_RETURN_IF_ERROR(co_await stager_.PinIds());
  RecordReplacedIds(*edited, *stored_catalog, table_id);
  const catalog::Table target =
      ddl::MakeCopyTarget(*metadata_.GetCatalog()->FindTable(catalog::GetFullName(table)));

  const catalog::Table* stored_table = stored_catalog->FindTable(table_id);
  if (stored_table == nullptr || stored_table->kind() == catalog::TABLE_REFERENCE ||
      metadata_.GetState().written_table_ids.contains(table_id)) {
    CO_ASSIGN_OR_RETURN(
        const std::string rows,
        co_await ConvertReferenceRows(context_.service.loop(), table, metadata_.GetReferences(),
                                      edited->draft, conversions));
    co_return references_.AddReferenceRows(target, rows);
  }
  Task<Status> copy =
      CopyShardRows(stored_table->colocation_id(), target,
                    ddl::RenderConvertedRows(*stored_table, table, edited->draft, conversions));
  const Status status = co_await copy;
  co_return sql::TranslateUniqueViolation(ConvertStageError(status), *metadata_.GetCatalog());
}

Task<Status> TableCopier::CopyAndValidateTable(std::string table_name,
                                               catalog::CatalogPtr old_catalog,
                                               std::set<catalog::ObjectId> recreated_ids) {
  catalog::CatalogPtr catalog = metadata_.GetCatalog();
  const std::set<catalog::ObjectId> deferred_ids = ListDeferredConstraints();
  // By the names of the table and the key, which the copy keeps: whether a check is deferred.
  std::map<std::pair<std::string, std::string>, bool> changed_keys;
  for (const auto [child, key] : ListForeignKeys(*catalog, catalog->FindTable(table_name)->id())) {
    const catalog::Constraint* old_key = old_catalog->FindConstraint(key->id()).constraint;
    if (old_key == nullptr || old_key->is_not_valid() || recreated_ids.contains(key->id())) {
      changed_keys[{catalog::GetFullName(*child), key->name()}] = deferred_ids.contains(key->id());
    }
  }
  if (const TableId id = FindUnmigratableTable()) CO_RETURN_IF_ERROR(co_await CopyTable(id));
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  catalog = metadata_.GetCatalog();
  const catalog::Table* table = catalog->FindTable(table_name);
  if (table == nullptr) co_return MakeConcurrentSchemaChangeError();
  ddl::Draft draft = metadata_.GetState().edited_catalog->draft;
  std::set<catalog::ObjectId> object_ids = {table->id()};
  for (const catalog::Index& index : table->indexes()) object_ids.insert(index.id());
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (constraint.has_check()) object_ids.insert(constraint.id());
  }
  for (const auto [child, key] : ListForeignKeys(*catalog, table->id())) {
    const auto entry = changed_keys.find({catalog::GetFullName(*child), key->name()});
    if (entry == changed_keys.end()) continue;
    object_ids.insert(key->id());
    if (entry->second) draft.revalidated_constraint_ids.insert(key->id());
  }
  Task<Result<bool>> validation =
      ValidateObjects(context_.service, context_.locks, context_.interruption,
                      metadata_.MakeCommitRequest(), std::move(draft), std::move(object_ids));
  const Result<bool> is_validated = co_await validation;
  co_return is_validated.status();
}

// The commit validates the other foreign keys of a copied table.
Status TableCopier::CheckDeferredChecksSurvive(TableId table_id) const {
  const EditedCatalog& edited = *metadata_.GetState().edited_catalog;
  const catalog::CatalogPtr stored_catalog = ddl::GetStoredCatalog(metadata_.GetPublishedCatalog());
  const std::set<catalog::ObjectId> reference_ids = metadata_.ListDeferredReferenceConstraints();
  const std::set<catalog::ObjectId> deferred_ids = ListDeferredConstraints();
  for (const catalog::TableConstraint& key : ListForeignKeys(*edited.result, table_id)) {
    const catalog::ObjectId id = key.constraint->id();
    if (!key.constraint->is_not_valid() || !deferred_ids.contains(id) ||
        (!reference_ids.contains(id) && KeepsKeyValues(edited, *stored_catalog, table_id, key))) {
      continue;
    }
    return MakeError(
        sqlstate::kObjectInUse,
        "cannot rewrite table \"{}\" because constraint \"{}\" has pending trigger events",
        edited.result->FindTable(table_id)->name(), key.constraint->name());
  }
  return {};
}

void TableCopier::RecordReplacedIds(const EditedCatalog& edited,
                                    const catalog::Catalog& stored_catalog, TableId table_id) {
  const catalog::CatalogPtr catalog = metadata_.GetCatalog();
  PrivateState state = metadata_.GetState();
  state.replaced_ids[table_id] =
      catalog->FindTable(catalog::GetFullName(*edited.result->FindTable(table_id)))->id();
  for (const catalog::TableConstraint& key : ListForeignKeys(*edited.result, table_id)) {
    const catalog::Table* child =
        catalog->FindTable(GetCurrentId(state.replaced_ids, key.table->id()));
    const catalog::Constraint* new_key =
        child != nullptr ? catalog::FindConstraint(*child, key.constraint->name()) : nullptr;
    if (new_key != nullptr && KeepsKeyValues(edited, stored_catalog, table_id, key)) {
      state.replaced_ids[key.constraint->id()] = new_key->id();
    }
  }
  metadata_.SetState(std::move(state));
}

std::set<catalog::ObjectId> TableCopier::ListDeferredConstraints() const {
  std::set<catalog::ObjectId> ids = metadata_.ListDeferredReferenceConstraints();
  for (const catalog::ObjectId id : context_.shards.ListDeferredConstraints()) {
    ids.insert(GetCurrentId(metadata_.GetState().replaced_ids, id));
  }
  return ids;
}

Task<Status> TableCopier::CopyShardRows(ColocationId source_group_id, catalog::Table target,
                                        std::string query) {
  std::string rows;
  if (source_group_id != target.colocation_id()) {
    rpc::Statement read;
    read.set_sql(ddl::RenderAllColumnIds(target, query));
    // Only a plain table moves, and its group has one shard.
    const ShardId shard_id = context_.service.ListShards(source_group_id).at(0);
    CO_ASSIGN_OR_RETURN(rows, co_await context_.shards.Read(shard_id, std::move(read)));
    const metadata::Shard* shard = context_.service.metadata().snapshot()->FindShard(shard_id);
    if (shard != nullptr) CO_RETURN_IF_ERROR(metadata::CheckShardIsUndisputed(*shard));
  }
  if (target.kind() == catalog::TABLE_REFERENCE)
    co_return references_.AddReferenceRows(target, rows);
  const std::vector<catalog::Table> staged_tables = {target};
  while (!context_.stage.GetLastColumnIds().contains(target.id())) {
    CO_RETURN_IF_ERROR(metadata_.Rebase());
    CO_RETURN_IF_ERROR(
        co_await context_.stage.AdvanceStaging(metadata_.GetState().edited_catalog, staged_tables,
                                               metadata_.GetState().written_shard_table_ids));
  }
  CO_RETURN_IF_ERROR(metadata_.Rebase());
  PrivateState state = metadata_.GetState();
  state.written_shard_table_ids.insert(target.id());
  metadata_.SetState(std::move(state));
  context_.stage.AddUsedTable(target.id());

  std::map<ShardId, rpc::Statement> inserts;
  const metadata::Group& group =
      *context_.service.metadata().snapshot()->FindGroup(target.colocation_id());
  if (source_group_id != group.id) {
    CO_ASSIGN_OR_RETURN(inserts, PartitionRows(target, group, rows));
  } else {
    for (const ShardId id : group.shard_map.ListShardIds())
      inserts[id].set_sql(RenderInsert(target, query));
  }
  std::vector<ShardId> shard_ids;
  shard_ids.reserve(inserts.size());
  for (const auto& entry : inserts) shard_ids.push_back(entry.first);
  Task<Status> visit = context_.service.VisitShards(std::move(shard_ids), [&](ShardId id) {
    return WriteShard(&context_.shards, id, std::move(inserts[id]), target.id());
  });
  co_return co_await context_.interruption.Run(std::move(visit));
}

rpc::DeferredCheck RenumberDeferredCheck(const ObjectIdMap& replaced_ids,
                                         rpc::DeferredCheck check) {
  if (!replaced_ids.contains(check.constraint_id())) return check;
  ddl::Replacements names;
  for (const auto& entry : replaced_ids) {
    names[catalog::GetPhysicalTableName(entry.first)] =
        catalog::GetPhysicalTableName(GetCurrentId(replaced_ids, entry.first));
  }
  check.set_constraint_id(GetCurrentId(replaced_ids, check.constraint_id()));
  check.set_sql(ddl::ReplaceIdentifiers(check.sql(), names));
  return check;
}

}  // namespace kintsugi::coordinator
