#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "metadata/coordinator_message.pb.h"
#include "rpc/channel.h"

namespace kintsugi::metadata {

// Best-effort messages to other Raft members, by node name. A pair has at most one channel in each
// direction and can use either, so it is enough that one of the two knows the other's address.
// A channel may open before either end has a cluster id, so each payload is the sender's current
// id.
class MemberNetwork {
 public:
  struct Handlers {
    Function<void(const std::string& from, CoordinatorMessage& message)> on_message;
    // A channel has opened. Earlier messages may have been lost.
    Function<void(const std::string& peer_name)> on_connected;
    // An open channel was reset.
    Function<void(const std::string& peer_name)> on_disconnected;
    // Runs several times a second while one message keeps arriving.
    Function<void(const std::string& peer_name)> on_partial_message;
  };

  MemberNetwork(EventLoop& loop, rpc::Credentials credentials, Handlers handlers)
      : loop_(loop), credentials_(std::move(credentials)), handlers_(std::move(handlers)) {}

  rpc::ClusterIdentity& cluster() const { return *credentials_.cluster; }

  void Accept(std::unique_ptr<rpc::Channel> channel);
  // Connects to the peer unless it is connected. The channel closes a few seconds after the last
  // call. Successive attempts use each of `addresses`, which is not empty, in turn.
  void KeepConnected(const std::string& peer_name, const std::vector<std::string>& addresses);
  // Closes unused and silent channels. Peers must send something several times a second.
  void Tick();

  // Drops the message if no channel is open or the peer is too far behind.
  void Send(const std::string& to, const CoordinatorMessage& message);
  void Broadcast(const CoordinatorMessage& message);

 private:
  struct Link {
    std::unique_ptr<rpc::Channel> channel;
    int64_t created_at_us = 0;
  };
  struct Peer {
    Link outgoing;
    Link incoming;
    std::string address;
    size_t attempt_count = 0;
    int64_t needed_until_us = 0;
    int64_t next_connect_at_us = 0;
  };

  rpc::Channel::Handlers MakeHandlers(const std::string& peer_name, Link& link);

  EventLoop& loop_;
  rpc::Credentials credentials_;
  Handlers handlers_;
  std::map<std::string, Peer> peers_;
};

}  // namespace kintsugi::metadata
