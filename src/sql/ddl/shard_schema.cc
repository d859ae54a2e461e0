#include "sql/ddl/shard_schema.h"

#include <fmt/format.h>

#include <utility>

#include "sql/ddl/editor.h"
#include "sql/ddl/index_plan.h"
#include "sql/ddl/sqlite_text.h"
#include "sql/inverted_indexes.h"
#include "types/type.h"

namespace kintsugi::sql::ddl {
namespace {

using Kind = SchemaObject::Kind;
using rpc::SchemaStep;

rpc::HiddenIndex ParseHiddenIndex(const SchemaObject& object) {
  rpc::HiddenIndex index;
  KINTSUGI_CHECK(index.ParseFromString(object.create_sql));
  return index;
}

// The comment stays in sqlite_schema, where storage::PlanSchemaReversal finds a lost conversion.
std::string RenderColumnDefinition(const catalog::Column& column) {
  const uint32_t count = column.conversion_count();
  return fmt::format("{}{} {}", catalog::GetPhysicalColumnName(column.id()),
                     count == 0 ? "" : fmt::format(" /* conversion {} */", count),
                     types::RenderColumnType(column.type_oid()));
}

// The migration of one group, restricted to the tables that can differ.
class GroupMigration {
 public:
  GroupMigration(const catalog::Catalog& old_catalog, const catalog::Catalog& new_catalog,
                 const MigrationOptions& options, const std::set<TableId>& table_ids,
                 ColocationId group_id)
      : old_catalog_(old_catalog),
        new_catalog_(new_catalog),
        options_(options),
        table_ids_(table_ids),
        group_id_(group_id) {}

  rpc::SchemaSteps Generate() {
    const std::vector<SchemaObject> old_objects = ListObjects(old_catalog_);
    const std::vector<SchemaObject> new_objects = ListObjects(new_catalog_);
    const std::vector<SchemaObject> dropped_objects = Subtract(old_objects, new_objects);
    for (const SchemaObject& object : dropped_objects) {
      if (object.kind == Kind::kIndex) {
        Add(SchemaStep::DROP_INDEX, object.name, "DROP INDEX " + object.name);
      }
      if (object.kind == Kind::kTrigger) AddTriggerDrop(steps_, object.name);
      if (object.kind != Kind::kHiddenIndex) continue;
      const rpc::HiddenIndex index = ParseHiddenIndex(object);
      for (const SchemaStep& step : index.completion_steps()) AddTriggerDrop(steps_, step.name());
      // A rollback may drop its table next.
      if (!IsPublished(object)) Add(SchemaStep::DROP_HIDDEN_INDEX, object.name, "");
    }
    for (TableId id : table_ids_) MigrateTable(id);
    for (const SchemaObject& object : Subtract(new_objects, old_objects)) CreateObject(object);
    // A staged table may have been renamed, and a hidden index published.
    for (const SchemaObject& object : dropped_objects) {
      if (object.kind == Kind::kTable) {
        Add(SchemaStep::DROP_TABLE, object.name, "DROP TABLE IF EXISTS " + object.name);
      }
      if (IsPublished(object)) Add(SchemaStep::DROP_HIDDEN_INDEX, object.name, "");
    }
    return std::move(steps_);
  }

 private:
  SchemaStep& Add(SchemaStep::Kind kind, std::string name, std::string sql) {
    return AddSchemaStep(steps_, kind, std::move(name), std::move(sql));
  }

  bool IsPublished(const SchemaObject& object) const {
    return std::ranges::any_of(options_.hidden_index_names,
                               [&](const auto& entry) { return entry.second == object.name; });
  }

  void CreateObject(const SchemaObject& object) {
    const auto hidden_name = options_.hidden_index_names.find(object.name);
    if (object.kind == Kind::kHiddenIndex) {
      *Add(SchemaStep::DECLARE_HIDDEN_INDEX, object.name, "").mutable_hidden_index() =
          ParseHiddenIndex(object);
    } else if (hidden_name != options_.hidden_index_names.end()) {
      SchemaStep& step = Add(SchemaStep::PUBLISH_INDEX, object.name, object.create_sql);
      step.mutable_hidden_index()->set_name(hidden_name->second);
    } else {
      Add(object.kind == Kind::kTable   ? SchemaStep::CREATE_TABLE
          : object.kind == Kind::kIndex ? SchemaStep::CREATE_INDEX
                                        : SchemaStep::CREATE_TRIGGER,
          object.name, object.create_sql);
    }
  }

