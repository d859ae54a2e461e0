#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// Holds a shard's committed pages that do not fit in the pool until its next checkpoint. Appending
// hundreds of pages takes one disk operation, while a checkpoint takes one for each scattered page.
// The file needs no durability, and is removed with the last handle of its pages. One thread at a
// time may append. See journal/checkpoints.md.
class EvictionFile : public std::enable_shared_from_this<EvictionFile> {
 public:
  // Fails with 53100 if `pool` has too many of them.
  static Result<std::shared_ptr<EvictionFile>> Create(PagePool& pool);
  EvictionFile(PagePool& pool, std::string path, std::unique_ptr<File> file);
  ~EvictionFile();

  // Appends `pages`, and replaces each by a handle of its copy.
  Status EvictPages(std::span<PageHandle> pages);
  // Replaces the first of `pages` by handles from the pool, with one read, and returns their count.
  // `pages` must be evicted ones, sorted with HasEarlierLocation.
  static Result<size_t> LoadPages(std::span<PageHandle> pages);
  static bool HasEarlierLocation(const PooledPage& left, const PooledPage& right);
  // The most that LoadPages reads.
  static constexpr uint64_t kMaxLoadPageCount = 128;

  // Thread-safe. The next EvictPages drops the slot from the operating system's cache.
  void MarkObsolete(uint64_t slot);

  uint64_t GetSizeBytes() const { return slot_count_ * kPageSize; }
  File& file() const { return *file_; }
  const std::string& path() const { return path_; }

 private:
  void DropObsoleteSlots();

  PagePool& pool_;
  const std::string path_;
  std::unique_ptr<File> file_;
  std::atomic<uint64_t> slot_count_ = 0;
  std::mutex mutex_;
  std::vector<uint64_t> obsolete_slots_;
};

}  // namespace kintsugi::storage
