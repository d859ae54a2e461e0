#include "metadata/raft_member.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "metadata/role_digest.h"

namespace kintsugi::metadata {
namespace {

using Role = consensus::Raft::Role;

constexpr int64_t kTickIntervalUs = 25 * kMicrosecondsPerMillisecond;
constexpr int64_t kElectionTickIntervalUs = 5 * kMicrosecondsPerMillisecond;
constexpr int64_t kHeartbeatIntervalUs = 200 * kMicrosecondsPerMillisecond;
constexpr int64_t kHeartbeatTimeoutUs = 2 * kMicrosecondsPerSecond;
// A member that was declared lost but is running gets this long to answer.
constexpr int64_t kLostPeerWaitUs = kMicrosecondsPerSecond;
// An empty coordinator of a healthy cluster has the metadata within this time.
constexpr int64_t kMetadataWarningDelayUs = kMicrosecondsPerSecond;
// Longer than an election that succeeds, and far shorter than the replacement of a voter.
constexpr int64_t kLeaderAbsenceTimeoutUs = kMicrosecondsPerSecond;
// The next primary may be unable to serve too, and hand the role back.
constexpr int64_t kMinHandoverIntervalUs = 30 * kMicrosecondsPerSecond;
// An authorization must not outlast the command that gave it.
constexpr int64_t kCreationLeaseUs = kMicrosecondsPerSecond;

}  // namespace

RaftMember::RaftMember(EventLoop& loop, const NodeConfig& config, rpc::Credentials credentials,
                       Handlers handlers)
    : loop_(loop),
      config_(config),
      handlers_(std::move(handlers)),
      network_(loop, std::move(credentials),
               {[this](const std::string& from, CoordinatorMessage& message) {
                  HandleMessage(from, message);
                },
                [this](const std::string& peer_name) {
                  // A recovering peer must learn of used settings before any Raft answer.
                  SendHeartbeat();
                  if (handlers_.on_connected) handlers_.on_connected(peer_name);
                },
                [this](const std::string& peer_name) {
                  log_->ReportDisconnected(peer_name);
                  tick_timer_.Start(0, [this] { Tick(); });
                },
                [this](const std::string& peer_name) { log_->ReportPartialMessage(peer_name); }}),
      tick_timer_(loop) {
  for (const auto& [name, address] : config.coordinators) configured_addresses_[name] = address;
}

Status RaftMember::Start(FileSystem& file_system) {
  ASSIGN_OR_RETURN(ReplicatedLog::StoredLog stored, ReplicatedLog::LoadFile(config_, file_system));
  ASSIGN_OR_RETURN(LossDeclarations declarations,
                   LossDeclarations::Load(config_, file_system, loop_.GetRandom() | 1));
  return Start(std::move(stored), std::move(declarations));
}

Status RaftMember::Start(ReplicatedLog::StoredLog stored, LossDeclarations declarations) {
  declarations_ = std::move(declarations);
  if (!network_.cluster().Adopt(stored.cluster_id)) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} belongs to cluster {:016x}, expected {:016x}",
                     ReplicatedLog::GetPath(config_), stored.cluster_id, network_.cluster().id());
  }
  stored_roles_ = stored.roles;
  log_ = ReplicatedLog::Open(
      loop_, config_, std::move(stored), network_,
      [this](const Changes& changes, bool was_restored) { OnProgress(changes, was_restored); });
  ticked_at_us_ = loop_.GetMonotonicTimeUs();
  tick_timer_.Start(0, [this] { Tick(); });
  return {};
}

void RaftMember::AuthorizeCreation() {
  creation_deadline_us_ = loop_.GetMonotonicTimeUs() + kCreationLeaseUs;
}

uint64_t RaftMember::GetKnownGeneration() const {
  return std::max(consensus::GetGeneration(log_->raft().term()),
                  log_->state().loss_recovery.later_generation());
}

bool RaftMember::IsPrimaryAwaitingFirstWorker() const {
  const auto primary = heartbeats_.find(log_->raft().leader_id());
  return awaits_first_worker_ ||
         (primary != heartbeats_.end() && primary->second.heartbeat.awaits_first_worker());
}

