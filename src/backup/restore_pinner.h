#pragma once

#include <memory>
#include <optional>

#include "backup/archive.h"
#include "io/future.h"
#include "io/task.h"
#include "metadata/client.h"

namespace kintsugi::backup {

// Protects an archive from retention for as long as it exists. The lock needs no write access,
// and orders this against a removal that has begun. The pin file also works without locks, and
// outlives a crash. It uses Lane::kArchive of `loop`.
class ArchiveHold {
 public:
  ArchiveHold(EventLoop& loop, Archive archive, uint64_t pin_id);
  ArchiveHold(const ArchiveHold&) = delete;
  ArchiveHold& operator=(const ArchiveHold&) = delete;
  // Releases the lock, but leaves the pin file.
  ~ArchiveHold();

  // Takes the lock unless it is held. Writes the pin file unless `pin_duration_us` is zero. Fails
  // only if the directory does not hold the archive.
  Future<Status> Renew(int64_t pin_duration_us);
  // After Renew(). Returns why the original cluster could remove a backup in spite of this hold, or
  // "". It takes seconds if it has to find out whether that cluster is running.
  Task<Result<std::string>> DescribeRetentionRisk();
  // Releases the lock and removes the pin file, once a running Renew() has ended.
  void Release();

 private:
  struct State;

  EventLoop& loop_;
  std::shared_ptr<State> state_;
};

// Holds the archive from which this cluster restores shards, until the last one is rebuilt. Every
// coordinator has the lock, and the primary writes the pin file. After the restore of a cluster,
// it also removes the pin files that a killed coordinator has left.
class RestorePinner {
 public:
  // It runs on the loop of `metadata`. The references outlive it.
  RestorePinner(metadata::Client& metadata, FileSystem& file_system);

 private:
  Task<> WatchRestores();
  Task<> HoldArchive();
  void RecordOrder();
  // Does nothing until the restore of `pinned_order_` has finished.
  Task<> RemoveStalePins();

  metadata::Client& metadata_;
  FileSystem& file_system_;
  uint64_t recorded_pin_id_ = 0;
  // Only a restore that this process has seen running, since an old directory may be a hung mount.
  std::optional<rpc::RestoreOrder> pinned_order_;
  TaskScope tasks_;
  Lifetime lifetime_;
};

}  // namespace kintsugi::backup
