#include "storage/checksum.h"

#include <xxhash.h>

#include <cstring>

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

constexpr size_t kPageContentSize = kPageSize - kPageChecksumSize;
constexpr size_t kPageCountOffset = 28;

}  // namespace

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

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
  uint32_t big_endian_count = 0;
  std::memcpy(&big_endian_count, first_page + kPageCountOffset, sizeof(big_endian_count));
  return __builtin_bswap32(big_endian_count);
}

}  // namespace kintsugi::storage
