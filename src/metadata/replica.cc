#include "metadata/replica.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "common/log.h"
#include "health/stall_timeout.h"
#include "metadata/observations.h"
#include "metadata/time_zones.h"

namespace kintsugi::metadata {
namespace {

constexpr size_t kMaxWaitingWorkerCount = 4096;
// A lead must be reported until the archivers have written a point.
constexpr int64_t kClockLeadRetentionUs = 1500 * kMicrosecondsPerMillisecond;
constexpr int64_t kShutdownTimeoutUs = 1500 * kMicrosecondsPerMillisecond;

bool AreEqual(const AppliedReport& left, const AppliedReport& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

// The primary also logs each placement, but later. See bench/machines/failover_timeline.py.
void LogDeactivations(const Changes& changes) {
  const auto count =
      std::ranges::count(changes.placement_events, "inactive", &Changes::PlacementEvent::state);
  if (count != 0) LOG_INFO("applied deactivations", "placement_count", count);
}

}  // namespace

Replica::Replica(EventLoop& loop, EventLoop& probe_loop, const NodeConfig& config,
                 FileSystem& file_system, SharedState& shared_state, AdminPassword admin_password,
                 Callback on_published)
    : loop_(loop),
      probe_loop_(probe_loop),
      config_(config),
      file_system_(file_system),
      shared_state_(shared_state),
      admin_password_(std::move(admin_password)),
      on_published_(std::move(on_published)),
      primary_metrics_(loop.metrics()),
      term_metric_(loop.metrics().AddGauge("kintsugi_raft_term", "Rises with each election.")),
      applied_index_metric_(loop.metrics().AddGauge("kintsugi_raft_applied_index",
                                                    "The last applied metadata entry.")),
      is_recovering_metric_(loop.metrics().AddGauge(
          "kintsugi_raft_is_recovering", "1 from a start until the coordinator may vote.")),
      is_write_failing_metric_(loop.metrics().AddGauge(
          "kintsugi_raft_write_failing", "1 while the coordinator cannot write its metadata log.")),
      ready_at_us_(loop.GetMonotonicTimeUs()),
      snapshot_(shared_state.publication.snapshot) {}

Status Replica::Listen(const rpc::Credentials& credentials) {
  server_ = std::make_unique<rpc::ChannelServer>(loop_, credentials);
  server_->SetHandler(rpc::Service::kRaft, [this](std::unique_ptr<rpc::Channel> channel) {
    member_->network().Accept(std::move(channel));
  });
  server_->SetHandler(rpc::Service::kControl, [this](std::unique_ptr<rpc::Channel> channel) {
    AcceptWorker(std::move(channel));
  });
  server_->SetHandler(rpc::Service::kStandby, [this](std::unique_ptr<rpc::Channel> channel) {
    standby_workers_.Accept(std::move(channel));
  });
  server_->SetHandler(rpc::Service::kInit, [this](std::unique_ptr<rpc::Channel> channel) {
    AcceptInitializer(std::move(channel));
  });
  return AttributeToSetting("listen_address", server_->Listen(config_.listen_address));
}

void Replica::AcceptInitializer(std::unique_ptr<rpc::Channel> channel) {
  const auto entry = initializers_.insert(initializers_.end(), std::move(channel));
  auto answer = [this, entry](std::string_view bytes, std::string_view /*payload*/) {
    InitRequest request;
    if (!rpc::ParseMessage(bytes, request)) return;
    if (request.authorizes_creation()) member_->AuthorizeCreation();
    InitStatus status;
    status.set_cluster_id(member_->network().cluster().id());
    status.set_has_session(session_->session_id() != 0);
    for (const auto& [name, address] : config_.coordinators) status.add_coordinator_names(name);
    (*entry)->Send(status);
  };
  (*entry)->Start({answer, [this, entry](const Status&) { initializers_.erase(entry); }});
}

Status Replica::Start(const rpc::Credentials& credentials) {
  RETURN_IF_ERROR(Listen(credentials));
  member_ = std::make_unique<RaftMember>(
      loop_, config_, credentials,
      RaftMember::Handlers{
          [this](const std::string& from, CoordinatorMessage& message) {
            HandleMessage(from, message);
          },
          [this](const std::string& peer_name) { HandleConnected(peer_name); },
          [this](const Changes& changes, bool was_restored) { OnProgress(changes, was_restored); },
          [this](bool is_heartbeat_due) { Tick(is_heartbeat_due); },
          [this] { return ReachesWorkers(); }});
  RETURN_IF_ERROR(member_->Start(file_system_));
  log_ = &member_->log();
  health_ = std::make_unique<CoordinatorHealth>(config_, loop_, probe_loop_, *log_, [this] {
    if (primary_ != nullptr) primary_->UpdateSuspicions();
  });
  session_ = std::make_unique<SessionKeeper>(
      loop_, config_, log_->state(), shared_state_, admin_password_, [this](CommandBatch batch) {
        CoordinatorMessage message;
        *message.mutable_forwarded_commands() = std::move(batch);
        SendTo(log_->raft().leader_id(), std::move(message));
      });
  return {};
}

void Replica::Tick(bool is_heartbeat_due) {
  session_->Tick();
  has_seen_live_session_ |= session_->session_id() != 0;
  health_->Tick(is_heartbeat_due);
  for (Command& renewal : std::exchange(batched_renewals_, {})) log_->Append(std::move(renewal));
  if (primary_ != nullptr && has_seen_live_session_) primary_->registrar().NoteLiveSession();
  if (primary_ != nullptr) primary_->Tick();
  if (is_heartbeat_due) {
    ReportApplied(/*is_forced=*/true);
    if (primary_ != nullptr) primary_->BroadcastState();
    Publish();
    standby_workers_.CloseSilentChannels();
    if (log_->raft().role() == consensus::Raft::Role::kFollower &&
        !log_->raft().leader_id().empty() && IsVoter(log_->raft().configuration(), config_.name)) {
      BuildShardIndex();
    }
  }
  // An operator restarts the next voter once this one is ready, so it must count toward a quorum.
  const bool is_recovering = log_->raft().role() == consensus::Raft::Role::kRecovering;
  if (!AreMostWorkersSilent()) reached_workers_at_us_ = loop_.GetMonotonicTimeUs();
  loop_.metrics().set_ready(!is_recovering && !IsCutOffFromWorkers() &&
                            loop_.GetMonotonicTimeUs() < session_->lease_expiry_us());
  // A deployment may start its workers, or run init, only once /health names that step.
  member_->set_awaits_first_worker(MayHaveOldDisks() && primary_->registrar().AwaitsWorkers() &&
                                   primary_->MayOpenSessions() && !snapshot_->IsOutdated());
  const char* awaited_step = nullptr;
  if (member_->IsAwaitingInit()) {
    awaited_step = "kintsugi init";
  } else if (is_recovering ? AwaitsOnlyWorkers() : member_->IsPrimaryAwaitingFirstWorker()) {
    awaited_step = "a worker";
  }
  loop_.metrics().set_awaited_step(awaited_step);
  is_recovering_metric_.Set(is_recovering && !member_->IsAwaitingInit());
  is_write_failing_metric_.Set(log_->write_status().ok() ? 0 : 1);
  if (loop_.metrics().is_ready()) ready_at_us_ = loop_.GetMonotonicTimeUs();
  if (is_heartbeat_due && loop_.GetMonotonicTimeUs() - ready_at_us_ >
                              2 * config_.session_lease_ms * kMicrosecondsPerMillisecond) {
    LOG_WARNING("this coordinator is not serving", "reason", DescribeUnavailability());
  }
}

// A worker that answers no coordinator does not count, since another coordinator is no help.
bool Replica::AreMostWorkersSilent() const {
  if (sent_report_.silent_worker_ids().empty()) return false;
  size_t worker_count = 0;
  size_t silent_count = 0;
  snapshot_->nodes.Visit([&](const Node& node) {
    const rpc::WorkerFaults* faults = snapshot_->observations.faults.Find(node.id);
    if (node.role != NodeRole::kWorker || !node.is_up) return;
    if (faults != nullptr && faults->is_unreachable()) return;
    ++worker_count;
    silent_count += absl::c_binary_search(sent_report_.silent_worker_ids(), node.id) ? 1 : 0;
  });
  return 2 * silent_count > worker_count;
}

// The primary takes one stall timeout to find a worker unreachable.
bool Replica::IsCutOffFromWorkers() const {
  return AreMostWorkersSilent() && loop_.GetMonotonicTimeUs() - reached_workers_at_us_ >
                                       2 * health::GetStallTimeoutUs(config_);
}

std::vector<NodeId> Replica::ListProbedWorkers() const {
  const auto& requested_ids = cluster_report_.probed_worker_ids();
  if (!member_->IsCutOffFromLeader()) return {requested_ids.begin(), requested_ids.end()};
  std::vector<NodeId> worker_ids;
  snapshot_->nodes.Visit([&](const Node& node) {
    if (node.role == NodeRole::kWorker && node.is_up) worker_ids.push_back(node.id);
  });
  return worker_ids;
}

bool Replica::ReachesWorkers() const {
  if (!member_->IsCutOffFromLeader()) return false;
  const std::vector<NodeId> up_ids = ListProbedWorkers();
  const auto is_up = [&](NodeId id) { return absl::c_binary_search(up_ids, id); };
  const auto has_answered = [this](NodeId id) {
    return absl::c_binary_search(sent_report_.reachable_worker_ids(), id);
  };
  if (2 * std::ranges::count_if(up_ids, has_answered) <= std::ssize(up_ids)) return false;
  bool reaches_all_shards = true;
  snapshot_->shards.Visit([&](const Shard& shard) {
    const auto placements = shard.members.placements();
    reaches_all_shards &= std::ranges::any_of(placements, has_answered, &Member::node_id) ||
                          std::ranges::none_of(placements, is_up, &Member::node_id);
  });
  return reaches_all_shards;
}

// Not while another voter has answered: an operator would then restart that one too.
bool Replica::AwaitsOnlyWorkers() const {
  return config_.coordinators.size() == 1 && !log_->raft().has_recovery_answer();
}

void Replica::WaiveCoordinator(NodeId node_id) {
  const std::string name(log_->state().GetNodeName(node_id));
  LOG_WARNING("an operator declared a coordinator lost", "peer", name);
  member_->WaiveMember(name);
}

void Replica::WithdrawWaiver(NodeId node_id) {
  member_->WithdrawWaiver(std::string(log_->state().GetNodeName(node_id)));
}

void Replica::Shutdown(Callback done) {
  on_shutdown_ = std::move(done);
  shutdown_deadline_us_ = loop_.GetMonotonicTimeUs() + kShutdownTimeoutUs;
  session_->Close();
  Publish();
}

// The session ends first, because the leader accepts no command during a transfer.
void Replica::ContinueShutdown() {
  const consensus::Raft& raft = log_->raft();
  bool is_done = session_->session_id() == 0 &&
                 (raft.role() != consensus::Raft::Role::kLeader || !log_->raft().CanTransfer());
  if (is_done || loop_.GetMonotonicTimeUs() >= shutdown_deadline_us_) {
    loop_.Post(std::exchange(on_shutdown_, nullptr));
  } else if (session_->session_id() == 0 && raft.CanPropose()) {
    log_->TransferLeadership();
  }
}

void Replica::SendTo(const std::string& to, CoordinatorMessage message) {
  if (to == config_.name) return HandleMessage(to, message);
  member_->network().Send(to, message);
}

NodeId Replica::FindCoordinatorId(const std::string& name) const {
  const auto found = coordinator_ids_.find(name);
  return found != coordinator_ids_.end() ? found->second : NodeId();
}

bool Replica::MayHaveOldDisks() const {
  return !has_seen_live_session_ && primary_ != nullptr &&
         (primary_->registrar().AwaitsWorkers() || !primary_->registrar().awaited_names().empty());
}

void Replica::AppendForwardedCommands(const std::string& from, CommandBatch& batch) {
  const bool is_from_voter = IsVoter(log_->raft().configuration(), from);
  const bool accepts_renewals =
      primary_ == nullptr || primary_->AcceptsRenewals(FindCoordinatorId(from));
  for (Command& command : *batch.mutable_commands()) {
    if (IsPrimaryCommand(command) || log_->IsBacklogged()) continue;
    const bool opens_session =
        command.has_session_renewal() && command.session_renewal().session_id() == 0;
    has_seen_live_session_ |= command.session_renewal().session_id() != 0;
    if (opens_session && (primary_ == nullptr || !primary_->MayOpenSessions() ||
                          MayHaveOldDisks() || log_->state().IsOutdated())) {
      continue;
    }
    if (command.has_session_renewal() && !accepts_renewals) continue;
    if (command.session_renewal().session_id() != 0 && !is_from_voter) {
      batched_renewals_.push_back(std::move(command));
    } else {
      log_->Append(std::move(command));
    }
  }
}

void Replica::HandleMessage(const std::string& from, CoordinatorMessage& message) {
  switch (message.body_case()) {
    case CoordinatorMessage::kForwardedCommands:
      return AppendForwardedCommands(from, *message.mutable_forwarded_commands());
    case CoordinatorMessage::kAppliedReport:
      if (primary_ != nullptr)
        primary_->HandleAppliedReport(FindCoordinatorId(from), message.applied_report());
      return;
    case CoordinatorMessage::kClusterReport:
      session_->OnAppliedEverywhere(message.cluster_report().control_applied_index());
      if (message.cluster_report().applied_index() >= cluster_report_.applied_index()) {
        cluster_report_ = message.cluster_report();
        Publish();
      }
      return;
    case CoordinatorMessage::kObservations:
      ApplyObservations(message.observations(), log_->state(), log_->observations());
      are_observations_changed_ = true;
      return;
    case CoordinatorMessage::kRedirectedWorkerName:
      if (primary_ != nullptr) primary_->HandleRedirect(message.redirected_worker_name());
      return;
    case CoordinatorMessage::kRaft:
    case CoordinatorMessage::kHeartbeat:
    case CoordinatorMessage::BODY_NOT_SET:
      return;
  }
}

void Replica::HandleConnected(const std::string& peer_name) {
  if (peer_name == log_->raft().leader_id()) session_->Resend();
  if (primary_ != nullptr) primary_->SendAllObservations(FindCoordinatorId(peer_name));
}

bool Replica::IsBecomingPrimary() const {
  return primary_ == nullptr && (log_->raft().role() == consensus::Raft::Role::kCandidate ||
                                 log_->raft().role() == consensus::Raft::Role::kLeader);
}

void Replica::AcceptWorker(std::unique_ptr<rpc::Channel> channel) {
  channel->ResumeReading();
  if (primary_ != nullptr) return primary_->AcceptWorker(std::move(channel));
  channel->Start({[](std::string_view, std::string_view) {}, [](const Status&) {}});
  if (IsBecomingPrimary()) {
    channel->PauseReading();
    if (waiting_workers_.size() == kMaxWaitingWorkerCount) waiting_workers_.pop_front();
    return waiting_workers_.push_back(std::move(channel));
  }
  const consensus::Raft& raft = log_->raft();
  if (member_->ListAwaitedNames().contains(channel->peer_name())) {
    rpc::PrimaryMessage message;
    message.set_is_voter_awaited(true);
    channel->Send(message);
  }
  if (!raft.leader_id().empty() && IsVoter(raft.configuration(), config_.name)) {
    CoordinatorMessage message;
    message.set_redirected_worker_name(channel->peer_name());
    SendTo(raft.leader_id(), std::move(message));
  }
  SendNotPrimary(*channel, log_->state().FindNode(FindCoordinatorId(log_->raft().leader_id())));
}

void Replica::Submit(Command command, SessionKeeper::ResultHandler on_result) {
  if (!on_result) return session_->Submit(std::move(command), nullptr);
  session_->Submit(std::move(command),
                   [this, on_result = std::move(on_result)](Result<CommandResult> result) mutable {
                     finished_commands_.emplace_back([on_result = std::move(on_result),
                                                      result]() mutable { on_result(result); });
                   });
  if (!finished_commands_.empty()) Publish();
}

void Replica::ReportApplied(bool is_forced) {
  AppliedReport report;
  report.set_session_id(session_->session_id());
  report.set_applied_index(snapshot_->index);
  std::vector<NodeId> reachable_ids = shared_state_.publication.probed_worker_ids;
  std::set<NodeId> silent_ids;
  std::set<NodeId> answering_ids;
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  if (now_us >= commit_time_offset_expiry_us_) commit_time_offset_us_ = 0;
  for (SharedState::LoopState& loop : shared_state_.loops) {
    std::lock_guard lock(loop.mutex);
    if (const int64_t offset_us = std::exchange(loop.commit_time_offset_us, 0);
        offset_us > commit_time_offset_us_) {
      commit_time_offset_us_ = offset_us;
      commit_time_offset_expiry_us_ = now_us + kClockLeadRetentionUs;
    }
    silent_ids.insert(loop.silent_worker_ids.begin(), loop.silent_worker_ids.end());
    // Only the first loop's WorkerProber keeps testing the network.
    if (&loop == &shared_state_.loops.front()) {
      answering_ids.insert(loop.reachable_worker_ids.begin(), loop.reachable_worker_ids.end());
    }
    report.set_applied_index(std::min(report.applied_index(), loop.applied_index));
    for (LockId id : loop.undrained_lock_ids) report.add_undrained_lock_ids(id);
    std::erase_if(reachable_ids, [&loop](NodeId id) {
      return !std::ranges::binary_search(loop.reachable_worker_ids, id);
    });
  }
  report.mutable_reachable_worker_ids()->Add(reachable_ids.begin(), reachable_ids.end());
  for (const NodeId id : silent_ids) {
    if (!answering_ids.contains(id)) report.add_silent_worker_ids(id);
  }
  session_->OnAppliedByLoops(report.applied_index());
  if (!is_forced && AreEqual(report, sent_report_)) return;
  sent_report_ = report;
  report.set_control_applied_index(snapshot_->index);
  report.set_commit_time_us(commit_time_offset_us_ + now_us);
  {
    const std::lock_guard lock(shared_state_.mutex);
    if (!shared_state_.backup_report.error().empty()) {
      *report.mutable_backup_report() = shared_state_.backup_report;
    }
  }
  CoordinatorMessage message;
  *message.mutable_applied_report() = std::move(report);
  SendTo(log_->raft().leader_id(), std::move(message));
}

void Replica::OnProgress(const Changes& changes, bool was_restored) {
  const consensus::Raft& raft = log_->raft();
  const bool has_applied = log_->state().index != snapshot_->index || was_restored;
  const SnapshotPtr previous = snapshot_;
  std::vector<ShardChange> shard_changes;
  SnapshotPtr
      current;  // Keeps the shards of `shard_changes`, since Publish() may replace snapshot_.
  if (has_applied) {
    if (log_->state().time_zones != snapshot_->time_zones)
      InstallTimeZones(*log_->state().time_zones);
    snapshot_ = current = std::make_shared<const State>(log_->state());
    are_observations_changed_ = false;
    applied_index_metric_.Set(static_cast<int64_t>(snapshot_->index));
    if (was_restored || !changes.node_ids.empty()) {
      IndexCoordinators();
      health_->UpdateRing();
    }
    UpdateSessionClocks(*snapshot_, loop_.GetMonotonicTimeUs(), session_clocks_);
    session_->OnApplied(changes, was_restored);
    for (const SnapshotPtr& snapshot : changes.content_snapshots) {
      const std::lock_guard lock(shared_state_.mutex);
      if (shared_state_.content_snapshots.size() == SharedState::kMaxContentSnapshotCount) break;
      if (!shared_state_.loops.empty()) shared_state_.content_snapshots.push_back(snapshot);
    }
    Publish();
    LogDeactivations(changes);
    shard_changes = ListShardChanges(*previous, *current, changes.shard_ids);
    UpdateStandbyState(*previous, changes, shard_changes, was_restored);
  }
  // A candidate has won the pre-vote, so it will almost certainly lead. The workers register with
  // it during the rest of the election.
  const bool is_leading = raft.role() == consensus::Raft::Role::kCandidate ||
                          raft.role() == consensus::Raft::Role::kLeader;
  standby_workers_.AnnounceTerm(is_leading ? raft.term() : consensus::Term());
  std::pair leader{raft.term(), raft.leader_id()};
  if (leader != known_leader_) {
    known_leader_ = leader;
    term_metric_.Set(static_cast<int64_t>(raft.term()));
    if (!raft.leader_id().empty()) {
      LOG_INFO("primary elected", "primary", raft.leader_id(), "term", raft.term());
      session_->Resend();
      ReportApplied(/*is_forced=*/true);
    }
  }
  if (primary_ != nullptr && (!raft.IsReadyLeader() || primary_->term() != raft.term())) {
    std::exchange(primary_, nullptr)->Resign();
  }
  if (primary_ == nullptr || has_applied) UpdatePrimary(changes, shard_changes);
  for (; !waiting_workers_.empty() && !IsBecomingPrimary(); waiting_workers_.pop_front()) {
    AcceptWorker(std::move(waiting_workers_.front()));
  }
  if (shared_state_.loops.empty()) ReportApplied();
  if (on_shutdown_) ContinueShutdown();
}

void Replica::IndexCoordinators() {
  coordinator_ids_.clear();
  snapshot_->nodes.Visit([&](const Node& node) {
    if (node.IsCurrentCoordinator()) coordinator_ids_[node.name] = node.id;
  });
}

void Replica::UpdateStandbyState(const Snapshot& previous, const Changes& changes,
                                 std::span<const ShardChange> shard_changes, bool was_restored) {
  if (was_restored) {
    shard_index_.reset();
    health_->CountShards();
    return feed_history_.Reset(snapshot_->index);
  }
  health_->UpdateShardCounts(shard_changes);
  feed_history_.RecordChanges(snapshot_->index, changes.node_ids, shard_changes);
  feed_history_.RecordReferenceChanges(snapshot_->reference_version, changes.reference_changes);
  if (shard_index_) shard_index_->Update(previous, *snapshot_, shard_changes);
}

void Replica::BuildShardIndex() {
  if (!shard_index_) shard_index_.emplace().Build(*snapshot_);
}

void Replica::UpdatePrimary(const Changes& changes, std::span<const ShardChange> shard_changes) {
  if (primary_ != nullptr) return primary_->OnApplied(snapshot_, changes, shard_changes);
  if (!log_->raft().IsReadyLeader()) return;
  primary_ = std::make_unique<Primary>(
      loop_, config_, *log_, primary_metrics_, session_clocks_, health_->arbiter(), feed_history_,
      [this](NodeId to, const CoordinatorMessage& message) {
        SendTo(std::string(log_->state().GetNodeName(to)), message);
      });
  if (has_seen_live_session_) primary_->registrar().NoteLiveSession();
  BuildShardIndex();
  primary_->Start(snapshot_, *std::exchange(shard_index_, std::nullopt), admin_password_);
}

std::string Replica::DescribeUnavailability() const {
  if (shutdown_deadline_us_ != 0) return "it is shutting down";
  if (session_->node_id() == 0 && snapshot_->FindNode(config_.name) != nullptr) {
    return fmt::format("its name \"{}\" belongs to a worker", config_.name);
  }
  if (snapshot_->IsOutdated()) {
    return fmt::format(
        "its metadata is older than what {} has seen; start the coordinators with their current "
        "data_directory, or to accept the loss of the later changes, start this one with "
        "lost_coordinator = \"{}\"",
        snapshot_->loss_recovery.later_node_name(), member_->FormatLossSetting(config_.name));
  }
  if (MayHaveOldDisks() && !primary_->registrar().AwaitsWorkers()) {
    const std::string& name = *primary_->registrar().awaited_names().begin();
    return fmt::format(
        "it has restarted, and {} may know of later metadata; start that worker, or if it is gone "
        "for good, restart this coordinator with lost_coordinator = \"{}\"",
        name, member_->FormatLossSetting(name));
  }
  if (MayHaveOldDisks() && primary_->registrar().has_checked_member()) {
    const std::vector<std::string> names = primary_->registrar().ListMissingWorkers();
    return fmt::format(
        "all coordinators have restarted, and too few workers have confirmed that their metadata "
        "is current; start {} more, or if these are gone for good, restart this coordinator with "
        "lost_coordinator = \"{}\"",
        names.size(), member_->FormatLossSetting(fmt::format("{}", fmt::join(names, ","))));
  }
  if (MayHaveOldDisks()) {
    return "all coordinators have restarted, and no worker has confirmed that their metadata is "
           "current; start a worker, with an empty data_directory if all disks are gone";
  }
  if (!log_->write_status().ok()) {
    return fmt::format("it cannot write its metadata log: {}",
                       log_->write_status().error().message);
  }
  const consensus::Raft& raft = log_->raft();
  const uint64_t cluster_id = member_->network().cluster().id();
  if (raft.IsAwaitingLog() && cluster_id != 0) {
    return fmt::format(
        "its data_directory is empty, and it waits for a node that has the metadata of cluster "
        "{:016x}; to create a new cluster instead, stop all nodes, empty their data_directory, "
        "start them and run kintsugi init",
        cluster_id);
  }
  if (member_->IsAwaitingInit()) {
    return "its data_directory is empty; start the cluster's other nodes with this one's address "
           "in their coordinators setting, or to create a new cluster, run kintsugi init";
  }
  const Node* node = snapshot_->FindNode(session_->node_id());
  if (node != nullptr && node->is_up && session_->session_id() == 0 && !raft.leader_id().empty()) {
    return fmt::format("the session of another process named \"{}\", at {}, has not ended",
                       config_.name, node->address);
  }
  const bool is_recovering = raft.role() == consensus::Raft::Role::kRecovering;
  std::vector<consensus::PeerId> awaited_ids;
  if (is_recovering) {
    awaited_ids = raft.ListAwaitedPeers();
  } else if (raft.leader_id().empty()) {
    std::ranges::copy(member_->ListAwaitedNames(), std::back_inserter(awaited_ids));
  }
  if (awaited_ids.empty() && loop_.GetMonotonicTimeUs() < session_->lease_expiry_us() &&
      IsCutOffFromWorkers()) {
    return "most workers do not answer it, although they answer other coordinators";
  }
  if (awaited_ids.empty()) return "it has no session lease from a majority of the coordinators";
  // A majority of the members must answer, but any number of possible voters may be lost.
  const consensus::Configuration& newest = raft.GetNewestConfiguration();
  size_t max_lost_count = consensus::ToleratesTwoFailures(newest) ? 2 : 1;
  std::vector<std::string_view> lost_ids;
  for (const consensus::PeerId& id : awaited_ids) {
    if (FindMember(newest, id) == nullptr) ++max_lost_count;
    if (lost_ids.size() < max_lost_count) lost_ids.push_back(id);
  }
  return fmt::format(
      "{} has restarted and has not heard from {}; start that node, or if it is gone for good, see "
      "kintsugi.declare_coordinator_lost and the setting lost_coordinator = \"{}\"",
      is_recovering ? "it" : "a voter", fmt::join(awaited_ids, " and "),
      member_->FormatLossSetting(fmt::format("{}", fmt::join(lost_ids, ","))));
}

void Replica::Publish() {
  if (std::exchange(are_observations_changed_, false) && log_->state().index == snapshot_->index) {
    snapshot_ = std::make_shared<const State>(log_->state());
  }
  const auto& lock_ids = cluster_report_.undrained_lock_ids();
  SharedState::Publication publication{.snapshot = snapshot_,
                                       .node_id = session_->node_id(),
                                       .session_id = session_->session_id(),
                                       .lease_expiry_us = session_->lease_expiry_us(),
                                       .unavailability_reason = DescribeUnavailability(),
                                       .everywhere_applied_index = cluster_report_.applied_index(),
                                       .undrained_lock_ids = {lock_ids.begin(), lock_ids.end()},
                                       .probed_worker_ids = ListProbedWorkers()};
  // Only this thread writes the publication, so it may read it without the mutex.
  if (publication != shared_state_.publication) {
    {
      std::lock_guard lock(shared_state_.mutex);
      std::swap(shared_state_.publication, publication);
    }
    on_published_();
  }
  for (Callback& finish : std::exchange(finished_commands_, {})) finish();
}

}  // namespace kintsugi::metadata
