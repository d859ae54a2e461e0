#include "io/descriptor_cache.h"

#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

namespace kintsugi {
namespace {

// The next opens then find free descriptors below the reserve too: see OpenMode::kReadWriteIfSpare.
constexpr size_t kEvictionBatchSize = 8;
// New files leave this many descriptors to the existing ones, whose reads cannot be postponed.
constexpr size_t kMinKeptDescriptorCount = 16;

struct Entry;
using EntryPointer = std::shared_ptr<Entry>;

struct Entry {
  bool IsEvictable() const { return !is_pinned && !has_unsynced_writes && file.use_count() == 1; }

  bool is_read_only = false;

  std::mutex mutex;            // Guards the next fields.
  std::shared_ptr<File> file;  // Null while it is evicted. Each running call holds a reference.
  bool is_pinned = false;
  bool has_unsynced_writes = false;
  uint64_t write_count = 0;  // Of those that have ended.
  bool has_random_access = false;

  // FileTable::mutex_ guards these. A removed or replaced file has no path.
  std::optional<std::multimap<std::string, EntryPointer>::iterator> path_position;
  std::optional<std::list<Entry*>::iterator> queue_position;
};

// An Entry's mutex precedes mutex_, so an eviction only tries to lock it.
class FileTable {
 public:
  explicit FileTable(FileSystem& file_system) : file_system_(file_system) {}

  Result<std::unique_ptr<File>> OpenWithEviction(const std::string& path, OpenMode mode,
                                                 size_t kept_count = kMinKeptDescriptorCount) {
    while (true) {
      Result<std::unique_ptr<File>> file = file_system_.Open(path, mode);
      if (!file.status().HasCode(sqlstate::kInsufficientResources) || !EvictFiles(kept_count)) {
        return file;
      }
    }
  }

  EntryPointer Add(const std::string& path, OpenMode mode, std::unique_ptr<File> file) {
    auto entry = std::make_shared<Entry>();
    entry->is_read_only = mode == OpenMode::kReadOnly;
    entry->file = std::move(file);
    const std::lock_guard lock(mutex_);
    entry->path_position = entries_by_path_.emplace(path, entry);
    entry->queue_position = open_entries_.insert(open_entries_.end(), entry.get());
    return entry;
  }

  void Close(Entry& entry) {
    const std::lock_guard entry_lock(entry.mutex);
    entry.is_pinned = true;
    const std::lock_guard lock(mutex_);
    if (const auto position = std::exchange(entry.path_position, {})) {
      entries_by_path_.erase(*position);
    }
    if (const auto position = std::exchange(entry.queue_position, {})) {
      open_entries_.erase(*position);
    }
  }

  // The file is not evicted while the caller holds the result.
  Result<std::shared_ptr<File>> Acquire(Entry& entry) {
    const std::lock_guard lock(entry.mutex);
    if (entry.file == nullptr) RETURN_IF_ERROR(Reopen(entry));
    return entry.file;
  }

  // Renames `from`, or removes it if `to` is null.
  Status Move(const std::string& from, const std::string* to) {
    std::vector<std::shared_ptr<File>> files;
    ASSIGN_OR_RETURN(const std::vector<EntryPointer> moved_entries, AcquireAll(from, files));
    std::vector<EntryPointer> replaced_entries;
    if (to != nullptr) {
      ASSIGN_OR_RETURN(replaced_entries, AcquireAll(*to, files));
    }
    const Status status =
        to != nullptr ? file_system_.Rename(from, *to) : file_system_.Remove(from);
    // After a failure, either path may name the file.
    for (const EntryPointer& entry : replaced_entries) SetPath(entry, nullptr);
    for (const EntryPointer& entry : moved_entries) SetPath(entry, status.ok() ? to : nullptr);
    return status;
  }

