#pragma once

#include <vector>

#include "health/arbiter.h"
#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Runs the primary's health::Arbiter, and keeps PrimaryContext::suspected_ids current.
class SuspicionTracker {
 public:
  struct Outcome {
    bool is_changed = false;  // The result of MakeHealthConfig().
    std::vector<NodeId> recovered_ids;
  };

  SuspicionTracker(PrimaryContext& context, const health::Reports& reports);

  // Call it after each change of a node, and then call Update().
  void UpdateWorkers();
  Outcome Update(bool has_degraded_shards);
  rpc::HealthConfig MakeHealthConfig(NodeId worker_id) const;

 private:
  PrimaryContext& context_;
  const health::Reports& reports_;
  health::Arbiter arbiter_;
};

}  // namespace kintsugi::metadata
