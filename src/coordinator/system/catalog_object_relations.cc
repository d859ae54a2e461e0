// The relations of pg_catalog that describe tables, indexes, constraints and sequences.

#include <algorithm>

#include "coordinator/system/object_definitions.h"
#include "coordinator/system/relation.h"
#include "sql/tree/table_layout.h"
#include "types/array.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

using catalog::Table;
using types::Value;
namespace oid = types::oid;

constexpr types::Oid kHeapOid = 2;
constexpr types::Oid kBtreeOid = 403;
constexpr types::Oid kClassOid = 1259;
constexpr types::Oid kConstraintOid = 2606;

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
bool HasForeignKeys(const catalog::Catalog& catalog, const Table& table) {
  return CountConstraints(table, catalog::CONSTRAINT_FOREIGN_KEY) > 0 ||
         !catalog.GetReferencingConstraints(table.id()).empty();
}

int CountIndexColumns(const catalog::Index& index) {
  return index.keys_size() + index.included_column_ids_size();
}

std::string_view GetRoleName(const SystemContext& context, catalog::RoleId id) {
  const catalog::Role* role = context.catalog.FindRole(id);
  return role == nullptr ? std::string_view() : role->name();
}

// An array of aclitem texts, or NULL if only the owner has privileges.
Value FormatGrants(const SystemContext& context, const catalog::AccessControl& access,
                   std::string_view owner_codes) {
  if (access.grants().empty()) return Value::Null();
  constexpr std::string_view kCodeOfBit = "arwdDxtXU";
  const std::string owner = types::QuoteIdentifier(GetRoleName(context, access.owner_role_id()));
  std::vector<Value> items = {Value::Text(fmt::format("{0}={1}/{0}", owner, owner_codes))};
  for (const catalog::Grant& grant : access.grants()) {
    if (grant.role_id() == access.owner_role_id()) continue;
    std::string codes;
    for (size_t bit = 0; bit < kCodeOfBit.size(); ++bit) {
      if ((grant.privileges() >> bit & 1) != 0) codes.push_back(kCodeOfBit[bit]);
    }
    const std::string grantee = grant.role_id() == catalog::kPublicRoleId
                                    ? ""
                                    : types::QuoteIdentifier(GetRoleName(context, grant.role_id()));
    items.push_back(Value::Text(fmt::format("{}={}/{}", grantee, codes, owner)));
  }
  return types::MakeArray(oid::kText, items);
}

Value FormatOptions(const Table& table) {
  if (!table.has_expiry()) return Value::Null();
  const catalog::Expiry& expiry = table.expiry();
  const std::vector<Value> items = {
      Value::Text("expire_column=" + catalog::FindColumn(table, expiry.column_id())->name()),
      Value::Text("expire_after=" +
                  types::FormatText(oid::kInterval, Value::Text(expiry.age()), {}))};
  return types::MakeArray(oid::kText, items);
}

void ReadClasses(const SystemContext& context, RowBuilder& rows) {
  for (const Relation& relation : GetSystemRelations()) {
    const bool is_table = relation.schema.oid == kCatalogSchema.oid;
    rows.Add({relation.definition.oid, relation.definition.name, relation.schema.oid,
              catalog::kBootstrapRoleId, is_table ? kHeapOid : 0, false, is_table ? "r" : "v",
              relation.constants.size(), 0, false, "n", nullptr, nullptr});
  }
  for (const Table& table : context.catalog.data().tables()) {
    const catalog::RoleId owner = table.access().owner_role_id();
    rows.Add({table.id(), table.name(), kPublicSchema.oid, owner, kHeapOid,
              table.indexes_size() > 0, "r", table.last_column_id(),
              CountConstraints(table, catalog::CONSTRAINT_CHECK),
              HasForeignKeys(context.catalog, table), "d",
              FormatGrants(context, table.access(), "arwdDxt"), FormatOptions(table)});
    for (const catalog::Index& index : table.indexes()) {
      rows.Add({index.id(), index.name(), kPublicSchema.oid, owner, kBtreeOid, false, "i",
                CountIndexColumns(index), 0, false, "n", nullptr, nullptr});
    }
  }
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    rows.Add({sequence.id(), sequence.name(), kPublicSchema.oid, sequence.access().owner_role_id(),
              0, false, "S", 3, 0, false, "n", FormatGrants(context, sequence.access(), "rwU"),
              nullptr});
  }
}

