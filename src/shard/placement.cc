#include "shard/placement.h"

#include <absl/algorithm/container.h>

#include "common/log.h"
#include "common/probe.h"
#include "replication/responses.h"

namespace kintsugi::shard {
namespace {

using Role = PlacementProtocol::Role;

constexpr int64_t kFaultRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kFaultReportIntervalUs = 250 * kMicrosecondsPerMillisecond;
constexpr int64_t kFaultReportLifetimeUs = 2 * kMicrosecondsPerSecond;
constexpr int kMaxWitnessReplacementCount = 3;
constexpr int64_t kMaxWitnessReplacementIntervalUs = 30 * kMicrosecondsPerSecond;

}  // namespace

Placement::Placement(Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                     ShardId shard_id, bool has_file)
    : host_(host),
      protocol_(host.cluster().own_node_id, host.cluster().own_incarnation),
      store_(host, std::move(directory), shard_id, has_file) {
  KINTSUGI_CHECK(host.cluster().own_incarnation != 0);
}

void Placement::Configure(const rpc::ShardConfig& config) {
  const bool is_new_epoch = config.epoch() != protocol_.config().epoch();
  const bool is_divergence_resolved = protocol_.config().is_diverged() && !config.is_diverged();
  const bool is_new_leader = config.leader_epoch() != protocol_.config().leader_epoch();
  const Epoch appointment_epoch = members().witness().appointment_epoch;
  protocol_.Configure(config);
  was_active_ |= is_active();
  // The empty configuration of a removed placement has no verdict.
  if (config.epoch() != 0) {
    store_.health().set_is_disputed(config.disputed_until_epoch() == UINT64_MAX);
  }
  if (is_divergence_resolved && !is_active()) {
    // This keeps the file under another name when it is replaced.
    store_.ReportFault(MakeError(sqlstate::kDataCorrupted, "an operator chose another copy"));
  }
  UpdateRole();
  was_sole_ = is_active() && !members().HasFollower();
  if (is_new_epoch) {
    takeover_ = nullptr;
    known_commit_lsn_ = 0;
    leader_fault_expiry_time_us_ = 0;
  }
  if (is_new_leader || !members().HasWitness()) {
    witness_replacement_count_ = 0;
  } else if (appointment_epoch != 0 && appointment_epoch != members().witness().appointment_epoch) {
    NoteWitnessReplacement();
  }
  if (members().HasFollower()) witness_supervisor_ = {};
  // Without a shard id the worker is stopping, and keeps its data.
  if (config.shard_id() != 0) UpdateWitnessLog();
  if (leader_) leader_->Configure(config);
  // Before the leader's next poll could commit an entry alone.
  SuperviseWitness();
  if (protocol_.HasRestarted()) return;
  for (const Member& peer : peers().placements()) host_.peers().WatchPeer(peer.node_id);
}

void Placement::Submit(RequestPointer request) {
  if (leader_ && IsLeaderEpoch(config(), request->request.epoch()) && early_requests_.empty()) {
    return leader_->Submit(std::move(request));
  }
  if (early_requests_.IsFull()) {
    return host_.clients().Respond(request->connection_id,
                                   MakeResponse(request->request.sequence(), rpc::BUSY));
  }
  early_requests_.Add(std::move(request), host_.GetRunningTimeUs());
}

void Placement::Cancel(ConnectionId connection_id, uint64_t sequence) {
  early_requests_.Cancel(connection_id, sequence);
  if (leader_) leader_->Cancel(connection_id, sequence);
}

void Placement::DropConnection(ConnectionId connection_id) {
  early_requests_.DropConnection(connection_id);
  if (leader_) leader_->DropConnection(connection_id);
}

void Placement::HandleAppend(NodeId sender_node_id, ConnectionId connection_id,
                             const rpc::Append& append) {
  if (append.witness_appointment_epoch() != 0) {
    if (witness_log_ && append.leader_epoch() == config().leader_epoch() &&
        (append.witness_appointment_epoch() == witness_log_->appointment_epoch() ||
         !KINTSUGI_SAFETY_RULE("witness_checks_appointment"))) {
      return witness_log_->HandleAppend(connection_id, append);
    }
  } else if (follower_ && store_.fault().ok() && sender_node_id == members().leader().node_id &&
             append.leader_epoch() == follower_->leader_epoch() &&
             (is_active() || append.repair_id() == followed_repair_id_)) {
    return follower_->HandleAppend(connection_id, append);
  }
  host_.peers().SendAppendResult(connection_id, replication::MakeRefusal(append));
}

void Placement::HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report) {
  protocol_.HandleReport(sender_node_id, report);
  if (sender_node_id == members().leader().node_id && report.epoch() == config().epoch() &&
      report.is_faulty()) {
    leader_fault_expiry_time_us_ = host_.GetRunningTimeUs() + kFaultReportLifetimeUs;
  }
}

