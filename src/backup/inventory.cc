#include "backup/inventory.h"

namespace kintsugi::backup {

using Section = Archive::Section;

Status InventoryWriter::AddFile(BackupId backup_id, const std::string& path) {
  const std::lock_guard lock(mutex_);
  std::optional<RecordWriter> writer = std::exchange(writer_, std::nullopt);
  if (std::exchange(backup_id_, backup_id) != backup_id) writer.reset();
  if (writer) {
    ASSIGN_OR_RETURN(const bool is_complete, writer->IsComplete());
    if (!is_complete) writer.reset();
  }
  if (!writer) {
    const std::string name = MakeSegmentName(backup_id, incarnation_, ++sequence_);
    ASSIGN_OR_RETURN(writer, archive_.CreateFile(
                                 archive_.GetPath(backup_id, Section::kInventory, node_id_, name)));
  }
  InventoryEntry entry;
  entry.set_path(path.substr(archive_.directory().size() + 1));
  RETURN_IF_ERROR(writer->Append(entry));
  writer_ = std::move(writer);
  return {};
}

Status InventoryChecker::CheckShardFiles(const std::set<BackupId>& backup_ids) {
  RETURN_IF_ERROR(CheckDirectory());
  std::erase_if(backups_, [&](const auto& entry) { return !backup_ids.contains(entry.first); });
  for (const BackupId backup_id : backup_ids) {
    RETURN_IF_ERROR(CheckBackup(backup_id, backups_[backup_id]));
  }
  return {};
}

Status InventoryChecker::CheckMetadataFiles(BackupId backup_id) const {
  for (const std::string& path : backups_.at(backup_id).paths) {
    if (IsMetadataSegment(path)) RETURN_IF_ERROR(CheckFileExists(backup_id, path));
  }
  return {};
}

Status InventoryChecker::CheckBackup(BackupId backup_id, KnownFiles& files) const {
  ASSIGN_OR_RETURN(const auto inventory_paths, archive_.ListFiles(backup_id, Section::kInventory));
  for (const std::string& path : inventory_paths) {
    // No restore needs an inventory.
    const Status status = ReadInventory(path, files);
    if (!status.HasCode(sqlstate::kDataCorrupted) && !status.HasCode(sqlstate::kUndefinedFile)) {
      RETURN_IF_ERROR(status);
    }
  }
  std::set<std::string> listed_paths;
  for (const Section section : {Section::kMetadata, Section::kLog, Section::kImages}) {
    ASSIGN_OR_RETURN(const auto paths, archive_.ListFiles(backup_id, section));
    listed_paths.insert(paths.begin(), paths.end());
  }
  for (const std::string& path : files.paths) {
    if (listed_paths.contains(path) || IsMetadataSegment(path)) continue;
    RETURN_IF_ERROR(CheckFileExists(backup_id, path));
  }
  files.paths.merge(listed_paths);
  return {};
}

Status InventoryChecker::ReadInventory(const std::string& path, KnownFiles& files) const {
  ASSIGN_OR_RETURN(RecordReader reader, RecordReader::Open(archive_.file_system(), path));
  InventoryEntry entry;
  if (const auto last = files.last_offsets.find(path); last != files.last_offsets.end()) {
    RETURN_IF_ERROR(reader.ReadAt(last->second, entry));
  }
  while (true) {
    ASSIGN_OR_RETURN(const bool has_entry, reader.ReadNext(entry));
    if (!has_entry) return {};
    files.paths.insert(fmt::format("{}/{}", archive_.directory(), entry.path()));
    files.last_offsets[path] = reader.offset();
  }
}

// A network file system may list a new file late, and the directory may have been unmounted.
Status InventoryChecker::CheckFileExists(BackupId backup_id, const std::string& path) const {
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSIGN_OR_RETURN(const bool exists, archive_.file_system().Exists(path));
    ASSIGN_OR_RETURN(const bool is_removed, archive_.IsRemoved(backup_id));
    if (exists || is_removed) return {};
    RETURN_IF_ERROR(CheckDirectory());
  }
  return MakeError(sqlstate::kDataCorrupted, "{} was deleted, so a new backup begins", path);
}

// A damaged identity file is no loss of a backup's file, so it must not return XX001.
Status InventoryChecker::CheckDirectory() const {
  Status status = archive_.CheckIdentity();
  if (!status.HasCode(sqlstate::kDataCorrupted)) return status;
  return MakeError(sqlstate::kIoError, "{}", status.error().message);
}

bool InventoryChecker::IsMetadataSegment(const std::string& path) const {
  return path.find("/metadata/", archive_.directory().size()) != std::string::npos;
}

}  // namespace kintsugi::backup
