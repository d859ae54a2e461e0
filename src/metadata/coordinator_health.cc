#include "metadata/coordinator_health.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/placement.h"

namespace kintsugi::metadata {
namespace {

using Role = consensus::Raft::Role;

constexpr size_t kMinReportCount = 2;
// Even a mild delay slows all metadata changes, so the primary is replaced if it lasts.
constexpr double kMinSeverity = 0.1;
// The share of the timeout for a primary that is awaited, and slow but not silent.
constexpr double kAwaitedTimeoutShare = 0.1;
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
      on_reports_(std::move(on_reports)),
      monitor_(
          config, loop, probe_loop,
          {.on_reports = [this](health::Reports reports) { HandleReports(std::move(reports)); },
           .on_client_load = [this](health::ClientLoad load) { arbiter_.set_client_load(load); }}),
      arbiter_(config.failure_timeout_ms * kMicrosecondsPerMillisecond) {
  UpdateRing();
  monitor_.Start();
}

void CoordinatorHealth::Tick(bool is_heartbeat_due) {
  monitor_.NoteActivity();
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (is_heartbeat_due) UpdateTopology();
  const bool is_disturbed = health::HasRecentSuspect(arbiter_.suspects());
  if (is_heartbeat_due || is_disturbed) {
    monitor_.SendClientLoad(load_meter_.TakeSample(loop_.metrics(), is_disturbed, now_us));
  }
  arbiter_.Update(reports_, now_us);
  SupervisePrimary();
}

void CoordinatorHealth::HandleReports(health::Reports reports) {
  reports_ = std::move(reports);
  arbiter_.Update(reports_, loop_.GetMonotonicTimeUs());
  SupervisePrimary();
  on_reports_();
}

void CoordinatorHealth::UpdateRing() {
  std::vector<health::ObserverRing::Worker> workers;
  for (const NodeId id : BuildRing(log_.state())) {
    const Node& node = *log_.state().FindNode(id);
    workers.push_back({id, node.incarnation, node.rack, node.is_up,
                       std::string(health::GetMachineName(node.address))});
  }
  arbiter_.SetRing(health::ObserverRing(workers));
  arbiter_.Update(reports_, loop_.GetMonotonicTimeUs());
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
    } else if (IsVoter(configuration, node.name)) {
      topology.report_recipients.push_back(MakeEndpoint(node));
    }
  });
  if (is_voter) topology.peers = topology.report_recipients;
  monitor_.SetTopology(std::move(topology));
}

void CoordinatorHealth::SupervisePrimary() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const int64_t elapsed_us =
      std::min(now_us - std::exchange(supervised_at_us_, now_us), health::kMaxUpdateIntervalUs);
  const Node* self = log_.state().FindNode(config_.name);
  const Node* primary = log_.state().FindNode(log_.raft().leader_id());
  if (self == nullptr || primary == nullptr) return;
  const health::Condition condition = FindAgreedCondition(*primary);
  if (std::exchange(supervised_id_, primary->id) != primary->id ||
      condition.symptom == health::HEALTHY) {
    primary_slow_time_us_ = 0;
    return;
  }
  primary_slow_time_us_ += elapsed_us * std::max(condition.EstimateSeverity(), kMinSeverity);
  if (!ShouldReplacePrimary(condition)) return;
  // A primary with a stuck event loop cannot hand its role over, and one that still sends entries
  // cannot be voted out, so both sides act.
  if (primary != self) {
    KINTSUGI_PROBE("health.primary_suspected");
    LOG_WARNING("suspecting the primary", "primary", primary->name, "symptom",
                health::Symptom_Name(condition.symptom));
    return log_.ReportDisconnected(primary->name);
  }
  if (now_us < next_transfer_time_us_ || !log_.TransferLeadership()) return;
  KINTSUGI_PROBE("health.slow_primary_resigns");
  LOG_WARNING("handing over the primary's role, because the other coordinators find this one slow");
  next_transfer_time_us_ = now_us + kMinTransferIntervalUs;
}

health::Condition CoordinatorHealth::FindAgreedCondition(const Node& subject) const {
  std::vector<health::Condition> conditions;
  for (const auto& [observer_id, datagram] : reports_) {
    const Node* observer = log_.state().FindNode(observer_id);
    if (observer == nullptr || observer->role != NodeRole::kCoordinator) continue;
    const health::Condition condition = health::FindReportedCondition(
        reports_, observer_id, observer->incarnation, subject.id, subject.incarnation);
    if (condition.symptom != health::HEALTHY) conditions.push_back(condition);
  }
  if (conditions.size() < kMinReportCount) return {};
  health::Condition agreed = std::ranges::min(conditions, {}, &health::Condition::EstimateSeverity);
  // Each observer estimates the delay of PACKET_LOSS from a few lost heartbeats. The minimum of
  // such samples underestimates it, so their mean is used if all observers report that symptom.
  int64_t delay_sum_us = 0;
  for (const health::Condition& condition : conditions) {
    if (condition.symptom != health::PACKET_LOSS) return agreed;
    delay_sum_us += condition.delay_us;
  }
  agreed.delay_us = delay_sum_us / std::ssize(conditions);
  return agreed;
}

bool CoordinatorHealth::ShouldReplacePrimary(const health::Condition& condition) const {
  const double timeout_share = primary_slow_time_us_ / arbiter_.ComputePrimaryTimeoutUs();
  return timeout_share >= 1 ||
         ((condition.IsSilent() || timeout_share >= kAwaitedTimeoutShare) && IsPrimaryAwaited());
}

bool CoordinatorHealth::IsPrimaryAwaited() const {
  const State& state = log_.state();
  // A worker that is down, or chronically slow, has lost its placements already.
  bool is_awaited = std::ranges::any_of(arbiter_.suspects(), [&](const auto& entry) {
    return entry.second.is_deactivated && !entry.second.is_chronic &&
           state.FindNode(entry.first)->is_up;
  });
  if (is_awaited) return true;
  state.shards.Visit([&](const Shard& shard) { is_awaited |= shard.GetActiveCount() == 1; });
  return is_awaited;
}

}  // namespace kintsugi::metadata
