#pragma once

#include "common/config.h"

namespace kintsugi::cli {

struct InitOptions {
  int64_t timeout_seconds = 60;
  // The caller has seen that no node has data, so none is given time to reach a coordinator.
  bool are_all_nodes_empty = false;
};

// Creates a cluster from the running, empty coordinators of `config`, and returns once they serve.
// Fails with 42710 if they belong to a cluster.
Status InitializeCluster(const NodeConfig& config, const InitOptions& options);

}  // namespace kintsugi::cli
