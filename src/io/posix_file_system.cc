#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>
#include <shared_mutex>

#include "io/file_descriptor.h"
#include "io/file_reclaimer.h"
#include "io/file_system.h"
#include "io/read_monitor.h"
#include "io/reopen_file.h"

namespace kintsugi {
namespace {

Status MakeFileError(std::string_view operation, const std::string& path, int error = errno) {
  std::string_view code = sqlstate::kIoError;
  if (error == ENOENT) code = sqlstate::kUndefinedFile;
  if (error == ENOSPC || error == EDQUOT) code = sqlstate::kDiskFull;
  if (error == EMFILE || error == ENFILE) code = sqlstate::kInsufficientResources;
  return MakeError(code, "could not {} \"{}\": {}", operation, path,
                   std::generic_category().message(error));
}

Result<FileDescriptor> OpenDescriptor(const std::string& path, int flags) {
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!descriptor.is_open()) return MakeFileError("open", path);
  return descriptor;
}

ssize_t ReadDescriptor(const FileDescriptor& descriptor, void* bytes, size_t size_bytes,
                       uint64_t offset) {
  const MonitoredRead read;
  return TEMP_FAILURE_RETRY(pread(descriptor.get(), bytes, size_bytes, offset));
}

bool IsFreeMemoryScarce() {
  constexpr int kMinFreeMemoryDivisor = 8;
  struct sysinfo memory {};
  return sysinfo(&memory) == 0 && memory.freeram < memory.totalram / kMinFreeMemoryDivisor;
}

// The kernel assigns the lowest free number, so all lower ones are in use.
bool IsInReserve(const FileDescriptor& descriptor, rlim_t reserve_divisor) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         static_cast<rlim_t>(descriptor.get()) >= limit.rlim_cur - limit.rlim_cur / reserve_divisor;
}

bool IsAddressSpaceLimited() {
  rlimit limit{};
  return getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
}

// An inaccessible mapping of a file, which mincore(2) needs to inspect the page cache.
class ResidencyProbe {
 public:
  ~ResidencyProbe() { Unmap(); }

  void Unmap() {
    if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
    mapping_ = {};
  }

  uint64_t FindUncachedBlocks(int descriptor, uint64_t offset, int block_count) {
    // The mappings are larger than the files, and would take the address space that caches need.
    static const bool is_supported =
        sysconf(_SC_PAGESIZE) == kDirectIoAlignment && !IsAddressSpaceLimited();
    if (!is_supported) return 0;
    std::array<unsigned char, 64> states{};
    KINTSUGI_CHECK(block_count <= std::ssize(states));
    const uint64_t end_offset = offset + block_count * kDirectIoAlignment;
    std::shared_lock lock(mutex_);
    if (end_offset > mapping_.size()) {
      lock.unlock();
      GrowMapping(descriptor, std::max(2 * end_offset, kMinMappingBytes));
      lock.lock();
    }
    if (end_offset > mapping_.size() ||
        mincore(&mapping_[offset], end_offset - offset, states.data()) != 0) {
      return 0;
    }
    uint64_t blocks = 0;
    for (int index = 0; index < block_count; ++index) {
      if ((states[index] & 1) == 0) blocks |= uint64_t{1} << index;
    }
    return blocks;
  }

 private:
  static constexpr uint64_t kMinMappingBytes = 1 << 30;

  void GrowMapping(int descriptor, uint64_t size_bytes) {
    const std::lock_guard lock(mutex_);
    if (size_bytes <= mapping_.size()) return;
    void* address = mmap(nullptr, size_bytes, PROT_NONE, MAP_PRIVATE, descriptor, 0);
    if (address == MAP_FAILED) return;
    Unmap();
    mapping_ = {static_cast<char*>(address), size_bytes};
  }

  std::shared_mutex mutex_;
  std::span<char> mapping_;
};

