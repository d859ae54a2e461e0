#include "metadata/cluster_initializer.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace kintsugi::metadata {
namespace {

constexpr int64_t kPollIntervalUs = 20 * kMicrosecondsPerMillisecond;

}  // namespace

ClusterInitializer::ClusterInitializer(EventLoop& loop,
                                       const std::vector<CoordinatorAddress>& coordinators,
                                       rpc::Credentials credentials, int64_t discovery_time_us)
    : loop_(loop),
      credentials_(std::move(credentials)),
      discovery_time_us_(discovery_time_us),
      incomplete_at_us_(loop.GetMonotonicTimeUs()),
      poll_timer_(loop) {
  for (const CoordinatorAddress& coordinator : coordinators) peers_.push_back({coordinator});
  poll_timer_.Start(0, [this] { Poll(); });
}

void ClusterInitializer::Poll() {
  if (outcome_) return peers_.clear();
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (std::ranges::any_of(peers_, [](const Peer& peer) { return !peer.status; })) {
    incomplete_at_us_ = now_us;
  }
  is_authorizing_ |= now_us - incomplete_at_us_ > discovery_time_us_;
  for (Peer& peer : peers_) {
    if (!std::exchange(peer.is_request_pending, true)) SendRequest(peer);
  }
  poll_timer_.Start(kPollIntervalUs, [this] { Poll(); });
}

void ClusterInitializer::SendRequest(Peer& peer) {
  if (peer.channel == nullptr) {
    // Otherwise this client would carry one coordinator's cluster id to the others.
    rpc::Credentials credentials = credentials_;
    credentials.cluster = std::make_shared<rpc::ClusterIdentity>();
    peer.channel = rpc::Channel::Connect(
        loop_, credentials, peer.coordinator.address, peer.coordinator.name, rpc::Service::kInit,
        {[this, &peer](std::string_view bytes, std::string_view /*payload*/) {
           if (InitStatus status; rpc::ParseMessage(bytes, status)) HandleStatus(peer, status);
         },
         [&peer](const Status& reason) {
           peer = {.coordinator = peer.coordinator, .failure = reason.error().message};
         }});
  }
  InitRequest request;
  request.set_authorizes_creation(is_authorizing_);
  peer.channel->Send(request);
}

void ClusterInitializer::HandleStatus(Peer& peer, const InitStatus& status) {
  if (outcome_) return;
  peer.is_request_pending = false;
  peer.status = status;
  std::set<std::string> expected_names;
  for (const Peer& other : peers_) expected_names.insert(other.coordinator.name);
  const std::set names(status.coordinator_names().begin(), status.coordinator_names().end());
  if (!is_authorizing_ && status.cluster_id() != 0) {
    outcome_ = MakeError(sqlstate::kDuplicateObject,
                         "cluster {:016x} already exists: {} has its data, or a node with its data "
                         "has connected there",
                         status.cluster_id(), peer.coordinator.name);
  } else if (names != expected_names) {
    outcome_ = MakeError(
        sqlstate::kConfigFileError, "setting \"coordinators\" lists {} on {}, and {} here",
        fmt::join(names, ", "), peer.coordinator.name, fmt::join(expected_names, ", "));
  } else if (std::ranges::all_of(peers_, [](const Peer& other) {
               return other.status && other.status->has_session();
             })) {
    outcome_ = Status();
  }
}

std::string ClusterInitializer::DescribeWait() const {
  for (const Peer& peer : peers_) {
    if (peer.status) continue;
    return fmt::format("cannot reach {} at {}: {}", peer.coordinator.name, peer.coordinator.address,
                       peer.failure);
  }
  return "all coordinators answer, but not all serve; their logs say what they cannot reach";
}

}  // namespace kintsugi::metadata
