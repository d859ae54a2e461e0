#pragma once

#include <set>
#include <utility>

#include "common/shard_probe.h"
#include "simulator/cluster.h"

namespace kintsugi::simulator {

// Reports a replay that fails or differs although nothing was injected that explains it. Clients
// need not see one, because failover, repair and their own retries hide it.
class ReplayMonitor {
 public:
  // A schema change may keep the writes of an open transaction or a snapshot from being repeated.
  ReplayMonitor(Cluster* cluster, Verdict* verdict, bool has_schema_changes);
  ~ReplayMonitor();
  ReplayMonitor(const ReplayMonitor&) = delete;
  ReplayMonitor& operator=(const ReplayMonitor&) = delete;

  // A shard may then have rows that no validation has seen, on which a schema step fails.
  void NoteAcceptedLoss();

 private:
  struct WatchedProbe {
    const Probe* probe;
    uint64_t hit_count;  // Of the hits that were checked, or that the shard explains.
    std::string_view violation;
  };

  void WatchProbe(std::string_view name, std::string_view violation);
  void HandleShardProbe(const Probe& probe, ShardId shard_id);
  void CheckProbes();

  Cluster* cluster_;
  Verdict* verdict_;
  std::vector<WatchedProbe> watched_probes_;
  const Probe* lost_page_probe_ = GetProbes().at("storage.lost_page_received");
  const Probe* installation_probe_ = GetProbes().at("storage.installation_began");
  const Probe* fault_probe_ = GetProbes().at("placement.fault");
  // Those that have installed a copy on a failing disk.
  std::set<std::pair<const Machine*, ShardId>> endangered_placements_;
};

}  // namespace kintsugi::simulator
