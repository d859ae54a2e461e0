#include "shard/placement.h"

#include <tuple>

#include "common/log.h"
#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "replication/responses.h"

namespace kintsugi::shard {
namespace {

const ShrinkableLimit<size_t> kMaxWaitingRequestCount("placement.max_waiting_request_count", 32768,
                                                      2);
constexpr int64_t kWaitingRequestTimeoutUs = 500 * kMicrosecondsPerMillisecond;
constexpr int64_t kReportIntervalUs = 250 * kMicrosecondsPerMillisecond;
constexpr int64_t kFaultRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;

std::tuple<Epoch, Lsn> GetLogPosition(const rpc::PlacementReport& report) {
  return {report.last_entry_epoch(), report.last_lsn()};
}

}  // namespace

Placement::Placement(Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                     ShardId shard_id, bool has_file)
    : host_(host), store_(host, std::move(directory), shard_id, has_file) {}

bool Placement::is_active() const {
  return IsConfiguredLeader() || config_.follower_node_id() == host_.cluster().own_node_id;
}

NodeId Placement::GetPeerNodeId() const {
  if (!is_active()) return 0;
  return IsConfiguredLeader() ? config_.follower_node_id() : config_.leader_node_id();
}

void Placement::Configure(const rpc::ShardConfig& config) {
  if (config.epoch() != config_.epoch()) {
    has_proposed_ = is_removing_peer_ = false;
    peer_failure_.clear();
    peer_report_.reset();
    next_report_time_us_ = 0;
    // The removed peer may hold entries that this log does not.
    const bool has_taken_over = config.leader_node_id() == host_.cluster().own_node_id && !leader_;
    needs_epoch_mark_ = has_taken_over && config.follower_node_id() == 0 && config.epoch() > 1;
  }
  config_ = config;
  UpdateRole();
  if (leader_) leader_->Configure(config_);
  if (const NodeId peer_node_id = GetPeerNodeId(); peer_node_id != 0 && !HasRestarted()) {
    host_.peers().WatchPeer(peer_node_id);
  }
}

void Placement::Submit(RequestPointer request) {
  const Epoch epoch = request->request.epoch();
  if (leader_ && epoch >= config_.leader_epoch() && epoch <= config_.epoch() &&
      waiting_requests_.empty()) {
    return leader_->Submit(std::move(request));
  }
  if (waiting_requests_.size() == kMaxWaitingRequestCount) {
    return host_.clients().Respond(request->connection_id,
                                   MakeResponse(request->request.sequence(), rpc::BUSY));
  }
  waiting_requests_.emplace_back(std::move(request),
                                 host_.GetRunningTimeUs() + kWaitingRequestTimeoutUs);
}

void Placement::Cancel(ConnectionId connection_id, uint64_t sequence) {
  // Nobody would continue or cancel the streamed result of a read that ran later.
  for (const auto& [request, deadline_us] : waiting_requests_) {
    if (request->connection_id == connection_id && request->request.sequence() == sequence &&
        KINTSUGI_SAFETY_RULE("cancel_waiting_requests")) {
      request->request.set_is_cancelled(true);
    }
  }
  if (leader_) leader_->Cancel(connection_id, sequence);
}

void Placement::DropConnection(ConnectionId connection_id) {
  std::erase_if(waiting_requests_, [connection_id](const auto& waiting) {
    return waiting.first->connection_id == connection_id;
  });
  if (leader_) leader_->DropConnection(connection_id);
}

void Placement::HandleAppend(NodeId sender_node_id, ConnectionId connection_id,
                             const rpc::Append& append) {
  if (follower_ && store_.fault().ok() && sender_node_id == config_.leader_node_id() &&
      append.leader_epoch() == follower_->leader_epoch() &&
      (is_active() || append.repair_id() == followed_repair_id_)) {
    return follower_->HandleAppend(connection_id, append);
  }
  host_.peers().SendAppendResult(connection_id, replication::MakeRefusal(append));
}

void Placement::HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report) {
  if (sender_node_id == GetPeerNodeId() && report.epoch() == config_.epoch()) peer_report_ = report;
}

