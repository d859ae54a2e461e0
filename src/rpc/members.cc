#include "rpc/members.h"

namespace kintsugi::rpc {

void EncodeWitness(const Witness& witness, WitnessConfig& output) {
  output.set_node_id(witness.node_id);
  output.set_incarnation(witness.incarnation);
  output.set_appointment_epoch(witness.appointment_epoch);
  output.set_min_epoch(witness.min_position.epoch);
  output.set_min_lsn(witness.min_position.lsn);
}

Witness DecodeWitness(const WitnessConfig& input) {
  if (input.node_id() == 0) return {};
  return {{input.node_id(), input.incarnation()},
          input.appointment_epoch(),
          {input.min_epoch(), input.min_lsn()}};
}

void EncodeMembers(const Members& members, MemberList& output) {
  output.Clear();
  for (const Member& placement : members.placements()) {
    MemberList::Entry& entry = *output.add_placements();
    entry.set_node_id(placement.node_id);
    entry.set_incarnation(placement.incarnation);
  }
  if (members.HasWitness()) EncodeWitness(members.witness(), *output.mutable_witness());
  if (members.previous_witness().node_id != 0) {
    EncodeWitness(members.previous_witness(), *output.mutable_previous_witness());
  }
}

Members DecodeMembers(const MemberList& input) {
  Members members;
  if (input.placements_size() > static_cast<int>(kMaxMemberCount)) return members;
  for (const MemberList::Entry& entry : input.placements()) {
    members.AddPlacement({entry.node_id(), entry.incarnation()});
  }
  members.set_witness(DecodeWitness(input.witness()));
  members.set_previous_witness(DecodeWitness(input.previous_witness()));
  return members;
}

Members GetProposedMembers(const ShardProposal& proposal) {
  if (proposal.legacy_leader_node_id() == 0) return DecodeMembers(proposal.members());
  return {{proposal.legacy_leader_node_id(), proposal.legacy_leader_incarnation()},
          {proposal.legacy_follower_node_id(), proposal.legacy_follower_incarnation()}};
}

}  // namespace kintsugi::rpc
