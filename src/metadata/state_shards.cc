// Workers and the placements of shards. rpc/control.proto specifies the rules.
#include <algorithm>

#include "common/probe.h"
#include "metadata/history.h"
#include "metadata/state_machine.h"
#include "rpc/members.h"

namespace kintsugi::metadata {
namespace {

// Removes `id`, and keeps the zeros at the end.
void RemoveFormerNode(Shard& shard, NodeId id) {
  auto& ids = shard.former_node_ids;
  std::fill(std::remove(ids.begin(), ids.end(), id), ids.end(), 0);
}

void AddFormerNode(Shard& shard, NodeId id) {
  auto& ids = shard.former_node_ids;
  std::rotate(ids.begin(), ids.end() - 1, ids.end());
  ids.front() = id;
}

bool HasFormerPlacement(const Shard& shard, NodeId id) {
  return std::ranges::count(shard.former_node_ids, id) != 0 || shard.displaced_node_id == id;
}

// Call it after a change of the active placements, before the former ones are forgotten.
void UpdateDisplacement(const Snapshot& state, const Shard& previous, Shard& shard) {
  const auto is_kept = [&](const Member& placement) { return shard.IsActiveOn(placement.node_id); };
  if (previous.HasAllPlacements() && std::ranges::all_of(previous.members.placements(), is_kept)) {
    return;
  }
  const Node* lost = state.FindNode(previous.former_node_ids[0]);
  const bool is_displaced =
      shard.HasAllPlacements() && lost != nullptr && !lost->is_up && !shard.IsActiveOn(lost->id);
  shard.displaced_node_id = is_displaced ? lost->id : NodeId();
  shard.substitute_node_id = is_displaced ? shard.members.followers().back().node_id : NodeId();
}

// Call it after raising the epoch.
void SetMembers(Shard& shard, Members members) {
  if (members.HasWitness() && members.witness().appointment_epoch == 0) {
    KINTSUGI_PROBE("witness.appointed");
    Witness witness = members.witness();
    witness.appointment_epoch = shard.epoch;
    members.set_witness(witness);
  }
  shard.members = members;
}

// Returns the members that follow `proposal`. The previous witness stays only while the same sole
// placement continues its log.
Members GetNextMembers(const Snapshot& state, const Shard& shard,
                       const rpc::ShardProposal& proposal) {
  Members members = rpc::GetProposedMembers(proposal);
  members.set_previous_witness({});
  if (members.HasFollower() || members.leader().node_id != shard.leader().node_id ||
      shard.leader().incarnation == 0) {
    return members;
  }
  const auto has_log = [&](const Witness& witness) {
    const Node* node = state.FindNode(witness.node_id);
    return node != nullptr && node->incarnation == witness.incarnation &&
           node->membership != REMOVED;
  };
  const Witness& current = shard.members.witness();
  if (has_log(shard.members.previous_witness())) {
    members.set_previous_witness(shard.members.previous_witness());
    if (proposal.is_witness_behind() && KINTSUGI_SAFETY_RULE("previous_witness_outlasts_empty_one"))
      return members;
  }
  if (current.appointment_epoch != members.witness().appointment_epoch && has_log(current) &&
      KINTSUGI_SAFETY_RULE("replaced_witness_keeps_log")) {
    Witness previous = current;
    previous.min_position = {};
    members.set_previous_witness(previous);
  }
  return members;
}

// A copy may take minutes, so it outlives such a change. A cutover does not: the source stops
// waiting for its target when the epoch ends.
bool ChangesOnlyWitness(const Snapshot& state, const Shard& shard,
                        const rpc::ShardProposal& proposal) {
  const Members members = rpc::GetProposedMembers(proposal);
  const Repair* repair = state.repairs.Find(shard.repair_id);
  return (proposal.members().has_witness() || shard.members.HasWitness()) &&
         !proposal.is_diverged() &&
         std::ranges::equal(members.placements(), shard.members.placements()) &&
         (repair == nullptr || repair->stage < Repair::Stage::kCutoverGranted);
}

bool IsActivationValid(const Snapshot& state, const Shard& shard,
                       const rpc::ShardProposal& proposal) {
  const Repair* repair = state.repairs.Find(shard.repair_id);
  if (repair == nullptr || repair->id != proposal.repair_id() ||
      !rpc::GetProposedMembers(proposal).IsFollower(repair->target.node_id)) {
    return false;
  }
  // A new incarnation of the target would have ended the repair.
  return repair->stage == Repair::Stage::kCutoverGranted;
}

// An unconfirmed shard waits for `node` even if a peer is up, and has shown its disk.
bool IsFailoverWithheld(const Snapshot& state, const Shard& shard, const Node& node) {
  if (!shard.is_unconfirmed || node.is_up) return false;
  const auto& unchecked_ids = state.loss_recovery.unchecked_worker_ids();
  const Members peers = shard.members.ListPeers(node.id);
  return std::ranges::any_of(peers.placements(), [&](const Member& peer) {
    return state.FindNode(peer.node_id)->is_up &&
           std::find(unchecked_ids.begin(), unchecked_ids.end(), peer.node_id) ==
               unchecked_ids.end();
  });
}

// Two restarted placements wait for the log of a third that is down, until it is declared lost.
bool IsAwaitedByTwoPeers(const Snapshot& state, const Shard& shard, const Node& node) {
  const Members peers = shard.members.ListPeers(node.id);
  return !node.is_up && !shard.is_unconfirmed && peers.HasFollower() &&
         std::ranges::all_of(peers.placements(), [&](const Member& peer) {
           const Node& peer_node = *state.FindNode(peer.node_id);
           return peer_node.is_up && peer_node.incarnation != peer.incarnation;
         });
}

Status MakeUndefinedShardError(ShardId id) {
  return MakeError(sqlstate::kUndefinedObject, "shard {} does not exist", id);
}

Status CheckRemainingWorkers(const Snapshot& state, const MembershipChange& change) {
  uint32_t remaining_count = 0;
  state.nodes.Visit([&](const Node& other) {
    remaining_count += other.role == NodeRole::kWorker && other.id != change.node_id() &&
                       other.is_up && other.membership == MEMBER;
  });
  if (remaining_count >= change.min_remaining_worker_count()) return {};
  return MakeError(
      sqlstate::kInsufficientResources,
      "cannot drain {}: each shard needs {} other workers, and {} can receive placements",
      state.GetNodeName(change.node_id()), change.min_remaining_worker_count(), remaining_count);
}

// Returns the least position at which the disk that registers with `position` is current. No sync
// ends at an incarnation's first position, so a node that is stored there has reported none since
// it registered with a lower one. Then that same disk is still current, but none that ran between.
uint64_t GetRequiredPosition(const Node& node, uint64_t position) {
  const EndedProcess* process = node.FindEndedProcess(node.incarnation - 1);
  const bool is_unsynced_disk =
      node.durable_position == node.incarnation * kFirstRegisteredPosition && process != nullptr &&
      process->successor_position() / kFirstRegisteredPosition ==
          position / kFirstRegisteredPosition;
  return is_unsynced_disk ? process->successor_position() : node.durable_position;
}

}  // namespace

bool IsProposalValid(const Snapshot& state, NodeId proposer_id,
                     const rpc::ShardProposal& proposal) {
  const Shard* shard = state.FindShard(proposal.shard_id());
  if (shard == nullptr) return false;
  const Members members = rpc::GetProposedMembers(proposal);
  if (members.HasWitness() &&
      (members.HasFollower() || members.IsActiveOn(members.witness().node_id))) {
    return false;
  }
  if (shard->MayTakeOver(proposer_id) && members.leader().node_id == proposer_id) {
    return shard->epoch == proposal.expected_epoch() && !members.HasFollower();
  }
  if (shard->IsBlocked()) return false;
  if (!KINTSUGI_SAFETY_RULE("epoch_compare_and_swap")) return members.leader().node_id != 0;
  const bool may_propose = shard->IsActiveOn(proposer_id) ||
                           (proposal.is_diverged() && HasFormerPlacement(*shard, proposer_id));
  if (shard->epoch != proposal.expected_epoch() || !may_propose ||
      !shard->IsActiveOn(members.leader().node_id)) {
    return false;
  }
  int new_count = 0;
  for (const Member& follower : members.followers()) {
    if (std::ranges::count(members.placements(), follower.node_id, &Member::node_id) > 1)
      return false;
    new_count += !shard->IsActiveOn(follower.node_id);
  }
  return new_count == 0 || (new_count == 1 && IsActivationValid(state, *shard, proposal));
}

Shard& StateMachine::EditShard(ShardId id) {
  changes_.shard_ids.push_back(id);
  return state_.shards.Edit(id);
}

void StateMachine::SetPlacements(ShardId id, Members members, const std::string& reason) {
  if (RepairId repair_id = state_.FindShard(id)->repair_id) {
    EndRepair(repair_id, Repair::Stage::kAbandoned, "the shard's epoch changed: " + reason);
  }
  Shard& shard = EditShard(id);
  const Shard previous = shard;
  ++shard.epoch;
  SetMembers(shard, members);
  shard.evicted_node_id = 0;
  shard.is_swap_requested = false;
  shard.intact_incarnation = 0;
  shard.is_rebuildable &= !members.HasFollower();
  if (shard.leader() != previous.leader()) shard.leader_epoch = shard.epoch;
  auto add_event = [&](NodeId node_id, std::string_view state) {
    changes_.placement_events.push_back({id, node_id, state, shard.epoch, reason});
  };
  for (const Member& placement : members.placements()) {
    if (previous.IsActiveOn(placement.node_id)) continue;
    RemoveFormerNode(shard, placement.node_id);
    add_event(placement.node_id, "active");
  }
  for (const Member& placement : previous.members.placements()) {
    if (shard.IsActiveOn(placement.node_id)) continue;
    AddFormerNode(shard, placement.node_id);
    add_event(placement.node_id, "inactive");
  }
  UpdateDisplacement(state_, previous, shard);
  if (shard.HasAllPlacements()) {
    if (!shard.is_damaged) shard.former_node_ids = {};
    const NodeId leader_id = shard.leader().node_id;
    if (leader_id != previous.leader().node_id) add_event(leader_id, "leader");
  }
}

Status StateMachine::RegisterWorker(const WorkerRegistration& command) {
  const rpc::Registration& registration = command.registration();
  const Node* known = state_.FindNode(registration.node_name());
  if (known != nullptr && known->role != NodeRole::kWorker) return {};
  if (!AdmitsVersion(registration.max_cluster_version())) return {};
  if (known != nullptr && known->process_id == registration.process_id()) {
    changes_.node_ids.push_back(known->id);
    return {};
  }
  const bool is_new = known == nullptr;
  Node& node = EditNode(is_new ? ++state_.last_node_id : known->id);
  const bool is_disk_replaced = !is_new && node.disk_id != registration.disk_id();
  Node previous = node;
  previous.durable_position = std::max(node.durable_position, command.seen_position());
  const uint64_t known_position = GetRequiredPosition(previous, registration.durable_position());
  node.name = registration.node_name();
  node.rack = registration.rack();
  node.zone = registration.zone();
  node.release_name = registration.release_name();
  node.max_cluster_version = registration.max_cluster_version();
  node.address = registration.address();
  ++node.incarnation;
  node.is_up = true;
  node.is_stopping = false;
  node.disk_id = registration.disk_id();
  node.process_id = registration.process_id();
  node.durable_position = registration.durable_position();
  ResolveLostJoin(registration.node_name());
  if (is_new) {
    state_.history_position.set_join_count(CountJoinedWorkers(state_));
    return {};
  }

  if (command.records_ended_process()) {
    RecordEndedProcess(node, is_disk_replaced || node.durable_position < known_position);
  }
  AbandonRepairsOfNode(node.id, node.name + " restarted");
  std::map<ShardId, Incarnation> intact_incarnations;
  if (command.trusts_returned_disk()) intact_incarnations = ListIntactIncarnations(node);
  if (is_disk_replaced && KINTSUGI_SAFETY_RULE("distrust_replaced_disk")) {
    ForgetFormerPlacements(node.id, registration.keeps_inactive_placements());
    DistrustPlacements(node.id, node.name + " restarted with another disk");
  } else if (node.durable_position < known_position && KINTSUGI_SAFETY_RULE("distrust_old_disk")) {
    DistrustPlacements(node.id,
                       fmt::format("{} restarted with an old disk: durable position {} is below {}",
                                   node.name, node.durable_position, known_position));
  }
  if (!command.trusts_returned_disk()) return {};
  AwaitIntactDisks(previous, intact_incarnations);
  // The disks that ran earlier are at higher positions than this one, until it has synced.
  if (is_disk_replaced || registration.durable_position() < previous.durable_position) {
    EditNode(previous.id).durable_position = (previous.incarnation + 1) * kFirstRegisteredPosition;
  }
  return {};
}

void StateMachine::DistrustPlacements(NodeId node_id, const std::string& reason,
                                      Incarnation first_trusted_incarnation) {
  const Incarnation current_incarnation = state_.FindNode(node_id)->incarnation;
  std::vector<Shard> shards;
  state_.shards.Visit([&](const Shard& shard) {
    const Member* placement = shard.members.FindPlacement(node_id);
    if (placement != nullptr && (placement->incarnation < first_trusted_incarnation ||
                                 placement->incarnation > current_incarnation)) {
      shards.push_back(shard);
    }
  });
  for (const Shard& shard : shards) {
    KINTSUGI_PROBE("metadata.distrusted_worker");
    Members peers = shard.members.ListPeers(node_id);
    for (Member& peer : peers.placements()) {
      // It was about to compare logs. For a sole placement, 0 would mean an accepted loss of data.
      if (peer.incarnation == 0 && !peers.HasFollower()) peer.incarnation = UINT64_MAX;
    }
    if (shard.members.HasFollower()) {
      SetPlacements(shard.id, peers, reason);
    } else {
      DistrustShard(shard.id, shard.members, reason);
    }
  }
}

void StateMachine::DistrustShard(ShardId id, const Members& members, const std::string& reason) {
  SetPlacements(id, members, reason);
  Shard& shard = EditShard(id);
  shard.state = ServiceState::kDistrusted;
  changes_.placement_events.push_back(
      {id, members.leader().node_id, "distrusted", shard.epoch, reason});
}

void StateMachine::ForgetFormerPlacements(NodeId node_id, bool is_only_displacement) {
  std::vector<ShardId> shard_ids;
  state_.shards.Visit([&](const Shard& shard) {
    if (HasFormerPlacement(shard, node_id)) shard_ids.push_back(shard.id);
  });
  for (ShardId id : shard_ids) {
    Shard& shard = EditShard(id);
    if (!is_only_displacement) RemoveFormerNode(shard, node_id);
    if (shard.displaced_node_id == node_id) shard.displaced_node_id = 0;
  }
}

void StateMachine::ListFormerPlacement(ShardId id, NodeId node_id) {
  if (state_.FindShard(id)->IsActiveOn(node_id) || state_.FindNode(node_id)->IsForgotten()) return;
  Shard& shard = EditShard(id);
  RemoveFormerNode(shard, node_id);
  AddFormerNode(shard, node_id);
}

Status StateMachine::ApplyWorkerEvent(const WorkerEvent& event) {
  for (const rpc::ShardProposal& proposal : event.proposals()) {
    changes_.shard_ids.push_back(proposal.shard_id());
  }
  const Node* node = state_.FindNode(event.node_id());
  if (node == nullptr || node->membership == REMOVED) return {};
  if (node->incarnation == event.incarnation()) {
    if (event.durable_position() > node->durable_position) {
      state_.nodes.Edit(event.node_id()).durable_position = event.durable_position();
    }
    if (event.has_is_up()) EditNode(event.node_id()).is_up = event.is_up();
    if (event.is_up()) MarkWorkerChecked(event.node_id());
    if (event.has_is_stopping()) EditNode(event.node_id()).is_stopping = event.is_stopping();
  } else if (KINTSUGI_SAFETY_RULE("void_proposals_by_incarnation")) {
    return {};
  }
  for (const rpc::ShardProposal& proposal : event.proposals()) {
    if (!IsProposalValid(state_, event.node_id(), proposal)) continue;
    if (proposal.has_split_outcome())
      ApplySplitOutcome(proposal.shard_id(), proposal.split_outcome());
    ApplyProposal(event.node_id(), proposal);
  }
  return {};
}

void StateMachine::ApplyProposal(NodeId proposer_id, const rpc::ShardProposal& proposal) {
  const Shard& shard = *state_.FindShard(proposal.shard_id());
  const Members members = GetNextMembers(state_, shard, proposal);
  RecordResumption(shard, proposer_id);
  // Each branch may invalidate `shard`, since an edit copies its chunk of the table.
  if (ChangesOnlyWitness(state_, shard, proposal)) {
    Shard& edited = EditShard(shard.id);
    ++edited.epoch;
    return SetMembers(edited, members);
  }
  if (proposal.is_diverged()) {
    changes_.placement_events.push_back(
        {shard.id, proposer_id, "diverged", shard.epoch + 1, proposal.reason()});
    EditShard(shard.id).state = ServiceState::kDiverged;
  } else if (shard.MayTakeOver(proposer_id)) {
    KINTSUGI_PROBE("witness.takeover_committed");
    EditShard(shard.id).state = ServiceState::kServing;
  } else if (IsActivationValid(state_, shard, proposal)) {
    Repair& repair = EndRepair(shard.repair_id, Repair::Stage::kDone, "");
    repair.bytes_copied = proposal.bytes_copied();
    repair.cutover_wait_us = proposal.cutover_wait_us();
    if (proposal.has_is_damaged()) {
      EditShard(proposal.shard_id()).is_damaged = proposal.is_damaged();
    }
  }
  SetPlacements(proposal.shard_id(), members,
                fmt::format("{}: {}", state_.GetNodeName(proposer_id), proposal.reason()));
}

Status StateMachine::RequestEviction(const PlacementReference& placement, CommandResult& result) {
  const Shard* shard = state_.FindShard(placement.shard_id());
  if (shard == nullptr) return MakeUndefinedShardError(placement.shard_id());
  if (!shard->IsActiveOn(placement.node_id()) ||
      (placement.expected_epoch() != 0 && placement.expected_epoch() != shard->epoch)) {
    return {};
  }
  if (!shard->members.HasFollower()) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "the placement on {} is the last active placement of shard {}",
                     state_.GetNodeName(placement.node_id()), shard->id);
  }
  if (shard->evicted_node_id != 0 && shard->evicted_node_id != placement.node_id()) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "another active placement of shard {} is being deactivated", shard->id);
  }
  result.set_value(1);
  EditShard(shard->id).evicted_node_id = placement.node_id();
  return {};
}

