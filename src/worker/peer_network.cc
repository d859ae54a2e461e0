#include "worker/peer_network.h"

#include <set>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/failure_timeout.h"
#include "replication/responses.h"

namespace kintsugi::worker {
namespace {

constexpr int64_t kReconnectDelayUs = 100 * kMicrosecondsPerMillisecond;
// A connection needs several round trips before it can answer.
constexpr int64_t kConnectTimeoutFactor = 3;
constexpr int64_t kDownNodeTimeoutUs = kMicrosecondsPerSecond;
constexpr int64_t kEarlyAppendTimeoutUs = 100 * kMicrosecondsPerMillisecond;
const ShrinkableLimit<size_t> kMaxEarlyAppendBytes("peer.max_early_append_bytes", 8 << 20, 2 << 10);
// As long as a cutover waits for a target that acknowledges nothing.
constexpr int64_t kTargetTimeoutFactor = 5;
constexpr int64_t kClaimUnitBytes = 256 << 10;
// Below this share of the space, a leader learns of others' claims only with its next reply.
constexpr int64_t kLargeClaimDivisor = 4;

}  // namespace

void PeerNetwork::Accept(std::unique_ptr<rpc::Channel> channel) {
  const replication::ConnectionId id = ++last_connection_id_;
  Incoming& incoming = incoming_[id];
  incoming.channel = std::move(channel);
  incoming.channel->Start(
      {.on_message = [this, id](auto message, auto /*payload*/) { HandleBatch(id, message); },
       .on_close = [this, id](const Status& /*reason*/) { incoming_.erase(id); }});
}

void PeerNetwork::HandleRestart(NodeId node_id) {
  Link& link = links_[node_id];
  link.node_id = node_id;
  FailLink(link, "its worker restarted");
  link.reconnect_time_us = 0;
}

void PeerNetwork::FailPeer(NodeId node_id, const std::string& reason, shard::Evidence evidence) {
  if (const auto found = links_.find(node_id); found != links_.end())
    FailLink(found->second, reason, evidence);
}

void PeerNetwork::Suspect(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found != links_.end() && found->second.channel) ProbePeer(node_id);
}

void PeerNetwork::HandleDownNode(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found != links_.end() && found->second.channel) return ProbePeer(node_id);
  const int64_t now_us = host_.loop().GetMonotonicTimeUs();
  incoming_.EraseIf([&](const auto& entry) {
    return entry.second.node_id == node_id &&
           now_us - entry.second.channel->last_receive_time_us() > kDownNodeTimeoutUs;
  });
}

void PeerNetwork::RenewLinks() {
  std::set<NodeId> used_node_ids;
  placements_.VisitAll([&](shard::Placement& placement) {
    for (const Member& peer : placement.peers().placements()) used_node_ids.insert(peer.node_id);
    if (placement.leader() == nullptr) return false;
    for (const replication::Replica& replica : placement.leader()->replicator().replicas()) {
      used_node_ids.insert(replica.node_id);
    }
    return false;
  });
  for (auto& [node_id, link] : links_) {
    if (link.channel) used_node_ids.contains(node_id) ? ProbePeer(node_id) : ResetLink(link);
  }
}

void PeerNetwork::FillPosition(rpc::ResponseBatch::PeerPosition& peer) const {
  const auto found = links_.find(peer.node_id());
  if (found == links_.end()) return;
  peer.set_incarnation(found->second.incarnation);
  peer.set_durable_position(found->second.durable_position);
}

// Most transactions claim a page or two, and must not make the follower sum all claims.
int64_t PeerNetwork::GetRoundedClaimBytes(NodeId node_id) {
  return host_.follower_claims().GetClaimedBytes(node_id) / kClaimUnitBytes * kClaimUnitBytes;
}

void PeerNetwork::SendClaims() {
  checked_claim_bytes_ = host_.follower_claims().GetSumOfClaims();
  for (auto& [node_id, link] : links_) {
    if (link.channel && GetRoundedClaimBytes(node_id) != link.sent_claim_bytes)
      GetLinkForOutput(node_id);
  }
}

void PeerNetwork::UpdateReceivedClaims() {
  const int64_t old_bytes = std::exchange(received_claim_bytes_, 0);
  for (const auto& [id, incoming] : incoming_) received_claim_bytes_ += incoming.claimed_disk_bytes;
  const int64_t larger_bytes = std::max(old_bytes, received_claim_bytes_);
  if (old_bytes == received_claim_bytes_ ||
      larger_bytes < disk_budget_.GetAvailableBytes() / kLargeClaimDivisor) {
    return;
  }
  for (const auto& [id, incoming] : incoming_) FindReply(id);
}

