#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>
#include <span>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Puts workers' shard proposals into the log, at most one per shard at a time.
//
// A worker that is cut off from its peers, but not from the primary, proposes to remove all of
// them, while each of them proposes to remove only it. So the gate delays a worker that accuses
// peers in several racks while they still send heartbeats, which lets their proposals win. It
// delays a suspected worker until that suspicion can be confirmed.
//
// A placement that an operator has chosen serves only after its own proposal. The replaced leader
// may still answer a coordinator that has not seen the choice, so that proposal waits for them all.
class ProposalGate {
 public:
  explicit ProposalGate(PrimaryContext& context) : context_(context) {}

  // Takes the proposals out of `message`.
  void Submit(const Node& proposer, rpc::WorkerMessage& message);
  void Tick();
  void OnShardsChanged(std::span<const ShardId> shard_ids);
  // Whether many removals are being committed or just have been, so that their shards may not serve
  // yet.
  bool IsLargeFailoverRunning() const {
    return large_failover_ticket_ != 0 || context_.GetTimeUs() < large_failover_end_us_;
  }

 private:
  struct Accuser {
    int64_t first_accusation_at_us = 0;
    std::set<NodeId> accused_ids;
    WorkerEvent event;  // Without proposals.
    std::map<ShardId, rpc::ShardProposal> held_proposals;
  };

  struct DelayedEvent {
    LogIndex index = 0;  // Every coordinator must apply this first.
    WorkerEvent event;
  };

  // Returns the placements that `proposal` removes because of their silence.
  Members ListAccused(const rpc::ShardProposal& proposal) const;
  bool HasLiveMember(const Members& accused) const;
  bool SeemsAlive(NodeId id) const;
  bool IsSuspicious(const Accuser& accuser) const;
  void AppointWitness(rpc::ShardProposal& proposal);
  // Requires a valid `proposal`.
  void Admit(rpc::ShardProposal proposal, WorkerEvent& event);
  void ReleaseProposals(Accuser& accuser);
  void Propose(WorkerEvent event);

  PrimaryContext& context_;
  absl::flat_hash_set<ShardId> pending_shard_ids_;
  PrimaryContext::Ticket large_failover_ticket_ = 0;  // Zero once it is applied.
  int64_t large_failover_end_us_ = 0;
  std::map<NodeId, Accuser> accusers_;
  std::deque<DelayedEvent> delayed_events_;
};

}  // namespace kintsugi::metadata