void Placement::HandleTakeoverMessage(NodeId sender_node_id, const rpc::TakeoverMessage& message) {
  const auto& log = message.is_for_previous_witness() ? previous_witness_log_ : witness_log_;
  if (message.has_query() && log) log->HandleQuery(sender_node_id, message);
  if (message.has_answer() && takeover_) takeover_->HandleAnswer(sender_node_id, message);
}

void Placement::HandleDivergenceMessage(NodeId sender_node_id,
                                        const rpc::DivergenceMessage& message) {
  if (message.has_vote()) {
    if (divergence_vote_) divergence_vote_->HandleVote(sender_node_id, message.vote());
    return;
  }
  if (leader_) leader_->replicator().AwaitReplay(leader_->replicator().commit_lsn());
  if (!is_active() || !store_.is_loaded() ||
      store_.connection().owner() == replication::ConnectionOwner::kStoreJob) {
    return;
  }
  rpc::DivergenceMessage answer = message;
  rpc::DivergenceMessage::Vote& vote = *answer.mutable_vote();
  vote.set_applied_lsn(store_.state().applied_lsn());
  vote.set_creator_node_id(store_.state().creator_node_id());
  vote.set_has_diverged(store_.health().HasDiverged());
  host_.peers().SendDivergenceMessage(sender_node_id, answer);
}

void Placement::HandlePeerFailure(NodeId node_id, const std::string& reason, Evidence evidence) {
  if (leader_) {
    leader_->replicator().HandleConnectionLoss(node_id, reason);
  } else if (follower_) {
    protocol_.HandleLeaderFailure(node_id, reason, evidence);
    // A reset must still be noticed while the takeover is deferred.
    if (evidence == Evidence::kSuspicion && node_id == members().leader().node_id &&
        follower_->HasLeaderTransactions()) {
      host_.peers().WatchPeer(node_id);
    }
  }
}

NextPoll Placement::Poll() {
  if (witness_log_) witness_log_->Poll();
  if (previous_witness_log_) previous_witness_log_->Poll();
  if (!store_.is_loaded()) return early_requests_.empty() ? NextPoll::kNever : NextPoll::kOnTick;
  store_.ContinueErasure();
  if (!store_.fault().ok() && !store_.is_salvaging()) RecoverFromFault();
  if (store_.health().is_damaged()) ReportKnownDamage();
  UpdateRole();
  if (!early_requests_.empty()) DispatchEarlyRequests();

  bool needs_tick = !early_requests_.empty();
  NextPoll next_poll = NextPoll::kNever;
  if (leader_) next_poll = leader_->Poll();
  if (follower_) next_poll = std::max(next_poll, follower_->Poll());
  needs_tick |= StepDivergenceVote() || StepProtocol();
  needs_tick |= StepHandover();
  if (!members().HasFollower()) {
    // A worker may come up, or a backoff may end.
    if (SuperviseWitness() || ReportRecoveryFault())
      next_poll = std::max(next_poll, NextPoll::kOnHeartbeat);
    next_poll = std::max(next_poll, StepTakeover());
  }
  return needs_tick ? NextPoll::kOnTick : next_poll;
}

