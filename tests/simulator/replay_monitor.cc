#include "simulator/replay_monitor.h"

#include <fmt/format.h>

#include <algorithm>

namespace kintsugi::simulator {

ReplayMonitor::ReplayMonitor(Cluster* cluster, Verdict* verdict, bool has_schema_changes)
    : cluster_(cluster), verdict_(verdict) {
  WatchProbe("placement.fault", "placement fault without damage");
  WatchProbe("leader.migration_failed", "migration fails without a loss");
  WatchProbe("event_loop.unbounded_work", "unbounded work on an event loop");
  if (!has_schema_changes) {
    WatchProbe("transaction.repeat_failed", "unrepeatable transaction");
    WatchProbe("snapshot.view_replay_failed", "unrepeatable snapshot");
  }
  cluster_->scheduler().set_event_observer([this] { CheckProbes(); });
  shard_probe_observer = [this](const Probe& probe, ShardId shard_id) {
    HandleShardProbe(probe, shard_id);
  };
}

ReplayMonitor::~ReplayMonitor() {
  shard_probe_observer = nullptr;
  cluster_->scheduler().set_event_observer(nullptr);
}

void ReplayMonitor::NoteAcceptedLoss() {
  const Probe* probe = GetProbes().at("leader.migration_failed");
  std::erase_if(watched_probes_, [&](const WatchedProbe& entry) { return entry.probe == probe; });
}

void ReplayMonitor::WatchProbe(std::string_view name, std::string_view violation) {
  const Probe* probe = GetProbes().at(name);
  watched_probes_.push_back({probe, probe->hit_count(), violation});
}

void ReplayMonitor::HandleShardProbe(const Probe& probe, ShardId shard_id) {
  Machine* machine = cluster_->FindMachine(cluster_->scheduler().current_host());
  if (machine == nullptr) return;
  // A copy passes its source's damage on.
  if (&probe == lost_page_probe_ &&
      std::ranges::any_of(cluster_->workers(), &Machine::has_flipped_bits)) {
    machine->lost_page_shard_ids.insert(shard_id);
  }
  // It deletes an old file whose checkpoint it cannot complete, and may then fail too.
  if (&probe == installation_probe_ && machine->MayHaveStorageErrors()) {
    endangered_placements_.emplace(machine, shard_id);
  }
  if (!machine->lost_page_shard_ids.contains(shard_id) &&
      (&probe != fault_probe_ || !endangered_placements_.contains({machine, shard_id}))) {
    return;
  }
  for (WatchedProbe& watched : watched_probes_) watched.hit_count += watched.probe == &probe;
}

void ReplayMonitor::CheckProbes() {
  for (WatchedProbe& watched : watched_probes_) {
    const uint64_t hit_count = watched.probe->hit_count();
    if (std::exchange(watched.hit_count, hit_count) == hit_count) continue;
    const std::string& host = cluster_->scheduler().current_host();
    const Machine* machine = cluster_->FindMachine(host);
    if (machine == nullptr || !machine->MayHaveStorageErrors()) {
      verdict_->ReportViolation(fmt::format("{}: {}", watched.violation, host));
    }
  }
}

}  // namespace kintsugi::simulator
