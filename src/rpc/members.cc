#include "rpc/members.h"

namespace kintsugi::rpc {

void EncodeMembers(const Members& members, MemberList& output) {
  output.Clear();
  for (const Member& placement : members.placements()) {
    MemberList::Entry& entry = *output.add_placements();
    entry.set_node_id(placement.node_id);
    entry.set_incarnation(placement.incarnation);
  }
}

Members DecodeMembers(const MemberList& input) {
  Members members;
  if (input.placements_size() > static_cast<int>(kMaxMemberCount)) return members;
  for (const MemberList::Entry& entry : input.placements()) {
    members.AddPlacement({entry.node_id(), entry.incarnation()});
  }
  return members;
}

Members GetProposedMembers(const ShardProposal& proposal) {
  if (proposal.legacy_leader_node_id() == 0) return DecodeMembers(proposal.members());
  return {{proposal.legacy_leader_node_id(), proposal.legacy_leader_incarnation()},
          {proposal.legacy_follower_node_id(), proposal.legacy_follower_incarnation()}};
}

}  // namespace kintsugi::rpc
