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
  void LogChanges(const health::Suspects& previous) const;

  PrimaryContext& context_;
  int64_t peer_timeout_us_ = 0;
};

}  // namespace kintsugi::metadata
