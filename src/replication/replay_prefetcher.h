#pragma once

#include <cstdint>
#include <span>

#include "common/status.h"
#include "storage/log/statement_log.h"
#include "storage/shard_file.h"

namespace kintsugi::replication {

// Lets one thread's replay of cold entries read many pages at once. It tries a group of entries
// without the disk, undoes them, and reads the pages that they missed together, once for each level
// of the B-trees. It does nothing while the replay reads little.
class ReplayPrefetcher {
 public:
  explicit ReplayPrefetcher(storage::ShardFile& file);

  // Call it before replaying the first of `records`. Any error is a storage fault.
  Status PrepareNextRecord(std::span<const storage::LogRecord> records);

 private:
  Status PrefetchGroup(std::span<const storage::LogRecord> records);

  storage::ShardFile& file_;
  size_t group_size_;
  size_t remaining_count_;
  // The thread's count of disk reads when the group began.
  int64_t start_read_count_;
};

}  // namespace kintsugi::replication
