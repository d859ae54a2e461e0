#pragma once

#include <cstdint>
#include <string_view>

#include "common/status.h"
#include "storage/base/checksum.h"
#include "storage/pages/page_pool.h"

// A shard file is an ordinary SQLite database with 4 KiB pages. The last 8 bytes of each page,
// which SQLite reserves for us, hold the little-endian XXH3 of the other bytes, seeded with the
// 1-based page number.
namespace kintsugi::storage {

using PageNumber = uint32_t;

inline constexpr size_t kPageChecksumSize = 8;

void SetPageChecksum(PageNumber page_number, char* page);
// Fails with XX001. `path` is for the message.
Status VerifyPageChecksum(PageNumber page_number, const char* page, std::string_view path);

// A lost page is a copy's substitute for a page that its source could not read: zeros, with the
// complement of their checksum. VerifyPageChecksum() fails for it, with IsLostPageError().
void MarkPageAsLost(PageNumber page_number, char* page);
bool IsLostPageError(const Status& status);

// Reads the database's page count from page 1.
PageNumber ParsePageCount(const char* first_page);

constexpr uint64_t GetPageOffset(PageNumber page_number) {
  return (uint64_t{page_number} - 1) * kPageSize;
}

}  // namespace kintsugi::storage
