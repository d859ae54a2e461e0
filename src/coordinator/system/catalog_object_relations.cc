// The relations of pg_catalog that describe tables, views, indexes, constraints and sequences.

#include <algorithm>

#include "catalog/global_indexes.h"
#include "coordinator/system/access_lists.h"
#include "coordinator/system/object_definitions.h"
#include "coordinator/system/operator_classes.h"
#include "coordinator/system/relation.h"
#include "sql/catalog_types.h"
#include "sql/ddl/dump_annotations.h"
#include "sql/inverted_indexes.h"
#include "sql/tree/table_layout.h"
#include "types/array.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Table;
using types::Value;
namespace oid = types::oid;

constexpr types::Oid kHeapOid = 2;

template <typename Numbers>
Value MakeNumberArray(types::Oid element_type, const Numbers& numbers, int32_t lower_bound) {
  std::vector<types::ValueView> elements;
  elements.reserve(numbers.size());
  for (const auto number : numbers) elements.push_back(types::ValueView::Integer(number));
  return types::MakeArray(element_type, elements, lower_bound);
}

Value MakeKeyArray(const google::protobuf::RepeatedField<uint32_t>& column_ids) {
  return column_ids.empty() ? Value::Null() : MakeNumberArray(oid::kInt2, column_ids, 1);
}

int CountConstraints(const Table& table, catalog::ConstraintKind kind) {
  return std::count_if(table.constraints().begin(), table.constraints().end(),
                       [kind](const catalog::Constraint& other) { return other.kind() == kind; });
}

// PostgreSQL implements foreign keys with triggers, and clients look for them only if this is true.
bool HasTriggers(const catalog::Catalog& catalog, const Table& table) {
  return !table.triggers().empty() ||
         CountConstraints(table, catalog::CONSTRAINT_FOREIGN_KEY) > 0 ||
         !catalog.GetReferencingConstraints(table.id()).empty();
}

int CountIndexColumns(const catalog::Index& index) {
  return static_cast<int>(catalog::GetDeclaredKeys(index).size()) +
         index.included_column_ids_size();
}

Value MakeOptionArray(const std::string& option) {
  if (option.empty()) return Value::Null();
  return types::MakeArray(oid::kText, std::vector<Value>{Value::Text(option)});
}

void ReadClasses(const SystemContext& context, RowBuilder& rows) {
  for (const Relation& relation : GetSystemRelations()) {
    const bool is_table = relation.schema.oid == kCatalogSchema.oid;
    rows.Add({relation.definition.oid, relation.definition.name, relation.schema.oid,
              catalog::kBootstrapRoleId, is_table ? kHeapOid : 0, false, "p", is_table ? "r" : "v",
              relation.constants.size(), 0, false, false, true, "n", nullptr, nullptr});
  }
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    const catalog::RoleId owner = table.access().owner_role_id();
    const char* persistence = table.is_unlogged() ? "u" : "p";
    rows.Add({table.id(), table.name(), catalog::GetSchemaOid(table.schema_id()), owner, kHeapOid,
              table.indexes_size() > 0, persistence, table.has_materialized_query() ? "m" : "r",
              table.last_column_id(), CountConstraints(table, catalog::CONSTRAINT_CHECK),
              table.has_materialized_query(), HasTriggers(context.catalog, table),
              !table.is_unpopulated(), "d", FormatAccessList(context.catalog, table.access(), "r"),
              nullptr});
    for (const catalog::Index& index : table.indexes()) {
      rows.Add({index.id(), index.name(), catalog::GetSchemaOid(table.schema_id()), owner,
                index.is_inverted() ? kGinOid : kBtreeOid, false, persistence, "i",
                CountIndexColumns(index), 0, false, false, true, "n", nullptr, nullptr});
    }
  }
  for (const Table& view : context.catalog.data().views()) {
    rows.Add({view.id(), view.name(), catalog::GetSchemaOid(view.schema_id()),
              view.access().owner_role_id(), 0, false, "p", "v", view.columns_size(), 0, true,
              false, true, "n", FormatAccessList(context.catalog, view.access(), "r"),
              MakeOptionArray(view.query().is_security_invoker() ? "security_invoker=true" : "")});
  }
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    rows.Add({sequence.id(), sequence.name(), catalog::GetSchemaOid(sequence.schema_id()),
              sequence.access().owner_role_id(), 0, false, sequence.is_unlogged() ? "u" : "p", "S",
              3, 0, false, false, true, "n",
              FormatAccessList(context.catalog, sequence.access(), "s"), nullptr});
  }
}

