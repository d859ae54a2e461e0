#include "metadata/primary/progress_tracker.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/probe.h"
#include "health/stall_timeout.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kUpdateIntervalUs = 100 * kMicrosecondsPerMillisecond;
// A longer interval is a pause of the primary, which says nothing about the workers.
constexpr int64_t kMaxCountedIntervalUs = 2 * kUpdateIntervalUs;
// A worker that can reach the primary needs less than this after its first redirect.
constexpr int64_t kMinRedirectDurationUs = kMicrosecondsPerSecond;
// Between two redirects, a worker may wait for several silent coordinators.
constexpr int64_t kMaxRedirectAgeUs = 5 * kMicrosecondsPerSecond;
// The next primary may be cut off from another worker, so one worker causes no quick succession.
constexpr int64_t kMinTermForOneWorkerUs = 10 * kMicrosecondsPerSecond;

// Such a shard waits for a proposal of that worker, or for its stored position.
bool HasShardWithoutConnectedPlacement(const PrimaryContext& context, NodeId node_id) {
  const State& state = context.state();
  return std::ranges::any_of(context.index.GetShardIds(node_id), [&](ShardId id) {
    const Shard& shard = *state.FindShard(id);
    return shard.IsActiveOn(node_id) &&
           std::ranges::none_of(shard.members.placements(), [&](const Member& placement) {
             return state.FindNode(placement.node_id)->is_up;
           });
  });
}

}  // namespace

void ProgressTracker::IndexClock::Record(LogIndex applied_index, LogIndex primary_index,
                                         int64_t now_us) {
  if (std::exchange(index, applied_index) != applied_index || applied_index >= primary_index ||
      advanced_at_us == 0) {
    advanced_at_us = now_us;
  }
  stall_us = now_us - advanced_at_us;
}

void ProgressTracker::HandleAppliedReport(NodeId coordinator_id, const AppliedReport& report) {
  if (coordinator_id == 0) return;
  const int64_t now_us = context_.GetTimeUs();
  const LogIndex index = context_.state().index;
  Coordinator& coordinator = coordinators_[coordinator_id];
  coordinator.control_loop.Record(report.control_applied_index(), index, now_us);
  coordinator.sql_loops.Record(report.applied_index(), index, now_us);
  // A stalled control loop has lost its lease already. A SQL loop may only be busy.
  const int64_t lease_us = context_.config.session_lease_ms * kMicrosecondsPerMillisecond;
  const bool is_stalled =
      coordinator.control_loop.stall_us > lease_us ||
      coordinator.sql_loops.stall_us >
          lease_us + context_.config.request_timeout_ms * kMicrosecondsPerMillisecond;
  if (!std::exchange(coordinator.is_stalled, is_stalled) && is_stalled) {
    KINTSUGI_PROBE("metadata.coordinator_stalled");
    LOG_WARNING("ignoring the session renewals of a coordinator that applies no metadata",
                "coordinator", context_.state().GetNodeName(coordinator_id), "applied_index",
                report.applied_index());
  }
  const auto& worker_ids = report.silent_worker_ids();
  coordinator.silent_worker_ids.assign(worker_ids.begin(), worker_ids.end());
  for (const NodeId id : worker_ids) context_.reachability.RequestProbes(id, now_us);
}

bool ProgressTracker::IsCoordinatorStalled(NodeId coordinator_id) const {
  const auto found = coordinators_.find(coordinator_id);
  return found != coordinators_.end() && found->second.is_stalled;
}

void ProgressTracker::HandleFaults(NodeId worker_id, rpc::WorkerFaults& faults) {
  Worker& worker = workers_[worker_id];
  worker.is_disk_stalled = faults.is_disk_stalled();
  faults.set_is_unreachable(worker.was_up && context_.unreachable_ids.contains(worker_id));
}

