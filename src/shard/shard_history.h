#pragma once

#include <memory>
#include <span>
#include <vector>

#include "replication/snapshot_registry.h"
#include "shard/replication_names.h"

namespace kintsugi::shard {

using replication::PinnedCommitPointer;
using replication::SnapshotRegistry;

// A leader's logical clock, and the earlier states of its shard that snapshots may read.
//
// Timestamps never fall along the log, except that a COMMIT_PREPARED has its decision's. The
// entries that it passes are of other keys, so the entries up to any timestamp can be replayed
// alone.
class ShardHistory {
 public:
  ShardHistory(SnapshotRegistry& registry, ShardStore& store)
      : registry_(registry), store_(store) {}
  ~ShardHistory() {
    if (!commits_.empty()) store_.PinLogForSnapshots(ShardStore::kNoPin);
  }

  // Takes over the entries of earlier leaders. Call it once, when the store's state is current.
  void LoadState();

  // Later entries are stamped at least `time`.
  void RaiseClock(LogicalTime time);
  // Returns the timestamp for a write whose request was sent at `sender_clock`.
  LogicalTime AssignTimestamp(LogicalTime sender_clock);

  // Call these right before the entry is logged. No `key_hashes` means any key.
  void StampWrite(rpc::LogEntry& entry, LogicalTime timestamp,
                  std::span<const uint64_t> key_hashes);
  // Every snapshot includes a schema change, because statements are compiled for the latest schema.
  void NoteSchemaChange();
  // Snapshots below `timestamp` may have missed an acknowledged write, and get no commit any more.
  void RefuseSnapshotsBefore(LogicalTime timestamp);

  // The timestamp of the last entry.
  LogicalTime last_timestamp() const { return last_timestamp_; }
  // Returns false only if no write of `key_hashes` is stamped above `timestamp`.
  bool MayHaveLaterWrites(LogicalTime timestamp, std::span<const uint64_t> key_hashes) const;
  // Returns the latest pinned commit without a write above `timestamp`, or null.
  PinnedCommitPointer FindCommit(LogicalTime timestamp) const;
  // Returns an LSN above which every write is stamped above `timestamp`. Requires that `commit` is
  // the result of FindCommit().
  Lsn GetLastVisibleLsn(const replication::PinnedCommit& commit, LogicalTime timestamp) const;
  // Returns null if the file is not accessible now.
  PinnedCommitPointer PinLastCommit();

 private:
  // Summarizes the entries from `first_lsn` to the start of the next range.
  struct EntryRange {
    Lsn first_lsn = 0;
    LogicalTime min_timestamp;
    LogicalTime max_timestamp;
    uint64_t key_mask = 0;  // A Bloom filter of their keys.
  };

  void AddEntry(LogicalTime timestamp, uint64_t key_mask);
  void MergeOldRanges();
  void DropReleasedCommits();

  SnapshotRegistry& registry_;
  ShardStore& store_;
  LogicalTime clock_;
  LogicalTime max_timestamp_;  // Of all entries.
  LogicalTime last_timestamp_;
  LogicalTime min_snapshot_timestamp_;
  // Oldest first. The registry and the running reads own them.
  std::vector<std::weak_ptr<const replication::PinnedCommit>> commits_;
  // They cover at least the entries that were logged since the oldest commit was pinned.
  std::vector<EntryRange> ranges_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::shard
