#include "metadata/seen_positions.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <mutex>

#include "metadata/shared_state.h"

namespace kintsugi::metadata {

void SeenPositions::Record(NodeId node_id, Incarnation incarnation, uint64_t position) {
  if (node_id >= processes_.size()) processes_.resize(node_id + 1);
  std::vector<Process>& processes = processes_[node_id];
  const auto found = std::ranges::find(processes, incarnation, &Process::incarnation);
  if (found == processes.end()) return processes.push_back({incarnation, position});
  found->position = std::max(found->position, position);
}

uint64_t SeenPositions::GetPosition(NodeId node_id, Incarnation incarnation) const {
  if (node_id >= processes_.size()) return 0;
  const auto found = std::ranges::find(processes_[node_id], incarnation, &Process::incarnation);
  return found == processes_[node_id].end() ? 0 : found->position;
}

void SeenPositions::RemoveUnlisted(const Node& worker) {
  if (worker.id >= processes_.size()) return;
  std::erase_if(processes_[worker.id], [&](const Process& process) {
    return process.incarnation < worker.incarnation &&
           worker.FindEndedProcess(process.incarnation) == nullptr;
  });
}

LogIndex FindAwaitedReportIndex(const Snapshot& state, NodeId coordinator_id) {
  LogIndex index = 0;
  state.nodes.Visit([&](const Node& node) {
    for (const auto& process : node.ended_processes) {
      if (!absl::c_linear_search(process->awaited_coordinator_ids(), coordinator_id)) continue;
      index = std::max<LogIndex>(index, process->end_index());
    }
  });
  return index;
}

PositionReport MakePositionReport(const Snapshot& state, NodeId coordinator_id,
                                  SharedState& shared_state) {
  PositionReport report;
  report.set_coordinator_id(coordinator_id);
  report.set_keeps_intact_incarnation(true);
  state.nodes.Visit([&](const Node& node) {
    for (const auto& process : node.ended_processes) {
      uint64_t position = 0;
      bool is_in_use = false;
      for (SharedState::LoopState& loop : shared_state.loops) {
        const std::lock_guard lock(loop.mutex);
        is_in_use |= loop.applied_index < process->end_index();
        position = std::max(position, loop.positions.GetPosition(node.id, process->incarnation()));
        loop.positions.RemoveUnlisted(node);
      }
      // A leader may pass on its follower's position after the awaited report.
      const bool is_needed =
          absl::c_linear_search(process->awaited_coordinator_ids(), coordinator_id) ||
          (position > process->successor_position() && !process->is_rolled_back());
      if (is_in_use || !is_needed) continue;
      SeenPosition& seen = *report.add_positions();
      seen.set_node_id(node.id);
      seen.set_incarnation(process->incarnation());
      seen.set_position(position);
    }
  });
  return report;
}

}  // namespace kintsugi::metadata
