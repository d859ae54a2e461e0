#include "metadata/primary/reachability_tracker.h"

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kProbeDurationUs = 3 * kMicrosecondsPerSecond;
// Longer than the balancer's rounds, which renew a request that has not succeeded.
constexpr int64_t kBriefProbeDurationUs = 400 * kMicrosecondsPerMillisecond;
constexpr int64_t kMaxSuccessAgeUs = 15 * kMicrosecondsPerSecond;
// Coordinators repeat their reports every 200 ms.
constexpr int64_t kMaxReportAgeUs = 600 * kMicrosecondsPerMillisecond;

}  // namespace

void ReachabilityTracker::RequestProbes(NodeId worker_id, int64_t now_us) {
  reached_at_us_.erase(worker_id);
  ExtendProbes(worker_id, now_us + kProbeDurationUs);
}

void ReachabilityTracker::ExtendProbes(NodeId worker_id, int64_t end_time_us) {
  const auto [entry, is_new] = probed_until_us_.try_emplace(worker_id, end_time_us);
  entry->second = std::max(entry->second, end_time_us);
  has_new_worker_ |= is_new;
}

bool ReachabilityTracker::CheckReachable(const Snapshot& snapshot, NodeId worker_id,
                                         int64_t now_us) {
  RequestProbes(worker_id, now_us);
  return HasAnsweredAll(snapshot, worker_id, now_us);
}

bool ReachabilityTracker::CheckRecentlyReachable(const Snapshot& snapshot, NodeId worker_id,
                                                 int64_t now_us) {
  const auto reached = reached_at_us_.find(worker_id);
  if (reached != reached_at_us_.end() && now_us - reached->second <= kMaxSuccessAgeUs) return true;
  if (HasAnsweredAll(snapshot, worker_id, now_us)) return true;
  ExtendProbes(worker_id, now_us + kBriefProbeDurationUs);
  return false;
}

bool ReachabilityTracker::HasAnsweredAll(const Snapshot& snapshot, NodeId worker_id,
                                         int64_t now_us) {
  const bool has_answered = std::ranges::all_of(snapshot.sessions, [&](const Session& session) {
    const Report& report = reports_[session.node_id];
    return report.session_id == session.id && now_us - report.received_at_us <= kMaxReportAgeUs &&
           std::ranges::binary_search(report.reachable_worker_ids, worker_id);
  });
  if (has_answered) reached_at_us_[worker_id] = now_us;
  return has_answered;
}

bool ReachabilityTracker::UpdateProbedWorkers(int64_t now_us) {
  const size_t expired_count = std::erase_if(
      probed_until_us_, [now_us](const auto& entry) { return now_us > entry.second; });
  return std::exchange(has_new_worker_, false) || expired_count != 0;
}

void ReachabilityTracker::AddProbedWorkers(AppliedReport& cluster_report) const {
  for (const auto& [worker_id, time_us] : probed_until_us_)
    cluster_report.add_probed_worker_ids(worker_id);
}

void ReachabilityTracker::HandleReport(NodeId coordinator_id, const AppliedReport& report,
                                       int64_t now_us) {
  const auto& worker_ids = report.reachable_worker_ids();
  reports_[coordinator_id] = {report.session_id(), now_us, {worker_ids.begin(), worker_ids.end()}};
}

}  // namespace kintsugi::metadata
