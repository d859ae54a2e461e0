#include "coordinator/system/object_names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "coordinator/system/relation.h"
#include "sql/qualified_names.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

// Of pg_authid, which cannot be read. Other catalogs identify a role by it.
constexpr types::Oid kRoleClassOid = 1260;

std::optional<types::Oid> ParseOid(std::string_view text) {
  if (text == "-") return 0;
  types::Oid oid = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), oid);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return oid;
}

Result<std::string> ParseSimpleName(std::string_view text) {
  ASSIGN_OR_RETURN(std::vector<std::string> names, sql::SplitQualifiedName(text));
  if (names.size() != 1) return MakeError(sqlstate::kInvalidName, "invalid name syntax");
  return std::move(names[0]);
}

}  // namespace

Result<types::Oid> ResolveRelationName(const SystemContext& context, std::string_view text) {
  if (const auto oid = ParseOid(text)) return *oid;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, sql::SplitQualifiedName(text));
  const std::string& name = names.back();
  const bool is_qualified = names.size() > 1;
  const std::string_view schema = is_qualified ? names[names.size() - 2] : kCatalogSchema.name;
  if (const Relation* relation = FindSystemRelation(schema, name)) return relation->definition.oid;
  if (schema == kCatalogSchema.name && name == "pg_authid") return kRoleClassOid;
  if (const types::Oid oid =
          context.GetNames().FindRelationId(context.catalog, is_qualified ? schema : "", name))
    return oid;
  return MakeError(sqlstate::kUndefinedTable, "relation \"{}{}{}\" does not exist",
                   is_qualified ? schema : "", is_qualified ? "." : "", name);
}

Result<types::Oid> ResolveRoleName(const catalog::Catalog& catalog, std::string_view text) {
  if (const auto oid = ParseOid(text)) return *oid;
  ASSIGN_OR_RETURN(const std::string name, ParseSimpleName(text));
  if (const catalog::Role* role = catalog.FindRole(name)) return role->id();
  return MakeError(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name);
}

Result<types::Oid> ResolveSchemaName(const SystemContext& context, std::string_view text) {
  if (const auto oid = ParseOid(text)) return *oid;
  ASSIGN_OR_RETURN(const std::string name, ParseSimpleName(text));
  if (const auto ids = context.GetNames().ListSchemaIds(name); !ids.empty())
    return catalog::GetSchemaOid(ids[0]);
  return MakeError(sqlstate::kInvalidSchemaName, "schema \"{}\" does not exist", name);
}

Result<types::Oid> ResolveFunctionName(std::string_view text) {
  if (const auto oid = ParseOid(text)) return *oid;
  ASSIGN_OR_RETURN(const std::vector<std::string> names, sql::SplitQualifiedName(text));
  if (names.back() == "array_in") return kArrayInputFunctionOid;
  return MakeError(sqlstate::kFeatureNotSupported, "the OID of function \"{}\" is not supported",
                   text);
}

std::optional<std::string> FormatRelationName(const SystemContext& context, types::Oid oid) {
  if (const Relation* relation = FindSystemRelation(oid)) {
    if (relation->schema.oid == kCatalogSchema.oid) return std::string(relation->definition.name);
    return fmt::format("{}.{}", relation->schema.name, relation->definition.name);
  }
  const auto format = [&](const auto& owner, const std::string& name) {
    return sql::FormatRelationName(context.catalog, context.search_path, owner.schema_id(), name);
  };
  if (const auto* table = context.catalog.FindTableOrView(oid))
    return format(*table, table->name());
  if (const auto* sequence = context.catalog.FindSequence(oid))
    return format(*sequence, sequence->name());
  if (const auto [table, index] = context.catalog.FindIndex(oid); index != nullptr)
    return format(*table, index->name());
  return std::nullopt;
}

}  // namespace kintsugi::coordinator
