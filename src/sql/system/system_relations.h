#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace kintsugi::sql {

struct SystemColumn {
  std::string_view name;
  uint32_t type_oid = 0;  // PostgreSQL's OID of the column's type.
};

// A read-only relation of pg_catalog, information_schema or kintsugi. A plan reads it as an input
// row set on the coordinator; coordinator/system/system_catalog.h produces the rows. Every role
// may read every system relation.
struct SystemRelation {
  uint32_t oid = 0;  // Unique and below 16384.
  std::string_view schema;
  std::string_view name;
  std::vector<SystemColumn> columns;  // At most 64.
};

// The returned relations live as long as the process. An empty `schema` searches pg_catalog,
// which precedes the user's tables in name resolution. The lookups return null if nothing matches.
std::span<const SystemRelation> GetSystemRelations();
const SystemRelation* FindSystemRelation(std::string_view schema, std::string_view name);
const SystemRelation* FindSystemRelation(uint32_t oid);

}  // namespace kintsugi::sql