  const catalog::Table* FindTable(const catalog::Catalog& catalog, TableId id) const {
    const catalog::Table* table = catalog.FindTable(id);
    return table != nullptr && table->colocation_id() == group_id_ ? table : nullptr;
  }

  // Everything but the catalog's own tables.
  std::vector<SchemaObject> ListObjects(const catalog::Catalog& catalog) const {
    std::vector<SchemaObject> objects;
    for (const catalog::SchemaJob& job : catalog.data().schema_jobs()) {
      for (const catalog::StagedObject& object : job.objects()) {
        if (object.colocation_id() != group_id_) continue;
        if (!object.hidden_index().empty()) {
          objects.push_back({Kind::kHiddenIndex, object.name(), object.hidden_index()});
          continue;
        }
        objects.push_back({object.is_trigger() ? Kind::kTrigger : Kind::kTable, object.name(),
                           object.create_sql()});
      }
    }
    for (TableId id : table_ids_) {
      const catalog::Table* table = FindTable(catalog, id);
      if (table == nullptr) continue;
      for (SchemaObject& index : GenerateIndexes(*table)) objects.push_back(std::move(index));
      for (SchemaObject& trigger : GenerateTriggers(catalog, *table)) {
        objects.push_back(std::move(trigger));
      }
    }
    return objects;
  }

  bool IsRecreated(TableId id) const {
    const catalog::Table* old_table = FindTable(old_catalog_, id);
    const catalog::Table* new_table = FindTable(new_catalog_, id);
    if (old_table == nullptr || new_table == nullptr) return false;
    return options_.truncated_table_ids.contains(id) ||
           IsRebuilt(*old_table, *new_table, options_.conversions);
  }

  // The objects that do not survive as one of `others`.
  std::vector<SchemaObject> Subtract(const std::vector<SchemaObject>& objects,
                                     const std::vector<SchemaObject>& others) const {
    std::set<std::string_view> other_definitions;
    for (const SchemaObject& other : others) other_definitions.insert(other.create_sql);
    std::vector<SchemaObject> difference;
    for (const SchemaObject& object : objects) {
      if (!other_definitions.contains(object.create_sql) || IsRecreated(object.table_id)) {
        difference.push_back(object);
      }
    }
    return difference;
  }

  // By the comment, storage::PlanSchemaReversal finds a lost TRUNCATE that other shards may lack.
  // A rebuild has it too, because it replaces that of an earlier TRUNCATE.
  void CreateTable(const catalog::Table& table) {
    const std::string name = catalog::GetPhysicalTableName(table.id());
    const catalog::ColocationGroup* group = new_catalog_.FindGroup(group_id_);
    const std::string comment =
        IsRecreated(table.id()) && group != nullptr && group->shard_count() > 1
            ? fmt::format(" /* recreated at {} */", old_catalog_.version())
            : "";
    Add(SchemaStep::CREATE_TABLE, name, RenderCreateTable(table, name + comment));
  }

  void MigrateTable(TableId id) {
    const std::string name = catalog::GetPhysicalTableName(id);
    const catalog::Table* old_table = FindTable(old_catalog_, id);
    const catalog::Table* new_table = FindTable(new_catalog_, id);
    if (old_table != nullptr &&
        (new_table == nullptr || options_.truncated_table_ids.contains(id))) {
      Add(SchemaStep::DROP_TABLE, name, "DROP TABLE " + name);
      old_table = nullptr;
    }
    if (new_table == nullptr) return;
    if (old_table != nullptr) return AlterTable(*old_table, *new_table);
    const auto staged_name = options_.staged_table_names.find(id);
    if (staged_name == options_.staged_table_names.end()) {
      CreateTable(*new_table);
      return;
    }
    Add(SchemaStep::RENAME_TABLE, staged_name->second,
        fmt::format("ALTER TABLE {} RENAME TO {}", staged_name->second, name));
    if (new_table->is_entry_table()) return;
    AlterTable(MakeStagedTable(*old_catalog_.FindTable(id), *new_table), *new_table);
  }

