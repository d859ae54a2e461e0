#include "shard/placement_protocol.h"

#include <tuple>

#include "common/probe.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "rpc/members.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kReportIntervalUs = 250 * kMicrosecondsPerMillisecond;

std::tuple<Epoch, Lsn> GetLogPosition(const rpc::PlacementReport& report) {
  return {report.last_entry_epoch(), report.last_lsn()};
}

}  // namespace

NodeId PlacementProtocol::GetPeerNodeId() const {
  if (!is_active()) return 0;
  return members_.ListPeers(node_id_).leader().node_id;
}

PlacementProtocol::Role PlacementProtocol::GetRole() const {
  if (!is_active() || HasRestarted()) return Role::kNone;
  if (is_configured_leader()) return config_.is_distrusted() ? Role::kNone : Role::kLeader;
  return is_removing_peer_ && KINTSUGI_SAFETY_RULE("seal_epoch") ? Role::kNone : Role::kFollower;
}

bool PlacementProtocol::MayServeDespiteFault() const {
  // A new Leader would not know of an undecided activation or swap.
  return is_configured_leader() && (GetPeerNodeId() == 0 || IsPeerFaulty()) && !has_proposed_;
}

bool PlacementProtocol::NeedsSalvage() const {
  return is_configured_leader() && members_.leader().incarnation == 0 && GetPeerNodeId() == 0 &&
         !config_.is_distrusted();
}

bool PlacementProtocol::MaySwap() const {
  // Both sides of a swap stay active, so it must not race with an activation.
  return GetRole() == Role::kLeader && members_.HasFollower() && !has_proposed_;
}

void PlacementProtocol::Configure(const rpc::ShardConfig& config) {
  if (config.epoch() != config_.epoch()) {
    has_proposed_ = is_removing_peer_ = is_stopping_shard_ = is_leader_failure_confirmed_ = false;
    leader_failure_.clear();
    peer_report_.reset();
    next_report_time_us_ = 0;
  }
  config_ = config;
  members_ = rpc::DecodeMembers(config.members());
}

void PlacementProtocol::HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report) {
  if (sender_node_id == GetPeerNodeId() && report.epoch() == config_.epoch()) peer_report_ = report;
}

void PlacementProtocol::HandleLeaderFailure(NodeId node_id, const std::string& reason,
                                            Evidence evidence) {
  if (GetRole() != Role::kFollower || node_id != members_.leader().node_id) return;
  leader_failure_ = reason;
  is_leader_failure_confirmed_ |= evidence == Evidence::kConfirmed;
}

void PlacementProtocol::HandleLeaderRecovery() {
  if (!is_leader_failure_confirmed_) leader_failure_.clear();
}

PlacementProtocol::Output PlacementProtocol::Step(const Input& input) {
  Output output;
  if (config_.is_distrusted() || config_.epoch() == 0) return output;
  // A sole placement that cannot replay its log replaces no other copy.
  const bool is_sole = is_active() && !members_.HasFollower();
  if (input.has_diverged && !is_sole) {
    StopShard(output);
  } else if (is_active()) {
    HasRestarted() ? Reconcile(input, output) : SupervisePeer(input, output);
  }
  return output;
}

rpc::ShardProposal PlacementProtocol::Propose(const Members& members, std::string_view reason) {
  KINTSUGI_CHECK(is_active());
  RecordProposal();
  return MakeProposal(members, reason);
}

rpc::ShardProposal PlacementProtocol::MakeProposal(const Members& members,
                                                   std::string_view reason) const {
  rpc::ShardProposal proposal;
  proposal.set_shard_id(config_.shard_id());
  proposal.set_expected_epoch(config_.epoch());
  rpc::EncodeMembers(members, *proposal.mutable_members());
  proposal.set_reason(std::string(reason));
  proposal.set_is_cooperative(true);
  return proposal;
}

rpc::ShardProposal PlacementProtocol::ProposeSwap() {
  KINTSUGI_CHECK(MaySwap());
  KINTSUGI_PROBE("placement.swaps");
  Members members = members_;
  std::swap(members.placements()[0], members.placements()[1]);
  return Propose(members, "the leadership was handed over");
}

Incarnation PlacementProtocol::GetOwnConfiguredIncarnation() const {
  const Member* own = members_.FindPlacement(node_id_);
  return own == nullptr ? Incarnation() : own->incarnation;
}

Incarnation PlacementProtocol::GetPeerConfiguredIncarnation() const {
  return members_.ListPeers(node_id_).leader().incarnation;
}

// It reports no fault to its peer, which would remove it and copy the other file over this one.
void PlacementProtocol::StopShard(Output& output) {
  if (std::exchange(is_stopping_shard_, true)) return;
  RecordProposal();
  output.proposal =
      MakeProposal(members_, "a replayed statement had another effect than on its leader");
  output.proposal->set_is_diverged(true);
}

