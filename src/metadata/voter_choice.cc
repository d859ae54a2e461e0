#include "metadata/voter_choice.h"

#include <algorithm>
#include <tuple>

#include "consensus/raft.h"
#include "metadata/placement.h"

namespace kintsugi::metadata {

size_t GetVoterCount(const Snapshot& snapshot) {
  size_t count = 0;
  snapshot.nodes.Visit([&](const Node& node) {
    if (node.IsCurrentCoordinator()) count = std::max<size_t>(count, node.voter_count);
  });
  return count != 0 ? count : 2 * GetMaxPlacementCount(snapshot) - 1;
}

bool IsShortOfVoters(const Snapshot& snapshot) {
  size_t up_count = 0;
  snapshot.nodes.Visit(
      [&](const Node& node) { up_count += node.is_up && node.membership == MEMBER; });
  const size_t voter_count = GetVoterCount(snapshot);
  return snapshot.voter_names.size() < voter_count && up_count >= voter_count;
}

std::vector<const Node*> ChooseVoters(std::vector<VoterCandidate> candidates, size_t voter_count) {
  std::erase_if(candidates, [](const VoterCandidate& candidate) {
    return !candidate.is_available && !candidate.is_voter;
  });
  if (candidates.size() < voter_count) voter_count = consensus::kMinVoterCount;
  if (candidates.size() < voter_count) return {};
  std::vector<const Node*> voters;
  auto compute_rank = [&](const VoterCandidate& candidate) {
    const Node& node = *candidate.node;
    const bool is_coordinator = node.role == NodeRole::kCoordinator;
    const auto machine_voter_count = std::ranges::count_if(
        voters, [&](const Node* voter) { return GetHost(*voter) == GetHost(node); });
    // The coordinators of a cluster on one machine have no rack of their own.
    const auto rack_voter_count =
        is_coordinator && node.rack == "default"
            ? 0
            : std::ranges::count(voters, node.GetRackKey(), &Node::GetRackKey);
    return std::tuple(!candidate.is_available, !is_coordinator && voters.size() < 2,
                      candidate.is_voter || is_coordinator ? 0 : candidate.failed_catch_up_count,
                      std::ranges::count(voters, node.zone, &Node::zone),
                      !is_coordinator && voter_count == consensus::kMinVoterCount,
                      candidate.is_voter ? 0 : candidate.failed_catch_up_count, machine_voter_count,
                      rack_voter_count, !is_coordinator, !candidate.is_leader, !candidate.is_voter,
                      node.id);
  };
  while (voters.size() < voter_count) {
    const auto best = std::ranges::min_element(candidates, {}, compute_rank);
    voters.push_back(best->node);
    candidates.erase(best);
  }
  return voters;
}

}  // namespace kintsugi::metadata
