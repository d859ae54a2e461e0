#include "metadata/voter_choice.h"

#include <algorithm>
#include <tuple>

#include "consensus/raft.h"
#include "metadata/placement.h"

namespace kintsugi::metadata {

std::vector<const Node*> ChooseVoters(std::vector<VoterCandidate> candidates) {
  std::erase_if(candidates, [](const VoterCandidate& candidate) {
    return !candidate.is_available && !candidate.is_voter;
  });
  if (candidates.size() < consensus::kMinVoterCount) return {};
  std::vector<const Node*> voters;
  auto compute_rank = [&](const VoterCandidate& candidate) {
    const Node& node = *candidate.node;
    const auto machine_voter_count = std::ranges::count_if(
        voters, [&](const Node* voter) { return GetHost(*voter) == GetHost(node); });
    return std::tuple(!candidate.is_available, node.role != NodeRole::kCoordinator,
                      candidate.is_voter ? 0 : candidate.failed_catch_up_count, machine_voter_count,
                      std::ranges::count(voters, node.rack, &Node::rack), !candidate.is_leader,
                      !candidate.is_voter, node.id);
  };
  while (voters.size() < consensus::kMinVoterCount) {
    const auto best = std::ranges::min_element(candidates, {}, compute_rank);
    voters.push_back(best->node);
    candidates.erase(best);
  }
  return voters;
}

}  // namespace kintsugi::metadata
