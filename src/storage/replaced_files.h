#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

// The files of placements that a copy has replaced, on this worker or on another. Such a file may
// have been the right one of two that differed unnoticed, so it stays for a while if the disk has
// space to spare. Only an operator reads it. Thread-safe.
class ReplacedFiles {
 public:
  // A file's name is `<shard id>-<file number>.replaced`.
  static constexpr std::string_view kSuffix = ".replaced";
  static constexpr int64_t kExpiryUs = int64_t{7} * 86'400 * 1'000'000;
  // Together they take at most the available space divided by this.
  static constexpr int64_t kSpaceDivisor = 8;

  explicit ReplacedFiles(std::shared_ptr<PagePool> pool) : pool_(std::move(pool)) {}

  uint64_t GetLimitBytes() const;
  // A later file has a higher `file_number`.
  void Add(uint64_t file_number, std::string path, uint64_t size_bytes);
  // Discards the files that are older than kExpiryUs, and the oldest beyond GetLimitBytes().
  void DiscardExpiredFiles(int64_t now_us);

 private:
  struct Entry {
    std::string path;
    uint64_t size_bytes = 0;
    std::optional<int64_t> expiry_time_us;
  };

  const std::shared_ptr<PagePool> pool_;
  std::mutex mutex_;                        // Guards the next fields.
  std::multimap<uint64_t, Entry> entries_;  // By file number.
  uint64_t total_bytes_ = 0;
};

}  // namespace kintsugi::storage
