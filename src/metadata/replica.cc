#include "metadata/replica.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/log.h"
#include "metadata/observations.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kTickIntervalUs = 25 * kMicrosecondsPerMillisecond;
constexpr int64_t kElectionTickIntervalUs = 5 * kMicrosecondsPerMillisecond;
constexpr int64_t kHeartbeatIntervalUs = 200 * kMicrosecondsPerMillisecond;
// A coordinator that was declared lost but is running gets this long to answer.
constexpr int64_t kLostPeerWaitUs = kMicrosecondsPerSecond;
constexpr int64_t kShutdownTimeoutUs = 1500 * kMicrosecondsPerMillisecond;

bool AreEqual(const AppliedReport& left, const AppliedReport& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

Replica::Replica(EventLoop& loop, const NodeConfig& config, FileSystem& file_system,
                 SharedState& shared_state, AdminPassword admin_password, Callback on_published)
    : loop_(loop),
      config_(config),
      file_system_(file_system),
      shared_state_(shared_state),
      admin_password_(std::move(admin_password)),
      on_published_(std::move(on_published)),
      primary_metrics_(loop.metrics()),
      term_metric_(loop.metrics().AddGauge("kintsugi_raft_term", "Rises with each election.")),
      applied_index_metric_(loop.metrics().AddGauge("kintsugi_raft_applied_index",
                                                    "The last applied metadata entry.")),
      snapshot_(shared_state.publication.snapshot),
      tick_timer_(loop) {}

Status Replica::Start() {
  const NodeId node_id = shared_state_.node_id;
  if (node_id == 0 || config_.coordinators.size() >= kFirstWorkerId) {
    return MakeError(sqlstate::kConfigFileError,
                     "coordinators must list this node ({}) and fewer than {} nodes", config_.name,
                     kFirstWorkerId);
  }
  for (NodeId id = 1; id <= config_.coordinators.size(); ++id) {
    if (config_.coordinators[id - 1].name == config_.lost_coordinator) waived_node_ids_.insert(id);
  }
  if (!config_.lost_coordinator.empty() && waived_node_ids_.empty()) {
    return MakeError(sqlstate::kConfigFileError, "lost_coordinator: {} is not in coordinators",
                     config_.lost_coordinator);
  }
  ASSIGN_OR_RETURN(rpc::Credentials credentials, rpc::Credentials::FromConfig(config_));
  network_ = std::make_unique<CoordinatorNetwork>(
      loop_, config_, node_id, credentials,
      CoordinatorNetwork::Handlers{
          [this](NodeId from, CoordinatorMessage& message) { HandleMessage(from, message); },
          [this](NodeId peer_id) { HandleConnected(peer_id); },
          [this](NodeId peer_id) {
            log_->ReportDisconnected(peer_id);
            Tick();
          }});
  ASSIGN_OR_RETURN(log_, ReplicatedLog::Open(loop_, config_, node_id, file_system_, *network_,
                                             [this](const Changes& changes, bool was_restored) {
                                               OnProgress(changes, was_restored);
                                             }));
  session_ = std::make_unique<SessionKeeper>(
      loop_, config_, node_id, log_->state(), admin_password_, [this](CommandBatch batch) {
        CoordinatorMessage message;
        *message.mutable_forwarded_commands() = std::move(batch);
        SendTo(log_->raft().leader_id(), std::move(message));
      });
  server_ = std::make_unique<rpc::ChannelServer>(loop_, credentials);
  server_->SetHandler(rpc::Service::kRaft, [this](std::unique_ptr<rpc::Channel> channel) {
    network_->Accept(std::move(channel));
  });
  server_->SetHandler(rpc::Service::kControl, [this](std::unique_ptr<rpc::Channel> channel) {
    AcceptWorker(std::move(channel));
  });
  RETURN_IF_ERROR(AttributeToSetting("listen_address", server_->Listen(config_.listen_address)));
  started_at_us_ = loop_.GetMonotonicTimeUs();
  tick_timer_.Start(0, [this] { Tick(); });
  return {};
}

void Replica::Tick() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  network_->Tick();
  log_->Tick();
  session_->Tick();
  if (primary_ != nullptr) primary_->Tick();
  if (now_us >= next_heartbeat_at_us_) {
    next_heartbeat_at_us_ = now_us + kHeartbeatIntervalUs;
    SendHeartbeat();
    UpdateLostPeers();
    ReportApplied(/*is_forced=*/true);
    if (primary_ != nullptr) primary_->BroadcastState();
    Publish();
  }
  loop_.metrics().set_ready(now_us < session_->lease_expiry_us());
  bool is_electing = log_->raft().leader_id() == 0;
  tick_timer_.Start(is_electing ? kElectionTickIntervalUs : kTickIntervalUs, [this] { Tick(); });
}

