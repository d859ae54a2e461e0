#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "backup/archive.h"

// An inventory lists the files that a node has written, so that a reader notices their absence.
// All calls block.
namespace kintsugi::backup {

// Thread-safe.
class InventoryWriter {
 public:
  // The sequence numbers in the names of its files follow `sequence`.
  InventoryWriter(Archive archive, NodeId node_id, Incarnation incarnation, uint64_t sequence = 0)
      : archive_(std::move(archive)),
        node_id_(node_id),
        incarnation_(incarnation),
        sequence_(sequence) {}

  // Call it once the file at `path` is durable, and before any report relies on it.
  Status AddFile(BackupId backup_id, const std::string& path);

 private:
  const Archive archive_;
  const NodeId node_id_;
  const Incarnation incarnation_;
  std::mutex mutex_;
  BackupId backup_id_ = 0;
  uint64_t sequence_;
  std::optional<RecordWriter> writer_;
};

// Used by one background job at a time.
class InventoryChecker {
 public:
  explicit InventoryChecker(Archive archive) : archive_(std::move(archive)) {}

  // Fails with XX001 only if one of `backup_ids` lacks a log segment or an image that an inventory
  // lists, or that an earlier call has seen.
  Status CheckShardFiles(const std::set<BackupId>& backup_ids);
  // The same for the metadata segments of `backup_id`, which the last CheckShardFiles() has read.
  Status CheckMetadataFiles(BackupId backup_id) const;

 private:
  struct KnownFiles {
    std::set<std::string> paths;
    std::map<std::string, uint64_t> last_offsets;  // Of the last record read of each inventory.
  };

  Status CheckBackup(BackupId backup_id, KnownFiles& files) const;
  Status ReadInventory(const std::string& path, KnownFiles& files) const;
  Status CheckFileExists(BackupId backup_id, const std::string& path) const;
  Status CheckDirectory() const;
  bool IsMetadataSegment(const std::string& path) const;

  const Archive archive_;
  std::map<BackupId, KnownFiles> backups_;
};

}  // namespace kintsugi::backup
