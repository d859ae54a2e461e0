#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/pages/checksum_file.h"
#include "storage/partial_images.h"

namespace kintsugi::storage {

// Receives a snapshot's image into a file. All methods block; one thread may use it at a time.
class ImageWriter {
 public:
  // The pages that the worker already has of a shard: those that an earlier copy left in the
  // image's own file, and after their end those of the shard's file.
  struct Base {
    ShardId shard_id = 0;
    // Takes the file of an unfinished image. If it is null, that file is deleted.
    std::shared_ptr<PartialImages> partial_images;
    uint64_t stored_bytes = 0;
    std::unique_ptr<File> shard_file;  // May be null.
  };

  ImageWriter(std::shared_ptr<PagePool> pool, std::string path, std::unique_ptr<File> file,
              ChecksumFile checksums, Base base);
  ~ImageWriter();

  // Reads the base without verifying it. A page that it lacks, or cannot read, is zeros. Requires
  // `offset` >= size_bytes().
  void ReadBasePages(uint64_t offset, std::span<char> pages);
  // Appends whole pages after verifying their checksums (XX001), and syncs every few MiB.
  // `should_cache` keeps them in the operating system's cache. `is_from_base` is empty, or tells
  // for each page whether ReadBasePages() returned it.
  Status Append(std::string_view pages, bool should_cache = false,
                const std::vector<bool>& is_from_base = {});
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  friend class ShardFile;

  Status WritePages(std::string_view pages, bool should_cache,
                    const std::vector<bool>& is_from_base);
  // Verifies that the image is complete, and makes it durable with the digest of that database.
  Status Finish(const std::string& database_path);

  std::shared_ptr<PagePool> pool_;
  std::string path_;
  std::unique_ptr<File> file_;
  ChecksumFile checksums_;
  Base base_;
  bool is_reusable_ = true;
  bool has_lost_pages_ = false;
  uint64_t size_bytes_ = 0;
  uint64_t unsynced_bytes_ = 0;
  uint64_t expected_size_bytes_ = 0;
};

}  // namespace kintsugi::storage
