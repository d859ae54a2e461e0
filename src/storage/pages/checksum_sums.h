#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "storage/pages/checksum_file.h"

namespace kintsugi::storage {

// The sum of each block of a ChecksumFile's entries. A page and its entry may be reverted together,
// which only these sums show. Their total is the file's digest, which page 1 stores. A file that
// matches its digest has all pages of one checkpoint, and so the rows of the LSN in its state.
class ChecksumSums {
 public:
  static constexpr PageNumber kBlockSize = 128;
  // Block N has the entries from N * kBlockSize on.
  using Block = std::array<uint32_t, kBlockSize>;

  explicit ChecksumSums(PageNumber page_count) { Resize(page_count); }
  // Sums the entries of the first `page_count` pages.
  static Result<ChecksumSums> Read(const ChecksumFile& checksums, PageNumber page_count);

  PageNumber page_count() const { return page_count_; }
  // Whether the sums include that page's entry.
  bool Covers(PageNumber page_number) const;
  bool MatchesBlock(PageNumber block_index, const Block& entries) const;
  // The high half is page_count(). Requires that no page is excluded.
  uint64_t ComputeDigest(const std::string& database_path) const;

  // These leave it to the caller to add or subtract the affected entries.
  void Resize(PageNumber page_count);
  // `page_numbers` must be ascending, and at most page_count().
  void SetExcludedPages(std::vector<PageNumber> page_numbers);

  void AddEntry(PageNumber page_number, uint32_t entry) {
    sums_[page_number / kBlockSize] += entry;
  }
  void SubtractEntry(PageNumber page_number, uint32_t entry) { AddEntry(page_number, -entry); }

 private:
  PageNumber page_count_ = 0;
  std::vector<uint32_t> sums_;
  std::vector<PageNumber> excluded_page_numbers_;  // Their entries are being written.
};

// The digest is in bytes that SQLite's header reserves. Only the file has it: in memory, in copies
// and for the page's checksum they are zero. So is the digest of a file of version 0.5 or earlier.
Result<uint64_t> ReadDigest(File& database);
Status WriteDigest(File& database, uint64_t digest);
// Call it for all pages that were read from a database file.
void EraseDigest(PageNumber first_page_number, std::span<char> pages);

}  // namespace kintsugi::storage