size_t ProgressTracker::CountSilenceReports(NodeId worker_id) const {
  return std::ranges::count_if(context_.state().sessions, [&](const Session& session) {
    const auto found = coordinators_.find(session.node_id);
    return found != coordinators_.end() &&
           std::ranges::binary_search(found->second.silent_worker_ids, worker_id);
  });
}

ProgressTracker::Outcome ProgressTracker::Update() {
  const int64_t elapsed_us = context_.GetTimeUs() - updated_at_us_;
  if (elapsed_us < kUpdateIntervalUs) return {};
  updated_at_us_ += elapsed_us;
  std::set<NodeId> stalled_ids;
  std::set<NodeId> unreachable_ids;
  context_.partly_unreachable_ids.clear();
  const int64_t counted_us = std::min(elapsed_us, kMaxCountedIntervalUs);
  context_.state().nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.membership == REMOVED) return;
    Worker& worker = workers_[node.id];
    if (std::exchange(worker.was_up, node.is_up) != node.is_up) worker.unreachable_us = 0;
    const size_t report_count = CountSilenceReports(node.id);
    const bool is_reachable =
        node.is_up && (report_count == 0 || report_count < context_.state().sessions.size());
    worker.unreachable_us = is_reachable ? 0 : worker.unreachable_us + counted_us;
    worker.partly_unreachable_us =
        is_reachable && report_count != 0 ? worker.partly_unreachable_us + counted_us : 0;
    if (worker.partly_unreachable_us >= health::GetStallTimeoutUs(context_.config)) {
      context_.partly_unreachable_ids.insert(node.id);
    }
    worker.is_disk_stalled &= node.is_up;
    if (worker.is_disk_stalled) stalled_ids.insert(node.id);
    if (worker.unreachable_us < health::GetStallTimeoutUs(context_.config)) return;
    unreachable_ids.insert(node.id);
    if (node.is_up && !context_.unreachable_ids.contains(node.id)) {
      LOG_WARNING("a worker answers no coordinator", "worker", node.name, "address", node.address);
    }
  });
  Outcome outcome;
  std::ranges::set_difference(context_.stalled_ids, stalled_ids,
                              std::back_inserter(outcome.recovered_ids));
  if (stalled_ids != context_.stalled_ids) context_.policy.reset();
  outcome.is_changed =
      stalled_ids != context_.stalled_ids || unreachable_ids != context_.unreachable_ids;
  context_.stalled_ids = std::move(stalled_ids);
  context_.unreachable_ids = std::move(unreachable_ids);
  return outcome;
}

void ProgressTracker::HandleRedirect(NodeId worker_id) {
  const int64_t now_us = context_.GetTimeUs();
  Redirects& redirects = redirects_[worker_id];
  if (redirects.first_at_us == 0 || now_us - redirects.last_at_us > kMaxRedirectAgeUs) {
    redirects.first_at_us = now_us;
  }
  redirects.last_at_us = now_us;
}

bool ProgressTracker::IsPrimaryIsolated() const {
  if (redirects_.empty()) return false;
  const int64_t now_us = context_.GetTimeUs();
  int connected_count = 0;
  std::vector<NodeId> isolated_ids;
  context_.state().nodes.Visit([&](const Node& node) {
    if (node.role != NodeRole::kWorker || node.membership == REMOVED) return;
    const auto found = redirects_.find(node.id);
    if (node.is_up) {
      ++connected_count;
    } else if (found != redirects_.end()) {
      const auto [first_at_us, last_at_us] = found->second;
      if (last_at_us - first_at_us >= kMinRedirectDurationUs &&
          now_us - last_at_us <= kMaxRedirectAgeUs) {
        isolated_ids.push_back(node.id);
      }
    }
  });
  if (std::ssize(isolated_ids) > connected_count) return true;
  return now_us - context_.started_at_us >= kMinTermForOneWorkerUs &&
         std::ranges::any_of(isolated_ids, [this](NodeId id) {
           return HasShardWithoutConnectedPlacement(context_, id);
         });
}

}  // namespace kintsugi::metadata
