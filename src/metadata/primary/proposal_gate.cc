#include "metadata/primary/proposal_gate.h"

#include "common/probe.h"
#include "health/stall_timeout.h"
#include "rpc/members.h"

namespace kintsugi::metadata {
namespace {

// Workers send a heartbeat every 500 ms.
constexpr int64_t kAliveTimeoutUs = 600 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxHoldUs = 700 * kMicrosecondsPerMillisecond;
constexpr int64_t kAccusationWindowUs = 3 * kMicrosecondsPerSecond;

}  // namespace

NodeId ProposalGate::FindAccused(const rpc::ShardProposal& proposal) const {
  const Shard* shard = context_.state().FindShard(proposal.shard_id());
  if (shard == nullptr || proposal.is_cooperative()) return 0;
  const Members proposed = rpc::GetProposedMembers(proposal);
  for (const Member& accused : shard->members.placements()) {
    // A placement whose worker has restarted cannot take over instead.
    if (!proposed.IsActiveOn(accused.node_id) &&
        context_.state().FindNode(accused.node_id)->incarnation == accused.incarnation) {
      return accused.node_id;
    }
  }
  return 0;
}

bool ProposalGate::SeemsAlive(NodeId id) const {
  return id != 0 && !context_.GetVerdict(id).is_deactivated &&
         context_.state().FindNode(id)->is_up &&
         context_.GetTimeUs() - context_.GetHeardTimeUs(id) < kAliveTimeoutUs;
}

bool ProposalGate::IsSuspicious(const Accuser& accuser) const {
  const int64_t held_us = context_.GetTimeUs() - accuser.first_accusation_at_us;
  // While a transaction is open, the accused follower waits until the suspicion is confirmed.
  if (context_.suspects.contains(accuser.event.node_id())) {
    return held_us < health::GetStallTimeoutUs(context_.config) + kMaxHoldUs;
  }
  if (held_us >= kMaxHoldUs) return false;
  const State& state = context_.state();
  const std::string& own_rack = state.FindNode(accuser.event.node_id())->rack;
  // The accuser's own rack has not failed, so each peer in it counts as a separate failure.
  std::set<std::string_view> failure_domains;
  for (NodeId id : accuser.accused_ids) {
    const Node& node = *state.FindNode(id);
    if (SeemsAlive(id)) failure_domains.insert(node.rack == own_rack ? node.name : node.rack);
  }
  return failure_domains.size() > 1;
}

void ProposalGate::Admit(rpc::ShardProposal proposal, WorkerEvent& event) {
  const State& state = context_.state();
  if (!IsProposalValid(state, event.node_id(), proposal) ||
      !pending_shard_ids_.insert(proposal.shard_id()).second) {
    return;
  }
  if (proposal.repair_id() != 0) KINTSUGI_PROBE("repair.activation_received");
  WorkerEvent* output = &event;
  if (state.FindShard(proposal.shard_id())->leader().incarnation == 0) {
    output = &delayed_events_.emplace_back(DelayedEvent{.index = state.index}).event;
    output->set_node_id(event.node_id());
    output->set_incarnation(event.incarnation());
    output->set_durable_position(event.durable_position());
  }
  *output->add_proposals() = std::move(proposal);
}

void ProposalGate::Propose(WorkerEvent event) {
  if (event.proposals().empty()) return;
  Command command;
  *command.mutable_worker_event() = std::move(event);
  context_.Propose(std::move(command));
}

void ProposalGate::Submit(const Node& proposer, rpc::WorkerMessage& message) {
  WorkerEvent event;
  event.set_node_id(proposer.id);
  event.set_incarnation(proposer.incarnation);
  event.set_durable_position(message.durable_position());
  auto find_accused = [&](const rpc::ShardProposal& proposal) {
    return IsProposalValid(context_.state(), proposer.id, proposal) ? FindAccused(proposal)
                                                                    : NodeId();
  };
  Accuser* accuser = nullptr;
  for (const rpc::ShardProposal& proposal : message.proposals()) {
    NodeId accused_id = find_accused(proposal);
    if (accused_id == 0) continue;
    accuser = &accusers_[proposer.id];
    if (accuser->event.incarnation() != proposer.incarnation) {
      *accuser = {.first_accusation_at_us = context_.GetTimeUs(), .event = event};
    }
    accuser->event.set_durable_position(event.durable_position());
    accuser->accused_ids.insert(accused_id);
  }
  const bool is_suspicious = accuser != nullptr && IsSuspicious(*accuser);
  for (rpc::ShardProposal& proposal : *message.mutable_proposals()) {
    if (is_suspicious && SeemsAlive(find_accused(proposal))) {
      KINTSUGI_PROBE("metadata.proposal_held");
      accuser->held_proposals[proposal.shard_id()] = proposal;
    } else {
      Admit(std::move(proposal), event);
    }
  }
  Propose(std::move(event));
}

void ProposalGate::ReleaseProposals(Accuser& accuser) {
  const bool is_suspicious = IsSuspicious(accuser);
  WorkerEvent event = accuser.event;
  std::erase_if(accuser.held_proposals, [&](const auto& entry) {
    if (is_suspicious && SeemsAlive(FindAccused(entry.second))) return false;
    Admit(entry.second, event);
    return true;
  });
  Propose(std::move(event));
}

void ProposalGate::Tick() {
  for (; !delayed_events_.empty() &&
         delayed_events_.front().index <= context_.everywhere_applied_index;
       delayed_events_.pop_front()) {
    Propose(std::move(delayed_events_.front().event));
  }
  for (auto next = accusers_.begin(); next != accusers_.end();) {
    Accuser& accuser = next->second;
    if (!accuser.held_proposals.empty()) ReleaseProposals(accuser);
    const bool has_expired =
        context_.GetTimeUs() - accuser.first_accusation_at_us > kAccusationWindowUs &&
        !IsSuspicious(accuser);
    next = has_expired ? accusers_.erase(next) : std::next(next);
  }
}

void ProposalGate::OnShardsChanged(std::span<const ShardId> shard_ids) {
  for (ShardId id : shard_ids) pending_shard_ids_.erase(id);
}

}  // namespace kintsugi::metadata
