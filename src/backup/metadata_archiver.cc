#include "backup/metadata_archiver.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "backup/archive_job.h"
#include "backup/inventory.h"
#include "backup/metadata_history.h"
#include "backup/retention.h"
#include "common/shrinkable_limit.h"
#include "consensus/generation.h"
#include "metadata/cluster_content.h"
#include "metadata/history.h"

namespace kintsugi::backup {
namespace {

constexpr int64_t kTickIntervalUs = 500 * kMicrosecondsPerMillisecond;
constexpr int64_t kPollIntervalUs = 50 * kMicrosecondsPerMillisecond;
constexpr int64_t kRetryIntervalUs = 2 * kMicrosecondsPerSecond;
constexpr int64_t kMinCheckPauseUs = 5 * kMicrosecondsPerSecond;
constexpr int64_t kMaxCheckPauseUs = 600 * kMicrosecondsPerSecond;
constexpr int64_t kCheckPauseFactor = 50;  // Times the duration of the last check.
// While the directory is slow or hangs, the points beyond these limits are left out.
constexpr size_t kMaxPendingSnapshotCount = 64;
constexpr size_t kMaxPendingPointCount = 50'000;
const ShrinkableLimit<uint64_t> kSegmentSizeBytes("backup.metadata_segment_size_bytes", 16 << 20,
                                                  1 << 10);
// A reader applies all earlier changes of a point's segment.
constexpr int kMaxSegmentChangeCount = 10'000;

// The maxima over the intact points of the latest backup that has any.
struct ArchiveEnd {
  rpc::HistoryPosition position;
  BackupId backup_id = 0;
  int64_t backup_age_us = 0;
};

Status AddSegment(const Archive& archive, const std::string& path, ArchiveEnd& end) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  for (MetadataPoint point;;) {
    ASSIGN_OR_RETURN(const bool has_point, reader.ReadNext(point));
    if (!has_point) return {};
    end.backup_age_us = std::max(end.backup_age_us, point.backup_age_us());
    if (point.history_index() <= end.position.index()) continue;
    end.position.set_segment_id(point.history_segment_id());
    end.position.set_index(point.history_index());
  }
}

Result<ArchiveEnd> ReadArchiveEnd(const Archive& archive) {
  RETURN_IF_ERROR(archive.CheckIdentity());
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  ArchiveEnd end;
  for (auto id = backup_ids.rbegin(); id != backup_ids.rend() && end.position.index() == 0; ++id) {
    end = {.backup_id = *id};
    ASSIGN_OR_RETURN(const auto paths, archive.ListFiles(*id, Archive::Section::kMetadata));
    for (const std::string& path : paths) {
      const Status status = AddSegment(archive, path, end);
      if (!status.HasCode(sqlstate::kDataCorrupted)) RETURN_IF_ERROR(status);
    }
  }
  return end;
}

// The latest restorable point that any coordinator has recorded, and its segment.
struct ArchivedPoint {
  ArchiveProgress progress;
  std::string segment_path;
};

// Returns zero if the intact part of the segment lacks that point.
Result<int64_t> FindPointTimeUs(const Archive& archive, const std::string& path, uint64_t index) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  for (MetadataPoint point; point.index() <= index;) {
    const Result<bool> has_point = reader.ReadNext(point);
    if (has_point.status().HasCode(sqlstate::kDataCorrupted)) break;
    RETURN_IF_ERROR(has_point.status());
    if (!*has_point) break;
    if (point.index() == index) return point.time_us();
  }
  return int64_t{0};
}

