#pragma once

#include <map>
#include <set>
#include <vector>

#include "coordinator/execution/shard_client.h"

namespace kintsugi::coordinator {

// Tests one event loop's connections to workers, and closes those that stay silent. A connection
// that has been through a partition may otherwise wait in TCP's retransmission backoff for many
// seconds after the network has recovered.
class WorkerProber {
 public:
  // Gets the probed workers that have just answered, and those that have not answered for half a
  // second, in ascending order, on each change.
  using Reporter =
      Function<void(std::vector<NodeId> reachable_ids, std::vector<NodeId> silent_ids)>;

  // It also probes each worker that `client` finds silent, until that answers or is down.
  // One prober of each coordinator `tests_network`, and keeps pinging. The others trust a
  // connection that has answered once for as long as it is idle, since it has nothing to
  // retransmit.
  WorkerProber(ShardClient& client, bool tests_network, Reporter report);
  ~WorkerProber() { client_.set_silence_handler(nullptr); }

  // `probed_ids` are about to get a leadership or a placement. `down_ids` were declared down, and
  // are pinged only over existing connections. One that answers has lost only the primary, and
  // keeps its connection and so its open transactions.
  void SetWorkers(const std::vector<NodeId>& probed_ids, const std::vector<NodeId>& down_ids);

 private:
  struct Worker {
    bool is_down = false;
    // Ticks, unlike time, do not count a pause of this process.
    int tick_count = 0;
    int silent_tick_count = 0;
    int unanswered_tick_count = 0;  // Over all of its connections.
    int64_t last_receive_time_us = 0;
    int64_t trusted_at_us = 0;  // When its idle connection last counted as an answer.
  };

  void HandleSilence(NodeId node_id);
  void UpdateWorkers();
  void Tick();
  bool HasAnsweredWithin(NodeId node_id, int64_t max_age_us) const;
  bool IsReachable(NodeId node_id, const Worker& worker) const;
  bool MayTrustConnection(NodeId node_id, const Worker& worker) const;
  void ProbeWorker(NodeId node_id, Worker& worker);
  void ReportReachableWorkers();
  // A rejoin waits for the answer to the first ping, so this looks for it before the next tick.
  void AwaitAnswers(int64_t delay_us);

  ShardClient& client_;
  const bool tests_network_;
  Reporter report_;
  std::vector<NodeId> probed_ids_;
  std::vector<NodeId> down_ids_;
  std::set<NodeId> suspected_ids_;
  std::map<NodeId, Worker> workers_;
  std::vector<NodeId> reachable_ids_;
  std::vector<NodeId> silent_ids_;
  Timer tick_timer_;
  Timer answer_timer_;
};

}  // namespace kintsugi::coordinator
