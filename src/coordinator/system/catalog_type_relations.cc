// The relations of pg_catalog that describe types.

#include "coordinator/system/object_definitions.h"
#include "coordinator/system/object_names.h"
#include "coordinator/system/relation.h"
#include "sql/catalog_types.h"
#include "types/values/text.h"

namespace kintsugi::coordinator {
namespace {

namespace oid = types::oid;

// `definition` has the schema and the owner of any type, and the rest for a user's type.
void AddType(const SystemContext& context, const types::TypeInfo& type,
             const catalog::UserType& definition, RowBuilder& rows) {
  const char category = static_cast<char>(type.category);
  const bool is_pseudo =
      type.category == types::Category::kPseudo || type.category == types::Category::kUnknown;
  const bool is_array = type.element_type != oid::kInvalid && type.name.starts_with('_');
  const bool is_domain = definition.has_domain() && !is_array;
  const catalog::Column& value =
      is_domain ? definition.domain().value() : catalog::Column::default_instance();
  const types::Oid base_type =
      definition.has_domain() ? definition.domain().value().type_oid() : type.oid;
  const std::string default_source = GetDefaultSource(value);
  rows.Add({type.oid, type.name, catalog::GetSchemaOid(definition.schema_id()),
            definition.access().owner_role_id(), type.length, type.length > 0 && type.length <= 8,
            is_domain                                 ? "d"
            : is_pseudo                               ? "p"
            : type.category == types::Category::kEnum ? "e"
                                                      : "b",
            std::string_view(&category, 1), type.is_preferred, type.element_type, type.array_type,
            is_array ? kArrayInputFunctionOid : 0, is_array ? "x" : GetStorageCode(base_type),
            value.is_not_null(), value.type_oid(), is_domain ? value.type_modifier() : -1,
            GetCollationOid(base_type), KeepIfNotEmpty(default_source),
            KeepIfNotEmpty(FormatExpression(context, default_source, /*is_pretty=*/false))});
}

// Adds the type that `definition` names, which has the encoding of `type`, and its array type.
void AddDefinedType(const SystemContext& context, types::Oid type_oid, types::TypeInfo type,
                    const catalog::UserType& definition, RowBuilder& rows) {
  type.oid = type_oid;
  type.name = definition.name();
  type.is_preferred = false;
  type.element_type = oid::kInvalid;
  type.array_type = types::GetArrayType(type_oid);
  AddType(context, type, definition, rows);
  AddType(context,
          {.oid = type.array_type,
           .name = std::string(types::TruncateName("_" + type.name)),
           .length = -1,
           .category = types::Category::kArray,
           .element_type = type_oid},
          definition, rows);
}

void ReadTypes(const SystemContext& context, RowBuilder& rows) {
  catalog::UserType built_in;
  built_in.set_schema_id(kCatalogSchema.oid);
  built_in.mutable_access()->set_owner_role_id(catalog::kBootstrapRoleId);
  for (const types::TypeInfo& type : types::GetAllTypes()) {
    if (type.oid != oid::kCitext && type.element_type != oid::kCitext)
      AddType(context, type, built_in, rows);
  }
  if (const catalog::Extension* extension = context.GetNames().FindExtension("citext")) {
    built_in.set_name(extension->name());
    built_in.set_schema_id(extension->schema_id());
    AddDefinedType(context, oid::kCitext, types::GetTypeInfo(oid::kCitext), built_in, rows);
  }
  for (const catalog::UserType& type : context.catalog.data().types()) {
    const types::Oid type_oid = sql::GetTypeOid(type);
    const types::Oid base_type = sql::ResolveTypeOid(context.catalog.definitions(), type_oid).oid;
    AddDefinedType(context, type_oid, types::GetTypeInfo(base_type), type, rows);
  }
}

void ReadEnumValues(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::UserType& type : context.catalog.data().types()) {
    for (const catalog::EnumValue& value : type.enum_values()) {
      rows.Add({value.id(), sql::GetTypeOid(type), types::Value::Real(value.sort_order()),
                value.label()});
    }
  }
}

constexpr RelationDefinition kRelations[] = {
    {kTypeOid, "pg_type",
     "oid oid, typname name, typnamespace oid, typowner oid, typlen int2, typbyval bool, "
     "typtype char, typcategory char, typispreferred bool, typisdefined bool=t, typdelim char=,, "
     "typrelid oid=0, typelem oid, typarray oid, typinput regproc, typstorage char, "
     "typnotnull bool, typbasetype oid, typtypmod int4, typndims int4=0, typcollation oid, "
     "typdefaultbin pg_node_tree, typdefault text, typacl _aclitem=null",
     ReadTypes},
    {3501, "pg_enum", "oid oid, enumtypid oid, enumsortorder float4, enumlabel name",
     ReadEnumValues},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogTypeRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