void Replica::SendHeartbeat() {
  CoordinatorMessage message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  for (NodeId id = 1; id <= config_.coordinators.size(); ++id) {
    const Node* node = log_->state().FindNode(id);
    // A recovering member's state may be old enough to predate the coordinator's replacement.
    bool is_current = log_->raft().role() != consensus::Raft::Role::kRecovering;
    if (waived_node_ids_.contains(id) ||
        (is_current && node != nullptr && node->membership == REMOVED)) {
      heartbeat.add_lost_node_ids(id);
    }
  }
  network_->Broadcast(message);
}

void Replica::UpdateLostPeers() {
  if (log_->raft().role() != consensus::Raft::Role::kRecovering ||
      loop_.GetMonotonicTimeUs() - started_at_us_ < kLostPeerWaitUs) {
    return;
  }
  std::set<NodeId> lost_ids = waived_node_ids_;
  for (const auto& [peer_id, ids] : lost_node_ids_by_peer_) lost_ids.insert(ids.begin(), ids.end());
  log_->SetLostPeers(std::move(lost_ids));
}

void Replica::WaiveCoordinator(NodeId node_id) {
  LOG_WARNING("an operator declared a coordinator lost", "node_id", node_id);
  waived_node_ids_.insert(node_id);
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
    // In a later iteration, so that the last messages are flushed first.
    loop_.Post(std::exchange(on_shutdown_, nullptr));
  } else if (session_->session_id() == 0 && raft.CanPropose()) {
    log_->TransferLeadership();
  }
}

void Replica::SendTo(NodeId to, CoordinatorMessage message) {
  if (to == shared_state_.node_id) return HandleMessage(to, message);
  network_->Send(to, message);
}

void Replica::HandleMessage(NodeId from, CoordinatorMessage& message) {
  switch (message.body_case()) {
    case CoordinatorMessage::kRaft:
      if (message.raft().from() == from) log_->Receive(message.raft());
      return;
    case CoordinatorMessage::kForwardedCommands:
      for (Command& command : *message.mutable_forwarded_commands()->mutable_commands()) {
        if (!IsPrimaryCommand(command) && !log_->IsBacklogged()) log_->Append(std::move(command));
      }
      return;
    case CoordinatorMessage::kAppliedReport:
      if (primary_ != nullptr) primary_->HandleAppliedReport(from, message.applied_report());
      return;
    case CoordinatorMessage::kClusterReport:
      if (message.cluster_report().applied_index() >= cluster_report_.applied_index()) {
        cluster_report_ = message.cluster_report();
        Publish();
      }
      return;
    case CoordinatorMessage::kPositionQuery:
      return AnswerPositionQuery(from, message.position_query());
    case CoordinatorMessage::kPositionAnswer:
      if (primary_ != nullptr) primary_->HandlePositionAnswer(from, message.position_answer());
      return;
    case CoordinatorMessage::kObservations:
      ApplyObservations(message.observations(), log_->state(), log_->observations());
      are_observations_changed_ = true;
      return;
    case CoordinatorMessage::kHeartbeat: {
      const auto& ids = message.heartbeat().lost_node_ids();
      lost_node_ids_by_peer_[from] = {ids.begin(), ids.end()};
      return;
    }
    case CoordinatorMessage::BODY_NOT_SET:
      return;
  }
}

void Replica::HandleConnected(NodeId peer_id) {
  waived_node_ids_.erase(peer_id);
  if (peer_id == log_->raft().leader_id()) session_->Resend();
  if (primary_ != nullptr) primary_->SendAllObservations(peer_id);
}

void Replica::AcceptWorker(std::unique_ptr<rpc::Channel> channel) {
  if (primary_ != nullptr) return primary_->AcceptWorker(std::move(channel));
  channel->Start({[](std::string_view, std::string_view) {}, [](const Status&) {}});
  SendNotPrimary(*channel, log_->state().FindNode(log_->raft().leader_id()));
}

