#include "shard/placement.h"

#include "common/log.h"
#include "replication/responses.h"

namespace kintsugi::shard {
namespace {

using Role = PlacementProtocol::Role;

constexpr int64_t kFaultRetryIntervalUs = 100 * kMicrosecondsPerMillisecond;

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
  protocol_.Configure(config);
  if (is_divergence_resolved && !is_active()) {
    // This keeps the file under another name when it is replaced.
    store_.ReportFault(MakeError(sqlstate::kDataCorrupted, "an operator chose another copy"));
  }
  if (is_new_epoch) {
    // The removed peer may hold entries that this log does not.
    const bool has_taken_over = protocol_.is_configured_leader() && !leader_;
    needs_epoch_mark_ = has_taken_over && !members().HasFollower() && config.epoch() > 1;
  }
  UpdateRole();
  if (leader_) leader_->Configure(config);
  if (GetPeerNodeId() != 0 && !protocol_.HasRestarted()) host_.peers().WatchPeer(GetPeerNodeId());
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
  if (follower_ && store_.fault().ok() && sender_node_id == members().leader().node_id &&
      append.leader_epoch() == follower_->leader_epoch() &&
      (is_active() || append.repair_id() == followed_repair_id_)) {
    return follower_->HandleAppend(connection_id, append);
  }
  host_.peers().SendAppendResult(connection_id, replication::MakeRefusal(append));
}

void Placement::HandleReport(NodeId sender_node_id, const rpc::PlacementReport& report) {
  protocol_.HandleReport(sender_node_id, report);
}

void Placement::HandlePeerFailure(NodeId node_id, const std::string& reason, Evidence evidence) {
  if (leader_) {
    leader_->replicator().HandleConnectionLoss(node_id, reason);
  } else if (follower_) {
    protocol_.HandleLeaderFailure(node_id, reason, evidence);
    // A reset must still be noticed while the takeover is deferred.
    if (evidence == Evidence::kSuspicion && node_id == GetPeerNodeId() &&
        follower_->HasLeaderTransactions()) {
      host_.peers().WatchPeer(node_id);
    }
  }
}

NextPoll Placement::Poll() {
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
  needs_tick |= StepProtocol();
  needs_tick |= StepHandover();
  return needs_tick ? NextPoll::kOnTick : next_poll;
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

void Placement::Propose(rpc::ShardProposal proposal) {
  protocol_.RecordProposal();
  host_.Propose(std::move(proposal));
}

bool Placement::ShouldFollow() const {
  if (is_active()) return protocol_.GetRole() == Role::kFollower;
  return followed_repair_id_ != 0 && followed_repair_id_ == config().repair().repair_id();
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
    leader_ = std::make_unique<Leader>(host_, store_, config());
    if (std::exchange(needs_epoch_mark_, false)) leader_->MarkEpoch();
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

// A faulty placement leaves the shard to a healthy peer. Without one it is still the best copy, so
// it serves whatever it can read.
void Placement::RecoverFromFault() {
  UpdateRole();
  if (!protocol_.MayServeDespiteFault() && !MayReplaceDownPeer()) return;
  const int64_t now_us = host_.GetRunningTimeUs();
  if (now_us < fault_retry_time_us_) return;
  fault_retry_time_us_ = now_us + kFaultRetryIntervalUs;
  last_cleared_fault_ = store_.fault();
  store_.ClearFault();
}

// A silent peer may have the only intact copy, unless this one proves to have all its rows.
bool Placement::MayReplaceDownPeer() {
  return host_.cluster().IsNodeDown(GetPeerNodeId()) && protocol_.GetRole() != Role::kNone &&
         !protocol_.has_proposed() && store_.VerifyPages();
}

// A damaged placement serves only for lack of a better one, so it gives way to each new peer. It
// reports once in an epoch, because the leader goes on if both placements are faulty.
void Placement::ReportKnownDamage() {
  if (protocol_.GetRole() == Role::kNone || GetPeerNodeId() == 0 || protocol_.has_proposed() ||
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

bool Placement::StepProtocol() {
  if (protocol_.NeedsSalvage() && !store_.Salvage(config().epoch())) return true;
  const NodeId peer_node_id = GetPeerNodeId();
  const Replica* follower = leader_ ? leader_->replicator().FindReplica(peer_node_id) : nullptr;
  PlacementProtocol::Output output = protocol_.Step(
      {.now_us = host_.GetRunningTimeUs(),
       .last_entry_epoch = store_.log().last_epoch(),
       .last_lsn = store_.last_lsn(),
       .is_log_durable = store_.log().IsDurable(),
       .is_faulty = !store_.fault().ok(),
       .is_damaged = store_.fault().HasCode(sqlstate::kDataCorrupted),
       .has_diverged = store_.health().HasDiverged(),
       .peer_incarnation = host_.cluster().GetIncarnation(peer_node_id),
       .follower_failure = follower != nullptr ? follower->failure : std::string_view(),
       .has_leader_transactions = follower_ && follower_->HasLeaderTransactions()});
  if (output.report) host_.peers().SendReport(peer_node_id, *output.report);
  if (!output.proposal) return output.needs_tick;
  if (protocol_.is_removing_peer()) {
    LOG_DEBUG("removing the peer placement", "shard_id", config().shard_id(), "node_id",
              peer_node_id, "reason", output.proposal->reason());
    if (leader_) leader_->replicator().ExpectFollowerRemoval();
    UpdateRole();
  }
  host_.Propose(*std::move(output.proposal));
  return output.needs_tick;
}

bool Placement::StepHandover() {
  if (!leader_) return false;
  const bool should_swap = config().is_swap_requested() || is_stopping_ || leader_->is_log_final();
  if (!should_swap || !protocol_.MaySwap() || !store_.fault().ok()) return false;
  leader_->Drain(/*is_urgent=*/is_stopping_);
  if (leader_->IsDrained()) host_.Propose(protocol_.ProposeSwap());
  return true;
}

}  // namespace kintsugi::shard
