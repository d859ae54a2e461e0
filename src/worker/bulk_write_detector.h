#pragma once

#include <cstdint>

#include "storage/log/statement_log.h"

namespace kintsugi::worker {

// Decides when slow log syncs are the normal result of a bulk write. Its checkpoints saturate the
// disks of both placements for seconds, at different times, and a failover would only move that
// load. It does no I/O and reads no clock.
class BulkWriteDetector {
 public:
  struct Input {
    int64_t now_us = 0;
    uint64_t unsynced_bytes = 0;
    storage::SyncSequence last_sequence = 0;
    storage::SyncSequence durable_sequence = 0;
    bool is_suspected = false;
  };

  // A sync that takes `slow_sync_us` or more is slow.
  explicit BulkWriteDetector(int64_t slow_sync_us) : slow_sync_us_(slow_sync_us) {}

  // Call it in each iteration of the loop. Returns whether end_time_us() has changed.
  bool Step(const Input& input);
  int64_t end_time_us() const { return end_time_us_; }

 private:
  void TimeSync(const Input& input);

  const int64_t slow_sync_us_;
  uint64_t unsynced_bytes_ = 0;  // In the previous iteration.
  int64_t end_time_us_ = 0;
  storage::SyncSequence timed_sequence_ = 0;  // The sync that is being timed, if any.
  int64_t timed_since_us_ = 0;
  int64_t slow_duration_us_ = 0;  // Of the syncs since the last one that was not slow.
};

}  // namespace kintsugi::worker
