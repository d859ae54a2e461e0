#pragma once

#include <absl/container/node_hash_map.h>

#include <bit>
#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "storage/log/log_format.h"
#include "storage/log/statement_log.h"

namespace kintsugi::storage {

// An offset in the concatenation of the log's segments. It is never stored.
using LogOffset = uint64_t;

// Where each shard's records are in the log.
class LogIndex {
 public:
  struct Entry {
    LogOffset offset;  // Of the RecordHeader.
    Epoch epoch;
    uint32_t payload_size_bytes;
  };

  void ApplyRecord(const RecordHeader& header, LogOffset offset);
  // Forgets the records in [start_offset, end_offset), and the earlier ones of each shard that has
  // changed since `start_offset`, but not their shards' ranges.
  void DropRecords(LogOffset start_offset, LogOffset end_offset);
  // For recovery, where batches are missing. A shard keeps its records only if its next one is a
  // kTruncate that confirms its last LSN and epoch: logs that share those agree up to them.
  void NoteGap();
  void DropUnconfirmedShards();
  // The offset of the first entry of any shard, or UINT64_MAX.
  LogOffset FindFirstOffset() const;

  std::optional<LogRange> GetRange(ShardId shard_id) const;
  std::optional<Epoch> GetEpoch(ShardId shard_id, Lsn lsn) const;
  // Requires that `lsn` is in the shard's range.
  Entry GetEntry(ShardId shard_id, Lsn lsn) const;
  std::vector<ShardId> ListShards() const;

  void SetTrimLsn(ShardId shard_id, Lsn lsn);
  // Until its records or its trim LSN change, the shard requires no later part of the log.
  void MarkIdle(ShardId shard_id);
  // The offset of the first record that is above its shard's trim LSN, or UINT64_MAX. It omits the
  // idle shards.
  LogOffset FindFirstRequiredOffset() const;
  // The offsets of the first and the last record that each idle shard requires.
  std::vector<std::pair<LogOffset, LogOffset>> ListIdleRanges() const;
  // The shards, idle or not, with a required record below `offset`, by that record's offset.
  std::vector<ShardId> ListShardsRequiredBefore(LogOffset offset) const;
  // The shard's last LSN that is not required. Requires that the shard has a range.
  Lsn GetLastUnrequiredLsn(ShardId shard_id) const;
  // The shards whose last record of any type is below `offset`, by that record's offset.
  std::vector<ShardId> ListShardsUnchangedSince(LogOffset offset) const;
  // The offset of the shard's last record of any type, if it has a range.
  std::optional<LogOffset> FindLastOffset(ShardId shard_id) const;

 private:
  static constexpr int kPayloadSizeBitCount = std::bit_width(kMaxLogPayloadBytes);
  static constexpr int kOffsetBitCount = 64 - kPayloadSizeBitCount;

  // A worker keeps millions of these.
  struct PackedEntry {
    uint64_t low_offset_bits : kOffsetBitCount;
    uint64_t payload_size_bytes : kPayloadSizeBitCount;
  };

  // Consecutive entries whose epochs and high offset bits are equal.
  struct EntryRun {
    Lsn first_lsn;
    Epoch epoch;
    uint64_t high_offset_bits = 0;
  };

  struct Shard {
    Lsn GetLastLsn() const { return base_lsn + entries.size(); }
    const EntryRun* FindRun(Lsn lsn) const;
    // Returns UINT64_MAX if `lsn` follows the last entry. Requires lsn > base_lsn.
    LogOffset GetOffset(Lsn lsn) const;
    LogOffset GetFirstRequiredOffset() const;
    // Returns zero if the epoch is unknown.
    Epoch FindEpoch(Lsn lsn) const;

    Lsn base_lsn = 0;  // Of the record before the first entry.
    Lsn trim_lsn = 0;
    LogOffset last_offset = 0;
    // Of the last record, apart from a kTruncate that only repeats the last LSN.
    LogOffset last_change_offset = 0;
    bool is_idle = false;
    bool precedes_gap = false;
    std::deque<PackedEntry> entries;
    std::vector<EntryRun> runs;  // In increasing order.
  };

  const Shard* FindShard(ShardId shard_id) const;

  absl::node_hash_map<ShardId, Shard> shards_;
};

}  // namespace kintsugi::storage
