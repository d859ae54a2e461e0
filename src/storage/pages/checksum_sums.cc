#include "storage/pages/checksum_sums.h"

#include <algorithm>
#include <numeric>

namespace kintsugi::storage {
namespace {

constexpr size_t kDigestOffset = 72;
constexpr uint64_t kMaxReadEntryCount = 64 << 10;

}  // namespace

Result<ChecksumSums> ChecksumSums::Read(const ChecksumFile& checksums, PageNumber page_count) {
  ChecksumSums sums(page_count);
  std::vector<uint32_t> entries;
  for (uint64_t page_number = 1; page_number <= page_count;) {
    entries.resize(std::min(kMaxReadEntryCount, page_count + 1 - page_number));
    RETURN_IF_ERROR(checksums.ReadEntries(page_number, entries, ReadMode::kCached));
    for (const uint32_t entry : entries) sums.AddEntry(page_number++, entry);
  }
  return sums;
}

bool ChecksumSums::Covers(PageNumber page_number) const {
  return page_number != 0 && page_number <= page_count_ &&
         !std::ranges::binary_search(excluded_page_numbers_, page_number);
}

bool ChecksumSums::MatchesBlock(PageNumber block_index, const Block& entries) const {
  if (block_index >= sums_.size()) return true;
  const PageNumber first_page_number = block_index * kBlockSize;
  const PageNumber entry_count = std::min(kBlockSize, page_count_ + 1 - first_page_number);
  uint32_t sum = std::reduce(entries.begin() + (block_index == 0 ? 1 : 0),
                             entries.begin() + entry_count, uint32_t{0});
  for (auto excluded = std::ranges::lower_bound(excluded_page_numbers_, first_page_number);
       excluded != excluded_page_numbers_.end() && *excluded / kBlockSize == block_index;
       ++excluded) {
    sum -= entries[*excluded - first_page_number];
  }
  return sum == sums_[block_index];
}

uint64_t ChecksumSums::ComputeDigest(const std::string& database_path) const {
  KINTSUGI_CHECK(excluded_page_numbers_.empty());
  return uint64_t{page_count_} << 32 |
         std::reduce(sums_.begin(), sums_.end(), ChecksumFile::MakeOwnerEntry(database_path));
}

void ChecksumSums::Resize(PageNumber page_count) {
  page_count_ = page_count;
  sums_.resize(page_count / kBlockSize + 1);
}

void ChecksumSums::SetExcludedPages(std::vector<PageNumber> page_numbers) {
  excluded_page_numbers_ = std::move(page_numbers);
}

Result<uint64_t> ReadDigest(File& database) {
  uint64_t digest = 0;
  RETURN_IF_ERROR(
      database.Read(kDigestOffset, {reinterpret_cast<char*>(&digest), sizeof(digest)}).status());
  return digest;
}

Status WriteDigest(File& database, uint64_t digest) {
  return database.Write(kDigestOffset, {reinterpret_cast<const char*>(&digest), sizeof(digest)});
}

void EraseDigest(PageNumber first_page_number, std::span<char> pages) {
  if (first_page_number != 1 || pages.empty()) return;
  std::ranges::fill(pages.subspan(kDigestOffset, sizeof(uint64_t)), 0);
}

}  // namespace kintsugi::storage
