#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "common/ids.h"
#include "rpc/control.pb.h"

namespace kintsugi::metadata {

// Chooses leaderships to move from workers whose event loop is delayed to followers whose loop is
// not. The delay covers every cause: hot shards, inherited leaderships, copies and slow machines.
// It has no clock and does no I/O. See journal/leader-balance.md.
//
// A worker's pressure is the smoothed logarithm of its delay. Each swap changes two pressures at
// once by its predicted effect, so that the lag of the reports causes no overshoot.
class LoadModel {
 public:
  // Returns the follower if `leader_id` leads the shard and may swap it now, and else 0.
  using FollowerFinder = absl::FunctionRef<NodeId(NodeId leader_id, ShardId shard_id)>;
  using ReachabilityTest = absl::FunctionRef<bool(NodeId follower_id)>;

  void RecordReport(NodeId id, const rpc::LoadReport& report, int64_t now_us);
  // Returns the shards to swap, and counts them as swapped. `is_reachable` is expensive, so only
  // the follower of a leader's best swap is tested.
  std::vector<ShardId> ChooseSwaps(int64_t now_us, FollowerFinder find_follower,
                                   ReachabilityTest is_reachable);
  // Whether the worker has shed leaderships recently or is still delayed, so that they must not
  // return.
  bool IsLoaded(NodeId id, int64_t now_us) const;
  // Requires a report of the worker. 0 for a negligible delay, and about 2 near saturation.
  double GetPressure(NodeId id) const { return workers_.at(id).pressure; }

 private:
  struct Worker {
    double pressure = 0;
    double requests_per_second = 0;
    std::map<ShardId, double> shard_rates;  // Requests per second.
    int64_t report_time_us = 0;
    bool has_shed = false;
    int64_t shed_at_us = 0;
    int swap_count = 0;  // In either direction, since the last report.
  };

  bool MaySwap(const Worker& worker, int64_t now_us) const;
  // Returns 0 if no swap would lower the higher of two pressures by enough.
  ShardId ChooseSwap(NodeId leader_id, int64_t now_us, FollowerFinder find_follower,
                     ReachabilityTest is_reachable);

  std::map<NodeId, Worker> workers_;
  std::map<ShardId, int64_t> recent_swap_times_us_;
};

}  // namespace kintsugi::metadata
