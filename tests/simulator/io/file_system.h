#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "io/file_system.h"
#include "simulator/io/disk.h"

namespace kintsugi::simulator {

inline constexpr std::string_view kSharedDirectory = "/shared";

// One process's access to a Disk, with injected faults. Not thread-safe. It must outlive its files.
class SimulatedFileSystem : public FileSystem {
 public:
  SimulatedFileSystem(Disk* disk, uint64_t seed) : disk_(disk), random_(seed) {}

  // Mounts a disk that other machines use too at kSharedDirectory. The faults apply to it as well.
  void set_shared_disk(Disk* disk) { shared_disk_ = disk; }

  // While the disk is full, creating or extending a file fails.
  void set_is_full(bool is_full) { is_full_ = is_full; }
  // Each operation fails with this probability. A failed write or sync has partial effect.
  void set_error_percent(int percent) { error_percent_ = percent; }
  // Lets `change_count` more changes to the disk succeed. The next one has partial effect, and
  // calls Disconnect() and `on_crash`.
  void CrashAfterChanges(int change_count, std::function<void()> on_crash);
  // `observer` runs before each operation that may wait for the disk.
  void set_wait_observer(std::function<void(const std::string& path)> observer) {
    wait_observer_ = std::move(observer);
  }
  // The process is dead: every later operation fails without effect.
  void Disconnect() { is_connected_ = false; }
  bool is_connected() const { return is_connected_; }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Result<bool> Exists(const std::string& path) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status Remove(const std::string& path) override;
  Status CreateDirectories(const std::string& path) override;
  Result<std::vector<std::string>> ListDirectory(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  Result<DiskSpace> GetDiskSpace(const std::string& path) override;
  Result<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override;

 private:
  friend class SimulatedFile;

  Disk& GetDisk(const std::string& path) const {
    return *(shared_disk_ != nullptr && path.starts_with(kSharedDirectory) ? shared_disk_ : disk_);
  }
  // For an operation that the operating system answers from memory.
  Status CheckCachedAccess(const std::string& path);
  Status CheckAccess(const std::string& path);
  Status CheckChange(const std::string& path, bool needs_space);

  Disk* disk_;
  Disk* shared_disk_ = nullptr;
  Random random_;
  bool is_connected_ = true;
  bool is_full_ = false;
  int error_percent_ = 0;
  int changes_before_crash_ = -1;
  std::function<void()> on_crash_;
  std::function<void(const std::string&)> wait_observer_;
};

}  // namespace kintsugi::simulator