void Placement::HandlePeerFailure(NodeId node_id, const std::string& reason) {
  if (leader_) {
    leader_->replicator().HandleConnectionLoss(node_id, reason);
  } else if (follower_ && node_id == GetPeerNodeId()) {
    peer_failure_ = reason;
  }
}

NextPoll Placement::Poll() {
  if (!store_.is_loaded()) return waiting_requests_.empty() ? NextPoll::kNever : NextPoll::kOnTick;
  store_.ContinueErasure();
  if (!store_.fault().ok() && !store_.is_salvaging()) RecoverFromFault();
  UpdateRole();
  if (!waiting_requests_.empty()) DispatchWaitingRequests();

  bool needs_tick = !waiting_requests_.empty();
  NextPoll next_poll = NextPoll::kNever;
  if (leader_) next_poll = leader_->Poll();
  if (follower_) next_poll = std::max(next_poll, follower_->Poll());
  if (is_active() && !config_.is_distrusted()) {
    needs_tick |= HasRestarted() ? Reconcile() : SupervisePeer();
  }
  return needs_tick ? NextPoll::kOnTick : next_poll;
}

void Placement::StopFollowing() {
  if (follower_) follower_->Seal();
  follower_ = nullptr;
  followed_repair_id_ = 0;
}

void Placement::FollowAsTarget(RepairId repair_id) {
  followed_repair_id_ = repair_id;
  UpdateRole();
}

rpc::ShardProposal Placement::MakeProposal(NodeId follower_node_id,
                                           Incarnation follower_incarnation,
                                           std::string reason) const {
  rpc::ShardProposal proposal;
  proposal.set_shard_id(config_.shard_id());
  proposal.set_expected_epoch(config_.epoch());
  proposal.set_leader_node_id(host_.cluster().own_node_id);
  proposal.set_leader_incarnation(host_.cluster().own_incarnation);
  proposal.set_follower_node_id(follower_node_id);
  proposal.set_follower_incarnation(follower_incarnation);
  proposal.set_reason(std::move(reason));
  proposal.set_is_cooperative(true);
  return proposal;
}

void Placement::Propose(rpc::ShardProposal proposal) {
  has_proposed_ = true;
  host_.Propose(std::move(proposal));
}

bool Placement::IsConfiguredLeader() const {
  return config_.leader_node_id() == host_.cluster().own_node_id;
}

Incarnation Placement::GetOwnConfiguredIncarnation() const {
  return IsConfiguredLeader() ? config_.leader_incarnation() : config_.follower_incarnation();
}

Incarnation Placement::GetPeerConfiguredIncarnation() const {
  return IsConfiguredLeader() ? config_.follower_incarnation() : config_.leader_incarnation();
}

bool Placement::HasRestarted() const {
  return GetOwnConfiguredIncarnation() != host_.cluster().own_incarnation;
}

bool Placement::HasPeerRestarted() const {
  return host_.cluster().GetIncarnation(GetPeerNodeId()) > GetPeerConfiguredIncarnation();
}

bool Placement::ShouldFollow() const {
  if (!is_active()) {
    return followed_repair_id_ != 0 && followed_repair_id_ == config_.repair().repair_id();
  }
  const bool is_sealed = is_removing_peer_ && KINTSUGI_SAFETY_RULE("seal_epoch");
  return !IsConfiguredLeader() && !HasRestarted() && !is_sealed;
}

void Placement::UpdateRole() {
  const bool is_healthy = store_.is_loaded() && store_.fault().ok();
  const bool should_lead =
      is_healthy && IsConfiguredLeader() && !HasRestarted() && !config_.is_distrusted();
  const bool should_follow = is_healthy && ShouldFollow();
  if (leader_ && (!should_lead || leader_->leader_epoch() != config_.leader_epoch())) {
    leader_ = nullptr;
  }
  if (follower_ && (!should_follow || follower_->leader_epoch() != config_.leader_epoch())) {
    std::exchange(follower_, nullptr)->Seal();
  }
  if (should_lead && !leader_) {
    leader_ = std::make_unique<Leader>(host_, store_, config_);
    if (std::exchange(needs_epoch_mark_, false)) leader_->MarkEpoch();
    leader_->history().set_predecessor(std::exchange(followed_leader_, {}));
  }
  if (should_follow && !follower_) {
    follower_ = std::make_unique<replication::Follower>(host_, store_, config_.leader_epoch());
    followed_leader_ = {};
  }
  if (!is_active()) {
    followed_leader_ = {};
  } else if (follower_ && followed_leader_.leader_epoch == 0) {
    followed_leader_ = {config_.leader_epoch(), host_.snapshots().metadata_time().metadata_index};
  }
}

