#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replication/host.h"
#include "rpc/schema_steps.h"

namespace kintsugi::replication {

// Joins the steps of consecutive schema versions. It leaves out each trigger and index that they
// both create and drop, and the copies of rows into a table that they drop later. So a DROP also
// cancels a step that fails on a shard's rows.
rpc::SchemaSteps JoinMigrations(std::vector<const rpc::SchemaStep*> steps);

struct MigrationScript {
  rpc::SchemaSteps steps;
  uint64_t final_version = 0;
  std::vector<std::string> dropped_table_names;     // Truncated tables too.
  std::vector<std::string> rebuilt_table_names;     // Their primary key changes.
  std::map<std::string, rpc::RowCheck> row_checks;  // The last one of each table, by its name.
};

// Returns the script that takes a shard from `old_version` to `new_version`, or to a later one if
// the history is compacted there. Returns nothing if a version has not arrived.
std::optional<MigrationScript> BuildMigrationScript(const ClusterView& cluster,
                                                    ColocationId colocation_id,
                                                    uint64_t old_version, uint64_t new_version);

// Returns nothing unless a shard at `version` has applied lost changes. Otherwise the result is the
// script from version 0 to the schema that it should have. Requires that `version` has arrived.
std::optional<rpc::SchemaSteps> BuildReversalHistory(const ClusterView& cluster,
                                                     ColocationId colocation_id, uint64_t version);

// Whether `change` drops, truncates or rebuilds a table, or drops an index.
bool MayFreePages(const rpc::SchemaChange& change);
// Whether it copies rows or indexes an existing table. The free space was checked at its commit, so
// a shard applies it without waiting for a request.
bool MayAddPages(const rpc::SchemaChange& change);
// The bytes that the definitions and root pages of `steps` take in an empty shard.
int64_t EstimateSchemaBytes(const rpc::SchemaSteps& steps);

// Returns the hidden index `name` if it is declared at `version`, which must have arrived.
const rpc::HiddenIndex* FindHiddenIndex(const ClusterView& cluster, ColocationId colocation_id,
                                        uint64_t version, std::string_view name);

// Whether `sql`, compiled for `new_version`, may run on a shard at `old_version`. If it then fails,
// it must run again after the migration.
bool CanDeferMigration(const ClusterView& cluster, ColocationId colocation_id, uint64_t old_version,
                       uint64_t new_version, std::string_view sql);

}  // namespace kintsugi::replication
