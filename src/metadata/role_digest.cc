#include "metadata/role_digest.h"

#include "storage/base/checksum.h"

namespace kintsugi::metadata {

RoleDigest ComputeRoleDigest(const catalog::CatalogData& catalog) {
  RoleDigest roles;
  roles.set_catalog_version(catalog.version());
  for (const catalog::Role& role : catalog.roles()) {
    roles.set_digest(storage::ComputeChecksum(role.SerializeAsString(), roles.digest()));
  }
  return roles;
}

RoleDigest FindStoredRoleDigest(const consensus::PersistentState& state) {
  RoleDigest roles;
  for (const consensus::Entry& entry : state.entries) {
    CommandBatch batch;
    if (!batch.ParseFromString(entry.data())) break;
    for (const Command& command : batch.commands()) {
      const SchemaChange& change = command.schema_change();
      // A change of an earlier version fails.
      if (!change.has_catalog() || change.expected_catalog_version() < roles.catalog_version()) {
        continue;
      }
      roles = ComputeRoleDigest(change.catalog());
      roles.set_catalog_version(change.expected_catalog_version() + 1);
    }
  }
  return roles;
}

}  // namespace kintsugi::metadata
