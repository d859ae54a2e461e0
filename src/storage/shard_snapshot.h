#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include "common/status.h"
#include "storage/execution/database.h"
#include "storage/pages/page_checksum.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

class CacheBudget;
class PageSnapshot;
class TreeScan;

// A shard as of one commit. It delays neither commits nor checkpoints, which copy a page for it
// before they overwrite that page, and it stays readable after the file is closed, replaced or
// deleted. Thread-safe. Every error is a storage fault, except 57014.
class ShardSnapshot {
 public:
  ShardSnapshot(std::shared_ptr<PageSnapshot> pages, std::shared_ptr<PagePool> pool,
                std::shared_ptr<CacheBudget> cache_budget,
                std::shared_ptr<const std::string> state);

  // The argument of that Commit.
  const std::string& state() const { return *state_; }
  // The size of the image, a multiple of kPageSize.
  uint64_t GetSizeBytes() const;
  // The size of the old pages that it keeps.
  uint64_t GetRetainedBytes() const;

  // Opens a read-only connection, in about 100 us. It keeps the snapshot's pages alive. Unless
  // `only_query` is empty, see Database::RestrictSchema.
  Result<std::unique_ptr<Database>> OpenReader(std::string_view only_query = {}) const;
  // The same for a writable connection whose changes nothing else sees. They overflow into the
  // pool.
  Result<std::unique_ptr<Database>> OpenPrivateWriter() const;
  const std::shared_ptr<PagePool>& pool() const { return pool_; }

  // Blocking. Returns up to `max_bytes` of the image from `offset`, both multiples of kPageSize,
  // after verifying every page's checksum.
  Result<std::string> ReadImage(uint64_t offset, uint64_t max_bytes) const;
  // The same for exactly `pages`, without adding to the operating system's cache.
  Status ReadImageOnce(uint64_t offset, std::span<char> pages) const;
  // The same in `mode`, but it accepts lost pages, and marks those of `lost_page_numbers` as lost
  // that are still unreadable. Returns whether `pages` has a lost page.
  Result<bool> ReadImageWithLostPages(uint64_t offset, std::span<char> pages, ReadMode mode,
                                      const std::set<PageNumber>& lost_page_numbers) const;
  // Whether that cache is known to hold all of the range.
  bool IsCached(uint64_t offset, uint64_t size_bytes) const;

  // Blocking. Verifies the same range as the disk holds it, whatever the page cache holds. Requires
  // that `offset` is inside the image. A pass may take a new snapshot for each range.
  Status Scrub(uint64_t offset, uint64_t max_bytes) const;

  // Blocking. Hashes the schema, the rows of all tables and the entries of their indexes, but not
  // the state, rowids or layout.
  Result<uint64_t> ComputeContentDigest(const std::atomic<bool>* is_cancelled = nullptr) const;

  // Blocking. Continues `scan` by `max_page_count` pages. If it is null, starts one of all the
  // trees that wait to be freed.
  Status ScanDroppedTrees(std::unique_ptr<TreeScan>& scan, uint64_t max_page_count) const;

 private:
  friend class ShardFile;

  // Gives `connection` a share of cache_budget_ until it closes.
  void ShareCache(SqliteConnection& connection) const;

  std::shared_ptr<PageSnapshot> pages_;
  std::shared_ptr<PagePool> pool_;
  std::shared_ptr<CacheBudget> cache_budget_;
  std::shared_ptr<const std::string> state_;
};

}  // namespace kintsugi::storage