void RaftMember::OnProgress(const Changes& changes, bool was_restored) {
  // A coordinator must speak for the state that it serves, even if it adopted another id meanwhile.
  const uint64_t cluster_id = log_->state().cluster_id;
  if (cluster_id != 0 && config_.role == NodeRole::kCoordinator)
    network_.cluster().set_id(cluster_id);
  if (handlers_.on_progress) handlers_.on_progress(changes, was_restored);
}

void RaftMember::Tick() {
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  running_time_us_ += std::min(now_us - std::exchange(ticked_at_us_, now_us), 2 * kTickIntervalUs);
  ConnectToPeers();
  network_.Tick();
  log_->SetMayCreateGroup(now_us < creation_deadline_us_ && network_.cluster().id() == 0);
  log_->Tick();
  if (!log_->raft().leader_id().empty()) leader_known_at_us_ = running_time_us_;
  const bool is_heartbeat_due = now_us >= next_heartbeat_at_us_;
  if (is_heartbeat_due) {
    next_heartbeat_at_us_ = now_us + kHeartbeatIntervalUs;
    std::erase_if(heartbeats_, [now_us](const auto& entry) {
      return now_us - entry.second.received_at_us > kHeartbeatTimeoutUs;
    });
    SendHeartbeat();
    if (log_->raft().IsAwaitingLog() && network_.cluster().id() != 0 &&
        running_time_us_ >= kMetadataWarningDelayUs) {
      LOG_WARNING("waiting for the metadata of an existing cluster", "cluster_id",
                  fmt::format("{:016x}", network_.cluster().id()));
    }
    HandOverIfRequested();
    UpdateLostPeers();
    StartGenerationIfOutdated();
    UpdateVoters();
    UpdateLearners();
  }
  if (handlers_.on_tick) handlers_.on_tick(is_heartbeat_due);
  const bool is_electing = log_->raft().leader_id().empty();
  tick_timer_.Start(is_electing ? kElectionTickIntervalUs : kTickIntervalUs, [this] { Tick(); });
}

void RaftMember::ConnectToPeers() {
  const consensus::Raft& raft = log_->raft();
  std::map<std::string, std::vector<std::string>> peers;
  for (const consensus::Member& member : raft.ListContacts()) {
    peers[member.id()] = {member.address()};
  }
  log_->state().nodes.Visit([&](const Node& node) {
    const bool is_learner = raft.role() == Role::kLeader && learner_names_.contains(node.name);
    if (!is_learner && !peers.contains(node.name)) return;
    // Without a leader, the applied state may be older than the configuration.
    if (!raft.leader_id().empty()) peers[node.name].clear();
    peers[node.name].push_back(node.address);
  });
  for (const auto& [name, peer] : heartbeats_) {
    for (const consensus::Member& worker : peer.heartbeat.worker_peers()) {
      const auto found = peers.find(worker.id());
      if (found != peers.end() && std::ranges::count(found->second, worker.address()) == 0 &&
          KINTSUGI_SAFETY_RULE("worker_addresses_relayed")) {
        found->second.push_back(worker.address());
      }
    }
  }
  // A coordinator that has left its configured address connects only to the members.
  for (auto& [name, addresses] : peers) {
    const auto configured = configured_addresses_.find(name);
    if (configured != configured_addresses_.end()) {
      std::erase(addresses, configured->second);
      addresses.insert(addresses.begin(), configured->second);
    }
    network_.KeepConnected(name, addresses);
  }
}

