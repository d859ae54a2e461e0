#include "coordinator/schema/dry_run.h"

#include <utility>

#include "io/future.h"
#include "sql/ddl/staged_tables.h"
#include "storage/execution/database.h"

namespace kintsugi::coordinator {

Task<Status> DryRunMigration(EventLoop& loop, catalog::CatalogPtr old_catalog,
                             catalog::CatalogPtr new_catalog, sql::ddl::MigrationOptions options) {
  auto work = [=]() -> Status {
    for (const std::string& script :
         sql::ddl::GenerateDryRuns(*sql::ddl::GetStoredCatalog(old_catalog),
                                   *sql::ddl::GetStoredCatalog(new_catalog), options)) {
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
  const Future<Status> result = RunInBackground(loop, Lane::kGeneral, std::move(work));
  co_return co_await result;
}

}  // namespace kintsugi::coordinator
