#pragma once

#include <string>
#include <vector>

#include "consensus/raft.pb.h"

namespace kintsugi::consensus {

// A member's name. Empty means none.
using PeerId = std::string;
using VoterSet = google::protobuf::RepeatedPtrField<Member>;

// An election or a commit needs a majority of each of these.
std::vector<const VoterSet*> ListVoterSets(const Configuration& configuration);
// The members of ListVoterSets, each once, in the order in which they campaign.
std::vector<PeerId> ListVoterIds(const Configuration& configuration);
// Whether `id` is the only member, also of a change in progress.
bool IsSoleVoter(const Configuration& configuration, const PeerId& id);
bool IsVoter(const Configuration& configuration, const PeerId& id);

// Whether a voter set is so large that a member can recover without hearing from another.
bool ToleratesTwoFailures(const Configuration& configuration);

// The members are `voters` and `previous_voters`, whichever of them vote in the stage.
std::vector<Member> ListMembers(const Configuration& configuration);
// These return null if `id` is absent.
const Member* FindMember(const VoterSet& voters, const PeerId& id);
const Member* FindMember(const Configuration& configuration, const PeerId& id);
bool HaveSameIds(const VoterSet& left, const VoterSet& right);

// Whether `predicate(PeerId)` holds for a majority of each voter set.
template <typename Predicate>
bool HasQuorum(const Configuration& configuration, Predicate predicate) {
  for (const VoterSet* voters : ListVoterSets(configuration)) {
    int count = 0;
    for (const Member& voter : *voters) count += predicate(voter.id()) ? 1 : 0;
    if (count <= voters->size() / 2) return false;
  }
  return true;
}

}  // namespace kintsugi::consensus
