#include "metadata/coordinator_health.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"

namespace kintsugi::metadata {
namespace {

using Role = consensus::Raft::Role;

constexpr int kMinReportCount = 2;
// Bounds the rate of elections if every coordinator is slow as the primary.
constexpr int64_t kMinTransferIntervalUs = 5 * kMicrosecondsPerSecond;

health::Endpoint MakeEndpoint(const Node& node) {
  return {node.id, node.incarnation, node.address};
}

}  // namespace

CoordinatorHealth::CoordinatorHealth(const NodeConfig& config, EventLoop& loop,
                                     EventLoop& probe_loop, ReplicatedLog& log, Callback on_reports)
    : config_(config),
      loop_(loop),
      log_(log),
      monitor_(config, loop, probe_loop,
               {.on_reports = [this, on_reports =
                                         std::move(on_reports)](health::Reports reports) mutable {
                 reports_ = std::move(reports);
                 SupervisePrimary();
                 on_reports();
               }}) {
  monitor_.Start();
}

void CoordinatorHealth::Tick(bool is_heartbeat_due) {
  monitor_.NoteActivity();
  if (is_heartbeat_due) UpdateTopology();
  SupervisePrimary();
}

// A candidate has won the pre-vote, so it will almost certainly lead. The workers connect to it
// during the rest of the election.
void CoordinatorHealth::AnnounceCandidacy() {
  const consensus::Raft& raft = log_.raft();
  if (raft.role() != Role::kCandidate && raft.role() != Role::kLeader) return;
  if (std::exchange(announced_term_, raft.term()) == raft.term()) return;
  const Node* self = log_.state().FindNode(config_.name);
  if (self == nullptr) return;
  health::Announcement announcement;
  announcement.set_term(raft.term());
  announcement.set_node_name(self->name);
  announcement.set_address(self->address);
  UpdateTopology();
  monitor_.Announce(std::move(announcement));
}

void CoordinatorHealth::UpdateTopology() {
  const consensus::Configuration& configuration = log_.raft().configuration();
  health::Monitor::Topology topology{.cluster_id = log_.state().cluster_id};
  const bool is_voter = IsVoter(configuration, config_.name);
  log_.state().nodes.Visit([&](const Node& node) {
    if (is_voter && node.role == NodeRole::kWorker && !node.IsForgotten()) {
      topology.announcement_recipients.push_back(MakeEndpoint(node));
    }
    if (!node.IsCurrentCoordinator()) return;
    if (node.name == config_.name) {
      topology.self = MakeEndpoint(node);
    } else if (is_voter && IsVoter(configuration, node.name)) {
      topology.peers.push_back(MakeEndpoint(node));
    }
  });
  topology.report_recipients = topology.peers;
  monitor_.SetTopology(std::move(topology));
}

void CoordinatorHealth::SupervisePrimary() {
  if (reports_.empty()) return;
  const State& state = log_.state();
  const Node* self = state.FindNode(config_.name);
  const Node* primary = state.FindNode(log_.raft().leader_id());
  if (self == nullptr || primary == nullptr) return;
  const auto report_count = std::ranges::count_if(reports_, [&](const auto& entry) {
    const Node* observer = state.FindNode(entry.first);
    return observer != nullptr && FindSymptom(*observer, *primary) != health::HEALTHY;
  });
  if (report_count < kMinReportCount) return;
  // A primary with a stuck event loop cannot hand its role over, and one that still sends entries
  // cannot be voted out, so both sides act.
  if (primary != self) {
    KINTSUGI_PROBE("health.primary_suspected");
    LOG_WARNING("suspecting the primary", "primary", primary->name, "symptom",
                health::Symptom_Name(FindSymptom(*self, *primary)));
    return log_.ReportDisconnected(primary->name);
  }
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (now_us < next_transfer_time_us_ || !log_.TransferLeadership()) return;
  KINTSUGI_PROBE("health.slow_primary_resigns");
  LOG_WARNING("handing over the primary's role, because the other coordinators find this one slow");
  next_transfer_time_us_ = now_us + kMinTransferIntervalUs;
}

health::Symptom CoordinatorHealth::FindSymptom(const Node& observer, const Node& subject) const {
  const auto report = reports_.find(observer.id);
  if (report == reports_.end() || report->second.sender_incarnation() != observer.incarnation) {
    return health::HEALTHY;
  }
  return health::FindSymptom(report->second, subject.id, subject.incarnation);
}

}  // namespace kintsugi::metadata
