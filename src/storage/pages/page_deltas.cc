#include "storage/pages/page_deltas.h"

#include <lz4.h>

#include <algorithm>
#include <cstring>
#include <iterator>

#include "common/probe.h"

namespace kintsugi::storage {
namespace {

constexpr int kMaxDeltaBytes = kPageSize / 4 * 3;
constexpr int kMaxTotalDeltaBytes = kPageSize / 2;
constexpr uint64_t kLocationBytes = 20;  // With the map's overhead.

}  // namespace

Status PageDeltas::Batch::Add(PageNumber page_number, const char* old_page, const char* base_page) {
  LZ4_stream_t stream;
  LZ4_initStream(&stream, sizeof(stream));
  LZ4_loadDict(&stream, base_page, kPageSize);
  char delta[kMaxDeltaBytes];
  const int size_bytes = LZ4_compress_fast_continue(&stream, old_page, delta, kPageSize,
                                                    kMaxDeltaBytes, /*acceleration=*/1);
  if (size_bytes <= 0) return {};
  if (open_block_.size() + size_bytes > kPageSize) RETURN_IF_ERROR(Flush());
  entries_.emplace_back(page_number, Location{.block_index = static_cast<uint32_t>(blocks_.size()),
                                              .offset = static_cast<uint16_t>(open_block_.size()),
                                              .size_bytes = static_cast<uint16_t>(size_bytes)});
  open_block_.append(delta, size_bytes);
  return {};
}

Status PageDeltas::Batch::Flush() {
  if (open_block_.empty()) return {};
  open_block_.resize(kPageSize);
  ASSIGN_OR_RETURN(PageHandle block, pool_.Store(open_block_.data(), /*is_bulk=*/true));
  blocks_.push_back(std::move(block));
  open_block_.clear();
  return {};
}

bool PageDeltas::AcceptsDelta(PageNumber page_number) const {
  const auto found = locations_.find(page_number);
  return found == locations_.end() || found->second.total_size_bytes < kMaxTotalDeltaBytes;
}

void PageDeltas::AddBatch(Batch batch, Function<bool(PageNumber)> rebase) {
  KINTSUGI_CHECK(batch.open_block_.empty());
  for (auto [page_number, location] : batch.entries_) {
    if (!rebase(page_number)) continue;
    Batch::Location& stored = locations_[page_number];
    location.block_index += blocks_.size();
    location.total_size_bytes = stored.total_size_bytes + location.size_bytes;
    stored = location;
  }
  std::ranges::move(batch.blocks_, std::back_inserter(blocks_));
}

Status PageDeltas::Apply(PageNumber page_number, char* page, ReadMode mode) const {
  const auto found = locations_.find(page_number);
  if (found == locations_.end()) return {};
  KINTSUGI_PROBE("storage.page_delta_applied");
  const Batch::Location& location = found->second;
  char block[kPageSize];
  RETURN_IF_ERROR(blocks_[location.block_index]->Read(block, mode));
  char base_page[kPageSize];
  std::memcpy(base_page, page, kPageSize);
  if (LZ4_decompress_safe_usingDict(&block[location.offset], page, location.size_bytes, kPageSize,
                                    base_page, kPageSize) != kPageSize) {
    return MakeError(sqlstate::kDataCorrupted, "the delta of page {} is invalid", page_number);
  }
  return VerifyPageChecksum(page_number, page, "a snapshot");
}

std::set<PageNumber> PageDeltas::ListPages() const {
  std::set<PageNumber> page_numbers;
  for (const auto& [page_number, location] : locations_) page_numbers.insert(page_number);
  return page_numbers;
}

uint64_t PageDeltas::GetSizeBytes() const {
  return blocks_.size() * kPageSize + locations_.size() * kLocationBytes;
}

}  // namespace kintsugi::storage
