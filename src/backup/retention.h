#pragma once

#include <map>
#include <utility>

#include "backup/archive.h"

namespace kintsugi::backup {

// Removes old backups. Used by one background job at a time.
class Retention {
 public:
  explicit Retention(Archive archive) : archive_(std::move(archive)) {}

  // Blocking. Removes the backups before the latest `retained_count` complete ones, but never the
  // last complete one that has lost no shard's file. Fails with 55006 while a restore holds them.
  // `now_us` is a monotonic time.
  Status RemoveOldBackups(size_t retained_count, int64_t now_us);

 private:
  // The two clusters' wall clocks may differ, so a pin expires only once this object has seen it
  // unrenewed for its whole duration.
  Status RemoveExpiredPins(int64_t now_us);

  const Archive archive_;
  // When each (pin id, RestorePin.expiry_time_us) was first seen.
  std::map<std::pair<uint64_t, int64_t>, int64_t> first_seen_times_us_;
};

}  // namespace kintsugi::backup
