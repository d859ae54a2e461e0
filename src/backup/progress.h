#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "backup/archive.h"
#include "metadata/snapshot.h"

namespace kintsugi::backup {

// The workers' rpc::BackupReports, combined.
struct ShardProgress {
  uint64_t closed_index = 0;  // Zero unless the reports cover every shard.
  uint64_t pending_shard_count = 0;
  uint64_t pending_bytes = 0;
  uint64_t restoring_shard_count = 0;
  std::vector<NodeId> leader_node_ids;  // Sorted.
  // Each names one of the nodes that have such an error.
  std::string error;
  std::string restore_error;
};

// O(shard count).
ShardProgress CombineReports(const metadata::Snapshot& snapshot);

// Returns why that node cannot write the latest backup, or "".
std::string_view GetBackupError(const metadata::Snapshot& snapshot, NodeId node_id);

// Whether a worker should erase data that it keeps only for a backup that lags.
inline bool IsDiskNearlyFull(uint64_t free_bytes, const NodeConfig& config) {
  return free_bytes / 2 < static_cast<uint64_t>(config.min_free_disk_bytes);
}

// What a coordinator's own part of the archive says.
struct ArchiveProgress {
  BackupId complete_backup_id = 0;
  uint64_t restorable_index = 0;
  int64_t restorable_time_us = 0;
  uint64_t checked_index = 0;  // A check that began after this index has found no file missing.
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
  // Asks for an ArchiveProgress::checked_index of at least `index`.
  void RequestCheck(uint64_t index) const {
    const std::lock_guard lock(mutex_);
    requested_index_ = std::max(requested_index_, index);
  }
  bool IsCheckRequested() const {
    const std::lock_guard lock(mutex_);
    return requested_index_ > progress_.checked_index;
  }

 private:
  mutable std::mutex mutex_;
  mutable uint64_t requested_index_ = 0;
  ArchiveProgress progress_;
};

}  // namespace kintsugi::backup
