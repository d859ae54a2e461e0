#pragma once

#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "backup/archive.h"
#include "metadata/snapshot.h"

namespace kintsugi::backup {

// The workers' rpc::BackupReports, combined.
struct ShardProgress {
  uint64_t closed_index = 0;  // Zero unless the reports cover every shard.
  uint64_t base_index = 0;
  uint64_t pending_shard_count = 0;
  uint64_t pending_bytes = 0;
  uint64_t restoring_shard_count = 0;
  std::vector<NodeId> leader_node_ids;  // Sorted.
  // Each names one of the workers that have such an error.
  std::string error;
  std::string restore_error;
};

// O(shard count).
ShardProgress CombineReports(const metadata::Snapshot& snapshot);

// Whether a worker should erase data that it keeps only for a backup that lags.
inline bool IsDiskNearlyFull(uint64_t free_bytes, const NodeConfig& config) {
  return free_bytes / 2 < static_cast<uint64_t>(config.min_free_disk_bytes);
}

// What a coordinator's own part of the archive says.
struct ArchiveProgress {
  BackupId complete_backup_id = 0;
  uint64_t restorable_index = 0;
  int64_t restorable_time_us = 0;
  Status status;
};

// Thread-safe.
class SharedProgress {
 public:
  ArchiveProgress Get() const {
    const std::lock_guard lock(mutex_);
    return progress_;
  }
  void Set(const ArchiveProgress& progress) {
    const std::lock_guard lock(mutex_);
    progress_ = progress;
  }

 private:
  mutable std::mutex mutex_;
  ArchiveProgress progress_;
};

}  // namespace kintsugi::backup
