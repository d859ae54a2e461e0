#pragma once

#include "worker/placement_table.h"

namespace kintsugi::worker {

// Reads every page of every placement at a limited rate, so that damage is found and repaired
// before the other placement is needed. It stores its position, and resumes there after a restart.
class Scrubber {
 public:
  // Blocking.
  Scrubber(replication::Host& host, FileSystem& file_system, PlacementTable& placements);

 private:
  void ResumePass(int attempt_count);
  void StartPass();
  void WaitForPass();
  std::string GetPositionPath() const;
  void LoadPosition();
  void StorePosition();
  void ScrubNextChunk();
  void StartNextShard(int64_t delay_us);

  replication::Host& host_;
  FileSystem& file_system_;
  PlacementTable& placements_;
  Metric& scrubbed_bytes_;
  ShardId shard_id_ = 0;  // Zero between two passes.
  uint64_t offset_ = 0;
  int64_t remaining_pause_ms_;
  int64_t next_store_time_us_ = 0;  // INT64_MAX while a job stores the position.
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
