#pragma once

#include <string>
#include <string_view>

#include "catalog/names.h"
#include "common/status.h"
#include "sql/parser.h"
#include "types/user_types.h"

// The names of types, and the catalog's enums and domains as src/types needs them.
namespace kintsugi::sql {

types::Oid GetTypeOid(const catalog::UserType& type);
// Also takes the OID of the type's array. Returns nullptr if there is no match.
const catalog::UserType* FindUserType(const catalog::Definitions& definitions, types::Oid oid);
// Replaces a domain with its base type. Returns kInvalid for a type that does not exist.
types::Type ResolveTypeOid(const catalog::Definitions& definitions, types::Oid oid);

// Refuses the row types of tables and views. A domain resolves to its base type.
Result<types::Type> ResolveTypeName(const pg_query::TypeName& type_name,
                                    const catalog::NameResolver& names = {});

// The error's message. An empty `check_name` stands for NOT NULL.
std::string DescribeDomainViolation(std::string_view domain_name, std::string_view check_name);

// Returns the quoted `name`, after its schema unless `is_visible`.
std::string FormatObjectName(const catalog::NameResolver& names, catalog::SchemaId schema_id,
                             std::string_view name, bool is_visible);
// Omits the schema if `path` finds the relation.
std::string FormatRelationName(const catalog::Catalog& catalog, const catalog::SearchPath& path,
                               catalog::SchemaId schema_id, std::string_view name);

class CatalogTypes final : public types::UserTypes {
 public:
  explicit CatalogTypes(catalog::NameResolver names = {}) : names_(names) {}

  std::optional<std::string_view> FindEnumLabels(types::Oid type) const override;
  std::string FormatName(types::Oid type) const override;
  types::Oid FindByName(std::string_view schema_name, std::string_view name) const override;

 private:
  catalog::NameResolver names_;
};

// A types::UserTypeScope of a catalog's types.
class CatalogTypeScope {
 public:
  explicit CatalogTypeScope(catalog::NameResolver names) : types_(names), scope_(&types_) {}

 private:
  const CatalogTypes types_;
  const types::UserTypeScope scope_;
};

}  // namespace kintsugi::sql
