#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "metadata/coordinator_message.pb.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// Knows which workers have just answered every SQL loop of every live coordinator. A worker's
// heartbeats do not show that: after a partition, other connections to it may still be in TCP's
// retransmission backoff. Coordinators ping only the workers that were recently asked about.
class ReachabilityTracker {
 public:
  // Has the coordinators ping the worker for the next few seconds.
  void RequestProbes(NodeId worker_id, int64_t now_us);
  // Also requests probes, so ask again after false.
  bool CheckReachable(const Snapshot& snapshot, NodeId worker_id, int64_t now_us);
  // The same for optional decisions, which concern all workers of a busy cluster. Its probes are
  // brief, and their success counts for several seconds.
  bool CheckRecentlyReachable(const Snapshot& snapshot, NodeId worker_id, int64_t now_us);

  // Forgets expired requests, and returns whether the probed workers changed since the last call.
  bool UpdateProbedWorkers(int64_t now_us);
  void AddProbedWorkers(AppliedReport& cluster_report) const;
  void HandleReport(NodeId coordinator_id, const AppliedReport& report, int64_t now_us);

 private:
  struct Report {
    SessionId session_id = 0;
    int64_t received_at_us = 0;
    std::vector<NodeId> reachable_worker_ids;
  };

  void ExtendProbes(NodeId worker_id, int64_t end_time_us);
  // Records a success in `reached_at_us_`.
  bool HasAnsweredAll(const Snapshot& snapshot, NodeId worker_id, int64_t now_us);

  std::map<NodeId, int64_t> probed_until_us_;  // By worker.
  std::map<NodeId, int64_t> reached_at_us_;    // By worker. RequestProbes() erases it.
  std::map<NodeId, Report> reports_;           // By coordinator.
  bool has_new_worker_ = false;
};

}  // namespace kintsugi::metadata
