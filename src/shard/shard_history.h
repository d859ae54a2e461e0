#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "replication/snapshot_registry.h"
#include "shard/replication_names.h"

namespace kintsugi::shard {

using replication::PinnedCommitPointer;
using replication::SnapshotRegistry;

// A leader's logical clock, and the timestamps of its shard's writes.
//
// Timestamps never fall along the log, except that a COMMIT_PREPARED has its decision's. The
// entries that it passes commute with it, so the entries up to any timestamp can be replayed
// alone.
class ShardHistory {
 public:
  // The previous leader, if this placement was its active follower from `metadata_index` on.
  struct Predecessor {
    Epoch leader_epoch = 0;
    uint64_t metadata_index = UINT64_MAX;
  };

  ShardHistory(SnapshotRegistry& registry, ShardStore& store)
      : registry_(registry), store_(store) {}

  // Takes over the entries of earlier leaders. Call it once, when the store's state is current.
  void LoadState();
  void set_predecessor(Predecessor predecessor) { predecessor_ = predecessor; }

  // Later entries are stamped at least `time`.
  void RaiseClock(LogicalTime time);
  // Returns the timestamp for a write whose request was sent at `sender_clock`.
  LogicalTime AssignTimestamp(LogicalTime sender_clock);

  // Call these right before the entry is logged. No `key_hashes` means any key. `list_locks`
  // returns the locks of its changes, and is called only while a snapshot tracks writes.
  void StampWrite(rpc::LogEntry& entry, LogicalTime timestamp, std::span<const uint64_t> key_hashes,
                  absl::FunctionRef<std::vector<ShardLock>()> list_locks);
  // Every snapshot includes a schema change, because statements are compiled for the latest schema.
  void NoteSchemaChange();

  // The timestamp of the last entry.
  LogicalTime last_timestamp() const { return last_timestamp_; }
  // Returns false only if no write of `key_hashes` is stamped above `timestamp`.
  bool MayHaveLaterWrites(LogicalTime timestamp, std::span<const uint64_t> key_hashes) const;
  // Returns false only if no write above `timestamp` had a lock that conflicts with `locks`.
  bool MayConflictWithLaterWrites(LogicalTime timestamp, std::span<const ShardLock> locks) const;
  // Whether every write above `snapshot` was acknowledged after its statement began, and so may be
  // excluded. Requires that it is open on this worker.
  bool MayExcludeLaterWrites(const rpc::Snapshot& snapshot) const;
  // Returns an LSN above which every write is stamped above `timestamp`.
  Lsn GetLastVisibleLsn(LogicalTime timestamp) const;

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
  void DropOldRanges();

  SnapshotRegistry& registry_;
  ShardStore& store_;
  LogicalTime clock_;
  LogicalTime max_timestamp_;  // Of all entries.
  LogicalTime last_timestamp_;
  LogicalTime inherited_timestamp_;  // The highest that earlier leaders may have answered.
  Predecessor predecessor_;
  // They cover the end of the log, from the first write that an open snapshot may exclude.
  std::vector<EntryRange> ranges_;
  LogicalTime max_timestamp_before_ranges_;
};

}  // namespace kintsugi::shard
