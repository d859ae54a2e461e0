#include "coordinator/execution/outage_tracker.h"

#include <algorithm>

#include "common/probe.h"

namespace kintsugi::coordinator {
namespace {

// See journal/failing-fast.md. A shorter outage fails no statement.
constexpr int64_t kMinOutageUs = kMicrosecondsPerSecond;
// Statements wait this long from an outage's start, unless they hold too many sessions.
constexpr int64_t kOutageTimeoutUs = 5 * kMicrosecondsPerSecond;
constexpr int kWaitingSessionDivisor = 4;
constexpr int kMinWaitingSessionCount = 4;
// Statements fail at once while another has failed within this time. After a longer gap, the next
// one waits this long for the probes, which pause while no statement needs a worker that is down.
constexpr int64_t kRefusalDurationUs = kMicrosecondsPerSecond;
constexpr int64_t kProbeIntervalUs = 200 * kMicrosecondsPerMillisecond;
// Probes that are this late show a pause of this thread, during which it could read no answer.
constexpr int64_t kMaxProbeDelayUs = 300 * kMicrosecondsPerMillisecond;

}  // namespace

void OutageTracker::OnClusterChanged() {
  const std::vector<NodeId> worker_ids = cluster_.ListWorkers();
  worker_count_ = worker_ids.size();
  for (const NodeId id : worker_ids) {
    if (cluster_.IsWorkerStalled(id)) {
      stall_start_times_us_.try_emplace(id, loop_.GetMonotonicTimeUs());
    } else if (stall_start_times_us_.erase(id) != 0) {
      RecordAnswer(id);
    }
  }
  const auto is_removed = [&](const auto& entry) {
    return !std::ranges::binary_search(worker_ids, entry.first);
  };
  std::erase_if(stall_start_times_us_, is_removed);
  std::erase_if(silence_start_times_us_, is_removed);
  std::erase_if(fault_start_times_us_, [this](const auto& entry) {
    const auto [shard_id, node_id] = entry.first;
    return !cluster_.IsPlacementBlocked(shard_id, node_id);
  });
}

void OutageTracker::RecordSilence(NodeId node_id, int64_t start_time_us) {
  silence_start_times_us_.try_emplace(node_id, start_time_us);
  ScheduleProbes();
}

void OutageTracker::RestartOutages() {
  RestartSilences();
  for (auto& [node_id, start_time_us] : stall_start_times_us_) {
    start_time_us = loop_.GetMonotonicTimeUs();
  }
}

void OutageTracker::RestartSilences() {
  for (auto& [node_id, start_time_us] : silence_start_times_us_) {
    start_time_us = loop_.GetMonotonicTimeUs();
  }
}

void OutageTracker::DiscountOwnPause() {
  if (loop_.GetMonotonicTimeUs() - kMaxProbeDelayUs < probe_time_us_) return;
  probe_time_us_ = INT64_MAX;
  RestartSilences();
}

std::optional<int64_t> OutageTracker::FindFailureTimeUs(NodeId node_id) const {
  std::optional<int64_t> time_us;
  for (const auto* start_times_us : {&silence_start_times_us_, &stall_start_times_us_}) {
    const auto found = start_times_us->find(node_id);
    if (found != start_times_us->end())
      time_us = std::min(found->second, time_us.value_or(INT64_MAX));
  }
  return time_us;
}

bool OutageTracker::HaveMostWorkersFailed() const {
  return 2 * std::max(silence_start_times_us_.size(), stall_start_times_us_.size()) > worker_count_;
}

std::optional<OutageTracker::Outage> OutageTracker::FindOutage(ShardId shard_id) {
  const std::optional<ShardLocation> location = cluster_.LocateShard(shard_id);
  if (!location || HaveMostWorkersFailed()) return std::nullopt;
  DiscountOwnPause();
  const auto has_restarted = [this](const Member& placement) {
    return placement.incarnation != cluster_.GetIncarnation(placement.node_id);
  };
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  std::optional<int64_t> start_time_us;
  for (const Member& placement : location->members.placements()) {
    std::optional<int64_t> time_us = FindFailureTimeUs(placement.node_id);
    if (!time_us && cluster_.IsPlacementBlocked(shard_id, placement.node_id)) {
      time_us =
          fault_start_times_us_.try_emplace({shard_id, placement.node_id}, now_us).first->second;
    }
    // A restarted placement serves only once it has heard from its peers.
    if (!time_us && !has_restarted(placement)) return std::nullopt;
    start_time_us = std::max(start_time_us, time_us);
  }
  if (!start_time_us || now_us - *start_time_us < kMinOutageUs) return std::nullopt;
  const Member& leader = location->members.leader();
  return Outage{.duration_us = now_us - *start_time_us,
                .is_leader_unresponsive =
                    silence_start_times_us_.contains(leader.node_id) || has_restarted(leader)};
}

bool OutageTracker::ShouldFail(const Outage& outage, const Cancellation* session,
                               int64_t waited_us) {
  waiting_sessions_.insert(session);
  ScheduleProbes();
  const int64_t now_us = loop_.GetMonotonicTimeUs();
  const bool has_timed_out =
      outage.duration_us >= kOutageTimeoutUs && waited_us >= kRefusalDurationUs;
  const bool are_sessions_scarce =
      std::ssize(waiting_sessions_) >=
      std::max(kMinWaitingSessionCount, session_count_ / kWaitingSessionDivisor);
  if (now_us >= refusal_end_time_us_ && !has_timed_out && !are_sessions_scarce) return false;
  KINTSUGI_PROBE("coordinator.statement_failed_fast");
  refusal_end_time_us_ = now_us + kRefusalDurationUs;
  return true;
}

bool OutageTracker::IsLeaderUnavailable(ShardId shard_id) const {
  const std::optional<ShardLocation> location = cluster_.LocateShard(shard_id);
  return (location && FindFailureTimeUs(location->members.leader().node_id)) ||
         !cluster_.DescribeUnavailability(shard_id).empty();
}

Status OutageTracker::MakeOutageError(ShardId shard_id) const {
  const std::string reason = cluster_.DescribeUnavailability(shard_id);
  return MakeError(
      sqlstate::kObjectNotInPrerequisiteState, "shard {} is unavailable: {}", shard_id,
      reason.empty() ? "no placement that could serve it answers this coordinator" : reason);
}

void OutageTracker::ScheduleProbes() {
  if (probe_timer_.is_pending()) return;
  probe_time_us_ = loop_.GetMonotonicTimeUs() + kProbeIntervalUs;
  probe_timer_.Start(kProbeIntervalUs, [this] { SendProbes(); });
}

void OutageTracker::SendProbes() {
  DiscountOwnPause();
  probe_time_us_ = INT64_MAX;
  for (const auto& [node_id, start_time_us] : silence_start_times_us_) {
    if (waiting_sessions_.empty() && stall_start_times_us_.contains(node_id)) continue;
    send_ping_(node_id);
    ScheduleProbes();
  }
  waiting_sessions_.clear();
}

}  // namespace kintsugi::coordinator