// The result is empty unless a backup is complete.
Result<ArchivedPoint> ReadArchivedPoint(const Archive& archive) {
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
  ArchiveProgress progress;
  for (const BackupId id : backup_ids) {
    ASSIGN_OR_RETURN(const auto paths, archive.ListFiles(id, Archive::Section::kProgress));
    for (const std::string& path : paths) {
      ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
      MetadataPoint point;
      if (!reader.ReadAt(0, point).ok()) continue;
      progress.restorable_index = std::max(progress.restorable_index, point.restorable_index());
      progress.complete_backup_id =
          std::max(progress.complete_backup_id, point.complete_backup_id());
    }
  }
  const auto later_id = std::ranges::upper_bound(backup_ids, progress.restorable_index);
  if (later_id == backup_ids.begin() || progress.complete_backup_id < backup_ids.front()) {
    return ArchivedPoint();
  }
  ASSIGN_OR_RETURN(const auto paths, archive.ListFiles(later_id[-1], Archive::Section::kMetadata));
  for (auto path = paths.rbegin(); path != paths.rend(); ++path) {
    ASSIGN_OR_RETURN(progress.restorable_time_us,
                     FindPointTimeUs(archive, *path, progress.restorable_index));
    if (progress.restorable_time_us != 0) return ArchivedPoint{progress, *path};
  }
  return ArchivedPoint();
}

// Whether the archive cannot restore the point at `index`, which this coordinator has written to
// the segment at `path`.
Result<bool> IsPointLost(const Archive& archive, uint64_t index, const std::string& path) {
  ASSIGN_OR_RETURN(const bool exists, archive.file_system().Exists(path));
  if (exists) return false;
  // Another coordinator's segment may have it.
  const Result<MetadataHistory> history = MetadataHistory::Load(archive);
  const Status status =
      history.ok() ? history->FindRestorePoint(std::nullopt).status() : history.status();
  return !status.ok() || history->restorable_index() < index;
}

// Returns the primary, unless only other coordinators can write.
NodeId ChooseScheduler(const metadata::Snapshot& snapshot) {
  if (GetBackupError(snapshot, snapshot.primary_node_id).empty()) return snapshot.primary_node_id;
  const auto session = std::ranges::find_if(snapshot.sessions, [&](const metadata::Session& other) {
    return GetBackupError(snapshot, other.node_id).empty();
  });
  return session != snapshot.sessions.end() ? session->node_id : snapshot.primary_node_id;
}

}  // namespace

// Used by one background job at a time.
class MetadataArchiver::SegmentWriter {
 public:
  SegmentWriter(Archive archive, NodeId node_id, Incarnation incarnation)
      : archive_(std::move(archive)), node_id_(node_id), incarnation_(incarnation) {}

  // Set if the last Write has written nothing, because the archive has this position and `current`
  // lacks it. Either this coordinator lags, or the voters have started with old disks.
  const std::optional<rpc::HistoryPosition>& unknown_position() const { return unknown_position_; }

  // Of the last point that was written.
  const std::string& segment_path() const { return segment_path_; }

  // Returns the age that the archive had for `backup_id` before the first Write, once, or zero.
  int64_t TakeArchivedAgeUs(BackupId backup_id) {
    if (!archive_end_ || archive_end_->backup_id != backup_id) return 0;
    return std::exchange(archive_end_->backup_age_us, 0);
  }

  // A coordinator that lags may have points of a backup that retention has removed.
  Status Write(const PendingPoint& pending, const metadata::State& current) {
    if (MayReuseIndex(pending.point, current)) return {};
    Status status = WritePoint(pending);
    if (status.ok()) {
      if (!archive_end_) archive_end_.emplace();
      archive_end_->position.Clear();
      if (!lock_) lock_ = archive_.LockAsWriter(node_id_);
      return status;
    }
    lock_ = nullptr;
    const Result<bool> is_removed = archive_.IsRemoved(pending.backup_id);
    if (!is_removed.ok() || !*is_removed) return status;
    writer_ = nullptr;
    written_file_.reset();
    return {};
  }

 private:
  // Readers merge points by index, so no point of another history may follow in one generation.
  bool MayReuseIndex(const MetadataPoint& point, const metadata::State& current) {
    unknown_position_.reset();
    if (!archive_end_) {
      // WritePoint reports an unusable directory.
      Result<ArchiveEnd> end = ReadArchiveEnd(archive_);
      if (!end.ok()) return false;
      archive_end_ = *std::move(end);
    }
    const rpc::HistoryPosition& position = archive_end_->position;
    const uint64_t generation = consensus::GetGeneration(position.index());
    if (consensus::GetGeneration(point.index()) > generation ||
        !metadata::IsPositionLost(current, position)) {
      return false;
    }
    if (consensus::GetGeneration(current.index) <= generation) unknown_position_ = position;
    return true;
  }