class PosixFile final : public File {
 public:
  PosixFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}
  ~PosixFile() override {
    residency_probe_.Unmap();
    CloseAndReclaim(std::move(descriptor_));
  }

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    size_t total = 0;
    while (total < buffer.size()) {
      const ssize_t size =
          ReadDescriptor(descriptor_, buffer.data() + total, buffer.size() - total, offset + total);
      if (size < 0) return MakeFileError("read", path_);
      if (size == 0) break;
      total += size;
    }
    return total;
  }

  Result<size_t> ReadUncached(uint64_t offset, std::span<char> buffer) override {
    KINTSUGI_CHECK(offset % kDirectIoAlignment == 0 && buffer.size() % kDirectIoAlignment == 0);
    if (const FileDescriptor direct = ReopenFile(descriptor_, O_RDONLY | O_DIRECT);
        direct.is_open()) {
      std::unique_ptr<AlignedBlock[]> blocks;
      if (reinterpret_cast<uintptr_t>(buffer.data()) % kDirectIoAlignment != 0) {
        blocks = std::make_unique_for_overwrite<AlignedBlock[]>(buffer.size() / kDirectIoAlignment);
      }
      const ssize_t size = ReadDescriptor(
          direct, blocks ? static_cast<void*>(blocks.get()) : buffer.data(), buffer.size(), offset);
      if (size >= 0) {
        if (blocks) std::memcpy(buffer.data(), blocks.get(), size);
        ASSIGN_OR_RETURN(const size_t remaining_size, Read(offset + size, buffer.subspan(size)));
        return size + remaining_size;
      }
      if (errno != EINVAL) return MakeFileError("read", path_);
    }
    // Direct I/O is unavailable, so the range is evicted instead.
    Advise(offset, buffer.size(), CacheAdvice::kDontNeed);
    return Read(offset, buffer);
  }

  Result<size_t> ReadIfCached(uint64_t offset, std::span<char> buffer) override {
    const iovec range{buffer.data(), buffer.size()};
    const ssize_t size = preadv2(descriptor_.get(), &range, 1, offset, RWF_NOWAIT);
    if (size < 0)
      return errno == EAGAIN ? MakeError(kNotCachedCode, "not cached") : Read(offset, buffer);
    if (size == std::ssize(buffer)) return static_cast<size_t>(size);
    // Linux 5.9 and 5.10 may return 0 before the end of the file (BUGS in preadv2(2)).
    if (size == 0) return Read(offset, buffer);
    ASSIGN_OR_RETURN(const size_t remaining_size,
                     ReadIfCached(offset + size, buffer.subspan(size)));
    return size + remaining_size;
  }

  // cachestat(2) is in Linux since 6.5, but not in Debian 12's headers.
  bool IsCached(uint64_t offset, uint64_t size_bytes) override {
    constexpr int kCachestatNumber = 451;
    const uint64_t range[] = {offset, size_bytes};
    uint64_t page_counts[5] = {};  // The first is that of the cached pages.
    return syscall(kCachestatNumber, descriptor_.get(), range, page_counts, 0) == 0 &&
           page_counts[0] * getpagesize() >= size_bytes;
  }

  uint64_t FindUncachedBlocks(uint64_t offset, int block_count) override {
    return residency_probe_.FindUncachedBlocks(descriptor_.get(), offset, block_count);
  }

  Status Write(uint64_t offset, std::string_view data) override {
    while (!data.empty()) {
      const MonitoredWrite write;
      const ssize_t size =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), data.data(), data.size(), offset));
      if (size < 0) return MakeFileError("write", path_);
      data.remove_prefix(size);
      offset += size;
    }
    return {};
  }

  Status WriteUncached(uint64_t offset, std::string_view data) override {
    if (const FileDescriptor direct = ReopenFile(descriptor_, O_WRONLY | O_DIRECT);
        direct.is_open()) {
      const MonitoredWrite write;
      const ssize_t size =
          TEMP_FAILURE_RETRY(pwrite(direct.get(), data.data(), data.size(), offset));
      if (size >= 0) return Write(offset + size, data.substr(size));
      if (errno != EINVAL) return MakeFileError("write", path_);
    }
    return Write(offset, data);
  }

  Status Sync() override {
    const MonitoredWrite write;
    return fdatasync(descriptor_.get()) == 0 ? Status() : MakeFileError("sync", path_);
  }

  // With multigrain timestamps, a query of the times would make the next write update the inode.
  Status CheckPath() override {
    struct statx opened {};
    struct statx named {};
    if (statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO, &opened) != 0) return {};
    const bool exists = statx(AT_FDCWD, path_.c_str(), 0, STATX_INO, &named) == 0;
    if (!exists && errno != ENOENT && errno != ENOTDIR) return {};
    if (exists && named.stx_ino == opened.stx_ino && named.stx_dev_major == opened.stx_dev_major &&
        named.stx_dev_minor == opened.stx_dev_minor) {
      return {};
    }
    return MakeError(sqlstate::kUndefinedFile, "\"{}\" was deleted or replaced while in use",
                     path_);
  }

  Status Lock(FileLockMode mode) override {
    const int operation = (mode == FileLockMode::kExclusive ? LOCK_EX : LOCK_SH) |
                          (mode == FileLockMode::kShared ? 0 : LOCK_NB);
    while (flock(descriptor_.get(), operation) != 0) {
      if (errno == EWOULDBLOCK) return MakeError(sqlstate::kObjectInUse, "\"{}\" is locked", path_);
      if (errno != EINTR) return MakeFileError("lock", path_);
    }
    return {};
  }

  Result<uint64_t> GetSize() override {
    struct stat attributes {};
    if (fstat(descriptor_.get(), &attributes) != 0) return MakeFileError("stat", path_);
    return static_cast<uint64_t>(attributes.st_size);
  }

  Status Truncate(uint64_t size_bytes) override {
    const int result = TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), size_bytes));
    return result == 0 ? Status() : MakeFileError("truncate", path_);
  }

  Status Allocate(uint64_t size_bytes) override {
    if (size_bytes == 0) return {};
    int error = EINTR;
    while (error == EINTR) error = posix_fallocate(descriptor_.get(), 0, size_bytes);
    return error == 0 ? Status() : MakeFileError("allocate", path_, error);
  }

  void PunchHole(uint64_t offset, uint64_t size_bytes) override {
    std::ignore = fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset,
                            size_bytes);
  }

  void Advise(uint64_t offset, uint64_t size_bytes, CacheAdvice advice) override {
    if (advice == CacheAdvice::kStartWriteback) {
      // Without a WAIT flag this does not consume a writeback error, so Sync() still reports it.
      sync_file_range(descriptor_.get(), offset, size_bytes, SYNC_FILE_RANGE_WRITE);
    } else if (advice == CacheAdvice::kRandom) {
      posix_fadvise(descriptor_.get(), offset, size_bytes, POSIX_FADV_RANDOM);
    } else if (advice != CacheAdvice::kNoReuse || IsFreeMemoryScarce()) {
      posix_fadvise(descriptor_.get(), offset, size_bytes,
                    advice == CacheAdvice::kWillNeed ? POSIX_FADV_WILLNEED : POSIX_FADV_DONTNEED);
    }
  }

 private:
  std::string path_;
  FileDescriptor descriptor_;
  ResidencyProbe residency_probe_;
};

