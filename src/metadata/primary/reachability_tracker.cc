#include "metadata/primary/reachability_tracker.h"

#include <algorithm>
#include <utility>

#include "io/event_loop.h"

namespace kintsugi::metadata {
namespace {

constexpr int64_t kProbeDurationUs = 3 * kMicrosecondsPerSecond;
// Coordinators repeat their reports every 200 ms.
constexpr int64_t kMaxReportAgeUs = 600 * kMicrosecondsPerMillisecond;

}  // namespace

void ReachabilityTracker::RequestProbes(NodeId worker_id, int64_t now_us) {
  has_new_worker_ |= requested_at_us_.insert_or_assign(worker_id, now_us).second;
}

bool ReachabilityTracker::CheckReachable(const Snapshot& snapshot, NodeId worker_id,
                                         int64_t now_us) {
  RequestProbes(worker_id, now_us);
  return std::ranges::all_of(snapshot.sessions, [&](const Session& session) {
    const Report& report = reports_[session.node_id];
    return report.session_id == session.id && now_us - report.received_at_us <= kMaxReportAgeUs &&
           std::ranges::binary_search(report.reachable_worker_ids, worker_id);
  });
}

bool ReachabilityTracker::UpdateProbedWorkers(int64_t now_us) {
  const size_t expired_count = std::erase_if(requested_at_us_, [now_us](const auto& entry) {
    return now_us - entry.second > kProbeDurationUs;
  });
  return std::exchange(has_new_worker_, false) || expired_count != 0;
}

void ReachabilityTracker::AddProbedWorkers(AppliedReport& cluster_report) const {
  for (const auto& [worker_id, time_us] : requested_at_us_)
    cluster_report.add_probed_worker_ids(worker_id);
}

void ReachabilityTracker::HandleReport(NodeId coordinator_id, const AppliedReport& report,
                                       int64_t now_us) {
  const auto& worker_ids = report.reachable_worker_ids();
  reports_[coordinator_id] = {report.session_id(), now_us, {worker_ids.begin(), worker_ids.end()}};
}

}  // namespace kintsugi::metadata
