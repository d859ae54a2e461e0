// pg_depend, by which pg_dump orders a dump, and the relations of the objects that exist only in
// it.

#include "coordinator/system/object_definitions.h"
#include "coordinator/system/relation.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Table;

constexpr types::Oid kDefaultOid = 2604;
constexpr types::Oid kRewriteOid = 2618;
constexpr types::Oid kExtensionOid = 3079;
// pg_dump omits the members of a built-in extension, and so the schema kintsugi.
constexpr types::Oid kKintsugiExtensionId = 13002;

// Defaults have no ids in the catalog, so they are numbered above those of all other objects.
template <typename Visitor>
void VisitDefaults(const catalog::CatalogData& data, Visitor visit) {
  types::Oid next_oid = data.last_object_id() + 1;
  for (const Table& table : data.tables()) {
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
  for (const Table& view : context.catalog.data().views()) rows.Add({view.id(), view.id()});
}

void ReadExtensions(const SystemContext&, RowBuilder& rows) {
  rows.Add({kKintsugiExtensionId, kCatalogSchema.oid});
}

void AddTableDependencies(const Table& table, RowBuilder& rows) {
  for (const catalog::Index& index : table.indexes()) {
    if (index.constraint_id() != 0) {
      rows.Add({kClassOid, index.id(), kConstraintOid, index.constraint_id(), 0, "i"});
      continue;
    }
    for (const catalog::IndexKey& key : index.keys()) {
      rows.Add({kClassOid, index.id(), kClassOid, table.id(), key.column_id(), "a"});
    }
  }
  for (const catalog::Constraint& constraint : table.constraints()) {
    for (const catalog::ColumnId id : constraint.column_ids()) {
      rows.Add({kConstraintOid, constraint.id(), kClassOid, table.id(), id, "a"});
    }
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
  for (const catalog::ViewSource& source : view.query().sources()) {
    if (source.used_column_ids().empty()) {
      rows.Add({kRewriteOid, view.id(), kClassOid, source.relation_id(), 0, "n"});
    }
    for (const catalog::ColumnId id : source.used_column_ids()) {
      rows.Add({kRewriteOid, view.id(), kClassOid, source.relation_id(), id, "n"});
    }
  }
  for (const catalog::ObjectId id : view.query().constraint_ids()) {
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
    if (column.sequence_id() != 0)
      rows.Add({kDefaultOid, oid, kClassOid, column.sequence_id(), 0, "n"});
  });
  for (const Table& table : data.tables()) AddTableDependencies(table, rows);
  for (const Table& view : data.views()) AddViewDependencies(view, rows);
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
     "oid oid, extname name=kintsugi, extowner oid=10, extnamespace oid, extrelocatable bool=f, "
     "extversion text=1.0, extconfig _oid=null, extcondition _text=null",
     ReadExtensions},
    {2608, "pg_depend",
     "classid oid, objid oid, objsubid int4=0, refclassid oid, refobjid oid, refobjsubid int4, "
     "deptype char",
     ReadDependencies},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogDependencyRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
