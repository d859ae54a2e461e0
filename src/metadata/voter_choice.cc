#include "metadata/voter_choice.h"

#include <algorithm>
#include <tuple>

#include "consensus/raft.h"
#include "metadata/placement.h"

namespace kintsugi::metadata {
namespace {

bool IsVoter(const Snapshot& snapshot, const Node& node) {
  return std::ranges::count(snapshot.voter_names, node.name) != 0;
}

// A removed node never returns, so it does not count towards the nodes that five voters need.
bool IsRemoved(const Node* node) {
  return node == nullptr || node->membership == REMOVED || node->membership == RETIRED;
}

}  // namespace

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

bool IsVoteMoving(const Snapshot& snapshot, const Node& worker) {
  if (!IsVoter(snapshot, worker)) return false;
  size_t available_count = 0;
  size_t spare_count = 0;
  snapshot.nodes.Visit([&](const Node& node) {
    if (!node.is_up || node.is_stopping || node.membership != MEMBER || node.id == worker.id)
      return;
    ++available_count;
    spare_count += !IsVoter(snapshot, node);
  });
  size_t voter_count = GetVoterCount(snapshot);
  const size_t remaining_count = std::ranges::count_if(
      snapshot.voter_names,
      [&](const std::string& name) { return !IsRemoved(snapshot.FindNode(name)); });
  if (remaining_count + spare_count < voter_count) voter_count = consensus::kMinVoterCount;
  // During a change, voter_names has the outgoing and the incoming voters.
  return available_count >= voter_count || spare_count != 0 ||
         snapshot.voter_names.size() > voter_count;
}

bool IsNeededForMajority(const Snapshot& snapshot, const Node& worker) {
  const auto up_count = std::ranges::count_if(snapshot.voter_names, [&](const std::string& name) {
    const Node* voter = snapshot.FindNode(name);
    return name != worker.name && voter != nullptr && voter->is_up;
  });
  return IsVoter(snapshot, worker) && up_count <= std::ssize(snapshot.voter_names) / 2;
}

std::vector<const Node*> ChooseVoters(std::vector<VoterCandidate> candidates, size_t voter_count) {
  std::erase_if(candidates, [](const VoterCandidate& candidate) {
    return !candidate.is_available && !candidate.is_voter;
  });
  const size_t remaining_count = std::ranges::count_if(
      candidates, [](const VoterCandidate& candidate) { return !IsRemoved(candidate.node); });
  if (remaining_count < voter_count) voter_count = consensus::kMinVoterCount;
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
