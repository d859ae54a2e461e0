#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "cli/cluster_state.h"

namespace kintsugi::cli {

// Times are from the start of the measurement.
struct RedundancyHistory {
  size_t degraded_shard_count = 0;  // At the last poll.
  std::optional<int64_t> first_degraded_time_us;
  // The end of the poll that found redundancy restored, unless it was lost again.
  std::optional<int64_t> restored_time_us;
  std::set<ShardId> affected_shard_ids;
  std::map<int64_t, RepairState> repairs;  // Those that had not ended at the start, by id.
};

// Polls a Kintsugi cluster on its own thread.
class RedundancyMonitor {
 public:
  RedundancyMonitor(std::vector<DatabaseUrl> urls, int64_t time_origin_us);
  ~RedundancyMonitor();

  RedundancyHistory GetHistory() const;

 private:
  void Run();
  Status Poll();

  SqlClient client_;
  const int64_t time_origin_us_;
  std::optional<std::set<int64_t>> old_repair_ids_;
  mutable std::mutex mutex_;
  RedundancyHistory history_;
  std::atomic<bool> should_stop_ = false;
  std::thread thread_;
};

}  // namespace kintsugi::cli
