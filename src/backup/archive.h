#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/archive.pb.h"
#include "backup/record_file.h"
#include "common/ids.h"
#include "common/status.h"
#include "io/file_system.h"
#include "rpc/backup.pb.h"

namespace kintsugi::backup {

// The Raft index at which a backup began.
using BackupId = uint64_t;

// The directory that all nodes of one cluster write their backups to. Each file has one writer.
//   identity
//   removed/<backup id>                         Marks that backup and all before it as removed
//   restores/<pin id>                           A RestorePin
//   writers/<node id>                           Empty. A coordinator locks it while it archives
//   <backup id>/metadata/<node id>/<segment>    MetadataPoints, from each coordinator
//   <backup id>/log/<node id>/<segment>         LogBatches, from each worker
//   <backup id>/images/<node id>/<shard id>-<epoch>-<lsn>
//   <backup id>/progress/<node id>/<segment>    A copy of a coordinator's latest MetadataPoint
//   <backup id>/inventory/<node id>/<segment>   InventoryEntries, from each node
// Files with other names are ignored, and never removed.
// A backup has one image of each shard, and the segments from its start to the next one's. The
// names of segments sort by the Raft index at which they were created.
// Cheap to copy. Calls that return a Status or Result block, perhaps forever: see Lane::kArchive.
class Archive {
 public:
  enum class Section { kMetadata, kLog, kImages, kProgress, kInventory };
  // Of a file that is not finished. Listings omit it.
  static constexpr std::string_view kTemporarySuffix = ".tmp";

  Archive(FileSystem& file_system, std::string directory, uint64_t cluster_id)
      : file_system_(&file_system), directory_(std::move(directory)), cluster_id_(cluster_id) {}
  // For writers, which must not continue their chains in a replaced directory.
  Archive(FileSystem& file_system, const rpc::BackupSettings& settings, uint64_t cluster_id)
      : Archive(file_system, settings.directory(), cluster_id) {
    archive_id_ = settings.archive_id();
  }
  // Opens the archive of any cluster.
  static Result<Archive> Open(FileSystem& file_system, const std::string& directory);

  FileSystem& file_system() const { return *file_system_; }
  const std::string& directory() const { return directory_; }
  uint64_t cluster_id() const { return cluster_id_; }

  // Creates the archive unless it exists, and returns its id. Refuses that of another cluster.
  Result<uint64_t> Initialize(uint64_t new_archive_id) const;
  // Fails unless the directory holds the archive of cluster_id(), as when it is not mounted.
  Status CheckIdentity() const;

  // Fails with XX001 if the archive is there, but has lost what `file` wrote: files were deleted,
  // or it was replaced by an older copy. The writer must then not rely on its earlier files either.
  Status CheckFileKept(const RecordWriter& file) const;

  std::string GetPath(BackupId backup_id, Section section, NodeId node_id,
                      std::string_view name) const;
  // Calls CheckIdentity() first.
  Result<RecordWriter> CreateFile(const std::string& path) const;
  // Durably removes kTemporarySuffix from the name of `path` + kTemporarySuffix.
  Status PublishFile(const std::string& path) const;

  // In ascending order. Omits removed backups, even if their directories exist.
  Result<std::vector<BackupId>> ListBackups() const;
  Result<bool> IsRemoved(BackupId backup_id) const;
  // Returns paths in the order of the file names. No `node_ids` means all nodes.
  Result<std::vector<std::string>> ListFiles(BackupId backup_id, Section section,
                                             std::vector<NodeId> node_ids = {}) const;
  // Creates what RemoveBackupsThrough() could not create on a full volume.
  Status PrepareRemoval() const { return file_system_->CreateDirectories(GetMarkerDirectory()); }
  // Removes every backup whose id is at most `last_id`. Fails with 55006 while a restore has the
  // lock or a pin.
  Status RemoveBackupsThrough(BackupId last_id) const;

  // Returns a shared lock on the identity file.
  Result<std::unique_ptr<File>> LockForRestore() const;
  // Creates or renews a restore's pin.
  Status Pin(uint64_t pin_id, const RestorePin& pin) const;
  // Only logs a failure, since the pin expires.
  void Unpin(uint64_t pin_id) const;
  // By pin id. Omits damaged ones.
  Result<std::map<uint64_t, RestorePin>> ListPins() const;
  // Fails like RemoveBackupsThrough(). Otherwise no restore begins while the result exists.
  Result<std::unique_ptr<File>> LockForRemoval() const;

  // A restore that sees a writer's lock knows that the writers see its own. Null after a failure.
  std::unique_ptr<File> LockAsWriter(NodeId node_id) const;
  Result<bool> IsWriterLockVisible() const;

 private:
  std::string GetIdentityPath() const { return directory_ + "/identity"; }
  std::string GetMarkerDirectory() const { return directory_ + "/removed"; }
  std::string GetPinDirectory() const { return directory_ + "/restores"; }
  std::string GetWriterDirectory() const { return directory_ + "/writers"; }
  std::string GetPinPath(uint64_t pin_id) const {
    return fmt::format("{}/{}", GetPinDirectory(), pin_id);
  }
  std::string GetSectionDirectory(BackupId backup_id, Section section) const;
  // A missing directory is empty.
  Result<std::vector<std::string>> ListNames(const std::string& directory) const;
  Result<std::vector<uint64_t>> ListNumbers(const std::string& directory) const;
  // Includes removed backups.
  Result<std::vector<BackupId>> ListBackupDirectories() const;
  Status RemoveBackup(BackupId backup_id) const;
  Status RemoveIfEmpty(const std::string& directory) const;

  FileSystem* file_system_;
  std::string directory_;
  uint64_t cluster_id_;
  std::optional<uint64_t> archive_id_;
};

inline bool IsSameArchive(const rpc::BackupSettings& left, const rpc::BackupSettings& right) {
  return left.directory() == right.directory() && left.archive_id() == right.archive_id();
}

// `sequence` rises within an incarnation of the node.
std::string MakeSegmentName(uint64_t metadata_index, Incarnation incarnation, uint64_t sequence);
// Returns the index in a segment's name, the shard id in an image's, or zero.
uint64_t ParseLeadingNumber(std::string_view path);
// Returns the incarnation in a segment's name.
uint64_t ParseIncarnation(std::string_view path);

// Their sum over a worker's shards is rpc::BackupReport::leadership_digest.
uint64_t HashLeadership(ShardId shard_id, Epoch leader_epoch);

// Converts a timestamptz to microseconds since the Unix epoch. The result saturates.
int64_t ConvertToUnixTime(int64_t timestamp);
// Formats microseconds since the Unix epoch as a timestamptz in UTC.
std::string FormatTime(int64_t time_us);

}  // namespace kintsugi::backup
