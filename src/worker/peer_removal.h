#pragma once

#include <absl/algorithm/container.h>

#include "common/ids.h"
#include "rpc/control.pb.h"

namespace kintsugi::worker {

// Whether the worker `own_id` may act on the deactivation of `peer_id`. Of two deactivated workers,
// one removes the other only if it is merely slow and the other is silent.
inline bool MayRemovePeer(const rpc::HealthConfig& config, NodeId own_id, NodeId peer_id) {
  return !absl::c_linear_search(config.deactivated_node_ids(), own_id) ||
         (absl::c_linear_search(config.silent_node_ids(), peer_id) &&
          !absl::c_linear_search(config.silent_node_ids(), own_id));
}

}  // namespace kintsugi::worker
