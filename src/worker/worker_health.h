#pragma once

#include <map>
#include <vector>

#include "health/monitor.h"
#include "replication/host.h"
#include "worker/bulk_write_detector.h"
#include "worker/peer_network.h"
#include "worker/placement_table.h"

namespace kintsugi::worker {

// A worker's part in failure detection. It observes the workers that the primary assigns to it, and
// removes the peers that the primary deactivates from its shards.
class WorkerHealth {
 public:
  WorkerHealth(replication::Host& host, EventLoop& probe_loop, PeerNetwork& peers,
               PlacementTable& placements);

  void Start() { monitor_.Start(); }
  // Call it in each iteration of the loop.
  void NoteActivity();
  // Call it after the placements have been configured from `update`.
  void ApplyUpdate(const rpc::PrimaryMessage& update);
  int64_t GetPeerTimeoutUs() const;
  // The wait for a log sync that is normal for this worker and its peers, which is zero unless it
  // has recently logged a bulk write.
  int64_t GetBulkSyncWaitUs() const;

 private:
  using Deactivations = std::map<NodeId, shard::Evidence>;

  void UpdateDeactivations(const rpc::HealthConfig& config);
  // Whether that worker receives entries from this one, and no request waits for it.
  bool IsOnlyCatchingUp(NodeId node_id);
  // A follower takes over from a deactivated leader once that has no open transaction. So the
  // leaders delay new ones, for a limited time because the open ones may be long.
  void HoldNewTransactions(bool should_hold);
  void UpdateTopology(const rpc::PrimaryMessage& update);
  void TestDisk();
  // A suspected worker may have no traffic that would show whether its disk has recovered.
  void TestDiskWhileSuspected();

  replication::Host& host_;
  PeerNetwork& peers_;
  PlacementTable& placements_;
  health::Monitor monitor_;
  health::Monitor::Topology topology_;
  Deactivations deactivations_;  // The peers that this worker removes.
  bool is_deactivated_ = false;
  bool is_suspected_ = false;
  int64_t peer_timeout_us_ = 0;
  BulkWriteDetector bulk_writes_{host_.config().failure_timeout_ms * kMicrosecondsPerMillisecond};
  Timer hold_timer_;
  Timer disk_test_timer_;
};

}  // namespace kintsugi::worker