void Placement::AddToWorkingSet(WorkingSet& set) {
  set.AddObject(store_.connection().core());
  if (follower_) set.AddObject(*follower_);
  if (!leader_) return;
  // It exceeds the size of one range.
  set.AddRange(leader_.get(), sizeof(Leader) / 2);
  set.AddRange(reinterpret_cast<const char*>(leader_.get()) + sizeof(Leader) / 2,
               sizeof(Leader) / 2);
  set.AddBuffer(leader_->replicator().replicas());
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

bool Placement::FetchWitnessLog() {
  // The operator's call keeps only a witness that is up, so one that is down may return. If it does
  // not, the operator repeats the call. A restore to a cut requires no later entries.
  const bool awaits_down_witness = !config().restore().has_cut();
  const auto has_log = [&](const Witness& witness) {
    return witness.node_id != 0 &&
           host_.cluster().GetIncarnation(witness.node_id) == witness.incarnation &&
           (awaits_down_witness || !host_.cluster().IsNodeDown(witness.node_id));
  };
  const bool uses_witness = has_log(members().witness());
  const bool uses_previous_witness = has_log(members().previous_witness());
  if (!uses_witness && !uses_previous_witness) return true;
  if (!store_.fault().ok()) return !store_.health().HasTransientFault();
  if (!takeover_) {
    takeover_ = std::make_unique<WitnessTakeover>(host_, store_, config().epoch(), members());
  }
  if (!takeover_->PollAfterLoss(uses_witness, uses_previous_witness)) return false;
  if (takeover_->has_gap()) {
    LOG_WARNING("the witness's log does not continue this placement's", "shard_id",
                store_.shard_id());
  }
  return true;
}

bool Placement::HasWitnessLog(ShardId log_id) const {
  return (witness_log_ && witness_log_->GetLogId() == log_id) ||
         (previous_witness_log_ && previous_witness_log_->GetLogId() == log_id);
}

void Placement::Propose(rpc::ShardProposal proposal) {
  protocol_.RecordProposal();
  host_.Propose(std::move(proposal));
}

bool Placement::ShouldFollow() const {
  if (is_active()) return protocol_.GetRole() == Role::kFollower;
  return !IsTakingOver() && followed_repair_id_ != 0 &&
         followed_repair_id_ == config().repair().repair_id();
}

void Placement::UpdateRole() {
  const bool is_healthy = store_.is_loaded() && store_.fault().ok();
  const bool should_lead = is_healthy && protocol_.GetRole() == Role::kLeader;
  const bool should_follow = is_healthy && ShouldFollow();
  if (leader_ && (!should_lead || leader_->leader_epoch() != config().leader_epoch())) {
    std::exchange(leader_, nullptr)->Resign();
  }
  if (follower_ && (!should_follow || follower_->leader_epoch() != config().leader_epoch())) {
    std::exchange(follower_, nullptr)->Seal();
  }
  if (should_lead && !leader_) {
    leader_ = std::make_unique<Leader>(host_, store_, config(), protocol_.NeedsEpochMark(),
                                       known_commit_lsn_, was_sole_);
    leader_->history().set_predecessor(std::exchange(followed_leader_, {}));
  }
  if (should_follow && !follower_) {
    follower_ = std::make_unique<replication::Follower>(host_, store_, config().leader_epoch());
    followed_leader_ = {};
  }
  if (!is_active()) {
    followed_leader_ = {};
  } else if (follower_ && followed_leader_.leader_epoch == 0) {
    followed_leader_ = {config().leader_epoch(), host_.snapshots().metadata_time().metadata_index};
  }
}

void Placement::UpdateWitnessLog() {
  const Witness& witness = members().witness();
  const Witness& previous = members().previous_witness();
  std::array logs = {std::exchange(witness_log_, nullptr),
                     std::exchange(previous_witness_log_, nullptr)};
  for (std::unique_ptr<replication::WitnessLog>& log : logs) {
    if (!log) continue;
    if (log->appointment_epoch() == witness.appointment_epoch) {
      witness_log_ = std::move(log);
    } else if (log->appointment_epoch() == previous.appointment_epoch) {
      previous_witness_log_ = std::move(log);
    } else {
      log->Discard();
    }
  }
  const auto create_log = [this](const Witness& appointment, const replication::WitnessLog* other) {
    return std::make_unique<replication::WitnessLog>(host_, store_.pool()->disk_budget(),
                                                     store_.shard_id(), appointment, other);
  };
  if (!witness_log_ && witness.node_id == host_.cluster().own_node_id) {
    witness_log_ = create_log(witness, previous_witness_log_.get());
  }
  // A worker that has missed its appointment answers that it has no entries.
  if (!previous_witness_log_ && previous.node_id == host_.cluster().own_node_id) {
    previous_witness_log_ = create_log(previous, witness_log_.get());
  }
  if (witness_log_) witness_log_->Configure(config().epoch(), /*is_previous=*/false);
  if (previous_witness_log_) {
    previous_witness_log_->Configure(config().epoch(), /*is_previous=*/true);
  }
}

// A faulty placement leaves the shard to a healthy peer. Without one it is still the best copy, so
// it serves whatever it can read.
void Placement::RecoverFromFault() {
  UpdateRole();
  if (!protocol_.MayServeDespiteFault() && !MayReplaceDownPeers() && !MayRetryForTakeover()) return;
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < fault_retry_time_us_) return;
  fault_retry_time_us_ = now_us + kFaultRetryIntervalUs;
  last_cleared_fault_ = store_.fault();
  store_.ClearFault();
}

