#include "metadata/member_network.h"

#include <absl/base/internal/endian.h>

#include <algorithm>
#include <array>

#include "common/log.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kReconnectIntervalUs = 100 * kMicrosecondsPerMillisecond;
// After a partition, a new connection recovers sooner than TCP's retransmission backoff.
constexpr int64_t kSilenceTimeoutUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kIdleTimeoutUs = 3 * kMicrosecondsPerSecond;
constexpr size_t kMaxPendingOutputBytes = size_t{128} << 20;

void LogUnreachable(std::string_view name, std::string_view address, std::string_view reason) {
  LOG_WARNING("coordinator is unreachable", "peer", name, "address", address, "reason", reason);
}

}  // namespace

rpc::Channel::Handlers MemberNetwork::MakeHandlers(const std::string& peer_name, Link& link) {
  link.created_at_us = loop_.GetMonotonicTimeUs();
  rpc::Channel::Handlers handlers;
  handlers.on_message = [this, peer_name, &link](std::string_view bytes, std::string_view payload) {
    if (payload.size() != sizeof(uint64_t) ||
        !cluster().Adopt(absl::little_endian::Load64(payload.data()))) {
      return link.channel.reset();
    }
    CoordinatorMessage message;
    if (rpc::ParseMessage(bytes, message)) handlers_.on_message(peer_name, message);
  };
  handlers.on_close = [this, peer_name, &link](const Status& reason) {
    std::unique_ptr<rpc::Channel> closed = std::move(link.channel);
    if (!closed->was_opened()) {
      return LogUnreachable(peer_name, peers_.at(peer_name).address, reason.ToString());
    }
    LOG_INFO("coordinator disconnected", "peer", peer_name, "reason", reason.ToString());
    handlers_.on_disconnected(closed->peer_name());
  };
  handlers.on_slow_frame = [this, peer_name] { handlers_.on_partial_message(peer_name); };
  return handlers;
}

void MemberNetwork::KeepConnected(const std::string& peer_name,
                                  const std::vector<std::string>& addresses) {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  Peer& peer = peers_[peer_name];
  peer.needed_until_us = now_us + kIdleTimeoutUs;
  if (peer.outgoing.channel != nullptr || now_us < peer.next_connect_at_us) return;
  peer.next_connect_at_us = now_us + kReconnectIntervalUs;
  peer.address = addresses[peer.attempt_count++ % addresses.size()];
  rpc::Channel::Handlers handlers = MakeHandlers(peer_name, peer.outgoing);
  handlers.on_open = [this, peer_name] { handlers_.on_connected(peer_name); };
  peer.outgoing.channel = rpc::Channel::Connect(loop_, credentials_, peer.address, peer_name,
                                                rpc::Service::kRaft, std::move(handlers));
}

void MemberNetwork::Accept(std::unique_ptr<rpc::Channel> channel) {
  const std::string peer_name = channel->peer_name();
  Peer& peer = peers_[peer_name];
  peer.next_connect_at_us = 0;
  peer.incoming.channel = std::move(channel);
  peer.incoming.channel->Start(MakeHandlers(peer_name, peer.incoming));
  handlers_.on_connected(peer_name);
}

void MemberNetwork::Tick() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  for (auto& [name, peer] : peers_) {
    if (now_us > peer.needed_until_us) peer.outgoing.channel.reset();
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
      if (!link->channel->was_opened()) LogUnreachable(name, peer.address, "timeout");
      link->channel.reset();
    }
  }
  std::erase_if(peers_, [now_us](const auto& entry) {
    return now_us > entry.second.needed_until_us && entry.second.incoming.channel == nullptr;
  });
}

void MemberNetwork::Send(const std::string& to, const CoordinatorMessage& message) {
  auto peer = peers_.find(to);
  if (peer == peers_.end()) return;
  for (Link* link : {&peer->second.outgoing, &peer->second.incoming}) {
    if (link->channel == nullptr || !link->channel->was_opened()) continue;
    if (link->channel->GetPendingOutputSize() >= kMaxPendingOutputBytes) return;
    std::array<char, sizeof(uint64_t)> cluster_id;
    absl::little_endian::Store64(cluster_id.data(), cluster().id());
    return link->channel->Send(message, {cluster_id.data(), cluster_id.size()});
  }
}

void MemberNetwork::Broadcast(const CoordinatorMessage& message) {
  for (const auto& [name, peer] : peers_) Send(name, message);
}

}  // namespace kintsugi::metadata
