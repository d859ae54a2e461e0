#pragma once

#include <map>
#include <set>

#include "io/read_monitor.h"
#include "replication/host.h"
#include "worker/placement_table.h"

namespace kintsugi::worker {

// Handles workers that answer their peers and still cannot serve. It measures whether this worker's
// disk has stalled, and removes the peers that rpc::HealthConfig lists as stalled or unreachable.
//
// A seal is final, and a disk or a network that both workers share may be the cause. So it removes
// a peer only after this worker has had the primary and a working log for a while.
class StallSupervisor {
 public:
  StallSupervisor(replication::Host& host, PlacementTable& placements)
      : host_(host), placements_(placements) {}

  void Configure(const rpc::HealthConfig& config);
  // Call it on each heartbeat.
  void Poll(bool has_primary);
  bool is_disk_stalled() const { return is_disk_stalled_; }
  // Whether this worker answers no coordinator at its advertise_address.
  bool IsUnreachable() const { return unreachable_ids_.contains(host_.cluster().own_node_id); }

 private:
  void MeasureDiskStall();
  // Observers see a slow disk only in log syncs, which a write that waits for a job does not reach.
  void TestDiskIfJobIsLate();
  bool IsListed(NodeId node_id) const;
  bool HasPeerFailed(shard::Placement& placement, NodeId node_id) const;

  replication::Host& host_;
  PlacementTable& placements_;
  ReadMonitor read_monitor_;
  ReadMonitor write_monitor_{FileCallKind::kWrite};
  int64_t sync_current_at_us_ = 0;  // When no log sync was overdue.
  bool is_disk_stalled_ = false;
  uint64_t started_job_count_ = 0;  // At the last poll.

  std::set<NodeId> stalled_ids_;
  std::set<NodeId> unreachable_ids_;
  // By listed peer: since when each test sync of this worker has ended before the next poll.
  std::map<NodeId, int64_t> tested_since_us_;
  storage::SyncSequence test_sequence_ = 0;
};

}  // namespace kintsugi::worker
