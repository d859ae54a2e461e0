#include "consensus/configuration.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::consensus {

std::vector<const VoterSet*> ListVoterSets(const Configuration& configuration) {
  if (configuration.stage() == Configuration::ANNOUNCED) return {&configuration.previous_voters()};
  if (configuration.stage() == Configuration::JOINT && KINTSUGI_SAFETY_RULE("raft_joint_quorum")) {
    return {&configuration.voters(), &configuration.previous_voters()};
  }
  return {&configuration.voters()};
}

std::vector<PeerId> ListVoterIds(const Configuration& configuration) {
  std::vector<PeerId> ids;
  for (const VoterSet* voters : ListVoterSets(configuration)) {
    for (const Member& voter : *voters) {
      if (std::ranges::count(ids, voter.id()) == 0) ids.push_back(voter.id());
    }
  }
  return ids;
}

bool IsSoleVoter(const Configuration& configuration, const PeerId& id) {
  return configuration.previous_voters().empty() && configuration.voters_size() == 1 &&
         configuration.voters(0).id() == id;
}

bool IsVoter(const Configuration& configuration, const PeerId& id) {
  return std::ranges::any_of(ListVoterSets(configuration), [&](const VoterSet* voters) {
    return FindMember(*voters, id) != nullptr;
  });
}

bool ToleratesTwoFailures(const Configuration& configuration) {
  return std::max(configuration.voters_size(), configuration.previous_voters_size()) >= 5;
}

std::vector<Member> ListMembers(const Configuration& configuration) {
  std::vector<Member> members(configuration.voters().begin(), configuration.voters().end());
  for (const Member& member : configuration.previous_voters()) {
    if (FindMember(configuration.voters(), member.id()) == nullptr) members.push_back(member);
  }
  return members;
}

const Member* FindMember(const VoterSet& voters, const PeerId& id) {
  for (const Member& voter : voters) {
    if (voter.id() == id) return &voter;
  }
  return nullptr;
}

const Member* FindMember(const Configuration& configuration, const PeerId& id) {
  const Member* member = FindMember(configuration.voters(), id);
  return member != nullptr ? member : FindMember(configuration.previous_voters(), id);
}

bool HaveSameIds(const VoterSet& left, const VoterSet& right) {
  return left.size() == right.size() &&
         std::all_of(left.begin(), left.end(),
                     [&](const Member& voter) { return FindMember(right, voter.id()) != nullptr; });
}

}  // namespace kintsugi::consensus
