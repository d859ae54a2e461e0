#pragma once

#include "common/members.h"
#include "rpc/control.pb.h"

namespace kintsugi::rpc {

void EncodeWitness(const Witness& witness, WitnessConfig& output);
Witness DecodeWitness(const WitnessConfig& input);

void EncodeMembers(const Members& members, MemberList& output);
// Returns no member if `input` has more than kMaxMemberCount.
Members DecodeMembers(const MemberList& input);

// Also reads the proposals that versions up to 0.5 stored in the Raft log.
Members GetProposedMembers(const ShardProposal& proposal);

}  // namespace kintsugi::rpc
