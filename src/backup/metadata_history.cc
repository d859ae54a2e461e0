#include "backup/metadata_history.h"

#include <algorithm>

#include "backup/archive.pb.h"
#include "common/probe.h"
#include "io/event_loop.h"

namespace kintsugi::backup {
namespace {

// Between two primaries, or a primary and the clock that the time of a restore was read from.
constexpr int64_t kMaxClockSkewUs = 2 * kMicrosecondsPerSecond;
// The longest time without a point that a restore may skip.
constexpr int64_t kMaxGapUs = 5 * kMicrosecondsPerSecond;

}  // namespace

ShardGroups RestorePoint::ListShards() const {
  ShardGroups shards;
  for (const metadata::ClusterContent::Group& group : content.groups()) {
    for (uint32_t index = 0; index < group.shard_count(); ++index) {
      shards[group.first_shard_id() + index] = group.id();
    }
  }
  return shards;
}

Result<MetadataHistory> MetadataHistory::Load(const Archive& archive) {
  MetadataHistory history(archive);
  Status damage;
  uint64_t damaged_index = 0;
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  for (const BackupId backup_id : backup_ids) {
    history.completed_indexes_[backup_id] = UINT64_MAX;
    ASSIGN_OR_RETURN(const auto paths, archive.ListFiles(backup_id, Archive::Section::kMetadata));
    for (const std::string& path : paths) {
      const Status status = history.LoadSegment(path);
      if (!status.HasCode(sqlstate::kDataCorrupted)) RETURN_IF_ERROR(status);
      if (status.ok()) continue;
      damage = status;
      const bool has_points = !history.points_.empty() && *history.points_.back().path == path;
      damaged_index = std::max(
          damaged_index, has_points ? history.points_.back().index : ParseLeadingNumber(path));
    }
  }
  std::vector<Point>& points = history.points_;
  std::ranges::stable_sort(points, {}, &Point::index);
  points.erase(
      std::unique(points.begin(), points.end(),
                  [](const Point& left, const Point& right) { return left.index == right.index; }),
      points.end());
  if (!damage.ok() && (points.empty() || points.back().index <= damaged_index)) return damage;
  for (const auto& [backup_id, completed_index] : history.completed_indexes_) {
    const auto first_point = history.FindPointAfter(backup_id - 1);
    history.first_restorable_index_ = std::min(history.first_restorable_index_, completed_index);
    history.backups_.push_back(
        {.id = backup_id,
         .started_at_us = first_point == points.end() ? 0 : first_point->time_us,
         .completed_at_us =
             completed_index == UINT64_MAX ? 0 : history.GetTimeUs(completed_index)});
  }
  return history;
}

int64_t MetadataHistory::GetTimeUs(uint64_t index) const {
  const auto next = FindPointAfter(index);
  return next == points_.begin() ? 0 : std::prev(next)->time_us;
}

Result<RestorePoint> MetadataHistory::FindRestorePoint(std::optional<int64_t> time_us) const {
  if (first_restorable_index_ > restorable_index_ || GetTimeUs(restorable_index_) == 0) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "{} has no complete backup",
                     archive_.directory());
  }
  if (time_us) return FindPointAtTime(*time_us);
  return ReadRestorePoint(*std::prev(FindPointAfter(restorable_index_)));
}

Status MetadataHistory::LoadSegment(const std::string& path) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive_.file_system(), path));
  const auto shared_path = std::make_shared<const std::string>(path);
  uint64_t content_offset = 0;
  for (MetadataPoint point;;) {
    ASSIGN_OR_RETURN(const bool has_point, reader.ReadNext(point));
    if (!has_point) return {};
    if (reader.has_payload()) content_offset = reader.offset();
    points_.push_back({point.index(), point.time_us(), point.commit_time_us(),
                       point.session_lease_us(), point.content_version(), shared_path,
                       content_offset});
    restorable_index_ = std::max(restorable_index_, point.restorable_index());
    const auto completed = completed_indexes_.find(point.complete_backup_id());
    if (completed == completed_indexes_.end()) continue;
    completed->second = std::min(completed->second, point.restorable_index());
  }
}

MetadataHistory::PointIterator MetadataHistory::FindPointAfter(uint64_t index) const {
  return std::ranges::upper_bound(points_, index, {}, &Point::index);
}

Result<MetadataHistory::PointIterator> MetadataHistory::FindEnclosingPoint(int64_t time_us) const {
  // If the primary's clock has jumped, several pairs of points enclose the time. The closest
  // counts.
  auto after = points_.end();
  const auto get_gap_us = [](PointIterator point) { return point->time_us - point[-1].time_us; };
  const auto end = FindPointAfter(restorable_index_);
  for (auto point = std::max(FindPointAfter(first_restorable_index_ - 1), points_.begin() + 1);
       point < end; ++point) {
    const int64_t min_time_us =
        point->index == first_restorable_index_ ? point->time_us : point[-1].time_us + 1;
    if (time_us < min_time_us || time_us > point->time_us) continue;
    if (after == points_.end() || get_gap_us(point) < get_gap_us(after)) after = point;
  }
  if (after == points_.end()) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "cannot restore to {}: the backups cover the time from {} to {}",
                     FormatTime(time_us), FormatTime(GetTimeUs(first_restorable_index_)),
                     FormatTime(GetTimeUs(restorable_index_)));
  }
  return after;
}

