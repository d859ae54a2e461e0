// The views of information_schema. They list the objects that the current role may use, apart from
// those of the schema kintsugi.

#include <algorithm>

#include "catalog/global_indexes.h"
#include "coordinator/system/access_lists.h"
#include "coordinator/system/object_definitions.h"
#include "coordinator/system/relation.h"
#include "sql/catalog_types.h"
#include "sql/stored_names.h"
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
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    if (!table.has_materialized_query() && HasAnyPrivilege(context, table.access()))
      tables.push_back(&table);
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
  for (const catalog::Schema& schema : context.catalog.data().schemas()) {
    if (!HasAnyPrivilege(context, catalog::GetSchemaAccess(context.catalog.data(), schema)))
      continue;
    rows.Add({context.search_path.database_name, schema.name(),
              GetRoleName(context.catalog, schema.access().owner_role_id())});
  }
  for (const Schema& schema : catalog::kSystemSchemas) {
    rows.Add({context.search_path.database_name, schema.name, context.config.admin_user});
  }
}

void ReadTables(const SystemContext& context, RowBuilder& rows) {
  for (const Table* table : ListVisibleTables(context)) {
    rows.Add({context.search_path.database_name, context.GetSchemaName(*table), table->name(),
              table->has_query() ? "VIEW" : "BASE TABLE", table->has_query() ? "NO" : "YES"});
  }
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.schema.oid == kKintsugiSchema.oid) continue;
    rows.Add({context.search_path.database_name, relation.schema.name, relation.definition.name,
              relation.schema.oid == kCatalogSchema.oid ? "BASE TABLE" : "VIEW", "NO"});
  }
}

void ReadViews(const SystemContext& context, RowBuilder& rows) {
  for (const Table* view : ListVisibleTables(context)) {
    if (!view->has_query()) continue;
    const bool is_owner =
        context.catalog.HasPrivilegesOfRole(context.role_id, view->access().owner_role_id());
    rows.Add({context.search_path.database_name, context.GetSchemaName(*view), view->name(),
              KeepIfNotEmpty(is_owner ? FormatViewOrEmpty(context, *view) : "")});
  }
}

void AddColumn(const SystemContext& context, std::string_view schema, std::string_view table_name,
               const catalog::Column& column, bool is_updatable, RowBuilder& rows) {
  const types::Type type = sql::GetColumnType(column);
  const types::TypeInfo& info = types::GetTypeInfo(type.oid);
  const NumericTraits numeric = GetNumericTraits(type);
  const bool is_string = info.category == types::Category::kString;
  const bool has_length =
      (is_string || info.category == types::Category::kBitString) && type.typmod >= 0;
  const bool is_array = info.category == types::Category::kArray;
  const bool is_identity = column.identity() != catalog::IDENTITY_NONE;
  const catalog::UserType* domain = sql::FindUserType(context.catalog.definitions(), type.domain);
  std::string type_name = info.name;
  std::string_view type_schema = kCatalogSchema.name;
  if (const catalog::UserType* definition =
          sql::FindUserType(context.catalog.definitions(), type.oid)) {
    type_name = (is_array ? "_" : "") + definition->name();
    type_schema = context.GetSchemaName(*definition);
  } else if (sql::HasStoredName(type.oid)) {
    type_schema = context.GetSchemaName(*context.GetNames().FindExtension("citext"));
  }
  const std::string& database = context.search_path.database_name;
  const std::string expression =
      sql::ExpandStoredNames(GetDefaultSource(column), context.catalog, context.search_path);
  rows.Add(
      {database,
       schema,
       table_name,
       column.name(),
       column.id(),
       KeepIf(!column.has_generation(), KeepIfNotEmpty(expression)),
       column.is_not_null() || (domain != nullptr && domain->domain().value().is_not_null())
           ? "NO"
           : "YES",
       is_array                             ? "ARRAY"
       : type_schema != kCatalogSchema.name ? "USER-DEFINED"
                                            : info.display_name.c_str(),
       KeepIf(has_length, type.typmod - (is_string ? kModifierOffset : 0)),
       numeric.precision,
       numeric.radix,
       numeric.scale,
       GetDatetimePrecision(type),
       domain != nullptr ? Cell(context.GetSchemaName(*domain)) : Cell(nullptr),
       domain != nullptr ? Cell(domain->name()) : Cell(nullptr),
       database,
       type_schema,
       type_name,
       is_identity ? "YES" : "NO",
       KeepIf(is_identity, column.identity() == catalog::IDENTITY_ALWAYS ? "ALWAYS" : "BY DEFAULT"),
       column.has_generation() ? "ALWAYS" : "NEVER",
       KeepIf(column.has_generation(), expression),
       is_updatable ? "YES" : "NO"});
}

void ReadColumns(const SystemContext& context, RowBuilder& rows) {
  for (const Table* table : ListVisibleTables(context)) {
    for (const catalog::Column& column : table->columns()) {
      AddColumn(context, context.GetSchemaName(*table), table->name(), column, !table->has_query(),
                rows);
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
      AddColumn(context, relation.schema.name, relation.definition.name, column,
                /*is_updatable=*/false, rows);
    }
  }
}

