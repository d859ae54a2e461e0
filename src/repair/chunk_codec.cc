#include "repair/chunk_codec.h"

#include <lz4.h>

namespace kintsugi::repair {
namespace {

constexpr uint64_t kMaxChunkSizeBytes = 16 << 20;

}  // namespace

std::string CompressChunk(std::string_view chunk) {
  const auto size = static_cast<int>(chunk.size());
  std::string compressed(LZ4_compressBound(size), '\0');
  compressed.resize(LZ4_compress_default(chunk.data(), compressed.data(), size,
                                         static_cast<int>(compressed.size())));
  return compressed;
}

Result<std::string> DecompressChunk(std::string_view compressed, uint64_t size_bytes) {
  if (size_bytes <= kMaxChunkSizeBytes) {
    std::string chunk(size_bytes, '\0');
    const auto size = static_cast<int>(size_bytes);
    if (LZ4_decompress_safe(compressed.data(), chunk.data(), static_cast<int>(compressed.size()),
                            size) == size) {
      return chunk;
    }
  }
  return MakeError(sqlstate::kDataCorrupted, "a chunk does not decompress to {} bytes", size_bytes);
}

}  // namespace kintsugi::repair
