#include "storage/pages/page_checksum.h"

#include <cstring>

#include "common/probe.h"
#include "storage/pages/database_header.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kPageContentSize = kPageSize - kPageChecksumSize;

}  // namespace

void SetPageChecksum(PageNumber page_number, char* page) {
  const uint64_t checksum = ComputeChecksum({page, kPageContentSize}, page_number);
  std::memcpy(page + kPageContentSize, &checksum, sizeof(checksum));
}

Status VerifyPageChecksum(PageNumber page_number, const char* page, std::string_view path) {
  uint64_t stored = 0;
  std::memcpy(&stored, page + kPageContentSize, sizeof(stored));
  if (stored == ComputeChecksum({page, kPageContentSize}, page_number)) return {};
  if (!KINTSUGI_SAFETY_RULE("page_checksum")) return {};
  KINTSUGI_PROBE("storage.bad_page_checksum");
  return MakeError(sqlstate::kDataCorrupted, "checksum mismatch in page {} of {}", page_number,
                   path);
}

PageNumber ParsePageCount(const char* first_page) {
  return GetHeaderField(first_page, HeaderField::kPageCount);
}

}  // namespace kintsugi::storage
