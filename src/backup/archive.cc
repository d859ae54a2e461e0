#include "backup/archive.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "common/log.h"
#include "common/probe.h"
#include "storage/base/checksum.h"
#include "types/io.h"

namespace kintsugi::backup {
namespace {

std::string_view GetFileName(std::string_view path) { return path.substr(path.rfind('/') + 1); }

constexpr std::array kSections = {Archive::Section::kMetadata, Archive::Section::kLog,
                                  Archive::Section::kImages, Archive::Section::kProgress,
                                  Archive::Section::kInventory};

// The name of every segment and image is three numbers.
bool IsArchiveFileName(std::string_view name) {
  if (name.ends_with(Archive::kTemporarySuffix))
    name.remove_suffix(Archive::kTemporarySuffix.size());
  return name.find_first_not_of("0123456789-") == std::string_view::npos &&
         std::ranges::count(name, '-') == 2;
}

}  // namespace

Result<Archive> Archive::Open(FileSystem& file_system, const std::string& directory) {
  Archive archive(file_system, directory, 0);
  Result<RecordReader> reader = RecordReader::Open(file_system, archive.GetIdentityPath());
  if (!reader.ok()) {
    const Error& error = reader.status().error();
    return MakeError(error.sqlstate, "{} is not an accessible backup directory: {}", directory,
                     error.message);
  }
  ArchiveIdentity identity;
  RETURN_IF_ERROR(reader->ReadAt(0, identity));
  archive.cluster_id_ = identity.cluster_id();
  archive.archive_id_ = identity.archive_id();
  return archive;
}

Result<uint64_t> Archive::Initialize(uint64_t new_archive_id) const {
  ASSIGN_OR_RETURN(const bool exists, file_system_->Exists(GetIdentityPath()));
  if (exists) {
    RETURN_IF_ERROR(CheckIdentity());
    ASSIGN_OR_RETURN(const Archive stored, Open(*file_system_, directory_));
    return stored.archive_id_.value_or(0);
  }
  ASSIGN_OR_RETURN(RecordWriter writer,
                   RecordWriter::Create(*file_system_, GetIdentityPath().append(kTemporarySuffix)));
  ArchiveIdentity identity;
  identity.set_cluster_id(cluster_id_);
  identity.set_archive_id(new_archive_id);
  RETURN_IF_ERROR(writer.Append(identity));
  RETURN_IF_ERROR(PublishFile(GetIdentityPath()));
  return new_archive_id;
}

Status Archive::CheckIdentity() const {
  ASSIGN_OR_RETURN(const Archive stored, Open(*file_system_, directory_));
  if (stored.cluster_id_ != cluster_id_) {
    return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                     "{} holds the backups of cluster {:016x}, expected {:016x}", directory_,
                     stored.cluster_id_, cluster_id_);
  }
  if (!archive_id_ || stored.archive_id_ == archive_id_) return {};
  return MakeError(sqlstate::kObjectNotInPrerequisiteState,
                   "{} was replaced by another backup directory: call kintsugi.start_backup again",
                   directory_);
}

Status Archive::CheckFileKept(const RecordWriter& file) const {
  ASSIGN_OR_RETURN(bool is_complete, file.IsComplete());
  if (is_complete) return {};
  RETURN_IF_ERROR(CheckIdentity());
  // The directory may have been mounted again between the two checks.
  ASSIGN_OR_RETURN(is_complete, file.IsComplete());
  if (is_complete) return {};
  return MakeError(sqlstate::kDataCorrupted, "{} was deleted or shortened", file.path());
}

std::string Archive::GetPath(BackupId backup_id, Section section, NodeId node_id,
                             std::string_view name) const {
  return fmt::format("{}/{}/{}", GetSectionDirectory(backup_id, section), node_id, name);
}

Result<RecordWriter> Archive::CreateFile(const std::string& path) const {
  RETURN_IF_ERROR(CheckIdentity());
  return RecordWriter::Create(*file_system_, path);
}

Status Archive::PublishFile(const std::string& path) const {
  RETURN_IF_ERROR(file_system_->Rename(std::string(path).append(kTemporarySuffix), path));
  return file_system_->SyncDirectory(path.substr(0, path.rfind('/')));
}

Result<std::vector<BackupId>> Archive::ListBackups() const {
  ASSIGN_OR_RETURN(std::vector<BackupId> backup_ids, ListBackupDirectories());
  ASSIGN_OR_RETURN(const std::vector<BackupId> removed_ids, ListNumbers(GetMarkerDirectory()));
  if (removed_ids.empty()) return backup_ids;
  std::erase_if(backup_ids, [&](BackupId backup_id) { return backup_id <= removed_ids.back(); });
  return backup_ids;
}

