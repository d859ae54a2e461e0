#include "backup/metadata_history.h"

#include <algorithm>
#include <set>

#include "common/probe.h"
#include "io/event_loop.h"
#include "metadata/cluster_content.h"
#include "metadata/shard_map_codec.h"
#include "storage/reference/reference_snapshot.h"

namespace kintsugi::backup {

ShardGroups RestorePoint::ListShards() const {
  ShardGroups shards;
  for (const metadata::ClusterContent::Group& group : content.groups()) {
    const metadata::ShardMap shard_map = metadata::DecodeShardMap(group, group.shard_count());
    for (const ShardId id : shard_map.ListShardIds()) shards[id] = group.id();
  }
  return shards;
}

Result<MetadataHistory> MetadataHistory::Load(const Archive& archive) {
  MetadataHistory history(archive);
  Status damage;
  uint64_t damaged_index = 0;
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  // Coordinators may be writing. They write a segment first, so it is read last.
  for (const BackupId backup_id : backup_ids) {
    history.completed_indexes_[backup_id] = UINT64_MAX;
    RETURN_IF_ERROR(history.LoadProgress(backup_id));
  }
  for (const BackupId backup_id : backup_ids) {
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
  for (Point& point : std::exchange(points, {})) {
    const bool is_duplicate = !points.empty() && points.back().index == point.index;
    if (is_duplicate) {
      points.back().clock_lead_us = std::max(points.back().clock_lead_us, point.clock_lead_us);
      points.back().clock_lag_us = std::max(points.back().clock_lag_us, point.clock_lag_us);
    }
    (is_duplicate ? history.duplicate_points_ : points).push_back(std::move(point));
  }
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

Result<RestorePoint> MetadataHistory::FindRestorePoint(std::optional<int64_t> time_us,
                                                       bool allows_incomplete_shards) const {
  if (first_restorable_index_ > restorable_index_ || GetTimeUs(restorable_index_) == 0) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState, "{} has no complete backup",
                     archive_.directory());
  }
  if (!time_us) return FindLatestPoint();
  ASSIGN_OR_RETURN(RestorePoint point, FindCheckedPoint(*time_us, allows_incomplete_shards));
  if (point.clock_warning.empty()) return point;
  point.clock_warning = fmt::format(
      "cannot restore exactly to {}: {}. With confirm => true, the restore has every write that "
      "was acknowledged before {}, and only some of the later ones. If a clock was behind, those "
      "may have begun that much after the requested time",
      FormatTime(*time_us), point.clock_warning, FormatTime(point.time_us));
  return point;
}

Result<metadata::ClusterContent> MetadataHistory::ReadContentAt(uint64_t index) const {
  const auto next = FindPointAfter(index);
  if (next == points_.begin()) return metadata::ClusterContent();
  return FindContent(next[-1]);
}

std::string MetadataHistory::DescribeCoverage() const {
  std::string text;
  for (const auto& [first_index, last_index] : ListCoveredIndexes()) {
    const auto end = FindPointAfter(last_index);
    for (auto first = FindPointAfter(first_index - 1); first < end;) {
      const auto last = std::min(std::adjacent_find(first, end, IsClockStep), end - 1);
      text += fmt::format("{}from {} to {}", text.empty() ? "" : ", and ",
                          FormatTime(first->time_us), FormatTime(last->time_us));
      first = last + 1;
    }
  }
  return text;
}

std::vector<int64_t> MetadataHistory::ListMetadataGapsUs() const {
  std::vector<int64_t> gaps_us;
  const auto end = FindPointAfter(restorable_index_);
  for (auto point = FindPointAfter(first_restorable_index_); point < end; ++point) {
    if (point != points_.begin() && point[-1].content_version != point->content_version &&
        point[-1].index + 1 != point->index) {
      gaps_us.push_back(point->time_us - point[-1].time_us);
    }
  }
  return gaps_us;
}

int64_t MetadataHistory::GetLegacyEndTimeUs() const {
  const auto last = std::ranges::find_if(points_.rbegin(), points_.rend(), &Point::is_legacy);
  return last == points_.rend() ? 0 : last->time_us;
}

std::vector<std::pair<uint64_t, uint64_t>> MetadataHistory::ListCoveredIndexes() const {
  std::vector<std::pair<uint64_t, uint64_t>> intervals;
  for (const auto& [base_index, last_index] : covered_indexes_) {
    const auto first = FindPointAfter(std::max(base_index, first_restorable_index_) - 1);
    if (first == points_.end() || first->index > last_index) continue;
    if (intervals.empty() || base_index > intervals.back().second) {
      intervals.emplace_back(first->index, last_index);
    }
    intervals.back().second = std::max(intervals.back().second, last_index);
  }
  return intervals;
}

Status MetadataHistory::MakeUncoveredError(int64_t time_us) const {
  return MakeError(sqlstate::kInvalidParameterValue,
                   "cannot restore to {}: the backups cover the time {}", FormatTime(time_us),
                   DescribeCoverage());
}

// If the point itself is lost, a later one of the same content version stands in for it.
Result<RestorePoint> MetadataHistory::FindLatestPoint() const {
  const auto after = FindPointAfter(restorable_index_);
  const Point& before = after[-1];
  if (before.index == restorable_index_) return ReadRestorePoint(before);
  if (after == points_.end() || after->content_version != before.content_version) {
    return MakeError(
        sqlstate::kDataCorrupted,
        "{} has lost the metadata of its latest point, at index {}: a metadata file is "
        "missing, or its end is damaged. The last intact point is at {}",
        archive_.directory(), restorable_index_, FormatTime(before.time_us));
  }
  Point point = *after;
  point.index = restorable_index_;
  point.time_us = before.time_us;
  return ReadRestorePoint(point);
}

// A damaged file is ignored, because the segments have the same record.
Status MetadataHistory::LoadProgress(BackupId backup_id) {
  ASSIGN_OR_RETURN(const auto paths, archive_.ListFiles(backup_id, Archive::Section::kProgress));
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive_.file_system(), path));
    MetadataPoint point;
    const Status status = reader.ReadAt(0, point);
    if (status.HasCode(sqlstate::kDataCorrupted)) continue;
    RETURN_IF_ERROR(status);
    NoteProgress(point);
  }
  return {};
}

