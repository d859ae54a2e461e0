#pragma once

#include "worker/placement_table.h"

namespace kintsugi::worker {

// Reads every page of every placement at a limited rate, so that damage is found and repaired
// before the other placement is needed.
class Scrubber {
 public:
  Scrubber(replication::Host& host, PlacementTable& placements);

 private:
  void StartPass();
  void ScrubNextChunk();
  void StartNextShard(int64_t delay_us);

  replication::Host& host_;
  PlacementTable& placements_;
  Metric& scrubbed_bytes_;
  ShardId shard_id_ = 0;
  uint64_t offset_ = 0;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
