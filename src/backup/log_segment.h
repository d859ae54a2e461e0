#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "backup/archive.h"
#include "backup/archive.pb.h"
#include "common/function.h"
#include "storage/log/statement_log.h"

// A log segment holds entries of a fixed set of shards, all led by one worker. All calls block.
namespace kintsugi::backup {

// What one round adds to a shard's chain.
struct ShardIncrement {
  ShardPosition position;  // Advanced by the writer.
  bool has_new_image = false;
  // Returns the entries after `position`. Null if there are none to archive.
  std::function<Result<std::vector<storage::LogRecord>>()> read_entries;
  Lsn last_lsn = 0;      // Later entries are not committed.
  Epoch last_epoch = 0;  // Of the entry at `last_lsn`, if `read_entries` is set.
  // `closed_index` is raised to `next_closed_index` if the position reaches `closing_lsn`.
  uint64_t closed_index = 0;
  uint64_t next_closed_index = 0;
  Lsn closing_lsn = 0;
  // At a lower index, a split's child lacks rows of its parent, so the segment has zero instead.
  uint64_t min_complete_index = 0;
  bool is_read = false;  // Whether the writer has called `read_entries`.
  Status read_status;
};

class LogSegmentWriter {
 public:
  LogSegmentWriter(Archive archive, std::string path)
      : archive_(std::move(archive)), path_(std::move(path)) {}

  // Durably appends up to about 32 MiB of entries. Every call must name the same shards, in
  // ascending order. `closed_index` is the one that most shards reach. After a failure, only a
  // segment that is_empty() may be written again.
  Status WriteRound(std::vector<ShardIncrement>& increments, uint64_t closed_index);
  bool is_empty() const { return !writer_; }
  bool IsFull() const;
  // Requires !is_empty().
  const RecordWriter& file() const { return *writer_; }

 private:
  Status WriteHead(const std::vector<ShardIncrement>& increments);
  Status WriteBatch(LogBatch& batch, std::string& payload);

  const Archive archive_;
  const std::string path_;
  std::unique_ptr<RecordWriter> writer_;
  uint64_t round_count_ = 0;
};

// Follows some shards through a segment, without reading any entry.
class LogSegmentScanner {
 public:
  // Reads the list of shards.
  static Result<LogSegmentScanner> Open(const Archive& archive, const std::string& path,
                                        const std::set<ShardId>& shard_ids);

  // Returns false at the end, and at once if the segment has none of the shards.
  Result<bool> ReadNext();
  const LogBatch& batch() const { return batch_; }
  uint64_t offset() const { return reader_.offset(); }

  // These include batch().
  const std::map<ShardId, ShardPosition>& positions() const { return positions_; }
  uint64_t GetClosedIndex(ShardId shard_id) const;
  uint64_t GetMaxClosedIndex() const;

 private:
  explicit LogSegmentScanner(RecordReader reader) : reader_(std::move(reader)) {}

  RecordReader reader_;
  LogBatch batch_;
  std::map<ShardId, ShardPosition> positions_;
  uint64_t closed_index_ = 0;
  std::map<ShardId, uint64_t> other_closed_indexes_;
};

// Returns each shard's position in the latest segment of `node_ids` that has the shard. It skips
// damaged segments.
Result<std::map<ShardId, ShardPosition>> FindPositions(const Archive& archive,
                                                       std::set<ShardId> shard_ids,
                                                       const std::vector<NodeId>& node_ids);

// Fails with 55000 if the node's segments, in the backups from `first_backup_id` on, cannot precede
// its process `incarnation`, which has written none and began at `first_index` of the metadata.
// The whole cluster has then started with old disks, and its epochs and LSNs repeat.
Status CheckSegmentsPrecede(const Archive& archive, BackupId first_backup_id, NodeId node_id,
                            Incarnation incarnation, uint64_t first_index);

}  // namespace kintsugi::backup