void MetadataHistory::NoteProgress(const MetadataPoint& point) {
  restorable_index_ = std::max(restorable_index_, point.restorable_index());
  uint64_t& last_index = covered_indexes_[point.base_index()];
  last_index = std::max(last_index, point.restorable_index());
  const auto completed = completed_indexes_.find(point.complete_backup_id());
  if (completed == completed_indexes_.end()) return;
  completed->second = std::min(completed->second, point.restorable_index());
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
                       point.session_lease_us(), point.clock_lead_us(), point.content_version(),
                       shared_path, content_offset, point.base_index() == 0,
                       point.has_clock_reports(), point.clock_reports().lag_us(),
                       point.history_segment_id()});
    for (const ClockReports::IndexInterval& interval : point.clock_reports().complete_intervals()) {
      uint64_t& last_index = clock_reported_indexes_[interval.first_index()];
      last_index = std::max(last_index, interval.last_index());
    }
    NoteProgress(point);
  }
}

MetadataHistory::PointIterator MetadataHistory::FindPointAfter(uint64_t index) const {
  return std::ranges::upper_bound(points_, index, {}, &Point::index);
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
  if (last != after && last->index + 1 != last[1].index) {
    return MakeError(sqlstate::kInvalidParameterValue,
                     "cannot restore to {}: no metadata was archived between {} and {}, which are "
                     "the nearest times that can be restored",
                     FormatTime(time_us), FormatTime(last->time_us), FormatTime(last[1].time_us));
  }
  ASSIGN_OR_RETURN(RestorePoint point, ReadRestorePoint(*last));
  // Every leader had applied the first backup's index before any point became restorable.
  point.cut.set_complete_index(complete != points_.end() ? complete->index : backups_.front().id);
  if (!KINTSUGI_SAFETY_RULE("restore_excludes_stale_writes")) {
    point.cut.set_complete_index(last->index);
  }
  point.cut.set_max_commit_time_us(time_us);
  point.time_us = last == after ? time_us : std::min(time_us, last[1].time_us);
  ApplyClockEvidence(time_us, after, complete, point);
  return point;
}