std::string_view GetAlignmentCode(types::Oid type) {
  const types::TypeInfo& info = types::GetTypeInfo(type);
  if (info.element_type != oid::kInvalid)
    return GetAlignmentCode(info.element_type) == "d" ? "d" : "i";
  if (info.length == 8 || type == oid::kInterval) return "d";
  if (info.length == 2) return "s";
  return info.length == 4 || info.length == -1 ? "i" : "c";
}

// `column` is null for the attributes of anything but a table.
void AddAttribute(types::Oid relation, std::string_view name, types::Type type, int number,
                  const catalog::Column* column, RowBuilder& rows, const std::string& option = "") {
  const types::TypeInfo& info = types::GetTypeInfo(type.oid);
  const catalog::Column& source = column != nullptr ? *column : catalog::Column::default_instance();
  const char* identity = source.identity() == catalog::IDENTITY_ALWAYS       ? "a"
                         : source.identity() == catalog::IDENTITY_BY_DEFAULT ? "d"
                                                                             : "";
  const bool is_domain = type.domain != oid::kInvalid;
  rows.Add({relation, name, is_domain ? type.domain : type.oid, info.length, number,
            info.category == types::Category::kArray && !is_domain, is_domain ? -1 : type.typmod,
            GetAlignmentCode(type.oid),
            source.is_external() && info.length < 0 ? "e" : GetStorageCode(type.oid),
            source.is_not_null(), !GetDefaultSource(source).empty(), identity,
            source.has_generation() ? "s" : "", false, GetCollationOid(type.oid),
            MakeOptionArray(option)});
}

void AddTableAttributes(const catalog::Catalog& catalog, const Table& table, RowBuilder& rows) {
  for (catalog::ColumnId id = 1; id <= table.last_column_id(); ++id) {
    if (const catalog::Column* column = catalog::FindColumn(table, id)) {
      AddAttribute(table.id(), column->name(), sql::GetColumnType(*column), id, column, rows,
                   sql::ddl::FormatDumpAnnotation(catalog, table, *column));
    } else {
      rows.Add({table.id(), fmt::format("........pg.dropped.{}........", id), 0, -1, id, 0, -1, "i",
                "p", false, false, "", "", true, 0, nullptr});
    }
  }
}

void AddIndexAttributes(const Table& table, const catalog::Index& index, RowBuilder& rows) {
  int number = 0;
  const auto add_column = [&](catalog::ColumnId id) {
    const catalog::Column& column = *catalog::FindColumn(table, id);
    AddAttribute(index.id(), column.name(), sql::GetColumnType(column), ++number, nullptr, rows);
  };
  for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
    if (key->column_id() != 0) {
      add_column(key->column_id());
    } else {
      AddAttribute(index.id(), "expr", key->expression().type_oid(), ++number, nullptr, rows);
    }
  }
  for (const catalog::ColumnId id : index.included_column_ids()) add_column(id);
}

void ReadAttributes(const SystemContext& context, RowBuilder& rows) {
  for (const Relation& relation : GetSystemRelations()) {
    int number = 0;
    for (const sql::SystemColumn& column : relation.declaration.columns) {
      AddAttribute(relation.definition.oid, column.name, column.type, ++number, nullptr, rows);
    }
  }
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    AddTableAttributes(context.catalog, table, rows);
    for (const catalog::Index& index : table.indexes()) AddIndexAttributes(table, index, rows);
  }
  for (const Table& view : context.catalog.data().views())
    AddTableAttributes(context.catalog, view, rows);
}

void ReadIndexes(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    for (const catalog::Index& index : table.indexes()) {
      std::vector<uint32_t> columns;
      std::vector<uint32_t> classes;
      std::vector<uint32_t> options;
      std::string expressions;
      for (const catalog::IndexKey* key : catalog::GetDeclaredKeys(index)) {
        columns.push_back(key->column_id());
        const auto token_key = sql::FindTokenKey(table, index, static_cast<int>(classes.size()));
        classes.push_back(
            index.is_inverted() && token_key
                ? GetOperatorClass(token_key->kind)
                : GetOperatorClass(sql::GetIndexKeyType(table, *key), key->operator_class()));
        options.push_back((key->is_descending() ? 1 : 0) | (key->is_nulls_first() ? 2 : 0));
        if (key->column_id() != 0) continue;
        expressions.append(expressions.empty() ? "" : ", ").append(key->expression().source());
      }
      columns.insert(columns.end(), index.included_column_ids().begin(),
                     index.included_column_ids().end());
      rows.Add({index.id(), table.id(), CountIndexColumns(index),
                catalog::GetDeclaredKeys(index).size(), index.is_unique(), index.are_nulls_equal(),
                &index == catalog::FindDeclaredPrimaryKey(table),
                index.global().state() != catalog::GlobalIndex::BUILDING,
                MakeNumberArray(oid::kInt2, columns, 0), MakeNumberArray(oid::kOid, classes, 0),
                MakeNumberArray(oid::kInt2, options, 0), KeepIfNotEmpty(expressions),
                KeepIfNotEmpty(index.predicate().source())});
    }
  }
}

