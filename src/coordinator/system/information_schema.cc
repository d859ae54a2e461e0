// The views of information_schema. They list the objects that the current role may use, apart from
// those of the schema kintsugi.

#include <algorithm>

#include "coordinator/system/object_definitions.h"
#include "coordinator/system/relation.h"
#include "sql/tree/table_layout.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Constraint;
using catalog::Table;
namespace oid = types::oid;

// A typmod of a character or numeric type includes this header size.
constexpr int32_t kModifierOffset = 4;

bool HasAnyPrivilege(const SystemContext& context, const catalog::AccessControl& access) {
  for (uint32_t privilege = 1; privilege <= catalog::PRIVILEGE_USAGE; privilege <<= 1) {
    if (context.catalog.HasPrivileges(context.role_id, access, privilege)) return true;
  }
  return false;
}

// Includes views.
std::vector<const Table*> ListVisibleTables(const SystemContext& context) {
  std::vector<const Table*> tables;
  for (const Table& table : context.catalog.data().tables()) {
    if (HasAnyPrivilege(context, table.access())) tables.push_back(&table);
  }
  for (const Table& view : context.catalog.data().views()) {
    if (HasAnyPrivilege(context, view.access())) tables.push_back(&view);
  }
  return tables;
}

struct NumericTraits {
  Cell precision = nullptr;
  Cell radix = nullptr;
  Cell scale = nullptr;
};

NumericTraits GetNumericTraits(types::Type type) {
  const int32_t modifier = type.typmod - kModifierOffset;
  switch (type.oid) {
    case oid::kInt2:
    case oid::kInt4:
    case oid::kInt8:
      return {types::GetTypeInfo(type.oid).length * 8, 2, 0};
    case oid::kFloat4:
      return {24, 2};
    case oid::kFloat8:
      return {53, 2};
    case oid::kNumeric:
      return {KeepIf(modifier >= 0, modifier >> 16), 10, KeepIf(modifier >= 0, modifier & 0xffff)};
    default:
      return {};
  }
}

Cell GetDatetimePrecision(types::Type type) {
  if (type.oid == oid::kDate) return 0;
  const types::Category category = types::GetTypeInfo(type.oid).category;
  const bool has_precision = (type.typmod & 0xffff) != 0xffff;
  return KeepIf(category == types::Category::kDateTime || category == types::Category::kTimespan,
                has_precision ? type.typmod & 0xffff : 6);
}

void ReadSchemata(const SystemContext& context, RowBuilder& rows) {
  for (const Schema& schema : kSchemas) {
    rows.Add({context.config.database_name, schema.name, context.config.admin_user});
  }
}

void ReadTables(const SystemContext& context, RowBuilder& rows) {
  for (const Table* table : ListVisibleTables(context)) {
    rows.Add({context.config.database_name, kPublicSchema.name, table->name(),
              table->has_query() ? "VIEW" : "BASE TABLE", table->has_query() ? "NO" : "YES"});
  }
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.schema.oid == kKintsugiSchema.oid) continue;
    rows.Add({context.config.database_name, relation.schema.name, relation.definition.name,
              relation.schema.oid == kCatalogSchema.oid ? "BASE TABLE" : "VIEW", "NO"});
  }
}

void ReadViews(const SystemContext& context, RowBuilder& rows) {
  for (const Table* view : ListVisibleTables(context)) {
    if (!view->has_query()) continue;
    const bool is_owner =
        context.catalog.HasPrivilegesOfRole(context.role_id, view->access().owner_role_id());
    rows.Add(
        {context.config.database_name, view->name(), KeepIf(is_owner, FormatView(context, *view))});
  }
}

void AddColumn(const std::string& database, std::string_view schema, std::string_view table_name,
               const catalog::Column& column, bool is_updatable, RowBuilder& rows) {
  const types::Type type = sql::GetColumnType(column);
  const types::TypeInfo& info = types::GetTypeInfo(type.oid);
  const NumericTraits numeric = GetNumericTraits(type);
  const bool has_length = info.category == types::Category::kString && type.typmod >= 0;
  const bool is_identity = column.identity() != catalog::IDENTITY_NONE;
  rows.Add(
      {database, schema, table_name, column.name(), column.id(),
       KeepIfNotEmpty(GetDefaultSource(column)), column.is_not_null() ? "NO" : "YES",
       info.category == types::Category::kArray ? "ARRAY" : info.display_name.c_str(),
       KeepIf(has_length, type.typmod - kModifierOffset), numeric.precision, numeric.radix,
       numeric.scale, GetDatetimePrecision(type), database, info.name, is_identity ? "YES" : "NO",
       KeepIf(is_identity, column.identity() == catalog::IDENTITY_ALWAYS ? "ALWAYS" : "BY DEFAULT"),
       is_updatable ? "YES" : "NO"});
}

void ReadColumns(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.config.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const catalog::Column& column : table->columns()) {
      AddColumn(database, kPublicSchema.name, table->name(), column, !table->has_query(), rows);
    }
  }
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.schema.oid == kKintsugiSchema.oid) continue;
    catalog::Column column;
    for (const sql::SystemColumn& declared : relation.declaration.columns) {
      column.set_id(column.id() + 1);
      column.set_name(declared.name);
      column.set_type_oid(declared.type.oid);
      column.set_type_modifier(declared.type.typmod);
      AddColumn(database, relation.schema.name, relation.definition.name, column,
                /*is_updatable=*/false, rows);
    }
  }
}