  Status WritePoint(const PendingPoint& pending) {
    if (pending.snapshot) snapshot_ = pending.snapshot;
    if (std::exchange(backup_id_, pending.backup_id) != pending.backup_id) {
      writer_ = nullptr;
      written_file_.reset();
    }
    Status status = written_file_ ? archive_.CheckFileKept(*written_file_) : Status();
    if (status.HasCode(sqlstate::kDataCorrupted)) {
      writer_ = nullptr;
      written_file_.reset();
    }
    RETURN_IF_ERROR(status);
    if (!writer_ || writer_->size_bytes() >= kSegmentSizeBytes + first_payload_size_bytes_ ||
        change_count_ == kMaxSegmentChangeCount) {
      status = StartSegment(pending.point);
    } else {
      status = pending.snapshot ? AppendChange(pending.point) : writer_->Append(pending.point);
    }
    if (status.ok()) status = WriteProgress(pending.point);
    if (status.ok()) written_file_ = *writer_;
    if (!status.ok()) writer_ = nullptr;
    return status;
  }

  // A reader takes damage at a segment's end for a torn write. This file tells it the difference.
  Status WriteProgress(const MetadataPoint& point) {
    if (point.restorable_index() == written_restorable_index_) return {};
    const std::string path = archive_.GetPath(backup_id_, Archive::Section::kProgress, node_id_,
                                              MakeSegmentName(backup_id_, 0, 0));
    ASSIGN_OR_RETURN(RecordWriter writer,
                     archive_.CreateFile(std::string(path).append(Archive::kTemporarySuffix)));
    RETURN_IF_ERROR(writer.Append(point));
    RETURN_IF_ERROR(archive_.PublishFile(path));
    written_restorable_index_ = point.restorable_index();
    return {};
  }

  // A repetition replaces the file of the failed attempt.
  Status StartSegment(const MetadataPoint& point) {
    const std::string path = archive_.GetPath(backup_id_, Archive::Section::kMetadata, node_id_,
                                              MakeSegmentName(point.index(), incarnation_, 0));
    ASSIGN_OR_RETURN(RecordWriter writer, archive_.CreateFile(path));
    writer_ = std::make_unique<RecordWriter>(std::move(writer));
    segment_path_ = path;
    std::string payload = prefix_ = metadata::ExportContent(*snapshot_).SerializeAsString();
    written_references_ = snapshot_->references;
    metadata::ClusterContent rows;
    rows.set_references(written_references_->Export());
    *rows.mutable_time_zones() = *(written_time_zones_ = snapshot_->time_zones);
    rows.AppendToString(&payload);
    first_payload_size_bytes_ = payload.size();
    change_count_ = 0;
    RETURN_IF_ERROR(writer_->Append(point, payload));
    return inventory_.AddFile(backup_id_, path);
  }

  Status AppendChange(MetadataPoint point) {
    metadata::ClusterContent content = metadata::ExportContent(*snapshot_);
    content.set_references(snapshot_->references->ExportChangeSince(*written_references_));
    written_references_ = snapshot_->references;
    if (std::exchange(written_time_zones_, snapshot_->time_zones) != snapshot_->time_zones) {
      *content.mutable_time_zones() = *snapshot_->time_zones;
    }
    ++change_count_;
    point.set_prefix_size_bytes(prefix_.size());
    return writer_->Append(point, content.SerializeAsString(), prefix_);
  }

  const Archive archive_;
  const NodeId node_id_;
  const Incarnation incarnation_;
  InventoryWriter inventory_{archive_, node_id_, incarnation_};
  std::optional<ArchiveEnd> archive_end_;  // Its position is zero once a point is written.
  std::unique_ptr<File> lock_;
  std::optional<rpc::HistoryPosition> unknown_position_;
  BackupId backup_id_ = 0;
  uint64_t written_restorable_index_ = 0;
  std::unique_ptr<RecordWriter> writer_;
  std::string segment_path_;
  std::optional<RecordWriter> written_file_;  // As of the last point of this backup.
  metadata::SnapshotPtr snapshot_;            // It has the content of the last point.
  std::string prefix_;                        // The first payload, without rows and time zones.
  uint64_t first_payload_size_bytes_ = 0;
  int change_count_ = 0;
  std::shared_ptr<const storage::ReferenceSnapshot> written_references_;
  std::shared_ptr<const rpc::TimeZones> written_time_zones_;
};