Status StateMachine::RequestSwap(const PlacementReference& placement) {
  const Shard* shard = state_.FindShard(placement.shard_id());
  if (shard != nullptr && shard->leader().node_id == placement.node_id() &&
      shard->members.HasFollower() && shard->repair_id == 0 && shard->evicted_node_id == 0) {
    Shard& edited = EditShard(shard->id);
    edited.is_swap_requested = true;
    const NodeId successor_id = placement.successor_node_id();
    edited.successor_node_id = edited.members.IsFollower(successor_id) ? successor_id : NodeId();
  }
  return {};
}

Status StateMachine::AcceptLoss(const LossAcceptance& acceptance) {
  const Shard* shard = state_.FindShard(acceptance.shard_id());
  if (shard == nullptr) return MakeUndefinedShardError(acceptance.shard_id());
  const Node* node = state_.FindNode(acceptance.node_id());
  if (shard->epoch != acceptance.expected_epoch() || node == nullptr ||
      node->role != NodeRole::kWorker || node->membership == REMOVED) {
    return MakeError(sqlstate::kSerializationFailure, "the placements of shard {} have changed",
                     shard->id);
  }
  // Incarnation 0 makes the worker load and confirm the placement as after a restart.
  Members members = {Member{node->id, 0}};
  // A former placement first fetches the witness's entries, and waits for that witness meanwhile.
  const bool is_repeated = shard->leader() == members.leader() && !shard->IsBlocked();
  const bool is_former = shard->state != ServiceState::kDiverged &&
                         std::ranges::count(shard->former_node_ids, node->id) != 0;
  const auto is_kept = [&](const Witness& witness) {
    const Node* holder = state_.FindNode(witness.node_id);
    return (is_former || is_repeated) && holder != nullptr && holder != node && holder->is_up;
  };
  if (is_kept(shard->members.witness())) members.set_witness(shard->members.witness());
  if (is_kept(shard->members.previous_witness())) {
    members.set_previous_witness(shard->members.previous_witness());
  }
  // A worker without a copy starts with an empty shard.
  if (!shard->IsActiveOn(node->id) && !HasFormerPlacement(*shard, node->id)) {
    EditShard(acceptance.shard_id()).is_damaged = false;
  }
  SetPlacements(acceptance.shard_id(), members, "an operator accepted the loss of data");
  EditShard(acceptance.shard_id()).state = ServiceState::kServing;
  EditShard(acceptance.shard_id()).is_unconfirmed = false;
  EditShard(acceptance.shard_id()).is_rebuildable = acceptance.is_rebuildable();
  EditShard(acceptance.shard_id()).loss_index = state_.index;
  return {};
}

