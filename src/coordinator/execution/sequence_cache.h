#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// Removes up to `max_count` values from the start of `block`, and returns them.
metadata::SequenceBlock SplitBlock(metadata::SequenceBlock& block, uint64_t max_count);

// One event loop's sequence values. It reserves exactly the values that are asked for, those of
// concurrent statements in one command, so that they are consecutive across sessions as in
// PostgreSQL. Under sustained demand it reserves blocks instead, unless CACHE is above 1.
class SequenceCache {
 public:
  explicit SequenceCache(metadata::Client& metadata);

  // Returns between 1 and `max_count` values.
  Task<Result<metadata::SequenceBlock>> ReserveValues(catalog::ObjectId sequence_id,
                                                      uint64_t max_count,
                                                      Cancellation* cancellation);
  // Makes later calls of ReserveValues() return only values that are reserved from now on.
  void DiscardReservedValues(catalog::ObjectId sequence_id);
  // Rises whenever the sessions must discard the values that they have cached: see SequenceLocks.
  uint64_t GetDrainCount(catalog::ObjectId sequence_id) {
    return entries_[sequence_id].drain_count;
  }

 private:
  struct Demand {
    Demand(EventLoop& loop, uint64_t count) : max_count(count), finished(loop) {}

    const uint64_t max_count;  // Zero discards the Entry's block.
    metadata::SequenceBlock values;
    Status status;
    Promise<> finished;
  };
  struct Entry {
    metadata::SequenceBlock block;  // The unused values.
    int64_t block_expiry_us = 0;
    // The options at the last draw. The block and any reservation in flight are at least as new.
    uint64_t options_version = 0;
    int64_t cache_size = 1;
    std::deque<std::shared_ptr<Demand>> demands;
    bool is_reserving = false;
    uint64_t drain_count = 0;

    // Reservations since `window_start_us`, and the block size that their rate has led to.
    int64_t window_start_us = 0;
    uint64_t reservation_count = 0;
    uint64_t block_size = 1;
  };

  static void ServeDemands(Entry& entry);
  Task<> RefillBlock(catalog::ObjectId sequence_id, Entry& entry);
  void DiscardDrainedBlocks();
  void AdaptBlockSize(Entry& entry);

  metadata::Client& metadata_;
  std::map<catalog::ObjectId, Entry> entries_;
  TaskScope tasks_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::coordinator
