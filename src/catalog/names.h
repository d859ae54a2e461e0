#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"

// Databases, schemas, and the resolution of names in them.
namespace kintsugi::catalog {

using DatabaseId = uint32_t;
using SchemaId = uint32_t;

// The database that the setting database_name names, and the schema public that it starts with.
inline constexpr DatabaseId kInitialDatabaseId = 0;
inline constexpr SchemaId kInitialSchemaId = 0;
inline constexpr std::string_view kPublicSchemaName = "public";
// pg_database_owner. It stands for the owner of the object's database.
inline constexpr RoleId kDatabaseOwnerRoleId = 6171;

// A schema that every database has, and that holds no user object.
struct SystemSchema {
  SchemaId oid = 0;
  std::string_view name;
};
inline constexpr SystemSchema kCatalogSchema = {11, "pg_catalog"};
inline constexpr SystemSchema kInformationSchema = {13000, "information_schema"};
inline constexpr SystemSchema kKintsugiSchema = {13001, "kintsugi"};
inline constexpr SystemSchema kSystemSchemas[] = {kCatalogSchema, kInformationSchema,
                                                  kKintsugiSchema};

// These return nullptr if there is no match.
const SystemSchema* FindSystemSchema(std::string_view name);
const SystemSchema* FindSystemSchema(SchemaId id);
const Schema* FindSchema(const CatalogData& data, SchemaId id);
const Database* FindDatabase(const CatalogData& data, DatabaseId id);
// `initial_name` is the name of the initial database, which the catalog does not store.
const Database* FindDatabase(const CatalogData& data, std::string_view name,
                             std::string_view initial_name);

inline std::string_view GetDatabaseName(const Database& database, std::string_view initial_name) {
  return database.id() == kInitialDatabaseId ? initial_name : database.name();
}

// An id is its object's OID, except that the initial objects have PostgreSQL's OIDs.
inline uint32_t GetSchemaOid(SchemaId id) { return id == kInitialSchemaId ? 2200 : id; }
inline SchemaId GetSchemaId(uint32_t oid) {
  return oid == 2200 ? kInitialSchemaId : oid == 0 ? 2200 : oid;
}
inline uint32_t GetDatabaseOid(DatabaseId id) { return id == kInitialDatabaseId ? 5 : id; }

// The schema public of a new database.
Schema MakePublicSchema(SchemaId id, DatabaseId database_id);
Database MakeDatabase(DatabaseId id, RoleId owner_role_id, ColocationId plain_colocation_id);
// Gives a catalog from before version 0.6 its database and its schema.
void AddInitialDatabase(CatalogData* data);

// The schema's privileges, with kDatabaseOwnerRoleId replaced by that owner.
AccessControl GetSchemaAccess(const CatalogData& data, const Schema& schema);

// Identifies a relation in the whole cluster, even if its id changes. It is not for display.
std::string MakeFullName(SchemaId schema_id, std::string_view name);
inline std::string GetFullName(const auto& relation) {
  return MakeFullName(relation.schema_id(), relation.name());
}
struct FullNameParts {
  SchemaId schema_id = kInitialSchemaId;
  std::string name;
};
FullNameParts SplitFullName(std::string_view full_name);

// Everything besides the catalog that decides what a name means.
struct SearchPath {
  DatabaseId database_id = kInitialDatabaseId;
  std::string database_name;
  // The schemas of the setting search_path that exist and that the role may use.
  std::vector<SchemaId> schema_ids = {kInitialSchemaId};
  std::vector<std::string> schema_names = {std::string(kPublicSchemaName)};
  // Identifies the database and the schemas. Empty for the default path, so that comparing it is
  // cheap.
  std::string key;
  // For a subscription's worker, whose changes have fired the source's triggers. Part of `key`.
  bool skips_triggers = false;
};
using SearchPathPtr = std::shared_ptr<const SearchPath>;

const SearchPath& GetDefaultSearchPath();

// `schema_names` may include "$user". The result has no `database_name`.
SearchPath ResolveSearchPath(const CatalogData& data, DatabaseId database_id, RoleId role_id,
                             const std::vector<std::string>& schema_names);
// The path of only one schema.
SearchPath MakeSchemaSearchPath(const CatalogData& data, SchemaId schema_id);

// For operators: the name after those of its database and schema, unless these are the initial
// ones.
std::string GetDisplayName(const CatalogData& data, SchemaId schema_id, const std::string& name);

// Finds the objects of one database. An empty `schema_name` means the search path. The lookups
// return nullptr if there is no match, and check no privilege.
class NameResolver {
 public:
  // Has no objects.
  NameResolver();
  // Both arguments must outlive the resolver.
  NameResolver(const Definitions& definitions, const SearchPath& path)
      : definitions_(&definitions), path_(&path) {}

  const Definitions& definitions() const { return *definitions_; }
  const SearchPath& path() const { return *path_; }

  const Schema* FindSchema(std::string_view name) const;
  // The schemas to search, in order. Empty if the schema does not exist.
  std::vector<SchemaId> ListSchemaIds(std::string_view schema_name) const;
  // Covers system schemas. Empty for an unknown id.
  std::string_view GetSchemaName(SchemaId id) const;
  bool IsInDatabase(SchemaId id) const;

  const UserType* FindType(std::string_view schema_name, std::string_view name) const;
  // In the order of their schemas.
  std::vector<const Function*> FindFunctions(std::string_view schema_name,
                                             std::string_view name) const;
  const Extension* FindExtension(std::string_view name) const;
  // Whether the members of the extension `name` can be found through `schema_name`.
  bool HasExtension(std::string_view schema_name, std::string_view name) const;
  // Returns the id of a table, view, index or sequence of `catalog`, or 0.
  ObjectId FindRelationId(const Catalog& catalog, std::string_view schema_name,
                          std::string_view name) const;

 private:
  const Definitions* definitions_;
  const SearchPath* path_;
};

}  // namespace kintsugi::catalog
