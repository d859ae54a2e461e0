#pragma once

#include <map>
#include <memory>
#include <set>

#include "replication/host.h"
#include "rpc/channel.h"
#include "worker/control_client.h"

namespace kintsugi::worker {

// Sends this worker's own requests, which are idempotent, to the leaders of other shards. It makes
// one attempt per epoch, and keeps the primary's routes and its connections until it is idle.
class ShardClient {
 public:
  using ResponseHandler = Function<void(const rpc::Response&)>;

  ShardClient(replication::Host& host, const rpc::Credentials& credentials, ControlClient& control)
      : host_(host), credentials_(credentials), control_(control), idle_timer_(host.loop()) {}

  // `done` gets WRONG_LEADER once the leader's worker has not answered pings for about 1.5 s, and
  // OK if the shard no longer exists.
  void Send(rpc::Request request, ResponseHandler done);
  void HandleRoute(const rpc::ShardRoute& route);

 private:
  struct Call {
    rpc::Request request;
    ResponseHandler done;
    Timer timer;
    Timer route_timer;
    NodeId node_id = 0;  // Zero until it is sent.
    uint64_t connection_sequence = 0;
    int64_t last_response_time_us = 0;  // Of that connection, at the last CheckCall().
    int silent_check_count = 0;
  };
  struct Connection {
    std::unique_ptr<rpc::Channel> channel;
    uint64_t sequence = 0;
    int64_t last_response_time_us = 0;
    int64_t last_ping_time_us = 0;
  };

  uint64_t DrawSequence();
  void CheckCall(Call& call);
  // Asks the primary now, and again at intervals while the call has no answer.
  void RequestRoute(Call& call);
  void SendCall(Call& call, const rpc::ShardRoute& route);
  rpc::RequestBatch MakeBatch(const Connection& connection) const;
  void HandleResponses(NodeId node_id, std::string_view message);
  void HandleClose(NodeId node_id);
  void Finish(const rpc::Response& response);

  replication::Host& host_;
  const rpc::Credentials& credentials_;
  ControlClient& control_;
  uint64_t sequence_count_ = 0;
  std::map<uint64_t, Call> calls_;
  std::set<std::pair<ShardId, uint64_t>> unrouted_calls_;  // (shard, sequence)
  std::map<NodeId, Connection> connections_;
  std::map<ShardId, rpc::ShardRoute> routes_;
  Timer idle_timer_;
};

}  // namespace kintsugi::worker