void StateMachine::RecordVerdict(const PlacementVerdict& verdict) {
  const Shard* shard = state_.FindShard(verdict.shard_id());
  if (shard == nullptr) return;
  if (!verdict.is_consistent()) {
    EditShard(shard->id).disputed_until_epoch = UINT64_MAX;
  } else if (shard->epoch == verdict.epoch() && shard->disputed_until_epoch == UINT64_MAX) {
    EditShard(shard->id).disputed_until_epoch = verdict.epoch();
  }
}

Status StateMachine::ChangeMembership(const MembershipChange& change) {
  const Node* node = state_.FindNode(change.node_id());
  if (node == nullptr || node->IsForgotten()) {
    return MakeError(sqlstate::kUndefinedObject, "node {} does not exist", change.node_id());
  }
  if (node->role == NodeRole::kCoordinator && node->is_up) {
    return MakeError(sqlstate::kObjectInUse, "{} has a live session", node->name);
  }
  int coordinator_count = 0;
  state_.nodes.Visit([&](const Node& other) { coordinator_count += other.IsCurrentCoordinator(); });
  // With an empty disk, a coordinator whose setting lists no other starts a new cluster.
  if (change.membership() == RETIRED && coordinator_count <= 2) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "cannot remove {}: at least two coordinators must remain", node->name);
  }
  RETURN_IF_ERROR(CheckRemainingWorkers(state_, change));
  const std::string name = node->name;
  if (node->role == NodeRole::kWorker && change.membership() == REMOVED) {
    size_t active_count = 0;
    state_.shards.Visit([&](const Shard& shard) {
      active_count += shard.IsActiveOn(node->id) && !IsFailoverWithheld(state_, shard, *node) &&
                      !IsAwaitedByTwoPeers(state_, shard, *node);
    });
    if (active_count > 0) {
      return MakeError(sqlstate::kObjectInUse, "{} still has {} active placements", name,
                       active_count);
    }
    DistrustPlacements(change.node_id(), name + " was removed");
    AbandonRepairsOfNode(change.node_id(), name + " was removed");
    ForgetFormerPlacements(change.node_id());
    MarkWorkerChecked(change.node_id());
    EditNode(change.node_id()).is_up = false;
  }
  if (change.membership() == MEMBER)
    AbandonMovesFromNode(change.node_id(), name + " was undrained");
  EditNode(change.node_id()).membership = change.membership();
  return {};
}

}  // namespace kintsugi::metadata
