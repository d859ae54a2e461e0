#include "shard/placement_protocol.h"

#include <algorithm>
#include <utility>

#include "common/probe.h"
#include "common/status.h"
#include "io/event_loop.h"
#include "rpc/members.h"

namespace kintsugi::shard {
namespace {

constexpr int64_t kReportIntervalUs = 250 * kMicrosecondsPerMillisecond;

LogPosition GetLogPosition(const rpc::PlacementReport& report) {
  return {report.last_entry_epoch(), report.last_lsn()};
}

bool HaveSameWorkers(const Members& first, const Members& second) {
  return std::ranges::is_permutation(first.placements(), second.placements(), {}, &Member::node_id,
                                     &Member::node_id);
}

Members MakeLeader(Members members, NodeId node_id) {
  const std::span<Member> placements = members.placements();
  std::iter_swap(placements.begin(), std::ranges::find(placements, node_id, &Member::node_id));
  return members;
}

}  // namespace

PlacementProtocol::Role PlacementProtocol::GetRole() const {
  if (!is_active() || HasRestarted()) return Role::kNone;
  if (is_configured_leader()) return config_.is_distrusted() ? Role::kNone : Role::kLeader;
  return is_sealed_ && KINTSUGI_SAFETY_RULE("seal_epoch") ? Role::kNone : Role::kFollower;
}

bool PlacementProtocol::MayServeDespiteFault() const {
  // A new Leader would not know of an undecided activation or swap.
  return is_configured_leader() && !has_proposed_ &&
         std::ranges::all_of(peers_.placements(),
                             [this](const Member& peer) { return IsPeerFaulty(peer.node_id); });
}

bool PlacementProtocol::IsPeerFaulty(NodeId node_id) const {
  const rpc::PlacementReport* report = FindReport(node_id);
  return report != nullptr && report->is_faulty();
}

bool PlacementProtocol::NeedsSalvage() const {
  return is_configured_leader() && members_.leader().incarnation == 0 && !members_.HasFollower() &&
         !config_.is_distrusted();
}

bool PlacementProtocol::MaySwap() const {
  // Both sides of a swap stay active, so it must not race with an activation.
  return GetRole() == Role::kLeader && members_.HasFollower() && !has_proposed_;
}

NodeId PlacementProtocol::GetSuccessorNodeId() const {
  const NodeId requested_id = config_.successor_node_id();
  return members_.IsFollower(requested_id) ? requested_id : members_.successor().node_id;
}

void PlacementProtocol::Configure(const rpc::ShardConfig& config) {
  const Members members = rpc::DecodeMembers(config.members());
  if (config.leader_epoch() != config_.leader_epoch()) {
    // Only a swap and a restart with equal logs keep all placements. A swap follows the previous
    // leader's mark. A restart may precede it, and then a former placement may have more entries.
    const bool keeps_placements =
        config.epoch() == config_.epoch() + 1 && HaveSameWorkers(members, members_);
    were_logs_equal_ =
        config.leader_epoch() == 1 || !KINTSUGI_SAFETY_RULE("mark_with_followers") ||
        (keeps_placements && (!HasRestarted() || config.inactive_node_ids().empty()));
  }
  if (config.epoch() != config_.epoch()) {
    has_proposed_ = is_removing_peer_ = is_sealed_ = is_stopping_shard_ = false;
    is_leader_failure_confirmed_ = false;
    leader_failure_.clear();
    peer_reports_.clear();
    next_report_time_us_ = 0;
  }
  config_ = config;
  members_ = members;
  peers_ = is_active() ? members_.ListPeers(node_id_) : Members();
}

void PlacementProtocol::HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report) {
  if (peers_.IsActiveOn(sender_node_id) && report.epoch() == config_.epoch()) {
    peer_reports_[sender_node_id] = report;
  }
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
    HasRestarted() ? Reconcile(input, output) : SupervisePeers(input, output);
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
  return Propose(MakeLeader(members_, GetSuccessorNodeId()), "the leadership was handed over");
}

Incarnation PlacementProtocol::GetOwnConfiguredIncarnation() const {
  const Member* own = members_.FindPlacement(node_id_);
  return own == nullptr ? Incarnation() : own->incarnation;
}

const rpc::PlacementReport* PlacementProtocol::FindReport(NodeId node_id) const {
  const auto found = peer_reports_.find(node_id);
  return found == peer_reports_.end() ? nullptr : &found->second;
}

// It reports no fault to its peer, which would remove it and copy the other file over this one.
void PlacementProtocol::StopShard(Output& output) {
  if (std::exchange(is_stopping_shard_, true)) return;
  RecordProposal();
  output.proposal =
      MakeProposal(members_, "a replayed statement had another effect than on its leader");
  output.proposal->set_is_diverged(true);
}

