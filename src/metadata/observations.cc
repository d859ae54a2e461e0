#include "metadata/observations.h"

namespace kintsugi::metadata {

void ApplyObservations(const ObservationUpdate& update, const State& state,
                       Observations& observations) {
  for (const rpc::ShardSize& size : update.shard_sizes()) {
    if (size.shard_id() <= state.last_shard_id && !state.FindShard(size.shard_id())) continue;
    observations.shard_sizes.Edit(size.shard_id()) = {size.shard_id(), size.size_bytes()};
  }
  for (const rpc::RepairReport& report : update.repairs()) {
    RepairId id = report.repair_id();
    if (id <= state.last_repair_id && state.repairs.Find(id) == nullptr) continue;
    observations.repairs.Edit(id) = {id,
                                     {report.phase(), report.bytes_copied(), report.bytes_total()}};
  }
  for (const FreeDisk& disk : update.free_disk()) {
    observations.free_disk.Edit(disk.node_id()) = {
        disk.node_id(), disk.free_bytes(), disk.reserved_bytes(), disk.reserved_catalog_version()};
  }
  for (const rpc::BackupReport& report : update.backups()) {
    observations.backups.Edit(report.node_id()) = report;
  }
  for (const rpc::WorkerFaults& faults : update.faults()) {
    observations.faults.Edit(faults.node_id()) = faults;
  }
  if (update.worker_time_us() != 0) observations.worker_time_us = update.worker_time_us();
}

ObservationUpdate ExportObservations(const Observations& observations) {
  ObservationUpdate update;
  observations.shard_sizes.Visit([&](const Observations::ShardSize& size) {
    rpc::ShardSize& output = *update.add_shard_sizes();
    output.set_shard_id(size.shard_id);
    output.set_size_bytes(size.size_bytes);
  });
  observations.repairs.Visit([&](const Observations::RepairProgress& progress) {
    rpc::RepairReport& output = *update.add_repairs();
    output.set_repair_id(progress.repair_id);
    output.set_phase(progress.status.phase);
    output.set_bytes_copied(progress.status.bytes_copied);
    output.set_bytes_total(progress.status.bytes_total);
  });
  observations.free_disk.Visit([&](const Observations::FreeDisk& disk) {
    FreeDisk& output = *update.add_free_disk();
    output.set_node_id(disk.node_id);
    output.set_free_bytes(disk.free_bytes);
    output.set_reserved_bytes(disk.reserved_bytes);
    output.set_reserved_catalog_version(disk.reserved_catalog_version);
  });
  observations.faults.Visit(
      [&](const rpc::WorkerFaults& faults) { *update.add_faults() = faults; });
  observations.backups.Visit(
      [&](const rpc::BackupReport& report) { *update.add_backups() = report; });
  return update;
}

}  // namespace kintsugi::metadata