void PeerNetwork::Flush() {
  if (std::abs(host_.follower_claims().GetSumOfClaims() - checked_claim_bytes_) >= kClaimUnitBytes)
    SendClaims();
  if (std::exchange(has_new_claims_, false)) UpdateReceivedClaims();
  std::erase_if(links_with_output_, [this](Link* link) { return SendBatch(*link); });
  if (!links_with_output_.empty()) scheduler_.RequestTicks();
  ++round_;
  for (const replication::ConnectionId id : incoming_with_output_) {
    const auto found = incoming_.find(id);
    if (found == incoming_.end()) continue;
    Incoming& incoming = found->second;
    incoming.reply.set_available_disk_bytes(
        disk_budget_.GetReportedBytes(received_claim_bytes_ - incoming.claimed_disk_bytes));
    if (!incoming.reply.results().empty()) {
      incoming.reply.set_durable_position(host_.log().GetDurablePosition());
      incoming.reply.set_incarnation(host_.cluster().own_incarnation);
    }
    incoming.channel->Send(incoming.reply);
    incoming.reply.Clear();
    incoming.has_output = false;
  }
  incoming_with_output_.clear();
}

bool PeerNetwork::Tick(int64_t peer_timeout_us) {
  DispatchEarlyAppends();
  bool is_awaiting = !early_appends_.empty();
  if (std::exchange(may_await_confirmation_, false))
    is_awaiting |= CheckAwaitedLinks(peer_timeout_us);
  if (links_with_output_.empty()) return is_awaiting;
  scheduler_.RequestFlush();
  return true;
}

bool PeerNetwork::CheckAwaitedLinks(int64_t peer_timeout_us) {
  const int64_t now_us = host_.GetRunningTimeUs();
  bool is_awaiting = false;
  for (auto& [node_id, link] : links_) {
    may_await_confirmation_ |= link.is_awaiting();
    if (!link.is_awaiting() || !link.channel) continue;
    is_awaiting = true;
    const int64_t receive_time_us = link.channel->last_receive_time_us();
    if (std::exchange(link.last_receive_time_us, receive_time_us) != receive_time_us) {
      link.silent_since_us = now_us;
    }
    const int64_t factor = link.channel->was_opened() ? 1 : kConnectTimeoutFactor;
    const int64_t silence_us = now_us - link.silent_since_us;
    if (!replication::HasPeerTimedOut(host_.loop(), silence_us, factor * peer_timeout_us)) continue;
    // A slow link must still carry a copy away from a sole placement.
    const int64_t target_timeout_us =
        kTargetTimeoutFactor * host_.config().failure_timeout_ms * kMicrosecondsPerMillisecond;
    if (silence_us < factor * target_timeout_us && IsOnlyRepairTarget(node_id)) continue;
    KINTSUGI_PROBE("peer.silent");
    FailLink(link, fmt::format("its worker was silent for {} ms",
                               silence_us / kMicrosecondsPerMillisecond));
  }
  return is_awaiting;
}

bool PeerNetwork::IsOnlyRepairTarget(NodeId node_id) {
  bool is_target = false;
  bool is_member = false;
  placements_.VisitAll([&](shard::Placement& placement) {
    if (!placement.is_active()) return false;
    is_target |= placement.config().repair().target_node_id() == node_id;
    is_member |=
        placement.peers().IsActiveOn(node_id) || placement.members().witness().node_id == node_id;
    return false;
  });
  return is_target && !is_member;
}

rpc::Append& PeerNetwork::AddAppend(NodeId node_id) {
  return *GetLinkForOutput(node_id).batch.add_appends();
}

void PeerNetwork::SendReport(NodeId node_id, const rpc::PlacementReport& report) {
  *GetLinkForOutput(node_id).batch.add_reports() = report;
}

void PeerNetwork::SendTakeoverMessage(NodeId node_id, rpc::TakeoverMessage message) {
  *GetLinkForOutput(node_id).batch.add_takeover_messages() = std::move(message);
}

void PeerNetwork::SendDivergenceMessage(NodeId node_id, const rpc::DivergenceMessage& message) {
  *GetLinkForOutput(node_id).batch.add_divergence_messages() = message;
}

void PeerNetwork::SendAppendResult(replication::ConnectionId connection_id,
                                   const rpc::AppendResult& result) {
  if (rpc::PeerReply* reply = FindReply(connection_id)) *reply->add_results() = result;
}

void PeerNetwork::RequestConfirmation(NodeId node_id, ShardId shard_id) {
  Link& link = GetLinkForOutput(node_id);
  AwaitConfirmation(link);
  link.waiters.emplace_back(round_, shard_id);
}

