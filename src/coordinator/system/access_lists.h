#pragma once

#include <string_view>

#include "catalog/catalog.h"
#include "catalog/names.h"
#include "common/status.h"
#include "types/value.h"

// Privileges as PostgreSQL's arrays of aclitem.
namespace kintsugi::coordinator {

using catalog::kDatabaseOwnerRoleId;

// Empty for an unknown id.
std::string_view GetRoleName(const catalog::Catalog& catalog, catalog::RoleId id);

// `object_type` is as for acldefault. Returns NULL for the default privileges.
types::Value FormatAccessList(const catalog::Catalog& catalog, const catalog::AccessControl& access,
                              std::string_view object_type);
// acldefault.
Result<types::Value> FormatDefaultAccessList(const catalog::Catalog& catalog,
                                             std::string_view object_type,
                                             catalog::RoleId owner_id);

}  // namespace kintsugi::coordinator
