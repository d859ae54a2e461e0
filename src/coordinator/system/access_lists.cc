#include "coordinator/system/access_lists.h"

#include <algorithm>
#include <vector>

#include "types/array.h"
#include "types/io.h"

namespace kintsugi::coordinator {
namespace {

using types::Value;

struct DefaultPrivileges {
  std::string_view object_type;
  std::string_view owner_codes;
  std::string_view public_codes;
};
constexpr DefaultPrivileges kDefaultPrivileges[] = {
    {"c", ""},   {"d", "CTc", "Tc"}, {"f", "X", "X"}, {"F", "U"},       {"l", "U", "U"},
    {"L", "rw"}, {"n", "UC"},        {"p", "sA"},     {"r", "arwdDxt"}, {"s", "rwU"},
    {"S", "U"},  {"t", "C"},         {"T", "U", "U"}};

Value FormatItem(const catalog::Catalog& catalog, catalog::RoleId grantee_id,
                 std::string_view codes, catalog::RoleId owner_id) {
  const auto format_role = [&](catalog::RoleId id) {
    return id == catalog::kPublicRoleId ? "" : types::QuoteIdentifier(GetRoleName(catalog, id));
  };
  return Value::Text(
      fmt::format("{}={}/{}", format_role(grantee_id), codes, format_role(owner_id)));
}

Result<std::vector<Value>> ListDefaultItems(const catalog::Catalog& catalog,
                                            std::string_view object_type,
                                            catalog::RoleId owner_id) {
  const DefaultPrivileges* entry =
      std::ranges::find(kDefaultPrivileges, object_type, &DefaultPrivileges::object_type);
  if (entry == std::end(kDefaultPrivileges)) {
    return MakeError(sqlstate::kInvalidParameterValue, "unrecognized object type abbreviation: {}",
                     object_type);
  }
  std::vector<Value> items;
  if (!entry->public_codes.empty()) {
    items.push_back(FormatItem(catalog, catalog::kPublicRoleId, entry->public_codes, owner_id));
  }
  if (!entry->owner_codes.empty()) {
    items.push_back(FormatItem(catalog, owner_id, entry->owner_codes, owner_id));
  }
  return items;
}

}  // namespace

std::string_view GetRoleName(const catalog::Catalog& catalog, catalog::RoleId id) {
  if (id == kDatabaseOwnerRoleId) return "pg_database_owner";
  const catalog::Role* role = catalog.FindRole(id);
  return role == nullptr ? std::string_view() : role->name();
}

Value FormatAccessList(const catalog::Catalog& catalog, const catalog::AccessControl& access,
                       std::string_view object_type) {
  // A new function or database has a grant to PUBLIC, which its default items include too.
  const bool is_function = object_type == "f";
  const bool is_database = object_type == "d";
  bool is_default = access.grants().empty();
  if (is_function)
    is_default = access.grants_size() == 1 && access.grants(0).role_id() == catalog::kPublicRoleId;
  if (is_database) {
    is_default = catalog::IsSameDefinition(
        access, catalog::MakeDatabase(0, access.owner_role_id(), 0).access());
  }
  if (is_default) return Value::Null();
  constexpr std::string_view kCodeOfBit = "arwdDxtXUCTc";
  std::vector<Value> items = *ListDefaultItems(catalog, object_type, access.owner_role_id());
  if (is_function || is_database) items.erase(items.begin());
  for (const catalog::Grant& grant : access.grants()) {
    if (grant.role_id() == access.owner_role_id()) continue;
    std::string codes;
    for (size_t bit = 0; bit < kCodeOfBit.size(); ++bit) {
      if ((grant.privileges() >> bit & 1) != 0) codes.push_back(kCodeOfBit[bit]);
    }
    items.push_back(FormatItem(catalog, grant.role_id(), codes, access.owner_role_id()));
  }
  return types::MakeArray(types::oid::kAclItem, items);
}

Result<Value> FormatDefaultAccessList(const catalog::Catalog& catalog, std::string_view object_type,
                                      catalog::RoleId owner_id) {
  ASSIGN_OR_RETURN(const std::vector<Value> items,
                   ListDefaultItems(catalog, object_type, owner_id));
  return types::MakeArray(types::oid::kAclItem, items);
}

}  // namespace kintsugi::coordinator
