#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "common/status.h"
#include "storage/base/read_mode.h"
#include "storage/pages/clean_page_cache.h"
#include "storage/pages/disk_budget.h"
#include "storage/pages/page_arena.h"
#include "storage/pages/page_loader.h"

namespace kintsugi::storage {

class EvictionFile;
class PagePool;

// An immutable page that is held in memory, its pool's spill file or an EvictionFile. Thread-safe.
class PooledPage {
 public:
  PooledPage(PagePool* pool, PageBlock bytes);
  PooledPage(PagePool* pool, uint64_t slot, uint64_t checksum,
             std::shared_ptr<EvictionFile> eviction_file = nullptr);
  PooledPage(const PooledPage&) = delete;
  PooledPage& operator=(const PooledPage&) = delete;
  ~PooledPage();

  // Copies kPageSize bytes to `output`.
  Status Read(char* output, ReadMode mode = ReadMode::kCached) const;
  bool is_in_memory() const { return bytes_ != nullptr; }
  bool is_evicted() const { return eviction_file_ != nullptr; }

 private:
  friend class EvictionFile;

  Status VerifyChecksum(std::string_view bytes) const;

  PagePool* pool_;
  std::shared_ptr<EvictionFile> eviction_file_;
  PageBlock bytes_;
  uint64_t slot_ = 0;
  uint64_t checksum_ = 0;
};

using PageHandle = std::shared_ptr<const PooledPage>;

// Holds pages that need no durability: those waiting for a checkpoint, and SQLite's journals, sorts
// and temporary tables. One per node, thread-safe. It must outlive its pages.
// The memory that they leave free caches the pages of shard files.
class PagePool {
 public:
  // Pages beyond `memory_limit_bytes` go to the file `spill_path`, which is created on first use
  // and removed when empty. With a null `file_system` all pages stay in memory.
  PagePool(FileSystem* file_system, std::string spill_path, uint64_t memory_limit_bytes,
           const DiskLimits& disk_limits = {});
  ~PagePool();

  // Copies kPageSize bytes. A page that `is_bulk` may not use the last eighth of the memory, so
  // that one large statement does not push the pages of all others to disk.
  Result<PageHandle> Store(const char* bytes, bool is_bulk);
  // The same without the copy.
  Result<PageHandle> Store(PageBlock bytes, bool is_bulk);
  // Copies a page of a statement's temporary file. Fails with 53100 if the disk is nearly full.
  Result<PageHandle> StoreTemporary(const char* bytes);

  CleanPageCache& clean_pages() { return clean_pages_; }
  PageLoader& loader() { return loader_; }
  // How many pages clean_pages() may hold now.
  uint64_t GetCleanPageLimit() const;

  // Leaves unused files to RemoveUnusedFiles(), so that freeing a page never waits for the disk.
  void DeferFileRemoval() { defers_file_removal_ = true; }
  // Removes a temporary file, whose `path` is never used again.
  void DiscardFile(std::string path, std::unique_ptr<File> file);
  bool HasUnusedFiles();
  // Blocking. On a nearly full disk, it also frees the unused slots of the spill file.
  void RemoveUnusedFiles();

  // Of the volume that holds the spill file.
  DiskBudget& disk_budget() { return disk_budget_; }

  bool HasFreeMemory(bool is_bulk) const;
  uint64_t GetMemoryBytes() const { return memory_page_count_ * kPageSize; }
  uint64_t GetMemoryLimitBytes() const { return memory_page_limit_ * kPageSize; }
  // In memory and in the spill file, with the handles of evicted pages.
  uint64_t GetUsedBytes() const;

 private:
  friend class EvictionFile;
  friend class PooledPage;

  uint64_t CountUsedMemoryPages() const;
  bool HasFreeSlot();
  Result<uint64_t> AllocateSlot();
  void FreeSlot(uint64_t slot);
  // Requires mutex_.
  bool ShouldPunchFreeSlots() const;
  void PunchFreeSlots();

  CleanPageCache clean_pages_;
  FileSystem* const file_system_;
  const std::string spill_path_;
  const uint64_t memory_page_limit_;
  DiskBudget disk_budget_;
  PageLoader loader_;
  std::atomic<uint64_t> memory_page_count_ = 0;
  std::atomic<uint64_t> spilled_page_count_ = 0;
  std::atomic<uint64_t> evicted_page_count_ = 0;
  std::atomic<uint64_t> eviction_file_count_ = 0;
  std::atomic<uint64_t> last_eviction_file_number_ = 0;
  bool defers_file_removal_ = false;

  std::mutex mutex_;
  std::vector<std::pair<std::string, std::unique_ptr<File>>> discarded_files_;
  // Open while any slot is allocated.
  std::unique_ptr<File> spill_file_;
  uint64_t slot_count_ = 0;
  std::vector<uint64_t> free_slots_;
  std::vector<uint64_t> punched_slots_;  // Free too, but without disk space.
};

}  // namespace kintsugi::storage
