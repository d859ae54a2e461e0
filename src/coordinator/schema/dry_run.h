#pragma once

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "sql/ddl/shard_schema.h"

namespace kintsugi::coordinator {

// Runs the migration between the catalogs on empty tables, on a background thread. Fails with 0A000
// if SQLite refuses it, and as CheckSchemaGrowth does.
Task<Status> DryRunMigration(SchemaService& service, catalog::CatalogPtr old_catalog,
                             catalog::CatalogPtr new_catalog, sql::ddl::MigrationOptions options);

}  // namespace kintsugi::coordinator
