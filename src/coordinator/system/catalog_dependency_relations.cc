// pg_depend, by which pg_dump orders a dump, and the relations of the objects that exist only in
// it.

#include "catalog/global_indexes.h"
#include "coordinator/system/object_definitions.h"
#include "coordinator/system/relation.h"
#include "sql/catalog_types.h"
#include "sql/stored_names.h"
#include "sql/tree/table_layout.h"
#include "sql/view_query.h"
#include "types/extensions.h"
#include "types/user_types.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Table;

constexpr types::Oid kDefaultOid = 2604;
constexpr types::Oid kRewriteOid = 2618;

// pg_dump omits the members of a built-in extension, and so the schema kintsugi.
constexpr types::Oid kKintsugiExtensionId = 13002;

// Defaults have no ids in the catalog, so they are numbered above those of all other objects.
template <typename Visitor>
void VisitDefaults(const catalog::CatalogData& data, Visitor visit) {
  types::Oid next_oid = data.last_object_id() + 1;
  for (const Table& table : catalog::ListVisibleTables(data)) {
    for (const catalog::Column& column : table.columns()) {
      if (!GetDefaultSource(column).empty()) visit(next_oid++, table, column);
    }
  }
}

void ReadDefaults(const SystemContext& context, RowBuilder& rows) {
  VisitDefaults(context.catalog.data(),
                [&](types::Oid oid, const Table& table, const auto& column) {
                  rows.Add({oid, table.id(), column.id(), GetDefaultSource(column)});
                });
}

// A view's rule has the view's id.
void ReadRules(const SystemContext& context, RowBuilder& rows) {
  for (const Table* view : sql::ListViews(context.catalog.definitions()))
    rows.Add({view->id(), view->id()});
}

void ReadExtensions(const SystemContext& context, RowBuilder& rows) {
  rows.Add(
      {kKintsugiExtensionId, "kintsugi", catalog::kBootstrapRoleId, kCatalogSchema.oid, "1.0"});
  for (const catalog::Extension& extension : context.catalog.data().extensions()) {
    rows.Add({extension.id(), extension.name(), extension.access().owner_role_id(),
              catalog::GetSchemaOid(extension.schema_id()),
              types::FindExtensionInfo(extension.name())->version});
  }
}

void ReadAvailableExtensions(const SystemContext& context, RowBuilder& rows) {
  for (const types::ExtensionInfo& extension : types::kExtensions) {
    const bool is_installed = context.GetNames().FindExtension(extension.name) != nullptr;
    rows.Add({extension.name, extension.version, KeepIf(is_installed, extension.version),
              extension.comment});
  }
}

// Adds the types and functions that the stored text `text` of an object names.
void AddNamedObjects(types::Oid class_oid, types::Oid oid, const std::string& text,
                     RowBuilder& rows) {
  for (const sql::StoredName& name : sql::ListStoredNames(text)) {
    if (name.GetType() != types::oid::kInvalid)
      rows.Add({class_oid, oid, kTypeOid, name.GetType(), 0, "n"});
    if (name.GetFunctionId() != 0)
      rows.Add({class_oid, oid, kFunctionOid, name.GetFunctionId(), 0, "n"});
  }
}

void AddFunctionDependencies(const catalog::Function& function, RowBuilder& rows) {
  const auto add_type = [&](types::Oid type) {
    if (types::IsUserType(type)) rows.Add({kFunctionOid, function.id(), kTypeOid, type, 0, "n"});
  };
  add_type(function.result_type_oid());
  for (const catalog::FunctionParameter& parameter : function.parameters()) {
    add_type(parameter.type_oid());
    AddNamedObjects(kFunctionOid, function.id(), parameter.default_source(), rows);
  }
  if (function.result_table_id() != 0)
    rows.Add({kFunctionOid, function.id(), kClassOid, function.result_table_id(), 0, "n"});
}

void AddTypeDependencies(const SystemContext& context, RowBuilder& rows) {
  const auto add_column_type = [&](types::Oid class_oid, types::Oid oid,
                                   const catalog::Column& column) {
    if (const types::Type type = sql::GetColumnType(column); sql::HasStoredName(type))
      AddNamedObjects(class_oid, oid, sql::FormatStoredType(type), rows);
  };
  for (const catalog::UserType& type : context.catalog.data().types()) {
    const types::Oid oid = sql::GetTypeOid(type);
    rows.Add({kTypeOid, types::GetArrayType(oid), kTypeOid, oid, 0, "i"});
    if (!type.has_domain()) continue;
    add_column_type(kTypeOid, oid, type.domain().value());
    AddNamedObjects(kTypeOid, oid, type.domain().value().default_value().source(), rows);
    for (const catalog::Constraint& check : type.domain().checks())
      AddNamedObjects(kConstraintOid, check.id(), check.check().source(), rows);
  }
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    for (const catalog::Column& column : table.columns())
      add_column_type(kClassOid, table.id(), column);
  }
  if (const catalog::Extension* extension = context.GetNames().FindExtension("citext")) {
    rows.Add({kTypeOid, types::oid::kCitext, kExtensionOid, extension->id(), 0, "e"});
  }
}

