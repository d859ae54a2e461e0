#pragma once

#include <cstdint>
#include <map>

#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// Computes Observations::worker_time_us. It adds no elapsed time to a report, so neither a delay
// nor the primary's own clock can raise the result.
class WorkerClocks {
 public:
  void RecordTime(NodeId node_id, int64_t wall_time_us) { wall_times_us_[node_id] = wall_time_us; }
  // Returns zero if no update is due.
  int64_t TakeUpdateUs(const Snapshot& snapshot, int64_t now_us);

 private:
  std::map<NodeId, int64_t> wall_times_us_;
  int64_t due_time_us_ = 0;
};

}  // namespace kintsugi::metadata
