#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "common/status.h"
#include "io/file_system.h"
#include "storage/pages/checksum_file.h"
#include "storage/pages/checksum_sums.h"
#include "storage/pages/page_checksum.h"
#include "storage/pages/page_pool.h"

namespace kintsugi::storage {

using PageMap = absl::btree_map<PageNumber, PageHandle>;

// The file names of one shard.
struct ShardPaths {
  explicit ShardPaths(std::string path_prefix) : prefix(std::move(path_prefix)) {}

  std::string GetDirectory() const { return prefix.substr(0, prefix.rfind('/')); }
  std::string GetDatabase() const { return prefix + ".db"; }
  std::string GetRedo() const { return prefix + ".redo"; }
  std::string GetTemporary() const { return prefix + ".tmp"; }
  std::string GetQuarantine() const { return prefix + ".quarantined"; }
  std::string GetOriginal() const { return prefix + ".original"; }
  std::string GetDamageMark() const { return prefix + ".damaged"; }
  std::string GetUnverifiedMark() const { return prefix + ".unverified"; }
  std::string GetLostPageMark() const { return prefix + ".lost"; }

  std::string prefix;
};

// A shard's database file, with crash-atomic updates of many pages. Reads are thread-safe and may
// run beside one update, but the pages being updated are then undefined.
//
// A PageFileUpdate writes the pages beyond the old end in place, where nothing refers to them yet,
// and the others to a redo file. That file gets its name only when it is complete and synced, so
// recovery either finds none or must be able to read all of it. Then the pages are overwritten, and
// the redo file is removed. Applying it twice is harmless. The ChecksumFile is written and synced
// together with the pages, as is the digest. The redo file's format, in little-endian:
//
//   header   "KREDO002", entry count (8 bytes)
//   entry    page number (8 bytes), page (with its checksum, which covers the page number)
//   trailer  the new digest (8 bytes), which "KREDO001" lacks
class PageFile {
 public:
  static constexpr std::string_view kRedoMagic = "KREDO002";

  // Finishes an interrupted update, and verifies the digest. Returns null if the shard has no file.
  static Result<std::unique_ptr<PageFile>> Open(FileSystem* file_system, const ShardPaths& paths);
  // Creates a file without pages, which gets its name when its first update finishes.
  static Result<std::unique_ptr<PageFile>> Create(FileSystem* file_system, const ShardPaths& paths);
  // Atomically renames the file to `new_path`, or removes it if that is empty.
  static Status Remove(FileSystem* file_system, const ShardPaths& paths,
                       const std::string& new_path);
  // Atomically replaces the file with the synced file `source_path`, and then its ChecksumFile.
  static Status Replace(FileSystem* file_system, const ShardPaths& paths,
                        const std::string& source_path);
  // Durably notes that the pages of an earlier version's file count as current without a proof.
  static Status CreateUnverifiedMark(FileSystem* file_system, const ShardPaths& paths);

  PageFile(FileSystem* file_system, ShardPaths paths, std::unique_ptr<File> file,
           ChecksumFile checksums);

  // Reads whole pages without verifying them. What lies beyond the end of the file reads as zeros.
  Status ReadPages(PageNumber first_page_number, std::span<char> output,
                   ReadMode mode = ReadMode::kCached) const;
  // Like ChecksumFile::ReadEntries, but an entry that may be outdated matches no page.
  Status ReadVerifiedEntries(PageNumber first_page_number, std::span<uint32_t> entries,
                             ReadMode mode) const;
  // Fails with XX001 unless `page` is the current version.
  Status VerifyVersion(PageNumber page_number, const char* page, ReadMode mode) const;
  bool IsCached(uint64_t offset, uint64_t size_bytes) const {
    return file_->IsCached(offset, size_bytes);
  }
  // For reads.
  const std::shared_ptr<File>& file() const { return file_; }
  const ChecksumFile& checksums() const { return checksums_; }

  // These are not safe beside an update.
  PageNumber page_count() const { return page_count_; }
  // Frees the disk space after `kept_page_count` pages, which is at least page_count().
  Status Truncate(PageNumber kept_page_count);

 private:
  friend class PageFileUpdate;

  Status ApplyRedoFile();
  // Sets sums_, and writes a missing ChecksumFile again.
  Status VerifyDigest();
  // Takes the entries from the pages themselves.
  Status DeriveBlock(PageNumber block_index, ChecksumSums::Block& entries, ReadMode mode) const;
  // Returns whether `entries`, or else those of the pages, match `sums`, and leaves those that do.
  Result<bool> ConfirmBlock(const ChecksumSums& sums, PageNumber block_index,
                            ChecksumSums::Block& entries, ReadMode mode) const;
  // Takes the pages that an update writes or cuts off out of sums_. Returns the sums to which the
  // update adds its entries.
  Result<std::optional<ChecksumSums>> ExcludeFromSums(const PageMap& pages, PageNumber page_count);
  std::shared_ptr<const ChecksumSums> GetSums() const;
  void SetSums(ChecksumSums sums);

  FileSystem* const file_system_;
  const ShardPaths paths_;
  const std::shared_ptr<File> file_;
  ChecksumFile checksums_;
  // No state that recovery may choose refers to a later page.
  PageNumber page_count_ = 0;
  mutable std::mutex mutex_;                  // Guards the next field.
  std::shared_ptr<const ChecksumSums> sums_;  // Null if the ChecksumFile is incomplete.
};

}  // namespace kintsugi::storage