void AddTableDependencies(const Table& table, RowBuilder& rows) {
  for (const catalog::Index& index : table.indexes()) {
    if (index.constraint_id() != 0) {
      rows.Add({kClassOid, index.id(), kConstraintOid, index.constraint_id(), 0, "i"});
      continue;
    }
    for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
      rows.Add({kClassOid, index.id(), kClassOid, table.id(), key->column_id(), "a"});
    }
    // Its entries hold the primary key.
    const catalog::Index* primary_key = catalog::FindDeclaredPrimaryKey(table);
    if (index.has_global() && !index.is_unique() && primary_key != nullptr)
      rows.Add({kClassOid, index.id(), kConstraintOid, primary_key->constraint_id(), 0, "n"});
  }
  // pg_restore --jobs waits for a table's rows only before the objects that depend on the table.
  for (const catalog::Trigger& trigger : table.triggers()) {
    rows.Add({kTriggerOid, trigger.id(), kClassOid, table.id(), 0, "a"});
    rows.Add({kTriggerOid, trigger.id(), kFunctionOid, trigger.function_id(), 0, "n"});
  }
  for (const catalog::Constraint& constraint : table.constraints()) {
    for (const catalog::ColumnId id : constraint.column_ids()) {
      rows.Add({kConstraintOid, constraint.id(), kClassOid, table.id(), id, "a"});
    }
    if (constraint.column_ids().empty())
      rows.Add({kConstraintOid, constraint.id(), kClassOid, table.id(), 0, "a"});
    AddNamedObjects(kConstraintOid, constraint.id(), constraint.check().source(), rows);
    if (constraint.kind() != catalog::CONSTRAINT_FOREIGN_KEY) continue;
    rows.Add({kConstraintOid, constraint.id(), kClassOid, constraint.index_id(), 0, "n"});
    for (const catalog::ColumnId id : constraint.referenced_column_ids()) {
      rows.Add(
          {kConstraintOid, constraint.id(), kClassOid, constraint.referenced_table_id(), id, "n"});
    }
  }
}

void AddViewDependencies(const Table& view, RowBuilder& rows) {
  rows.Add({kRewriteOid, view.id(), kClassOid, view.id(), 0, "i"});
  // pg_dump orders the refresh only of a materialized view that has a row of its own.
  rows.Add({kClassOid, view.id(), kNamespaceOid, catalog::GetSchemaOid(view.schema_id()), 0, "n"});
  AddNamedObjects(kRewriteOid, view.id(), sql::GetViewQuery(view).text(), rows);
  for (const catalog::ViewSource& source : sql::GetViewQuery(view).sources()) {
    if (source.used_column_ids().empty()) {
      rows.Add({kRewriteOid, view.id(), kClassOid, source.relation_id(), 0, "n"});
    }
    for (const catalog::ColumnId id : source.used_column_ids()) {
      rows.Add({kRewriteOid, view.id(), kClassOid, source.relation_id(), id, "n"});
    }
  }
  for (const catalog::ObjectId id : sql::GetViewQuery(view).constraint_ids()) {
    rows.Add({kRewriteOid, view.id(), kConstraintOid, id, 0, "n"});
  }
}

void ReadDependencies(const SystemContext& context, RowBuilder& rows) {
  const catalog::CatalogData& data = context.catalog.data();
  for (const catalog::Sequence& sequence : data.sequences()) {
    if (sequence.owner_table_id() == 0) continue;
    rows.Add({kClassOid, sequence.id(), kClassOid, sequence.owner_table_id(),
              sequence.owner_column_id(),
              IsIdentitySequence(sequence, context.catalog) ? "i" : "a"});
  }
  VisitDefaults(data, [&](types::Oid oid, const Table& table, const auto& column) {
    rows.Add({kDefaultOid, oid, kClassOid, table.id(), column.id(), "a"});
    AddNamedObjects(kDefaultOid, oid, GetDefaultSource(column), rows);
    if (column.sequence_id() != 0)
      rows.Add({kDefaultOid, oid, kClassOid, column.sequence_id(), 0, "n"});
  });
  for (const Table& table : catalog::ListVisibleTables(data)) AddTableDependencies(table, rows);
  for (const catalog::Function& function : data.functions())
    AddFunctionDependencies(function, rows);
  for (const Table* view : sql::ListViews(context.catalog.definitions()))
    AddViewDependencies(*view, rows);
  AddTypeDependencies(context, rows);
  rows.Add({kNamespaceOid, kKintsugiSchema.oid, kExtensionOid, kKintsugiExtensionId, 0, "e"});
  for (const Relation& relation : GetSystemRelations()) {
    if (relation.schema.oid != kKintsugiSchema.oid) continue;
    rows.Add({kClassOid, relation.definition.oid, kExtensionOid, kKintsugiExtensionId, 0, "e"});
  }
}

constexpr RelationDefinition kRelations[] = {
    {kDefaultOid, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin pg_node_tree",
     ReadDefaults},
    {kRewriteOid, "pg_rewrite",
     "oid oid, rulename name=_RETURN, ev_class oid, ev_type char=1, ev_enabled char=O, is_instead "
     "bool=t",
     ReadRules},
    {kExtensionOid, "pg_extension",
     "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool=f, "
     "extversion text, extconfig _oid=null, extcondition _text=null",
     ReadExtensions},
    {12081, "pg_available_extensions",
     "name name, default_version text, installed_version text, comment text",
     ReadAvailableExtensions},
    {2608, "pg_depend",
     "classid oid, objid oid, objsubid int4=0, refclassid oid, refobjid oid, refobjsubid int4, "
     "deptype char",
     ReadDependencies},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogDependencyRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