void PlacementProtocol::SupervisePeers(const Input& input, Output& output) {
  output.needs_tick = input.is_faulty;
  if (!members_.HasFollower()) return;
  if (input.is_faulty) AddReport(input, output);
  if (is_removing_peer_) return;
  std::optional<Removal> cause;
  Members remaining = members_;
  for (size_t index = 0; const Member& peer : peers_.placements()) {
    const std::optional<Removal> removal = FindRemoval(peer, input.peers[index++], input);
    if (!removal) continue;
    remaining = remaining.ListPeers(peer.node_id);
    if (!cause || cause->is_cooperative > removal->is_cooperative) cause = removal;
  }
  if (!input.is_faulty && peers_.IsActiveOn(config_.evicted_node_id())) {
    // A request is no reason to remove a healthy placement together with a failed one.
    const Members others = members_.ListPeers(config_.evicted_node_id());
    if (!cause || remaining == others) {
      remaining = others;
      if (!cause || !cause->is_cooperative) cause = {"its removal was requested"};
    }
  }
  if (!cause) return;
  if (!remaining.IsActiveOn(members_.leader().node_id)) {
    KINTSUGI_PROBE("placement.takes_over");
    is_sealed_ = true;
    remaining = MakeLeader(remaining, node_id_);
  } else if (is_configured_leader() || input.is_faulty) {
    KINTSUGI_PROBE("placement.removes_follower");
  } else {
    return;  // The leader has the same evidence.
  }
  is_removing_peer_ = true;
  output.proposal = Propose(remaining, cause->reason);
  output.proposal->set_is_cooperative(cause->is_cooperative);
}

std::optional<PlacementProtocol::Removal> PlacementProtocol::FindRemoval(const Member& peer,
                                                                         const PeerInput& observed,
                                                                         const Input& input) const {
  const bool has_peer_restarted = observed.incarnation > peer.incarnation;
  if (input.is_faulty) {
    // A restarted peer takes over only if its log is as long as the reported one.
    const rpc::PlacementReport* report = FindReport(peer.node_id);
    if (report != nullptr && has_peer_restarted &&
        GetLogPosition(*report) < GetLogPosition(MakeReport(input))) {
      return Removal{"its worker restarted, and its log is older"};
    }
    return std::nullopt;
  }
  if (has_peer_restarted) return Removal{"its worker restarted"};
  if (IsPeerFaulty(peer.node_id)) return Removal{"it is faulty"};
  if (!observed.stream_failure.empty()) {
    return Removal{observed.stream_failure, /*is_cooperative=*/false};
  }
  if (leader_failure_.empty() || peer != members_.leader()) return std::nullopt;
  if (input.has_leader_transactions && !is_leader_failure_confirmed_) {
    KINTSUGI_PROBE("placement.defers_takeover");
    return std::nullopt;
  }
  return Removal{leader_failure_, /*is_cooperative=*/false};
}

// A restarted worker cannot know that its disk is current. An unrestarted peer removes it; those
// that all restarted compare their logs.
void PlacementProtocol::Reconcile(const Input& input, Output& output) {
  if (!members_.HasFollower()) {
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
  if (!has_proposed_ && !input.is_faulty && input.is_log_durable) CompareLogs(input, output);
}

// The first placement with the newest log proposes, and keeps those whose logs equal its own.
void PlacementProtocol::CompareLogs(const Input& input, Output& output) {
  const LogPosition own_position = GetLogPosition(MakeReport(input));
  Members members = {GetOwnMember()};
  std::string_view reason = "all placements restarted";
  bool is_peer_earlier = true;
  for (const Member& peer : members_.placements()) {
    if (peer.node_id == node_id_) {
      is_peer_earlier = false;
      continue;
    }
    const rpc::PlacementReport* report = FindReport(peer.node_id);
    if (report == nullptr) {
      // The disks of all the others may be old.
      if (peer_reports_.empty() || KINTSUGI_SAFETY_RULE("all_logs_compared")) return;
    } else if (report->incarnation() <= peer.incarnation) {
      if (!report->is_faulty() || own_position < GetLogPosition(*report)) return;
      KINTSUGI_PROBE("placement.replaces_faulty_peer");
      reason = "it is faulty, and its log is not newer";
    } else if (report->is_faulty()) {
      reason = "all restarted, and it is faulty";
    } else if (own_position == GetLogPosition(*report)) {
      if (is_peer_earlier) return;
      members.AddPlacement({peer.node_id, report->incarnation()});
    } else if (KINTSUGI_SAFETY_RULE("newer_log_leads") ? own_position > GetLogPosition(*report)
                                                       : !is_peer_earlier) {
      reason = "all restarted, and its log is older";
    } else {
      return;
    }
  }
  HaveSameWorkers(members, members_) ? KINTSUGI_PROBE("placement.reconciled_equal")
                                     : KINTSUGI_PROBE("placement.reconciled_newer");
  output.proposal = Propose(members, reason);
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