void ReadTableConstraints(const SystemContext& context, RowBuilder& rows) {
  // Indexed by ConstraintKind.
  constexpr const char* kKindNames[] = {"CHECK", "PRIMARY KEY", "UNIQUE", "FOREIGN KEY"};
  const std::string& database = context.config.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      rows.Add({database, constraint.name(), database, table->name(), kKindNames[constraint.kind()],
                constraint.is_deferrable() ? "YES" : "NO",
                constraint.is_initially_deferred() ? "YES" : "NO"});
    }
    for (const catalog::Column& column : table->columns()) {
      if (!column.is_not_null() || table->has_query()) continue;
      rows.Add({database,
                fmt::format("{}_{}_{}_not_null", kPublicSchema.oid, table->id(), column.id()),
                database, table->name(), "CHECK", "NO", "NO"});
    }
  }
}

// The 1-based position, in the referenced key, of the foreign key's column `index`.
Cell GetReferencedPosition(const SystemContext& context, const Constraint& constraint, int index) {
  if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) return nullptr;
  const catalog::Index* key = context.catalog.FindIndex(constraint.index_id()).index;
  for (int i = 0; key != nullptr && i < key->keys_size(); ++i) {
    if (key->keys(i).column_id() == constraint.referenced_column_ids(index)) return i + 1;
  }
  return nullptr;
}

void ReadKeyColumns(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.config.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      if (constraint.kind() == catalog::CONSTRAINT_CHECK) continue;
      for (int i = 0; i < constraint.column_ids_size(); ++i) {
        rows.Add({database, constraint.name(), database, table->name(),
                  catalog::FindColumn(*table, constraint.column_ids(i))->name(), i + 1,
                  GetReferencedPosition(context, constraint, i)});
      }
    }
  }
}

void ReadConstraintColumns(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.config.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      const Table* referenced = context.catalog.FindTable(constraint.referenced_table_id());
      const Table& used = referenced != nullptr ? *referenced : *table;
      for (const catalog::ColumnId id :
           referenced != nullptr ? constraint.referenced_column_ids() : constraint.column_ids()) {
        rows.Add({database, used.name(), catalog::FindColumn(used, id)->name(), database,
                  constraint.name()});
      }
    }
  }
}

void ReadReferentialConstraints(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.config.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
      const catalog::Index* key = context.catalog.FindIndex(constraint.index_id()).index;
      rows.Add({database, constraint.name(), database,
                key != nullptr && key->constraint_id() != 0 ? Cell(key->name()) : Cell(nullptr),
                constraint.is_match_full() ? "FULL" : "NONE", GetActionName(constraint.on_update()),
                GetActionName(constraint.on_delete())});
    }
  }
}

void ReadSequences(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    if (!HasAnyPrivilege(context, sequence.access())) continue;
    if (IsIdentitySequence(sequence, context.catalog)) continue;
    const NumericTraits numeric = GetNumericTraits(sequence.type_oid());
    rows.Add({context.config.database_name, sequence.name(), types::FormatType(sequence.type_oid()),
              numeric.precision, numeric.radix, numeric.scale, std::to_string(sequence.start()),
              std::to_string(sequence.minimum()), std::to_string(sequence.maximum()),
              std::to_string(sequence.increment()), sequence.is_cyclic() ? "YES" : "NO"});
  }
}

constexpr RelationDefinition kRelations[] = {
    {13200, "schemata", "catalog_name name, schema_name name, schema_owner name", ReadSchemata},
    {13201, "tables",
     "table_catalog name, table_schema name, table_name name, "
     "table_type varchar, is_insertable_into varchar, is_typed varchar=NO",
     ReadTables},
    {13202, "columns",
     "table_catalog name, table_schema name, table_name name, column_name name, "
     "ordinal_position int4, column_default varchar, is_nullable varchar, data_type varchar, "
     "character_maximum_length int4, numeric_precision int4, numeric_precision_radix int4, "
     "numeric_scale int4, datetime_precision int4, collation_name name=null, "
     "domain_name name=null, udt_catalog name, udt_schema name=pg_catalog, udt_name name, "
     "is_identity varchar, identity_generation varchar, is_generated varchar=NEVER, "
     "generation_expression varchar=null, is_updatable varchar",
     ReadColumns},
    {13203, "table_constraints",
     "constraint_catalog name, constraint_schema name=public, constraint_name name, "
     "table_catalog name, table_schema name=public, table_name name, constraint_type varchar, "
     "is_deferrable varchar, initially_deferred varchar, enforced varchar=YES",
     ReadTableConstraints},
    {13204, "key_column_usage",
     "constraint_catalog name, constraint_schema name=public, constraint_name name, "
     "table_catalog name, table_schema name=public, table_name name, column_name name, "
     "ordinal_position int4, position_in_unique_constraint int4",
     ReadKeyColumns},
    {13205, "constraint_column_usage",
     "table_catalog name, table_schema name=public, table_name name, column_name name, "
     "constraint_catalog name, constraint_schema name=public, constraint_name name",
     ReadConstraintColumns},
    {13206, "referential_constraints",
     "constraint_catalog name, constraint_schema name=public, constraint_name name, "
     "unique_constraint_catalog name, unique_constraint_schema name=public, "
     "unique_constraint_name name, match_option varchar, update_rule varchar, delete_rule varchar",
     ReadReferentialConstraints},
    {13207, "sequences",
     "sequence_catalog name, sequence_schema name=public, sequence_name name, data_type varchar, "
     "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, "
     "start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar, "
     "cycle_option varchar",
     ReadSequences},
    {13208, "views",
     "table_catalog name, table_schema name=public, table_name name, view_definition varchar, "
     "check_option varchar=NONE, is_updatable varchar=NO, is_insertable_into varchar=NO",
     ReadViews},
};

}  // namespace

std::span<const RelationDefinition> GetInformationSchemaRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
