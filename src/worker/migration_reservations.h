#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "rpc/control.pb.h"
#include "storage/pages/disk_budget.h"
#include "worker/placement_table.h"

namespace kintsugi::worker {

// Keeps the disk space of each committed schema change from other writes and schema changes, until
// the worker's active placements have applied it. See rpc::SpaceReservation.
class MigrationReservations {
 public:
  MigrationReservations(storage::DiskBudget& budget, PlacementTable& placements)
      : budget_(budget), placements_(placements), reservation_(budget) {}

  // Requires that the placements have been configured with `update`.
  void ApplyUpdate(const rpc::PrimaryMessage& update);
  // Releases the space of finished migrations, and reports all reservations of the budget.
  void FillMessage(rpc::WorkerMessage& message);

 private:
  bool IsPending(ShardId shard_id, uint64_t schema_version);
  void UpdateReservation();

  storage::DiskBudget& budget_;
  PlacementTable& placements_;
  storage::DiskReservation reservation_;
  std::map<std::pair<ShardId, uint64_t>, int64_t> pending_bytes_;  // By shard and schema version.
  uint64_t catalog_version_ = 0;
};

}  // namespace kintsugi::worker
