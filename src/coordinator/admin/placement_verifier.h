#pragma once

#include <map>

#include "coordinator/execution/loop_context.h"

namespace kintsugi::coordinator {

// Verifies, on the primary, each shard of rpc::WorkerFaults::unverified_shard_ids, one at a time.
// A shard whose placements differ becomes disputed, as after kintsugi.verify_placements().
class PlacementVerifier {
 public:
  explicit PlacementVerifier(LoopContext& context);

 private:
  // A shard stays listed until its workers' next reports, or for good if it cannot be read.
  struct Backoff {
    int64_t delay_us = 0;
    int64_t end_time_us = 0;
  };

  Task<> WatchReports();
  // Returns zero if no shard is due.
  ShardId FindNextShard() const;
  Task<Status> VerifyShard(ShardId shard_id);

  LoopContext& context_;
  std::map<ShardId, Backoff> backoffs_;
  TaskScope tasks_;
};

}  // namespace kintsugi::coordinator