void ReadTableConstraints(const SystemContext& context, RowBuilder& rows) {
  // Indexed by ConstraintKind.
  constexpr const char* kKindNames[] = {"CHECK", "PRIMARY KEY", "UNIQUE", "FOREIGN KEY"};
  const std::string& database = context.search_path.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      rows.Add({database, context.GetSchemaName(*table), constraint.name(), database,
                context.GetSchemaName(*table), table->name(), kKindNames[constraint.kind()],
                constraint.is_deferrable() ? "YES" : "NO",
                constraint.is_initially_deferred() ? "YES" : "NO"});
    }
    for (const catalog::Column& column : table->columns()) {
      if (!column.is_not_null() || table->has_query()) continue;
      rows.Add({database, context.GetSchemaName(*table),
                fmt::format("{}_{}_{}_not_null", catalog::GetSchemaOid(table->schema_id()),
                            table->id(), column.id()),
                database, context.GetSchemaName(*table), table->name(), "CHECK", "NO", "NO"});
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
  const std::string& database = context.search_path.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      if (constraint.kind() == catalog::CONSTRAINT_CHECK) continue;
      for (int i = 0; i < constraint.column_ids_size(); ++i) {
        rows.Add({database, context.GetSchemaName(*table), constraint.name(), database,
                  context.GetSchemaName(*table), table->name(),
                  catalog::FindColumn(*table, constraint.column_ids(i))->name(), i + 1,
                  GetReferencedPosition(context, constraint, i)});
      }
    }
  }
}

void ReadConstraintColumns(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.search_path.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      const Table* referenced = context.catalog.FindTable(constraint.referenced_table_id());
      const Table& used = referenced != nullptr ? *referenced : *table;
      for (const catalog::ColumnId id :
           referenced != nullptr ? constraint.referenced_column_ids() : constraint.column_ids()) {
        rows.Add({database, context.GetSchemaName(used), used.name(),
                  catalog::FindColumn(used, id)->name(), database, context.GetSchemaName(*table),
                  constraint.name()});
      }
    }
  }
}

void ReadReferentialConstraints(const SystemContext& context, RowBuilder& rows) {
  const std::string& database = context.search_path.database_name;
  for (const Table* table : ListVisibleTables(context)) {
    for (const Constraint& constraint : table->constraints()) {
      if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
      const catalog::Index* key = context.catalog.FindIndex(constraint.index_id()).index;
      rows.Add({database, context.GetSchemaName(*table), constraint.name(), database,
                context.GetSchemaName(*context.catalog.FindTable(constraint.referenced_table_id())),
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
    rows.Add({context.search_path.database_name, context.GetSchemaName(sequence), sequence.name(),
              types::FormatType(sequence.type_oid()), numeric.precision, numeric.radix,
              numeric.scale, std::to_string(sequence.start()), std::to_string(sequence.minimum()),
              std::to_string(sequence.maximum()), std::to_string(sequence.increment()),
              sequence.is_cyclic() ? "YES" : "NO"});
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
     "domain_schema name, domain_name name, udt_catalog name, udt_schema name, udt_name name, "
     "is_identity varchar, identity_generation varchar, is_generated varchar, "
     "generation_expression varchar, is_updatable varchar",
     ReadColumns},
    {13203, "table_constraints",
     "constraint_catalog name, constraint_schema name, constraint_name name, "
     "table_catalog name, table_schema name, table_name name, constraint_type varchar, "
     "is_deferrable varchar, initially_deferred varchar, enforced varchar=YES",
     ReadTableConstraints},
    {13204, "key_column_usage",
     "constraint_catalog name, constraint_schema name, constraint_name name, "
     "table_catalog name, table_schema name, table_name name, column_name name, "
     "ordinal_position int4, position_in_unique_constraint int4",
     ReadKeyColumns},
    {13205, "constraint_column_usage",
     "table_catalog name, table_schema name, table_name name, column_name name, "
     "constraint_catalog name, constraint_schema name, constraint_name name",
     ReadConstraintColumns},
    {13206, "referential_constraints",
     "constraint_catalog name, constraint_schema name, constraint_name name, "
     "unique_constraint_catalog name, unique_constraint_schema name, "
     "unique_constraint_name name, match_option varchar, update_rule varchar, delete_rule varchar",
     ReadReferentialConstraints},
    {13207, "sequences",
     "sequence_catalog name, sequence_schema name, sequence_name name, data_type varchar, "
     "numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, "
     "start_value varchar, minimum_value varchar, maximum_value varchar, increment varchar, "
     "cycle_option varchar",
     ReadSequences},
    {13208, "views",
     "table_catalog name, table_schema name, table_name name, view_definition varchar, "
     "check_option varchar=NONE, is_updatable varchar=NO, is_insertable_into varchar=NO",
     ReadViews},
};

}  // namespace

std::span<const RelationDefinition> GetInformationSchemaRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
