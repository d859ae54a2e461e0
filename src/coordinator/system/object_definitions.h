#pragma once

#include <string>
#include <string_view>

#include "catalog/catalog.h"
#include "coordinator/system/system_context.h"
#include "types/type.h"

// Catalog objects as PostgreSQL prints them.
namespace kintsugi::coordinator {

inline constexpr types::Oid kDefaultCollationOid = 100;
inline constexpr types::Oid kCCollationOid = 950;

// The OID in pg_collation, or 0 for a type that is not collatable.
types::Oid GetCollationOid(types::Oid type);
// pg_type.typstorage.
std::string_view GetStorageCode(types::Oid type);
// Empty if the column has no default, or is an identity column. A generated column has its
// expression.
std::string GetDefaultSource(const catalog::Column& column);

// pg_get_expr. The pretty form omits parentheses around the whole expression, and those that AND
// and OR do not need around their operands.
std::string FormatExpression(const SystemContext& context, std::string_view source, bool is_pretty);
// The column name, or the expression.
std::string FormatIndexKey(const SystemContext& context, const catalog::Table& table,
                           const catalog::IndexKey& key, bool is_pretty);
// pg_get_indexdef. The pretty form omits a schema of the search path.
std::string FormatIndex(const SystemContext& context, const catalog::Table& table,
                        const catalog::Index& index, bool is_pretty);
// pg_get_constraintdef.
std::string FormatConstraint(const SystemContext& context, const catalog::Table& table,
                             const catalog::Constraint& constraint, bool is_pretty);
// Likewise for a domain. Returns "" if no domain has the check.
std::string FormatDomainCheck(const SystemContext& context, catalog::ObjectId check_id,
                              bool is_pretty);
// pg_get_viewdef.
Result<std::string> FormatView(const SystemContext& context, const catalog::Table& view);
// For a system relation, whose cell is NULL where pg_get_viewdef would fail.
std::string FormatViewOrEmpty(const SystemContext& context, const catalog::Table& view);
bool IsIdentitySequence(const catalog::Sequence& sequence, const catalog::Catalog& catalog);
// "NO ACTION", "CASCADE" and so on.
std::string_view GetActionName(catalog::ReferentialAction action);

}  // namespace kintsugi::coordinator
