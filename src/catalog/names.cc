#include "catalog/names.h"

#include <algorithm>
#include <charconv>

namespace kintsugi::catalog {
namespace {

template <typename List, typename Predicate>
auto FindIf(const List& list, Predicate predicate) {
  const auto match = std::find_if(std::begin(list), std::end(list), predicate);
  return match != std::end(list) ? &*match : nullptr;
}

const Schema* FindSchemaByName(const CatalogData& data, DatabaseId database_id,
                               std::string_view name) {
  return FindIf(data.schemas(), [&](const Schema& schema) {
    return schema.database_id() == database_id && schema.name() == name;
  });
}

const Definitions& GetEmptyDefinitions() {
  static const auto* const definitions = new Definitions(Definitions::FromData({}));
  return *definitions;
}

}  // namespace

const SystemSchema* FindSystemSchema(std::string_view name) {
  return FindIf(kSystemSchemas, [&](const SystemSchema& schema) { return schema.name == name; });
}

const SystemSchema* FindSystemSchema(SchemaId id) {
  return FindIf(kSystemSchemas, [&](const SystemSchema& schema) { return schema.oid == id; });
}

const Schema* FindSchema(const CatalogData& data, SchemaId id) {
  return FindIf(data.schemas(), [&](const Schema& schema) { return schema.id() == id; });
}

const Database* FindDatabase(const CatalogData& data, DatabaseId id) {
  return FindIf(data.databases(), [&](const Database& database) { return database.id() == id; });
}

const Database* FindDatabase(const CatalogData& data, std::string_view name,
                             std::string_view initial_name) {
  return FindIf(data.databases(), [&](const Database& database) {
    return name == GetDatabaseName(database, initial_name);
  });
}

Schema MakePublicSchema(SchemaId id, DatabaseId database_id) {
  Schema schema;
  schema.set_id(id);
  schema.set_database_id(database_id);
  schema.set_name(std::string(kPublicSchemaName));
  schema.set_comment("standard public schema");
  schema.mutable_access()->set_owner_role_id(kDatabaseOwnerRoleId);
  schema.mutable_access()->add_grants()->set_privileges(PRIVILEGE_USAGE);
  return schema;
}

Database MakeDatabase(DatabaseId id, RoleId owner_role_id, ColocationId plain_colocation_id) {
  Database database;
  database.set_id(id);
  database.set_plain_colocation_id(plain_colocation_id);
  database.mutable_access()->set_owner_role_id(owner_role_id);
  database.mutable_access()->add_grants()->set_privileges(PRIVILEGE_CONNECT | PRIVILEGE_TEMPORARY);
  return database;
}

void AddInitialDatabase(CatalogData* data) {
  if (!data->databases().empty()) return;
  *data->add_databases() = MakeDatabase(kInitialDatabaseId, kBootstrapRoleId, kPlainColocationId);
  Schema& schema = *data->add_schemas() = MakePublicSchema(kInitialSchemaId, kInitialDatabaseId);
  if (data->has_schema_access())
    *schema.mutable_access()->mutable_grants() = data->schema_access().grants();
  data->clear_schema_access();
}

AccessControl GetSchemaAccess(const CatalogData& data, const Schema& schema) {
  AccessControl access = schema.access();
  if (access.owner_role_id() == kDatabaseOwnerRoleId) {
    access.set_owner_role_id(FindDatabase(data, schema.database_id())->access().owner_role_id());
  }
  return access;
}

// No identifier contains a zero byte.
std::string MakeFullName(SchemaId schema_id, std::string_view name) {
  if (schema_id == kInitialSchemaId) return std::string(name);
  return std::string(name) + '\0' + std::to_string(schema_id);
}

FullNameParts SplitFullName(std::string_view full_name) {
  FullNameParts parts{.name = std::string(full_name.substr(0, full_name.find('\0')))};
  if (parts.name.size() < full_name.size()) {
    std::from_chars(full_name.begin() + parts.name.size() + 1, full_name.end(), parts.schema_id);
  }
  return parts;
}

const SearchPath& GetDefaultSearchPath() {
  static const auto* const path = new SearchPath;
  return *path;
}

SearchPath ResolveSearchPath(const CatalogData& data, DatabaseId database_id, RoleId role_id,
                             const std::vector<std::string>& schema_names) {
  const Role* role = FindIf(data.roles(), [&](const Role& other) { return other.id() == role_id; });
  SearchPath path{.database_id = database_id,
                  .schema_ids = {},
                  .schema_names = {},
                  .key = std::to_string(database_id)};
  for (const std::string& entry : schema_names) {
    const std::string& name = entry == "$user" && role != nullptr ? role->name() : entry;
    const SystemSchema* system_schema = FindSystemSchema(entry);  // A role may be named kintsugi.
    const Schema* schema = FindSchemaByName(data, database_id, name);
    const bool is_usable =
        system_schema != nullptr ||
        (schema != nullptr &&
         HasPrivileges(data, role_id, GetSchemaAccess(data, *schema), PRIVILEGE_USAGE));
    if (!is_usable || std::ranges::count(path.schema_names, name) != 0) continue;
    path.schema_ids.push_back(system_schema != nullptr ? system_schema->oid : schema->id());
    path.schema_names.push_back(name);
    path.key += ' ' + std::to_string(path.schema_ids.back());
  }
  if (path.schema_ids == GetDefaultSearchPath().schema_ids) path.key.clear();
  return path;
}

SearchPath MakeSchemaSearchPath(const CatalogData& data, SchemaId schema_id) {
  const Schema* schema = FindSchema(data, schema_id);
  if (schema == nullptr) return {};
  return ResolveSearchPath(data, schema->database_id(), kBootstrapRoleId, {schema->name()});
}

std::string GetDisplayName(const CatalogData& data, SchemaId schema_id, const std::string& name) {
  const Schema* schema = FindSchema(data, schema_id);
  if (schema == nullptr ||
      (schema->database_id() == kInitialDatabaseId && schema->name() == kPublicSchemaName))
    return name;
  const std::string& database_name = FindDatabase(data, schema->database_id())->name();
  return database_name + (database_name.empty() ? "" : ".") + schema->name() + "." + name;
}

NameResolver::NameResolver() : NameResolver(GetEmptyDefinitions(), GetDefaultSearchPath()) {}

const Schema* NameResolver::FindSchema(std::string_view name) const {
  return FindSchemaByName(definitions_->header, path_->database_id, name);
}

std::vector<SchemaId> NameResolver::ListSchemaIds(std::string_view schema_name) const {
  if (schema_name.empty()) return path_->schema_ids;
  if (const SystemSchema* schema = FindSystemSchema(schema_name)) return {schema->oid};
  if (const Schema* schema = FindSchema(schema_name)) return {schema->id()};
  return {};
}

std::string_view NameResolver::GetSchemaName(SchemaId id) const {
  if (const SystemSchema* schema = FindSystemSchema(id)) return schema->name;
  const Schema* schema = catalog::FindSchema(definitions_->header, id);
  return schema != nullptr ? schema->name() : std::string_view();
}

bool NameResolver::IsInDatabase(SchemaId id) const {
  const Schema* schema = catalog::FindSchema(definitions_->header, id);
  return schema != nullptr && schema->database_id() == path_->database_id;
}

std::vector<const Function*> NameResolver::FindFunctions(std::string_view schema_name,
                                                         std::string_view name) const {
  std::vector<const Function*> functions;
  for (const SchemaId id : ListSchemaIds(schema_name)) {
    for (const Function& function : definitions_->header.functions()) {
      if (function.schema_id() == id && function.name() == name) functions.push_back(&function);
    }
  }
  return functions;
}

const UserType* NameResolver::FindType(std::string_view schema_name, std::string_view name) const {
  for (const SchemaId id : ListSchemaIds(schema_name)) {
    const auto matches = [&](const UserType& type) {
      return type.schema_id() == id && type.name() == name;
    };
    if (const UserType* type = FindIf(definitions_->types, matches)) return type;
  }
  return nullptr;
}

const Extension* NameResolver::FindExtension(std::string_view name) const {
  return FindIf(definitions_->header.extensions(), [&](const Extension& extension) {
    return extension.database_id() == path_->database_id && extension.name() == name;
  });
}

bool NameResolver::HasExtension(std::string_view schema_name, std::string_view name) const {
  const Extension* extension = FindExtension(name);
  if (extension == nullptr) return false;
  return (schema_name.empty() && extension->schema_id() == kCatalogSchema.oid) ||
         std::ranges::count(ListSchemaIds(schema_name), extension->schema_id()) != 0;
}

ObjectId NameResolver::FindRelationId(const Catalog& catalog, std::string_view schema_name,
                                      std::string_view name) const {
  for (const SchemaId schema_id : ListSchemaIds(schema_name)) {
    if (const ObjectId id = catalog.FindRelationId(MakeFullName(schema_id, name))) return id;
  }
  return 0;
}

}  // namespace kintsugi::catalog
