#include "metadata/coordinator_health.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/placement.h"

namespace kintsugi::metadata {
namespace {

using Role = consensus::Raft::Role;

// The arbiter reads all reports, of which hundreds change each second in a large, noisy cluster.
constexpr int64_t kReportIntervalUsPerWorker = 10;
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
      arbiter_(config.failure_timeout_ms * kMicrosecondsPerMillisecond),
      primary_arbiter_(config.failure_timeout_ms * kMicrosecondsPerMillisecond),
      report_timer_(loop) {
  UpdateRing();
  monitor_.Start();
}

void CoordinatorHealth::Tick(bool is_heartbeat_due) {
  monitor_.NoteActivity();
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (is_heartbeat_due) UpdateTopology();
  // The primary sets it from its planner. A successor acts on its own verdicts at once.
  if (is_heartbeat_due && log_.raft().role() != Role::kLeader && !arbiter_.suspects().empty()) {
    arbiter_.set_has_degraded_shards(degraded_shard_count_ != 0);
  }
  const bool is_disturbed = health::HasRecentSuspect(arbiter_.suspects());
  if (is_heartbeat_due || is_disturbed) {
    monitor_.SendClientLoad(load_meter_.TakeSample(loop_.metrics(), is_disturbed, now_us));
  }
  arbiter_.Update(reports_, now_us);
  SupervisePrimary();
}

void CoordinatorHealth::CountShard(const Shard* shard, int delta) {
  if (shard == nullptr || shard->epoch == 0) return;  // Changes omits shards that are not placed.
  if (!shard->HasAllPlacements()) degraded_shard_count_ += delta;
  if (shard->GetActiveCount() == 1) sole_placement_count_ += delta;
}

void CoordinatorHealth::CountShards() {
  degraded_shard_count_ = sole_placement_count_ = 0;
  log_.state().shards.Visit([this](const Shard& shard) { CountShard(&shard, +1); });
}

void CoordinatorHealth::UpdateShardCounts(std::span<const ShardChange> changes) {
  for (const ShardChange& change : changes) {
    CountShard(change.previous, -1);
    CountShard(change.current, +1);
  }
}

void CoordinatorHealth::HandleReports(health::Reports reports) {
  reports_ = std::move(reports);
  if (report_timer_.is_pending()) return;
  const int64_t delay_us = next_report_time_us_ - loop_.GetMonotonicTimeUs();
  if (delay_us <= 0) return JudgeReports();
  report_timer_.Start(delay_us, [this] { JudgeReports(); });
}

void CoordinatorHealth::JudgeReports() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  next_report_time_us_ = now_us + kReportIntervalUsPerWorker * std::ssize(arbiter_.ring());
  arbiter_.Update(reports_, now_us);
  SupervisePrimary();
  on_reports_();
}

void CoordinatorHealth::UpdateRing() {
  std::vector<health::ObserverRing::Worker> workers;
  for (const NodeId id : BuildRing(log_.state())) {
    const Node& node = *log_.state().FindNode(id);
    workers.push_back({id, node.incarnation, fmt::format("{}/{}", node.zone, node.rack), node.is_up,
                       std::string(health::GetMachineName(node.address)), node.zone});
  }
  arbiter_.SetRing(health::ObserverRing(workers));
  arbiter_.Update(reports_, loop_.GetMonotonicTimeUs());
}

void CoordinatorHealth::UpdateTopology() {
  const consensus::Configuration& configuration = log_.raft().configuration();
  health::Monitor::Topology topology{.cluster_id = log_.state().cluster_id};
  const bool is_voter = IsVoter(configuration, config_.name);
  log_.state().nodes.Visit([&](const Node& node) {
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
  const Node* self = log_.state().FindNode(config_.name);
  const Node* primary = log_.state().FindNode(log_.raft().leader_id());
  if (self == nullptr || primary == nullptr) return;
  const health::Condition condition = FindAgreedCondition(*primary);
  health::PrimaryArbiter::Input input{.primary_id = primary->id, .condition = condition};
  if (condition.symptom != health::HEALTHY) DescribeCluster(input);
  if (!primary_arbiter_.Update(input, now_us)) return;
  // A primary with a stuck event loop cannot hand its role over, and one that still sends entries
  // cannot be voted out, so both sides act.
  if (primary != self) {
    KINTSUGI_PROBE("health.primary_suspected");
    LOG_WARNING("suspecting the primary", "primary", primary->name, "symptom",
                health::Symptom_Name(condition.symptom));
    return log_.ReportAgreedFailure(primary->name);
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
  const auto voter_count =
      std::ranges::count_if(log_.raft().configuration().voters(),
                            [](const consensus::Member& voter) { return !voter.is_standby(); });
  return health::FindAgreedPrimaryCondition(std::move(conditions),
                                            std::max<int64_t>(voter_count - 1, 0));
}

void CoordinatorHealth::DescribeCluster(health::PrimaryArbiter::Input& input) const {
  input.timeout_us = arbiter_.ComputePrimaryTimeoutUs();
  input.is_cluster_noisy = arbiter_.IsClusterNoisy();
  input.is_failover_waiting = arbiter_.IsAnyRackPartlySilent();
  input.may_be_awaited = sole_placement_count_ != 0;
  for (const auto& [id, verdict] : arbiter_.suspects()) {
    // A worker that is down, or chronically slow, has lost its placements already.
    if (verdict.is_chronic || !log_.state().FindNode(id)->is_up) continue;
    input.is_failover_waiting |= verdict.is_silent;
    // The election for a silent worker overlaps the wait for its deactivation.
    input.may_be_awaited |= verdict.is_deactivated || arbiter_.IsSilent(id);
  }
}

}  // namespace kintsugi::metadata
