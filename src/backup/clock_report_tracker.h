#pragma once

#include <span>
#include <vector>

#include "backup/archive.pb.h"
#include "metadata/snapshot.h"

namespace kintsugi::backup {

// Combines the nodes' clock reports for a coordinator's MetadataPoints. The commit time of an
// acknowledged write has passed a worker and a coordinator, so its lead is known if either all
// workers or all coordinators have reported since.
class ClockReportTracker {
 public:
  // `leader_node_ids` is sorted. All coordinators have reported `everywhere_applied_index`.
  void Update(const metadata::Snapshot& snapshot, std::span<const NodeId> leader_node_ids,
              uint64_t everywhere_applied_index);

  // Raises the lead and the lag of `point` to the current ones.
  void AddDifferences(MetadataPoint& point) const;
  // Also calls AddDifferences(), since the points that are queued after this one may be lost.
  void AddCompleteIntervals(MetadataPoint& point) const;

 private:
  // The nodes of one role that must report.
  struct Reporters {
    // A node that has left may not have reported its last writes, so a change restarts `interval`.
    void SetIds(std::vector<uint64_t> new_ids, uint64_t index);

    std::vector<uint64_t> ids;
    ClockReports::IndexInterval interval;
  };

  void UpdateWorkers(const metadata::Snapshot& snapshot, std::span<const NodeId> leader_node_ids);
  void UpdateCoordinators(const metadata::Snapshot& snapshot, uint64_t everywhere_applied_index);

  int64_t lead_us_ = 0;
  int64_t lag_us_ = 0;
  Reporters workers_;
  Reporters coordinators_;
  uint64_t previous_applied_index_ = 0;
};

}  // namespace kintsugi::backup
