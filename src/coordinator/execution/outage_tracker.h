#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <optional>

#include "common/function.h"
#include "common/status.h"
#include "coordinator/execution/cancellation.h"
#include "coordinator/execution/cluster_view.h"
#include "io/event_loop.h"

namespace kintsugi::coordinator {

// Decides when one event loop's statements stop waiting for a shard that has no placement that
// could serve, so that they do not fill the clients' connection pools. A shard that can fail over
// has no outage, however long that takes.
//
// It times workers, not requests or shards: each of a lost rack's shards would otherwise block the
// pools once.
class OutageTracker {
 public:
  struct Outage {
    int64_t duration_us = 0;
    // False if a request may still succeed, such as a read from a worker that has lost the primary.
    bool is_leader_unresponsive = false;
  };

  OutageTracker(EventLoop& loop, const ClusterView& cluster, Function<void(NodeId)> send_ping)
      : loop_(loop), cluster_(cluster), send_ping_(std::move(send_ping)), probe_timer_(loop) {}

  void AdjustSessionCount(int delta) { session_count_ += delta; }
  int session_count() const { return session_count_; }
  void OnClusterChanged();
  // The worker has answered nothing since `start_time_us`. It is pinged until RecordAnswer().
  void RecordSilence(NodeId node_id, int64_t start_time_us);
  void RecordAnswer(NodeId node_id) {
    if (!silence_start_times_us_.empty()) silence_start_times_us_.erase(node_id);
  }
  // Times every failure from now on. Call it after a time without a lease: a silence may have been
  // this coordinator's own fault, and a worker that is down may have had no primary to register
  // with.
  void RestartOutages();

  bool HasFailedWorker() const {
    return !silence_start_times_us_.empty() || !stall_start_times_us_.empty();
  }
  // Returns nullopt during an outage's first second, while all placements are loading, and while
  // most workers have failed.
  std::optional<Outage> FindOutage(ShardId shard_id);
  // Returns whether a statement that has waited `waited_us` for `outage` must fail now. `session`
  // only identifies its session. Call it at least every 100 ms while the statement waits.
  bool ShouldFail(const Outage& outage, const Cancellation* session, int64_t waited_us);
  // Whether its leader has failed, or the metadata shows the shard as unavailable, for any time.
  bool IsLeaderUnavailable(ShardId shard_id) const;
  // Returns 55000 with the reason.
  Status MakeOutageError(ShardId shard_id) const;

 private:
  // Returns nullopt unless the worker is silent or stalled.
  std::optional<int64_t> FindFailureTimeUs(NodeId node_id) const;
  bool HaveMostWorkersFailed() const;
  void RestartSilences();
  void DiscountOwnPause();
  void ScheduleProbes();
  void SendProbes();

  EventLoop& loop_;
  const ClusterView& cluster_;
  Function<void(NodeId)> send_ping_;
  int session_count_ = 0;
  size_t worker_count_ = 0;
  std::map<NodeId, int64_t> silence_start_times_us_;
  std::map<NodeId, int64_t> stall_start_times_us_;  // See ClusterView::IsWorkerStalled.
  std::map<std::pair<ShardId, NodeId>, int64_t> fault_start_times_us_;
  // The sessions that have waited for an outage since the last probes.
  absl::flat_hash_set<const Cancellation*> waiting_sessions_;
  int64_t refusal_end_time_us_ = 0;    // Until then, statements do not wait for an outage.
  int64_t probe_time_us_ = INT64_MAX;  // When the next probes are due.
  Timer probe_timer_;
};

}  // namespace kintsugi::coordinator
