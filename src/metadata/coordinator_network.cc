#include "metadata/coordinator_network.h"

#include <algorithm>

#include "common/log.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kReconnectIntervalUs = 100 * kMicrosecondsPerMillisecond;
// After a partition, a new connection recovers sooner than TCP's retransmission backoff.
constexpr int64_t kSilenceTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr size_t kMaxPendingOutputBytes = size_t{128} << 20;

void LogUnreachable(const CoordinatorAddress& peer, std::string_view reason) {
  LOG_WARNING("coordinator is unreachable", "peer", peer.name, "address", peer.address, "reason",
              reason);
}

}  // namespace

CoordinatorNetwork::CoordinatorNetwork(EventLoop& loop, const NodeConfig& config, NodeId node_id,
                                       rpc::Credentials credentials, Handlers handlers)
    : loop_(loop),
      config_(config),
      credentials_(std::move(credentials)),
      handlers_(std::move(handlers)) {
  for (NodeId id = 1; id <= config.coordinators.size(); ++id) {
    if (id != node_id) peers_[id].outgoing.created_at_us = -kReconnectIntervalUs;
  }
}

rpc::Channel::Handlers CoordinatorNetwork::MakeHandlers(NodeId peer_id, Link& link) {
  link.created_at_us = loop_.GetMonotonicTimeUs();
  rpc::Channel::Handlers handlers;
  handlers.on_message = [this, peer_id](std::string_view bytes, std::string_view /*payload*/) {
    CoordinatorMessage message;
    if (rpc::ParseMessage(bytes, message)) handlers_.on_message(peer_id, message);
  };
  handlers.on_close = [this, peer_id, &link](const Status& reason) {
    std::unique_ptr<rpc::Channel> closed = std::move(link.channel);
    if (!closed->was_opened()) {
      return LogUnreachable(config_.coordinators[peer_id - 1], reason.ToString());
    }
    LOG_INFO("coordinator disconnected", "peer", closed->peer_name(), "reason", reason.ToString());
    handlers_.on_disconnected(peer_id);
  };
  return handlers;
}

void CoordinatorNetwork::Connect(NodeId peer_id) {
  const CoordinatorAddress& peer = config_.coordinators[peer_id - 1];
  Link& link = peers_[peer_id].outgoing;
  rpc::Channel::Handlers handlers = MakeHandlers(peer_id, link);
  handlers.on_open = [this, peer_id] { handlers_.on_connected(peer_id); };
  link.channel = rpc::Channel::Connect(loop_, credentials_, peer.address, peer.name,
                                       rpc::Service::kRaft, std::move(handlers));
}

void CoordinatorNetwork::Accept(std::unique_ptr<rpc::Channel> channel) {
  for (auto& [peer_id, peer] : peers_) {
    if (config_.coordinators[peer_id - 1].name != channel->peer_name()) continue;
    peer.incoming.channel = std::move(channel);
    peer.incoming.channel->Start(MakeHandlers(peer_id, peer.incoming));
    if (peer.outgoing.channel == nullptr) Connect(peer_id);
    return handlers_.on_connected(peer_id);
  }
  LOG_WARNING("refused a node that the coordinators setting does not list", "peer",
              channel->peer_name());
}

void CoordinatorNetwork::Tick() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  for (auto& [peer_id, peer] : peers_) {
    int64_t heard_at_us = 0;
    for (Link* link : {&peer.outgoing, &peer.incoming}) {
      if (link->channel == nullptr) continue;
      heard_at_us = std::max(heard_at_us, link->channel->last_receive_time_us());
    }
    for (Link* link : {&peer.outgoing, &peer.incoming}) {
      if (link->channel == nullptr) continue;
      int64_t active_at_us = link->channel->was_opened()
                                 ? std::max(heard_at_us, link->created_at_us)
                                 : link->created_at_us;
      if (now_us - active_at_us <= kSilenceTimeoutUs) continue;
      if (!link->channel->was_opened())
        LogUnreachable(config_.coordinators[peer_id - 1], "timeout");
      link->channel.reset();
    }
    if (peer.outgoing.channel == nullptr &&
        now_us - peer.outgoing.created_at_us >= kReconnectIntervalUs) {
      Connect(peer_id);
    }
  }
}

void CoordinatorNetwork::Send(NodeId to, const CoordinatorMessage& message) {
  auto peer = peers_.find(to);
  if (peer == peers_.end()) return;
  for (Link* link : {&peer->second.outgoing, &peer->second.incoming}) {
    if (link->channel == nullptr || !link->channel->was_opened()) continue;
    if (link->channel->GetPendingOutputSize() < kMaxPendingOutputBytes)
      link->channel->Send(message);
    return;
  }
}

void CoordinatorNetwork::Broadcast(const CoordinatorMessage& message) {
  for (const auto& [peer_id, peer] : peers_) Send(peer_id, message);
}

}  // namespace kintsugi::metadata
