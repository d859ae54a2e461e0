#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/ids.h"

namespace kintsugi::replication {

// Limits how many long transactions of a worker have a private connection: see
// shard/transaction_views.h. Only the event loop may use it.
class ViewSlots {
 public:
  // It is free again once it has been destroyed or revoked.
  struct Slot {
    ShardId shard_id = 0;
    int64_t idle_time_us = INT64_MAX;  // From then on it may be revoked.
    bool is_revoked = false;
  };
  struct Grant {
    std::shared_ptr<Slot> slot;
    ShardId revoked_shard_id = 0;  // If not zero, that shard must discard a view.
  };

  // Whether fewer than `max_count` slots are taken, or one is idle.
  bool CanAcquire(size_t max_count, int64_t now_us);
  // Requires CanAcquire().
  Grant Acquire(ShardId shard_id, size_t max_count, int64_t now_us);

 private:
  // Returns the slot that is idle first, or null, and forgets the free ones.
  std::shared_ptr<Slot> FindOldestSlot();

  std::vector<std::weak_ptr<Slot>> slots_;
};

}  // namespace kintsugi::replication
