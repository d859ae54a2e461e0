#include "metadata/role_digest.h"

#include <map>
#include <string>
#include <utility>

#include "metadata/entry_codec.h"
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
  // By session id and sequence, because the log also has the copies that were sent again.
  std::map<std::pair<uint32_t, uint64_t>, std::string> fragments;
  for (const consensus::Entry& entry : state.entries) {
    CommandBatch batch;
    if (!ParseEntry(entry.data(), &batch)) break;
    for (Command& command : *batch.mutable_commands()) {
      if (command.has_fragment()) {
        fragments[{command.session_id(), command.sequence()}] = command.fragment().data();
        std::string bytes;
        bool is_complete = true;
        for (uint64_t count = command.fragment().total_count(); count > 0; --count) {
          const auto found = fragments.find({command.session_id(), command.sequence() + 1 - count});
          is_complete &= found != fragments.end();
          if (is_complete) bytes += found->second;
        }
        if (!is_complete || !command.ParseFromString(bytes)) continue;
      }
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
