#pragma once

#include <span>

#include "health/arbiter.h"
#include "health/client_load_meter.h"
#include "health/monitor.h"
#include "health/primary_arbiter.h"
#include "metadata/primary/shard_index.h"
#include "metadata/replicated_log.h"

namespace kintsugi::metadata {

// A coordinator's part in failure detection. The voting coordinators observe each other, and
// replace a primary that is silent or slow. All coordinators judge the workers' reports, so that
// they know whether a failover waits for the primary, and a new primary can act at once.
class CoordinatorHealth {
 public:
  // `on_reports` runs after the arbiter has seen changed reports.
  CoordinatorHealth(const NodeConfig& config, EventLoop& loop, EventLoop& probe_loop,
                    ReplicatedLog& log, Callback on_reports);

  health::Arbiter& arbiter() { return arbiter_; }
  // Call it after each change of a node.
  void UpdateRing();
  // Call the first after the installation of an image, and the second after other changes.
  void CountShards();
  void UpdateShardCounts(std::span<const ShardChange> changes);
  void Tick(bool is_heartbeat_due);

 private:
  void HandleReports(health::Reports reports);
  void JudgeReports();
  void CountShard(const Shard* shard, int delta);
  void UpdateTopology();
  void SupervisePrimary();
  health::Condition FindAgreedCondition(const Node& subject) const;
  // Sets the fields of `input` that do not describe the primary.
  void DescribeCluster(health::PrimaryArbiter::Input& input) const;

  const NodeConfig& config_;
  EventLoop& loop_;
  ReplicatedLog& log_;
  Callback on_reports_;
  health::Monitor monitor_;
  health::Reports reports_;
  health::Arbiter arbiter_;
  health::PrimaryArbiter primary_arbiter_;
  health::ClientLoadMeter load_meter_;
  int64_t degraded_shard_count_ = 0;
  int64_t sole_placement_count_ = 0;
  int64_t next_transfer_time_us_ = 0;
  int64_t next_report_time_us_ = 0;
  Timer report_timer_;
};

}  // namespace kintsugi::metadata
