#include "storage/execution/rollback_journal.h"

#include <absl/base/internal/endian.h>

#include <cstring>

#include "storage/execution/short_index_cells.h"
#include "storage/pages/non_blocking_scope.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kNumberSize = sizeof(uint32_t);
constexpr size_t kRecordSize = kNumberSize + kPageSize + kNumberSize;
// SQLite looks there for the name of a super-journal.
constexpr size_t kTrailerSize = 16;
constexpr size_t kNonceOffset = 12;
constexpr size_t kChecksumStride = 200;

uint32_t ComputeRecordChecksum(uint32_t nonce, const char* page) {
  uint32_t checksum = nonce;
  for (size_t offset = kPageSize % kChecksumStride; offset < kPageSize; offset += kChecksumStride) {
    checksum += static_cast<uint8_t>(page[offset]);
  }
  return checksum;
}

}  // namespace

Status RollbackJournal::Read(uint64_t offset, std::span<char> output) {
  // Only the rollback of a whole transaction reads these parts. It stops at a page number of zero.
  const bool is_whole_rollback = offset < kSectorSize || offset == size_bytes_ - kTrailerSize;
  has_skipped_rollback_ |= is_whole_rollback && NonBlockingScope::is_active();
  if (has_skipped_rollback_ && offset >= kSectorSize) {
    std::memset(output.data(), 0, output.size());
    return {};
  }
  while (!output.empty()) {
    std::string_view part(header_.data(), header_.size());
    if (offset < kSectorSize) {
      part.remove_prefix(offset);
    } else {
      RETURN_IF_ERROR(LoadRecord((offset - kSectorSize) / kRecordSize));
      part = {record_.data(), record_.size()};
      part.remove_prefix((offset - kSectorSize) % kRecordSize);
    }
    const size_t size = part.copy(output.data(), output.size());
    output = output.subspan(size);
    offset += size;
  }
  return {};
}

Status RollbackJournal::Write(uint64_t offset, std::string_view bytes) {
  KINTSUGI_CHECK(offset == size_bytes_ && !has_skipped_rollback_);
  size_bytes_ += bytes.size();
  if (offset == 0) {
    KINTSUGI_CHECK(bytes.size() == kSectorSize);
    bytes.copy(header_.data(), kSectorSize);
  } else if ((offset - kSectorSize) % kRecordSize == 0) {
    KINTSUGI_CHECK(bytes.size() == kNumberSize);
    page_numbers_.push_back(absl::big_endian::Load32(bytes.data()));
  } else if (!NonBlockingScope::is_active()) {
    DropKeptPages();
  } else if (bytes.size() == kPageSize) {
    bytes.copy(kept_pages_.emplace_back(AllocatePageBlock()).get(), kPageSize);
  }
  return {};
}

void RollbackJournal::DropKeptPages() { kept_pages_.clear(); }

void RollbackJournal::Truncate(uint64_t size_bytes) {
  KINTSUGI_CHECK(size_bytes == 0);
  size_bytes_ = 0;
  page_numbers_ = std::vector<PageNumber>();
  record_ = std::vector<char>();
  DropKeptPages();
}

// The checksum that SQLite wrote may not fit: a commit skips the cached changes of a freed page.
Status RollbackJournal::LoadRecord(size_t index) {
  if (!record_.empty() && record_index_ == index) return {};
  std::vector<char> record(kRecordSize);
  char* page = record.data() + kNumberSize;
  absl::big_endian::Store32(record.data(), page_numbers_[index]);
  if (const size_t first_kept_index = page_numbers_.size() - kept_pages_.size();
      index >= first_kept_index) {
    std::memcpy(page, kept_pages_[index - first_kept_index].get(), kPageSize);
  } else {
    RETURN_IF_ERROR(writer_.ReadCommittedPage(page_numbers_[index], page, ReadMode::kCached));
    RepairFragmentCount(page, writer_.GetPageCount());
  }
  const uint32_t nonce = absl::big_endian::Load32(&header_[kNonceOffset]);
  absl::big_endian::Store32(page + kPageSize, ComputeRecordChecksum(nonce, page));
  record_ = std::move(record);
  record_index_ = index;
  return {};
}

}  // namespace kintsugi::storage
