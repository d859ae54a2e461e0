#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "catalog/catalog.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::coordinator {

// One event loop's sequence values. It reserves exactly the values that are asked for, those of
// concurrent statements in one command, so that they are consecutive across sessions as in
// PostgreSQL. Under sustained demand it reserves blocks instead. With CACHE above 1, each session
// gets blocks of its own.
class SequenceCache {
 public:
  // The unused values that CACHE has given to one session of this loop.
  struct SessionBlock {
    metadata::SequenceBlock values;
    uint64_t discard_count = 0;  // The Entry's, before the values were reserved.
  };

  explicit SequenceCache(metadata::Client& metadata);

  Task<Result<std::vector<int64_t>>> DrawValues(catalog::ObjectId sequence_id, uint64_t value_count,
                                                SessionBlock& session_block,
                                                Cancellation* cancellation);
  // Makes later calls of DrawValues() return only values that are reserved from now on, or are in a
  // SessionBlock.
  void DiscardReservedValues(catalog::ObjectId sequence_id);

 private:
  struct Demand {
    Demand(EventLoop& loop, uint64_t count) : value_count(count), finished(loop) {}

    const uint64_t value_count;
    uint64_t surplus_count = 0;  // The size that `surplus` should have.
    metadata::SequenceBlock surplus;
    bool discards_block = false;
    std::vector<int64_t> values;
    Status status;
    Promise<> finished;
  };
  struct Entry {
    metadata::SequenceBlock block;  // The unused values.
    int64_t block_expiry_us = 0;
    // The options at the last draw. The block and any reservation in flight are at least as new.
    catalog::Sequence options;
    std::deque<std::shared_ptr<Demand>> demands;
    bool is_reserving = false;
    uint64_t discard_count = 0;  // Raising it discards each SessionBlock.

    // Reservations since `window_start_us`, and the block size that their rate has led to.
    int64_t window_start_us = 0;
    uint64_t reservation_count = 0;
    uint64_t block_size = 1;
  };

  static void ServeDemands(Entry& entry);
  Task<> ReserveValues(catalog::ObjectId sequence_id, Entry& entry);
  void DiscardDrainedBlocks();
  void AdaptBlockSize(Entry& entry);

  metadata::Client& metadata_;
  std::map<catalog::ObjectId, Entry> entries_;
  TaskScope tasks_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::coordinator