MetadataArchiver::MetadataArchiver(metadata::Client& metadata, FileSystem& file_system,
                                   SharedProgress& progress, int64_t session_lease_ms)
    : metadata_(metadata),
      loop_(metadata.loop()),
      file_system_(file_system),
      shared_progress_(progress),
      session_lease_us_(session_lease_ms * kMicrosecondsPerMillisecond),
      lag_ms_(loop_.metrics().AddGauge("kintsugi_backup_lag_ms",
                                       "Age of the latest state that the backups can restore.")),
      pending_shard_count_(loop_.metrics().AddGauge(
          "kintsugi_backup_pending_shards", "Shards that lack their image of the latest backup.")),
      is_failing_(loop_.metrics().AddGauge("kintsugi_backup_failing",
                                           "1 while any node cannot write the backup.")),
      snapshot_(metadata.snapshot()) {
  metadata.AddListener(lifetime_.Guard([this] { HandleSnapshot(); }));
}

Archive MetadataArchiver::GetArchive() const {
  return {file_system_, GetSettings(), snapshot_->cluster_id};
}

void MetadataArchiver::HandleSnapshot() {
  for (const metadata::SnapshotPtr& snapshot : metadata_.TakeContentSnapshots()) {
    if (IsSameArchive(snapshot->backup_settings, GetSettings())) AddPoint(snapshot);
  }
  // Without a session, this coordinator may be replaying old entries.
  if (metadata_.session_id() == 0) return;
  const metadata::SnapshotPtr previous = std::exchange(snapshot_, metadata_.snapshot());
  const bool is_same_archive = IsSameArchive(previous->backup_settings, GetSettings());
  if (!is_same_archive) Restart();
  if (previous->backup_settings.min_intact_backup_id() != GetSettings().min_intact_backup_id()) {
    state_.check_status = {};
    PublishProgress();
  }
  if (GetSettings().directory().empty() || previous->index == snapshot_->index) return;
  const uint64_t version = metadata::ComputeContentVersion(*snapshot_);
  if (std::exchange(content_version_, version) == version) return;
  if (is_same_archive) AddPoint(previous);
  AddPoint(snapshot_);
}

void MetadataArchiver::Restart() {
  tasks_.CancelAll();
  state_ = {};
  shared_progress_.Set({});
  metadata_.ReportBackupError(0, "");
  lag_ms_.Set(0);
  pending_shard_count_.Set(0);
  is_failing_.Set(0);
  if (GetSettings().directory().empty()) return;
  tasks_.Spawn(RunTicks());
  tasks_.Spawn(WritePoints());
  tasks_.Spawn(CheckFiles());
  tasks_.Spawn(RunSchedule());
}

void MetadataArchiver::AddPoint(const metadata::SnapshotPtr& snapshot) {
  if (snapshot->index <= state_.last_point_index || snapshot->wall_time_us == 0 ||
      state_.pending_snapshot_count == kMaxPendingSnapshotCount ||
      state_.pending_points.size() == kMaxPendingPointCount) {
    return;
  }
  PendingPoint& pending = state_.pending_points.emplace_back();
  pending.backup_id = snapshot->backup_settings.backup_id();
  pending.point.set_index(state_.last_point_index = snapshot->index);
  pending.point.set_history_segment_id(snapshot->history_position.segment_id());
  pending.point.set_history_index(snapshot->history_position.index());
  pending.point.set_time_us(snapshot->wall_time_us);
  pending.point.set_commit_time_us(snapshot->commit_time_us);
  int64_t lease_us = session_lease_us_;
  for (const metadata::Session& session : snapshot->sessions) {
    lease_us = std::max(lease_us, session.lease_ms * kMicrosecondsPerMillisecond);
  }
  pending.point.set_session_lease_us(lease_us);
  state_.clocks.AddDifferences(pending.point);
  pending.point.set_content_version(metadata::ComputeContentVersion(*snapshot));
  const uint64_t hash = pending.point.content_version() + metadata::HashSequenceValues(*snapshot);
  if (std::exchange(state_.last_content_hash, hash) == hash) return;
  pending.snapshot = snapshot;
  ++state_.pending_snapshot_count;
}

