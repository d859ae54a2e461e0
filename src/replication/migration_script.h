#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/host.h"

namespace kintsugi::replication {

// Returns the word after `prefix`, or an empty string if `statement` starts differently.
std::string_view ParseObjectName(std::string_view statement, std::string_view prefix);

// Joins the statements of consecutive schema versions into one script. It leaves out each trigger
// that they both create and drop, which is most of a long schema history.
std::string JoinMigrations(std::vector<std::string_view> statements);

struct MigrationScript {
  std::string sql;
  uint64_t final_version = 0;
  std::vector<std::string> dropped_table_names;  // Truncated tables too.
  std::vector<std::string> rebuilt_table_names;  // Their primary key changes.
};

// Returns the script that takes a shard from `old_version` to `new_version`, or to a later one if
// the history is compacted there. Returns nothing if a version has not arrived.
std::optional<MigrationScript> BuildMigrationScript(const ClusterView& cluster,
                                                    ColocationId colocation_id,
                                                    uint64_t old_version, uint64_t new_version);

// Whether `change` drops, truncates or rebuilds a table.
bool DropsTable(const rpc::SchemaChange& change);

// Whether `sql`, compiled for `new_version`, may run on a shard at `old_version`. If it then fails,
// it must run again after the migration.
bool CanDeferMigration(const ClusterView& cluster, ColocationId colocation_id, uint64_t old_version,
                       uint64_t new_version, std::string_view sql);

}  // namespace kintsugi::replication
