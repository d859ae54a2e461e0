#include "metadata/primary/proposal_gate.h"

#include <algorithm>

#include "common/probe.h"
#include "common/shrinkable_limit.h"
#include "health/stall_timeout.h"
#include "metadata/witness_choice.h"
#include "rpc/members.h"

namespace kintsugi::metadata {
namespace {

// Workers send a heartbeat every 500 ms.
constexpr int64_t kAliveTimeoutUs = 600 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxHoldUs = 700 * kMicrosecondsPerMillisecond;
constexpr int64_t kAccusationWindowUs = 3 * kMicrosecondsPerSecond;
const ShrinkableLimit<size_t> kMinLargeFailoverShardCount("metadata.min_large_failover_shard_count",
                                                          64, 2);
// After the proposals are applied, the new leaders need stored positions.
constexpr int64_t kSettlingTimeUs = 150 * kMicrosecondsPerMillisecond;

}  // namespace

Members ProposalGate::ListAccused(const rpc::ShardProposal& proposal) const {
  const Shard* shard = context_.state().FindShard(proposal.shard_id());
  if (shard == nullptr || proposal.is_cooperative()) return {};
  const Members proposed = rpc::GetProposedMembers(proposal);
  Members accused;
  for (const Member& placement : shard->members.placements()) {
    // A placement whose worker has restarted cannot take over instead.
    if (!proposed.IsActiveOn(placement.node_id) &&
        context_.state().FindNode(placement.node_id)->incarnation == placement.incarnation) {
      accused.AddPlacement(placement);
    }
  }
  return accused;
}

bool ProposalGate::HasLiveMember(const Members& accused) const {
  return std::ranges::any_of(accused.placements(),
                             [this](const Member& member) { return SeemsAlive(member.node_id); });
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
  const Node& own = *state.FindNode(accuser.event.node_id());
  // The accuser's own zone and rack have not failed, so each part of them counts as a separate
  // failure.
  std::set<std::tuple<std::string_view, std::string_view, NodeId>> failure_domains;
  for (NodeId id : accuser.accused_ids) {
    // A new primary has not heard the last message of a failed worker, but its observers have.
    if (!SeemsAlive(id) || context_.arbiter.IsSilent(id)) continue;
    const Node& node = *state.FindNode(id);
    failure_domains.emplace(node.zone, node.zone == own.zone ? node.rack : std::string_view(),
                            node.GetRackKey() == own.GetRackKey() ? id : NodeId());
  }
  return failure_domains.size() > 1;
}

void ProposalGate::AppointWitness(rpc::ShardProposal& proposal) {
  const State& state = context_.state();
  // Commits would wait for any other, until the leader has removed it again.
  const auto is_responsive = [this](NodeId id) {
    return SeemsAlive(id) && !context_.arbiter.IsSilent(id) && !context_.stalled_ids.contains(id);
  };
  const Node* node = state.FindNode(
      ChooseWitness(state, context_.GetPolicy(), *state.FindShard(proposal.shard_id()),
                    rpc::GetProposedMembers(proposal).leader(), is_responsive));
  if (node == nullptr) return;
  rpc::WitnessConfig& witness = *proposal.mutable_members()->mutable_witness();
  witness.set_node_id(node->id);
  witness.set_incarnation(node->incarnation);
}

void ProposalGate::Admit(rpc::ShardProposal proposal, WorkerEvent& event) {
  const State& state = context_.state();
  if (!pending_shard_ids_.insert(proposal.shard_id()).second) return;
  if (proposal.repair_id() != 0) KINTSUGI_PROBE("repair.activation_received");
  if (proposal.members().has_witness() && proposal.members().witness().node_id() == 0) {
    AppointWitness(proposal);
  }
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
  // No request waits for an activation.
  const bool has_only_activations = std::ranges::all_of(
      event.proposals(), [](const auto& proposal) { return proposal.repair_id() != 0; });
  Command command;
  *command.mutable_worker_event() = std::move(event);
  has_only_activations ? context_.ProposeRepairCommand(std::move(command))
                       : context_.Propose(std::move(command));
}

void ProposalGate::Submit(const Node& proposer, rpc::WorkerMessage& message) {
  WorkerEvent event;
  event.set_node_id(proposer.id);
  event.set_incarnation(proposer.incarnation);
  event.set_durable_position(message.durable_position());
  auto& proposals = *message.mutable_proposals();
  proposals.erase(std::remove_if(proposals.begin(), proposals.end(),
                                 [&](const rpc::ShardProposal& proposal) {
                                   return !IsProposalValid(context_.state(), proposer.id, proposal);
                                 }),
                  proposals.end());
  Accuser* accuser = nullptr;
  for (const rpc::ShardProposal& proposal : proposals) {
    const Members accused = ListAccused(proposal);
    if (accused.placements().empty()) continue;
    accuser = &accusers_[proposer.id];
    if (accuser->event.incarnation() != proposer.incarnation) {
      *accuser = {.first_accusation_at_us = context_.GetTimeUs(), .event = event};
    }
    accuser->event.set_durable_position(event.durable_position());
    for (const Member& member : accused.placements()) accuser->accused_ids.insert(member.node_id);
  }
  const bool is_suspicious = accuser != nullptr && IsSuspicious(*accuser);
  for (rpc::ShardProposal& proposal : proposals) {
    if (is_suspicious && HasLiveMember(ListAccused(proposal))) {
      KINTSUGI_PROBE("metadata.proposal_held");
      accuser->held_proposals[proposal.shard_id()] = proposal;
    } else {
      Admit(std::move(proposal), event);
    }
  }
  const bool is_large_failover = accuser != nullptr && !event.proposals().empty() &&
                                 pending_shard_ids_.size() >= kMinLargeFailoverShardCount;
  Propose(std::move(event));
  if (is_large_failover) large_failover_ticket_ = context_.proposed_count;
}

void ProposalGate::ReleaseProposals(Accuser& accuser) {
  const bool is_suspicious = IsSuspicious(accuser);
  WorkerEvent event = accuser.event;
  std::erase_if(accuser.held_proposals, [&](const auto& entry) {
    if (is_suspicious && HasLiveMember(ListAccused(entry.second))) return false;
    if (IsProposalValid(context_.state(), event.node_id(), entry.second))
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
  if (large_failover_ticket_ == 0 || !context_.IsApplied(large_failover_ticket_)) return;
  large_failover_ticket_ = 0;
  large_failover_end_us_ = context_.GetTimeUs() + kSettlingTimeUs;
}

}  // namespace kintsugi::metadata