// A silent peer may have the only intact copy, unless this one proves to have all its rows.
bool Placement::MayReplaceDownPeers() {
  const auto is_down = [this](const Member& peer) {
    return host_.cluster().IsNodeDown(peer.node_id);
  };
  const auto cannot_serve = [&](const Member& peer) {
    return is_down(peer) || protocol_.IsPeerFaulty(peer.node_id);
  };
  return absl::c_any_of(peers().placements(), is_down) &&
         absl::c_all_of(peers().placements(), cannot_serve) && protocol_.GetRole() != Role::kNone &&
         !protocol_.has_proposed() && store_.VerifyPages();
}

// A damaged placement serves only for lack of a better one, so it gives way to each new peer. It
// reports once in an epoch, because the leader goes on if both placements are faulty.
void Placement::ReportKnownDamage() {
  if (protocol_.GetRole() == Role::kNone || !members().HasFollower() || protocol_.has_proposed() ||
      std::exchange(damage_report_epoch_, config().epoch()) == config().epoch()) {
    return;
  }
  store_.ReportFault(MakeError(sqlstate::kDataCorrupted,
                               "damage was found earlier, and the file has not been replaced"));
}

void Placement::DispatchEarlyRequests() {
  EarlyRequests::Output output =
      early_requests_.Step(config(), leader_ != nullptr, host_.GetRunningTimeUs());
  for (RequestPointer& request : output.runnable) leader_->Submit(std::move(request));
  for (const RequestPointer& request : output.refused) {
    host_.clients().Respond(request->connection_id,
                            MakeResponse(request->request.sequence(), rpc::WRONG_LEADER));
  }
}

bool Placement::StepDivergenceVote() {
  if (!store_.health().HasDiverged() || config().is_distrusted()) {
    divergence_vote_ = nullptr;
    return false;
  }
  const int64_t now_us = host_.GetRunningTimeUs();
  if (!divergence_vote_) {
    divergence_vote_ = std::make_unique<DivergenceVote>(store_.health().failed_lsn(), now_us);
  }
  const Members voters = members().ListPeers(host_.cluster().own_node_id);
  const DivergenceVote::Action action = divergence_vote_->Step(voters, now_us);
  if (action == DivergenceVote::Action::kRequestVotes) {
    rpc::DivergenceMessage request;
    request.set_shard_id(store_.shard_id());
    for (const Member& voter : voters.placements()) {
      host_.peers().SendDivergenceMessage(voter.node_id, request);
    }
  } else if (action == DivergenceVote::Action::kReplaceOwnFile) {
    // As damage, this lasts across restarts, and keeps the file under another name.
    LOG_ERROR("two other placements agree, so this one is replaced", "shard_id", store_.shard_id());
    store_.ReportFault(MakeError(sqlstate::kDataCorrupted, "two other placements agree"));
  }
  return divergence_vote_->is_open();
}