  // A dropped column stays in the physical table until that is rebuilt.
  void AlterTable(const catalog::Table& old_table, const catalog::Table& new_table) {
    const std::string name = catalog::GetPhysicalTableName(new_table.id());
    for (const catalog::Column& column : new_table.columns()) {
      if (column.id() <= old_table.last_column_id()) continue;
      Add(SchemaStep::ADD_COLUMN, name,
          fmt::format("ALTER TABLE {} ADD COLUMN {} DEFAULT {}", name,
                      RenderColumnDefinition(column),
                      types::RenderColumnDefault(GetInitialValue(column))));
    }
    const std::vector<catalog::ColumnId> key_ids = GetClusteringColumnIds(new_table);
    if (!IsRebuilt(old_table, new_table, options_.conversions)) return;
    Add(SchemaStep::RENAME_TABLE, name, fmt::format("ALTER TABLE {0} RENAME TO {0}_old", name));
    CreateTable(new_table);
    Add(SchemaStep::COPY_ROWS, name,
        fmt::format("INSERT INTO {0} SELECT {1} FROM {0}_old NOT INDEXED{2}", name,
                    RenderConvertedColumns(new_table, options_.conversions),
                    key_ids.empty() ? "" : " ORDER BY " + Join(RenderColumns(key_ids))));
    Add(SchemaStep::DROP_REBUILT_TABLE, name, fmt::format("DROP TABLE {}_old", name));
  }