 private:
  // Requires entry.mutex.
  Status Reopen(Entry& entry) {
    std::unique_lock lock(mutex_);
    if (!entry.path_position) return MakeError(sqlstate::kUndefinedFile, "the file was removed");
    const std::string path = (*entry.path_position)->first;
    lock.unlock();
    Result<std::unique_ptr<File>> file = OpenWithEviction(
        path, entry.is_read_only ? OpenMode::kReadOnly : OpenMode::kReadWriteIfSpare);
    if (file.status().HasCode(sqlstate::kInsufficientResources)) {
      file = OpenWithEviction(path, entry.is_read_only ? OpenMode::kReadOnly : OpenMode::kReadWrite,
                              /*kept_count=*/0);
    }
    ASSIGN_OR_RETURN(entry.file, std::move(file));
    if (entry.has_random_access) entry.file->Advise(0, 0, CacheAdvice::kRandom);
    lock.lock();
    entry.queue_position = open_entries_.insert(open_entries_.end(), &entry);
    return {};
  }

  // Closes the oldest idle descriptors, and leaves `kept_count`. Returns whether it closed any.
  bool EvictFiles(size_t kept_count) {
    std::vector<std::shared_ptr<File>> files;  // Closed after the lock is released.
    const std::lock_guard lock(mutex_);
    // One at a time from the last ones, because other threads may take the freed descriptors.
    const size_t max_count = kept_count == 0 ? 1 : kEvictionBatchSize;
    for (auto next = open_entries_.begin(); next != open_entries_.end() &&
                                            open_entries_.size() > kept_count &&
                                            files.size() < max_count;) {
      Entry& entry = **next++;
      const std::unique_lock entry_lock(entry.mutex, std::try_to_lock);
      if (!entry_lock.owns_lock() || !entry.IsEvictable()) continue;
      files.push_back(std::exchange(entry.file, nullptr));
      open_entries_.erase(*std::exchange(entry.queue_position, {}));
    }
    return !files.empty();
  }

  // Returns the entries of `path`, and adds their files to `files`.
  Result<std::vector<EntryPointer>> AcquireAll(const std::string& path,
                                               std::vector<std::shared_ptr<File>>& files) {
    std::vector<EntryPointer> entries;
    std::unique_lock lock(mutex_);
    for (auto [next, end] = entries_by_path_.equal_range(path); next != end; ++next) {
      entries.push_back(next->second);
    }
    lock.unlock();
    for (const EntryPointer& entry : entries) {
      Result<std::shared_ptr<File>> file = Acquire(*entry);
      if (file.status().HasCode(sqlstate::kUndefinedFile)) continue;
      RETURN_IF_ERROR(file.status());
      files.push_back(*std::move(file));
    }
    return entries;
  }

  // A null `path` pins the file.
  void SetPath(const EntryPointer& entry, const std::string* path) {
    const std::lock_guard entry_lock(entry->mutex);
    entry->is_pinned |= path == nullptr;
    const std::lock_guard lock(mutex_);
    const auto position = std::exchange(entry->path_position, {});
    if (!position) return;
    entries_by_path_.erase(*position);
    if (path != nullptr) entry->path_position = entries_by_path_.emplace(*path, entry);
  }

  FileSystem& file_system_;
  std::mutex mutex_;
  std::multimap<std::string, EntryPointer> entries_by_path_;
  std::list<Entry*> open_entries_;  // The oldest descriptor is first.
};

class CachedFile final : public File {
 public:
  CachedFile(std::shared_ptr<FileTable> table, EntryPointer entry)
      : table_(std::move(table)), entry_(std::move(entry)) {}
  ~CachedFile() override { table_->Close(*entry_); }

