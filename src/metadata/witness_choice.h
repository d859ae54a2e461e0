#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/placement.h"

namespace kintsugi::metadata {

// Returns the worker that should be the witness of `shard` once `leader` has its only active
// placement, or 0. It is on another machine, and has no placement of the shard. In order
// of preference it is in a third zone, in a third rack (with several zones, outside the leader's),
// in a former placement's, in the leader's, or in one that seems to be failing. The last choices
// are a draining worker and then a suspected one, if `is_responsive`. A witness that its
// leader gave up is chosen again only after a restart.
NodeId ChooseWitness(const Snapshot& snapshot, const PlacementPolicy& policy, const Shard& shard,
                     const Member& leader, absl::FunctionRef<bool(NodeId)> is_responsive);

}  // namespace kintsugi::metadata
