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

// The highest voter_count of the coordinators. If none sets it, the metadata tolerates as many
// failures as the shards with the most placements.
size_t GetVoterCount(const Snapshot& snapshot);

// Whether fewer nodes vote than GetVoterCount(), although enough are up.
bool IsShortOfVoters(const Snapshot& snapshot);

// Whether `worker` votes, and another node may take its vote while it is drained.
bool IsVoteMoving(const Snapshot& snapshot, const Node& worker);

// Whether `worker` votes, and the other voters that are up are no majority.
bool IsNeededForMajority(const Snapshot& snapshot, const Node& worker);

// Returns the `voter_count` nodes that should vote, best first. With too few candidates it returns
// three, or else none. An unavailable node is chosen only if it votes already and nothing can
// replace it. After that the criteria are, in order: fewer failed attempts; a zone, a machine and
// a rack with fewer other voters; a coordinator; a current voter. Only a coordinator can be the
// primary, so two of them vote wherever they are, and with three voters a third does unless its
// zone has too many.
std::vector<const Node*> ChooseVoters(std::vector<VoterCandidate> candidates, size_t voter_count);

}  // namespace kintsugi::metadata
