#include "coordinator/schema/dry_run.h"

#include <utility>

#include "coordinator/schema/schema_size.h"
#include "io/future.h"
#include "sql/ddl/staged_tables.h"
#include "storage/execution/database.h"

namespace kintsugi::coordinator {

Task<Status> DryRunMigration(SchemaService& service, catalog::CatalogPtr old_catalog,
                             catalog::CatalogPtr new_catalog, sql::ddl::MigrationOptions options) {
  const metadata::SnapshotPtr snapshot = service.metadata().snapshot();
  const int64_t max_open_shard_count = service.config().max_open_shard_count;
  auto work = [=]() -> Status {
    const catalog::CatalogPtr old_stored = sql::ddl::GetStoredCatalog(old_catalog);
    const catalog::CatalogPtr new_stored = sql::ddl::GetStoredCatalog(new_catalog);
    RETURN_IF_ERROR(
        CheckSchemaGrowth(*snapshot, *old_stored, *new_stored, options, max_open_shard_count));
    for (const std::string& script : sql::ddl::GenerateDryRuns(*old_stored, *new_stored, options)) {
      ASSIGN_OR_RETURN(const auto database, storage::Database::OpenLocal());
      const Status status = database->ExecuteScript(script).status;
      if (status.ok()) continue;
      if (!status.HasCode(sqlstate::kInternalError)) return status;
      return MakeError(sqlstate::kFeatureNotSupported,
                       "the definition is not supported by the storage engine: {}",
                       status.error().message);
    }
    return {};
  };
  const Future<Status> result = RunInBackground(service.loop(), Lane::kGeneral, std::move(work));
  co_return co_await result;
}

}  // namespace kintsugi::coordinator