bool Placement::StepProtocol() {
  if (protocol_.NeedsSalvage()) {
    if (!store_.is_salvaging() && !FetchWitnessLog()) return true;
    if (!store_.Salvage(config().epoch())) return true;
  }
  PlacementProtocol::Input input = {
      .now_us = host_.GetRunningTimeUs(),
      .last_entry_epoch = store_.log().last_epoch(),
      .last_lsn = store_.last_lsn(),
      .is_log_durable = store_.log().IsDurable(),
      .is_faulty = !store_.fault().ok(),
      .is_damaged = store_.fault().HasCode(sqlstate::kDataCorrupted),
      .has_diverged = store_.health().HasDiverged(),
      .has_leader_transactions = follower_ && follower_->HasLeaderTransactions()};
  for (size_t index = 0; const Member& peer : peers().placements()) {
    const Replica* replica = leader_ ? leader_->replicator().FindReplica(peer.node_id) : nullptr;
    input.peers[index++] = {
        .incarnation = host_.cluster().GetIncarnation(peer.node_id),
        .stream_failure = replica != nullptr ? replica->failure : std::string_view()};
  }
  PlacementProtocol::Output output = protocol_.Step(input);
  if (output.report) {
    for (const Member& peer : peers().placements()) {
      host_.peers().SendReport(peer.node_id, *output.report);
    }
  }
  if (!output.proposal) return output.needs_tick;
  LOG_DEBUG("proposing other placements", "shard_id", config().shard_id(), "reason",
            output.proposal->reason());
  const bool leaves_one_placement =
      output.proposal->members().placements_size() == 1 && !output.proposal->is_diverged();
  if (leader_ && leaves_one_placement) leader_->replicator().ExpectFollowerRemoval();
  if (follower_) known_commit_lsn_ = follower_->commit_lsn();
  UpdateRole();
  // The primary may hold the proposal of a suspected leader, whose transactions must go on
  // meanwhile.
  const bool may_be_held =
      leader_ && !output.proposal->is_cooperative() && host_.cluster().is_suspected;
  if (leaves_one_placement && IsWitnessRunning() && !protocol_.NeedsSalvage()) {
    // This sole placement has restarted. A new witness might not get all earlier entries.
    *output.proposal->mutable_members()->mutable_witness() = config().members().witness();
  } else if (leaves_one_placement && !may_be_held && HasWitnessCandidate()) {
    RequestWitness(*output.proposal);
  }
  host_.Propose(*std::move(output.proposal));
  return output.needs_tick;
}

bool Placement::StepHandover() {
  if (!leader_) return false;
  if (!IsHandingOver() || !protocol_.MaySwap() || !store_.fault().ok()) return false;
  // The request ends with the epoch, and so would a repair.
  if (!leader_->Drain(protocol_.GetSuccessorNodeId(), /*is_urgent=*/is_stopping_,
                      /*may_decline=*/!config().has_repair())) {
    KINTSUGI_PROBE("placement.declines_handover");
    Propose(protocol_.MakeProposal(members(), "open work postponed its handover"));
    return false;
  }
  if (leader_->IsDrained()) host_.Propose(protocol_.ProposeSwap());
  return true;
}

bool Placement::IsListedAsInactive() const {
  return absl::c_linear_search(config().inactive_node_ids(), host_.cluster().own_node_id);
}

bool Placement::HasWitnessCandidate() const {
  const replication::ClusterView& cluster = host_.cluster();
  int64_t candidate_count = cluster.up_worker_count;
  for (const Member& placement : members().placements()) {
    candidate_count -= !cluster.IsNodeDown(placement.node_id);
  }
  for (const NodeId node_id : config().inactive_node_ids()) {
    candidate_count -=
        !cluster.IsNodeDown(node_id) && node_id != config().repair().target_node_id();
  }
  // With two workers, the repair target is the former placement.
  return host_.config().use_witnesses && candidate_count > 0 &&
         cluster.worker_count > kMinPlacementCount;
}

bool Placement::IsWitnessRunning() const {
  const Witness& witness = members().witness();
  return members().HasWitness() && !host_.cluster().IsNodeDown(witness.node_id) &&
         host_.cluster().GetIncarnation(witness.node_id) == witness.incarnation;
}

void Placement::RequestWitness(rpc::ShardProposal& proposal) {
  KINTSUGI_PROBE("witness.requested");
  const LogPosition position = leader_ ? leader_->replicator().Pause() : store_.log().GetEnd();
  rpc::WitnessConfig& witness = *proposal.mutable_members()->mutable_witness();
  witness.set_min_epoch(position.epoch);
  witness.set_min_lsn(position.lsn);
}

