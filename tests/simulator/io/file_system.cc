#include "simulator/io/file_system.h"

namespace kintsugi::simulator {
namespace {

constexpr uint64_t kDiskBytes = uint64_t{1} << 40;

Status MakeMissingFileError(const std::string& path) {
  return MakeError(sqlstate::kUndefinedFile, "{}: no such file or directory", path);
}

}  // namespace

class SimulatedFile : public File {
 public:
  SimulatedFile(SimulatedFileSystem* file_system, std::string path, std::shared_ptr<Inode> inode)
      : file_system_(file_system), path_(std::move(path)), inode_(std::move(inode)) {}

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    RETURN_IF_ERROR(file_system_->CheckAccess(path_));
    return CopyContent(offset, buffer);
  }

  Result<size_t> ReadUncached(uint64_t offset, std::span<char> buffer) override {
    ASSIGN_OR_RETURN(const size_t size, Read(offset, buffer));
    for (const uint64_t damage_offset : inode_->hidden_damage_offsets()) {
      if (damage_offset >= offset && damage_offset < offset + size) {
        buffer[damage_offset - offset] ^= 1;
      }
    }
    return size;
  }

  // Every second call for an offset misses the page cache.
  Result<size_t> ReadIfCached(uint64_t offset, std::span<char> buffer) override {
    if (cached_offsets_.erase(offset) != 0) {
      RETURN_IF_ERROR(file_system_->CheckCachedAccess(path_));
      return CopyContent(offset, buffer);
    }
    cached_offsets_.insert(offset);
    return MakeError(kNotCachedCode, "{}: offset {} is not cached", path_, offset);
  }

  Status Write(uint64_t offset, std::string_view data) override {
    const bool was_connected = file_system_->is_connected();
    const uint64_t size_bytes = inode_->content().size();
    Status status = file_system_->CheckChange(path_, offset + data.size() > size_bytes);
    if (status.HasCode(sqlstate::kDiskFull)) {
      data = data.substr(0, size_bytes - std::min(size_bytes, offset));
    } else if (!status.ok()) {
      data = data.substr(0, was_connected ? file_system_->random_.DrawBetween(0, data.size()) : 0);
    }
    if (!data.empty()) inode_->Write(offset, data);
    return status;
  }

  Status Sync() override {
    Status status = file_system_->CheckChange(path_, /*needs_space=*/false);
    if (status.ok()) {
      inode_->Sync();
    } else if (file_system_->is_connected()) {
      inode_->FailSync();
    }
    return status;
  }

  Result<uint64_t> GetSize() override {
    RETURN_IF_ERROR(file_system_->CheckCachedAccess(path_));
    return inode_->content().size();
  }

  Status Truncate(uint64_t size_bytes) override {
    RETURN_IF_ERROR(file_system_->CheckChange(path_, size_bytes > inode_->content().size()));
    inode_->Resize(size_bytes);
    return {};
  }

  Status Allocate(uint64_t size_bytes) override {
    return Truncate(std::max<uint64_t>(size_bytes, inode_->content().size()));
  }

 private:
  size_t CopyContent(uint64_t offset, std::span<char> buffer) const {
    const std::string& content = inode_->content();
    return offset < content.size() ? content.copy(buffer.data(), buffer.size(), offset) : 0;
  }

  SimulatedFileSystem* file_system_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  std::set<uint64_t> cached_offsets_;
};

void SimulatedFileSystem::CrashAfterChanges(int change_count, std::function<void()> on_crash) {
  changes_before_crash_ = change_count;
  on_crash_ = std::move(on_crash);
}

Status SimulatedFileSystem::CheckAccess(const std::string& path) {
  if (wait_observer_ && is_connected_) wait_observer_(path);
  return CheckCachedAccess(path);
}

Status SimulatedFileSystem::CheckCachedAccess(const std::string& path) {
  if (is_connected_ && (error_percent_ == 0 || !random_.DrawPercent(error_percent_))) return {};
  return MakeError(sqlstate::kIoError, "{}: simulated I/O error", path);
}