Task<> MetadataArchiver::RunTicks() {
  while (true) {
    UpdateRestorableIndex();
    AddPoint(snapshot_);
    PublishProgress();
    co_await Sleep(loop_, kTickIntervalUs);
  }
}

void MetadataArchiver::UpdateRestorableIndex() {
  const ShardProgress shards = CombineReports(*snapshot_);
  pending_shard_count_.Set(static_cast<int64_t>(shards.pending_shard_count));
  is_failing_.Set(shards.error.empty() ? 0 : 1);
  state_.clocks.Update(*snapshot_, shards.leader_node_ids, metadata_.everywhere_applied_index());
  const Coverage coverage = state_.coverage.Update(*snapshot_);
  if (coverage.imaged_backup_id == GetSettings().backup_id() &&
      state_.imaged_backup_id != GetSettings().backup_id()) {
    state_.imaged_backup_id = GetSettings().backup_id();
    state_.imaged_index = snapshot_->index;
  }
  const auto unclosed =
      std::ranges::lower_bound(state_.recent_points, std::pair(coverage.closed_index, INT64_MIN));
  if (unclosed != state_.recent_points.begin() && unclosed[-1].first >= coverage.base_index &&
      unclosed[-1].first > state_.restorable_index) {
    state_.restorable_index = unclosed[-1].first;
    state_.base_index = coverage.base_index;
  }
}

void MetadataArchiver::PublishProgress() {
  const rpc::BackupSettings& settings = GetSettings();
  if (settings.directory().empty()) return;
  ArchiveProgress progress = state_.progress;
  if (progress.status.ok()) progress.status = state_.check_status;
  if (progress.complete_backup_id < settings.min_intact_backup_id()) {
    progress = {.checked_index = progress.checked_index, .status = progress.status};
  }
  if (progress.restorable_index == state_.lost_index) {
    progress.restorable_index = progress.restorable_time_us = 0;
  }
  shared_progress_.Set(progress);
  metadata_.ReportBackupError(settings.backup_id(),
                              progress.status.ok() ? "" : progress.status.error().message);
  const int64_t time_us =
      progress.restorable_index != 0 ? progress.restorable_time_us : settings.started_at_us();
  lag_ms_.Set((loop_.GetWallTimeUs() - time_us) / kMicrosecondsPerMillisecond);
}

Task<> MetadataArchiver::WritePoints() {
  auto writer =
      std::make_shared<SegmentWriter>(GetArchive(), metadata_.node_id(), metadata_.session_id());
  const absl::Cleanup release = [&] { ReleaseInBackground(loop_, std::move(writer)); };
  BackupId backup_id = 0;
  ArchiveProgress& progress = state_.progress;
  auto& recent_points = state_.recent_points;
  while (true) {
    if (!progress.status.ok()) co_await Sleep(loop_, kRetryIntervalUs);
    while (state_.pending_points.empty()) co_await Sleep(loop_, kPollIntervalUs);
    PendingPoint pending = state_.pending_points.front();
    MetadataPoint& point = pending.point;
    point.set_restorable_index(state_.restorable_index);
    point.set_base_index(std::max<uint64_t>(state_.base_index, 1));
    if (state_.restorable_index > state_.imaged_index)
      point.set_complete_backup_id(state_.imaged_backup_id);
    state_.clocks.AddCompleteIntervals(point);
    const int64_t now_us = loop_.GetMonotonicTimeUs();
    int64_t& start_time_us = state_.backup_start_time_us;
    if (std::exchange(backup_id, pending.backup_id) != pending.backup_id) start_time_us = now_us;
    point.set_backup_age_us(now_us - start_time_us);
    // Every snapshot that metadata::Replica publishes is a State.
    const auto current = std::static_pointer_cast<const metadata::State>(metadata_.snapshot());
    auto write = [writer, pending, current] { return writer->Write(pending, *current); };
    const Status status = co_await RunArchiveJob(loop_, std::move(write), progress.status);
    start_time_us =
        std::min(start_time_us, loop_.GetMonotonicTimeUs() - writer->TakeArchivedAgeUs(backup_id));
    if (status.HasCode(sqlstate::kDataCorrupted)) {
      // The workers check their own files, and their reports confirm what is left.
      state_.restorable_index = state_.imaged_backup_id = 0;
      state_.coverage = {};
      recent_points.clear();
      progress = {};
    }
    SetArchiveStatus(status, progress.status);
    if (!status.ok()) continue;
    if (const auto& position = writer->unknown_position()) {
      metadata::Command command;
      *command.mutable_lost_position()->mutable_position() = *position;
      command.mutable_lost_position()->set_node_name("the backup");
      command.mutable_lost_position()->set_edits_pending_catalogs(true);
      std::ignore = co_await metadata_.Propose(std::move(command));
      co_await Sleep(loop_, kPollIntervalUs);
      continue;
    }
    state_.pending_points.pop_front();
    if (pending.snapshot) --state_.pending_snapshot_count;
    if (recent_points.size() == kMaxPendingPointCount) recent_points.pop_back();
    recent_points.emplace_back(point.index(), point.time_us());
    for (; recent_points.front().first <= point.restorable_index(); recent_points.pop_front()) {
      std::tie(progress.restorable_index, progress.restorable_time_us) = recent_points.front();
    }
    progress.complete_backup_id = std::max(progress.complete_backup_id, point.complete_backup_id());
    RecordSegment(point.index(), writer->segment_path());
    PublishProgress();
  }
}

