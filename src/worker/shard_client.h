#pragma once

#include <map>
#include <memory>
#include <set>

#include "replication/host.h"
#include "rpc/channel.h"
#include "worker/control_client.h"

namespace kintsugi::worker {

// Sends this worker's own requests to the leaders of other shards, to resolve two-phase commits.
// They are rare, so it asks the primary for each route, and makes one attempt.
class ShardClient {
 public:
  using ResponseHandler = Function<void(const rpc::Response&)>;

  ShardClient(replication::Host& host, const rpc::Credentials& credentials, ControlClient& control)
      : host_(host), credentials_(credentials), control_(control) {}

  // `done` gets WRONG_LEADER if there is no answer in time, and OK if the shard no longer exists.
  void Send(rpc::Request request, ResponseHandler done);
  void HandleRoute(const rpc::ShardRoute& route);

 private:
  struct Call {
    rpc::Request request;
    ResponseHandler done;
    NodeId node_id = 0;  // Zero until it is sent.
    Timer timer;
  };
  struct Connection {
    std::unique_ptr<rpc::Channel> channel;
    uint64_t sequence = 0;
  };

  uint64_t DrawSequence();
  void SendCall(Call& call, const rpc::ShardRoute& route);
  void HandleResponses(std::string_view message);
  void Finish(const rpc::Response& response);

  replication::Host& host_;
  const rpc::Credentials& credentials_;
  ControlClient& control_;
  uint64_t sequence_count_ = 0;
  std::map<uint64_t, Call> calls_;
  std::set<std::pair<ShardId, uint64_t>> unrouted_calls_;  // (shard, sequence)
  std::map<NodeId, Connection> connections_;
};

}  // namespace kintsugi::worker