MetadataHistory::PointIterator MetadataHistory::FindCompletePoint(PointIterator last,
                                                                  int64_t time_us) const {
  for (auto point = last;; --point) {
    if (point->time_us + point->session_lease_us + kMaxClockSkewUs <= time_us) return point;
    if (point == points_.begin()) return points_.end();
  }
}

// Metadata changes follow the rule of rpc.RestoreCut, as writes do. Indexes and commit times both
// rise along every dependency, so whatever the rule includes has its dependencies included.
Result<RestorePoint> MetadataHistory::FindPointAtTime(int64_t time_us) const {
  ASSIGN_OR_RETURN(const PointIterator after, FindEnclosingPoint(time_us));
  const bool is_unchanged = after[-1].content_version == after->content_version;
  auto last = is_unchanged || time_us == after->time_us ? after : after - 1;
  // What precedes this point is restored however far a worker's clock is ahead.
  const auto complete = FindCompletePoint(last, time_us);
  const auto has_dependencies = [&](const Point& point) {
    return point.commit_time_us <= time_us ||
           (complete != points_.end() && point.content_version == complete->content_version) ||
           !KINTSUGI_SAFETY_RULE("metadata_follows_commit_times");
  };
  for (; !has_dependencies(*last); --last) {
    if (last != points_.begin()) continue;
    return MakeError(sqlstate::kInvalidParameterValue,
                     "cannot restore to {}: by a worker's clock, the backups begin at {}",
                     FormatTime(time_us), FormatTime(last->commit_time_us));
  }
  const bool is_exact = last == after || last->index + 1 == last[1].index;
  if (!is_exact && std::min(time_us, last[1].time_us) - last->time_us > kMaxGapUs) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "cannot restore to {}: no metadata was archived between {} and {}",
                     FormatTime(time_us), FormatTime(last->time_us), FormatTime(last[1].time_us));
  }
  ASSIGN_OR_RETURN(RestorePoint point, ReadRestorePoint(*last));
  // Every leader had applied the first backup's index before any point became restorable.
  point.cut.set_complete_index(complete != points_.end() ? complete->index : backups_.front().id);
  if (!KINTSUGI_SAFETY_RULE("restore_excludes_stale_writes")) {
    point.cut.set_complete_index(last->index);
  }
  point.cut.set_max_commit_time_us(time_us);
  point.time_us = is_exact ? time_us : last->time_us;
  return point;
}

Result<RestorePoint> MetadataHistory::ReadRestorePoint(const Point& point) const {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive_.file_system(), *point.path));
  MetadataPoint message;
  RETURN_IF_ERROR(reader.ReadAt(0, message));
  ASSIGN_OR_RETURN(std::string content, reader.ReadPayload());
  if (point.content_offset != 0) {
    RETURN_IF_ERROR(reader.ReadAt(point.content_offset, message));
    ASSIGN_OR_RETURN(content, reader.ReadPayload(content));
  }
  RestorePoint result{.time_us = point.time_us};
  if (!result.content.ParseFromString(content)) {
    return MakeError(sqlstate::kDataCorrupted, "{} has malformed metadata at offset {}",
                     *point.path, point.content_offset);
  }
  result.cut.set_complete_index(point.index + 1);
  result.cut.set_end_index(point.index + 1);
  for (const metadata::ClusterContent::Group& group : result.content.groups()) {
    rpc::RestoreCut::GroupVersion& version = *result.cut.add_groups();
    version.set_colocation_id(group.id());
    version.set_schema_version(group.schema_history_size());
  }
  return result;
}

Status RemoveOldBackups(const Archive& archive, size_t retained_count) {
  RETURN_IF_ERROR(archive.CheckIdentity());
  ASSIGN_OR_RETURN(const MetadataHistory history, MetadataHistory::Load(archive));
  const auto is_complete = [](const auto& backup) { return backup.completed_at_us != 0; };
  size_t later_count = std::ranges::count_if(history.backups(), is_complete);
  for (const MetadataHistory::Backup& backup : history.backups()) {
    if (is_complete(backup)) --later_count;
    if (later_count < retained_count) break;
    KINTSUGI_PROBE("backup.removed");
    RETURN_IF_ERROR(archive.RemoveBackupsThrough(backup.id));
  }
  return {};
}

}  // namespace kintsugi::backup
