#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/status.h"

namespace kintsugi {
class EventLoop;
class FileSystem;
}  // namespace kintsugi

namespace kintsugi::storage {

// Numbers the log's syncs, from 1 in each process. Changes become durable in the order of the
// calls.
using SyncSequence = uint64_t;

inline constexpr size_t kMaxLogPayloadBytes = (4 << 20) - 1;

struct LogRecord {
  Lsn lsn = 0;
  Epoch epoch = 0;
  std::string payload;
};

// The records that the log holds for a shard, durable or not. None if first_lsn == last_lsn + 1.
struct LogRange {
  Lsn first_lsn = 1;
  Lsn last_lsn = 0;
  Epoch last_epoch = 0;
};

// A worker's write-ahead log of all its shards' entries. All methods and callbacks run on the event
// loop. The changes of one loop iteration, or those made during the previous sync, share one write
// and one fdatasync. The log may be destroyed at any time; callbacks then stop.
class StatementLog {
 public:
  struct Options {
    std::string directory;
    // Segments double from 256 KiB, but never exceed this size or a quarter of retention_bytes.
    uint64_t segment_bytes = 16 << 20;
    // Trim keeps this much of the segments that no shard needs, for the catch-up of peers.
    uint64_t retention_bytes = 128 << 20;
    // All changes up to this sequence are durable.
    std::function<void(SyncSequence)> on_durable;
    // A write or sync failed, and nothing becomes durable any more. Called once. A write that finds
    // the disk full is repeated instead.
    std::function<void(const Status&)> on_failure;
  };

  // Blocking. Recovers the log, dropping a torn last write, or creates it. If records that may be
  // needed are damaged, it renames the directory to `<directory>.damaged-*`, starts an empty log
  // with a new disk id, and reports the cause in GetRecoveryDamage().
  static Result<std::unique_ptr<StatementLog>> Open(EventLoop* loop, FileSystem* file_system,
                                                    Options options);
  virtual ~StatementLog() = default;

  virtual Status GetRecoveryDamage() const = 0;
  // Random, not zero, and constant for the life of the directory.
  virtual uint64_t GetDiskId() const = 0;
  // (incarnation << 40) + the number of syncs in that incarnation, as of the last completed sync.
  virtual uint64_t GetDurablePosition() const = 0;
  virtual SyncSequence GetDurableSequence() const = 0;
  // The sequence that covers all changes so far.
  virtual SyncSequence GetLastSequence() const = 0;
  // For backpressure: the size of the changes that are not durable yet.
  virtual uint64_t GetUnsyncedBytes() const = 0;
  // Whether the last write has found the disk full.
  virtual bool IsOutOfSpace() const = 0;
  virtual uint64_t GetSizeBytes() const = 0;
  // The same without the segments that only idle shards require. The retention applies to this.
  virtual uint64_t GetActiveSizeBytes() const = 0;

  // Each of these changes takes effect in memory at once, and returns the sequence of its sync.

  // Requires lsn == last_lsn + 1 if the shard has a range, and at most kMaxLogPayloadBytes.
  virtual SyncSequence Append(ShardId shard_id, Lsn lsn, Epoch epoch, std::string_view payload) = 0;
  // Discards all of the shard's records, and sets last_lsn and last_epoch.
  virtual SyncSequence Reset(ShardId shard_id, Lsn lsn, Epoch epoch) = 0;
  // Discards the shard's records above `lsn`, if any. Below first_lsn - 1 it equals Reset with
  // epoch 0.
  virtual SyncSequence Truncate(ShardId shard_id, Lsn lsn) = 0;
  // Discards the shard's records and its range.
  virtual SyncSequence Remove(ShardId shard_id) = 0;
  // Raises the durable position to at least incarnation << 40.
  virtual SyncSequence SetIncarnation(Incarnation incarnation) = 0;
  // Only raises the durable position.
  virtual SyncSequence RequestSync() = 0;

  // Makes the next sync start at least `interval_us` after the start of the previous one.
  virtual void SuggestSyncInterval(int64_t interval_us) = 0;

  // A range survives Trim and restarts. Versions before 0.5 lost it with the shard's last record.
  virtual std::optional<LogRange> GetRange(ShardId shard_id) const = 0;
  // Known for first_lsn..last_lsn, and usually for first_lsn - 1. Needs no I/O.
  virtual std::optional<Epoch> GetEpoch(ShardId shard_id, Lsn lsn) const = 0;
  // The size of what the log has written, for all shards, since the record after `lsn`.
  virtual uint64_t GetBytesAfter(ShardId shard_id, Lsn lsn) const = 0;
  // The lowest LSN after which the log has all of the shard's records, with payloads of at most
  // `max_bytes` in all. Needs no I/O.
  virtual Lsn FindLsnBeforeTail(ShardId shard_id, uint64_t max_bytes) const = 0;
  // The shards that have a range, in increasing order.
  virtual std::vector<ShardId> ListShards() const = 0;

  // Return the records from `from_lsn`, durable or not, until their payloads reach `max_bytes`: at
  // least one, unless from_lsn > last_lsn. Fail with 55000 if from_lsn < first_lsn, and with a
  // storage fault if a record is unreadable. Read blocks for about 1 us per cached record.
  virtual Result<std::vector<LogRecord>> Read(ShardId shard_id, Lsn from_lsn,
                                              uint64_t max_bytes) const = 0;
  // Like Read, but fails instead of waiting for the disk or reading many records from files.
  virtual Result<std::vector<LogRecord>> ReadIfCached(ShardId shard_id, Lsn from_lsn,
                                                      uint64_t max_bytes) const = 0;
  // Selects the records now and returns a blocking function that reads them on any thread.
  virtual std::function<Result<std::vector<LogRecord>>()> PrepareRead(ShardId shard_id,
                                                                      Lsn from_lsn,
                                                                      uint64_t max_bytes) const = 0;

  // Declares that the shard's records up to `lsn` may be trimmed: they are checkpointed, and no
  // repair needs them. It is zero after Open and Reset, and may be lowered again.
  virtual void SetTrimLsn(ShardId shard_id, Lsn lsn) = 0;
  // Replaces Options::retention_bytes.
  virtual void SetRetentionBytes(uint64_t size_bytes) = 0;
  // Deletes old segments in the background. Call it about once a second. If the log still exceeds
  // retention_bytes, returns the shards that pin the excess segments, oldest first; they need a
  // checkpoint. Idle shards are among them.
  virtual std::vector<ShardId> Trim() = 0;
  // Writes these shards' records above their trim LSNs again in the background, at the log's end,
  // so that they pin no old segment. It drops their older records. It skips a shard that changes
  // meanwhile. One whose records are unreadable, or do not fit in `max_bytes` with the others, is
  // *idle* until it changes: Trim keeps its segments, and deletes later ones.
  virtual void RelocateRecords(const std::vector<ShardId>& shard_ids, uint64_t max_bytes) = 0;
};

}  // namespace kintsugi::storage