  const catalog::Catalog& old_catalog_;
  const catalog::Catalog& new_catalog_;
  const MigrationOptions& options_;
  const std::set<TableId>& table_ids_;
  const ColocationId group_id_;
  rpc::SchemaSteps steps_;
};

// The tables whose SQLite objects can differ between the catalogs.
std::set<TableId> FindMigratedTables(const catalog::Catalog& old_catalog,
                                     const catalog::Catalog& new_catalog,
                                     const MigrationOptions& options) {
  const std::set<TableId> changed_ids = FindChangedTables(old_catalog, new_catalog);
  std::set<TableId> table_ids = changed_ids;
  table_ids.insert(options.truncated_table_ids.begin(), options.truncated_table_ids.end());
  for (const auto& entry : options.conversions) table_ids.insert(entry.first);
  for (const TableId id : changed_ids) {
    std::set<TableId> related_ids;
    for (const catalog::Catalog* catalog : {&old_catalog, &new_catalog}) {
      if (const catalog::Table* table = catalog->FindTable(id))
        AddRelatedTables(*catalog, *table, &related_ids);
    }
    for (const TableId related_id : related_ids) {
      if (!table_ids.contains(related_id) &&
          AffectsTriggers(old_catalog, new_catalog, id, related_id)) {
        table_ids.insert(related_id);
      }
    }
  }
  for (const catalog::Catalog* catalog : {&old_catalog, &new_catalog}) {
    for (const catalog::SchemaJob& job : catalog->data().schema_jobs()) {
      for (catalog::ObjectId id : job.cascading_constraint_ids()) {
        if (const catalog::Table* table = catalog->FindConstraint(id).table) {
          table_ids.insert(table->id());
        }
      }
    }
  }
  return table_ids;
}

bool HasNewType(const catalog::Table& old_table, const catalog::Table& new_table) {
  return std::ranges::any_of(new_table.columns(), [&](const catalog::Column& column) {
    const catalog::Column* old_column = catalog::FindColumn(old_table, column.id());
    return old_column != nullptr && (old_column->type_oid() != column.type_oid() ||
                                     old_column->type_modifier() != column.type_modifier());
  });
}

// Later writes leave the column's stored values stale, which matters if the change is lost.
bool RemovesGeneration(const catalog::Table& old_table, const catalog::Table& new_table) {
  return std::ranges::any_of(old_table.columns(), [&](const catalog::Column& column) {
    if (!column.has_generation()) return false;
    const catalog::Column* new_column = catalog::FindColumn(new_table, column.id());
    return new_column == nullptr || !new_column->has_generation();
  });
}

// Serializes `table` without the nullable, ungenerated columns that `other` lacks.
std::string SerializeCommonDefinition(const catalog::Table& table, const catalog::Table& other) {
  catalog::Table common = table;
  common.clear_last_column_id();
  common.clear_columns();
  for (const catalog::Column& column : table.columns()) {
    if (column.is_not_null() || column.has_generation() ||
        catalog::FindColumn(other, column.id()) != nullptr) {
      *common.add_columns() = column;
    }
  }
  return common.SerializeAsString();
}

// Returns a script that has the effect of `steps` on empty tables, and builds the hidden indexes.
std::string RenderDryRun(const rpc::SchemaSteps& steps) {
  std::string script;
  for (const SchemaStep& step : steps) {
    script += step.sql() + ";";
    if (step.kind() != SchemaStep::DECLARE_HIDDEN_INDEX) continue;
    script += step.hidden_index().create_sql() + ";";
    script += RenderDryRun(step.hidden_index().completion_steps());
  }
  return script;
}

// Statements that change no row, but make SQLite compile the table's triggers and indexes.
std::vector<std::string> GenerateEmptyWrites(const catalog::Table& table) {
  const std::string name = catalog::GetPhysicalTableName(table.id());
  const std::string columns = Join(RenderColumns(GetColumnIds(table)));
  return {fmt::format("INSERT INTO {0} ({1}) SELECT {1} FROM {0}", name, columns),
          fmt::format("UPDATE {0} SET ({1}) = ({1})", name, columns),
          fmt::format("DELETE FROM {}", name)};
}

// Returns only these tables, with the foreign keys among them.
catalog::Definitions ProjectCatalog(const catalog::Catalog& catalog,
                                    const std::set<TableId>& table_ids) {
  catalog::Definitions data{.header = catalog.definitions().header};
  for (const TableId id : table_ids) {
    const catalog::Table* table = catalog.FindTable(id);
    if (table == nullptr) continue;
    RemoveIf(data.tables.Add(*table)->mutable_constraints(), [&](const catalog::Constraint& key) {
      return key.referenced_table_id() != 0 && !table_ids.contains(key.referenced_table_id());
    });
  }
  return data;
}

}  // namespace

std::vector<catalog::ColumnId> GetClusteringColumnIds(const catalog::Table& table) {
  if (table.kind() == catalog::TABLE_REFERENCE || catalog::FindClusteringKey(table) == nullptr) {
    return {};
  }
  return GetPrimaryKeyColumnIds(table);
}

bool HasSameKeys(const catalog::Table& old_table, const catalog::Table& new_table) {
  return GetPrimaryKeyColumnIds(old_table) == GetPrimaryKeyColumnIds(new_table) &&
         GetClusteringColumnIds(old_table) == GetClusteringColumnIds(new_table);
}

std::string RenderCreateTable(const catalog::Table& table, const std::string& name) {
  std::vector<std::string> columns;
  for (const catalog::Column& column : table.columns()) {
    columns.push_back(RenderColumnDefinition(column));
  }
  const std::vector<catalog::ColumnId> key_ids = GetClusteringColumnIds(table);
  if (key_ids.empty()) return fmt::format("CREATE TABLE {} ({})", name, Join(columns));
  // An INTEGER PRIMARY KEY in a rowid table would turn a NULL key into a generated one.
  return fmt::format("CREATE TABLE {} ({}, PRIMARY KEY ({})) WITHOUT ROWID", name, Join(columns),
                     Join(RenderColumns(key_ids)));
}

std::string RenderConvertedColumns(const catalog::Table& table, const Conversions& conversions) {
  std::vector<std::string> columns;
  for (const catalog::Column& column : table.columns()) {
    columns.push_back(catalog::GetPhysicalColumnName(column.id()));
    if (!IsConverted(conversions, table.id(), column.id())) continue;
    columns.back() = fmt::format("({}){} AS {}", conversions.at(table.id()).at(column.id()),
                                 RenderCollation(column.type_oid()), columns.back());
  }
  return Join(columns);
}

std::string RenderIndexKey(const catalog::IndexKey& key) {
  if (key.column_id() != 0) return catalog::GetPhysicalColumnName(key.column_id());
  return fmt::format("({}){}", key.expression().sql(),
                     RenderCollation(key.expression().type_oid()));
}

std::vector<SchemaObject> GenerateIndexes(const catalog::Table& table) {
  std::vector<SchemaObject> indexes;
  for (const catalog::Index& index : table.indexes()) {
    if (index.is_primary() && !GetClusteringColumnIds(table).empty()) continue;
    // An expression may fail on a committed row.
    if (index.has_uniqueness_trigger() && HasExpressions(index)) continue;
    if (index.is_inverted()) {
      // Reference tables are in memory, and are searched without their indexes.
      if (table.kind() != catalog::TABLE_REFERENCE)
        indexes.push_back(
            {Kind::kIndex, catalog::GetPhysicalIndexName(index.id()),
             RenderCreateInvertedIndex(table, index, catalog::GetPhysicalIndexName(index.id())),
             table.id()});
      continue;
    }
    std::vector<std::string> keys;
    for (const catalog::IndexKey& key : index.keys()) {
      keys.push_back(RenderIndexKey(key));
      if (key.is_descending()) keys.back() += " DESC";
    }
    const std::string name = catalog::GetPhysicalIndexName(index.id());
    indexes.push_back(
        {Kind::kIndex, name,
         fmt::format("CREATE {}INDEX {} ON {} ({}){}", index.is_unique() ? "UNIQUE " : "", name,
                     catalog::GetPhysicalTableName(table.id()), Join(keys),
                     index.has_predicate() ? " WHERE " + index.predicate().sql() : ""),
         table.id()});
  }
  return indexes;
}

bool IsRebuilt(const catalog::Table& old_table, const catalog::Table& new_table,
               const Conversions& conversions) {
  const auto has_new_type = [&](const catalog::Column& column) {
    const catalog::Column* old_column = catalog::FindColumn(old_table, column.id());
    return old_column != nullptr &&
           RenderColumnDefinition(*old_column) != RenderColumnDefinition(column);
  };
  return conversions.contains(new_table.id()) ||
         std::ranges::any_of(new_table.columns(), has_new_type) ||
         GetClusteringColumnIds(old_table) != GetClusteringColumnIds(new_table);
}

catalog::Table MakeStagedTable(const catalog::Table& old_table, const catalog::Table& new_table) {
  catalog::Table staged_table = new_table;
  if (GetPrimaryKeyColumnIds(old_table) != GetPrimaryKeyColumnIds(new_table)) {
    staged_table.clear_indexes();
  }
  return staged_table;
}

std::set<TableId> FindChangedTables(const catalog::Catalog& old_catalog,
                                    const catalog::Catalog& new_catalog) {
  std::set<TableId> table_ids;
  for (const catalog::Table& table : old_catalog.data().tables()) {
    if (new_catalog.FindTable(table.id()) == nullptr) table_ids.insert(table.id());
  }
  for (const catalog::Table& table : new_catalog.data().tables()) {
    const catalog::Table* old_table = old_catalog.FindTable(table.id());
    if (old_table == nullptr || !catalog::IsSameDefinition(*old_table, table)) {
      table_ids.insert(table.id());
    }
  }
  return table_ids;
}

void AddRelatedTables(const catalog::Catalog& catalog, const catalog::Table& table,
                      std::set<TableId>* table_ids) {
  for (const catalog::Constraint& constraint : table.constraints()) {
    if (constraint.referenced_table_id() != 0) table_ids->insert(constraint.referenced_table_id());
  }
  for (const catalog::TableConstraint& entry : catalog.GetReferencingConstraints(table.id())) {
    table_ids->insert(entry.table->id());
  }
}

void AddParentsOfChangedKeys(const catalog::Table* table, const catalog::Table* other,
                             std::set<TableId>* table_ids) {
  if (table == nullptr) return;
  for (const catalog::Constraint& constraint : table->constraints()) {
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    const catalog::Constraint* match =
        other != nullptr ? catalog::FindConstraint(*other, constraint.id()) : nullptr;
    if (match == nullptr || match->is_not_valid() != constraint.is_not_valid()) {
      table_ids->insert(constraint.referenced_table_id());
    }
  }
}

std::map<ColocationId, rpc::SchemaSteps> GenerateMigrations(const catalog::Catalog& old_catalog,
                                                            const catalog::Catalog& new_catalog,
                                                            const MigrationOptions& options) {
  const std::set<TableId> table_ids = FindMigratedTables(old_catalog, new_catalog, options);
  std::map<ColocationId, rpc::SchemaSteps> migrations;
  for (const catalog::ColocationGroup& group : new_catalog.data().groups()) {
    rpc::SchemaSteps steps =
        GroupMigration(old_catalog, new_catalog, options, table_ids, group.id()).Generate();
    if (!steps.empty()) migrations[group.id()] = std::move(steps);
  }
  for (TableId id : table_ids) {
    const catalog::Table* old_table = old_catalog.FindTable(id);
    const catalog::Table* new_table = new_catalog.FindTable(id);
    if (old_table != nullptr && new_table != nullptr &&
        (HasNewType(*old_table, *new_table) || RemovesGeneration(*old_table, *new_table)) &&
        new_catalog.FindGroup(new_table->colocation_id()) != nullptr) {
      migrations.try_emplace(new_table->colocation_id());
    }
  }
  return migrations;
}

std::optional<std::vector<std::string>> FindDeferrableColumns(const catalog::Catalog& old_catalog,
                                                              const catalog::Catalog& new_catalog,
                                                              const MigrationOptions& options) {
  if (!options.truncated_table_ids.empty() || !options.conversions.empty() ||
      !old_catalog.data().schema_jobs().empty() || !new_catalog.data().schema_jobs().empty()) {
    return std::nullopt;
  }
  std::vector<std::string> names;
  for (TableId id : FindChangedTables(old_catalog, new_catalog)) {
    const catalog::Table* old_table = old_catalog.FindTable(id);
    const catalog::Table* new_table = new_catalog.FindTable(id);
    if (old_table == nullptr || new_table == nullptr ||
        old_table->kind() == catalog::TABLE_REFERENCE || !HasSameKeys(*old_table, *new_table) ||
        SerializeCommonDefinition(*old_table, *new_table) !=
            SerializeCommonDefinition(*new_table, *old_table)) {
      return std::nullopt;
    }
    for (const catalog::Column& column : new_table->columns()) {
      if (column.id() <= old_table->last_column_id()) continue;
      names.push_back(catalog::GetPhysicalColumnName(column.id()));
    }
  }
  return names;
}

std::vector<std::string> GenerateDryRuns(const catalog::Catalog& old_catalog,
                                         const catalog::Catalog& new_catalog,
                                         const MigrationOptions& options) {
  // An unchanged foreign key has had its dry run, and a table may have hundreds.
  std::set<TableId> table_ids = options.truncated_table_ids;
  for (const auto& entry : options.conversions) table_ids.insert(entry.first);
  for (const TableId id : FindChangedTables(old_catalog, new_catalog)) {
    table_ids.insert(id);
    AddParentsOfChangedKeys(new_catalog.FindTable(id), old_catalog.FindTable(id), &table_ids);
  }
  // The staged objects name further tables.
  for (const catalog::Catalog* catalog : {&old_catalog, &new_catalog}) {
    for (const catalog::SchemaJob& job : catalog->data().schema_jobs()) {
      table_ids.insert(job.table_ids().begin(), job.table_ids().end());
      for (const catalog::Table& table : job.staged_tables()) table_ids.insert(table.id());
    }
  }
  const catalog::Catalog empty_catalog(catalog::Definitions{});
  const catalog::Catalog old_part(ProjectCatalog(old_catalog, table_ids));
  const catalog::Catalog new_part(ProjectCatalog(new_catalog, table_ids));
  std::set<ColocationId> group_ids;
  for (const catalog::Catalog* part : {&old_part, &new_part}) {
    for (const catalog::Table& table : part->data().tables())
      group_ids.insert(table.colocation_id());
  }
  std::vector<std::string> scripts;
  for (ColocationId group_id : group_ids) {
    std::string& script = scripts.emplace_back();
    script +=
        RenderDryRun(GroupMigration(empty_catalog, old_part, {}, table_ids, group_id).Generate());
    script +=
        RenderDryRun(GroupMigration(old_part, new_part, options, table_ids, group_id).Generate());
    for (const catalog::Table* table : new_part.GetGroupTables(group_id)) {
      script += Join(GenerateEmptyWrites(*table), ";") + ";";
    }
  }
  return scripts;
}

}  // namespace kintsugi::sql::ddl
