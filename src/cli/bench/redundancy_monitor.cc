#include "cli/bench/redundancy_monitor.h"

#include "cli/polling.h"

namespace kintsugi::cli {
namespace {

constexpr int64_t kQueryTimeoutUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kMinPollIntervalUs = 100 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxPollIntervalUs = 2 * kMicrosecondsPerSecond;
// With many shards a poll is expensive, so the monitor sleeps this many times as long as it took.
constexpr int64_t kSleepFactor = 10;

}  // namespace

RedundancyMonitor::RedundancyMonitor(std::vector<DatabaseUrl> urls, int64_t time_origin_us)
    : client_(std::move(urls), kQueryTimeoutUs),
      time_origin_us_(time_origin_us),
      thread_([this] { Run(); }) {}

RedundancyMonitor::~RedundancyMonitor() {
  should_stop_ = true;
  thread_.join();
}

RedundancyHistory RedundancyMonitor::GetHistory() const {
  std::lock_guard lock(mutex_);
  return history_;
}

void RedundancyMonitor::Run() {
  Status previous_status;
  while (!should_stop_) {
    const int64_t start_us = GetTimeUs();
    const Status status = Poll();
    if (!status.ok() && previous_status.ok()) {
      fmt::print(stderr, "could not poll redundancy: {}\n", status.ToString());
    }
    previous_status = status;
    WaitUntil(
        std::clamp((GetTimeUs() - start_us) * kSleepFactor, kMinPollIntervalUs, kMaxPollIntervalUs),
        [this] { return should_stop_.load(); });
  }
}

Status RedundancyMonitor::Poll() {
  ASSIGN_OR_RETURN(const std::set<ShardId> degraded, FetchDegradedShards(client_));
  const int64_t time_us = GetTimeUs() - time_origin_us_;
  ASSIGN_OR_RETURN(const std::vector<RepairState> repairs, FetchRepairs(client_));
  if (!old_repair_ids_) {
    old_repair_ids_.emplace();
    for (const RepairState& repair : repairs) {
      if (repair.has_ended()) old_repair_ids_->insert(repair.repair_id);
    }
  }

  std::lock_guard lock(mutex_);
  history_.degraded_shard_count = degraded.size();
  history_.affected_shard_ids.insert(degraded.begin(), degraded.end());
  for (const RepairState& repair : repairs) {
    if (old_repair_ids_->contains(repair.repair_id)) continue;
    history_.repairs[repair.repair_id] = repair;
    history_.affected_shard_ids.insert(repair.shard_id);
  }
  if (!degraded.empty()) {
    if (!history_.first_degraded_time_us) history_.first_degraded_time_us = time_us;
    history_.restored_time_us.reset();
  } else if (history_.first_degraded_time_us && !history_.restored_time_us) {
    history_.restored_time_us = time_us;
  }
  return {};
}

}  // namespace kintsugi::cli
