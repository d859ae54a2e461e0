// Finds the disks that a worker's restart has rolled back.
//
// Raft stores a worker's durable position about once a second, so the position of the latest
// acknowledged writes is only in the memory of the coordinators that saw them. A registration
// therefore records the replaced process, and each coordinator reports its position for it. The
// successor waits for the coordinators that have a session. One without a session reports when it
// returns, and its shards may have resumed by then. Such a shard has lost writes only if the disks
// of all the placements that compared their logs were rolled back, and only then is it stopped.
//
// A shard that a registration stops has acknowledged nothing since. If the replaced process's disk
// returns, as after a missing mount, the shard continues as after an ordinary restart.
#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>

#include "common/probe.h"
#include "metadata/state_machine.h"

namespace kintsugi::metadata {
namespace {

bool ArePeersRolledBack(const Snapshot& state, const EndedProcess::ResumedShard& shard) {
  for (int index = 0; index < shard.peer_node_ids_size(); ++index) {
    const EndedProcess* peer = state.FindNode(shard.peer_node_ids(index))
                                   ->FindEndedProcess(shard.peer_incarnations(index));
    if (peer == nullptr || !peer->is_rolled_back()) return false;
  }
  return true;
}

// A disk on which a later process has synced is at that process's positions, whatever it lacks.
bool HasDiskOf(const Node& node, const EndedProcess& process) {
  return (node.disk_id == process.disk_id() || !KINTSUGI_SAFETY_RULE("distrust_replaced_disk")) &&
         (node.durable_position >= process.known_position() ||
          !KINTSUGI_SAFETY_RULE("returned_disk_is_current")) &&
         (node.durable_position / kFirstRegisteredPosition <= process.incarnation() ||
          !KINTSUGI_SAFETY_RULE("returned_disk_is_unused"));
}

// Returns each Shard::intact_incarnation of the worker that is below `end_incarnation`.
std::map<ShardId, Incarnation> ListAwaitedIncarnations(const Snapshot& state, NodeId node_id,
                                                       uint64_t end_incarnation) {
  std::map<ShardId, Incarnation> incarnations;
  state.shards.Visit([&](const Shard& shard) {
    if (shard.leader().node_id == node_id && shard.intact_incarnation != 0 &&
        shard.intact_incarnation < end_incarnation) {
      incarnations[shard.id] = shard.intact_incarnation;
    }
  });
  return incarnations;
}

}  // namespace

EndedProcess& StateMachine::EditEndedProcess(NodeId node_id, Incarnation incarnation) {
  auto& stored = *std::ranges::find(state_.nodes.Edit(node_id).ended_processes,
                                    uint64_t{incarnation}, &EndedProcess::incarnation);
  const auto copy = std::make_shared<EndedProcess>(*stored);
  stored = copy;
  return *copy;
}

void StateMachine::RecordEndedProcess(Node& node, bool is_rolled_back) {
  std::set<NodeId> absent_ids;
  std::erase_if(node.ended_processes, [&](const auto& earlier) {
    const auto& ids = earlier->awaited_coordinator_ids();
    absent_ids.insert(ids.begin(), ids.end());
    return earlier->disk_id() == 0 && absl::c_none_of(ids, [&](NodeId id) {
             return state_.FindNode(id)->IsCurrentCoordinator();
           });
  });
  EndedProcess process;
  process.set_incarnation(node.incarnation - 1);
  process.set_end_index(state_.index);
  process.set_successor_position(node.durable_position);
  process.set_is_rolled_back(is_rolled_back);
  state_.nodes.Visit([&](const Node& coordinator) {
    // One that has been absent since an earlier process ended has had no lease to use this one.
    if (coordinator.IsCurrentCoordinator() &&
        (coordinator.is_up || !absent_ids.contains(coordinator.id))) {
      process.add_awaited_coordinator_ids(coordinator.id);
    }
  });
  node.ended_processes.push_back(std::make_shared<const EndedProcess>(std::move(process)));
}

std::map<ShardId, Incarnation> StateMachine::ListIntactIncarnations(const Node& node) const {
  std::map<ShardId, Incarnation> incarnations;
  state_.shards.Visit([&](const Shard& shard) {
    if (shard.leader().node_id != node.id || shard.members.HasFollower()) return;
    if (!shard.IsBlocked()) incarnations[shard.id] = node.incarnation - 1;
    if (shard.intact_incarnation != 0) incarnations[shard.id] = shard.intact_incarnation;
  });
  return incarnations;
}

void StateMachine::AwaitIntactDisks(const Node& previous,
                                    const std::map<ShardId, Incarnation>& incarnations) {
  EndedProcess& replaced = EditEndedProcess(previous.id, previous.incarnation);
  replaced.set_disk_id(previous.disk_id);
  replaced.set_known_position(previous.durable_position);
  const Node node = *state_.FindNode(previous.id);
  std::set<Incarnation> awaited;
  std::set<Incarnation> returned;
  for (const auto& [shard_id, incarnation] : incarnations) {
    const Shard shard = *state_.FindShard(shard_id);
    if (!shard.IsDistrusted()) continue;
    if (HasDiskOf(node, *node.FindEndedProcess(incarnation))) {
      KINTSUGI_PROBE("metadata.returned_disk_trusted");
      returned.insert(incarnation);
      SetPlacements(shard_id, shard.members, "");
      EditShard(shard_id).state = ServiceState::kServing;
      changes_.placement_events.push_back({shard_id, node.id, "active", shard.epoch + 1,
                                           node.name + " restarted with its intact disk"});
    } else {
      awaited.insert(incarnation);
      EditShard(shard_id).intact_incarnation = incarnation;
    }
  }
  for (const Incarnation incarnation : returned) AdoptSuccessor(node.id, incarnation);
  for (const auto& process : node.ended_processes) {
    if (process->disk_id() == 0 || awaited.contains(process->incarnation())) continue;
    EndedProcess& edited = EditEndedProcess(node.id, process->incarnation());
    edited.clear_disk_id();
    edited.clear_known_position();
  }
}

// The live coordinators report again, since they report no later position of a rolled-back process.
void StateMachine::AdoptSuccessor(NodeId node_id, Incarnation incarnation) {
  EndedProcess& process = EditEndedProcess(node_id, incarnation);
  process.set_end_index(state_.index);
  process.set_successor_position(state_.FindNode(node_id)->durable_position);
  process.set_is_rolled_back(false);
  for (const Session& session : state_.sessions) {
    if (absl::c_linear_search(process.awaited_coordinator_ids(), session.node_id)) continue;
    process.add_awaited_coordinator_ids(session.node_id);
  }
}

void StateMachine::RecordResumption(const Shard& shard, NodeId proposer_id) {
  const Member* placement = shard.members.FindPlacement(proposer_id);
  if (placement == nullptr) return;
  const EndedProcess* process =
      state_.FindNode(proposer_id)->FindEndedProcess(placement->incarnation);
  if (process == nullptr || process->awaited_coordinator_ids().empty()) return;
  auto& resumed = *EditEndedProcess(proposer_id, placement->incarnation).add_resumed_shards();
  resumed.set_shard_id(shard.id);
  const Members peers = shard.members.ListPeers(proposer_id);
  for (const Member& peer : peers.placements()) {
    resumed.add_peer_node_ids(peer.node_id);
    resumed.add_peer_incarnations(peer.incarnation);
  }
}

void StateMachine::ApplyPositionReport(const PositionReport& report) {
  const std::string coordinator_name(state_.GetNodeName(report.coordinator_id()));
  std::vector<const SeenPosition*> known_positions;
  bool has_rollback = false;
  for (const SeenPosition& seen : report.positions()) {
    const Node* node = state_.FindNode(seen.node_id());
    const EndedProcess* process = node ? node->FindEndedProcess(seen.incarnation()) : nullptr;
    if (process == nullptr) continue;
    known_positions.push_back(&seen);
    if (process->disk_id() != 0 && seen.position() > process->known_position()) {
      EditEndedProcess(seen.node_id(), seen.incarnation()).set_known_position(seen.position());
      continue;  // It is rolled back already.
    }
    if (process->is_rolled_back() || seen.position() <= process->successor_position() ||
        !KINTSUGI_SAFETY_RULE("distrust_old_disk")) {
      continue;
    }
    const std::string reason = fmt::format(
        "{} restarted with an old disk: durable position {} is below {}, which {} has seen",
        node->name, process->successor_position(), seen.position(), coordinator_name);
    has_rollback = true;
    EditEndedProcess(seen.node_id(), seen.incarnation()).set_is_rolled_back(true);
    const std::map<ShardId, Incarnation> intact_incarnations = ListAwaitedIncarnations(
        state_, seen.node_id(), report.keeps_intact_incarnation() ? seen.incarnation() : 0);
    DistrustPlacements(seen.node_id(), reason, seen.incarnation() + 1);
    // These shards were distrusted before that process started, so it has no write of theirs.
    for (const auto& [shard_id, incarnation] : intact_incarnations) {
      EditShard(shard_id).intact_incarnation = incarnation;
    }
  }
  if (has_rollback) {
    StopRolledBackShards(fmt::format(
        "it resumed from old disks, which lack positions that {} has seen", coordinator_name));
  }
  for (const SeenPosition* seen : known_positions) {
    EndedProcess& process = EditEndedProcess(seen->node_id(), seen->incarnation());
    auto& ids = *process.mutable_awaited_coordinator_ids();
    ids.erase(std::remove(ids.begin(), ids.end(), report.coordinator_id()), ids.end());
    if (ids.empty()) process.clear_resumed_shards();
  }
}

void StateMachine::StopRolledBackShards(const std::string& reason) {
  std::vector<Member> processes;
  state_.nodes.Visit([&](const Node& node) {
    for (const auto& process : node.ended_processes) {
      if (process->is_rolled_back()) processes.push_back({node.id, process->incarnation()});
    }
  });
  for (const auto& [node_id, incarnation] : processes) {
    EndedProcess& process = EditEndedProcess(node_id, incarnation);
    for (const auto& resumed : std::exchange(*process.mutable_resumed_shards(), {})) {
      const Shard* shard = state_.FindShard(resumed.shard_id());
      if (!ArePeersRolledBack(state_, resumed)) {
        *process.add_resumed_shards() = resumed;
      } else if (shard != nullptr && shard->intact_incarnation != 0) {
        EditShard(shard->id).intact_incarnation = 0;  // That disk lacks the same writes.
      } else if (shard != nullptr && !shard->IsDistrusted() &&
                 KINTSUGI_SAFETY_RULE("stop_rolled_back_shards")) {
        KINTSUGI_PROBE("metadata.resumed_shard_stopped");
        // Its witness was appointed after the loss, so a takeover would hide that.
        DistrustShard(resumed.shard_id(), {shard->leader()}, reason);
      }
    }
  }
}

}  // namespace kintsugi::metadata