// `column` is null for the attributes of anything but a table.
void AddAttribute(types::Oid relation, std::string_view name, types::Type type, int number,
                  const catalog::Column* column, RowBuilder& rows) {
  const types::TypeInfo& info = types::GetTypeInfo(type.oid);
  const catalog::Column& source = column != nullptr ? *column : catalog::Column::default_instance();
  const char* identity = source.identity() == catalog::IDENTITY_ALWAYS       ? "a"
                         : source.identity() == catalog::IDENTITY_BY_DEFAULT ? "d"
                                                                             : "";
  rows.Add({relation, name, type.oid, info.length, number, info.category == types::Category::kArray,
            type.typmod, GetStorageCode(type.oid), source.is_not_null(),
            !GetDefaultSource(source).empty(), identity, GetCollationOid(type.oid)});
}

void AddIndexAttributes(const Table& table, const catalog::Index& index, RowBuilder& rows) {
  int number = 0;
  const auto add_column = [&](catalog::ColumnId id) {
    const catalog::Column& column = *catalog::FindColumn(table, id);
    AddAttribute(index.id(), column.name(), sql::GetColumnType(column), ++number, nullptr, rows);
  };
  for (const catalog::IndexKey& key : index.keys()) {
    if (key.column_id() != 0) {
      add_column(key.column_id());
    } else {
      AddAttribute(index.id(), "expr", key.expression().type_oid(), ++number, nullptr, rows);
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
  for (const Table& table : context.catalog.data().tables()) {
    for (const catalog::Column& column : table.columns()) {
      AddAttribute(table.id(), column.name(), sql::GetColumnType(column), column.id(), &column,
                   rows);
    }
    for (const catalog::Index& index : table.indexes()) AddIndexAttributes(table, index, rows);
  }
}

void ReadDefaults(const SystemContext& context, RowBuilder& rows) {
  // Defaults have no ids in the catalog, so they are numbered above those of all other objects.
  types::Oid next_oid = context.catalog.data().last_object_id() + 1;
  for (const Table& table : context.catalog.data().tables()) {
    for (const catalog::Column& column : table.columns()) {
      const std::string_view source = GetDefaultSource(column);
      if (!source.empty()) rows.Add({next_oid++, table.id(), column.id(), source});
    }
  }
}

void ReadIndexes(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : context.catalog.data().tables()) {
    for (const catalog::Index& index : table.indexes()) {
      std::vector<uint32_t> columns;
      std::vector<uint32_t> options;
      std::string expressions;
      for (const catalog::IndexKey& key : index.keys()) {
        columns.push_back(key.column_id());
        options.push_back((key.is_descending() ? 1 : 0) | (key.is_nulls_first() ? 2 : 0));
        if (key.column_id() != 0) continue;
        expressions.append(expressions.empty() ? "" : ", ").append(key.expression().source());
      }
      columns.insert(columns.end(), index.included_column_ids().begin(),
                     index.included_column_ids().end());
      rows.Add({index.id(), table.id(), CountIndexColumns(index), index.keys_size(),
                index.is_unique(), index.is_primary(), MakeNumberArray(oid::kInt2, columns, 0),
                MakeNumberArray(oid::kInt2, options, 0), KeepIfNotEmpty(expressions),
                KeepIfNotEmpty(index.predicate().source())});
    }
  }
}

void ReadConstraints(const SystemContext& context, RowBuilder& rows) {
  // Indexed by ConstraintKind and by ReferentialAction.
  constexpr const char* kKindCodes[] = {"c", "p", "u", "f"};
  constexpr const char* kActionCodes[] = {"a", "r", "c", "n"};
  for (const Table& table : context.catalog.data().tables()) {
    for (const catalog::Constraint& constraint : table.constraints()) {
      const bool is_foreign = constraint.kind() == catalog::CONSTRAINT_FOREIGN_KEY;
      const char* match_code = constraint.is_match_full() ? "f" : "s";
      rows.Add({constraint.id(), constraint.name(), kKindCodes[constraint.kind()],
                constraint.is_deferrable(), constraint.is_initially_deferred(),
                !constraint.is_not_valid(), table.id(), constraint.index_id(),
                constraint.referenced_table_id(),
                is_foreign ? kActionCodes[constraint.on_update()] : " ",
                is_foreign ? kActionCodes[constraint.on_delete()] : " ",
                is_foreign ? match_code : " ", constraint.kind() != catalog::CONSTRAINT_CHECK,
                MakeKeyArray(constraint.column_ids()),
                MakeKeyArray(constraint.referenced_column_ids()),
                KeepIfNotEmpty(constraint.check().source())});
    }
  }
}

void ReadDescriptions(const SystemContext& context, RowBuilder& rows) {
  const auto add = [&](types::Oid object, types::Oid kind, int column, const std::string& text) {
    if (!text.empty()) rows.Add({object, kind, column, text});
  };
  for (const Table& table : context.catalog.data().tables()) {
    add(table.id(), kClassOid, 0, table.comment());
    for (const auto& column : table.columns()) {
      add(table.id(), kClassOid, column.id(), column.comment());
    }
    for (const auto& index : table.indexes()) add(index.id(), kClassOid, 0, index.comment());
    for (const auto& constraint : table.constraints()) {
      add(constraint.id(), kConstraintOid, 0, constraint.comment());
    }
  }
}

void ReadSequences(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    rows.Add({sequence.id(), sequence.type_oid(), sequence.start(), sequence.increment(),
              sequence.maximum(), sequence.minimum(), sequence.cache_size(), sequence.is_cyclic()});
  }
}

