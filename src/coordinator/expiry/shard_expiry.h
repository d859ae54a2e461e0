#pragma once

#include "common/metrics.h"
#include "coordinator/execution/loop_context.h"
#include "coordinator/expiry/restore_detector.h"

namespace kintsugi::coordinator {

struct ExpiryMetrics {
  explicit ExpiryMetrics(MetricRegistry& registry);

  Metric& deleted_row_count;
  Metric& skipped_row_count;
  Metric& is_paused;
};

// Deletes the expired rows of one table on one shard, a few in each write. It skips rows that are
// locked or still referenced. It fails with 40001 if the catalog changes meanwhile, or if a
// restore may yet load rows that reference them.
Task<Status> ExpireShard(LoopContext& context, TableId table_id, ShardId shard_id,
                         RestoreDetector& restores, ExpiryMetrics& metrics);

// Whether two nodes' clocks decide what has expired: this coordinator's, and the one that stamped
// its metadata. With one coordinator, the workers' clocks take the second role.
bool HasExpiryClocks(LoopContext& context);

}  // namespace kintsugi::coordinator
