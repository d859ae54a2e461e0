#pragma once

#include <cstdint>
#include <vector>

#include "backup/archive.h"
#include "metadata/snapshot.h"

namespace kintsugi::backup {

// What the archive has of all shards. See rpc::BackupReport.
struct Coverage {
  uint64_t closed_index = 0;
  uint64_t base_index = 0;
  BackupId imaged_backup_id = 0;
};

// Keeps each shard's last reported coverage through its changes of leader. While leaderships keep
// moving, as in a drain, there is no moment at which the reports alone cover every shard.
class CoverageTracker {
 public:
  // O(shard count). Snapshots must be passed in order.
  Coverage Update(const metadata::Snapshot& snapshot);

 private:
  struct ShardCoverage {
    ShardId shard_id = 0;
    Epoch epoch = 0;
    // The shard has been served in that epoch since this index, or UINT64_MAX.
    uint64_t first_index = UINT64_MAX;
    Coverage coverage;
  };

  std::vector<ShardCoverage> shards_;  // By ascending id.
  uint64_t index_ = 0;
  BackupId backup_id_ = 0;
};

}  // namespace kintsugi::backup
