#pragma once

#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/config.h"
#include "common/metrics.h"
#include "health/arbiter.h"
#include "io/event_loop.h"
#include "metadata/coordinator_message.pb.h"
#include "metadata/placement.h"
#include "metadata/primary/feed_history.h"
#include "metadata/primary/reachability_tracker.h"
#include "metadata/primary/shard_index.h"
#include "metadata/replicated_log.h"

namespace kintsugi::metadata {

// The gauges are zero on a coordinator that is not the primary.
struct PrimaryMetrics {
  explicit PrimaryMetrics(MetricRegistry& registry);
  void ClearGauges();

  Metric& is_primary;
  Metric& workers_down;
  Metric& workers_unreachable;
  Metric& workers_suspected;
  Metric& suspicions;
  Metric& shards_degraded;
  Metric& shards_without_witness;
  Metric& degraded_shard_time_ms;
  Metric& shards_unavailable;
  Metric& repairs_queued;
  Metric& repairs_running;
  Metric& repairs_completed;
  Metric& repairs_abandoned;
  Metric& repair_progress_bytes;
  Metric& placements_deactivated;
  Metric& sessions_expired;
};

// What the parts of the primary share. It lasts for one term, in which every proposed command is
// applied, in order.
struct PrimaryContext {
  // Identifies a proposed command.
  using Ticket = uint64_t;
  using Sender = Function<void(NodeId to, const CoordinatorMessage& message)>;

  const State& state() const { return log.state(); }
  int64_t GetTimeUs() const { return loop.GetMonotonicTimeUs(); }

  // Requires IsPrimaryCommand(command).
  Ticket Propose(Command command) {
    FlushBatch();
    log.Append(std::move(command));
    return ++proposed_count;
  }
  // While `batches_repair_commands`, the command waits for the next Propose() or tick. Each entry
  // costs several messages and a snapshot on every coordinator, however few commands it has.
  Ticket ProposeRepairCommand(Command command) {
    if (!batches_repair_commands) return Propose(std::move(command));
    batched_commands.push_back(std::move(command));
    return ++proposed_count;
  }
  void FlushBatch() {
    for (Command& command : std::exchange(batched_commands, {})) log.Append(std::move(command));
  }
  bool IsApplied(Ticket ticket) const { return applied_count >= ticket; }

  // When the worker last sent a message, or else when this term began.
  int64_t GetHeardTimeUs(NodeId id) const {
    return id < heard_at_us.size() && heard_at_us[id] != 0 ? heard_at_us[id] : started_at_us;
  }
  bool CheckReachable(NodeId id) { return reachability.CheckReachable(state(), id, GetTimeUs()); }
  bool CheckRecentlyReachable(NodeId id) {
    return reachability.CheckRecentlyReachable(state(), id, GetTimeUs());
  }
  uint64_t GetRepairConcurrency() const { return state().GetRepairConcurrency(config); }
  health::Verdict GetVerdict(NodeId id) const { return health::GetVerdict(suspects, id); }
  // Whether the worker's inactive placements are to be rebuilt elsewhere, although it answers.
  bool NeedsReplacement(NodeId id) const {
    return GetVerdict(id).is_chronic || stalled_ids.contains(id);
  }
  // Whether a suspect is likely to lose its active placements soon.
  bool IsAboutToFail(NodeId id) const {
    const health::Verdict verdict = GetVerdict(id);
    return verdict.is_recent || verdict.is_activation_postponed || stalled_ids.contains(id);
  }
  const PlacementPolicy& GetPolicy() {
    if (policy) return *policy;
    std::set<NodeId> excluded_ids = stalled_ids;
    for (const auto& [id, verdict] : suspects) excluded_ids.insert(id);
    return policy.emplace(state(), config, std::move(excluded_ids));
  }

  EventLoop& loop;
  const NodeConfig& config;
  ReplicatedLog& log;
  PrimaryMetrics& metrics;
  health::Arbiter& arbiter;
  const FeedHistory& feed_history;
  // Delivers at once if `to` is this coordinator.
  Sender send;

  int64_t started_at_us = 0;
  ShardIndex index;
  health::Suspects suspects;
  // See rpc::HealthConfig.
  std::set<NodeId> stalled_ids;
  std::set<NodeId> unreachable_ids;
  // Workers that some coordinators with a session, but not all, have not reached for a stall
  // timeout.
  std::set<NodeId> partly_unreachable_ids;
  ReachabilityTracker reachability;
  std::optional<PlacementPolicy> policy;  // Reset when nodes, stalls or suspects change.
  std::vector<int64_t> heard_at_us;       // By node id.
  // Shards whose requested repair target was active until a moment ago.
  std::set<ShardId> rejoining_shard_ids;
  LogIndex everywhere_applied_index = 0;  // By all coordinators with a session.
  bool batches_repair_commands = false;
  std::vector<Command> batched_commands;
  Ticket proposed_count = 0;
  Ticket applied_count = 0;
};

}  // namespace kintsugi::metadata