Result<bool> Archive::IsRemoved(BackupId backup_id) const {
  ASSIGN_OR_RETURN(const std::vector<BackupId> removed_ids, ListNumbers(GetMarkerDirectory()));
  return !removed_ids.empty() && backup_id <= removed_ids.back();
}

Result<std::vector<std::string>> Archive::ListFiles(BackupId backup_id, Section section,
                                                    std::vector<NodeId> node_ids) const {
  const std::string directory = GetSectionDirectory(backup_id, section);
  if (node_ids.empty()) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListNumbers(directory));
    node_ids.assign(numbers.begin(), numbers.end());
  }
  std::vector<std::string> paths;
  for (const NodeId node_id : node_ids) {
    ASSIGN_OR_RETURN(const auto names, ListNames(fmt::format("{}/{}", directory, node_id)));
    for (const std::string& name : names) {
      if (!IsArchiveFileName(name) || name.ends_with(kTemporarySuffix)) continue;
      paths.push_back(GetPath(backup_id, section, node_id, name));
    }
  }
  std::ranges::stable_sort(paths, {}, [](const std::string& path) { return GetFileName(path); });
  return paths;
}

// The marker is durable first, so that no restore chooses a backup that is partly removed, or
// whose directory a lagging node has created again.
Status Archive::RemoveBackupsThrough(BackupId last_id) const {
  ASSIGN_OR_RETURN(std::unique_ptr<File> lock, LockForRemoval());
  KINTSUGI_PROBE("backup.removed");
  RETURN_IF_ERROR(CreateFile(fmt::format("{}/{}", GetMarkerDirectory(), last_id)).status());
  lock = nullptr;
  ASSIGN_OR_RETURN(const std::vector<BackupId> removed_ids, ListNumbers(GetMarkerDirectory()));
  for (const BackupId removed_id : removed_ids) {
    if (removed_id >= last_id) break;
    RETURN_IF_ERROR(file_system_->Remove(fmt::format("{}/{}", GetMarkerDirectory(), removed_id)));
  }
  ASSIGN_OR_RETURN(const std::vector<BackupId> backup_ids, ListBackupDirectories());
  for (const BackupId backup_id : backup_ids) {
    if (backup_id > last_id) break;
    RETURN_IF_ERROR(RemoveBackup(backup_id));
  }
  return {};
}

Result<std::unique_ptr<File>> Archive::LockForRestore() const {
  ASSIGN_OR_RETURN(auto file, file_system_->Open(GetIdentityPath(), OpenMode::kReadOnly));
  RETURN_IF_ERROR(file->Lock(FileLockMode::kShared));
  return file;
}

// Any other failure means that the file system has no locks, so that no restore has one.
Result<std::unique_ptr<File>> Archive::LockForRemoval() const {
  ASSIGN_OR_RETURN(auto file, file_system_->Open(GetIdentityPath(), OpenMode::kReadWrite));
  if (file->Lock(FileLockMode::kExclusive).HasCode(sqlstate::kObjectInUse)) {
    return MakeError(sqlstate::kObjectInUse, "a restore has locked {}", GetIdentityPath());
  }
  ASSIGN_OR_RETURN(const auto pins, ListPins());
  if (pins.empty()) return file;
  return MakeError(sqlstate::kObjectInUse, "a restore has pinned them, by the file {}",
                   GetPinPath(pins.begin()->first));
}

std::unique_ptr<File> Archive::LockAsWriter(NodeId node_id) const {
  const std::string path = fmt::format("{}/{}", GetWriterDirectory(), node_id);
  Result<std::unique_ptr<File>> file = file_system_->Open(path, OpenMode::kReadWrite);
  if (!file.ok() && CreateFile(path).ok()) file = file_system_->Open(path, OpenMode::kReadWrite);
  return file.ok() && (*file)->Lock(FileLockMode::kExclusive).ok() ? *std::move(file) : nullptr;
}

Result<bool> Archive::IsWriterLockVisible() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> node_ids, ListNumbers(GetWriterDirectory()));
  for (const uint64_t node_id : node_ids) {
    const std::string path = fmt::format("{}/{}", GetWriterDirectory(), node_id);
    ASSIGN_OR_RETURN(const auto file, file_system_->Open(path, OpenMode::kReadOnly));
    if (file->Lock(FileLockMode::kTryShared).HasCode(sqlstate::kObjectInUse)) return true;
  }
  return false;
}

Status Archive::Pin(uint64_t pin_id, const RestorePin& pin) const {
  ASSIGN_OR_RETURN(RecordWriter writer, CreateFile(GetPinPath(pin_id).append(kTemporarySuffix)));
  RETURN_IF_ERROR(writer.Append(pin));
  return PublishFile(GetPinPath(pin_id));
}

void Archive::Unpin(uint64_t pin_id) const {
  const Status status = file_system_->Remove(GetPinPath(pin_id));
  if (!status.ok()) LOG_WARNING("cannot remove a restore's pin", "error", status.ToString());
}

