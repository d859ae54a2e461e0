#pragma once

#include <cstdint>
#include <string>

#include "catalog/catalog.h"
#include "metadata/command.pb.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::coordinator {

// Whether a transaction may have committed on shards, and has not published its catalog yet.
bool HasPendingCommit(const catalog::Catalog& catalog);

catalog::RowMigration SerializeMigrationOptions(const sql::ddl::MigrationOptions& options);

// Adds the commit's reference rows and sequence values to `change`.
void AddCommitEffects(const catalog::PendingCommit& commit, metadata::SchemaChange* change);

// Returns `catalog` as it will be if the commit of `job` is published.
catalog::Definitions MakeCommittedCatalog(const catalog::Catalog& catalog,
                                          const catalog::SchemaJob& job);

// Returns the command that removes `job` from `catalog`, and publishes its stored result or undoes
// it.
metadata::SchemaChange MakeJobEnd(const catalog::Catalog& catalog, const catalog::SchemaJob& job,
                                  bool commits);

}  // namespace kintsugi::coordinator
