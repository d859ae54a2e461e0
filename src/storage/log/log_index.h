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
  // Forgets the records below `offset`, but not their shards' ranges.
  void DropRecordsBefore(LogOffset offset);

  std::optional<LogRange> GetRange(ShardId shard_id) const;
  std::optional<Epoch> GetEpoch(ShardId shard_id, Lsn lsn) const;
  // Requires that `lsn` is in the shard's range.
  Entry GetEntry(ShardId shard_id, Lsn lsn) const;
  std::vector<ShardId> ListShards() const;

  void SetTrimLsn(ShardId shard_id, Lsn lsn);
  // The offset of the first record that is above its shard's trim LSN, or UINT64_MAX.
  LogOffset FindFirstRequiredOffset() const;
  // The shards with such a record below `offset`, by that record's offset.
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

  struct Shard {
    Lsn GetLastLsn() const { return base_lsn + entries.size(); }
    // Returns zero if the epoch is unknown.
    Epoch FindEpoch(Lsn lsn) const;

    Lsn base_lsn = 0;  // Of the record before the first entry.
    Lsn trim_lsn = 0;
    LogOffset last_offset = 0;
    std::deque<PackedEntry> entries;
    // The first LSN of each run of equal epochs, in increasing order.
    std::vector<std::pair<Lsn, Epoch>> epoch_starts;
  };

  LogOffset UnpackOffset(PackedEntry entry) const;
  LogOffset GetFirstRequiredOffset(const Shard& shard) const;
  const Shard* FindShard(ShardId shard_id) const;

  absl::node_hash_map<ShardId, Shard> shards_;
  LogOffset last_offset_ = 0;
};

}  // namespace kintsugi::storage
