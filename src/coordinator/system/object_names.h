#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/system/system_context.h"
#include "sql/catalog_types.h"
#include "types/type.h"

// Conversions between object names and OIDs, for the reg* types.
namespace kintsugi::coordinator {

// array_in, by which drivers recognize array types.
inline constexpr types::Oid kArrayInputFunctionOid = 750;

// These accept a name or a number, and fail with PostgreSQL's error for an unknown name.
Result<types::Oid> ResolveRelationName(const SystemContext& context, std::string_view text);
Result<types::Oid> ResolveRoleName(const catalog::Catalog& catalog, std::string_view text);
Result<types::Oid> ResolveSchemaName(const SystemContext& context, std::string_view text);
Result<types::Oid> ResolveFunctionName(std::string_view text);

// The quoted name, with its schema unless the search path finds it.
std::optional<std::string> FormatRelationName(const SystemContext& context, types::Oid oid);
std::string FormatQualifiedName(const SystemContext& context, const auto& relation) {
  return sql::FormatObjectName(context.GetNames(), relation.schema_id(), relation.name(),
                               /*is_visible=*/false);
}

}  // namespace kintsugi::coordinator
