#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "common/ids.h"
#include "io/event_loop.h"
#include "types/type.h"
#include "types/value.h"

namespace kintsugi::rpc {
class Statistics;
}  // namespace kintsugi::rpc

namespace kintsugi::sql {
struct Plan;
}  // namespace kintsugi::sql

namespace kintsugi::coordinator {

// One event loop's requests to each shard, its changes of each table, and a sample of the recent
// distribution keys.
class TrafficCounters {
 public:
  explicit TrafficCounters(EventLoop& loop) : loop_(loop) {}

  void CountRequest(ShardId shard_id, bool is_write) {
    Counts& counts = counts_[shard_id];
    ++(is_write ? counts.write_count : counts.read_count);
  }
  // For a statement that has one key.
  void CountKey(ShardId shard_id, types::Oid type, types::ValueView key) {
    if (--sample_countdown_ == 0) SampleKey(shard_id, type, key);
  }
  // For a successful statement, with the count of its command tag.
  void CountChanges(const sql::Plan& plan, uint64_t row_count);

  void Export(rpc::Statistics& output) const;
  void Clear();

 private:
  struct Counts {
    uint64_t read_count = 0;
    uint64_t write_count = 0;
  };
  struct Changes {
    uint64_t inserted_row_count = 0;
    uint64_t updated_row_count = 0;
    uint64_t deleted_row_count = 0;
  };
  struct Sample {
    int64_t time_us = 0;
    ShardId shard_id = 0;
    types::Oid type = 0;
    types::Value key;
  };

  void SampleKey(ShardId shard_id, types::Oid type, types::ValueView key);

  EventLoop& loop_;
  absl::flat_hash_map<uint32_t, Counts> counts_;
  absl::flat_hash_map<uint32_t, Changes> changes_;
  std::vector<Sample> samples_;  // A ring.
  uint64_t sample_count_ = 0;
  uint32_t sample_countdown_ = 1;
};

}  // namespace kintsugi::coordinator
