// Finds the disks that a worker's restart has rolled back.
//
// Raft stores a worker's durable position about once a second, so the position of the latest
// acknowledged writes is only in the memory of the coordinators that saw them. A registration
// therefore records the replaced process, and each coordinator reports its position for it. The
// successor waits for the coordinators that have a session. One without a session reports when it
// returns, and its shards may have resumed by then. Such a shard has lost writes only if the disks
// of all the placements that compared their logs were rolled back, and only then is it stopped.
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
    return absl::c_none_of(ids,
                           [&](NodeId id) { return state_.FindNode(id)->IsCurrentCoordinator(); });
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
    if (process->is_rolled_back() || seen.position() <= process->successor_position() ||
        !KINTSUGI_SAFETY_RULE("distrust_old_disk")) {
      continue;
    }
    const std::string reason = fmt::format(
        "{} restarted with an old disk: durable position {} is below {}, which {} has seen",
        node->name, process->successor_position(), seen.position(), coordinator_name);
    has_rollback = true;
    EditEndedProcess(seen.node_id(), seen.incarnation()).set_is_rolled_back(true);
    DistrustPlacements(seen.node_id(), reason, seen.incarnation() + 1);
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