void MetadataArchiver::RecordSegment(uint64_t index, const std::string& path) {
  auto& paths = state_.segment_paths;
  if (paths.empty() || paths.rbegin()->second != path) paths[index] = path;
  const auto later = paths.upper_bound(state_.progress.restorable_index);
  if (later != paths.begin()) paths.erase(paths.begin(), std::prev(later));
}

void MetadataArchiver::AdoptArchivedPoint(const ArchiveProgress& archived,
                                          const std::string& path) {
  ArchiveProgress& progress = state_.progress;
  if (progress.restorable_index != 0) return;
  progress.complete_backup_id = std::max(progress.complete_backup_id, archived.complete_backup_id);
  progress.restorable_index = archived.restorable_index;
  progress.restorable_time_us = archived.restorable_time_us;
  auto& paths = state_.segment_paths;
  paths.erase(paths.begin(), paths.lower_bound(archived.restorable_index));
  paths[archived.restorable_index] = path;
}

// While a shard holds the restorable point back, that point needs an earlier segment.
Task<Status> MetadataArchiver::CheckRestorablePoint() {
  const uint64_t index = state_.progress.restorable_index;
  if (index == 0) co_return Status();
  const auto is_lost = std::make_shared<bool>(false);
  auto check = [archive = GetArchive(), index, path = state_.segment_paths.begin()->second,
                is_lost]() -> Status {
    ASSIGN_OR_RETURN(*is_lost, IsPointLost(archive, index, path));
    return {};
  };
  CO_RETURN_IF_ERROR(co_await RunArchiveJob(loop_, std::move(check), state_.check_status));
  state_.lost_index = *is_lost ? index : 0;
  co_return Status();
}