  Result<size_t> Read(uint64_t offset, std::span<char> buffer) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->Read(offset, buffer);
  }
  Result<size_t> ReadUncached(uint64_t offset, std::span<char> buffer) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->ReadUncached(offset, buffer);
  }
  Result<size_t> ReadIfCached(uint64_t offset, std::span<char> buffer) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->ReadIfCached(offset, buffer);
  }
  bool IsCached(uint64_t offset, uint64_t size_bytes) override {
    const std::shared_ptr<File> file = FindOpenFile();
    return file != nullptr && file->IsCached(offset, size_bytes);
  }
  uint64_t FindUncachedBlocks(uint64_t offset, int block_count) override {
    const std::shared_ptr<File> file = FindOpenFile();
    return file != nullptr ? file->FindUncachedBlocks(offset, block_count) : 0;
  }
  Status Write(uint64_t offset, std::string_view data) override {
    return RunWrite([&](File& file) { return file.Write(offset, data); });
  }
  Status WriteUncached(uint64_t offset, std::string_view data) override {
    return RunWrite([&](File& file) { return file.WriteUncached(offset, data); });
  }
  Status Sync() override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    std::unique_lock lock(entry_->mutex);
    const uint64_t write_count = entry_->write_count;
    lock.unlock();
    RETURN_IF_ERROR(file->Sync());
    lock.lock();
    if (entry_->write_count == write_count) entry_->has_unsynced_writes = false;
    return {};
  }
  Status CheckPath() override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->CheckPath();
  }
  Result<uint64_t> GetSize() override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->GetSize();
  }
  // The size belongs to the inode, so a sync of any descriptor makes it durable.
  Status Truncate(uint64_t size_bytes) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->Truncate(size_bytes);
  }
  Status Allocate(uint64_t size_bytes) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    return file->Allocate(size_bytes);
  }
  void PunchHole(uint64_t offset, uint64_t size_bytes) override {
    if (const auto file = Acquire(); file.ok()) (*file)->PunchHole(offset, size_bytes);
  }
  void Advise(uint64_t offset, uint64_t size_bytes, CacheAdvice advice) override {
    if (advice == CacheAdvice::kRandom) {
      const std::lock_guard lock(entry_->mutex);
      entry_->has_random_access = true;
    }
    if (const std::shared_ptr<File> file = FindOpenFile()) file->Advise(offset, size_bytes, advice);
  }
  Status Lock(FileLockMode mode) override {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    RETURN_IF_ERROR(file->Lock(mode));
    const std::lock_guard lock(entry_->mutex);
    entry_->is_pinned = true;
    return {};
  }

 private:
  Result<std::shared_ptr<File>> Acquire() { return table_->Acquire(*entry_); }

  std::shared_ptr<File> FindOpenFile() {
    const std::lock_guard lock(entry_->mutex);
    return entry_->file;
  }

  template <typename Write>
  Status RunWrite(Write write) {
    ASSIGN_OR_RETURN(const auto file, Acquire());
    const Status status = write(*file);
    const std::lock_guard lock(entry_->mutex);
    entry_->has_unsynced_writes = true;
    ++entry_->write_count;
    return status;
  }

  const std::shared_ptr<FileTable> table_;
  const EntryPointer entry_;
};

class DescriptorCache final : public FileSystem {
 public:
  DescriptorCache(FileSystem& file_system, const std::string& directory)
      : file_system_(file_system),
        path_prefix_(directory + '/'),
        table_(std::make_shared<FileTable>(file_system)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    Result<std::unique_ptr<File>> file = table_->OpenWithEviction(path, mode);
    if (!file.ok() || !path.starts_with(path_prefix_)) return file;
    return std::make_unique<CachedFile>(table_, table_->Add(path, mode, *std::move(file)));
  }
  Status Rename(const std::string& from, const std::string& to) override {
    return table_->Move(from, &to);
  }
  Status Link(const std::string& from, const std::string& to) override {
    return file_system_.Link(from, to);
  }
  Status Remove(const std::string& path) override { return table_->Move(path, nullptr); }

  Result<bool> Exists(const std::string& path) override { return file_system_.Exists(path); }
  Status CreateDirectories(const std::string& path) override {
    return file_system_.CreateDirectories(path);
  }
  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    return file_system_.ListDirectory(path);
  }
  Status SyncDirectory(const std::string& path) override {
    return file_system_.SyncDirectory(path);
  }
  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    return file_system_.GetDiskSpace(path);
  }
  DiskCounters ReadDiskCounters(const std::string& path) override {
    return file_system_.ReadDiskCounters(path);
  }
  Result<std::unique_ptr<DirectoryLock>> LockDirectory(const std::string& path) override {
    return file_system_.LockDirectory(path);
  }

 private:
  FileSystem& file_system_;
  const std::string path_prefix_;
  const std::shared_ptr<FileTable> table_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateDescriptorCache(FileSystem& file_system,
                                                  const std::string& directory) {
  return std::make_unique<DescriptorCache>(file_system, directory);
}

}  // namespace kintsugi