Result<std::map<uint64_t, RestorePin>> Archive::ListPins() const {
  std::map<uint64_t, RestorePin> pins;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> pin_ids, ListNumbers(GetPinDirectory()));
  for (const uint64_t pin_id : pin_ids) {
    Result<RecordReader> reader = RecordReader::Open(*file_system_, GetPinPath(pin_id));
    if (reader.status().HasCode(sqlstate::kUndefinedFile)) continue;
    RETURN_IF_ERROR(reader.status());
    RestorePin pin;
    const Status status = reader->ReadAt(0, pin);
    if (status.HasCode(sqlstate::kDataCorrupted)) continue;
    RETURN_IF_ERROR(status);
    pins[pin_id] = pin;
  }
  return pins;
}

std::string Archive::GetSectionDirectory(BackupId backup_id, Section section) const {
  constexpr std::array<std::string_view, kSections.size()> kNames = {"metadata", "log", "images",
                                                                     "progress", "inventory"};
  return fmt::format("{}/{}/{}", directory_, backup_id, kNames[static_cast<size_t>(section)]);
}

Result<std::vector<std::string>> Archive::ListNames(const std::string& directory) const {
  Result<std::vector<std::string>> names = file_system_->ListDirectory(directory);
  if (names.status().HasCode(sqlstate::kUndefinedFile)) return std::vector<std::string>();
  return names;
}

Result<std::vector<uint64_t>> Archive::ListNumbers(const std::string& directory) const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(directory));
  std::vector<uint64_t> numbers;
  for (const std::string& name : names) {
    uint64_t number = 0;
    if (absl::SimpleAtoi(name, &number) && std::to_string(number) == name)
      numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  return numbers;
}

Result<std::vector<BackupId>> Archive::ListBackupDirectories() const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListNumbers(directory_));
  std::vector<BackupId> backup_ids;
  for (const uint64_t number : numbers) {
    for (const Section section : kSections) {
      ASSIGN_OR_RETURN(const auto node_ids, ListNumbers(GetSectionDirectory(number, section)));
      if (node_ids.empty()) continue;
      backup_ids.push_back(number);
      break;
    }
  }
  return backup_ids;
}

Status Archive::RemoveBackup(BackupId backup_id) const {
  for (const Section section : kSections) {
    const std::string section_directory = GetSectionDirectory(backup_id, section);
    ASSIGN_OR_RETURN(const std::vector<uint64_t> node_ids, ListNumbers(section_directory));
    for (const uint64_t node_id : node_ids) {
      const std::string directory = fmt::format("{}/{}", section_directory, node_id);
      ASSIGN_OR_RETURN(const std::vector<std::string> names, ListNames(directory));
      for (const std::string& name : names) {
        if (!IsArchiveFileName(name)) continue;
        RETURN_IF_ERROR(file_system_->Remove(fmt::format("{}/{}", directory, name)));
      }
      RETURN_IF_ERROR(RemoveIfEmpty(directory));
    }
    RETURN_IF_ERROR(RemoveIfEmpty(section_directory));
  }
  return RemoveIfEmpty(fmt::format("{}/{}", directory_, backup_id));
}

Status Archive::RemoveIfEmpty(const std::string& directory) const {
  const Result<std::vector<std::string>> names = file_system_->ListDirectory(directory);
  if (names.status().HasCode(sqlstate::kUndefinedFile)) return {};
  RETURN_IF_ERROR(names.status());
  return names->empty() ? file_system_->Remove(directory) : Status();
}

std::string MakeSegmentName(uint64_t metadata_index, Incarnation incarnation, uint64_t sequence) {
  return fmt::format("{:016}-{:08}-{:010}", metadata_index, incarnation, sequence);
}

uint64_t ParseLeadingNumber(std::string_view path) {
  const std::string_view name = GetFileName(path);
  uint64_t number = 0;
  std::from_chars(name.data(), name.data() + name.size(), number);
  return number;
}

uint64_t ParseIncarnation(std::string_view path) {
  const std::string_view name = GetFileName(path);
  return ParseLeadingNumber(name.substr(name.find('-') + 1));
}

uint64_t HashLeadership(ShardId shard_id, Epoch leader_epoch) {
  return storage::ComputeChecksum({reinterpret_cast<const char*>(&shard_id), sizeof(shard_id)},
                                  leader_epoch);
}

int64_t ConvertToUnixTime(int64_t timestamp) {
  return std::min(timestamp, INT64_MAX - types::kEpochUnixMicroseconds) +
         types::kEpochUnixMicroseconds;
}

std::string FormatTime(int64_t time_us) {
  return types::FormatText(types::oid::kTimestamptz,
                           types::ValueView::Integer(types::ConvertUnixToTimestamp(time_us)), {});
}

}  // namespace kintsugi::backup
