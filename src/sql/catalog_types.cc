#include "sql/catalog_types.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/stored_names.h"
#include "types/io.h"

namespace kintsugi::sql {
namespace {

namespace oid = types::oid;

constexpr std::string_view kCitextName = "citext";  // Of the type and of its extension.

bool HasRowType(const catalog::NameResolver& names, std::string_view schema_name,
                std::string_view name) {
  const std::vector<catalog::SchemaId> schema_ids = names.ListSchemaIds(schema_name);
  const auto matches = [&](const catalog::Table& table) {
    return table.name() == name && std::ranges::count(schema_ids, table.schema_id()) != 0;
  };
  return std::ranges::any_of(names.definitions().tables, matches) ||
         std::ranges::any_of(names.definitions().views, matches);
}

Result<types::Type> ResolveBuiltInType(const pg_query::TypeName& type_name, std::string_view name) {
  std::vector<int32_t> modifiers;
  for (const pg_query::Node& modifier : type_name.typmods()) {
    if (!modifier.a_const().has_ival())
      return MakeUnsupportedError("a type modifier that is not an integer");
    modifiers.push_back(modifier.a_const().ival().ival());
  }
  return types::ResolveTypeName(name, modifiers, !type_name.array_bounds().empty());
}

// Returns kInvalid unless `name` is the stored name of a type in the current database.
types::Oid FindStoredType(const catalog::NameResolver& names, std::string_view name) {
  const types::Oid type = ParseStoredName(name).GetType();
  const catalog::UserType* definition = FindUserType(names.definitions(), type);
  if (definition == nullptr) return type == oid::kCitext ? type : oid::kInvalid;
  return names.IsInDatabase(definition->schema_id()) ? type : oid::kInvalid;
}

}  // namespace

types::Oid GetTypeOid(const catalog::UserType& type) {
  return type.has_domain() ? types::GetDomainOid(type.id()) : types::GetEnumOid(type.id());
}

const catalog::UserType* FindUserType(const catalog::Definitions& definitions, types::Oid oid) {
  const catalog::UserType* type = definitions.types.Find(types::GetUserTypeId(oid));
  return type != nullptr && GetTypeOid(*type) == oid - types::IsUserArray(oid) ? type : nullptr;
}

types::Type ResolveTypeOid(const catalog::Definitions& definitions, types::Oid oid) {
  if (!types::IsUserType(oid)) return types::FindType(oid) != nullptr ? oid : oid::kInvalid;
  const catalog::UserType* definition = FindUserType(definitions, oid);
  if (definition == nullptr) return oid::kInvalid;
  if (!definition->has_domain()) return oid;
  if (types::IsUserArray(oid)) return oid::kInvalid;
  types::Type type(definition->domain().value().type_oid(),
                   definition->domain().value().type_modifier());
  type.domain = oid;
  return type;
}

Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name,
                                    const catalog::NameResolver& names) {
  // Only a statement that the server has built names a type by its OID.
  if (type_name.names().empty()) {
    types::Type type = ResolveTypeOid(names.definitions(), type_name.type_oid());
    type.typmod = type_name.typemod();
    if (type.oid != oid::kInvalid) return type;
    return MakeError(sqlstate::kSerializationFailure,
                     "the type with OID {} has changed concurrently", type_name.type_oid());
  }
  RETURN_IF_ERROR(CheckHandledFields(type_name, {"names", "typmods", "typemod", "array_bounds"}));
  const std::vector<std::string> parts = GetNames(type_name.names());
  if (parts.size() > 2) return MakeUnsupportedError("a database name in a type name");
  const std::string& name = parts.back();
  const std::string schema = parts.size() == 2 ? parts[0] : "";
  const bool is_array = !type_name.array_bounds().empty();
  if (schema == catalog::kInformationSchema.name)
    return MakeUnsupportedError("type information_schema." + name);
  if (schema.empty() || schema == catalog::kCatalogSchema.name) {
    Result<types::Type> type = ResolveBuiltInType(type_name, name);
    if (!type.status().HasCode(sqlstate::kUndefinedObject)) return type;
  } else if (names.ListSchemaIds(schema).empty()) {
    return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", schema);
  }
  types::Oid type_oid = FindStoredType(names, name);
  if (type_oid == oid::kInvalid) type_oid = CatalogTypes(names).FindByName(schema, name);
  if (type_oid != oid::kInvalid && is_array) type_oid = types::GetArrayType(type_oid);
  if (type_oid == oid::kInvalid) {
    if (HasRowType(names, schema, name)) return MakeRowTypeError(name);
    return MakeError(sqlstate::kUndefinedObject, "type \"{}{}\" does not exist",
                     fmt::join(parts, "."), is_array ? "[]" : "");
  }
  if (!type_name.typmods().empty()) {
    return MakeError(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"",
                     fmt::join(parts, "."));
  }
  const types::Type type = ResolveTypeOid(names.definitions(), type_oid);
  if (type.oid == oid::kInvalid) return MakeUnsupportedError("an array of a domain");
  return type;
}

std::string DescribeDomainViolation(std::string_view domain_name, std::string_view check_name) {
  const std::string name = types::QuoteIdentifier(domain_name);
  if (check_name.empty()) return fmt::format("domain {} does not allow null values", name);
  return fmt::format("value for domain {} violates check constraint \"{}\"", name, check_name);
}

std::string FormatObjectName(const catalog::NameResolver& names, catalog::SchemaId schema_id,
                             std::string_view name, bool is_visible) {
  if (is_visible) return types::QuoteIdentifier(name);
  return types::QuoteIdentifier(names.GetSchemaName(schema_id)) + "." +
         types::QuoteIdentifier(name);
}

std::string FormatRelationName(const catalog::Catalog& catalog, const catalog::SearchPath& path,
                               catalog::SchemaId schema_id, std::string_view name) {
  const catalog::NameResolver names(catalog.definitions(), path);
  return FormatObjectName(names, schema_id, name,
                          names.FindRelationId(catalog, "", name) ==
                              catalog.FindRelationId(catalog::MakeFullName(schema_id, name)));
}

std::optional<std::string_view> CatalogTypes::FindEnumLabels(types::Oid type) const {
  const catalog::UserType* definition = FindUserType(names_.definitions(), type);
  if (definition == nullptr) return std::nullopt;
  return definition->enum_labels();
}

std::string CatalogTypes::FormatName(types::Oid type) const {
  const auto format = [&](const auto* object) -> std::string {
    if (object == nullptr) return {};
    const bool is_hidden = !types::ResolveTypeName(object->name(), {}, false)
                                .status()
                                .HasCode(sqlstate::kUndefinedObject);
    return FormatObjectName(names_, object->schema_id(), object->name(),
                            !is_hidden && FindByName("", object->name()) == type);
  };
  if (type == oid::kCitext) return format(names_.FindExtension(kCitextName));
  const catalog::UserType* definition = FindUserType(names_.definitions(), type);
  if (definition != nullptr && !names_.IsInDatabase(definition->schema_id())) return {};
  return format(definition);
}

types::Oid CatalogTypes::FindByName(std::string_view schema_name, std::string_view name) const {
  if (const catalog::UserType* type = names_.FindType(schema_name, name)) return GetTypeOid(*type);
  if (name == kCitextName && names_.HasExtension(schema_name, kCitextName)) return oid::kCitext;
  const types::Oid element_type =
      name.starts_with('_') ? FindByName(schema_name, name.substr(1)) : oid::kInvalid;
  return element_type != oid::kInvalid ? types::GetArrayType(element_type) : oid::kInvalid;
}

}  // namespace kintsugi::sql
