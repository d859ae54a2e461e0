#include "metadata/primary/primary.h"

#include <algorithm>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/observations.h"
#include "metadata/primary/backup_reports.h"

namespace kintsugi::metadata {
namespace {

// Time for renewals that an election delayed.
constexpr int64_t kTakeoverGraceUs = 500 * kMicrosecondsPerMillisecond;
// How long the plain tables' shard waits for workers in other racks.
constexpr int64_t kOtherRacksTimeoutUs = kMicrosecondsPerSecond;
// The primary accepts no command during a transfer, which may fail.
constexpr int64_t kTransferRetryIntervalUs = 5 * kMicrosecondsPerSecond;
// Successive failovers must not starve the repairs.
constexpr int64_t kMaxYieldTimeUs = 500 * kMicrosecondsPerMillisecond;
// The gauges need a scan of all shards, which takes 5 ms for 64,000.
constexpr int64_t kGaugeIntervalUsPerShard = 15;
// Smaller changes of free space are not worth a new snapshot on every coordinator.
constexpr uint64_t kFreeDiskResolutionBytes = 8 << 20;

}  // namespace

void UpdateSessionClocks(const Snapshot& snapshot, int64_t now_us, SessionClocks& clocks) {
  std::erase_if(clocks, [&](const auto& entry) { return !snapshot.FindSession(entry.first); });
  for (const Session& session : snapshot.sessions) {
    SessionClock& clock = clocks[session.id];
    if (clock.renewal_index != session.renewal_index) clock = {session.renewal_index, now_us};
  }
}

Primary::Primary(EventLoop& loop, const NodeConfig& config, ReplicatedLog& log,
                 PrimaryMetrics& metrics, const SessionClocks& session_clocks,
                 health::Arbiter& arbiter, const FeedHistory& feed_history,
                 PrimaryContext::Sender send)
    : term_(log.raft().term()),
      session_clocks_(session_clocks),
      context_{loop,
               config,
               log,
               metrics,
               arbiter,
               feed_history,
               std::move(send),
               loop.GetMonotonicTimeUs()},
      suspicions_(context_),
      workers_(context_, suspicions_, [this](NodeId id, const rpc::WorkerMessage& message) {
        HandleWorkerMessage(id, message);
      }) {}

Primary::~Primary() { context_.metrics.ClearGauges(); }

void Primary::Start(SnapshotPtr snapshot, ShardIndex index, AdminPassword& admin_password) {
  snapshot_ = std::move(snapshot);
  context_.index = std::move(index);
  context_.metrics.is_primary.Set(1);
  const Node* node = snapshot_->FindNode(context_.config.name);
  NodeId node_id = node != nullptr ? node->id : NodeId();
  if (snapshot_->catalog->version() == 0) {
    Command command;
    Bootstrap& bootstrap = *command.mutable_bootstrap();
    for (const CoordinatorAddress& coordinator : context_.config.coordinators) {
      bootstrap.add_coordinator_names(coordinator.name);
      bootstrap.add_coordinator_addresses(coordinator.address);
      if (coordinator.name == context_.config.name) node_id = bootstrap.coordinator_names_size();
    }
    bootstrap.set_cluster_version(GetSupportedVersions().max);
    bootstrap.set_cluster_id(context_.loop.GetRandom() | 1);
    *bootstrap.mutable_catalog() = catalog::MakeInitialCatalog(
        context_.config.admin_user, admin_password.make_verifier(bootstrap.cluster_id()));
    bootstrap.mutable_catalog()->mutable_groups(0)->set_placement_count(
        context_.config.default_placement_count);
    context_.Propose(std::move(command));
  }
  Command command;
  command.set_primary_node_id(node_id);
  command.set_keeps_copies(true);
  takeover_ticket_ = context_.Propose(std::move(command));
}

void Primary::OnApplied(SnapshotPtr snapshot, const Changes& changes,
                        std::span<const ShardChange> shard_changes) {
  const SnapshotPtr previous = std::exchange(snapshot_, std::move(snapshot));
  context_.applied_count += changes.primary_command_count;
  if (!changes.node_ids.empty()) context_.policy.reset();
  are_gauges_stale_ |= !changes.node_ids.empty() || !changes.shard_ids.empty();

  context_.index.Update(*previous, *snapshot_, shard_changes);
  workers_.OnApplied(*previous, changes, shard_changes);
  if (!planner_ && context_.IsApplied(takeover_ticket_)) {
    planner_.emplace(context_);
    scheduler_.emplace(context_);
    balancer_.emplace(context_);
  }
  if (planner_) {
    planner_->OnApplied(*previous, changes);
    scheduler_->OnApplied(*previous, changes);
    balancer_->OnApplied(*previous, changes);
  }
  if (!changes.node_ids.empty()) PlacePlainShard();
  if (!changes.node_ids.empty()) UpdateSuspicions();
  for (NodeId id : changes.node_ids) {
    if (previous->FindNode(id) == nullptr && snapshot_->FindNode(id)->IsCurrentCoordinator()) {
      SendAllObservations(id);
    }
  }
  UpdateClusterReport(/*is_forced=*/false);
  LogPlacementEvents(changes);
}

void Primary::LogPlacementEvents(const Changes& changes) {
  if (changes.placement_events.empty()) return;
  for (const Changes::PlacementEvent& event : changes.placement_events) {
    if (event.state == "inactive") context_.metrics.placements_deactivated.Add();
  }
  // In the background, because a lost rack has thousands of lines and failover must not wait.
  context_.loop.RunInBackground(
      Lane::kBulk,
      [snapshot = snapshot_, events = changes.placement_events] {
        for (const Changes::PlacementEvent& event : events) {
          KINTSUGI_LOG(event.state == "distrusted" || event.state == "diverged" ? LogLevel::kError
                                                                                : LogLevel::kInfo,
                       "placement changed", "shard_id", event.shard_id, "worker",
                       snapshot->GetNodeName(event.node_id), "state", event.state, "epoch",
                       event.epoch, "reason", event.reason);
        }
      },
      [] {});
}

void Primary::UpdateSuspicions() {
  context_.arbiter.set_has_degraded_shards(!planner_ || planner_->degraded_count() > 0);
  const SuspicionTracker::Outcome outcome = suspicions_.Update();
  if (outcome.is_changed) workers_.SendHealthConfigs();
  HandleRecovery(outcome.recovered_ids);
}

void Primary::SuperviseProgress() {
  const ProgressTracker::Outcome outcome = progress_.Update();
  if (outcome.is_changed) workers_.SendHealthConfigs();
  HandleRecovery(outcome.recovered_ids);
  const int64_t now_us = context_.GetTimeUs();
  if (now_us < next_transfer_time_us_ || !progress_.IsPrimaryIsolated()) return;
  next_transfer_time_us_ = now_us + kTransferRetryIntervalUs;
  if (!context_.log.TransferLeadership()) return;
  KINTSUGI_PROBE("metadata.isolated_primary_resigns");
  LOG_WARNING(
      "handing over the primary's role, because needed workers reach only other coordinators");
}

void Primary::HandleRecovery(const std::vector<NodeId>& worker_ids) {
  if (!planner_ || worker_ids.empty()) return;
  for (const NodeId id : worker_ids) planner_->HandleRecovery(id);
  scheduler_->RetryPostponedCutovers();
}

void Primary::Tick() {
  UpdateSuspicions();
  ExpireSessions();
  workers_.Tick();
  confirmer_.Tick();
  zone_publisher_.Tick();
  SuperviseProgress();
  PlacePlainShard();
  context_.FlushBatch();
  if (!planner_ || IsYieldingToFailover()) return;
  planned_at_us_ = context_.GetTimeUs();
  planner_->Tick();
  scheduler_->Tick();
  balancer_->Tick(planner_->is_busy(), scheduler_->has_tasks());
  context_.FlushBatch();
  if (context_.reachability.UpdateProbedWorkers(context_.GetTimeUs())) {
    UpdateClusterReport(/*is_forced=*/false);
  }
}

bool Primary::IsYieldingToFailover() const {
  return workers_.gate().IsLargeFailoverRunning() &&
         context_.GetTimeUs() - planned_at_us_ < kMaxYieldTimeUs;
}

void Primary::ExpireSessions() {
  const int64_t now_us = context_.GetTimeUs();
  if (now_us - context_.started_at_us < kTakeoverGraceUs) return;
  std::erase_if(expiring_sessions_,
                [&](const auto& entry) { return !session_clocks_.contains(entry.first); });
  for (const auto& [id, clock] : session_clocks_) {
    const int64_t lease_ms = snapshot_->FindSession(id)->lease_ms;
    const int64_t lease_us =
        (lease_ms != 0 ? lease_ms : context_.config.session_lease_ms) * kMicrosecondsPerMillisecond;
    if (now_us - clock.applied_at_us < lease_us ||
        std::exchange(expiring_sessions_[id], clock.renewal_index) == clock.renewal_index) {
      continue;
    }
    LOG_WARNING("expiring a session", "session_id", id, "coordinator",
                snapshot_->GetNodeName(snapshot_->FindSession(id)->node_id));
    context_.metrics.sessions_expired.Add();
    Command command;
    command.mutable_session_expiry()->set_session_id(id);
    command.mutable_session_expiry()->set_renewal_index(clock.renewal_index);
    context_.log.Append(std::move(command));
  }
}

void Primary::PlacePlainShard() {
  const State& state = context_.state();
  const Shard* shard = state.FindShard(kPlainShardId);
  if (shard == nullptr || shard->epoch != 0 || !context_.IsApplied(plain_shard_ticket_)) return;
  Result<GroupPlacement> placement = context_.GetPolicy().PlaceGroup(
      state, catalog::kPlainColocationId, 1, shard->placement_count);
  if (!placement.ok()) return;
  if (first_worker_at_us_ == 0) first_worker_at_us_ = context_.GetTimeUs();
  std::set<Node::RackKey> racks;
  for (const auto* ids : {&placement->leader_node_ids(), &placement->follower_node_ids(),
                          &placement->second_follower_node_ids()}) {
    if (!ids->empty() && ids->at(0) != 0) racks.insert(state.FindNode(ids->at(0))->GetRackKey());
  }
  if (racks.size() < shard->placement_count &&
      context_.GetTimeUs() - first_worker_at_us_ < kOtherRacksTimeoutUs) {
    return;
  }
  Command command;
  *command.mutable_plain_placement() = *std::move(placement);
  plain_shard_ticket_ = context_.Propose(std::move(command));
}

void Primary::AcceptWorker(std::unique_ptr<rpc::Channel> channel) {
  if (const Node* node = snapshot_->FindNode(channel->peer_name()))
    progress_.HandleConnection(node->id);
  workers_.registrar().Accept(std::move(channel));
}

void Primary::HandleRedirect(const std::string& worker_name) {
  if (const Node* node = snapshot_->FindNode(worker_name)) progress_.HandleRedirect(node->id);
}

void Primary::HandleWorkerMessage(NodeId node_id, const rpc::WorkerMessage& message) {
  const State& state = context_.state();
  if (message.has_inventory()) confirmer_.HandleInventory(node_id, message.inventory());
  if (planner_) planner_->HandleWorkerMessage(node_id);
  if (balancer_ && message.has_load()) balancer_->HandleLoadReport(node_id, message.load());
  for (const rpc::ShardSize& size : message.shard_sizes()) {
    const Shard* shard = state.FindShard(size.shard_id());
    if (shard != nullptr && shard->IsActiveOn(node_id)) *new_observations_.add_shard_sizes() = size;
  }
  for (const rpc::RepairReport& report : message.repair_reports()) {
    const Repair* repair = state.repairs.Find(report.repair_id());
    if (repair == nullptr || repair->has_ended() || !scheduler_) continue;
    scheduler_->HandleReport(node_id, report);
    if (report.phase() <= rpc::CUTOVER) *new_observations_.add_repairs() = report;
  }
  HandleBackupReports(context_, node_id, message, new_observations_);
  if (message.wall_time_us() != 0) worker_clocks_.RecordTime(node_id, message.wall_time_us());
  if (message.has_faults()) {
    rpc::WorkerFaults faults = message.faults();
    progress_.HandleFaults(node_id, faults);
    rpc::WorkerFaults no_faults;
    no_faults.set_node_id(node_id);
    const rpc::WorkerFaults* known_faults = state.observations.faults.Find(node_id);
    if (faults.SerializeAsString() !=
        (known_faults != nullptr ? *known_faults : no_faults).SerializeAsString()) {
      *new_observations_.add_faults() = std::move(faults);
    }
  }
  const Observations::FreeDisk* known = state.observations.free_disk.Find(node_id);
  const uint64_t free_bytes = message.free_disk_bytes();
  const auto is_different = [](uint64_t left_bytes, uint64_t right_bytes) {
    return left_bytes / kFreeDiskResolutionBytes != right_bytes / kFreeDiskResolutionBytes;
  };
  if (free_bytes != 0 && (known == nullptr || is_different(known->free_bytes, free_bytes) ||
                          is_different(known->reserved_bytes, message.reserved_disk_bytes()) ||
                          known->reserved_catalog_version != message.reserved_catalog_version())) {
    FreeDisk& disk = *new_observations_.add_free_disk();
    disk.set_node_id(node_id);
    disk.set_free_bytes(free_bytes);
    // Rounded down, because no update follows when a small reservation ends.
    disk.set_reserved_bytes(message.reserved_disk_bytes() / kFreeDiskResolutionBytes *
                            kFreeDiskResolutionBytes);
    disk.set_reserved_catalog_version(message.reserved_catalog_version());
  }
}

void Primary::HandleAppliedReport(NodeId from, const AppliedReport& report) {
  progress_.HandleAppliedReport(from, report);
  HandleCoordinatorReport(context_, from, report, new_observations_);
  AppliedReport& known = applied_reports_[from];
  if (known.session_id() == report.session_id() && known.applied_index() > report.applied_index()) {
    return;
  }
  known = report;
  context_.reachability.HandleReport(from, report, context_.GetTimeUs());
  UpdateClusterReport(/*is_forced=*/false);
}

// A session that opens later starts from a later state, so a report stays true forever.
void Primary::UpdateClusterReport(bool is_forced) {
  AppliedReport report;
  report.set_applied_index(snapshot_->index);
  std::set<LockId> undrained_ids;
  LogIndex control_applied_index = snapshot_->index;
  for (const Session& session : snapshot_->sessions) {
    const AppliedReport& member = applied_reports_[session.node_id];
    if (member.session_id() != session.id) return;
    report.set_applied_index(std::min(report.applied_index(), member.applied_index()));
    control_applied_index =
        std::min<LogIndex>(control_applied_index, member.control_applied_index());
    undrained_ids.insert(member.undrained_lock_ids().begin(), member.undrained_lock_ids().end());
  }
  report.mutable_undrained_lock_ids()->Add(undrained_ids.begin(), undrained_ids.end());
  context_.reachability.AddProbedWorkers(report);
  context_.everywhere_applied_index = report.applied_index();
  if (scheduler_) scheduler_->OnAppliedEverywhere();
  if (!is_forced && report.SerializeAsString() == cluster_report_.SerializeAsString()) return;
  CoordinatorMessage message;
  *message.mutable_cluster_report() = cluster_report_ = report;
  message.mutable_cluster_report()->set_control_applied_index(control_applied_index);
  SendToCoordinators(message);
}

void Primary::SendToCoordinators(const CoordinatorMessage& message) {
  snapshot_->nodes.Visit([&](const Node& node) {
    if (node.IsCurrentCoordinator()) context_.send(node.id, message);
  });
}

void Primary::UpdateGauges() {
  const State& state = context_.state();
  int64_t down_count = 0;
  int64_t unreachable_count = 0;
  int64_t unavailable_count = 0;
  int64_t unwitnessed_count = 0;
  state.nodes.Visit([&](const Node& node) {
    down_count += node.role == NodeRole::kWorker && node.membership != REMOVED && !node.is_up;
    unreachable_count += node.is_up && context_.unreachable_ids.contains(node.id);
  });
  state.shards.Visit([&](const Shard& shard) {
    unwitnessed_count += shard.GetActiveCount() == 1 && !shard.members.HasWitness();
    unavailable_count += !state.DescribeUnavailability(shard).empty();
  });
  context_.metrics.workers_down.Set(down_count);
  context_.metrics.workers_unreachable.Set(unreachable_count);
  context_.metrics.shards_without_witness.Set(unwitnessed_count);
  context_.metrics.shards_unavailable.Set(unavailable_count);
  context_.metrics.shards_degraded.Set(static_cast<int64_t>(planner_->degraded_count()));
}

void Primary::BroadcastState() {
  UpdateClusterReport(/*is_forced=*/true);
  if (planner_ && context_.GetTimeUs() >= next_gauge_time_us_ && !IsYieldingToFailover() &&
      std::exchange(are_gauges_stale_, false)) {
    UpdateGauges();
    next_gauge_time_us_ =
        context_.GetTimeUs() + kGaugeIntervalUsPerShard * std::ssize(snapshot_->shards);
  }
  new_observations_.set_worker_time_us(
      worker_clocks_.TakeUpdateUs(context_.state(), context_.GetTimeUs()));
  if (new_observations_.ByteSizeLong() == 0) return;
  are_gauges_stale_ |= !new_observations_.faults().empty();
  CoordinatorMessage message;
  *message.mutable_observations() = std::exchange(new_observations_, {});
  SendToCoordinators(message);
}

void Primary::SendAllObservations(NodeId to) {
  CoordinatorMessage message;
  *message.mutable_observations() = ExportObservations(context_.state().observations);
  context_.send(to, message);
}

}  // namespace kintsugi::metadata
