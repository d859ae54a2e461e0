#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "backup/archive.pb.h"
#include "backup/clock_report_tracker.h"
#include "backup/coverage_tracker.h"
#include "backup/progress.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::backup {

// A coordinator's part in backups. Every coordinator archives the metadata, so that an election
// leaves no gap: a point twice a second, and one on each side of a change. The points also say how
// far the workers have come. One that can write starts each periodic backup, and removes old
// ones. No wall clock takes part in either decision.
class MetadataArchiver {
 public:
  // It runs on the loop of `metadata`. The references outlive it.
  MetadataArchiver(metadata::Client& metadata, FileSystem& file_system, SharedProgress& progress,
                   int64_t session_lease_ms);

 private:
  struct PendingPoint {
    MetadataPoint point;
    BackupId backup_id = 0;
    metadata::SnapshotPtr snapshot;  // Null if the content equals the previous point's.
  };
  class SegmentWriter;

  const rpc::BackupSettings& GetSettings() const { return snapshot_->backup_settings; }
  Archive GetArchive() const;
  void HandleSnapshot();
  void Restart();
  void AddPoint(const metadata::SnapshotPtr& snapshot);
  Task<> RunTicks();
  void UpdateRestorableIndex();
  void PublishProgress();
  Task<> WritePoints();
  void RecordSegment(uint64_t index, const std::string& path);
  void AdoptArchivedPoint(const ArchiveProgress& archived, const std::string& path);
  Task<> CheckFiles();
  Task<Status> CheckRestorablePoint();
  Task<> RunSchedule();

  metadata::Client& metadata_;
  EventLoop& loop_;
  FileSystem& file_system_;
  SharedProgress& shared_progress_;
  const int64_t session_lease_us_;
  Metric& lag_ms_;
  Metric& pending_shard_count_;
  Metric& is_failing_;

  metadata::SnapshotPtr snapshot_;
  uint64_t content_version_ = 0;  // Of snapshot_.

  // These last until the archive changes.
  struct State {
    std::deque<PendingPoint> pending_points;
    size_t pending_snapshot_count = 0;
    uint64_t last_point_index = 0;
    uint64_t last_content_hash = 0;
    // The (index, time) of the points that are not known to be restorable in the archive.
    std::deque<std::pair<uint64_t, int64_t>> recent_points;
    uint64_t restorable_index = 0;
    // This process's segments by their first point's index, from that of progress.restorable_index.
    std::map<uint64_t, std::string> segment_paths;
    uint64_t lost_index = 0;  // A progress.restorable_index that the archive can no longer restore.
    CoverageTracker coverage;
    ClockReportTracker clocks;
    // The monotonic time at which MetadataPoint.backup_age_us of the last point's backup was zero.
    int64_t backup_start_time_us = 0;
    uint64_t base_index = 0;  // See MetadataPoint.
    // The latest backup of which all shards had an image, and the index at which that was seen.
    BackupId imaged_backup_id = 0;
    uint64_t imaged_index = 0;
    ArchiveProgress progress;
    Status check_status;
  };
  State state_;

  Lifetime lifetime_;
  TaskScope tasks_;
};

}  // namespace kintsugi::backup
