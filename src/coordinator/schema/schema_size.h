#pragma once

#include "catalog/catalog.h"
#include "common/status.h"
#include "metadata/snapshot.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::coordinator {

// Nodes cannot refuse a committed schema, so its memory is limited beforehand. Fails with 54000 if
// the change enlarges the catalog, the schema history or the copies on a worker's shards, and that
// would exceed its share of this node's max_node_memory_bytes. Takes results of GetStoredCatalog.
Status CheckSchemaGrowth(const metadata::Snapshot& snapshot, const catalog::Catalog& old_catalog,
                         const catalog::Catalog& new_catalog,
                         const sql::ddl::MigrationOptions& options, int64_t max_open_shard_count);
// The part of that check for the copies on a worker's shards, which SQLite measures.
Status CheckShardSchemaGrowth(const metadata::Snapshot& snapshot,
                              const catalog::Catalog& old_catalog,
                              const catalog::Catalog& new_catalog,
                              const sql::ddl::Conversions& conversions,
                              int64_t max_open_shard_count);

}  // namespace kintsugi::coordinator
