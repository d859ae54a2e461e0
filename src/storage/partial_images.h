#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/ids.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// The files of a worker's unfinished copies, at most one for each shard. A later copy of the shard
// reuses their pages, also after a restart. Their content is never trusted. Thread-safe.
class PartialImages {
 public:
  // A file's name is `<shard id>-<image number>.partial`.
  static constexpr std::string_view kSuffix = ".partial";
  static constexpr int64_t kExpiryUs = int64_t{600} * 1'000'000;

  explicit PartialImages(std::shared_ptr<PagePool> pool) : pool_(std::move(pool)) {}

  // Returns the path of the shard's unused file, or else `new_path`. Release() must follow.
  std::string Acquire(ShardId shard_id, std::string new_path);
  void SetSizeBytes(ShardId shard_id, const std::string& path, uint64_t size_bytes);
  // Discards the file unless it `is_reusable` and is still the shard's newest.
  void Release(ShardId shard_id, const std::string& path, bool is_reusable);
  bool IsAcquired(ShardId shard_id) const;
  // Zero if the shard has no file.
  uint64_t GetSizeBytes(ShardId shard_id) const;

  // An acquired file is discarded at its release.
  void Discard(ShardId shard_id);
  // Discards the files that have been unused for kExpiryUs, or take more space than they leave.
  void DiscardExpiredFiles(int64_t now_us);

 private:
  struct Entry {
    std::string path;
    uint64_t size_bytes = 0;
    bool is_acquired = false;
    std::optional<int64_t> expiry_time_us;
  };

  const std::shared_ptr<PagePool> pool_;
  mutable std::mutex mutex_;
  std::map<ShardId, Entry> entries_;  // Guarded by mutex_.
};

// Removes an image that was not installed, and its ChecksumFile. `path` is never used again.
void DiscardImageFiles(PagePool& pool, const std::string& path);

}  // namespace kintsugi::storage
