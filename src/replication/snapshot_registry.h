#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "replication/committed_locks.h"
#include "replication/pinned_commit.h"
#include "rpc/logical_time.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::replication {

// A worker's logical clock, its open snapshots (see rpc::Snapshot), and what it retains for them.
// Opening one visits no shard: each placement pins its last commit before it makes the next.
class SnapshotRegistry {
 public:
  using Key = std::pair<uint32_t, uint64_t>;  // (origin, id)
  using References = std::shared_ptr<const storage::ReferenceSnapshot>;
  enum class State { kUnknown, kOpen, kTooOld };

  static constexpr int64_t kLeaseUs = 10'000'000;

  explicit SnapshotRegistry(uint64_t retention_bytes) : retention_bytes_(retention_bytes) {}

  // At least every timestamp that this worker has assigned or received.
  LogicalTime clock() const { return clock_; }
  void RaiseClock(LogicalTime time) { clock_ = std::max(clock_, time); }
  // See rpc::Timestamp.
  int64_t commit_time_us() const { return commit_time_us_; }
  void RaiseCommitTime(int64_t time_us) { commit_time_us_ = std::max(commit_time_us_, time_us); }
  // The lowest timestamp that follows the metadata that this worker has applied.
  LogicalTime metadata_time() const { return metadata_time_; }
  void NoteMetadataIndex(uint64_t metadata_index);
  // Every shard stamps its writes at least this.
  LogicalTime min_write_timestamp() const { return min_write_timestamp_; }

  // Returns the lowest timestamp that the snapshot may have: see OPEN_SNAPSHOT.
  LogicalTime Open(Key key, LogicalTime sender_clock);
  // Opens it unless it is, as an export: see rpc::Snapshot.
  void OpenExport(Key key);
  // Those that are not too old.
  std::vector<Key> ListExports() const;
  void Renew(Key key);
  void Release(Key key);
  // Renews the snapshot. One that was opened after the clock had passed `timestamp` is kUnknown,
  // unless it is an export.
  State Use(Key key, LogicalTime timestamp);
  bool Contains(Key key) const { return snapshots_.contains(key); }
  size_t size() const { return snapshots_.size(); }

  // Makes leaders add their commits to committed_locks() while the open snapshot `key` lasts.
  void TrackWrites(Key key);
  bool IsTrackingWrites() const { return !tracking_clocks_.empty(); }
  CommittedLocks& committed_locks() { return committed_locks_; }

  // (shard, deciding shard).
  using PreparedWrite = std::pair<ShardId, ShardId>;
  // Lists `write` for as long as the result is held.
  std::shared_ptr<const PreparedWrite> RegisterPreparedWrite(PreparedWrite write);
  std::vector<PreparedWrite> ListPreparedWrites();

  // No snapshot that is kOpen has a lower timestamp.
  LogicalTime GetMinTimestamp() const {
    return open_snapshots_.empty() ? LogicalTime::Max()
                                   : open_snapshots_.begin()->second->open_clock;
  }

  // Snapshots are numbered from 1 in the order of their opening.
  bool HasSnapshotAfter(uint64_t number) const {
    return !open_snapshots_.empty() && open_snapshots_.rbegin()->first > number;
  }
  bool HasSnapshotUpTo(uint64_t number) const {
    return !open_snapshots_.empty() && open_snapshots_.begin()->first <= number;
  }
  uint64_t last_number() const { return last_number_; }
  // Returns zero for an unknown snapshot.
  uint64_t FindNumber(Key key) const {
    const auto found = snapshots_.find(key);
    return found == snapshots_.end() ? 0 : found->second.number;
  }
  // Keeps `commit` for the snapshots after `number`, and returns the number of the last one.
  uint64_t Retain(ShardId shard_id, const PinnedCommitPointer& commit, uint64_t number);
  // Returns the shard's last commit before the snapshot's opening, or null if it is not retained.
  // Requires Contains(`key`).
  PinnedCommitPointer FindCommit(Key key, ShardId shard_id) const;
  // Returns the shard's oldest commit that an export retains, or null.
  PinnedCommitPointer FindExportCommit(ShardId shard_id) const;

  // `size_bytes` estimates what the previous version does not share with this one.
  void AddReferenceVersion(uint64_t version, References references, uint64_t size_bytes);
  // Returns null unless `version` is the latest, or an open snapshot may need it.
  References FindReferences(uint64_t version) const;

  // Drops the snapshots whose lease has ended, and what those beyond the retention limit hold. Call
  // it about twice a second. `disk_limit_bytes` lowers that limit until the next call.
  void Poll(int64_t now_us, uint64_t log_size_bytes, uint64_t disk_limit_bytes = UINT64_MAX);
  // What the snapshot that is nearest to the limit retains.
  uint64_t GetMaxRetainedBytes() const;
  uint64_t GetLimitBytes() const { return std::min(retention_bytes_, disk_limit_bytes_); }

 private:
  struct Snapshot {
    uint64_t number = 0;
    LogicalTime open_clock;
    LogicalTime open_timestamp;
    bool is_too_old = false;
    int64_t renewal_time_us = 0;
    std::map<ShardId, PinnedCommitPointer> commits;
    uint64_t log_size_bytes = 0;  // The lowest since it got its first commit.
    // As of its opening.
    uint64_t reference_version = 0;
    uint64_t replaced_reference_bytes = 0;
  };

  void DropEndedPreparedWrites();
  uint64_t GetRetainedBytes(const Snapshot& snapshot) const;
  bool IsOverLimit(const Snapshot& snapshot) const;

  const uint64_t retention_bytes_;
  LogicalTime clock_;
  int64_t commit_time_us_ = 0;
  LogicalTime metadata_time_;
  LogicalTime min_write_timestamp_;
  LogicalTime last_open_timestamp_;
  std::map<Key, Snapshot> snapshots_;
  std::map<uint64_t, Snapshot*> open_snapshots_;     // Those that are not too old, by number.
  std::map<uint64_t, LogicalTime> tracking_clocks_;  // The `open_clock` of those that track writes.
  CommittedLocks committed_locks_;
  std::set<Key> export_keys_;
  uint64_t last_number_ = 0;
  std::map<PreparedWrite, std::weak_ptr<const PreparedWrite>> prepared_writes_;
  std::map<uint64_t, References> reference_versions_ = {
      {0, std::make_shared<storage::ReferenceSnapshot>()}};
  uint64_t replaced_reference_bytes_ = 0;
  // As of the last Poll().
  int64_t now_us_ = 0;
  uint64_t log_size_bytes_ = 0;
  uint64_t disk_limit_bytes_ = UINT64_MAX;
};

}  // namespace kintsugi::replication
