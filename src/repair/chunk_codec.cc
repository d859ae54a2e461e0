#include "repair/chunk_codec.h"

#include <lz4.h>

namespace kintsugi::repair {

std::string CompressChunk(std::string_view chunk) {
  const auto size = static_cast<int>(chunk.size());
  std::string compressed(LZ4_compressBound(size), '\0');
  compressed.resize(LZ4_compress_default(chunk.data(), compressed.data(), size,
                                         static_cast<int>(compressed.size())));
  return compressed;
}

Status DecompressChunk(std::string_view compressed, std::span<char> chunk) {
  const auto size = static_cast<int>(chunk.size());
  if (LZ4_decompress_safe(compressed.data(), chunk.data(), static_cast<int>(compressed.size()),
                          size) == size) {
    return {};
  }
  return MakeError(sqlstate::kDataCorrupted, "a chunk does not decompress to {} bytes", size);
}

}  // namespace kintsugi::repair