void ReadConstraints(const SystemContext& context, RowBuilder& rows) {
  // Indexed by ConstraintKind and by ReferentialAction.
  constexpr const char* kKindCodes[] = {"c", "p", "u", "f"};
  constexpr const char* kActionCodes[] = {"a", "r", "c", "n"};
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      const bool is_foreign = constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY;
      const char* match_code = constraint.is_match_full() ? "f" : "s";
      rows.Add({constraint.id(), constraint.name(), catalog::GetSchemaOid(table.schema_id()),
                kKindCodes[constraint.kind()], constraint.is_deferrable(),
                constraint.is_initially_deferred(), !constraint.is_not_valid(), table.id(), 0,
                constraint.index_id(), constraint.referenced_table_id(),
                is_foreign ? kActionCodes[constraint.on_update()] : " ",
                is_foreign ? kActionCodes[constraint.on_delete()] : " ",
                is_foreign ? match_code : " ", constraint.kind() != catalog::CONSTRAINT_CHECK,
                MakeKeyArray(constraint.column_ids()),
                MakeKeyArray(constraint.referenced_column_ids()),
                KeepIfNotEmpty(constraint.check().source())});
    }
  }
  for (const catalog::UserType& type : context.catalog.data().types()) {
    for (const catalog::Constraint& check : type.domain().checks()) {
      rows.Add({check.id(), check.name(), catalog::GetSchemaOid(type.schema_id()), "c", false,
                false, !check.is_not_valid(), 0, sql::GetTypeOid(type), 0, 0, " ", " ", " ", false,
                nullptr, nullptr, check.check().source()});
    }
  }
}

void ReadDescriptions(const SystemContext& context, RowBuilder& rows) {
  const auto add = [&](types::Oid object, types::Oid kind, int column, std::string_view text) {
    if (!text.empty()) rows.Add({object, kind, column, text});
  };
  const auto add_table = [&](const Table& table) {
    add(table.id(), kClassOid, 0, table.comment());
    for (const auto& column : table.columns()) {
      add(table.id(), kClassOid, column.id(), column.comment());
    }
    for (const auto& trigger : table.triggers())
      add(trigger.id(), kTriggerOid, 0, trigger.comment());
    for (const auto& index : table.indexes()) add(index.id(), kClassOid, 0, index.comment());
    for (const auto& constraint : table.constraints()) {
      add(constraint.id(), kConstraintOid, 0, constraint.comment());
    }
  };
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) add_table(table);
  for (const Table& view : context.catalog.data().views()) add_table(view);
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    add(sequence.id(), kClassOid, 0, sequence.comment());
  }
  for (const auto& function : context.catalog.data().functions())
    add(function.id(), kFunctionOid, 0, function.comment());
  for (const catalog::Schema& schema : context.catalog.data().schemas())
    add(catalog::GetSchemaOid(schema.id()), kNamespaceOid, 0, schema.comment());
  for (const catalog::UserType& type : context.catalog.data().types())
    add(sql::GetTypeOid(type), kTypeOid, 0, type.comment());
  for (const catalog::Extension& extension : context.catalog.data().extensions())
    add(extension.id(), kExtensionOid, 0, extension.comment());
}

void ReadSequences(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    rows.Add({sequence.id(), sequence.type_oid(), sequence.start(), sequence.increment(),
              sequence.maximum(), sequence.minimum(), sequence.cache_size(), sequence.is_cyclic()});
  }
}

void ReadViewSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& view : context.catalog.data().views()) {
    rows.Add({context.GetSchemaName(view), view.name(),
              GetRoleName(context.catalog, view.access().owner_role_id()),
              KeepIfNotEmpty(FormatViewOrEmpty(context, view))});
  }
}

void ReadMaterializedViewSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& view : context.catalog.data().tables()) {
    if (!view.has_materialized_query()) continue;
    rows.Add({context.GetSchemaName(view), view.name(),
              GetRoleName(context.catalog, view.access().owner_role_id()), view.indexes_size() > 0,
              !view.is_unpopulated(), KeepIfNotEmpty(FormatViewOrEmpty(context, view))});
  }
}

void ReadTableNames(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data()))
    rows.Add({table.id(), context.GetSchemaName(table), table.name()});
}

void ReadTableSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    if (table.has_materialized_query()) continue;
    rows.Add({context.GetSchemaName(table), table.name(),
              GetRoleName(context.catalog, table.access().owner_role_id()),
              table.indexes_size() > 0, HasTriggers(context.catalog, table)});
  }
}

void ReadIndexSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : catalog::ListVisibleTables(context.catalog.data())) {
    for (const catalog::Index& index : table.indexes()) {
      rows.Add({context.GetSchemaName(table), table.name(), index.name(),
                FormatIndex(context, table, index, /*is_pretty=*/false)});
    }
  }
}

constexpr RelationDefinition kRelations[] = {
    {kClassOid, "pg_class",
     "oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0, relowner oid, relam "
     "oid, relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1, "
     "relallvisible int4=0, reltoastrelid oid=0, relhasindex bool, relisshared bool=f, "
     "relpersistence char, relkind char, relnatts int2, relchecks int2, relhasrules bool, "
     "relhastriggers bool, relhassubclass bool=f, relrowsecurity bool=f, relforcerowsecurity "
     "bool=f, relispopulated bool, relreplident char, relispartition bool=f, relrewrite oid=0, "
     "relfrozenxid xid=0, relminmxid xid=0, relacl _aclitem, reloptions _text, relpartbound "
     "pg_node_tree=null",
     ReadClasses},
    {1249, "pg_attribute",
     "attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2, "
     "attndims int4, atttypmod int4, attalign char, attstorage char, attcompression char=, "
     "attnotnull bool, atthasdef bool, atthasmissing bool=f, attidentity char, attgenerated char, "
     "attisdropped bool, attislocal bool=t, attinhcount int4=0, attcollation oid, attacl "
     "_aclitem=null, attoptions _text, attfdwoptions _text=null, attmissingval _text=null",
     ReadAttributes},
    {2610, "pg_index",
     "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
     "indnullsnotdistinct bool, indisprimary bool, indisexclusion bool=f, indimmediate bool=t, "
     "indisclustered bool=f, indisvalid bool, indcheckxmin bool=f, indisready bool=t, "
     "indislive bool=t, indisreplident bool=f, indkey int2vector, indclass oidvector, "
     "indoption int2vector, indexprs pg_node_tree, indpred pg_node_tree",
     ReadIndexes},
    {kConstraintOid, "pg_constraint",
     "oid oid, conname name, connamespace oid, contype char, condeferrable bool, "
     "condeferred bool, convalidated bool, conrelid oid, contypid oid, conindid oid, "
     "conparentid oid=0, confrelid oid, confupdtype char, confdeltype char, confmatchtype char, "
     "conislocal bool=t, coninhcount int4=0, connoinherit bool, conkey _int2, confkey _int2, "
     "conbin pg_node_tree",
     ReadConstraints},
    {2609, "pg_description", "objoid oid, classoid oid, objsubid int4, description text",
     ReadDescriptions},
    {2224, "pg_sequence",
     "seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8, "
     "seqcache int8, seqcycle bool",
     ReadSequences},
    {12028, "pg_views", "schemaname name, viewname name, viewowner name, definition text",
     ReadViewSummaries},
    {12038, "pg_matviews",
     "schemaname name, matviewname name, matviewowner name, tablespace name=null, hasindexes bool, "
     "ispopulated bool, definition text",
     ReadMaterializedViewSummaries},
    // Sequelize finds a table's OID through these. There are no counts of blocks.
    {12170, "pg_statio_all_tables", "relid oid, schemaname name, relname name", ReadTableNames},
    {12179, "pg_statio_user_tables", "relid oid, schemaname name, relname name", ReadTableNames},
    {12033, "pg_tables",
     "schemaname name, tablename name, tableowner name, tablespace name=null, "
     "hasindexes bool, hasrules bool=f, hastriggers bool, rowsecurity bool=f",
     ReadTableSummaries},
    {12043, "pg_indexes",
     "schemaname name, tablename name, indexname name, tablespace name=null, indexdef text",
     ReadIndexSummaries},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogObjectRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