bool Placement::SuperviseWitness() {
  using WitnessState = WitnessSupervisor::WitnessState;
  if (!leader_ || members().HasFollower() || protocol_.has_proposed()) return false;
  const Replica* witness = leader_->replicator().FindWitness();
  const Witness& appointment = members().witness();
  if (witness != nullptr && witness->durable_lsn >= appointment.min_position.lsn) {
    caught_up_appointment_epoch_ = appointment.appointment_epoch;
  }
  WitnessState state = WitnessState::kBehind;
  if (witness == nullptr) {
    state = WitnessState::kAbsent;
  } else if (!witness->failure.empty()) {
    state = WitnessState::kFailed;
  } else if (witness->is_established && witness->durable_lsn >= store_.log().GetDurableLsn()) {
    state = WitnessState::kCaughtUp;
  }
  const bool is_former_placement_up =
      absl::c_any_of(config().takeover_node_ids(),
                     [this](NodeId node_id) { return !host_.cluster().IsNodeDown(node_id); });
  const WitnessSupervisor::Action action = witness_supervisor_.Step(
      host_.GetRunningTimeUs(), state, HasWitnessCandidate(), is_former_placement_up);
  if (action == WitnessSupervisor::Action::kNone) {
    return state == WitnessState::kAbsent || state == WitnessState::kFailed;
  }
  rpc::ShardProposal proposal = protocol_.MakeProposal(
      {members().leader()},
      witness == nullptr ? "it has no witness" : "its witness failed: " + witness->failure);
  // A witness that precedes this leader's restart may have caught up before that.
  proposal.set_is_witness_behind(appointment.appointment_epoch >= config().leader_epoch() &&
                                 appointment.appointment_epoch != caught_up_appointment_epoch_);
  if (action == WitnessSupervisor::Action::kRequest) RequestWitness(proposal);
  Propose(std::move(proposal));
  return false;
}

void Placement::NoteWitnessReplacement() {
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us - std::exchange(witness_replacement_time_us_, now_us) >
      kMaxWitnessReplacementIntervalUs) {
    witness_replacement_count_ = 0;
  }
  if (++witness_replacement_count_ >= kMaxWitnessReplacementCount) {
    leader_fault_expiry_time_us_ = now_us + kFaultReportLifetimeUs;
  }
}

bool Placement::IsTakeoverCandidate() const {
  return absl::c_linear_search(config().takeover_node_ids(), host_.cluster().own_node_id);
}

bool Placement::IsLeaderLost() const {
  return config().is_distrusted() || host_.GetRunningTimeUs() < leader_fault_expiry_time_us_ ||
         (host_.cluster().HasNodeFailed(members().leader().node_id) &&
          !host_.cluster().HasNodeFailed(host_.cluster().own_node_id));
}

bool Placement::MayRetryForTakeover() const {
  const replication::PlacementHealth& health = store_.health();
  return !is_active() && IsTakeoverCandidate() && IsLeaderLost() && health.HasTransientFault() &&
         !health.is_damaged() &&
         health.page_fault() == replication::PlacementHealth::PageFault::kNone;
}

bool Placement::ReportRecoveryFault() {
  if (!is_active() || store_.health().recovery_fault().ok()) return false;
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < next_fault_report_time_us_) return true;
  next_fault_report_time_us_ = now_us + kFaultReportIntervalUs;
  rpc::PlacementReport report;
  report.set_shard_id(store_.shard_id());
  report.set_epoch(config().epoch());
  report.set_is_faulty(true);
  for (const NodeId node_id : config().takeover_node_ids()) {
    if (!host_.cluster().IsNodeDown(node_id)) host_.peers().SendReport(node_id, report);
  }
  return true;
}

NextPoll Placement::StepTakeover() {
  if (is_active() || !IsTakeoverCandidate() || protocol_.has_proposed()) return NextPoll::kNever;
  const bool is_healthy = store_.fault().ok() && !store_.health().is_damaged();
  if (!is_healthy || (!IsTakingOver() && !IsLeaderLost())) {
    takeover_ = nullptr;
    return NextPoll::kOnHeartbeat;
  }
  if (!takeover_) {
    takeover_ = std::make_unique<WitnessTakeover>(host_, store_, config().epoch(), members());
  }
  const bool is_complete = takeover_->Poll();
  if (takeover_->has_begun()) StopFollowing();
  if (!is_complete) return NextPoll::kOnTick;
  KINTSUGI_PROBE("witness.takeover_proposed");
  known_commit_lsn_ = takeover_->commit_lsn();
  const Member own = {host_.cluster().own_node_id, host_.cluster().own_incarnation};
  rpc::ShardProposal proposal =
      protocol_.MakeProposal({own}, "a former placement took over through the witness");
  if (HasWitnessCandidate()) RequestWitness(proposal);
  Propose(std::move(proposal));
  return NextPoll::kNever;
}

}  // namespace kintsugi::shard