class PosixDirectoryLock final : public DirectoryLock {
 public:
  explicit PosixDirectoryLock(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

 private:
  FileDescriptor descriptor_;
};

// The result is closed unless `path` is on a block device.
FileDescriptor OpenDiskStatistics(const std::string& path) {
  struct stat attributes {};
  if (stat(path.c_str(), &attributes) != 0) return {};
  const std::string statistics_path =
      fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev), minor(attributes.st_dev));
  return FileDescriptor(open(statistics_path.c_str(), O_RDONLY | O_CLOEXEC));
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    int flags = mode == OpenMode::kReadOnly ? O_RDONLY : O_RDWR;
    if (mode == OpenMode::kCreate) flags |= O_CREAT;
    if (mode == OpenMode::kTruncate || mode == OpenMode::kTruncateIfSpare) {
      flags |= O_CREAT | O_TRUNC;
    }
    ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenDescriptor(path, flags));
    if (mode == OpenMode::kReadWriteIfSpare && IsInReserve(descriptor, /*reserve_divisor=*/4)) {
      return MakeFileError("open", path, EMFILE);
    }
    if (mode == OpenMode::kTruncateIfSpare && IsInReserve(descriptor, /*reserve_divisor=*/8)) {
      RETURN_IF_ERROR(Remove(path));
      return MakeFileError("open", path, EMFILE);
    }
    return std::make_unique<PosixFile>(path, std::move(descriptor));
  }

  Result<bool> Exists(const std::string& path) override {
    if (access(path.c_str(), F_OK) == 0) return true;
    if (errno == ENOENT) return false;
    return MakeFileError("access", path);
  }

  Status Rename(const std::string& from, const std::string& to) override {
    FileDescriptor replaced = OpenForReclamation(to);
    if (rename(from.c_str(), to.c_str()) != 0) return MakeFileError("rename", from);
    CloseAndReclaim(std::move(replaced));
    return {};
  }

  Status Link(const std::string& from, const std::string& to) override {
    return link(from.c_str(), to.c_str()) == 0 ? Status() : MakeFileError("link", from);
  }

  Status Remove(const std::string& path) override {
    FileDescriptor removed = OpenForReclamation(path);
    if (remove(path.c_str()) != 0 && errno != ENOENT) return MakeFileError("remove", path);
    CloseAndReclaim(std::move(removed));
    return {};
  }

  Status CreateDirectories(const std::string& path) override {
    ASSIGN_OR_RETURN(bool exists, Exists(path));
    if (exists) return {};
    std::string parent = std::filesystem::path(path).parent_path();
    if (parent.empty()) parent = ".";
    RETURN_IF_ERROR(CreateDirectories(parent));
    if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return MakeFileError("create", path);
    return SyncDirectory(parent);
  }

  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error == std::errc::not_a_directory) return MakeFileError("list", path, ENOENT);
    if (error) return MakeFileError("list", path, error.value());
    std::sort(names.begin(), names.end());
    return names;
  }

  Status SyncDirectory(const std::string& path) override {
    ASSIGN_OR_RETURN(FileDescriptor directory, OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
    const MonitoredWrite write;
    return fsync(directory.get()) == 0 ? Status() : MakeFileError("sync", path);
  }

  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    struct statvfs space {};
    if (statvfs(path.c_str(), &space) != 0) return MakeFileError("get the disk space of", path);
    return DiskSpace{space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize};
  }

  // See Documentation/block/stat.rst in Linux.
  DiskCounters ReadDiskCounters(const std::string& path) override {
    constexpr int64_t kSectorSizeBytes = 512;
    const std::lock_guard lock(disk_statistics_mutex_);
    const auto [entry, is_new] = disk_statistics_files_.try_emplace(path);
    if (is_new) entry->second = OpenDiskStatistics(path);
    if (!entry->second.is_open()) return {};
    std::array<char, 512> text{};
    if (pread(entry->second.get(), text.data(), text.size() - 1, 0) <= 0) return {};
    // Operations, merges, sectors and milliseconds: first of reads, then of writes.
    std::array<int64_t, 8> fields{};
    char* position = text.data();
    for (int64_t& field : fields) field = std::strtoll(position, &position, 10);
    return {.operation_count = fields[0] + fields[4],
            .size_bytes = (fields[2] + fields[6]) * kSectorSizeBytes};
  }

  Result<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override {
    ASSIGN_OR_RETURN(FileDescriptor directory, OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
    if (flock(directory.get(), LOCK_EX | LOCK_NB) == 0) {
      return std::make_unique<PosixDirectoryLock>(std::move(directory));
    }
    if (errno != EWOULDBLOCK) return MakeFileError("lock", path);
    return MakeError(sqlstate::kIoError, "directory \"{}\" is in use by another process", path);
  }

 private:
  std::mutex disk_statistics_mutex_;
  // By the path on the device. Opening a sysfs file costs several times as much as reading it.
  std::map<std::string, FileDescriptor> disk_statistics_files_;
};

}  // namespace

FileSystem& GetPosixFileSystem() {
  static PosixFileSystem file_system;
  return file_system;
}

}  // namespace kintsugi