void RaftMember::SendHeartbeat() {
  CoordinatorMessage message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_is_coordinator(config_.role == NodeRole::kCoordinator);
  heartbeat.set_is_member(log_->raft().last_index() != 0 &&
                          FindMember(log_->raft().configuration(), config_.name) != nullptr);
  heartbeat.set_awaits_first_worker(awaits_first_worker_);
  // Only a sole voter with an old disk has another leader, which has lost nothing.
  if (!IsSoleVoter(log_->raft().configuration(), config_.name)) {
    *heartbeat.mutable_history_position() = log_->served_history().applied_position();
    *heartbeat.mutable_stored_position() = log_->served_history().stored_position();
  }
  if (config_.role == NodeRole::kWorker) heartbeat.set_worker_address(config_.advertise_address);
  for (const auto& [name, peer] : heartbeats_) {
    if (peer.heartbeat.worker_address().empty() || !log_->raft().leader_id().empty()) continue;
    consensus::Member& worker = *heartbeat.add_worker_peers();
    worker.set_id(name);
    worker.set_address(peer.heartbeat.worker_address());
  }
  for (const LossDeclaration& declaration : declarations_.entries()) {
    if (declaration.node_name() != config_.name) *heartbeat.add_declarations() = declaration;
  }
  for (const auto& [name, use] : declarations_.uses()) {
    *heartbeat.add_setting_uses() = use;
  }
  const catalog::CatalogData& catalog = log_->state().catalog->data();
  *heartbeat.mutable_applied_roles() =
      sent_heartbeat_.applied_roles().catalog_version() == catalog.version()
          ? sent_heartbeat_.applied_roles()
          : ComputeRoleDigest(catalog);
  if (log_->raft().role() == Role::kRecovering) {
    *heartbeat.mutable_stored_roles() = stored_roles_;
    if (FindMember(log_->raft().GetNewestConfiguration(), config_.name) != nullptr) {
      for (const std::string& name : log_->raft().ListAwaitedPeers())
        heartbeat.add_awaited_names(name);
    }
  }
  AddStandingDeclarations(heartbeat);
  AddHandoverRequest(heartbeat);
  sent_heartbeat_ = heartbeat;
  network_.Broadcast(message);
}

const Node* RaftMember::FindRemovedNode(const std::string& name) const {
  // Its name may have been added again.
  const Node* last = nullptr;
  log_->state().nodes.Visit([&](const Node& node) {
    if (node.name == name) last = &node;
  });
  return last != nullptr && last->membership == REMOVED ? last : nullptr;
}

// An older state may predate the node's return, and only members hear of each other's starts.
void RaftMember::AddStandingDeclarations(Heartbeat& heartbeat) {
  const consensus::Raft& raft = log_->raft();
  std::erase_if(returned_names_, [&](const std::string& name) {
    // A worker that the primary refuses exits again.
    return FindRemovedNode(name) == nullptr ||
           (!heartbeats_.contains(name) && !raft.leader_id().empty());
  });
  if (raft.role() == Role::kRecovering ||
      (!raft.HasCurrentState() && KINTSUGI_SAFETY_RULE("declaration_needs_current_state"))) {
    return;
  }
  for (const consensus::Member& member : ListMembers(raft.configuration())) {
    if (FindRemovedNode(member.id()) == nullptr || returned_names_.contains(member.id())) continue;
    LossDeclaration& declaration = *heartbeat.add_declarations();
    declaration.set_node_name(member.id());
    declaration.set_generation(consensus::kAnyGeneration);
  }
}

void RaftMember::AddHandoverRequest(Heartbeat& heartbeat) {
  const consensus::Raft& raft = log_->raft();
  if (raft.role() == Role::kRecovering || !IsVoter(raft.configuration(), config_.name)) return;
  heartbeat.set_lacks_leader(running_time_us_ - leader_known_at_us_ >= kLeaderAbsenceTimeoutUs);
  int coordinator_count = 0;
  int leaderless_count = 0;
  bool is_requested = false;
  for (const consensus::Member& voter : raft.configuration().voters()) {
    if (voter.is_standby()) continue;
    ++coordinator_count;
    const Heartbeat* peer = voter.id() == config_.name ? &heartbeat : FindHeartbeat(voter.id());
    leaderless_count += peer != nullptr && peer->lacks_leader();
    is_requested |= peer != nullptr && peer->requests_handover();
  }
  if (config_.role == NodeRole::kWorker) {
    heartbeat.set_requests_handover(is_requested && !heartbeat.lacks_leader());
  } else if (heartbeat.lacks_leader() && leaderless_count > coordinator_count / 2) {
    heartbeat.set_requests_handover(!handlers_.reaches_workers || handlers_.reaches_workers());
  }
}

