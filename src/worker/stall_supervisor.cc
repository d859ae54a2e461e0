#include "worker/stall_supervisor.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "health/stall_timeout.h"
#include "replication/failure_timeout.h"

namespace kintsugi::worker {
namespace {

// Longer than two heartbeats, so that a peer whose disk has recovered too can report that.
constexpr int64_t kSelfTestDurationUs = kMicrosecondsPerSecond;
// A healthy but busy disk may take seconds for a checkpoint's write or sync, and no statement waits
// for one until the page pool is full. So those get this many stall timeouts.
constexpr int64_t kWriteTimeoutFactor = 4;

}  // namespace

void StallSupervisor::Configure(const rpc::HealthConfig& config) {
  stalled_ids_ = {config.stalled_node_ids().begin(), config.stalled_node_ids().end()};
  unreachable_ids_ = {config.unreachable_node_ids().begin(), config.unreachable_node_ids().end()};
  std::erase_if(tested_since_us_, [this](const auto& entry) { return !IsListed(entry.first); });
}

void StallSupervisor::Poll(bool has_primary) {
  MeasureDiskStall();
  TestDiskIfJobIsLate();
  const std::map<NodeId, int64_t> previous = std::exchange(tested_since_us_, {});
  if ((stalled_ids_.empty() && unreachable_ids_.empty()) || !has_primary ||
      IsListed(host_.cluster().own_node_id) || host_.log().GetDurableSequence() < test_sequence_) {
    return;
  }
  const int64_t now_us = host_.GetRunningTimeUs();
  placements_.VisitAll([&](shard::Placement& placement) {
    bool needs_poll = false;
    for (const Member& peer : placement.peers().placements()) {
      const NodeId node_id = peer.node_id;
      if (!HasPeerFailed(placement, node_id)) continue;
      const int64_t since_us = previous.contains(node_id) ? previous.at(node_id) : now_us;
      tested_since_us_[node_id] = since_us;
      if (now_us - since_us < kSelfTestDurationUs) continue;
      const bool is_stalled = stalled_ids_.contains(node_id);
      is_stalled ? KINTSUGI_PROBE("placement.removes_stalled_peer")
                 : KINTSUGI_PROBE("placement.replaces_unreachable_leader");
      placement.HandlePeerFailure(
          node_id, is_stalled ? "its disk has stalled" : "the coordinators cannot reach its worker",
          shard::Evidence::kConfirmed);
      needs_poll = true;
    }
    return needs_poll;
  });
  if (!tested_since_us_.empty()) test_sequence_ = host_.log().RequestSync();
}

void StallSupervisor::MeasureDiskStall() {
  // The running time excludes a pause of this process.
  const int64_t now_us = host_.GetRunningTimeUs();
  EventLoop& loop = host_.loop();
  const int64_t overdue_us = loop.sync_gauge().GetStallUs(loop.GetMonotonicTimeUs());
  if (overdue_us == 0) sync_current_at_us_ = now_us;
  const int64_t sync_stall_us = std::min(overdue_us, now_us - sync_current_at_us_);
  const int64_t read_stall_us = read_monitor_.MeasureStallUs(now_us);
  const int64_t write_stall_us = write_monitor_.MeasureStallUs(now_us);
  const int64_t stall_us =
      std::max({sync_stall_us, read_stall_us, write_stall_us / kWriteTimeoutFactor});
  const int64_t timeout_us = health::GetStallTimeoutUs(host_.config());
  // A rise of the machine's load does not end a stall.
  const bool is_stalled =
      host_.log().IsOutOfSpace() ||
      (is_disk_stalled_ ? stall_us >= timeout_us
                        : replication::HasPeerTimedOut(loop, stall_us, timeout_us));
  if (std::exchange(is_disk_stalled_, is_stalled) || !is_stalled) return;
  LOG_ERROR("the disk has stalled", "sync_ms", sync_stall_us / kMicrosecondsPerMillisecond,
            "read_ms", read_stall_us / kMicrosecondsPerMillisecond, "write_ms",
            write_stall_us / kMicrosecondsPerMillisecond);
}

void StallSupervisor::TestDiskIfJobIsLate() {
  const DiskJobCounter& jobs = host_.loop().disk_jobs();
  if (jobs.finished_count < started_job_count_) host_.log().RequestSync();
  started_job_count_ = jobs.started_count;
}

bool StallSupervisor::IsListed(NodeId node_id) const {
  return stalled_ids_.contains(node_id) || unreachable_ids_.contains(node_id);
}

// An unreachable follower still keeps a second copy of each write.
bool StallSupervisor::HasPeerFailed(shard::Placement& placement, NodeId node_id) const {
  if (placement.leader() != nullptr) return stalled_ids_.contains(node_id);
  return node_id == placement.members().leader().node_id && IsListed(node_id) &&
         placement.IsFollowing(placement.config().epoch());
}

}  // namespace kintsugi::worker
