#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <span>

#include "common/ids.h"
#include "common/shard_lock.h"
#include "rpc/logical_time.h"

namespace kintsugi::replication {

// The locks of a worker's recent commits, with their timestamps. Its size is bounded, and a commit
// whose locks it lacks conflicts with everything.
class CommittedLocks {
 public:
  void AddCommit(ShardId shard_id, LogicalTime timestamp, std::span<const ShardLock> locks);
  void AddUntrackedCommit(LogicalTime timestamp);
  // May free the locks of the commits up to `timestamp`.
  void DropCommits(LogicalTime timestamp);

  // Returns false only if no commit above `timestamp` had a lock that conflicts with `locks`.
  bool MayConflict(ShardId shard_id, LogicalTime timestamp, std::span<const ShardLock> locks) const;

 private:
  struct Commit {
    LockModes modes = 0;
    LogicalTime timestamp;  // The highest with these modes.
  };
  // Locks are freed by generation, so that no table is ever scanned or grows large.
  struct Generation {
    absl::flat_hash_map<uint64_t, absl::InlinedVector<Commit, 1>> commits;
    LogicalTime max_timestamp;
  };

  void DropOldestGeneration();

  std::deque<Generation> generations_;
  LogicalTime max_untracked_timestamp_;
};

}  // namespace kintsugi::replication
