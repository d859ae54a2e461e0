#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "metadata/seen_positions.h"
#include "metadata/snapshot.h"

namespace kintsugi::metadata {

// What a coordinator's control loop and its SQL loops share. Every mutex is held only to copy.
struct SharedState {
  // From the control loop.
  struct Publication {
    bool operator==(const Publication&) const = default;

    SnapshotPtr snapshot;
    NodeId node_id = 0;
    SessionId session_id = 0;
    int64_t lease_expiry_us = 0;
    std::string unavailability_reason;
    LogIndex everywhere_applied_index = 0;
    std::vector<LockId> undrained_lock_ids;
    std::vector<NodeId> probed_worker_ids;
  };

  // From one SQL loop.
  struct alignas(64) LoopState {
    std::mutex mutex;
    LogIndex applied_index = 0;
    std::vector<LockId> undrained_lock_ids;
    std::vector<NodeId> reachable_worker_ids;
    std::vector<NodeId> silent_worker_ids;
    SeenPositions positions;
    // The highest difference of a received commit time and the monotonic time, since the last
    // report.
    int64_t commit_time_offset_us = 0;
    std::atomic<bool> is_refresh_posted = false;
  };

  std::mutex mutex;
  Publication publication;
  // Changes::content_snapshots that the archiver has not taken. Later ones are dropped.
  static constexpr size_t kMaxContentSnapshotCount = 256;
  std::deque<SnapshotPtr> content_snapshots;
  rpc::BackupReport backup_report;  // See AppliedReport.
  std::deque<LoopState> loops;
  std::atomic<bool> is_report_posted = false;
};

}  // namespace kintsugi::metadata
