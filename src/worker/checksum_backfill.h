#pragma once

#include <memory>

#include "worker/placement_table.h"

namespace kintsugi::worker {

// Completes each storage::ChecksumFile that lacks entries, one at a time, as maintenance work.
class ChecksumBackfill {
 public:
  ChecksumBackfill(replication::Host& host, std::shared_ptr<storage::ShardDirectory> directory,
                   PlacementTable& placements);

 private:
  // Continues with the first such shard after `previous_shard_id`, or schedules the next pass.
  void StartNextShard(ShardId previous_shard_id);
  void RunStep(replication::ShardStore& store);

  const std::shared_ptr<storage::ShardDirectory> directory_;
  PlacementTable& placements_;
  Metric& incomplete_file_count_;
  Timer timer_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::worker
