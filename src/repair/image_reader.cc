#include "repair/image_reader.h"

#include "repair/chunk_codec.h"

namespace kintsugi::repair {
namespace {

constexpr int kReadAheadBlockCount = 2;

}  // namespace

Status ImageReader::Block::Read(const storage::ShardSnapshot& image, uint64_t offset,
                                uint64_t chunk_size_bytes, bool compresses) {
  const std::span<char> bytes = GetBytes(pages);
  const bool was_cached = image.IsCached(offset, bytes.size());
  RETURN_IF_ERROR(image.ReadImageOnce(offset, bytes));
  compressed_chunks.clear();
  for (size_t start = 0; start < bytes.size(); start += chunk_size_bytes) {
    const auto chunk = std::string_view(bytes.data(), bytes.size()).substr(start, chunk_size_bytes);
    chunks.push_back({compresses ? compressed_chunks.emplace_back(CompressChunk(chunk)) : chunk,
                      chunk.size(), was_cached, compresses});
  }
  return {};
}

ImageReader::ImageReader(const Pacer& pacer, ResourceScheduler& resources, Options options)
    : pacer_(pacer), resources_(resources), options_(std::move(options)) {
  for (int count = 0; count < kReadAheadBlockCount; ++count) StartRead(std::make_shared<Block>());
}

const ImageReader::Chunk* ImageReader::PeekChunk() const {
  return !blocks_.empty() && blocks_.front()->is_ready ? &blocks_.front()->chunks.front() : nullptr;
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
  block->is_ready = false;
  block->pages.resize(size_bytes / sizeof(AlignedBlock));
  blocks_.push_back(block);
  auto status = std::make_shared<Status>();
  resources_.RunSlice(
      options_.work_class,
      options_.image->IsCached(offset, size_bytes) ? DiskCost()
                                                   : DiskCost{1, static_cast<int64_t>(size_bytes)},
      [=, image = options_.image, compresses = options_.compresses] {
        *status = block->Read(*image, offset, chunk_size_bytes, compresses);
      },
      lifetime_.Guard([this, block, status] {
        block->is_ready = status->ok();
        options_.on_block(*status);
      }));
}

}  // namespace kintsugi::repair