// A faulty placement leaves the shard to a healthy peer. Without one it is still the best copy, so
// it serves whatever it can read.
void Placement::RecoverFromFault() {
  UpdateRole();
  const bool is_peer_faulty = peer_report_ && peer_report_->is_faulty();
  if (!IsConfiguredLeader() || (GetPeerNodeId() != 0 && !is_peer_faulty)) return;
  // A new Leader would not know of an undecided activation or swap.
  if (has_proposed_) return;
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < fault_retry_time_us_) return;
  fault_retry_time_us_ = now_us + kFaultRetryIntervalUs;
  store_.ClearFault();
}

bool Placement::SupervisePeer() {
  const NodeId peer_node_id = GetPeerNodeId();
  if (!store_.fault().ok()) {
    if (peer_node_id == 0) return true;
    SendReport();
    // A restarted peer takes over only if its log is as long as the reported one.
    if (peer_report_ && HasPeerRestarted() && !is_removing_peer_ &&
        GetLogPosition(*peer_report_) < GetLogPosition(MakeReport())) {
      RemovePeer("its worker restarted, and its log is older", /*is_cooperative=*/true);
    }
    return true;
  }
  if (peer_node_id != 0 && !is_removing_peer_) {
    if (HasPeerRestarted()) {
      RemovePeer("its worker restarted", /*is_cooperative=*/true);
    } else if (peer_report_ && peer_report_->is_faulty()) {
      RemovePeer("it is faulty", /*is_cooperative=*/true);
    } else if (config_.evicted_node_id() == peer_node_id) {
      RemovePeer("its removal was requested", /*is_cooperative=*/true);
    } else if (!peer_failure_.empty()) {
      RemovePeer(peer_failure_, /*is_cooperative=*/false);
    }
  }
  return leader_ && SuperviseReplicas();
}

bool Placement::SuperviseReplicas() {
  if (is_removing_peer_) return false;
  for (const Replica& replica : leader_->replicator().replicas()) {
    if (replica.repair_id == 0 && !replica.failure.empty()) {
      RemovePeer(replica.failure, /*is_cooperative=*/false);
      return false;
    }
  }
  const bool should_swap = config_.is_swap_requested() || is_stopping_ || leader_->is_log_final();
  if (config_.follower_node_id() == 0 || !should_swap) return false;
  // Both sides of a swap stay active, so it must not race with an activation.
  if (has_proposed_) return false;
  leader_->Drain(/*is_urgent=*/is_stopping_);
  if (leader_->IsDrained()) ProposeSwap();
  return true;
}

// A restarted worker cannot know that its disk is current. An unrestarted peer removes it; two that
// both restarted compare their logs.
bool Placement::Reconcile() {
  if (GetPeerNodeId() == 0) {
    const bool is_loss_accepted = GetOwnConfiguredIncarnation() == 0;
    if (is_loss_accepted && !store_.Salvage(config_.epoch())) return true;
    if (!has_proposed_ && store_.fault().ok()) {
      Propose(MakeProposal(0, 0, "the only active placement restarted"));
    }
    return !has_proposed_;
  }
  if (!KINTSUGI_SAFETY_RULE("restarted_waits_for_peer") && !has_proposed_) {
    Propose(MakeProposal(0, 0, "restarted"));
  }
  SendReport();
  if (!peer_report_ || has_proposed_ || !store_.fault().ok() ||
      store_.GetDurableLsn() != store_.last_lsn()) {
    return true;
  }
  if (peer_report_->incarnation() > GetPeerConfiguredIncarnation()) {
    ReconcileWith(*peer_report_);
  } else if (peer_report_->is_faulty() &&
             GetLogPosition(MakeReport()) >= GetLogPosition(*peer_report_)) {
    KINTSUGI_PROBE("placement.replaces_faulty_peer");
    Propose(MakeProposal(0, 0, "it is faulty, and its log is not newer"));
  }
  return true;
}