// The restorable point relies on the last complete backup, and on the one that is being written.
Task<> MetadataArchiver::CheckFiles() {
  const auto checker = std::make_shared<InventoryChecker>(GetArchive());
  // After a restart, no point becomes restorable until every shard has reported.
  auto read_point = [archive = GetArchive()] { return ReadArchivedPoint(archive); };
  const Result<ArchivedPoint> stored =
      co_await RunArchiveJob(loop_, std::move(read_point), state_.check_status);
  ArchivedPoint archived = stored.ok() ? *stored : ArchivedPoint();
  for (int64_t due_time_us = 0;; co_await Sleep(loop_, kPollIntervalUs)) {
    const int64_t start_time_us = loop_.GetMonotonicTimeUs();
    const bool is_requested = state_.check_status.ok() && shared_progress_.IsCheckRequested();
    if (start_time_us < due_time_us && !is_requested) continue;
    const metadata::SnapshotPtr snapshot = snapshot_;
    const rpc::BackupSettings& settings = snapshot->backup_settings;
    std::set<BackupId> backup_ids{settings.backup_id()};
    if (const BackupId id = shared_progress_.Get().complete_backup_id; id != 0) {
      backup_ids.insert(id);
    }
    if (const BackupId id = archived.progress.complete_backup_id;
        id >= std::max<BackupId>(settings.min_intact_backup_id(), 1))
      backup_ids.insert(id);
    auto check = [checker, backup_ids] { return checker->CheckShardFiles(backup_ids); };
    Status status = co_await RunArchiveJob(loop_, std::move(check), state_.check_status);
    const bool is_shard_file_lost = status.HasCode(sqlstate::kDataCorrupted);
    if (status.ok() && !archived.segment_path.empty()) {
      AdoptArchivedPoint(archived.progress, archived.segment_path);
    }
    if (status.ok() || is_shard_file_lost) archived = {};
    if (status.ok()) status = co_await CheckRestorablePoint();
    if (status.ok()) {
      // No later point needs a metadata segment, so its loss matters only in the latest backup.
      auto check_metadata = [checker, id = settings.backup_id()] {
        return checker->CheckMetadataFiles(id);
      };
      status = co_await RunArchiveJob(loop_, std::move(check_metadata), state_.check_status);
    }
    const int64_t now_us = loop_.GetMonotonicTimeUs();
    if (settings.backup_id() != GetSettings().backup_id()) continue;
    // The second check keeps a file that is put back at once from costing a whole backup.
    const bool is_loss_confirmed = status.HasCode(sqlstate::kDataCorrupted) &&
                                   state_.check_status.HasCode(sqlstate::kDataCorrupted);
    SetArchiveStatus(status, state_.check_status);
    if (status.ok()) state_.progress.checked_index = snapshot->index;
    PublishProgress();
    due_time_us = now_us + (status.ok() ? std::clamp(kCheckPauseFactor * (now_us - start_time_us),
                                                     kMinCheckPauseUs, kMaxCheckPauseUs)
                                        : kRetryIntervalUs);
    if (!is_loss_confirmed) continue;
    metadata::Command command;
    *command.mutable_backup_settings() = settings;
    if (is_shard_file_lost) command.mutable_backup_settings()->set_min_intact_backup_id(UINT64_MAX);
    std::ignore = co_await metadata_.Propose(std::move(command));
  }
}

Task<> MetadataArchiver::RunSchedule() {
  const auto retention = std::make_shared<Retention>(GetArchive());
  // Retention also runs when a backup begins, so that a lower count frees a full directory.
  std::pair<BackupId, bool> cleaned_state;
  while (true) {
    co_await Sleep(loop_, kTickIntervalUs);
    const rpc::BackupSettings settings = GetSettings();
    if (ChooseScheduler(*snapshot_) != metadata_.node_id() || !metadata_.HasLease()) continue;
    const bool is_complete = state_.progress.complete_backup_id == settings.backup_id();
    if (const std::pair current_state(settings.backup_id(), is_complete);
        cleaned_state != current_state) {
      auto remove = [retention, count = settings.retained_count(),
                     now_us = loop_.GetMonotonicTimeUs()] {
        return retention->RemoveOldBackups(count, now_us);
      };
      const auto removal = RunInBackground(loop_, Lane::kArchive, std::move(remove));
      const Status status = co_await removal;
      // After another failure, the next backup tries again.
      if (!status.HasCode(sqlstate::kObjectInUse) && !status.HasCode(sqlstate::kDiskFull))
        cleaned_state = current_state;
      if (!status.ok()) LOG_WARNING("cannot remove old backups", "error", status.ToString());
      if (status.HasCode(sqlstate::kDiskFull)) co_await Sleep(loop_, kMinCheckPauseUs);
    }
    // The backup's age is known once this process has written a point.
    if (is_complete && state_.backup_start_time_us != 0 &&
        settings.backup_id() == GetSettings().backup_id() &&
        loop_.GetMonotonicTimeUs() - state_.backup_start_time_us >= settings.interval_us()) {
      metadata::Command command;
      *command.mutable_backup_settings() = settings;
      std::ignore = co_await metadata_.Propose(std::move(command));
    }
  }
}

}  // namespace kintsugi::backup