void PlacementProtocol::SupervisePeer(const Input& input, Output& output) {
  output.needs_tick = input.is_faulty;
  const NodeId peer_node_id = GetPeerNodeId();
  if (peer_node_id == 0) return;
  if (input.is_faulty) AddReport(input, output);
  if (is_removing_peer_) return;
  const bool has_peer_restarted = input.peer_incarnation > GetPeerConfiguredIncarnation();
  if (input.is_faulty) {
    // A restarted peer takes over only if its log is as long as the reported one.
    if (peer_report_ && has_peer_restarted &&
        GetLogPosition(*peer_report_) < GetLogPosition(MakeReport(input))) {
      RemovePeer("its worker restarted, and its log is older", /*is_cooperative=*/true, output);
    }
  } else if (has_peer_restarted) {
    RemovePeer("its worker restarted", /*is_cooperative=*/true, output);
  } else if (IsPeerFaulty()) {
    RemovePeer("it is faulty", /*is_cooperative=*/true, output);
  } else if (config_.evicted_node_id() == peer_node_id) {
    RemovePeer("its removal was requested", /*is_cooperative=*/true, output);
  } else if (!leader_failure_.empty()) {
    if (input.has_leader_transactions && !is_leader_failure_confirmed_) {
      return KINTSUGI_PROBE("placement.defers_takeover");
    }
    RemovePeer(leader_failure_, /*is_cooperative=*/false, output);
  } else if (!input.follower_failure.empty()) {
    RemovePeer(input.follower_failure, /*is_cooperative=*/false, output);
  }
}

// A restarted worker cannot know that its disk is current. An unrestarted peer removes it; two that
// both restarted compare their logs.
void PlacementProtocol::Reconcile(const Input& input, Output& output) {
  if (GetPeerNodeId() == 0) {
    if (!has_proposed_ && !input.is_faulty) {
      output.proposal = Propose({GetOwnMember()}, "the only active placement restarted");
    }
    output.needs_tick = !has_proposed_;
    return;
  }
  output.needs_tick = true;
  if (!KINTSUGI_SAFETY_RULE("restarted_waits_for_peer") && !has_proposed_) {
    output.proposal = Propose({GetOwnMember()}, "restarted");
  }
  AddReport(input, output);
  if (!peer_report_ || has_proposed_ || input.is_faulty || !input.is_log_durable) return;
  if (peer_report_->incarnation() > GetPeerConfiguredIncarnation()) {
    ReconcileWith(*peer_report_, input, output);
  } else if (peer_report_->is_faulty() &&
             GetLogPosition(MakeReport(input)) >= GetLogPosition(*peer_report_)) {
    KINTSUGI_PROBE("placement.replaces_faulty_peer");
    output.proposal = Propose({GetOwnMember()}, "it is faulty, and its log is not newer");
  }
}

void PlacementProtocol::ReconcileWith(const rpc::PlacementReport& peer, const Input& input,
                                      Output& output) {
  const auto own_position = GetLogPosition(MakeReport(input));
  const auto peer_position = GetLogPosition(peer);
  if (own_position == peer_position && !peer.is_faulty()) {
    if (!is_configured_leader()) return;
    KINTSUGI_PROBE("placement.reconciled_equal");
    output.proposal = Propose({GetOwnMember(), {GetPeerNodeId(), peer.incarnation()}},
                              "both placements restarted");
    return;
  }
  const bool is_newer = KINTSUGI_SAFETY_RULE("newer_log_leads") ? own_position > peer_position
                                                                : is_configured_leader();
  if (!is_newer && !peer.is_faulty()) return;
  KINTSUGI_PROBE("placement.reconciled_newer");
  output.proposal =
      Propose({GetOwnMember()}, peer.is_faulty() ? "both restarted, and it is faulty"
                                                 : "both restarted, and its log is older");
}

void PlacementProtocol::RemovePeer(std::string_view reason, bool is_cooperative, Output& output) {
  is_configured_leader() ? KINTSUGI_PROBE("placement.removes_follower")
                         : KINTSUGI_PROBE("placement.takes_over");
  is_removing_peer_ = true;
  output.proposal = Propose({GetOwnMember()}, reason);
  output.proposal->set_is_cooperative(is_cooperative);
}

void PlacementProtocol::AddReport(const Input& input, Output& output) {
  if (input.now_us < next_report_time_us_ || !input.is_log_durable) return;
  next_report_time_us_ = input.now_us + kReportIntervalUs;
  output.report = MakeReport(input);
}

rpc::PlacementReport PlacementProtocol::MakeReport(const Input& input) const {
  rpc::PlacementReport report;
  report.set_shard_id(config_.shard_id());
  report.set_epoch(config_.epoch());
  report.set_incarnation(incarnation_);
  // A damaged placement can never serve its log, so it must not outrank its peer.
  if (!input.is_damaged) {
    report.set_last_entry_epoch(input.last_entry_epoch);
    report.set_last_lsn(input.last_lsn);
  }
  report.set_is_faulty(input.is_faulty);
  return report;
}

}  // namespace kintsugi::shard