bool RaftMember::IsCutOffFromLeader() const {
  if (!sent_heartbeat_.lacks_leader()) return false;
  return std::ranges::any_of(log_->raft().configuration().voters(), [this](const auto& voter) {
    const Heartbeat* peer = voter.is_standby() ? FindHeartbeat(voter.id()) : nullptr;
    return peer != nullptr && !peer->lacks_leader();
  });
}

const Heartbeat* RaftMember::FindHeartbeat(const std::string& name) const {
  const auto found = heartbeats_.find(name);
  return found != heartbeats_.end() ? &found->second.heartbeat : nullptr;
}

void RaftMember::HandOverIfRequested() {
  const consensus::Raft& raft = log_->raft();
  if (!raft.IsReadyLeader() || config_.role != NodeRole::kCoordinator ||
      running_time_us_ < next_handover_at_us_) {
    return;
  }
  bool is_requested = false;
  for (const consensus::Member& voter : raft.configuration().voters()) {
    // The request predates this leader, or its sender has reached it since.
    if (!voter.is_standby() && voter.id() != config_.name &&
        raft.GetLag(voter.id()) < std::chrono::microseconds(kLeaderAbsenceTimeoutUs)) {
      return;
    }
    const Heartbeat* peer = voter.is_standby() ? FindHeartbeat(voter.id()) : nullptr;
    if (peer != nullptr && !peer->requests_handover()) return;
    is_requested |= peer != nullptr;
  }
  if (!is_requested || !log_->TransferLeadership()) return;
  next_handover_at_us_ = running_time_us_ + kMinHandoverIntervalUs;
  LOG_WARNING("handing over the primary's role, because the other coordinators do not reach it");
}

std::set<std::string> RaftMember::ListAwaitedNames() const {
  std::set<std::string> names;
  const auto add_names = [&](const Heartbeat& heartbeat) {
    names.insert(heartbeat.awaited_names().begin(), heartbeat.awaited_names().end());
  };
  add_names(sent_heartbeat_);
  for (const auto& [name, peer] : heartbeats_) add_names(peer.heartbeat);
  names.erase(config_.name);
  return names;
}

void RaftMember::UpdateLostPeers() {
  if (running_time_us_ < kLostPeerWaitUs) return;
  std::map<std::string, const Heartbeat*> heartbeats = {{config_.name, &sent_heartbeat_}};
  for (const auto& [name, peer] : heartbeats_) heartbeats[name] = &peer.heartbeat;
  const RoleDigest* newest_roles = &sent_heartbeat_.applied_roles();
  for (const auto& [name, heartbeat] : heartbeats) {
    for (const RoleDigest* roles : {&heartbeat->applied_roles(), &heartbeat->stored_roles()}) {
      if (roles->catalog_version() > newest_roles->catalog_version()) newest_roles = roles;
    }
  }
  consensus::LostPeers lost_peers;
  for (const auto& [name, heartbeat] : heartbeats) {
    const bool has_newest_roles = heartbeat->applied_roles().digest() == newest_roles->digest();
    for (const LossDeclaration& declaration : heartbeat->declarations()) {
      if (!declarations_.IsValid(name, declaration) ||
          (declaration.generation() == consensus::kAnyGeneration &&
           FindMember(log_->raft().GetNewestConfiguration(), name) == nullptr &&
           KINTSUGI_SAFETY_RULE("declaration_needs_current_state"))) {
        continue;
      }
      if (has_newest_roles || !declaration.is_from_call()) {
        uint64_t& generation = lost_peers[declaration.node_name()];
        generation = std::max(generation, declaration.generation());
      } else if (log_->raft().role() == Role::kRecovering) {
        LOG_WARNING("ignoring a declaration from a coordinator that has missed a change of roles",
                    "declared_node", declaration.node_name());
      }
    }
  }
  log_->SetLostPeers(std::move(lost_peers));
}

