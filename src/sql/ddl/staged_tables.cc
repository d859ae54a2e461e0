#include "sql/ddl/staged_tables.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "sql/ddl/editor.h"
#include "sql/ddl/foreign_key.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/shard_schema.h"
#include "sql/ddl/sqlite_text.h"

namespace kintsugi::sql::ddl {
namespace {

// Adds the tables on shards that referential actions connect to `table_ids`.
void AddCascadingTables(const catalog::Catalog& catalog, std::set<TableId>* table_ids) {
  for (size_t old_count = 0; std::exchange(old_count, table_ids->size()) != table_ids->size();) {
    for (const catalog::Table& table : catalog.data().tables()) {
      for (const catalog::Constraint& key : table.constraints()) {
        const TableId parent_id = key.referenced_table_id();
        if (ChangesRows(key) && catalog.FindTable(parent_id)->kind() != catalog::TABLE_REFERENCE &&
            (table_ids->contains(table.id()) || table_ids->contains(parent_id))) {
          table_ids->insert({table.id(), parent_id});
        }
      }
    }
  }
}

void KeepDroppedColumns(const catalog::Table& stored_table, catalog::Table* table) {
  for (const catalog::Column& stored_column : stored_table.columns()) {
    if (catalog::FindColumn(*table, stored_column.id()) != nullptr) continue;
    catalog::Column& column = *table->add_columns() = stored_column;
    column.clear_name();
    column.clear_is_not_null();
    SortById(table->mutable_columns());
  }
}

// A new index is built at the commit. Until then, only its uniqueness matters, and only to writes.
void StageIndexes(const catalog::Table& stored_table, bool is_written, catalog::Table* table) {
  const auto indexes = std::exchange(*table->mutable_indexes(), {});
  for (catalog::Index index : indexes) {
    const catalog::Index* stored_index = catalog::FindIndex(stored_table, index.id());
    if (!index.is_primary() && (stored_index == nullptr ||
                                DescribeIndexRules(*stored_index) != DescribeIndexRules(index))) {
      const bool had_trigger = stored_index != nullptr && stored_index->has_uniqueness_trigger();
      if (!index.is_unique() || !(is_written || had_trigger)) continue;
      index.clear_is_unique();
      index.set_has_uniqueness_trigger(true);
    }
    *table->add_indexes() = std::move(index);
  }
  // A rollback need not build these dropped indexes again, since they refuse no row.
  for (const catalog::Index& index : stored_table.indexes()) {
    if (catalog::FindIndex(*table, index.id()) == nullptr && DescribeIndexRules(index).empty()) {
      (*table->add_indexes() = index).clear_has_uniqueness_trigger();
      SortById(table->mutable_indexes());
    }
  }
}

// A published foreign key that shards cannot enforce has only NULL keys. One that the transaction
// has made so keeps its keys until the child is distributed too.
void GuardUnenforceableKeys(const StagingRequest& request, catalog::Table* table) {
  const auto is_unenforceable = [](const catalog::Catalog& catalog, catalog::ObjectId id) {
    const auto [child, key] = catalog.FindConstraint(id);
    return key != nullptr && key->kind() == catalog::CONSTRAINT_FOREIGN_KEY &&
           !key->refuses_key_removal() &&
           ForeignKey(catalog, *child, *key).GetScope() == ForeignKey::Scope::kUnenforceable;
  };
  for (catalog::Constraint& key : *table->mutable_constraints()) {
    key.set_refuses_key_removal(is_unenforceable(request.private_catalog, key.id()) &&
                                !is_unenforceable(request.stored_catalog, key.id()));
  }
}

Result<catalog::Table> StageTable(const StagingRequest& request, TableId id, bool is_written) {
  const catalog::Table* stored_table = request.stored_catalog.FindTable(id);
  const catalog::Table* private_table = request.private_catalog.FindTable(id);
  if (stored_table == nullptr) return *private_table;
  if (private_table == nullptr) {
    catalog::Table dropped_table = *stored_table;
    dropped_table.clear_constraints();
    return dropped_table;
  }
  const bool is_empty = request.is_empty(id);
  if (!is_empty && !HasSameStorage(*stored_table, *private_table, request.draft)) {
    return MakeUnusableTableError(*private_table, request.draft);
  }
  catalog::Table table = *private_table;
  if (table.kind() == catalog::TABLE_REFERENCE) return table;
  KeepDroppedColumns(*stored_table, &table);
  if (is_empty) return table;
  StageIndexes(*stored_table, is_written, &table);
  GuardUnenforceableKeys(request, &table);
  return table;
}

}  // namespace

bool ChangesRows(const catalog::Constraint& key) {
  return std::max(key.on_delete(), key.on_update()) >= catalog::ACTION_CASCADE;
}

void PutTable(const catalog::Table& table,
              google::protobuf::RepeatedPtrField<catalog::Table>* tables) {
  RemoveIf(tables, [&](const catalog::Table& other) { return other.id() == table.id(); });
  *tables->Add() = table;
  SortById(tables);
}

catalog::CatalogPtr OverlayStagedTables(const catalog::Catalog& catalog) {
  const auto& jobs = catalog.data().schema_jobs();
  if (std::ranges::none_of(jobs, &catalog::SchemaJob::staged_tables_size)) {
    return nullptr;
  }
  catalog::Definitions data = catalog.definitions();
  for (const catalog::SchemaJob& job : jobs) {
    for (const catalog::Table& table : job.staged_tables()) {
      data.tables.Put(table);
    }
  }
  return std::make_shared<const catalog::Catalog>(std::move(data));
}

catalog::CatalogPtr GetStoredCatalog(const catalog::CatalogPtr& catalog) {
  const catalog::CatalogPtr overlay = OverlayStagedTables(*catalog);
  return overlay != nullptr ? overlay : catalog;
}

std::set<TableId> FindConnectedTables(const catalog::Catalog& old_catalog,
                                      const catalog::Catalog& new_catalog,
                                      std::set<TableId> table_ids) {
  std::set<TableId> connected_ids;
  while (!table_ids.empty()) {
    const TableId id = table_ids.extract(table_ids.begin()).value();
    if (connected_ids.contains(id)) continue;
    for (const catalog::Catalog* catalog : {&old_catalog, &new_catalog}) {
      const catalog::Table* table = catalog->FindTable(id);
      if (table == nullptr) continue;
      connected_ids.insert(id);
      AddRelatedTables(*catalog, *table, &table_ids);
    }
  }
  return connected_ids;
}

std::set<TableId> FindInteractingTables(const catalog::Catalog& catalog,
                                        std::set<TableId> table_ids) {
  AddCascadingTables(catalog, &table_ids);
  for (const TableId id : std::set(table_ids)) {
    const catalog::Table* table = catalog.FindTable(id);
    if (table != nullptr && table->kind() != catalog::TABLE_REFERENCE) {
      AddRelatedTables(catalog, *table, &table_ids);
    }
  }
  AddCascadingTables(catalog, &table_ids);
  // A reference write cascades without the table locks of the rows that it changes.
  for (const TableId id : std::set(table_ids)) {
    const catalog::Table* table = catalog.FindTable(id);
    if (table == nullptr || table->kind() == catalog::TABLE_REFERENCE) continue;
    for (const catalog::Constraint& key : table->constraints()) {
      if (ChangesRows(key)) table_ids.insert(key.referenced_table_id());
    }
  }
  return table_ids;
}

std::set<TableId> FindCascadeSources(const catalog::Catalog& catalog, std::set<TableId> table_ids) {
  std::set<TableId> source_ids;
  while (!table_ids.empty()) {
    const catalog::Table* table = catalog.FindTable(table_ids.extract(table_ids.begin()).value());
    if (table == nullptr || !source_ids.insert(table->id()).second) continue;
    for (const catalog::Constraint& key : table->constraints()) {
      if (ChangesRows(key)) table_ids.insert(key.referenced_table_id());
    }
  }
  return source_ids;
}

bool HasSameStorage(const catalog::Table& old_table, const catalog::Table& new_table,
                    const Draft& draft) {
  return old_table.colocation_id() == new_table.colocation_id() &&
         (new_table.kind() == catalog::TABLE_REFERENCE || HasSameKeys(old_table, new_table)) &&
         !draft.required_empty_tables.contains(new_table.id()) &&
         !draft.conversions.contains(new_table.id());
}

Status MakeUnusableTableError(const catalog::Table& table, const Draft& draft) {
  const auto construct = draft.required_empty_tables.find(table.id());
  if (construct != draft.required_empty_tables.end()) {
    return MakeUnsupportedError(construct->second + " to a table with rows");
  }
  return MakeUnsupportedError(fmt::format(
      "this use of table \"{}\" in the transaction that moves or rewrites its rows", table.name()));
}

Result<std::vector<catalog::Table>> PlanStaging(const StagingRequest& request) {
  std::set<TableId> written_ids = request.written_table_ids;
  AddCascadingTables(request.private_catalog, &written_ids);
  std::vector<catalog::Table> tables;
  catalog::Definitions data = request.stored_catalog.definitions();
  for (const TableId id :
       FindConnectedTables(request.stored_catalog, request.private_catalog, request.table_ids)) {
    ASSIGN_OR_RETURN(catalog::Table table, StageTable(request, id, written_ids.contains(id)));
    if (const catalog::Table* stored_table = request.stored_catalog.FindTable(id)) {
      table.set_is_unwritten(stored_table->is_unwritten());
      if (catalog::IsSameDefinition(table, *stored_table)) continue;
    }
    data.tables.Put(table);
    tables.push_back(std::move(table));
  }
  for (const catalog::ColocationGroup& group : request.private_catalog.data().groups()) {
    if (request.stored_catalog.FindGroup(group.id()) == nullptr) *data.header.add_groups() = group;
  }
  const catalog::Catalog staged_catalog(std::move(data));
  // Shards could not check such a foreign key.
  if (!written_ids.empty()) RETURN_IF_ERROR(CheckForeignKeyDistribution(staged_catalog));
  if (GenerateMigrations(request.stored_catalog, staged_catalog).empty()) tables.clear();
  return tables;
}

catalog::Table RemoveUnvalidatedRules(catalog::Table table, const catalog::Table& validated_table) {
  if (!KINTSUGI_SAFETY_RULE("staged_constraints_validated")) return table;
  for (catalog::Column& column : *table.mutable_columns()) {
    const catalog::Column* other = catalog::FindColumn(validated_table, column.id());
    if (other != nullptr ? !other->is_not_null() : column.initial_value().empty()) {
      column.clear_is_not_null();
    }
  }
  for (const catalog::Constraint& constraint : std::exchange(*table.mutable_constraints(), {})) {
    if (const auto* other = catalog::FindConstraint(validated_table, constraint.id())) {
      *table.add_constraints() = *other;
    }
  }
  if (table.kind() == catalog::TABLE_REFERENCE)
    *table.mutable_indexes() = validated_table.indexes();
  return table;
}

}  // namespace kintsugi::sql::ddl
