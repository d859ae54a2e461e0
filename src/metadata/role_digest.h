#pragma once

#include "catalog/catalog.pb.h"
#include "consensus/log.h"
#include "metadata/coordinator_message.pb.h"

namespace kintsugi::metadata {

RoleDigest ComputeRoleDigest(const catalog::CatalogData& catalog);

// Returns that of the last catalog in the entries, committed or not. Its version is 0 without one.
RoleDigest FindStoredRoleDigest(const consensus::PersistentState& state);

}  // namespace kintsugi::metadata
