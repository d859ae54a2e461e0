#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backup/archive.pb.h"
#include "backup/restore_plan.h"
#include "metadata/command.pb.h"

namespace kintsugi::backup {

// A state of the cluster that an archive can restore.
struct RestorePoint {
  ShardGroups ListShards() const;

  metadata::ClusterContent content;
  rpc::RestoreCut cut;
  int64_t time_us = 0;  // It has every write that was acknowledged before this time.
  // Empty, or why the clocks do not identify the requested time, and what the point has instead.
  std::string clock_warning;
  bool has_unmeasured_clocks = false;  // A report is missing, or the primary's clock has stepped.
};

// The MetadataPoints that all coordinators have archived. Calls that return a Result block.
class MetadataHistory {
 public:
  struct Backup {
    BackupId id = 0;
    int64_t started_at_us = 0;
    // The earliest time that needs no earlier backup. Zero unless the backup is complete.
    int64_t completed_at_us = 0;
  };

  // Fails if a segment is damaged, unless another coordinator's segments reach further.
  static Result<MetadataHistory> Load(const Archive& archive);

  const std::vector<Backup>& backups() const { return backups_; }
  // Of the latest point to which the whole cluster can be restored, or zero.
  uint64_t restorable_index() const { return restorable_index_; }
  // Returns the time of the latest point up to `index`, or zero.
  int64_t GetTimeUs(uint64_t index) const;
  // Without `time_us`, returns the latest point. Fails with 22023 if the time is not covered. The
  // result has an earlier time if it has a clock warning, or if its cut has incomplete shards.
  Result<RestorePoint> FindRestorePoint(std::optional<int64_t> time_us,
                                        bool allows_incomplete_shards = false) const;
  // Of the latest point up to `index`. Empty if there is none.
  Result<metadata::ClusterContent> ReadContentAt(uint64_t index) const;
  // Returns "from TIME to TIME" for each interval in which no shard's log has a gap, and
  // the primary's clock no step.
  std::string DescribeCoverage() const;
  // Returns the length of each interval before restorable_index() whose metadata was not archived.
  std::vector<int64_t> ListMetadataGapsUs() const;
  // Returns the time of the last point of version 0.4, which recorded no gaps, or zero.
  int64_t GetLegacyEndTimeUs() const;

 private:
  struct Point {
    uint64_t index = 0;
    int64_t time_us = 0;
    int64_t commit_time_us = 0;
    int64_t session_lease_us = 0;
    int64_t clock_lead_us = 0;
    uint64_t content_version = 0;
    std::shared_ptr<const std::string> path;
    uint64_t content_offset = 0;
    bool is_legacy = false;  // Version 0.4 wrote it, and recorded neither gaps nor clock leads.
    bool has_clock_reports = false;
    int64_t clock_lag_us = 0;
    uint64_t history_segment_id = 0;
  };
  using PointIterator = std::vector<Point>::const_iterator;

  // What the points within a few seconds of one point say about the clocks.
  struct ClockEvidence {
    int64_t lead_us = 0;
    int64_t lag_us = 0;
    bool has_step = false;  // Of the primary's clock.
    bool has_missing_report = false;
  };

  explicit MetadataHistory(Archive archive) : archive_(std::move(archive)) {}

  Status LoadProgress(BackupId backup_id);
  Status LoadSegment(const std::string& path);
  void NoteProgress(const MetadataPoint& point);
  // Returns the first and last index of each interval of DescribeCoverage().
  std::vector<std::pair<uint64_t, uint64_t>> ListCoveredIndexes() const;
  Status MakeUncoveredError(int64_t time_us) const;
  Result<RestorePoint> FindLatestPoint() const;
  PointIterator FindPointAfter(uint64_t index) const;
  Result<RestorePoint> FindPointAtTime(int64_t time_us) const;
  // With all writes up to the index of `point`.
  Result<RestorePoint> ReadRestorePoint(const Point& point) const;
  // If the record of `point` is damaged, it reads another one of the same content version.
  Result<metadata::ClusterContent> FindContent(const Point& point) const;
  Result<metadata::ClusterContent> ReadContent(const Point& point) const;

  // From a time to a point: metadata_history_clocks.cc.
  // Whether the primary's clock stepped between these consecutive points.
  static bool IsClockStep(const Point& before, const Point& after);
  // Returns the next point for each occasion on which the primary's clock showed `time_us`.
  std::vector<PointIterator> ListEnclosingPoints(int64_t time_us) const;
  // Returns the one of those at which the clocks agreed best.
  Result<PointIterator> FindEnclosingPoint(int64_t time_us) const;
  // Returns the latest point up to `last` that every coordinator had applied when it started a
  // statement after `time_us`, or end().
  PointIterator FindCompletePoint(PointIterator last, int64_t time_us) const;
  ClockEvidence GetClockEvidence(PointIterator after) const;
  // Lowers the time of `point` to what the clocks prove, and sets its warning to the causes.
  void ApplyClockEvidence(int64_t time_us, PointIterator after, PointIterator complete,
                          RestorePoint& point) const;

  // The checks against the shards' files: metadata_history_coverage.cc.
  Result<RestorePoint> FindCheckedPoint(int64_t time_us, bool allows_incomplete_shards) const;
  // Lets the shards whose archived entries end before the cut end there, and describes the loss.
  // Fails with XX001 if one has no usable state at all.
  Result<std::string> AddIncompleteShards(RestorePoint& point) const;
  std::string DescribeNearestTimes(int64_t time_us, PointIterator after) const;
  // Searches from `unrestorable` to `last`, in either direction. Returns end() if it finds none.
  PointIterator FindNearestRestorablePoint(PointIterator unrestorable, PointIterator last) const;

  Archive archive_;
  std::vector<Backup> backups_;
  std::vector<Point> points_;                     // By ascending index.
  std::vector<Point> duplicate_points_;           // Other coordinators' copies of points_.
  std::map<uint64_t, uint64_t> covered_indexes_;  // The last restorable index of each base index.
  std::map<uint64_t, uint64_t> clock_reported_indexes_;  // ClockReports.complete_intervals.
  std::map<BackupId, uint64_t> completed_indexes_;       // The first restorable index of each.
  uint64_t first_restorable_index_ = UINT64_MAX;
  uint64_t restorable_index_ = 0;
};

}  // namespace kintsugi::backup