void Placement::ReconcileWith(const rpc::PlacementReport& peer) {
  const auto own_position = GetLogPosition(MakeReport());
  const auto peer_position = GetLogPosition(peer);
  if (own_position == peer_position && !peer.is_faulty()) {
    if (!IsConfiguredLeader()) return;
    KINTSUGI_PROBE("placement.reconciled_equal");
    return Propose(MakeProposal(GetPeerNodeId(), peer.incarnation(), "both placements restarted"));
  }
  const bool is_newer =
      KINTSUGI_SAFETY_RULE("newer_log_leads") ? own_position > peer_position : IsConfiguredLeader();
  if (!is_newer && !peer.is_faulty()) return;
  KINTSUGI_PROBE("placement.reconciled_newer");
  Propose(MakeProposal(0, 0,
                       peer.is_faulty() ? "both restarted, and it is faulty"
                                        : "both restarted, and its log is older"));
}

void Placement::RemovePeer(const std::string& reason, bool is_cooperative) {
  leader_ ? KINTSUGI_PROBE("placement.removes_follower") : KINTSUGI_PROBE("placement.takes_over");
  LOG_DEBUG("removing the peer placement", "shard_id", config_.shard_id(), "node_id",
            GetPeerNodeId(), "reason", reason);
  is_removing_peer_ = true;
  if (leader_) leader_->replicator().ExpectFollowerRemoval();
  UpdateRole();
  rpc::ShardProposal proposal = MakeProposal(0, 0, reason);
  proposal.set_is_cooperative(is_cooperative);
  Propose(std::move(proposal));
}

void Placement::ProposeSwap() {
  KINTSUGI_PROBE("placement.swaps");
  rpc::ShardProposal proposal = MakeProposal(config_.leader_node_id(), config_.leader_incarnation(),
                                             "the leadership was handed over");
  proposal.set_leader_node_id(config_.follower_node_id());
  proposal.set_leader_incarnation(config_.follower_incarnation());
  Propose(std::move(proposal));
}

void Placement::SendReport() {
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < next_report_time_us_ || store_.GetDurableLsn() != store_.last_lsn()) return;
  next_report_time_us_ = now_us + kReportIntervalUs;
  host_.peers().SendReport(GetPeerNodeId(), MakeReport());
}

rpc::PlacementReport Placement::MakeReport() const {
  rpc::PlacementReport report;
  report.set_shard_id(config_.shard_id());
  report.set_epoch(config_.epoch());
  report.set_incarnation(host_.cluster().own_incarnation);
  // A damaged placement can never serve its log, so it must not outrank its peer.
  if (!store_.fault().HasCode(sqlstate::kDataCorrupted)) {
    report.set_last_entry_epoch(store_.last_epoch());
    report.set_last_lsn(store_.last_lsn());
  }
  report.set_is_faulty(!store_.fault().ok());
  return report;
}

void Placement::DispatchWaitingRequests() {
  std::erase_if(waiting_requests_, [this](std::pair<RequestPointer, int64_t>& waiting) {
    const rpc::Request& request = waiting.first->request;
    const bool is_current = request.epoch() >= config_.leader_epoch();
    const bool is_ahead = request.epoch() > config_.epoch();
    if (leader_ && is_current && !is_ahead) {
      leader_->Submit(std::move(waiting.first));
      return true;
    }
    if (is_ahead && host_.GetRunningTimeUs() < waiting.second) return false;
    host_.clients().Respond(waiting.first->connection_id,
                            MakeResponse(request.sequence(), rpc::WRONG_LEADER));
    return true;
  });
}

}  // namespace kintsugi::shard