void ReadDependencies(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Sequence& sequence : context.catalog.data().sequences()) {
    const Table* table = context.catalog.FindTable(sequence.owner_table_id());
    if (table == nullptr) continue;
    const catalog::Column* column = catalog::FindColumn(*table, sequence.owner_column_id());
    const bool is_identity = column != nullptr && column->identity() != catalog::IDENTITY_NONE;
    rows.Add({sequence.id(), table->id(), sequence.owner_column_id(), is_identity ? "i" : "a"});
  }
}

void ReadTableSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : context.catalog.data().tables()) {
    rows.Add({table.name(), GetRoleName(context, table.access().owner_role_id()),
              table.indexes_size() > 0, HasForeignKeys(context.catalog, table)});
  }
}

void ReadIndexSummaries(const SystemContext& context, RowBuilder& rows) {
  for (const Table& table : context.catalog.data().tables()) {
    for (const catalog::Index& index : table.indexes()) {
      rows.Add(
          {table.name(), index.name(), FormatIndex(context, table, index, /*is_pretty=*/false)});
    }
  }
}

constexpr RelationDefinition kRelations[] = {
    {kClassOid, "pg_class",
     "oid oid, relname name, relnamespace oid, reltype oid=0, reloftype oid=0, relowner oid, "
     "relam oid, relfilenode oid=0, reltablespace oid=0, relpages int4=0, reltuples float4=-1, "
     "relallvisible int4=0, reltoastrelid oid=0, relhasindex bool, relisshared bool=f, "
     "relpersistence char=p, relkind char, relnatts int2, relchecks int2, relhasrules bool=f, "
     "relhastriggers bool, relhassubclass bool=f, relrowsecurity bool=f, "
     "relforcerowsecurity bool=f, relispopulated bool=t, relreplident char, "
     "relispartition bool=f, relrewrite oid=0, relacl _text, reloptions _text, "
     "relpartbound pg_node_tree=null",
     ReadClasses},
    {1249, "pg_attribute",
     "attrelid oid, attname name, atttypid oid, attstattarget int4=-1, attlen int2, attnum int2, "
     "attndims int4, atttypmod int4, attstorage char, attcompression char=, attnotnull bool, "
     "atthasdef bool, atthasmissing bool=f, attidentity char, attgenerated char=, "
     "attisdropped bool=f, attislocal bool=t, attinhcount int4=0, attcollation oid, "
     "attacl _text=null, attoptions _text=null, attfdwoptions _text=null",
     ReadAttributes},
    {2604, "pg_attrdef", "oid oid, adrelid oid, adnum int2, adbin pg_node_tree", ReadDefaults},
    {2610, "pg_index",
     "indexrelid oid, indrelid oid, indnatts int2, indnkeyatts int2, indisunique bool, "
     "indnullsnotdistinct bool=f, indisprimary bool, indisexclusion bool=f, indimmediate bool=t, "
     "indisclustered bool=f, indisvalid bool=t, indcheckxmin bool=f, indisready bool=t, "
     "indislive bool=t, indisreplident bool=f, indkey int2vector, indoption int2vector, "
     "indexprs pg_node_tree, indpred pg_node_tree",
     ReadIndexes},
    {kConstraintOid, "pg_constraint",
     "oid oid, conname name, connamespace oid=2200, contype char, condeferrable bool, "
     "condeferred bool, convalidated bool, conrelid oid, contypid oid=0, conindid oid, "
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
    {2608, "pg_depend",
     "classid oid=1259, objid oid, objsubid int4=0, refclassid oid=1259, refobjid oid, "
     "refobjsubid int4, deptype char",
     ReadDependencies},
    {12033, "pg_tables",
     "schemaname name=public, tablename name, tableowner name, tablespace name=null, "
     "hasindexes bool, hasrules bool=f, hastriggers bool, rowsecurity bool=f",
     ReadTableSummaries},
    {12043, "pg_indexes",
     "schemaname name=public, tablename name, indexname name, tablespace name=null, indexdef text",
     ReadIndexSummaries},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogObjectRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