replication::Round PeerNetwork::GetConfirmedRound(NodeId node_id) const {
  const auto found = links_.find(node_id);
  return found == links_.end() ? 0 : found->second.confirmed_round;
}

int64_t PeerNetwork::GetAvailableDiskBytes(NodeId node_id) const {
  const auto found = links_.find(node_id);
  return found == links_.end() ? INT64_MAX : found->second.available_disk_bytes;
}

void PeerNetwork::RefreshDiskSpace(int64_t threshold_bytes) {
  SendClaims();
  UpdateReceivedClaims();  // A leader may have disconnected.
  for (const auto& [node_id, link] : links_) {
    if (link.channel && link.available_disk_bytes < threshold_bytes) ProbePeer(node_id);
  }
}

void PeerNetwork::WatchPeer(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found == links_.end() || !found->second.channel) GetLinkForOutput(node_id);
  const rpc::NodeState* node = cluster_.FindNode(node_id);
  if (node != nullptr && !node->is_up()) ProbePeer(node_id);
}

void PeerNetwork::ProbePeer(NodeId node_id) {
  const auto found = links_.find(node_id);
  if (found != links_.end() && found->second.is_awaiting()) return;
  AwaitConfirmation(GetLinkForOutput(node_id));
}

PeerNetwork::Link& PeerNetwork::GetLinkForOutput(NodeId node_id) {
  Link& link = links_[node_id];
  link.node_id = node_id;
  if (!std::exchange(link.has_output, true)) {
    links_with_output_.push_back(&link);
    scheduler_.RequestOutput();
  }
  return link;
}

void PeerNetwork::AwaitConfirmation(Link& link) {
  scheduler_.RequestTicks();
  if (!link.is_awaiting()) {
    link.silent_since_us = host_.GetRunningTimeUs();
    if (link.channel) link.last_receive_time_us = link.channel->last_receive_time_us();
  }
  may_await_confirmation_ = true;
  link.requested_round = round_;
  link.batch.set_confirmation_request(round_);
}

bool PeerNetwork::SendBatch(Link& link) {
  if (!link.channel) {
    const rpc::NodeState* node = cluster_.FindNode(link.node_id);
    if (node == nullptr || host_.GetRunningTimeUs() < link.reconnect_time_us) return false;
    link.silent_since_us = host_.GetRunningTimeUs();
    link.channel = rpc::Channel::Connect(
        host_.loop(), credentials_, node->address(), node->node_name(), rpc::Service::kPeer,
        {.on_message = [this, &link](auto message,
                                     auto /*payload*/) { HandleReply(link, message); },
         .on_close = [this, &link](const Status& reason) { FailLink(link, reason.ToString()); }});
  }
  link.batch.set_sender_node_id(cluster_.own_node_id);
  link.sent_claim_bytes = GetRoundedClaimBytes(link.node_id);
  link.batch.set_claimed_disk_bytes(link.sent_claim_bytes);
  link.channel->Send(link.batch);
  link.batch.Clear();
  link.has_output = false;
  return true;
}

void PeerNetwork::HandleReply(Link& link, std::string_view message) {
  if (!rpc::ParseMessage(message, received_reply_) ||
      received_reply_.confirmation() > link.requested_round) {
    return FailLink(link, "its reply is malformed");
  }
  link.available_disk_bytes = received_reply_.available_disk_bytes();
  if (received_reply_.durable_position() != 0) {
    link.incarnation = received_reply_.incarnation();
    link.durable_position = received_reply_.durable_position();
  }
  for (const rpc::AppendResult& result : received_reply_.results()) {
    shard::Placement* placement = placements_.FindAndPoll(result.shard_id());
    if (placement == nullptr || placement->leader() == nullptr) continue;
    placement->leader()->replicator().HandleResult(link.node_id, result);
  }
  if (received_reply_.confirmation() <= link.confirmed_round) return;
  link.confirmed_round = received_reply_.confirmation();
  for (; !link.waiters.empty() && link.waiters.front().first <= link.confirmed_round;
       link.waiters.pop_front()) {
    placements_.SchedulePoll(link.waiters.front().second);
  }
}

void PeerNetwork::ResetLink(Link& link) {
  link.channel = nullptr;
  link.batch.Clear();
  link.requested_round = link.confirmed_round;
  link.waiters.clear();
}

