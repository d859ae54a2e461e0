#pragma once

#include <vector>

#include "metadata/primary/context.h"

namespace kintsugi::metadata {

// Keeps PrimaryContext::suspects equal to the arbiter's verdicts, and describes them for workers.
class SuspicionTracker {
 public:
  struct Outcome {
    bool is_changed = false;  // The result of MakeHealthConfig().
    std::vector<NodeId> recovered_ids;
  };

  explicit SuspicionTracker(PrimaryContext& context) : context_(context) { Update(); }

  // Call it after each update of the arbiter.
  Outcome Update();
  rpc::HealthConfig MakeHealthConfig(NodeId worker_id) const;

 private:
  // Returns whether `verdicts_` or `stalled_suspect_ids_` has changed.
  bool UpdateVerdicts();
  void LogChanges(const health::Suspects& previous) const;

  PrimaryContext& context_;
  // The verdicts as workers see them. Most changes of the suspects concern no worker.
  rpc::HealthConfig verdicts_;
  std::vector<NodeId> stalled_suspect_ids_;
};

}  // namespace kintsugi::metadata