void RaftMember::StartGenerationIfOutdated() {
  const State& state = log_->state();
  if (!state.IsOutdated() ||
      consensus::GetGeneration(state.index) != consensus::GetGeneration(log_->raft().term())) {
    return;
  }
  for (const LossDeclaration& declaration : declarations_.entries()) {
    // Ending the wait for a worker that does not vote accepts no loss that another one proves.
    const Node* node = state.FindNode(declaration.node_name());
    if (node != nullptr && node->role == NodeRole::kWorker &&
        FindMember(log_->raft().configuration(), node->name) == nullptr) {
      continue;
    }
    if (declaration.generation() > GetKnownGeneration() &&
        declarations_.IsValid(config_.name, declaration)) {
      return log_->RequestGeneration(declaration.generation());
    }
  }
  if (std::exchange(is_outdated_state_logged_, true)) return;
  LOG_ERROR("the metadata is outdated; see the setting lost_coordinator", "later_node",
            state.loss_recovery.later_node_name());
}

void RaftMember::UpdateVoters() {
  if (!log_->raft().IsReadyLeader()) return voter_manager_.reset();
  if (!voter_manager_ || voter_manager_->term() != log_->raft().term())
    voter_manager_.emplace(*log_);
  voter_manager_->Tick(loop_.GetMonotonicTimeUs());
}

// The image that starts a generation replaces any log of an earlier one.
bool RaftMember::HasOtherHistory(const Heartbeat& heartbeat) const {
  const auto is_lost = [&](const rpc::HistoryPosition& position) {
    return consensus::GetGeneration(position.index()) >=
               consensus::GetGeneration(log_->state().index) &&
           log_->LacksPosition(position);
  };
  return log_->raft().IsReadyLeader() &&
         (is_lost(heartbeat.history_position()) || is_lost(heartbeat.stored_position()));
}

// Followers keep the set too, so that a new leader reaches the learners with its first message.
void RaftMember::UpdateLearners() {
  learner_names_ = voter_manager_ ? voter_manager_->incoming_names() : std::set<std::string>();
  log_->state().nodes.Visit([&](const Node& node) {
    if (node.IsCurrentCoordinator()) learner_names_.insert(node.name);
  });
  // Another member proves a sole voter's disk old, and must not get its entries.
  const bool is_sole_voter = IsSoleVoter(log_->raft().configuration(), config_.name);
  for (const auto& [name, peer] : heartbeats_) {
    if ((peer.heartbeat.is_member() && is_sole_voter) || HasOtherHistory(peer.heartbeat)) {
      learner_names_.erase(name);
    } else if (peer.heartbeat.is_member() || peer.heartbeat.is_coordinator()) {
      learner_names_.insert(name);
    }
  }
  learner_names_.erase(config_.name);
  log_->SetLearners(learner_names_);
}

void RaftMember::HandleMessage(const std::string& from, CoordinatorMessage& message) {
  declarations_.RemoveNode(from);
  if (message.has_raft()) {
    if (message.raft().from() != from) return;
    // That process can count toward a quorum before this member applies its return.
    if (message.raft().has_recovery_request() && FindRemovedNode(from) != nullptr &&
        returned_names_.insert(from).second) {
      SendHeartbeat();
    }
    log_->Receive(message.raft());
  } else if (message.has_heartbeat()) {
    heartbeats_[from] = {message.heartbeat(), loop_.GetMonotonicTimeUs()};
    for (const SettingUse& use : message.heartbeat().setting_uses()) declarations_.MergeUse(use);
    declarations_.SaveIfChanged(loop_);
    if (log_->raft().role() == Role::kRecovering) {
      if (message.heartbeat().is_member()) log_->ReportMember(from);
      UpdateLostPeers();
    }
    if (!log_->raft().IsReadyLeader()) return;
    LostPositionReport report;
    report.set_node_name(from);
    *report.mutable_position() = message.heartbeat().history_position();
    if (log_->LacksPosition(report.position())) {
      log_->ReportPosition(report);
    } else if (HasOtherHistory(message.heartbeat())) {
      *report.mutable_position() = message.heartbeat().stored_position();
      log_->ReportPosition(report);
    }
  } else if (handlers_.on_message) {
    handlers_.on_message(from, message);
  }
}

}  // namespace kintsugi::metadata