void PeerNetwork::FailLink(Link& link, const std::string& reason, shard::Evidence evidence) {
  const bool was_opened = link.channel && link.channel->was_opened();
  if (was_opened) {
    LOG_WARNING("lost a peer", "peer", link.channel->peer_name(), "reason", reason);
  }
  const std::string cause = reason;  // `reason` may belong to the channel.
  ResetLink(link);
  // A peer that was only suspected rejoins at once, so only a failed attempt delays the next.
  link.reconnect_time_us = was_opened ? 0 : host_.GetRunningTimeUs() + kReconnectDelayUs;
  placements_.VisitAll([&](shard::Placement& placement) {
    placement.HandlePeerFailure(link.node_id, cause, evidence);
    return placement.peers().IsActiveOn(link.node_id) ||
           placement.config().repair().target_node_id() == link.node_id;
  });
}

void PeerNetwork::HandleBatch(replication::ConnectionId connection_id, std::string_view message) {
  if (!rpc::ParseMessage(message, received_batch_)) {
    incoming_.erase(connection_id);
    return;
  }
  const NodeId sender_node_id = received_batch_.sender_node_id();
  Incoming& incoming = incoming_.at(connection_id);
  incoming.node_id = sender_node_id;
  if (const int64_t claimed_bytes = received_batch_.claimed_disk_bytes();
      std::exchange(incoming.claimed_disk_bytes, claimed_bytes) != claimed_bytes) {
    has_new_claims_ = true;
    scheduler_.RequestOutput();
  }
  for (const rpc::Append& append : received_batch_.appends()) {
    if (!IsEarly(append) || !HoldAppend(connection_id, append))
      DispatchAppend(connection_id, append);
  }
  for (const rpc::PlacementReport& report : received_batch_.reports()) {
    if (shard::Placement* placement = placements_.FindAndPoll(report.shard_id())) {
      placement->HandleReport(sender_node_id, report);
    }
  }
  for (const rpc::TakeoverMessage& takeover : received_batch_.takeover_messages()) {
    if (shard::Placement* placement = placements_.FindAndPoll(takeover.shard_id())) {
      placement->HandleTakeoverMessage(sender_node_id, takeover);
    }
  }
  for (const rpc::DivergenceMessage& divergence : received_batch_.divergence_messages()) {
    if (shard::Placement* placement = placements_.FindAndPoll(divergence.shard_id())) {
      placement->HandleDivergenceMessage(sender_node_id, divergence);
    }
  }
  if (received_batch_.confirmation_request() != 0) {
    FindReply(connection_id)->set_confirmation(received_batch_.confirmation_request());
  }
}

bool PeerNetwork::IsEarly(const rpc::Append& append) {
  if (append.witness_appointment_epoch() == 0) return false;
  const shard::Placement* placement = placements_.Find(append.shard_id());
  return placement == nullptr || placement->config().epoch() < append.witness_appointment_epoch();
}

bool PeerNetwork::HoldAppend(replication::ConnectionId connection_id, const rpc::Append& append) {
  const size_t size_bytes = sizeof(EarlyAppend) + append.ByteSizeLong();
  if (early_append_bytes_ + size_bytes > kMaxEarlyAppendBytes) return false;
  KINTSUGI_PROBE("witness.append_held");
  scheduler_.RequestTicks();
  early_append_bytes_ += size_bytes;
  early_appends_.push_back(
      {connection_id, append, size_bytes, host_.GetRunningTimeUs() + kEarlyAppendTimeoutUs});
  return true;
}

void PeerNetwork::DispatchEarlyAppends() {
  const int64_t now_us = host_.GetRunningTimeUs();
  for (EarlyAppend& early : std::exchange(early_appends_, {})) {
    if (now_us < early.deadline_us && IsEarly(early.append)) {
      early_appends_.push_back(std::move(early));
      continue;
    }
    early_append_bytes_ -= early.size_bytes;
    if (incoming_.contains(early.connection_id)) DispatchAppend(early.connection_id, early.append);
  }
}

void PeerNetwork::DispatchAppend(replication::ConnectionId connection_id,
                                 const rpc::Append& append) {
  if (shard::Placement* placement = placements_.FindAndPoll(append.shard_id())) {
    placement->HandleAppend(incoming_.at(connection_id).node_id, connection_id, append);
  } else {
    SendAppendResult(connection_id, replication::MakeRefusal(append));
  }
}

rpc::PeerReply* PeerNetwork::FindReply(replication::ConnectionId connection_id) {
  const auto found = incoming_.find(connection_id);
  if (found == incoming_.end()) return nullptr;
  if (!std::exchange(found->second.has_output, true)) {
    incoming_with_output_.push_back(connection_id);
    scheduler_.RequestOutput();
  }
  return &found->second.reply;
}

}  // namespace kintsugi::worker
