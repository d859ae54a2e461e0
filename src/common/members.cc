#include "common/members.h"

#include "common/check.h"

namespace kintsugi {

Members::Members(std::initializer_list<Member> placements) {
  for (const Member& placement : placements) AddPlacement(placement);
}

Members Members::ListPeers(NodeId node_id) const {
  Members peers;
  for (const Member& placement : placements()) {
    if (placement.node_id != node_id) peers.AddPlacement(placement);
  }
  return peers;
}

void Members::AddPlacement(const Member& placement) {
  if (placement.node_id == 0) return;
  KINTSUGI_CHECK(placement_count_ < kMaxMemberCount);
  members_[placement_count_++] = placement;
}

}  // namespace kintsugi
