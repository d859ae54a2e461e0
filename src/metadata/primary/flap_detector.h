#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "common/ids.h"

namespace kintsugi::metadata {

// Suspends a worker that keeps losing its placements after getting them back, because each loss
// stalls their shards for the failure timeout. A suspended worker receives no placements. See
// journal/flapping-workers.md.
class FlapDetector {
 public:
  void RecordActivation(NodeId node_id);
  // Returns the duration of the suspension that this starts, or 0. At most a sixth of
  // `worker_count` workers, or else one, are suspended at once, so that repairs find other targets.
  // A worker that `is_required` for a second placement is not suspended.
  int64_t RecordDeactivation(NodeId node_id, int64_t now_us, size_t worker_count, bool is_required);
  // The suspended worker has failed again. It stays suspended until it has had no failure for the
  // duration of a first suspension.
  void ExtendSuspension(NodeId node_id, int64_t now_us);
  // Makes all suspensions expire at `now_us`.
  void EndSuspensions(int64_t now_us);
  // Forgets the worker's failures, and ends its suspension.
  void RecordRestart(NodeId node_id);
  // Returns the workers whose suspension has ended.
  std::vector<NodeId> ExpireSuspensions(int64_t now_us);

  const std::set<NodeId>& suspended_ids() const { return suspended_ids_; }

 private:
  struct History {
    int failure_count = 0;
    int64_t resumes_at_us = 0;  // The time of the last failure, plus its suspension.
    bool has_recovered = true;  // A placement became active after that failure.
  };

  std::map<NodeId, History> histories_;
  std::set<NodeId> suspended_ids_;
};

}  // namespace kintsugi::metadata