Status SimulatedFileSystem::CheckChange(const std::string& path, bool needs_space) {
  if (is_connected_ && changes_before_crash_ >= 0 && changes_before_crash_-- == 0) {
    Disconnect();
    on_crash_();
  }
  RETURN_IF_ERROR(CheckAccess(path));
  if (needs_space && is_full_) return MakeError(sqlstate::kDiskFull, "{}: disk is full", path);
  return {};
}

Result<std::unique_ptr<File>> SimulatedFileSystem::Open(const std::string& path, OpenMode mode) {
  RETURN_IF_ERROR(CheckAccess(path));
  std::shared_ptr<Inode> inode = GetDisk(path).FindFile(path);
  if (!inode) {
    const bool creates = mode == OpenMode::kCreate || mode == OpenMode::kTruncate ||
                         mode == OpenMode::kTruncateIfSpare;
    if (!creates || !GetDisk(path).HasDirectory(GetParentPath(path)))
      return MakeMissingFileError(path);
    RETURN_IF_ERROR(CheckChange(path, /*needs_space=*/true));
    inode = GetDisk(path).CreateFile(path);
  } else if (mode == OpenMode::kTruncate || mode == OpenMode::kTruncateIfSpare) {
    RETURN_IF_ERROR(CheckChange(path, /*needs_space=*/false));
    inode->Resize(0);
  }
  return std::make_unique<SimulatedFile>(this, path, std::move(inode));
}

Result<bool> SimulatedFileSystem::Exists(const std::string& path) {
  RETURN_IF_ERROR(CheckAccess(path));
  return GetDisk(path).FindFile(path) != nullptr || GetDisk(path).HasDirectory(path);
}

Status SimulatedFileSystem::Rename(const std::string& from, const std::string& to) {
  RETURN_IF_ERROR(CheckChange(from, /*needs_space=*/false));
  if (GetDisk(from).HasDirectory(from)) {
    GetDisk(from).RenameDirectory(from, to);
  } else if (GetDisk(from).FindFile(from)) {
    GetDisk(from).RenameFile(from, to);
  } else {
    return MakeMissingFileError(from);
  }
  return {};
}

Status SimulatedFileSystem::Remove(const std::string& path) {
  RETURN_IF_ERROR(CheckChange(path, /*needs_space=*/false));
  if (GetDisk(path).FindFile(path)) {
    GetDisk(path).RemoveFile(path);
  } else if (GetDisk(path).ListDirectory(path).empty()) {
    GetDisk(path).RemoveDirectory(path);
  } else {
    return MakeError(sqlstate::kIoError, "{}: directory is not empty", path);
  }
  return {};
}

Status SimulatedFileSystem::CreateDirectories(const std::string& path) {
  RETURN_IF_ERROR(CheckChange(path, /*needs_space=*/!GetDisk(path).HasDirectory(path)));
  GetDisk(path).CreateDirectories(path);
  return {};
}

Result<std::vector<std::string>> SimulatedFileSystem::ListDirectory(const std::string& path) {
  RETURN_IF_ERROR(CheckAccess(path));
  if (!GetDisk(path).HasDirectory(path)) return MakeMissingFileError(path);
  return GetDisk(path).ListDirectory(path);
}

Status SimulatedFileSystem::SyncDirectory(const std::string& path) {
  RETURN_IF_ERROR(CheckChange(path, /*needs_space=*/false));
  if (!GetDisk(path).HasDirectory(path)) return MakeMissingFileError(path);
  GetDisk(path).SyncDirectory(path);
  return {};
}

Result<DiskSpace> SimulatedFileSystem::GetDiskSpace(const std::string& path) {
  RETURN_IF_ERROR(CheckCachedAccess(path));
  return DiskSpace{.free_bytes = is_full_ ? 0 : kDiskBytes - disk_->GetUsedBytes(),
                   .total_bytes = kDiskBytes};
}

// A machine runs one process at a time.
Result<std::unique_ptr<DirectoryLock>> SimulatedFileSystem::LockDirectory(const std::string& path) {
  RETURN_IF_ERROR(CheckAccess(path));
  return std::make_unique<DirectoryLock>();
}

}  // namespace kintsugi::simulator
