#pragma once

#include <vector>

#include "metadata/snapshot.h"

namespace kintsugi::metadata {

struct VoterCandidate {
  const Node* node = nullptr;
  bool is_leader = false;
  bool is_voter = false;
  bool is_available = false;
  int failed_catch_up_count = 0;
};

// Returns the three nodes that should vote, best first, or none if there are not three. An
// unavailable node is chosen only if it votes already and nothing can replace it. After that the
// criteria are, in order: a coordinator, fewer failed attempts, a machine and then a rack without
// another voter, a current voter.
std::vector<const Node*> ChooseVoters(std::vector<VoterCandidate> candidates);

}  // namespace kintsugi::metadata
