#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "replication/host.h"
#include "rpc/channel.h"
#include "worker/cached_map.h"
#include "worker/load_monitor.h"
#include "worker/peer_network.h"
#include "worker/placement_table.h"

namespace kintsugi::worker {

// The `data` service: hands clients' requests to placements, and batches their responses. It closes
// the connection of a client that falls silent with unanswered requests, which cancels them and
// releases its locks.
class DataService : public replication::ClientTransport {
 public:
  DataService(replication::Host& host, Scheduler& scheduler, PlacementTable& placements,
              PeerNetwork& peers, LoadMonitor& load_monitor);

  void Accept(std::unique_ptr<rpc::Channel> channel);
  void Flush();

  void Respond(replication::ConnectionId connection_id, rpc::Response response) override;
  void SendPeerPosition(replication::ConnectionId connection_id, NodeId node_id) override;
  void SendDeadlockProbe(const rpc::DeadlockProbe& probe) override;
  void SendDeadlockVictim(const rpc::TransactionId& victim) override;
  void SendBlockerReport(replication::ConnectionId connection_id,
                         rpc::BlockerReport report) override;
  bool HasBacklog(replication::ConnectionId connection_id) const override;
  int64_t GetRequestCount() const { return request_count_.value(); }

 private:
  struct Client {
    std::unique_ptr<rpc::Channel> channel;
    rpc::ResponseBatch batch;
    // Serialized batches that wait for the channel to drain. Its buffer would grow by doubling,
    // which no check of the memory could foresee.
    std::deque<std::string> delayed_batches;
    size_t delayed_bytes = 0;
    size_t batch_row_bytes = 0;
    bool has_output = false;
    int64_t unanswered_request_count = 0;
    // As of the last CheckClients(). Counting checks and not time discounts this worker's own
    // pauses.
    int silent_check_count = 0;
    int64_t last_receive_time_us = 0;
    size_t pending_output_bytes = 0;
    int64_t backlog_end_time_us = 0;  // In Host::GetRunningTimeUs().
    bool is_reading_paused = false;
  };
  struct Origin {
    uint64_t connection_sequence = 0;
    replication::ConnectionId connection_id = 0;
  };

  void HandleBatch(replication::ConnectionId connection_id, std::string_view message);
  // Makes the connection its origin's current one. Returns false if a newer one has been seen.
  bool AdoptConnection(replication::ConnectionId connection_id);
  void OpenSnapshot(replication::ConnectionId connection_id, const rpc::Request& request);
  void HandleNotices(replication::ConnectionId connection_id);
  shard::Leader* FindLeader(ShardId shard_id);
  void Close(replication::ConnectionId connection_id);
  Client* FindClientForOutput(replication::ConnectionId connection_id);
  void SendBatch(Client& client);
  static void SendDelayedBatches(Client& client);
  void RecordBacklog(Client& client) const;
  void ScheduleClientCheck();
  void CheckClients();

  replication::Host& host_;
  Scheduler& scheduler_;
  PlacementTable& placements_;
  PeerNetwork& peers_;
  LoadMonitor& load_monitor_;
  Metric& request_count_;

  CachedMap<replication::ConnectionId, Client> clients_;
  CachedMap<uint32_t, Origin> origins_;
  std::vector<replication::ConnectionId> clients_with_output_;
  replication::ConnectionId last_connection_id_ = 0;
  rpc::RequestBatch received_batch_;
  Timer check_timer_{host_.loop()};
};

}  // namespace kintsugi::worker
