#pragma once

#include <map>
#include <memory>

#include "common/config.h"
#include "common/ids.h"
#include "metadata/coordinator_message.pb.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

// Best-effort messages to the other coordinators. Each pair has a channel in each direction and can
// use either, so a coordinator whose address has changed is reachable before its peers restart.
class CoordinatorNetwork {
 public:
  struct Handlers {
    Function<void(NodeId from, CoordinatorMessage& message)> on_message;
    // A channel has opened. Earlier messages may have been lost.
    Function<void(NodeId peer_id)> on_connected;
    // An open channel was reset.
    Function<void(NodeId peer_id)> on_disconnected;
  };

  CoordinatorNetwork(EventLoop& loop, const NodeConfig& config, NodeId node_id,
                     rpc::Credentials credentials, Handlers handlers);

  void Accept(std::unique_ptr<rpc::Channel> channel);
  // Reconnects, and closes silent channels. Peers must send something several times a second.
  void Tick();

  // Drops the message if no channel is open or the peer is too far behind.
  void Send(NodeId to, const CoordinatorMessage& message);
  void Broadcast(const CoordinatorMessage& message);

 private:
  struct Link {
    std::unique_ptr<rpc::Channel> channel;
    int64_t created_at_us = 0;
  };
  struct Peer {
    Link outgoing;
    Link incoming;
  };

  void Connect(NodeId peer_id);
  rpc::Channel::Handlers MakeHandlers(NodeId peer_id, Link& link);

  EventLoop& loop_;
  const NodeConfig& config_;
  rpc::Credentials credentials_;
  Handlers handlers_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace kintsugi::metadata
