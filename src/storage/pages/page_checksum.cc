#include "storage/pages/page_checksum.h"

#include <cstring>

#include "common/probe.h"
#include "storage/pages/database_header.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kPageContentSize = kPageSize - kPageChecksumSize;
constexpr std::string_view kLostPageHint =
    "Its only copy was damaged. Restore the table from a backup, or reload it.";

}  // namespace

void SetPageChecksum(PageNumber page_number, char* page) {
  const uint64_t checksum = ComputeChecksum({page, kPageContentSize}, page_number);
  std::memcpy(page + kPageContentSize, &checksum, sizeof(checksum));
}

Status VerifyPageChecksum(PageNumber page_number, const char* page, std::string_view path) {
  uint64_t stored = 0;
  std::memcpy(&stored, page + kPageContentSize, sizeof(stored));
  const uint64_t checksum = ComputeChecksum({page, kPageContentSize}, page_number);
  if (stored == checksum) return {};
  if (stored == ~checksum) {
    return Error{.sqlstate = std::string(sqlstate::kDataCorrupted),
                 .message = fmt::format("page {} of {} is lost", page_number, path),
                 .hint = std::string(kLostPageHint)};
  }
  if (!KINTSUGI_SAFETY_RULE("page_checksum")) return {};
  KINTSUGI_PROBE("storage.bad_page_checksum");
  return MakeError(sqlstate::kDataCorrupted, "checksum mismatch in page {} of {}", page_number,
                   path);
}

void MarkPageAsLost(PageNumber page_number, char* page) {
  std::memset(page, 0, kPageContentSize);
  const uint64_t complement = ~ComputeChecksum({page, kPageContentSize}, page_number);
  std::memcpy(page + kPageContentSize, &complement, sizeof(complement));
}

bool IsLostPageError(const Status& status) {
  return !status.ok() && status.error().hint == kLostPageHint;
}

PageNumber ParsePageCount(const char* first_page) {
  return GetHeaderField(first_page, HeaderField::kPageCount);
}

}  // namespace kintsugi::storage
