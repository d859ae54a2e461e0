#include "backup/verification.h"

#include <map>

#include "backup/image_file.h"
#include "backup/metadata_history.h"

namespace kintsugi::backup {
namespace {

using Section = Archive::Section;

// Returns the size of the file's records.
Result<uint64_t> VerifyRecords(const Archive& archive, const std::string& path,
                               google::protobuf::MessageLite&& message) {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive.file_system(), path));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_record, reader.ReadNext(message));
    if (!has_record) return reader.offset();
    RETURN_IF_ERROR(reader.VerifyPayload());
  }
}

Result<uint64_t> VerifyFile(const Archive& archive, Section section, const std::string& path) {
  if (section == Section::kMetadata) return VerifyRecords(archive, path, MetadataPoint());
  if (section == Section::kLog) return VerifyRecords(archive, path, LogBatch());
  RETURN_IF_ERROR(
      ReadImagePages(archive, path, [](std::string_view /*pages*/) { return Status(); }));
  ASSIGN_OR_RETURN(const auto file, archive.file_system().Open(path, OpenMode::kReadOnly));
  return file->GetSize();
}

// Whether `status` may be due to retention, which can run during a verification.
bool FollowsRemoval(const Archive& archive, BackupId backup_id, const Status& status) {
  if (status.ok()) return false;
  const Result<bool> is_removed = archive.IsRemoved(backup_id);
  return is_removed.ok() && *is_removed;
}

Result<Verification> VerifyRestorePoint(const Archive& archive, std::optional<int64_t> time_us) {
  ASSIGN_OR_RETURN(const MetadataHistory history, MetadataHistory::Load(archive));
  ASSIGN_OR_RETURN(const RestorePoint point, history.FindRestorePoint(time_us));
  ShardGroups shards = point.ListShards();
  Verification result{.time_us = point.time_us, .shard_count = shards.size()};
  result.clock_warning = point.clock_warning;
  result.has_unmeasured_clocks = point.has_unmeasured_clocks;
  RETURN_IF_ERROR(CheckRestorePlans(archive, std::move(shards), point.cut));
  return result;
}

Status VerifyBackup(const Archive& archive, BackupId backup_id, Verification& result) {
  for (const Section section : {Section::kMetadata, Section::kLog, Section::kImages}) {
    ASSIGN_OR_RETURN(const std::vector<std::string> paths, archive.ListFiles(backup_id, section));
    for (const std::string& path : paths) {
      ASSIGN_OR_RETURN(const uint64_t size_bytes, VerifyFile(archive, section, path));
      result.size_bytes += size_bytes;
      ++result.file_count;
    }
  }
  return {};
}

}  // namespace

Result<Verification> VerifyArchive(const Archive& archive, std::optional<int64_t> time_us) {
  // The result of each backup, so that a repetition reads only those that are new.
  std::map<BackupId, Verification> backups;
  while (true) {
    ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, archive.ListBackups());
    Result<Verification> result = VerifyRestorePoint(archive, time_us);
    for (auto id = backup_ids.begin(); id != backup_ids.end() && result.ok(); ++id) {
      if (!backups.contains(*id)) {
        Verification files;
        if (const Status status = VerifyBackup(archive, *id, files); !status.ok()) {
          result = status;
          break;
        }
        backups[*id] = files;
      }
      result->file_count += backups[*id].file_count;
      result->size_bytes += backups[*id].size_bytes;
    }
    if (backup_ids.empty() || !FollowsRemoval(archive, backup_ids.front(), result.status())) {
      return result;
    }
  }
}

}  // namespace kintsugi::backup
