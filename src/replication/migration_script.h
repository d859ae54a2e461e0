#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/host.h"

namespace kintsugi::replication {

// Joins the statements of consecutive schema versions into one script. It leaves out each trigger
// that they both create and drop, which is most of a long schema history.
std::string JoinMigrations(std::vector<std::string_view> statements);

// Returns the script that takes a shard from `old_version` to `new_version`, or nothing if a
// version has not arrived.
std::optional<std::string> BuildMigrationScript(const ClusterView& cluster,
                                                ColocationId colocation_id, uint64_t old_version,
                                                uint64_t new_version);

}  // namespace kintsugi::replication
