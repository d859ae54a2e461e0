#include "repair/image_reader.h"

#include <algorithm>
#include <cstring>

#include "repair/chunk_codec.h"
#include "repair/page_hashes.h"

namespace kintsugi::repair {
namespace {

constexpr int kReadAheadBlockCount = 2;
// A file with another layout is not worth reading. Offers end after this many blocks of which the
// target had less than one page in kMinMatchDivisor.
constexpr int kMaxUnmatchedBlockCount = 32;
constexpr int kMinMatchDivisor = 8;

static_assert(kMaxChunkSizeBytes / storage::kPageSize <= 64, "omitted_page_mask has 64 bits");

}  // namespace

void ImageReader::Block::MakeChunks(bool compresses, std::span<const bool> has_page) {
  using storage::kPageSize;
  const std::span<char> bytes = GetBytes(pages);
  compressed_chunks.clear();
  for (size_t start = 0; start < bytes.size(); start += chunk_size_bytes) {
    Chunk& chunk = chunks.emplace_back();
    chunk.size_bytes = std::min(chunk_size_bytes, bytes.size() - start);
    chunk.was_cached = was_cached;
    size_t end = start;
    for (size_t index = 0; index < chunk.size_bytes / kPageSize; ++index) {
      if (!has_page.empty() && has_page[start / kPageSize + index]) {
        chunk.omitted_page_mask |= uint64_t{1} << index;
        continue;
      }
      if (chunk.omitted_page_mask != 0) {
        std::memcpy(&bytes[end], &bytes[start + index * kPageSize], kPageSize);
      }
      end += kPageSize;
    }
    chunk.payload = {&bytes[start], end - start};
    chunk.is_compressed = compresses && !chunk.payload.empty();
    if (chunk.is_compressed) {
      chunk.payload = compressed_chunks.emplace_back(CompressChunk(chunk.payload));
    }
  }
}

ImageReader::ImageReader(const Pacer& pacer, ResourceScheduler& resources, Options options)
    : pacer_(pacer), resources_(resources), options_(std::move(options)) {
  const int block_count =
      options_.offset < options_.base_size_bytes ? kMaxOfferedBlockCount : kReadAheadBlockCount;
  for (int count = 0; count < block_count; ++count) StartRead(std::make_shared<Block>());
}

const ImageReader::Chunk* ImageReader::PeekChunk() const {
  const bool is_ready = !blocks_.empty() && blocks_.front()->state == Block::State::kReady;
  return is_ready ? &blocks_.front()->chunks.front() : nullptr;
}

std::optional<ImageReader::Offer> ImageReader::TakeOffer() {
  for (const std::shared_ptr<Block>& block : blocks_) {
    if (block->state == Block::State::kReading) break;
    if (block->state != Block::State::kHashed) continue;
    block->state = Block::State::kOffered;
    return Offer{block->offset, std::move(block->page_hashes)};
  }
  return std::nullopt;
}

bool ImageReader::AnswerOffer(std::span<const bool> has_page) {
  const auto block = std::ranges::find(blocks_, Block::State::kOffered, &Block::state);
  if (block == blocks_.end() || (*block)->pages.size() != has_page.size()) return false;
  (*block)->MakeChunks(options_.compresses, has_page);
  (*block)->state = Block::State::kReady;
  if (std::ranges::count(has_page, true) * kMinMatchDivisor >= std::ssize(has_page)) {
    unmatched_block_count_ = 0;
  } else if (++unmatched_block_count_ == kMaxUnmatchedBlockCount) {
    options_.base_size_bytes = 0;
  }
  return true;
}

void ImageReader::PopChunk() {
  KINTSUGI_CHECK(PeekChunk() != nullptr);
  const std::shared_ptr<Block> block = blocks_.front();
  block->chunks.pop_front();
  if (!block->chunks.empty()) return;
  blocks_.pop_front();
  StartRead(block);
}

void ImageReader::StartRead(const std::shared_ptr<Block>& block) {
  const uint64_t offset = options_.offset;
  const uint64_t chunk_size_bytes = pacer_.GetChunkSizeBytes();
  const uint64_t size_bytes =
      std::min(kChunksPerBlock * chunk_size_bytes, options_.image->GetSizeBytes() - offset);
  if (size_bytes == 0) return;
  options_.offset += size_bytes;
  block->state = Block::State::kReading;
  block->offset = offset;
  block->chunk_size_bytes = chunk_size_bytes;
  block->was_cached = options_.image->IsCached(offset, size_bytes);
  block->pages.resize(size_bytes / sizeof(AlignedBlock));
  blocks_.push_back(block);
  const bool is_offered = offset < options_.base_size_bytes;
  auto status = std::make_shared<Status>();
  resources_.RunSlice(
      options_.work_class,
      block->was_cached ? DiskCost() : DiskCost{1, static_cast<int64_t>(size_bytes)},
      [=, image = options_.image, compresses = options_.compresses, seed = options_.hash_seed,
       lost_pages = options_.lost_pages] {
        const std::span<char> bytes = GetBytes(block->pages);
        const Result<bool> has_lost_page = image->ReadImageWithLostPages(
            offset, bytes, storage::ReadMode::kOnce, lost_pages->page_numbers);
        *status = has_lost_page.status();
        if (!status->ok()) return;
        if (*has_lost_page) lost_pages->are_in_image = true;
        if (!is_offered) return block->MakeChunks(compresses);
        block->page_hashes = HashPages({bytes.data(), bytes.size()}, seed);
      },
      lifetime_.Guard([this, block, status, is_offered] {
        if (status->ok()) block->state = is_offered ? Block::State::kHashed : Block::State::kReady;
        options_.on_block(*status);
      }));
}

}  // namespace kintsugi::repair
