#include "worker/migration_reservations.h"

#include <algorithm>

namespace kintsugi::worker {

void MigrationReservations::ApplyUpdate(const rpc::PrimaryMessage& update) {
  if (update.is_complete()) {
    pending_bytes_.clear();
    catalog_version_ = 0;
  }
  for (const rpc::SchemaChange& change : update.schema_changes()) {
    if (change.steps().empty()) continue;
    const rpc::SpaceReservation& reservation = change.steps(0).reservation();
    catalog_version_ = std::max(catalog_version_, reservation.catalog_version());
    for (const rpc::SpaceReservation::Shard& shard : reservation.shards()) {
      const shard::Placement* placement = placements_.Find(shard.shard_id());
      if (placement != nullptr && placement->config().colocation_id() == change.colocation_id()) {
        pending_bytes_[{shard.shard_id(), change.version()}] = shard.size_bytes();
      }
    }
  }
  if (!update.schema_changes().empty()) UpdateReservation();
}

void MigrationReservations::FillMessage(rpc::WorkerMessage& message) {
  UpdateReservation();
  message.set_reserved_disk_bytes(std::max<int64_t>(budget_.GetReservedBytes(), 0));
  message.set_reserved_catalog_version(catalog_version_);
}

bool MigrationReservations::IsPending(ShardId shard_id, uint64_t schema_version) {
  shard::Placement* placement = placements_.Find(shard_id);
  if (placement == nullptr || !placement->is_active()) return false;
  const replication::ShardStore& store = placement->store();
  if (!store.is_loaded()) return true;
  // A shard at version 0 has no rows, and migrates only for its first write.
  return store.connection().GetSchemaVersion() != 0 &&
         store.connection().GetSchemaVersion() < schema_version;
}

void MigrationReservations::UpdateReservation() {
  std::erase_if(pending_bytes_, [this](const auto& entry) {
    return !IsPending(entry.first.first, entry.first.second);
  });
  int64_t total_bytes = 0;
  for (const auto& [key, size_bytes] : pending_bytes_) {
    // A placement that is still loading has applied most of its history, or all.
    if (placements_.Find(key.first)->store().is_loaded()) total_bytes += size_bytes;
  }
  reservation_.ResizeWithoutRefresh(total_bytes);
}

}  // namespace kintsugi::worker
