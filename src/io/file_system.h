#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace kintsugi {

// All calls in this header block and are thread-safe. Errors name the path, and have SQLSTATE
// 58P01 (no such file), 53100 (disk full), 53000 (no free descriptor) or 58030 (anything else).

inline constexpr size_t kDirectIoAlignment = 4096;
inline constexpr std::string_view kNotCachedCode = sqlstate::kObjectNotInPrerequisiteState;

enum class CacheAdvice {
  kWillNeed,        // Start reading the range into the page cache.
  kStartWriteback,  // Start writing the range's dirty pages. Promises no durability.
  kDontNeed,        // Drop the range's clean pages from the page cache.
  kNoReuse,         // The same, unless the machine has free memory.
  kRandom,          // Never read ahead in the file.
};

struct alignas(kDirectIoAlignment) AlignedBlock {
  char bytes[kDirectIoAlignment];
};

inline std::span<char> GetBytes(std::span<AlignedBlock> blocks) {
  return {reinterpret_cast<char*>(blocks.data()), blocks.size_bytes()};
}

enum class FileLockMode {
  kShared,     // Waits for an exclusive lock.
  kTryShared,  // Fails with 55006 instead of waiting.
  kExclusive,  // Fails with 55006 instead of waiting. On NFS it needs a writable file.
};

class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is less than requested only at the end of the file.
  virtual Result<size_t> Read(uint64_t offset, std::span<char> buffer) = 0;
  // Like Read(), but from the disk even if the page cache holds the range. `offset` and the size of
  // `buffer` must be multiples of kDirectIoAlignment. Such an address saves a copy.
  virtual Result<size_t> ReadUncached(uint64_t offset, std::span<char> buffer) = 0;
  // Like Read(), but may fail with kNotCachedCode instead of waiting for the disk.
  virtual Result<size_t> ReadIfCached(uint64_t offset, std::span<char> buffer) = 0;
  // Whether the page cache is known to hold all of the range. Starts no read.
  virtual bool IsCached(uint64_t /*offset*/, uint64_t /*size_bytes*/) { return false; }
  // Returns a bit for each of `block_count` (at most 64) blocks of kDirectIoAlignment bytes from
  // the aligned `offset`. It is set if the page cache is known to lack the block. Starts no read.
  virtual uint64_t FindUncachedBlocks(uint64_t /*offset*/, int /*block_count*/) { return 0; }
  // Writes all of `data`. After an error, any part of it may have been written.
  virtual Status Write(uint64_t offset, std::string_view data) = 0;
  // Like Write(), but bypasses the page cache if the file system can, and if `offset` and the
  // address and size of `data` are multiples of kDirectIoAlignment.
  virtual Status WriteUncached(uint64_t offset, std::string_view data) {
    return Write(offset, data);
  }
  // Makes the content and size durable, but not the directory entry.
  virtual Status Sync() = 0;
  // Fails with 58P01 if the path that opened the file now names another file, or none. Writes and
  // syncs still succeed then, but the next process will not find them.
  virtual Status CheckPath() { return {}; }
  virtual Result<uint64_t> GetSize() = 0;
  // Shrinks the file, or extends it with zeros.
  virtual Status Truncate(uint64_t size_bytes) = 0;
  // Reserves disk space, and extends the file with zeros to at least `size_bytes`.
  virtual Status Allocate(uint64_t size_bytes) = 0;
  // Frees the disk space of the range if the file system can, and leaves its content undefined.
  virtual void PunchHole(uint64_t /*offset*/, uint64_t /*size_bytes*/) {}
  // A `size_bytes` of 0 means up to the end of the file.
  virtual void Advise(uint64_t /*offset*/, uint64_t /*size_bytes*/, CacheAdvice /*advice*/) {}
  // Takes an advisory lock, which lasts until this File is destroyed or the process dies.
  virtual Status Lock(FileLockMode /*mode*/) { return {}; }
};

// Released on destruction, and when the process dies.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

enum class OpenMode {
  kReadOnly,
  kReadWrite,
  // kReadWrite, but it fails with 53000 instead of taking one of the last quarter of descriptors.
  kReadWriteIfSpare,
  kCreate,    // kReadWrite, creating the file if it is missing.
  kTruncate,  // kCreate, discarding any content.
  // kTruncate, but it removes the file and fails with 53000 instead of taking one of the last
  // eighth of descriptors. Those are for the checkpoints that release the others.
  kTruncateIfSpare,
};

struct DiskSpace {
  uint64_t free_bytes = 0;
  uint64_t total_bytes = 0;
};

struct DiskCounters {
  int64_t operation_count = 0;
  int64_t size_bytes = 0;
};

// Creating, renaming and removing a file are durable only after SyncDirectory() on its directory.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) = 0;
  virtual Result<bool> Exists(const std::string& path) = 0;
  // Atomically replaces `to`.
  virtual Status Rename(const std::string& from, const std::string& to) = 0;
  // Gives a file the second name `to`, which must not exist. Not every file system can.
  virtual Status Link(const std::string& from, const std::string& to);
  // Removes a file or an empty directory. Succeeds if `path` is missing.
  virtual Status Remove(const std::string& path) = 0;
  // Durably creates the directory and its parents. Succeeds if it exists.
  virtual Status CreateDirectories(const std::string& path) = 0;
  // Returns the entries' names, sorted.
  virtual Result<std::vector<std::string>> ListDirectory(const std::string& path) = 0;
  virtual Status SyncDirectory(const std::string& path) = 0;
  virtual Result<DiskSpace> GetDiskSpace(const std::string& path) = 0;
  // What all processes have read and written on the device of `path`. Zeros if that is unknown.
  // Waits for no disk.
  virtual DiskCounters ReadDiskCounters(const std::string& /*path*/) { return {}; }
  // Fails at once if the directory is locked. Creates no file.
  virtual Result<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) = 0;

  Result<std::string> ReadFile(const std::string& path);
  // Durably replaces the file through `path` + ".tmp": a crash leaves the old or the new content.
  Status WriteFileAtomically(const std::string& path, std::string_view content);
};

// The operating system's file system.
FileSystem& GetPosixFileSystem();

}  // namespace kintsugi
