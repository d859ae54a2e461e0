#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "coordinator/schema/schema_service.h"
#include "io/task.h"
#include "sql/ddl/size_query.h"

namespace kintsugi::coordinator {

enum class ShardScope : uint8_t { kAll, kParticipants };

// Stores the space that the migration needs in `reservation`, unless it is negligible. Runs the
// estimates on shards unless their bounds fit easily. Fails like CheckSpaceReservation, after a
// bounded wait for other reservations to end.
Task<Status> CheckMigrationSpace(SchemaService& service, ShardRunner& runner,
                                 std::span<const sql::ddl::SizeEstimate> estimates,
                                 rpc::SpaceReservation* reservation,
                                 ShardScope scope = ShardScope::kAll);

// Fails with 53100 if the migration, those that have committed, and the pages that await a
// checkpoint would leave a worker with an active placement less than min_free_disk_bytes. Repeat it
// with the catalog that the change replaces, so that no two changes count on the same space.
Status CheckSpaceReservation(SchemaService& service, const rpc::SpaceReservation& reservation);

// CheckSpaceReservation, with the root pages of new tables and indexes on the shards that are
// reported as written. Returns `reservation` with those pages, if they are many.
Result<rpc::SpaceReservation> CheckSpaceWithRootPages(SchemaService& service,
                                                      const rpc::SpaceReservation& reservation,
                                                      const catalog::CatalogPtr& old_catalog,
                                                      const catalog::CatalogPtr& new_catalog,
                                                      const sql::ddl::MigrationOptions& options);

// Makes workers keep the space until they have applied `change`.
void AddSpaceReservation(rpc::SpaceReservation reservation, metadata::SchemaChange* change);

}  // namespace kintsugi::coordinator
