#include "backup/clock_report_tracker.h"

#include <algorithm>
#include <utility>

namespace kintsugi::backup {
namespace {

const rpc::BackupReport& GetReport(const metadata::Snapshot& snapshot, NodeId node_id) {
  const rpc::BackupReport* report = snapshot.observations.backups.Find(node_id);
  return report != nullptr ? *report : rpc::BackupReport::default_instance();
}

}  // namespace

void ClockReportTracker::Reporters::SetIds(std::vector<uint64_t> new_ids, uint64_t index) {
  if (new_ids == ids) return;
  ids = std::move(new_ids);
  interval.set_first_index(std::max(interval.first_index(), index));
}

void ClockReportTracker::Update(const metadata::Snapshot& snapshot,
                                std::span<const NodeId> leader_node_ids,
                                uint64_t everywhere_applied_index) {
  lead_us_ = lag_us_ = 0;
  UpdateWorkers(snapshot, leader_node_ids);
  UpdateCoordinators(snapshot, everywhere_applied_index);
}

void ClockReportTracker::AddDifferences(MetadataPoint& point) const {
  point.set_clock_lead_us(std::max(point.clock_lead_us(), lead_us_));
  point.mutable_clock_reports()->set_lag_us(std::max(point.clock_reports().lag_us(), lag_us_));
}

void ClockReportTracker::AddCompleteIntervals(MetadataPoint& point) const {
  AddDifferences(point);
  for (const Reporters* reporters : {&workers_, &coordinators_}) {
    if (reporters->interval.first_index() > reporters->interval.last_index()) continue;
    *point.mutable_clock_reports()->add_complete_intervals() = reporters->interval;
  }
}

void ClockReportTracker::UpdateWorkers(const metadata::Snapshot& snapshot,
                                       std::span<const NodeId> leader_node_ids) {
  ClockReports::IndexInterval& interval = workers_.interval;
  interval.set_last_index(snapshot.index);
  std::vector<uint64_t> ids;
  snapshot.nodes.Visit([&](const metadata::Node& node) {
    const bool is_leader = std::ranges::binary_search(leader_node_ids, node.id);
    if (node.role != NodeRole::kWorker || !(node.is_up || is_leader)) return;
    ids.push_back(node.id);
    const rpc::BackupReport& report = GetReport(snapshot, node.id);
    interval.set_first_index(std::max(interval.first_index(), report.first_reported_index()));
    interval.set_last_index(std::min(interval.last_index(), report.metadata_index()));
    if (!is_leader) return;
    lead_us_ = std::max(lead_us_, report.clock_lead_us());
    lag_us_ = std::max(lag_us_, report.clock_lag_us());
  });
  workers_.SetIds(std::move(ids), snapshot.index);
}

void ClockReportTracker::UpdateCoordinators(const metadata::Snapshot& snapshot,
                                            uint64_t everywhere_applied_index) {
  // Each Raft leader has its own segment, and lacks the reports to its predecessor.
  std::vector<uint64_t> ids{snapshot.history_position.segment_id()};
  for (const metadata::Session& session : snapshot.sessions) {
    ids.push_back(session.id);
    lead_us_ = std::max(lead_us_, GetReport(snapshot, session.node_id).clock_lead_us());
  }
  coordinators_.SetIds(std::move(ids), snapshot.index);
  // The primary forwards an applied index at once, and the lead with its next observations.
  coordinators_.interval.set_last_index(
      std::exchange(previous_applied_index_, everywhere_applied_index));
}

}  // namespace kintsugi::backup