Result<metadata::ClusterContent> MetadataHistory::ReadContent(const Point& point) const {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive_.file_system(), *point.path));
  metadata::ClusterContent content;
  const auto parse_content = [&](const std::string& bytes) -> Status {
    if (content.ParseFromString(bytes)) return {};
    return MakeError(sqlstate::kDataCorrupted, "{} has malformed metadata at offset {}",
                     *point.path, reader.offset());
  };
  MetadataPoint message;
  RETURN_IF_ERROR(reader.ReadAt(0, message));
  ASSIGN_OR_RETURN(std::string first_payload, reader.ReadPayload());
  uint64_t offset = reader.next_offset();
  RETURN_IF_ERROR(reader.ReadAt(point.content_offset, message));
  if (message.prefix_size_bytes() == 0) {
    if (point.content_offset != 0) {
      ASSIGN_OR_RETURN(first_payload, reader.ReadPayload(first_payload));
    }
    RETURN_IF_ERROR(parse_content(first_payload));
    return content;
  }
  RETURN_IF_ERROR(parse_content(first_payload));
  const std::string prefix =
      std::exchange(first_payload, {}).substr(0, message.prefix_size_bytes());
  auto references = storage::ReferenceSnapshot().Apply(content.references());
  rpc::TimeZones time_zones = content.time_zones();
  for (; offset <= point.content_offset; offset = reader.next_offset()) {
    RETURN_IF_ERROR(reader.ReadAt(offset, message));
    if (!reader.has_payload()) continue;
    ASSIGN_OR_RETURN(const std::string payload, reader.ReadPayload(prefix));
    RETURN_IF_ERROR(parse_content(payload));
    references = references->Apply(content.references());
    if (content.has_time_zones()) time_zones = content.time_zones();
  }
  *content.mutable_time_zones() = std::move(time_zones);
  content.set_references(references->Export());
  return content;
}

// A later point of the same version differs only by higher sequence values.
Result<metadata::ClusterContent> MetadataHistory::FindContent(const Point& point) const {
  Result<metadata::ClusterContent> content = ReadContent(point);
  if (!content.status().HasCode(sqlstate::kDataCorrupted)) return content;
  std::set<std::pair<const std::string*, uint64_t>> records{
      {point.path.get(), point.content_offset}};
  for (const std::vector<Point>* points : {&duplicate_points_, &points_}) {
    for (auto copy = std::ranges::lower_bound(*points, point.index, {}, &Point::index);
         copy != points->end() && copy->content_version == point.content_version; ++copy) {
      if (!records.emplace(copy->path.get(), copy->content_offset).second) continue;
      if (auto copied_content = ReadContent(*copy); copied_content.ok()) return copied_content;
    }
  }
  return content;
}

Result<RestorePoint> MetadataHistory::ReadRestorePoint(const Point& point) const {
  RestorePoint result{.time_us = point.time_us};
  ASSIGN_OR_RETURN(result.content, FindContent(point));
  result.cut.set_complete_index(point.index + 1);
  result.cut.set_end_index(point.index + 1);
  for (const metadata::ClusterContent::Group& group : result.content.groups()) {
    rpc::RestoreCut::GroupVersion& version = *result.cut.add_groups();
    version.set_colocation_id(group.id());
    version.set_schema_version(metadata::GetSchemaVersion(group));
  }
  return result;
}

}  // namespace kintsugi::backup