void Replica::AnswerPositionQuery(NodeId from, PositionQuery query) {
  for (SharedState::LoopState& loop : shared_state_.loops) {
    std::lock_guard lock(loop.mutex);
    if (query.node_id() >= loop.positions.size()) continue;
    const SharedState::SeenPosition& seen = loop.positions[query.node_id()];
    if (seen.incarnation == query.incarnation()) {
      query.set_position(std::max(query.position(), seen.position));
    }
  }
  CoordinatorMessage message;
  *message.mutable_position_answer() = std::move(query);
  SendTo(from, std::move(message));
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
  for (SharedState::LoopState& loop : shared_state_.loops) {
    std::lock_guard lock(loop.mutex);
    report.set_applied_index(std::min(report.applied_index(), loop.applied_index));
    for (LockId id : loop.undrained_lock_ids) report.add_undrained_lock_ids(id);
    std::erase_if(reachable_ids, [&loop](NodeId id) {
      return !std::ranges::binary_search(loop.reachable_worker_ids, id);
    });
  }
  report.mutable_reachable_worker_ids()->Add(reachable_ids.begin(), reachable_ids.end());
  if (!is_forced && AreEqual(report, sent_report_)) return;
  sent_report_ = report;
  CoordinatorMessage message;
  *message.mutable_applied_report() = std::move(report);
  SendTo(log_->raft().leader_id(), std::move(message));
}

void Replica::OnProgress(const Changes& changes, bool was_restored) {
  const consensus::Raft& raft = log_->raft();
  const bool has_applied = log_->state().index != snapshot_->index || was_restored;
  if (has_applied) {
    snapshot_ = std::make_shared<const State>(log_->state());
    are_observations_changed_ = false;
    applied_index_metric_.Set(static_cast<int64_t>(snapshot_->index));
    UpdateSessionClocks(*snapshot_, loop_.GetMonotonicTimeUs(), session_clocks_);
    session_->OnApplied(changes, was_restored);
    Publish();
  }
  std::pair leader{raft.term(), raft.leader_id()};
  if (leader != known_leader_) {
    known_leader_ = leader;
    term_metric_.Set(static_cast<int64_t>(raft.term()));
    if (raft.leader_id() != 0) {
      LOG_INFO("primary elected", "primary", config_.coordinators[raft.leader_id() - 1].name,
               "term", raft.term());
      session_->Resend();
      ReportApplied(/*is_forced=*/true);
    }
  }
  if (primary_ != nullptr && (!raft.IsReadyLeader() || primary_->term() != raft.term())) {
    primary_.reset();
  }
  if (primary_ == nullptr || has_applied) UpdatePrimary(changes);
  if (shared_state_.loops.empty()) ReportApplied();
  if (on_shutdown_) ContinueShutdown();
}

void Replica::UpdatePrimary(const Changes& changes) {
  if (primary_ != nullptr) return primary_->OnApplied(snapshot_, changes);
  if (!log_->raft().IsReadyLeader()) return;
  primary_ = std::make_unique<Primary>(
      loop_, config_, shared_state_.node_id, *log_, primary_metrics_, session_clocks_,
      [this](NodeId to, const CoordinatorMessage& message) { SendTo(to, message); });
  primary_->Start(snapshot_, admin_password_);
}

std::string Replica::DescribeUnavailability() const {
  if (shutdown_deadline_us_ != 0) return "it is shutting down";
  if (log_->raft().role() != consensus::Raft::Role::kRecovering) {
    return "it has no session lease from a majority of the coordinators";
  }
  std::vector<std::string_view> names;
  for (NodeId id : log_->raft().ListAwaitedPeers()) {
    names.push_back(config_.coordinators[id - 1].name);
  }
  return fmt::format("it has restarted and has not heard from {}", fmt::join(names, " and "));
}

void Replica::Publish() {
  if (std::exchange(are_observations_changed_, false) && log_->state().index == snapshot_->index) {
    snapshot_ = std::make_shared<const State>(log_->state());
  }
  const auto& lock_ids = cluster_report_.undrained_lock_ids();
  const auto& worker_ids = cluster_report_.probed_worker_ids();
  SharedState::Publication publication{.snapshot = snapshot_,
                                       .session_id = session_->session_id(),
                                       .lease_expiry_us = session_->lease_expiry_us(),
                                       .unavailability_reason = DescribeUnavailability(),
                                       .everywhere_applied_index = cluster_report_.applied_index(),
                                       .undrained_lock_ids = {lock_ids.begin(), lock_ids.end()},
                                       .probed_worker_ids = {worker_ids.begin(), worker_ids.end()}};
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
