#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "storage/log_format.h"
#include "storage/statement_log.h"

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
  const Entry& GetEntry(ShardId shard_id, Lsn lsn) const;
  std::vector<ShardId> ListShards() const;

  void SetTrimLsn(ShardId shard_id, Lsn lsn);
  // The offset of the first record that is above its shard's trim LSN, or UINT64_MAX.
  LogOffset FindFirstRequiredOffset() const;
  // The shards with such a record below `offset`, in increasing order.
  std::vector<ShardId> ListShardsRequiredBefore(LogOffset offset) const;

 private:
  struct Shard {
    Lsn GetLastLsn() const { return base_lsn + entries.size(); }
    LogOffset GetFirstRequiredOffset() const;

    // Of the record before the first entry. The epoch is zero if it is unknown.
    Lsn base_lsn = 0;
    Epoch base_epoch = 0;
    Lsn trim_lsn = 0;
    std::deque<Entry> entries;
  };

  const Shard* FindShard(ShardId shard_id) const;

  absl::node_hash_map<ShardId, Shard> shards_;
};

}  // namespace kintsugi::storage
