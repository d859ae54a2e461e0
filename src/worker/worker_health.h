#pragma once

#include <map>
#include <vector>

#include "health/monitor.h"
#include "replication/host.h"
#include "worker/control_client.h"
#include "worker/peer_network.h"
#include "worker/placement_table.h"

namespace kintsugi::worker {

// A worker's part in failure detection. It observes the workers that the primary assigns to it, and
// removes the peers that the primary suspects from its shards.
class WorkerHealth {
 public:
  WorkerHealth(replication::Host& host, EventLoop& probe_loop, ControlClient& control,
               PeerNetwork& peers, PlacementTable& placements);

  void Start() { monitor_.Start(); }
  void NoteActivity() { monitor_.NoteActivity(); }
  // Call it after the placements have been configured from `update`.
  void ApplyUpdate(const rpc::PrimaryMessage& update);

 private:
  using Suspects = std::map<NodeId, shard::Evidence>;

  void UpdateSuspects(const rpc::HealthConfig& config);
  // A follower takes over from a suspected leader once that has no open transaction. So the leaders
  // delay new ones, for a limited time because the open ones may be long.
  void HoldNewTransactions(bool should_hold);
  void UpdateTopology(const rpc::PrimaryMessage& update);
  // A suspected worker has no traffic that would show whether its disk has recovered.
  void TestDiskWhileSuspected();
  bool IsSuspected() const { return suspects_.contains(host_.cluster().own_node_id); }

  replication::Host& host_;
  PeerNetwork& peers_;
  PlacementTable& placements_;
  health::Monitor monitor_;
  health::Monitor::Topology topology_;
  Suspects suspects_;
  Timer hold_timer_;
  Timer disk_test_timer_;
};

}  // namespace kintsugi::worker
