#pragma once

#include <cstdint>
#include <string>

#include "catalog/catalog.h"
#include "metadata/command.pb.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::coordinator {

// The table in which a transaction with a PendingCommit leaves a row.
std::string GetRecordTableName(uint64_t operation_id);

// Whether a transaction may have committed on shards, and has not published its catalog yet.
bool HasPendingCommit(const catalog::Catalog& catalog);

catalog::RowMigration SerializeMigrationOptions(const sql::ddl::MigrationOptions& options);

// Adds the commit's reference rows and sequence values to `change`.
void AddCommitEffects(const catalog::PendingCommit& commit, metadata::SchemaChange* change);

// Returns `catalog` as it will be if the commit of `operation` is published.
catalog::CatalogData MakeCommittedCatalog(const catalog::Catalog& catalog,
                                          const catalog::PendingOperation& operation);

// These return the command that ends a transaction's operation, which is pending in `catalog`.
metadata::SchemaChange MakeTransactionCommit(const catalog::Catalog& catalog,
                                             const catalog::PendingOperation& operation);
metadata::SchemaChange MakeTransactionRollback(const catalog::Catalog& catalog,
                                               const catalog::PendingOperation& operation);

}  // namespace kintsugi::coordinator
